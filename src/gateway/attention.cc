#include "gateway/attention.h"

#include <algorithm>

namespace corrow {
namespace {

// What any call costs beside its work, so that the shares of small calls can be compared.
constexpr Duration kOverhead = 2ms;
constexpr double kPoorPart = 0.25;
// Eight bytes, at the 50 MB/s that a machine of one core reads and checks. See
// journal/measurements/cluster-runs.md.
constexpr Duration kReadOfRow = 160ns;

// A quarter are worse, and at least those in trouble. Under load many are far worse than the median.
template <class T, class Worse>
T usual_of(std::vector<T> values, Worse worse) {
  const auto middle = values.begin() + std::max(values.size() / 4, kMostInTrouble);
  std::ranges::nth_element(values, middle, worse);
  return *middle;
}

}  // namespace

Duration worth_a_move(uint32_t segment_rows) { return std::max(kWorthAMove, segment_rows * kReadOfRow); }

double Attention::share() const {
  const Duration served = work + disk.delivered + kOverhead;
  return std::chrono::duration<double>(served) / std::max(took, served);
}

float Attention::slowest_relief(Duration patience) const {
  const std::chrono::duration<float> waited = took;
  float most = took > kOverdue ? kAnySlowness : waited / patience;
  if (disk.delivered > 0s) most = std::min<float>(most, kBusyShare * waited / disk.delivered);
  return std::max(most, 1.0F);
}

bool Attention::is_poor(const Norm& norm) const {
  return !busy && took > norm.patience && share() < kPoorPart * norm.share &&
         norm.slowness <= slowest_relief(norm.patience);
}

bool Attention::may_be_poor() const { return is_poor({1, kWorthAMove / 2}); }

Norm norm_of(std::vector<double> shares, size_t nodes, Duration patience) {
  // With too few nodes to compare, it lets a healthy disk seek a dozen times.
  if (nodes <= kMostInTrouble)
    return {.share = 0.5, .patience = patience + 2 * kWorthAMove, .presumed = true};
  if (shares.size() <= kMostInTrouble) return {};
  return {usual_of(std::move(shares), std::less()), patience};
}

float usual_slowness(std::vector<float> slownesses) {
  return slownesses.size() <= kMostInTrouble ? 1 : usual_of(std::move(slownesses), std::greater());
}

}  // namespace corrow
