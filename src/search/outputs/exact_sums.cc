#include "search/outputs/exact_sums.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace corrow {
namespace {

using Wide = __int128;

constexpr int kDigitBits = 32;
constexpr int64_t kBase = int64_t{1} << kDigitBits;
constexpr int kLeastExponent = -1074;
// The highest two take only carries.
constexpr size_t kDigits = ExactSums::kPlanes - 3;
constexpr size_t kNans = kDigits;
constexpr size_t kInfinities = kDigits + 1;
constexpr size_t kMinusInfinities = kDigits + 2;

// Leaves each digit from 0 to below the base, and returns what is carried out of the last.
int64_t normalise(std::span<int64_t> digits) {
  int64_t carried = 0;
  for (int64_t& digit : digits) {
    carried += digit;
    digit = carried & (kBase - 1);
    carried >>= kDigitBits;
  }
  return carried;
}

}  // namespace

void ExactSums::use(size_t plane) {
  planes_[plane].resize(count_);
  used_.insert(std::ranges::lower_bound(used_, plane), plane);
}

void ExactSums::add(size_t sum, double term, int sign) {
  if (!std::isfinite(term)) [[unlikely]] {
    entry(std::isnan(term) ? kNans : term > 0 ? kInfinities : kMinusInfinities, sum) += sign;
    return;
  }
  if (term == 0) return;
  const auto bits = std::bit_cast<uint64_t>(std::abs(term));
  const uint64_t shift = std::max<uint64_t>(bits >> 52, 1) - 1;
  const Wide size = Wide{bits - (shift << 52)} << shift % kDigitBits;
  const int64_t factor = term < 0 ? -sign : sign;
  for (size_t digit = 0; digit < 3; ++digit)
    entry(shift / kDigitBits + digit, sum) += factor * static_cast<uint32_t>(size >> digit * kDigitBits);
}

void ExactSums::add_stretch(size_t sum, const ExactSums& other, size_t first, size_t end, int sign) {
  if (first >= end) return;
  for (size_t plane : other.used_)
    entry(plane, sum) +=
        sign * (other.planes_[plane][end - 1] - (first > 0 ? other.planes_[plane][first - 1] : 0));
}

void ExactSums::accumulate() {
  for (std::vector<int64_t>& plane : planes_) std::partial_sum(plane.begin(), plane.end(), plane.begin());
}

void ExactSums::carry() {
  for (size_t plane = 0; plane + 1 < kDigits; ++plane) {
    for (size_t sum = 0; int64_t& digit : planes_[plane]) {
      if (const int64_t over = digit / kBase; over != 0) entry(plane + 1, sum) += over;
      digit %= kBase;
      ++sum;
    }
  }
}

double ExactSums::operator[](size_t sum) const {
  auto at = [&](size_t plane) { return planes_[plane].empty() ? 0 : planes_[plane][sum]; };
  if (const bool up = at(kInfinities) > 0, down = at(kMinusInfinities) > 0; up || down || at(kNans) > 0)
    return at(kNans) > 0 || (up && down) ? NAN : up ? INFINITY : -INFINITY;
  const auto beyond = std::ranges::lower_bound(used_, kDigits);
  if (beyond == used_.begin()) return 0;

  const size_t lowest = used_.front();
  std::array<int64_t, kDigits + 2> room;
  const std::span digits(room.data(), beyond[-1] - lowest + 3);
  for (size_t i = 0; i < digits.size(); ++i) digits[i] = i + 2 < digits.size() ? at(lowest + i) : 0;
  const bool negative = normalise(digits) < 0;
  if (negative) {
    for (int64_t& digit : digits) digit = -digit;
    normalise(digits);
  }
  // The top three digits hold over 64 bits, so the rest can only break a tie.
  Wide top = 0;
  size_t rest = digits.size();
  while (rest > 0 && top >> 2 * kDigitBits == 0) top = top << kDigitBits | digits[--rest];
  top |= std::ranges::any_of(digits.first(rest), std::identity());
  return std::ldexp(static_cast<double>(negative ? -top : top),
                    kLeastExponent + kDigitBits * static_cast<int>(lowest + rest));
}

}  // namespace corrow
