#include "index/bands.h"

#include <algorithm>

#include "index/column_codec.h"

namespace corrow {
namespace {

// Each band of version 1 starts with a kind. The later kinds are copies of rows, which are passed over.
constexpr uint8_t kLastBandKind = 1;
constexpr uint8_t kCopyWithSummaryKind = 4;

// Bounds on a column's values, by which earlier releases skip a band.
struct Summary {
  uint64_t low = 0;
  uint64_t high = 0;
  uint64_t bits = 0;
};

size_t rows_in(const Band& band, size_t block) {
  return std::min<size_t>(kBlockRows, band.rows - block * kBlockRows);
}

// The row numbers follow the schema's columns.
Type type_of(const Footer& footer, size_t column) {
  return column == footer.schema.size() ? Type::kUInt32 : footer.schema[column].type;
}

void validate(const Band& band, const SegmentInfo& segment) {
  require_well_formed(band.rows > 0, "a band has rows");
  uint64_t next_row = 0;
  Nanos earliest = segment.first_time;
  for (const auto& [bounds, first_row, last_row] : band.blocks) {
    require_well_formed(next_row <= first_row && first_row <= last_row && last_row < segment.rows &&
                            earliest <= bounds.first_time && bounds.first_time <= bounds.last_time &&
                            bounds.last_time <= segment.last_time,
                        "blocks are in order, and within the segment");
    next_row = uint64_t{last_row} + 1;
    earliest = bounds.last_time;
  }
}

// Bounds for blocks of consecutive rows. Each end of a band's block tells the time of one row.
std::vector<BlockBounds> bounds_by_row(const Footer& footer, const SegmentInfo& segment) {
  std::vector<BlockBounds> all(parts_for(footer.rows, kBlockRows),
                               {segment.first_time, segment.last_time, ~uint64_t{0}, 0});
  auto note = [&](uint32_t row, Nanos time) {
    if (const size_t after = parts_for(row, kBlockRows); after < all.size())
      all[after].first_time = std::max(all[after].first_time, time);
    if (const size_t before = (row + 1) / kBlockRows; before > 0)
      all[before - 1].last_time = std::min(all[before - 1].last_time, time);
  };
  for (const Band& band : footer.bands) {
    for (const auto& [bounds, first_row, last_row] : band.blocks) {
      note(first_row, bounds.first_time);
      note(last_row, bounds.last_time);
      for (size_t block = first_row / kBlockRows; block <= last_row / kBlockRows; ++block) {
        all[block].min_event = std::min(all[block].min_event, bounds.min_event);
        all[block].max_event = std::max(all[block].max_event, bounds.max_event);
      }
    }
  }
  for (size_t from = 1, back = all.size() - 1; from < all.size(); ++from, --back) {
    all[from].first_time = std::max(all[from].first_time, all[from - 1].first_time);
    all[back - 1].last_time = std::min(all[back - 1].last_time, all[back].last_time);
  }
  return all;
}

class BandSource : public RowSource {
 public:
  BandSource(const Footer& footer, PieceReader read)
      : footer_(footer), read_(std::move(read)), held_(footer.bands.size() * (footer.schema.size() + 1)) {}

  void gather(std::span<const uint32_t> rows, std::span<const WantedColumn> columns) override {
    size_t found = 0;
    for (size_t band = 0; band < footer_.bands.size(); ++band) {
      const std::vector<Band::Block>& blocks = footer_.bands[band].blocks;
      for (size_t next = 0; next < rows.size();) {
        const auto block = std::ranges::lower_bound(blocks, rows[next], {}, &Band::Block::last_row);
        if (block == blocks.end()) break;
        const size_t first = std::ranges::lower_bound(rows, block->first_row) - rows.begin();
        next = std::ranges::upper_bound(rows, block->last_row) - rows.begin();
        if (first < next) found += copy(band, block - blocks.begin(), rows.first(next), first, columns);
      }
    }
    require_well_formed(found == rows.size(), "the bands hold every row");
  }

