#pragma once

#include <bit>
#include <functional>

#include "index/buffer.h"
#include "index/footer.h"

// Guides are made from a block's columns when it is read, and are never stored. They hold for any search.
namespace corrow {

// Gives the block's values of a stored column.
using ColumnReader = std::function<std::shared_ptr<const Buffer>(size_t column)>;

// Every two events of a block of a neighbour skim that are neighbours, in order of the first and then of the
// second. Its keys are coarse: they only rule pairs out.
class PairList {
 public:
  enum Part : uint8_t { kFirstEnergy, kSecondEnergy, kDt, kDistance, kFirst, kSecond, kParts };
  static constexpr size_t kKeys = kFirst;

  // None of them decreases as its argument grows.
  static uint16_t energy_key(double energy);
  static uint16_t dt_key(Nanos dt);
  static uint16_t distance_key(double distance);

  // The list is not complete() if the block is too crowded for one to pay, or `energy` is no float.
  static Buffer make(const Footer& footer, LayerKind kind, const ColumnReader& read);
  explicit PairList(const void* made) : words_(static_cast<const uint16_t*>(made)) {}

  bool complete() const { return words_[0] != kIncomplete; }
  // Keys, or for kFirst and kSecond the events' indices. Buffer::kPadding readable bytes follow.
  std::span<const uint16_t> operator[](Part part) const {
    return {words_ + 1 + size_t{part} * words_[0], words_[0]};
  }

 private:
  static constexpr uint16_t kIncomplete = 0xffff;

  const uint16_t* words_;  // The number of pairs, and then each part.
};

// Where to look for a time in a block: the block's span is cut into equal steps, and the table has the index
// of the first event from each step on.
struct TimeTable {
  static constexpr unsigned kBits = 12;

  static Buffer make(std::span<const Nanos> times);
  TimeTable(const void* made, Nanos first_time, Nanos last_time)
      : starts(static_cast<const uint16_t*>(made)),
        first(first_time),
        last(last_time),
        shift(std::max<unsigned>(std::bit_width(time_between(first, last)), kBits) - kBits) {}

  // The first event at or after `time` has an index from starts[step] to starts[step + 1].
  size_t step(Nanos time) const { return time_between(first, std::clamp(time, first, last)) >> shift; }

  const uint16_t* starts;
  Nanos first;
  Nanos last;
  unsigned shift;
};

}  // namespace corrow
