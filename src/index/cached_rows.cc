#include "index/cached_rows.h"

#include <algorithm>
#include <ranges>

#include "index/bands.h"
#include "index/kept_rows.h"
#include "index/units.h"

namespace corrow {
namespace {

// With more rows for each unit, reading them again costs little more than finding them.
constexpr size_t kMostRowsPerUnit = 8;
constexpr size_t kRowsAtOnce = 1024;  // Their records stay in the processor's cache.

class KeepingSource : public RowSource {
 public:
  KeepingSource(MemoryCache& memory, const Footer& footer, std::unique_ptr<RecordSource> stored)
      : memory_(memory), footer_(footer), stored_(std::move(stored)) {}

  void gather(std::span<const uint32_t> rows, std::span<const WantedColumn> columns) override {
    if (columns.empty()) return;
    if (rows.size() > kMostRowsPerUnit * units_of(rows)) return stored_->gather(rows, columns);
    const MemoryCache::Key key{footer_.address, SegmentCache::kKeptRows};
    if (!kept_) kept_ = memory_.get(key, [&] { return Shared{std::make_unique<KeptRows>(footer_.rows)}; });
    KeptRows& kept = *kept_->rows;
    const KeptRows::Layout layout = kept.layout_for(footer_.schema, columns);
    const size_t length = layout.length, bytes_before = kept.bytes();
    Buffer found(std::min(rows.size(), kRowsAtOnce) * length), read(found.size());
    for (size_t first = 0; first < rows.size(); first += kRowsAtOnce) {
      const std::span some = rows.subspan(first, std::min(kRowsAtOnce, rows.size() - first));
      const std::vector<uint32_t> missing = kept.find(some, layout, found.as<char>().data());
      if (!missing.empty()) {
        std::vector<uint32_t> unknown = missing;
        for (uint32_t& row : unknown) row = some[row];
        stored_->gather_records(unknown, layout.columns, read.as<char>().data());
        kept.keep(unknown, layout, read.data());
        for (size_t index = 0; index < missing.size(); ++index)
          std::memcpy(&found.as<char>()[missing[index] * length], read.data() + index * length, length);
      }
      for (const auto& [wanted, at] : std::views::zip(columns, layout.places))
        visit_type(footer_.schema[wanted.column].type, [&]<class T>(T) {
          const char* from = found.data() + at;
          for (char *out = wanted.out + first * sizeof(T), *end = out + some.size() * sizeof(T); out < end;
               out += sizeof(T), from += length)
            std::memcpy(out, from, sizeof(T));
        });
    }
    if (kept.bytes() != bytes_before) memory_.resize(key, kept.bytes());
  }

 private:
  struct Shared {
    std::unique_ptr<KeptRows> rows;
    size_t bytes() const { return rows->bytes(); }
  };

  MemoryCache& memory_;
  const Footer& footer_;
  const std::unique_ptr<RecordSource> stored_;
  std::shared_ptr<const Shared> kept_;
};

}  // namespace

std::unique_ptr<RowSource> cached_rows(SegmentCache& cache, const Footer& footer, bool is_local,
                                       const std::function<ByteSource*()>& session) {
  auto reader = [&](bool keeps) -> PieceReader {
    return [&cache, &footer, session, keeps](const PiecePlace& piece) {
      return keeps && !footer.in_tail(piece)
                 ? cache.piece(footer, piece, session())
                 : std::make_shared<const Buffer>(cache.read(footer, piece, session()));
    };
  };
  if (footer.is_banded()) return band_source(footer, reader(!is_local));
  if (footer.in_tail(footer.block_places.front())) return unit_source(footer, reader(false));
  auto together = [&cache, session](std::span<const Address> units, std::span<char> out) {
    cache.read_together(units, out, session());
  };
  return std::make_unique<KeepingSource>(
      cache.memory(), footer,
      unit_source(footer, reader(!is_local), is_local ? UnitReader{reader(true), together} : UnitReader{}));
}

}  // namespace corrow