 private:
  struct Held {
    size_t block = SIZE_MAX;
    Buffer values{0};
  };

  const Buffer& values_of(size_t index, size_t block, size_t column) {
    Held& held = held_[index * (footer_.schema.size() + 1) + column];
    if (held.block == block) return held.values;
    const Band& band = footer_.bands[index];
    const std::shared_ptr<const Buffer> piece = read_(band.pieces[column * band.blocks.size() + block]);
    Buffer stored(piece->size());
    std::ranges::copy(piece->as<char>(), stored.as<char>().begin());
    held = {block, decode_piece(type_of(footer_, column), rows_in(band, block), std::move(stored))};
    return held.values;
  }

  // Those of `rows`, from index `first` on, that the block holds. Returns how many.
  size_t copy(size_t band, size_t block, std::span<const uint32_t> rows, size_t first,
              std::span<const WantedColumn> columns) {
    const std::span<const uint32_t> numbers = values_of(band, block, footer_.schema.size()).as<uint32_t>();
    std::vector<std::pair<uint32_t, uint32_t>> moves(rows.size() - first + 1);  // From, to.
    size_t count = 0;
    size_t from = std::ranges::lower_bound(numbers, rows[first]) - numbers.begin();
    for (size_t to = first; to < rows.size() && from < numbers.size();) {
      const uint32_t stored = numbers[from], wanted = rows[to];
      moves[count] = {from, to};
      count += stored == wanted;
      from += stored < wanted;
      to += wanted <= stored;
    }
    moves.resize(count);
    for (const auto& [column, out] : columns.first(count > 0 ? columns.size() : 0)) {
      visit_type(footer_.schema[column].type, [&]<class T>(T) {
        const std::span<const T> values = values_of(band, block, column).as<T>();
        for (const auto& [from, to] : moves) reinterpret_cast<T*>(out)[to] = values[from];
      });
      if (column == kEventColumn)
        for (const auto& [from, to] : moves) reinterpret_cast<uint64_t*>(out)[to] += numbers[from];
    }
    return count;
  }

  const Footer& footer_;
  PieceReader read_;
  std::vector<Held> held_;  // The last piece of each column of each band.
};

}  // namespace

void parse_bands(WireReader& in, uint32_t version, const SegmentInfo& segment, Footer& footer) {
  uint64_t rows = 0;
  while (!in.done()) {
    const uint8_t kind = version == 1 ? in.get<uint8_t>() : 0;
    Band band{.rows = in.get<uint32_t>()};
    if (kind <= kLastBandKind || kind == kCopyWithSummaryKind) in.get_all<Summary>(footer.schema.size());
    band.blocks = in.get_all<Band::Block>(parts_for(band.rows, kBlockRows));
    band.pieces = in.get_all<PiecePlace>((footer.schema.size() + 1) * band.blocks.size());
    if (kind > kLastBandKind) continue;
    validate(band, segment);
    rows += band.rows;
    footer.bands.push_back(std::move(band));
  }
  require_well_formed(rows == segment.rows && rows > 0, "the bands hold every row");
  footer.blocks = bounds_by_row(footer, segment);
  for (size_t block = 0; block < footer.blocks.size(); ++block) {
    const Nanos next = footer.blocks[std::min(block + 1, footer.blocks.size() - 1)].last_time;
    footer.longest_gap = std::max(footer.longest_gap, time_between(footer.blocks[block].first_time, next));
  }
}

std::vector<PiecePlace> band_pieces(const Footer& footer, uint32_t first, uint32_t end) {
  std::vector<PiecePlace> pieces;
  for (const Band& band : footer.bands) {
    for (size_t piece = 0; piece < band.pieces.size(); ++piece) {
      const Band::Block& block = band.blocks[piece % band.blocks.size()];
      if (block.last_row >= first && block.first_row < end) pieces.push_back(band.pieces[piece]);
    }
  }
  return pieces;
}

std::unique_ptr<RowSource> band_source(const Footer& footer, PieceReader read) {
  return std::make_unique<BandSource>(footer, std::move(read));
}

}  // namespace corrow
