#pragma once

#include <optional>

#include "index/skims.h"

namespace corrow {

// A segment that is being written, as those who choose its skims see it. Columns are numbered as in
// Footer::sketch, and have no codes or book if the sketch has none.
struct CodedRows {
  const Footer& footer;
  std::span<const Nanos> times;
  std::vector<std::span<const uint8_t>> codes;
  std::vector<std::optional<Book>> books;

  size_t size() const { return times.size(); }
};

// The rows are looked at in stretches of so many.
inline constexpr uint32_t kStretchRows = 256;

// How fast the rows come.
struct Pace {
  explicit Pace(std::span<const Nanos> times);

  uint64_t horizon;  // It usually holds about four rows.
  std::vector<Skims::Burst> bursts;
  std::vector<uint32_t> calm;    // The first row of each stretch that lies in no burst.
  std::vector<uint32_t> sample;  // Some of those.
};

}  // namespace corrow
