#include "index/units.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <unordered_map>

#include "index/encode_kernels.h"

namespace corrow {
namespace {

// A lane is one word of each row: a column, or an eighth of an address. It starts with a byte of these.
constexpr uint8_t kSizeBits = 15;  // The bytes of each stored word.
constexpr uint8_t kHasBase = 16;
constexpr uint8_t kHasMask = 32;

// Records mostly follow each other, so an offset is stored less the end of the record in the row before.
constexpr size_t kOffsetLane = offsetof(Address, offset) / sizeof(uint32_t);
constexpr size_t kLengthLane = offsetof(Address, length) / sizeof(uint32_t);

// A block costs as much to read as this many single units. See journal/sketches.md.
constexpr size_t kUnitsWorthABlock = 24;
// The kernel's copy leaves a block out of the cache, and each unit and lane says where the next starts. So
// memory is asked for this far ahead.
constexpr size_t kBytesAhead = 6144;
constexpr size_t kLineBytes = 64;
constexpr size_t kRowsAhead = 4;  // The same, in the table of units.
// A read costs as much as copying so many bytes between two units. See journal/exact-values.md.
constexpr size_t kWidestGap = 5 << 10;
constexpr size_t kLongestRead = 96 << 10;  // It stays in the processor's cache.
// Each veto passes over the same rows again.
constexpr size_t kMostHeldBytes = 32 << 20;

size_t word_bytes(Type type) { return type == Type::kAddress ? sizeof(uint32_t) : width(type); }

template <class Visit>
void visit_word(size_t bytes, Visit visit) {
  bytes == 4   ? visit(uint32_t{})
  : bytes == 8 ? visit(uint64_t{})
  : bytes == 1 ? visit(uint8_t{})
               : visit(uint16_t{});
}

uint64_t load(const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

// Writes eight bytes, of which `size` count.
char* store(char* out, uint64_t word, size_t size) {
  std::memcpy(out, &word, sizeof word);
  return out + size;
}

uint64_t low_bytes(size_t count) { return count < 8 ? (uint64_t{1} << 8 * count) - 1 : ~uint64_t{0}; }

// Each word less the least. If that is shorter, a mask names the rows that are not the least, and only those
// are stored.
template <class Word>
char* encode_lane(std::span<const Word> words, char* out) {
  auto [base, most, mask] = EncodeKernels::best().spread(words);
  const size_t size = parts_for(std::bit_width(most - base), 8);
  const bool masked = (words.size() - std::popcount(mask)) * size > sizeof(uint64_t);
  if (size == sizeof(Word) && !masked) base = 0;
  *out++ = static_cast<char>(size | (base != 0 ? kHasBase : 0) | (masked ? kHasMask : 0));
  if (base != 0) out = store(out, base, sizeof(Word));
  if (masked) {
    out = store(out, mask, sizeof mask);
    for (; mask != 0; mask &= mask - 1) out = store(out, words[std::countr_zero(mask)] - base, size);
  } else if (size == sizeof(Word) && base == 0) {
    out = std::ranges::copy(bytes_of(words), out).out;
  } else if (size > 0) {
    for (const Word word : words) out = store(out, word - base, size);
  }
  return out;
}

char* encode_column(const Column& column, bool is_event, size_t first, size_t count, char* out) {
  const size_t lanes = width(column.field.type) / word_bytes(column.field.type);
  if (column.data.empty()) return std::fill_n(out, lanes, 0);
  visit_word(word_bytes(column.field.type), [&]<class Word>(Word) {
    const std::span<const Word> all = column.values<Word>().subspan(first * lanes, count * lanes);
    if (lanes == 1 && !is_event) {
      out = encode_lane(all, out);
      return;
    }
    std::array<Word, kUnitRows> words;
    for (size_t lane = 0; lane < lanes; ++lane) {
      // Events mostly count up with the rows, so they are stored less their row number.
      for (size_t row = 0; row < count; ++row)
        words[row] = all[row * lanes + lane] - is_event * (first + row);
      for (size_t row = 1; lane == kOffsetLane && row < count; ++row)
        words[row] -= all[(row - 1) * lanes + kOffsetLane] + all[(row - 1) * lanes + kLengthLane];
      out = encode_lane(std::span<const Word>(words).first(count), out);
    }
  });
  return out;
}

struct Lane {
  const char* words;
  uint64_t base;
  uint64_t mask;
  size_t size;
  uint64_t bits;  // Of that size.

  uint64_t operator[](size_t row) const {
    const uint64_t up_to = mask << (kUnitRows - 1 - row);
    return base + (load(words + std::popcount(up_to << 1) * size) & bits & -(up_to >> 63));
  }
};

// The offsets in the addresses of a unit's rows, which are asked for in order.
class Offsets {
 public:
  Offsets(const Lane& gaps, const Lane& lengths) : gaps_(gaps), lengths_(lengths) {}

  uint32_t operator()(uint32_t row) {
    if (gaps_.size + lengths_.size == 0) return gaps_.base + row % kUnitRows * (gaps_.base + lengths_.base);
    for (; row_ < row % kUnitRows; ++row_) sum_ += lengths_[row_] + gaps_[row_ + 1];
    return gaps_[0] + sum_;
  }

 private:
  const Lane gaps_;
  const Lane lengths_;
  size_t row_ = 0;
  uint64_t sum_ = 0;
};

class UnitSource : public RecordSource {
 public:
  UnitSource(const Footer& footer, PieceReader read, UnitReader units)
      : footer_(footer), read_(std::move(read)), units_(std::move(units)) {
    for (const Field& field : footer.schema) {
      first_lanes_.push_back(widths_.size());
      widths_.insert(widths_.end(), width(field.type) / word_bytes(field.type), word_bytes(field.type));
    }
    first_lanes_.push_back(widths_.size());
  }

  void gather(std::span<const uint32_t> rows, std::span<const WantedColumn> columns) override {
    gather(rows, columns, 0);
  }

  void gather_records(std::span<const uint32_t> rows, std::span<const size_t> columns, char* out) override {
    std::vector<WantedColumn> firsts;
    size_t length = 0;
    for (const size_t column : columns) {
      firsts.push_back({column, out + length});
      length += width(footer_.schema[column].type);
    }
    gather(rows, firsts, length);
  }

 private:
  struct Unit {
    std::string_view bytes;
    size_t number;
    size_t parsed;  // Of its bytes.
  };

  // A column's values lie a `record` apart, or if that is 0, side by side.
  void gather(std::span<const uint32_t> rows, std::span<const WantedColumn> columns, size_t record) {
    size_t lanes = 0;
    for (const WantedColumn& wanted : columns) lanes = std::max(lanes, first_lanes_[wanted.column + 1]);
    if (const size_t bytes = lanes * kBlockUnits * sizeof(Lane); lanes_.size() < bytes)
      lanes_ = Buffer(bytes);
    auto stride_of = [&](const WantedColumn& wanted) {
      return record > 0 ? record : width(footer_.schema[wanted.column].type);
    };
    for_each_read(rows, [&](std::span<Unit> units, size_t first, size_t end) {
      parse(units, lanes);
      for (const WantedColumn& wanted : columns)
        copy(rows.first(end).subspan(first), lanes, {wanted.column, wanted.out + first * stride_of(wanted)},
             stride_of(wanted));
    });
    for (const WantedColumn& wanted : columns) check_bools(wanted, rows.size(), stride_of(wanted));
  }

  // Calls `visit(units, first, end)` for the units of one block that are at hand together, with their part of
  // `rows`. Stretches of rows are held for the next pass over them. Scattered ones seldom have any.
  void for_each_read(std::span<const uint32_t> rows, auto visit) {
    for (size_t first = 0; first < rows.size();) {
      const size_t block = rows[first] / kBlockRows;
      size_t end = first + 1;
      while (end < rows.size() && rows[end] / kBlockRows == block) ++end;
      const size_t units = units_of(rows.first(end).subspan(first));
      const bool scattered = end - first < units * kUnitRows / 4;
      const PiecePlace& place = footer_.block_places[block];
      const bool whole = !units_.table || (!scattered && units >= kUnitsWorthABlock) ||
                         footer_.in_tail(place) || held_.contains(key_of(place));
      std::string_view rest = whole ? held(place).view() : "";
      const char* fetched = rest.begin();
      auto fetch_ahead = [&] {
        for (; fetched < rest.begin() + std::min(rest.size(), kBytesAhead); fetched += kLineBytes)
          __builtin_prefetch(fetched);
      };
      at_hand_.clear();
      for (size_t passed = block * kBlockUnits, next = first; first < end;) {
        const size_t unit = rows[next] / kUnitRows;
        if (!whole)
          rest = scattered ? in_passing(rows.first(end).subspan(next)) : held(place_of(unit)).view();
        else
          for (fetch_ahead(); passed < unit; ++passed, fetch_ahead())
            rest.remove_prefix(length_of_unit(rest));
        at_hand_.emplace_back(rest.substr(0, length_of_unit(rest)), unit, sizeof(uint32_t));
        while (next < end && rows[next] / kUnitRows == unit) ++next;
        if (table_ && next + kRowsAhead < rows.size())
          __builtin_prefetch(&table_->as<UnitPlace>()[rows[next + kRowsAhead] / kUnitRows]);
        if (next < end && (whole || (scattered && has_passed(place_of(rows[next] / kUnitRows))))) continue;
        visit(at_hand_, std::exchange(first, next), next);
        at_hand_.clear();
      }
    }
  }

  // Whether the last read in passing brought the unit.
  bool has_passed(const PiecePlace& unit) {
    while (next_passing_ < passing_.size() && passing_[next_passing_].offset < unit.offset) ++next_passing_;
    return next_passing_ < passing_.size() && passing_[next_passing_] == footer_.address_of(unit);
  }

  // The unit of the first row. Those of the next rows come with it while they lie near. Valid until the next
  // call for a unit that did not.
  std::string_view in_passing(std::span<const uint32_t> rows) {
    const PiecePlace own = place_of(rows.front() / kUnitRows);
    if (!has_passed(own)) {
      next_passing_ = SIZE_MAX;  // In case the read fails.
      passing_.assign(1, footer_.address_of(own));
      size_t length = own.length;
      for (size_t index = 1; index < rows.size() && length < kLongestRead; ++index) {
        if (rows[index] / kUnitRows == rows[index - 1] / kUnitRows) continue;
        const PiecePlace next = place_of(rows[index] / kUnitRows);
        if (next.offset - (own.offset + length) > kWidestGap) break;
        passing_.push_back(footer_.address_of(next));
        length = next.offset + next.length - own.offset;
      }
      if (room_.size() < length) room_ = Buffer(2 * length);
      units_.together(passing_, room_.as<char>().first(length));
      next_passing_ = 0;
    }
    return room_.view().substr(own.offset - passing_.front().offset, own.length);
  }

  void check_bools(const WantedColumn& wanted, size_t rows, size_t stride) const {
    if (footer_.schema[wanted.column].type == Type::kBool)
      for (size_t row = 0; row < rows; ++row)
        require_well_formed(static_cast<uint8_t>(wanted.out[row * stride]) <= 1, "a bool is 0 or 1");
  }

  static uint64_t key_of(const PiecePlace& place) { return uint64_t{place.offset} << 32 | place.length; }

  static size_t length_of_unit(std::string_view bytes) {
    const auto length = WireReader(bytes).get<uint32_t>();
    require_well_formed(sizeof length <= length && length <= bytes.size(), "a unit lies within its block");
    return length;
  }

  PiecePlace place_of(size_t unit) {
    if (!table_) table_ = units_.table(footer_.unit_table);
    const std::span<const UnitPlace> units = table_->as<UnitPlace>();
    require_well_formed(units.size() == parts_for(footer_.rows, kUnitRows), "each unit has a place");
    const PiecePlace& block = footer_.block_places[unit / kBlockUnits];
    const bool is_last = (unit + 1) % kBlockUnits == 0 || unit + 1 == units.size();
    const uint32_t end = is_last ? block.length : units[unit + 1].offset;
    require_well_formed(units[unit].offset <= end && uint64_t{block.offset} + end <= footer_.address.offset,
                        "a unit lies before the table of contents");
    return {block.offset + units[unit].offset, end - units[unit].offset, units[unit].checksum};
  }

  // Valid until the next call.
  const Buffer& held(const PiecePlace& place) {
    if (const auto known = held_.find(key_of(place)); known != held_.end()) return *known->second;
    for (; held_bytes_ > kMostHeldBytes; order_.pop_front())
      held_bytes_ -= held_.extract(order_.front()).mapped()->bytes();
    std::shared_ptr<const Buffer> bytes = read_(place);
    held_bytes_ += bytes->bytes();
    return *(held_[order_.emplace_back(key_of(place))] = std::move(bytes));
  }

  // Finds the first `count` lanes of each unit. Each lane says where the next starts, so the units take
  // turns. A buffer's padding lets it look past a unit's end before it checks.
  void parse(std::span<Unit> units, size_t count) {
    Lane* const lanes = lanes_.as<Lane>().data();
    const size_t rows = footer_.rows;
    for (size_t index = 0; index < count; ++index) {
      const size_t word = widths_[index];
      for (auto& [bytes, unit, at] : units) {
        const char* start = bytes.data() + at;
        const auto head = static_cast<uint8_t>(*start);
        const size_t base_bytes = word * ((head & kHasBase) != 0), size = head & kSizeBits;
        const bool masked = head & kHasMask;
        const uint64_t all =
            ~uint64_t{0} >> (kUnitRows - std::min<size_t>(kUnitRows, rows - unit * kUnitRows));
        const uint64_t mask = all ^ ((all ^ load(start + 1 + base_bytes)) & -uint64_t{masked});
        const char* const words = start + 1 + base_bytes + masked * sizeof(uint64_t);
        at = words - bytes.data() + std::popcount(mask) * size;
        require_well_formed(at <= bytes.size() && size <= word, "a unit holds its lanes");
        lanes[(unit - units.front().number) * count + index] = {
            words, load(start + 1) & low_bytes(base_bytes), mask, size, low_bytes(size)};
      }
    }
  }

  // The rows lie in the units that were parsed, with `count` lanes.
  void copy(std::span<const uint32_t> rows, size_t count, const WantedColumn& wanted, size_t stride) const {
    const size_t first_lane = first_lanes_[wanted.column], first_unit = rows.front() / kUnitRows;
    const uint64_t counts_up = wanted.column == kEventColumn ? ~uint64_t{0} : 0;
    visit_word(widths_[first_lane], [&]<class Word>(Word) {
      for (size_t index = 0; first_lane + index < first_lanes_[wanted.column + 1]; ++index) {
        auto lane_of = [=, lanes = &lanes_.as<Lane>()[first_lane + index]](uint32_t row) {
          return lanes + (row / kUnitRows - first_unit) * count;
        };
        auto write = [out = wanted.out + index * sizeof(Word), stride](Word word) mutable {
          std::memcpy(std::exchange(out, out + stride), &word, sizeof word);
        };
        if (index != kOffsetLane) {
          for (const uint32_t row : rows) write((*lane_of(row))[row % kUnitRows] + (row & counts_up));
          continue;
        }
        for (auto row = rows.begin(); row != rows.end();) {
          const Lane* const gaps = lane_of(*row);
          for (Offsets offsets(*gaps, gaps[kLengthLane - kOffsetLane]);
               row != rows.end() && lane_of(*row) == gaps; ++row)
            write(offsets(*row));
        }
      }
    });
  }

  const Footer& footer_;
  PieceReader read_;
  UnitReader units_;
  std::vector<uint8_t> widths_;      // By lane.
  std::vector<size_t> first_lanes_;  // By column, and then their end.
  std::vector<Unit> at_hand_;
  Buffer lanes_{0};  // Of those, by unit.
  std::shared_ptr<const Buffer> table_;
  std::unordered_map<uint64_t, std::shared_ptr<const Buffer>> held_;
  std::deque<uint64_t> order_;  // Of `held_`, the oldest first.
  size_t held_bytes_ = 0;
  Buffer room_{0};
  std::vector<Address> passing_;  // The units in it that were checked.
  size_t next_passing_ = 0;
};

}  // namespace

Bytes encode_block(const Table& rows, size_t first, std::span<UnitPlace> places) {
  size_t most = sizeof(uint32_t) + sizeof(uint64_t);
  for (const Column& column : rows.columns) most += (kUnitRows + 2) * width(column.field.type);
  Bytes block;
  block.resize_and_overwrite(most * places.size(), [&](char* start, size_t) {
    char* out = start;
    for (UnitPlace& place : places) {
      char* const unit = std::exchange(out, out + sizeof(uint32_t));
      const size_t count = std::min<size_t>(kUnitRows, rows.rows - first);
      for (size_t column = 0; column < rows.columns.size(); ++column)
        out = encode_column(rows.columns[column], column == kEventColumn, first, count, out);
      const auto length = static_cast<uint32_t>(out - unit);
      std::memcpy(unit, &length, sizeof length);
      place = {static_cast<uint32_t>(unit - start), checksum({unit, length})};
      first += count;
    }
    return out - start;
  });
  return block;
}

size_t units_of(std::span<const uint32_t> rows) {
  uint32_t units = !rows.empty();
  for (size_t index = 1; index < rows.size(); ++index) units += (rows[index] ^ rows[index - 1]) >= kUnitRows;
  return units;
}

std::unique_ptr<RecordSource> unit_source(const Footer& footer, PieceReader read, UnitReader units) {
  return std::make_unique<UnitSource>(footer, std::move(read), std::move(units));
}

}  // namespace corrow
