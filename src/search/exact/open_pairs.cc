#include "search/exact/open_pairs.h"

#include <hwy/contrib/sort/vqsort.h>

namespace corrow {

Candidates judge_open_pairs(Reader& reader, const Timeline::Segment& segment,
                            std::span<const coarse::Survey::Pair> open) {
  // Both members lie in one batch, so that a unit is read once.
  std::vector<uint64_t> members;  // A row, and then which member of which pair it is.
  for (const coarse::Survey::Pair& pair : open)
    for (const uint64_t row : {pair.prompt, pair.delayed}) members.push_back(row << 32 | members.size());
  hwy::VQSort(members.data(), members.size(), hwy::SortAscending());
  Indices rows;
  std::array places{std::vector<Place>(open.size()), std::vector<Place>(open.size())};
  const Place first = reader.open_batches() * kBatchRows;
  for (const uint64_t member : members) {
    if (rows.empty() || rows.back() != member >> 32) rows.push_back(member >> 32);
    places[member % 2][static_cast<uint32_t>(member) / 2] = first + rows.size() - 1;
  }
  const Plan& plan = reader.plan();
  reader.open(segment, std::move(rows), plan.member_columns);

  Candidates found{{expr::Subject::kPrompt, {reader, std::move(places[0])}},
                   {std::from_range, open | std::views::transform(&coarse::Survey::Pair::doubts)}};
  if (plan.search().window) found.pairs.add(expr::Subject::kDelayed, {reader, std::move(places[1])});

  Indices unsure = indices_where(open.size(), [&](uint32_t pair) { return !open[pair].is_sure; });
  if (unsure.empty()) return found;
  for (const auto* cut : {&plan.open_cut, &plan.open_class_cut}) {
    if (!*cut) continue;
    Indices passed = found.pairs.take(unsure).select(**cut);
    for (uint32_t& index : passed) index = unsure[index];
    unsure = std::move(passed);
  }
  std::vector<uint8_t> passes(std::from_range, open | std::views::transform(&coarse::Survey::Pair::is_sure));
  for (const uint32_t pair : unsure) passes[pair] = 1;
  found.keep(indices_where(open.size(), [&](uint32_t pair) { return passes[pair]; }));
  return found;
}

}  // namespace corrow
