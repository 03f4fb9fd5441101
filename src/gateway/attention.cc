#include "gateway/attention.h"

#include <algorithm>

namespace corrow {
namespace {

// What any call costs beside its work, so that the shares of small calls can be compared.
constexpr Duration kOverhead = 2ms;
constexpr double kPoorPart = 0.25;
// Eight bytes, at the 50 MB/s that a machine of one core reads and checks. See journal/cluster-runs.md.
constexpr Duration kSketchOfRow = 160ns;

}  // namespace

Duration worth_a_move(uint32_t segment_rows) { return std::max(kWorthAMove, segment_rows * kSketchOfRow); }

double Attention::share() const {
  return std::chrono::duration<double>(work + kOverhead) / std::max(took, work + kOverhead);
}

bool Attention::is_poor(const Norm& norm) const {
  return !busy && took > norm.patience && share() < kPoorPart * norm.share;
}

bool Attention::may_be_poor() const { return is_poor({1, kWorthAMove}); }

Norm norm_of(std::vector<double> shares, size_t nodes, Duration patience) {
  // With too few nodes to compare, it lets a healthy disk seek a dozen times.
  if (nodes <= kMostInTrouble) return {.share = 0.5, .patience = patience + kWorthAMove, .presumed = true};
  if (shares.size() <= kMostInTrouble) return {};
  const auto middle = shares.begin() + std::max(shares.size() / 2, kMostInTrouble);
  std::ranges::nth_element(shares, middle);
  return {*middle, patience};
}

}  // namespace corrow
