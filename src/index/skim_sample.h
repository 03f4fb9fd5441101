#pragma once

#include <cmath>
#include <optional>

#include "index/skim_rows.h"

// What sort each of a segment's columns is, by a sample of its values. A wrong guess only costs time.
namespace corrow {

struct RowSample {
  explicit RowSample(const Table& its_segment);

  std::span<const Nanos> times() const;
  // NaN counts as -infinity.
  std::vector<double> values(uint32_t column, std::span<const uint32_t> rows) const;
  std::vector<uint64_t> words(uint32_t column, std::span<const uint32_t> rows) const;
  // A failed fit may lie far outside the detector, with any size. It says nothing of the physics.
  bool is_wild(uint32_t row) const {
    return positions.exist() && positions.squared_distance(row, central_row) > widest_square;
  }

  const Table& segment;
  Positions positions;
  std::vector<SkimRules::Edge> edges;
  std::vector<uint32_t> all;
  std::vector<uint32_t> in_bursts;
  std::vector<uint32_t> calm;   // The others.
  std::vector<uint32_t> hasty;  // Another sample of calm rows: each follows the row before it very soon.
  std::vector<uint32_t> tame;   // The calm ones that are not wild.
  uint32_t central_row = 0;
  double widest_square = INFINITY;
  double gap = 0;  // The mean time between calm rows.
};

// Ever higher limits on some sizes that go together, such as an energy and a number of hits. A row's level
// is the most limits that any of its sizes exceeds. From level to level, both limit and rows change by a
// quarter or more.
struct SizeLadder {
  struct Size {
    uint32_t column;
    std::vector<double> limits;
  };
  struct Rank {
    uint8_t level = 0;
    bool is_huge = false;
  };

  size_t levels() const { return shares.size(); }
  std::vector<Rank> ranks(const RowSample& sample, std::span<const uint32_t> rows) const;
  // Makes the shares those among `rows`.
  void count_levels(const RowSample& sample, std::span<const uint32_t> rows);
  // The first with at most this share of the rows, without the huge; or else the last.
  size_t level_with(double share) const;
  Box below(size_t level) const;
  Box huge_rows() const;
  // Few but muons have a larger first size.
  double least_of_muons() const { return 8 * scale; }

  std::vector<Size> sizes;
  // Muons may be many, and far larger than what a search takes for a delayed event. They begin at this level.
  std::optional<size_t> huge;
  std::vector<double> shares{1};       // Of the calm rows, at each level or above.
  std::vector<double> band_shares{1};  // The same without the huge.
  double scale = 0;                    // One in 64 of the rows that are not huge has a larger first size.
  double nan_share = 0;
  bool is_in_most_rows = false;  // One of its sizes is above 0 there.
  bool is_eventful = false;  // Its large events come soon before or after others more often than by chance.
};

// Those that most rows have come first, and of those the eventful.
std::vector<SizeLadder> find_ladders(const RowSample& sample, std::span<const ValueLimits> bounds);

// A column of integers, and its bits that seldom differ from their usual value.
struct RareBits {
  struct Step {
    uint64_t bits;
    double share;  // Of the rows in which any of them differs.
  };

  ValueLimits usual_in(uint64_t bits) const {
    return {.ones = usual & bits, .zeros = ~usual & bits, .column = column, .gate = gate};
  }

  // Of these rows, with a check that was not tried shown as passed.
  std::vector<uint64_t> words(const RowSample& sample, std::span<const uint32_t> rows) const;

  uint32_t column = 0;
  uint16_t gate = 0;  // As in ValueLimits.
  uint64_t usual = 0;
  std::vector<Step> steps;  // Ever more of them, from the rarest.
};

std::vector<RareBits> find_rare_bits(const RowSample& sample, std::span<const ValueLimits> bounds,
                                     std::span<const SizeLadder> ladders);

// Columns of floats that are 0 or NaN in all but the same few rows, such as a track's direction.
struct SparseColumns {
  Box blank;
  double share;  // Of the rows outside it.
};

std::vector<SparseColumns> find_sparse_columns(const RowSample& sample, std::span<const ValueLimits> bounds,
                                               double most_share);

// A column of few values, such as a module, that is equal in large events which come together.
uint32_t find_key(const RowSample& sample, const SizeLadder& ladder);

}  // namespace corrow
