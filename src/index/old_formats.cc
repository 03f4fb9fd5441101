#include "index/old_formats.h"

#include <algorithm>
#include <bit>
#include <bitset>
#include <numeric>
#include <ranges>

#include "index/column_codec.h"

namespace corrow {

struct OldLayout {
  // Some of the rows, in order. The bands hold each row exactly once.
  struct Band {
    struct Block {
      BlockBounds bounds;
      uint32_t first_row = 0;
      uint32_t last_row = 0;
    };
    uint32_t rows = 0;
    std::vector<Block> blocks;
    std::vector<PiecePlace> pieces;  // By column, then block. The row numbers follow the schema's columns.
  };

  std::vector<Band> bands;
  std::vector<PiecePlace> blocks_of_units;
};

namespace {

using Band = OldLayout::Band;

constexpr uint32_t kLastBandedVersion = 2;
constexpr uint32_t kVersionWithPresences = 4;
// Each band of version 1 starts with a kind. The later kinds are copies of rows, which are passed over.
constexpr uint8_t kLastBandKind = 1;
constexpr uint8_t kCopyWithSummaryKind = 4;
constexpr size_t kSummaryBytes = 24;  // A column's bounds in a band, which no release since 0.4.0 reads.

constexpr uint32_t kUnitRows = 64;
// A lane is one word of each of a unit's rows: a column, or an eighth of an address. It starts with these.
constexpr uint8_t kSizeBits = 15;  // The bytes of each stored word.
constexpr uint8_t kHasBase = 16;
constexpr uint8_t kHasMask = 32;

constexpr size_t kMostHeldBytes = 32 << 20;  // Each column and each veto passes over the same blocks again.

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
std::vector<BlockBounds> bounds_by_row(std::span<const Band> bands, const SegmentInfo& segment) {
  std::vector<BlockBounds> all(parts_for(segment.rows, kBlockRows),
                               {segment.first_time, segment.last_time, ~uint64_t{0}, 0});
  auto note = [&](uint32_t row, Nanos time) {
    if (const size_t after = parts_for(row, kBlockRows); after < all.size())
      all[after].first_time = std::max(all[after].first_time, time);
    if (const size_t before = (row + 1) / kBlockRows; before > 0)
      all[before - 1].last_time = std::min(all[before - 1].last_time, time);
  };
  for (const Band& band : bands) {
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

std::vector<Band> parse_bands(WireReader& in, uint32_t version, const SegmentInfo& segment, size_t columns) {
  std::vector<Band> bands;
  uint64_t rows = 0;
  while (!in.done()) {
    const uint8_t kind = version == 1 ? in.get<uint8_t>() : 0;
    Band band{.rows = in.get<uint32_t>()};
    if (kind <= kLastBandKind || kind == kCopyWithSummaryKind) in.bytes(columns * kSummaryBytes);
    band.blocks = in.get_all<Band::Block>(parts_for(band.rows, kBlockRows));
    band.pieces = in.get_all<PiecePlace>((columns + 1) * band.blocks.size());
    if (kind > kLastBandKind) continue;
    validate(band, segment);
    rows += band.rows;
    bands.push_back(std::move(band));
  }
  require_well_formed(rows == segment.rows && rows > 0, "the bands hold every row");
  return bands;
}

// The low bytes of a word. A buffer's padding lets it read all eight.
uint64_t load(const char* bytes, size_t size) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return size < sizeof word ? word & ((uint64_t{1} << 8 * size) - 1) : word;
}

struct UnitLane {
  UnitLane(WireReader& in, size_t word, size_t rows) {
    const auto head = in.get<uint8_t>();
    size = head & kSizeBits;
    require_well_formed(size <= word, "a unit holds its lanes");
    if (head & kHasBase) base = load(in.bytes(word).begin(), word);
    mask = head & kHasMask ? in.get<uint64_t>() : ~uint64_t{0} >> (kUnitRows - rows);
    words = in.bytes(std::popcount(mask) * size).data();
  }

  template <class Word>
  void decode(size_t rows, char* out, size_t stride) const {
    const char* next = words;
    for (size_t row = 0; row < rows; ++row) {
      const uint64_t is_stored = mask >> row & 1;
      const Word word = base + (load(next, size) & -is_stored);
      std::memcpy(out + row * stride, &word, sizeof word);
      next += size & -is_stored;
    }
  }

  size_t size;
  uint64_t base = 0;
  uint64_t mask;  // The rows that are not the base.
  const char* words;
};

size_t word_bytes(Type type) { return type == Type::kAddress ? sizeof(uint32_t) : width(type); }

}  // namespace

void parse_old_contents(WireReader& in, uint32_t version, const SegmentInfo& segment, Footer& footer) {
  OldLayout layout;
  if (version <= kLastBandedVersion) {
    layout.bands = parse_bands(in, version, segment, footer.schema.size());
    footer.blocks = bounds_by_row(layout.bands, segment);
  } else {
    footer.blocks = in.get_all<BlockBounds>(parts_for(footer.rows, kBlockRows));
    layout.blocks_of_units = in.get_all<PiecePlace>(footer.blocks.size());
    in.bytes((2 + 2 * (footer.schema.size() + 4)) * sizeof(PiecePlace) + sizeof(uint64_t));
    if (version == kVersionWithPresences) footer.presences = in.get<PiecePlace>(), in.get<PiecePlace>();
    require_well_formed(in.done(), "nothing follows the contents");
  }
  footer.old = std::make_shared<const OldLayout>(std::move(layout));
}

std::vector<PiecePlace> old_pieces(const Footer& footer, uint32_t first, uint32_t end) {
  std::vector<PiecePlace> pieces;
  for (const Band& band : footer.old->bands) {
    for (size_t piece = 0; piece < band.pieces.size(); ++piece) {
      const Band::Block& block = band.blocks[piece % band.blocks.size()];
      if (block.last_row >= first && block.first_row < end) pieces.push_back(band.pieces[piece]);
    }
  }
  for (size_t block = first / kBlockRows; footer.old->bands.empty() && block * kBlockRows < end; ++block)
    pieces.push_back(footer.old->blocks_of_units[block]);
  return pieces;
}

const Buffer& OldReader::held(const PiecePlace& place) {
  for (const Held& known : held_ | std::views::reverse)
    if (known.place.offset == place.offset && known.place.length == place.length) return known.bytes;
  for (; held_bytes_ > kMostHeldBytes; held_.pop_front()) held_bytes_ -= held_.front().bytes.size();
  held_bytes_ += held_.emplace_back(place, read_(place)).bytes.size();
  return held_.back().bytes;
}

void OldReader::decode(size_t column, size_t block, char* out) {
  footer_.old->bands.empty() ? decode_units(column, block, out) : decode_bands(column, block, out);
  const size_t rows = footer_.layers.front().entries_in(block);
  if (footer_.schema[column].type == Type::kBool)
    require_well_formed(std::all_of(out, out + rows, [](uint8_t byte) { return byte <= 1; }),
                        "a bool is 0 or 1");
  for (size_t row = 0; column == kEventColumn && row < rows; ++row)
    reinterpret_cast<uint64_t*>(out)[row] += block * kBlockRows + row;
}

void OldReader::decode_bands(size_t column, size_t block, char* out) {
  const uint32_t first = block * kBlockRows, rows = footer_.layers.front().entries_in(block);
  std::bitset<kBlockRows> found;
  for (const Band& band : footer_.old->bands) {
    for (size_t own =
             std::ranges::lower_bound(band.blocks, first, {}, &Band::Block::last_row) - band.blocks.begin();
         own < band.blocks.size() && band.blocks[own].first_row < first + rows; ++own) {
      const size_t count = std::min<size_t>(kBlockRows, band.rows - own * kBlockRows);
      const auto read = [&](size_t which, Type type) {
        return decode_piece(type, count, read_(band.pieces[which * band.blocks.size() + own]));
      };
      const Buffer numbers = read(footer_.schema.size(), Type::kUInt32);
      const Buffer values = read(column, footer_.schema[column].type);
      visit_type(footer_.schema[column].type, [&]<class T>(T) {
        for (size_t index = 0; index < count; ++index) {
          const uint32_t row = numbers.as<uint32_t>()[index] - first;
          if (row >= rows) continue;
          found[row] = true;
          reinterpret_cast<T*>(out)[row] = values.as<T>()[index];
        }
      });
    }
  }
  require_well_formed(found.count() == rows, "the bands hold every row");
}

void OldReader::decode_units(size_t column, size_t block, char* out) {
  WireReader units(held(footer_.old->blocks_of_units[block]).view());
  const size_t stride = width(footer_.schema[column].type), word = word_bytes(footer_.schema[column].type);
  std::vector<size_t> words_before;
  for (const Field& field : std::span(footer_.schema).first(column))
    words_before.insert(words_before.end(), width(field.type) / word_bytes(field.type),
                        word_bytes(field.type));
  for (size_t left = footer_.layers.front().entries_in(block), rows = 0; left > 0;
       left -= rows, out += rows * stride) {
    rows = std::min<size_t>(left, kUnitRows);
    WireReader unit(units.bytes(units.get<uint32_t>() - sizeof(uint32_t)));
    for (const size_t other : words_before) const UnitLane passed(unit, other, rows);
    for (size_t at = 0; at < stride; at += word) {
      const UnitLane lane(unit, word, rows);
      word == 4   ? lane.decode<uint32_t>(rows, out + at, stride)
      : word == 8 ? lane.decode<uint64_t>(rows, out, stride)
      : word == 1 ? lane.decode<uint8_t>(rows, out, stride)
                  : lane.decode<uint16_t>(rows, out, stride);
    }
    auto* const addresses = reinterpret_cast<Address*>(out);
    for (size_t row = 1; stride == sizeof(Address) && row < rows; ++row)
      addresses[row].offset += addresses[row - 1].offset + addresses[row - 1].length;
  }
}

Address append_banded(const Table& rows, std::span<const BlockBounds> blocks, Bytes& object) {
  const Footer::Layer band{.entries = static_cast<uint32_t>(rows.rows)};
  Bytes contents;
  put(contents, band.entries);
  contents.append(rows.columns.size() * kSummaryBytes, 0);
  for (uint32_t block = 0; block < blocks.size(); ++block)
    put(contents,
        Band::Block{blocks[block], block * kBlockRows, block * kBlockRows + band.entries_in(block) - 1});
  const Column numbers{{"", Type::kUInt32}};
  for (size_t index = 0; index <= rows.columns.size(); ++index) {
    const Column& column = index < rows.columns.size() ? rows.columns[index] : numbers;
    for (uint32_t block = 0; block < blocks.size(); ++block) {
      const size_t bytes = width(column.field.type), first = block * kBlockRows;
      Buffer own(band.entries_in(block) * bytes);
      std::ranges::fill(own.as<char>(), 0);
      if (!column.data.empty()) column.data.copy(own.as<char>().data(), own.size(), first * bytes);
      if (&column == &numbers) std::ranges::iota(own.as<uint32_t>(), first);
      for (size_t row = 0; index == kEventColumn && row < band.entries_in(block); ++row)
        own.as<uint64_t>()[row] -= first + row;
      Bytes piece;
      encode_piece(column.field.type, own.view(), piece);
      put(contents, append_piece(piece, object));
    }
  }
  return append_footer(rows.schema(), contents, kLastBandedVersion, object);
}

}  // namespace corrow
