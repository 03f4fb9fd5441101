#include "gateway/attention.h"

#include <algorithm>

namespace corrow {
namespace {

// What any call costs beside its work, so that the shares of small calls can be compared.
constexpr Duration kOverhead = 2ms;
constexpr double kPoorPart = 0.25;
// Where there are too few nodes to compare. It lets a healthy disk seek a dozen times.
constexpr Norm kPresumed = {.share = 0.5, .patience = 2 * kWorthAMove, .presumed = true};

}  // namespace

double Attention::share() const {
  return std::chrono::duration<double>(work + kOverhead) / std::max(took, work + kOverhead);
}

bool Attention::is_poor(const Norm& norm) const {
  return !busy && took > norm.patience && share() < kPoorPart * norm.share;
}

bool Attention::may_be_poor() const { return is_poor({1, kWorthAMove}); }

Norm norm_of(std::vector<double> shares, size_t nodes) {
  if (nodes <= kMostInTrouble) return kPresumed;
  if (shares.size() <= kMostInTrouble) return {};
  const auto middle = shares.begin() + std::max(shares.size() / 2, kMostInTrouble);
  std::ranges::nth_element(shares, middle);
  return {*middle, kWorthAMove};
}

}  // namespace corrow
