#include "index/skim_muons.h"

#include <algorithm>
#include <ranges>

#include "index/footer.h"

namespace corrow {
namespace {

constexpr size_t kLeastMuons = 8;
constexpr size_t kMuonsPerOutlier = 50;
constexpr size_t kFewRows = 255;

std::vector<uint32_t> sample_of_muons(const RowSample& sample, const SizeLadder& ladder,
                                      const Box& unmarked) {
  std::vector<uint32_t> rows;
  for (const auto [row, size] :
       std::views::zip(sample.tame, sample.values(ladder.sizes[0].column, sample.tame)))
    if (size > ladder.least_of_muons()) rows.push_back(row);
  std::erase_if(rows, [&](uint32_t row) {
    return !unmarked.empty() && std::ranges::all_of(unmarked, [&](const ValueLimits& limits) {
      const uint64_t word = sample.words(limits.column, {&row, 1})[0];
      return sample.values(limits.column, {&row, 1})[0] <= limits.high &&
             (word & (limits.ones | limits.zeros)) == limits.ones;
    });
  });
  return rows;
}

double least_but(size_t outliers, std::vector<double> values) {
  std::ranges::nth_element(values, values.begin() + static_cast<ptrdiff_t>(outliers));
  return values[outliers];
}

size_t count_with(uint64_t bit, std::span<const uint64_t> words) {
  return std::ranges::count_if(words, [&](uint64_t word) { return (word & bit) != 0; });
}

}  // namespace

Box find_muons(const RowSample& sample, std::span<const ValueLimits> bounds, const SizeLadder& ladder,
               const Box& unmarked) {
  const std::vector<uint32_t> muons = sample_of_muons(sample, ladder, unmarked);
  if (muons.size() < kLeastMuons) return {};
  const std::vector others(std::from_range,
                           sample.tame | std::views::stride(sample.tame.size() / kFewRows + 1));
  const size_t outliers = muons.size() / kMuonsPerOutlier;
  Box box;
  for (uint32_t column = kFirstSelectionColumn; column < sample.segment.columns.size(); ++column) {
    const Type type = sample.segment.columns[column].field.type;
    if (type == Type::kAddress) continue;
    const double least = least_but(outliers, sample.values(column, muons));
    if (least > least_but(others.size() / 2, sample.values(column, others)))
      box.push_back({.low = least, .column = column, .has_nan = 0});
    if (is_float(type) || bounds[column].low < 0) continue;
    const std::vector<uint64_t> own = sample.words(column, muons), usual = sample.words(column, others);
    ValueLimits flags{.column = column};
    for (uint64_t left = ~(bounds[column].ones | bounds[column].zeros); left != 0; left &= left - 1) {
      const uint64_t bit = left & -left;
      const bool is_usually_set = 2 * count_with(bit, usual) > usual.size();
      if ((is_usually_set ? count_with(bit, own) : own.size() - count_with(bit, own)) <= outliers)
        (is_usually_set ? flags.zeros : flags.ones) |= bit;
    }
    if ((flags.ones | flags.zeros) != 0) box.push_back(flags);
  }
  return box;
}

}  // namespace corrow
