#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace corrow {

// The loops that encoding a segment spends its time in, compiled for this processor. Every
// processor gives the same results.
class EncodeKernels {
 public:
  static const EncodeKernels& best();

  // The least and the greatest of `words`, taken as signed. There is at least one.
  virtual std::pair<int64_t, int64_t> extremes(std::span<const uint64_t> words) const = 0;

  // Of 1 to 64 words.
  struct Spread {
    uint64_t least;
    uint64_t greatest;
    uint64_t others;  // A bit for each that is not the least.
  };
  virtual Spread spread(std::span<const uint8_t> words) const = 0;
  virtual Spread spread(std::span<const uint16_t> words) const = 0;
  virtual Spread spread(std::span<const uint32_t> words) const = 0;
  virtual Spread spread(std::span<const uint64_t> words) const = 0;

  // For each value, 1 plus the number of edges that are not above it; for NaN, 0. The edges ascend, and NaN
  // fills the rest, of which there are at least two.
  virtual void rank(std::span<const float> values, const std::array<float, 256>& edges,
                    uint8_t* out) const = 0;

  // The indices of the codes that lie outside `low` to `high`, of which there should be `expected`.
  virtual std::vector<uint32_t> outside(std::span<const uint8_t> codes, uint8_t low, uint8_t high,
                                        size_t expected) const = 0;

 protected:
  ~EncodeKernels() = default;
};

}  // namespace corrow
