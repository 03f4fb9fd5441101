#include "index/sketch.h"

#include <algorithm>
#include <ranges>

#include "index/small_parts.h"

namespace corrow {
namespace {

const Skims kNoSkims;

uint64_t id_of_part(SegmentCache::Kind kind, const PiecePlace& piece) {
  return uint64_t{kind} << 32 | piece.offset;
}

// A search comes to each segment with nothing of it in the processor's caches.
template <class T>
void prefetch(const T* first, size_t count = 1) {
  for (size_t at = 0; at < count * sizeof(T); at += 64)
    __builtin_prefetch(reinterpret_cast<const char*>(first) + at);
}

// Adds the time that it lives to `total`, in place of what those inside it have added.
class Stopwatch {
 public:
  explicit Stopwatch(Duration& total) : total_(total), before_(total) {}
  ~Stopwatch() { total_ = before_ + (Clock::now() - start_); }

 private:
  Duration& total_;
  const Duration before_;
  const Clock::time_point start_ = Clock::now();
};

}  // namespace

template <class Make>
const std::invoke_result_t<Make>* Sketch::held(SegmentCache::Kind kind, uint64_t detail, Make make) {
  auto timed = [&] {
    const Stopwatch stopwatch(loading);
    return make();
  };
  auto value = cache_.memory().get({footer_->address, kind, detail}, timed);
  const auto* plain = value.get();
  held_.push_back(std::move(value));
  return plain;
}

const SmallParts& Sketch::small_parts() {
  if (!small_parts_) {
    small_parts_ =
        cache_.memory().get({footer_->address, SegmentCache::kSmallParts}, [] { return SmallParts(); });
    prefetch(small_parts_.get());
  }
  return *small_parts_;
}

template <class Parse>
const std::invoke_result_t<Parse, Buffer>* Sketch::part(SegmentCache::Kind kind, const PiecePlace& piece,
                                                        Parse parse) {
  using Part = std::invoke_result_t<Parse, Buffer>;
  const uint64_t id = id_of_part(kind, piece);
  if (piece.length > SmallParts::kLongest)
    return held(SegmentCache::kPart, id, [&] { return parse(read(piece)); });
  const void* known = small_parts().find(id);
  if (!known) {
    const Stopwatch stopwatch(loading);
    const auto made = std::make_shared<const Part>(parse(read(piece)));
    known = small_parts_->add(id, made, made->bytes());
    cache_.memory().resize({footer_->address, SegmentCache::kSmallParts}, small_parts_->bytes());
  }
  prefetch(static_cast<const Part*>(known));
  return static_cast<const Part*>(known);
}

Layer::Layer(Sketch& sketch, const Skim* skim)
    : sketch_(sketch),
      skim_(skim),
      size_(skim ? skim->rows : sketch.footer().rows),
      codes_(sketch.columns()) {}

uint32_t Layer::entry_from(uint64_t row) {
  if (row == 0 || row >= sketch_.footer().rows) return row == 0 ? 0 : size();
  if (is_whole()) return row;
  const auto entries = std::views::iota(uint32_t{0}, size());
  return std::ranges::partition_point(entries, [&](uint32_t entry) { return parts().row(entry) < row; }) -
         entries.begin();
}

const uint8_t* Layer::plain_codes(size_t column) {
  const CodeColumn& own = codes(column);
  if (!own.others) return own.codes;
  unpacked_.resize(codes_.size());
  if (!unpacked_[column])
    unpacked_[column] =
        sketch_.held(SegmentCache::kUnpacked, sketch_.id_of(column, skim_), [&] { return own.unpacked(); });
  return unpacked_[column]->as<uint8_t>().data();
}

void Layer::load_parts() {
  parts_ = sketch_.part(SegmentCache::kSkim, skim_->place,
                        [&](const Buffer& stored) { return SkimParts(stored, size(), sketch_.footer()); });
}

CodeColumn Layer::added_codes(size_t column) {
  if (!skim_) return {sketch_.added_->codes(column - sketch_.footer().sketch_columns()), size()};
  const CodeColumn& all = sketch_.layer().codes(column);
  Buffer codes = Buffer::for_scans(size());
  for (uint32_t entry = 0; uint8_t& code : codes.as<uint8_t>()) code = all[row(entry++)];
  return {std::move(codes), size()};
}

void Layer::load_codes(size_t column) {
  if (sketch_.is_added(column)) {
    codes_[column] =
        sketch_.held(SegmentCache::kCodes, sketch_.id_of(column, skim_), [&] { return added_codes(column); });
    return;
  }
  auto parse = [&](Buffer stored) { return CodeColumn(std::move(stored), size()); };
  codes_[column] = skim_ ? parts().codes(column)
                   : sketch_.sketcher_
                       ? sketch_.held(SegmentCache::kCodes, column,
                                      [&] { return parse(sketch_.sketcher_->codes(column)); })
                       : sketch_.part(SegmentCache::kCodes, sketch_.footer().sketch[column].codes, parse);
}

void Layer::load_ticks() {
  auto parse = [&](Buffer stored) { return Ticks(std::move(stored), size()); };
  ticks_ = skim_ ? &parts().ticks()
           : sketch_.sketcher_
               ? sketch_.held(SegmentCache::kTicks, 0, [&] { return parse(sketch_.sketcher_->ticks()); })
               : sketch_.part(SegmentCache::kTicks, sketch_.footer().ticks, parse);
}

std::optional<Buffer> Layer::exact_times(std::span<const uint32_t> entries) {
  const size_t first = sketch_.footer().time_byte_column(0), second = sketch_.footer().time_byte_column(1);
  if (skim_ && !(parts().codes(first) && parts().codes(second))) return std::nullopt;
  const CodeColumn &low = codes(first), &high = codes(second);
  const Ticks& all = ticks();
  Buffer times(entries.size() * sizeof(Nanos));
  for (auto&& [entry, time] : std::views::zip(entries, times.as<Nanos>())) {
    const Moment tick = all[entry];
    if (tick.low >> 16 != tick.high >> 16) return std::nullopt;
    time = (tick.low & ~Nanos{0xFFFF}) | high[entry] << 8 | low[entry];
  }
  return times;
}

Sketch::Sketch(SegmentCache& cache, std::shared_ptr<const Footer> footer, ByteSource* session,
               bool with_skims, std::unique_ptr<AddedSketch> added)
    : cache_(cache),
      footer_(std::move(footer)),
      session_(session),
      added_(std::move(added)),
      books_(footer_->sketch_columns() + (added_ ? added_->columns() : 0)),
      skims_(with_skims && footer_->skims.length > 0 ? nullptr : &kNoSkims) {
  prefetch(footer_->schema.data(), footer_->schema.size());
  small_parts();
  if (footer_->is_banded())
    sketcher_.emplace(
        *footer_, [this](const PiecePlace& piece) { return std::make_shared<const Buffer>(read(piece)); });
}

Buffer Sketch::read(const PiecePlace& piece) {
  try {
    return cache_.read(*footer_, piece, session_);
  } catch (const Error& error) {
    if (error.fault() == Fault::kInternal) throw;
    throw SketchLost();
  }
}

uint64_t Sketch::id_of(size_t column, const Skim* skim) const {
  return (is_added(column) ? added_->id(column - footer_->sketch_columns()) : column) ^
         (skim ? uint64_t{skim->place.offset} << 32 : 0);
}

void Sketch::load_book(size_t column) {
  auto parse = [&](const Buffer& stored) { return Book(stored.view(), footer_->rows); };
  auto make = [&] {
    return parse(is_added(column) ? added_->book(column - footer_->sketch_columns())
                                  : sketcher_->book(column));
  };
  books_[column] = is_added(column) || sketcher_
                       ? held(SegmentCache::kBook, id_of(column), make)
                       : part(SegmentCache::kBook, footer_->sketch[column].book, parse);
}

const Skims& Sketch::skims() {
  if (skims_) return *skims_;
  skims_ = part(SegmentCache::kSkims, footer_->skims,
                [&](const Buffer& stored) { return Skims::parse(stored, *footer_); });
  prefetch(skims_->all.data(), skims_->all.size());
  prefetch(skims_->rarities.data(), skims_->rarities.size());
  return *skims_;
}

bool Sketch::is_warm() {
  if (sketcher_) return cache_.memory().has({footer_->address, SegmentCache::kTicks});
  const uint64_t id = id_of_part(SegmentCache::kTicks, footer_->ticks);
  return small_parts().find(id) || cache_.memory().has({footer_->address, SegmentCache::kPart, id});
}

}  // namespace corrow
