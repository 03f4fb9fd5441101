#include "index/skim_captures.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <numeric>
#include <ranges>

#include "index/footer.h"
#include "index/skim_kernels.h"
#include "index/times.h"

namespace corrow {
namespace {

constexpr size_t kRowsPerParent = 256, kMostParents = 16384;
constexpr size_t kMostBefore = 64;  // A parent with more is in a burst, or a follower itself.
constexpr size_t kMostFollowers = 1 << 17;
// The electronics ring at first. After that, delays are binned by half octaves, and sizes by quarters.
constexpr Nanos kLeastDelay = 16'000, kMostDelay = 2'048'000;
constexpr size_t kLeastDelayBins = 5, kDelayBins = 14, kSizeBins = 48;
constexpr double kDelayBinsInOctave = 2, kSizeBinsInOctave = 4;
constexpr double kLeastSignificance = 5;

std::vector<uint32_t> rows_above(const RowSample& sample, uint32_t column, double limit) {
  constexpr size_t kRowsInWord = SkimKernels::kRowsInWord;
  std::vector<uint64_t> marks(std::min(sample.segment.rows, kRowsPerParent * kMostParents) / kRowsInWord);
  SkimKernels::best().mark_outside(sample.segment.columns[column], 0, {.high = limit}, marks);
  std::vector<uint32_t> rows;
  for (size_t word = 0; word < marks.size() && rows.size() < kMostParents; ++word)
    for (uint64_t left = marks[word]; left != 0; left &= left - 1)
      if (const uint32_t row = word * kRowsInWord + std::countr_zero(left); !sample.is_wild(row))
        rows.push_back(row);
  return rows;
}

double delay_at(double place) { return kLeastDelay * (std::exp2(place / kDelayBinsInOctave) - 1); }

// The events after the parents, and those as long before them, which are there by chance.
struct SizeBin {
  std::array<double, kDelayBins + 1> within{};  // So many bins of delays.
  double before = 0;

  static double share_of_time(size_t delays) {
    return delay_at(static_cast<double>(delays)) / delay_at(kDelayBins);
  }
  double excess(size_t delays) const {
    return std::max(within[delays] - before * share_of_time(delays), 0.0);
  }
  double variance(size_t delays) const {
    return within[delays] + before * std::pow(share_of_time(delays), 2);
  }

  // By the time in which half of the excess comes.
  double mean_delay(size_t delays) const {
    const double half = excess(delays) / 2;
    if (half == 0) return kLeastDelay;
    size_t bin = 0;
    while (excess(bin + 1) < half) ++bin;
    return delay_at(static_cast<double>(bin) + (half - excess(bin)) / (excess(bin + 1) - excess(bin))) /
           std::numbers::ln2;
  }
};

// Of the middle one of five bins. Its weight is its significance, in the time that makes that highest.
Capture peak_in(std::span<const SizeBin, 5> bins) {
  Capture best{};
  for (size_t delays = kLeastDelayBins; delays <= kDelayBins; ++delays) {
    auto excess = [&](size_t bin) { return bins[bin].excess(delays); };
    if (excess(2) <= excess(1) || excess(2) < excess(3)) continue;
    // A peak may straddle two bins.
    const size_t other = excess(1) > excess(3) ? 1 : 3;
    const double significance = (excess(2) + excess(other) - 2 * std::min(excess(0), excess(4))) /
                                std::sqrt(bins[2].variance(delays) + bins[other].variance(delays) + 1);
    if (significance > best.weight)
      best = {std::exp2((excess(3) - excess(1)) / (excess(1) + excess(2) + excess(3)) / kSizeBinsInOctave),
              bins[2].mean_delay(std::min(delays + 3, kDelayBins)), significance};
  }
  return best;
}

std::vector<Capture> captures_after(double parents_size, const RowSample& sample, const SizeLadder& ladder) {
  const uint32_t column = ladder.sizes[0].column;
  const std::span<const Nanos> times = sample.times();
  std::vector<uint32_t> rows;
  std::vector<Nanos> delays;
  for (const uint32_t parent : rows_above(sample, column, parents_size)) {
    if (parent < kMostBefore || times[parent - kMostBefore] > shifted(times[parent], -kMostDelay)) continue;
    uint32_t row = parent;
    while (row > 0 && times[row - 1] > shifted(times[parent], -kMostDelay)) --row;
    for (; row < times.size() && times[row] < shifted(times[parent], kMostDelay) &&
           rows.size() < kMostFollowers;
         ++row)
      if (const Nanos delay = times[row] - times[parent]; std::abs(delay) >= kLeastDelay)
        rows.push_back(row), delays.push_back(delay);
  }

  const double least_size = ladder.scale / std::exp2(kSizeBins / kSizeBinsInOctave / 2);
  std::array<SizeBin, kSizeBins> bins;
  for (const auto [size, delay] : std::views::zip(sample.values(column, rows), delays)) {
    const double place = kSizeBinsInOctave * std::log2(size / least_size);
    if (!(place >= 0 && place < kSizeBins)) continue;
    SizeBin& bin = bins[static_cast<size_t>(place)];
    const double late = kDelayBinsInOctave * std::log2(static_cast<double>(std::abs(delay)) / kLeastDelay);
    ++(delay < 0 ? bin.before : bin.within[1 + std::min(static_cast<size_t>(late), kDelayBins - 1)]);
  }
  for (SizeBin& bin : bins) std::partial_sum(bin.within.begin(), bin.within.end(), bin.within.begin());

  std::vector<Capture> captures;
  double all_weight = 0;
  for (size_t at = 2; at + 2 < kSizeBins; ++at) {
    Capture peak = peak_in(std::span(bins).subspan(at - 2).first<5>());
    if (peak.weight < kLeastSignificance) continue;
    peak.size *= least_size * std::exp2((static_cast<double>(at) + 0.5) / kSizeBinsInOctave);
    peak.weight = std::sqrt(peak.weight);
    all_weight += captures.emplace_back(peak).weight;
  }
  for (Capture& capture : captures) capture.weight /= all_weight;
  return captures;
}

}  // namespace

std::vector<Capture> find_captures(const RowSample& sample, const SizeLadder& ladder) {
  if (ladder.levels() < 2 || !(ladder.scale > 0)) return {};
  std::vector<double> values = sample.values(ladder.sizes[0].column, sample.tame);
  const auto least = values.begin() + std::ssize(values) / static_cast<ptrdiff_t>(kRowsPerParent);
  std::ranges::nth_element(values, least, std::greater());
  std::vector<Capture> captures = captures_after(*least, sample, ladder);
  // The very largest may be failed fits, or all saturate at one value.
  if (const double large = ladder.least_of_muons(); captures.empty() && large < *least)
    captures = captures_after(large, sample, ladder);
  return captures;
}

}  // namespace corrow
