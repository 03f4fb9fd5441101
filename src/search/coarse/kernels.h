#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace corrow::coarse {

// Of 64 entries.
using Mask = uint64_t;

// In steps. Far more than rounding can move a value on a grid.
inline constexpr double kGridRounding = 1e-6;

// A set of codes, laid out so that two byte shuffles test a whole vector.
struct CodeSet {
  std::array<std::array<uint8_t, 16>, 2> bits{};  // By a code's top bit and low four bits.

  void insert(uint8_t code) { bits[code / 128][code % 16] |= 1 << code / 16 % 8; }
};

// A test of two entries' codes that passes all that are close: within a radius, or equal in some column.
struct Closeness {
  static constexpr uint8_t kLimit = 200;
  // The codes of x, y and z, and of the column that must be equal. Null where there is no such test.
  using Columns = std::array<const uint8_t*, 4>;

  // A difference of codes, shifted and held to 15, indexes `squares`. Three of those add up to at most
  // kLimit.
  int shift = 0;
  std::array<uint8_t, 16> squares{};

  // `steps` is the radius, in steps of the grid. False if that shuts out nothing.
  bool set_radius(double steps);
};

// The coarse pass's inner loops, compiled for this processor. Every processor gives the same results.
class Kernels {
 public:
  static const Kernels& best();

  // Clears the bits whose codes are not in `set`, and returns how many bits are left. It reads no code of an
  // empty mask, unless `in_order` says that most codes, and those that follow, will be wanted.
  virtual size_t keep(const uint8_t* codes, const CodeSet& set, std::span<Mask> masks,
                      bool in_order) const = 0;

  // Copies at most 64 `masks` of the entries from `first` on, less those that are not close to the anchor.
  // Returns a bit for each that has any left.
  virtual Mask find_close(const Closeness& closeness, const Closeness::Columns& anchors, size_t anchor,
                          const Closeness::Columns& columns, size_t first, std::span<const Mask> masks,
                          Mask* out) const = 0;

  static constexpr size_t kMostLagWords = 256;
  struct Lags {
    const Closeness& closeness;
    Closeness::Columns columns;
    const uint8_t* gaps;  // See Ticks::gaps().
    uint8_t reach;        // In the same units.
    size_t most;          // Under 64.
  };
  // Marks each of `prompts`, from entry `first` on, that may have a close entry of `delayed` within reach
  // after it. It tries the entries 1, 2, ... away for a whole word at once, and marks what `lags.most` leaves
  // open. `delayed` has one more word.
  virtual void mark_by_lags(const Lags& lags, size_t first, std::span<const Mask> prompts,
                            const Mask* delayed, Mask* marks) const = 0;

  // The entries after `prompt` that may be in reach and close: bit n stands for lag n + 1. kBeyond is set if
  // others may lie further on.
  static constexpr size_t kFollowers = 16;
  static constexpr uint32_t kBeyond = 1 << kFollowers;
  virtual void followers(const Lags& lags, std::span<const uint32_t> prompts, uint32_t* out) const = 0;

 protected:
  ~Kernels() = default;
};

}  // namespace corrow::coarse
