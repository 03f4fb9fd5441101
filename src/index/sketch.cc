#include "index/sketch.h"

#include <algorithm>
#include <ranges>

#include "index/encode_kernels.h"

namespace corrow {
namespace {

using Use = MemoryCache::Use;

// See journal/sketches.md.
constexpr uint32_t kSkimRatio = 3;
constexpr int kSkimsOfColumn = 4;
constexpr size_t kSkimEntryBytes = 32;  // Twice what its usual parts take, which leaves room for others.
constexpr size_t kShareLeftFree = 4;    // By new skims: one part in so many.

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

Layer::Rows::Rows(std::span<const uint32_t> rows) : lows_(rows.begin(), rows.end()) {
  for (size_t first = 0; first < rows.size(); first += kWordEntries) highs_.push_back(rows[first] >> 16);
  for (uint64_t row = 0; starts_.empty() || starts_.back() < rows.size(); row += 1 << 16)
    starts_.push_back(std::ranges::lower_bound(rows, row) - rows.begin());
}

Layer::Layer(Sketch& sketch, Skim skim)
    : sketch_(sketch), skim_(skim), codes_(sketch.footer().sketch_columns()) {}

MemoryCache::Key Layer::key(SegmentCache::Kind kind, size_t detail) const {
  return {sketch_.footer().address, uint64_t{skim_.column} << 16 | uint64_t{skim_.least} << 8 | kind, detail};
}

uint32_t Layer::entry_from(uint64_t row) {
  if (row == 0 || row >= sketch_.footer().rows || size() == 0) return row == 0 ? 0 : size();
  if (is_whole()) return row;
  const auto entries = std::views::iota(uint32_t{0}, size());
  return std::ranges::partition_point(entries, [&](uint32_t entry) { return rows()[entry] < row; }) -
         entries.begin();
}

// The smallest skim that has the part in memory, or else the whole sketch.
Layer::Origin Layer::origin_of(SegmentCache::Kind kind, size_t detail) {
  MemoryCache& memory = sketch_.cache_.memory();
  Layer* from = nullptr;
  for (const Skim& skim : sketch_.skims_of(skim_.column)) {
    Layer& wider = sketch_.layer(skim);
    if (!from || (skim.least < skim_.least && memory.has(wider.key(kind, detail)) &&
                  memory.has(wider.key(SegmentCache::kCodes, skim_.column))))
      from = &wider;
  }
  std::vector<uint32_t>& chosen = chosen_[from];
  if (chosen.empty()) {
    const std::shared_ptr<const CodeColumn> codes = from->obtain_codes(skim_.column, Use::kInPassing);
    const Buffer plain = codes->others ? codes->unpacked() : Buffer(0);
    chosen = EncodeKernels::best().outside(
        {codes->others ? plain.as<uint8_t>().data() : codes->codes, from->size()}, 0, skim_.least - 1,
        size());
    require_well_formed(chosen.size() == size(), "a book counts the rows of each code");
  }
  return {*from, chosen};
}

const uint8_t* Layer::plain_codes(size_t column) {
  const CodeColumn& own = codes(column);
  if (!own.others) return own.codes;
  std::shared_ptr<const Buffer>& plain = unpacked_[column];
  auto make = [&] { return own.unpacked(); };
  if (!plain) plain = sketch_.cache_.memory().get(key(SegmentCache::kUnpacked, column), make, use());
  return plain->as<uint8_t>().data();
}

std::shared_ptr<const CodeColumn> Layer::obtain_codes(size_t column, Use use) {
  auto make = [&]() -> CodeColumn {
    const Stopwatch stopwatch(sketch_.loading);
    if (is_whole())
      return {sketch_.sketcher_ ? sketch_.sketcher_->codes(column)
                                : sketch_.read(sketch_.footer().sketch[column].codes),
              size()};
    const auto [from, chosen] = origin_of(SegmentCache::kCodes, column);
    const std::shared_ptr<const CodeColumn> all = from.obtain_codes(column, Use::kInPassing);
    Buffer codes = Buffer::for_scans(size());
    std::ranges::transform(chosen, codes.as<uint8_t>().begin(),
                           [&](uint32_t entry) { return (*all)[entry]; });
    return {std::move(codes), size()};
  };
  return sketch_.cache_.memory().get(key(SegmentCache::kCodes, column), make, use);
}

std::shared_ptr<const Ticks> Layer::obtain_ticks(Use use) {
  auto make = [&] {
    const Stopwatch stopwatch(sketch_.loading);
    if (is_whole())
      return Ticks(sketch_.sketcher_ ? sketch_.sketcher_->ticks() : sketch_.read(sketch_.footer().ticks),
                   size());
    const auto [from, chosen] = origin_of(SegmentCache::kTicks);
    ++sketch_.cache_.skims_built;
    return Ticks(*from.obtain_ticks(Use::kInPassing), chosen);
  };
  return sketch_.cache_.memory().get(key(SegmentCache::kTicks), make, use);
}

std::shared_ptr<const Layer::Rows> Layer::obtain_rows(Use use) {
  auto make = [&] {
    const Stopwatch stopwatch(sketch_.loading);
    const auto [from, chosen] = origin_of(SegmentCache::kRows);
    if (from.is_whole()) return Rows(chosen);
    const std::shared_ptr<const Rows> all = from.obtain_rows(Use::kInPassing);
    return Rows(std::vector(std::from_range,
                            chosen | std::views::transform([&](uint32_t entry) { return (*all)[entry]; })));
  };
  return sketch_.cache_.memory().get(key(SegmentCache::kRows), make, use);
}

std::optional<Buffer> Layer::exact_times(std::span<const uint32_t> entries) {
  const CodeColumn &low = codes(sketch_.footer().time_byte_column(0)),
                   &high = codes(sketch_.footer().time_byte_column(1));
  const Ticks& all = ticks();
  Buffer times(entries.size() * sizeof(Nanos));
  for (auto&& [entry, time] : std::views::zip(entries, times.as<Nanos>())) {
    const Moment tick = all[entry];
    if (tick.low >> 16 != tick.high >> 16) return std::nullopt;
    time = (tick.low & ~Nanos{0xFFFF}) | high[entry] << 8 | low[entry];
  }
  return times;
}

Sketch::Sketch(SegmentCache& cache, std::shared_ptr<const Footer> footer, ByteSource* session, bool counts)
    : cache_(cache),
      footer_(std::move(footer)),
      session_(session),
      counts_(counts),
      books_(footer_->sketch_columns()) {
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

void Sketch::load_book(size_t column) {
  books_[column] = cache_.memory().get({footer_->address, SegmentCache::kBook, column}, [&] {
    const Stopwatch stopwatch(loading);
    return Book(sketcher_ ? sketcher_->book(column) : read(footer_->sketch[column].book), footer_->rows);
  });
}

std::vector<Skim> Sketch::skims_of(size_t column) {
  const Book& codes = book(column);
  std::vector skims{whole()};
  uint32_t most = footer_->rows, rows = footer_->rows;
  for (size_t depth = 0, code = 0; depth < kSkimsOfColumn; ++depth) {
    for (most /= kSkimRatio; rows > most; ++code) rows -= codes[code].rows;
    if (rows > 0 && rows < skims.back().rows) skims.emplace_back(column, code, rows);
  }
  return skims;
}

bool Sketch::serves(Skim skim, bool is_wanted) {
  struct Demand {
    std::unique_ptr<std::atomic<uint32_t>> searches = std::make_unique<std::atomic<uint32_t>>();
    size_t bytes() const { return sizeof *searches; }
  };
  const auto [known, is_new] = serves_.try_emplace({skim.column, skim.least});
  if (!is_new) return known->second;
  MemoryCache& memory = cache_.memory();
  const Layer& own = layer(skim);
  // Without room, any part that it lacks would be made again for each search.
  const size_t bytes = size_t{skim.rows} * kSkimEntryBytes;
  if (memory.room() < bytes) return false;
  if (memory.has(own.key(SegmentCache::kTicks))) return known->second = true;
  if (!is_wanted || memory.room() < bytes + memory.capacity() / kShareLeftFree) return false;
  const auto demand = memory.get(own.key(SegmentCache::kDemand), [] { return Demand(); });
  // Segments wait for up to twice as long, so that no one search makes the skims of all.
  const uint64_t least = cache_.searches_before_skim;
  if (demand->searches->fetch_add(counts_) < least + footer_->address.checksum % (least + 1)) return false;
  *demand->searches = 0;
  return known->second = true;
}

Skim Sketch::skim_from(size_t column, size_t least) {
  bool is_wanted = true;
  for (const Skim& skim : skims_of(column) | std::views::drop(1) | std::views::reverse)
    if (skim.least <= least && serves(skim, std::exchange(is_wanted, false))) return skim;
  return whole();
}

Layer& Sketch::layer(Skim skim) {
  return layers_.try_emplace({skim.column, skim.least}, *this, skim).first->second;
}

bool Sketch::preload() {
  std::vector<size_t> columns;
  for (size_t column = kFirstSelectionColumn; column < footer_->schema.size(); ++column)
    if (const std::string& name = footer_->schema[column].name; name == "energy" || name == "flags")
      columns.push_back(column);
  if (const auto axes = position_columns(footer_->schema)) {
    columns.append_range(*axes);
    columns.push_back(footer_->r_column());
  }
  if (cache_.memory().room() < Ticks::stored_bytes(footer_->rows) + columns.size() * footer_->rows)
    return false;
  Layer& all = layer(whole());
  all.obtain_ticks(Use::kInPassing);
  for (const size_t column : columns) book(column), all.obtain_codes(column, Use::kInPassing);
  return true;
}

}  // namespace corrow
