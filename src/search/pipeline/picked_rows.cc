#include "search/pipeline/picked_rows.h"

#include <algorithm>

namespace corrow {
namespace {

// With fewer than one of so many numbers picked, seeking them is quicker than testing every row.
constexpr double kLeastPickedShare = 16;
constexpr uint32_t kMargin = 64;  // Of rows around where a number should be.

Numbers numbers_of(const Timeline::Segment& segment) {
  return {segment.stored.min_event, segment.stored.max_event};
}

double count_of(Numbers numbers) { return static_cast<double>(numbers.last - numbers.first) + 1; }

}  // namespace

PickedRows::PickedRows(Reader& reader, const Timeline::Segment& segment)
    : reader_(reader),
      segment_(segment),
      index_(reader.footer(segment)),
      picks_(reader.plan().picks.within(reader.plan().timeline->runs[segment.run].number,
                                        numbers_of(segment))) {}

bool PickedRows::serve() const {
  double picked = 0;
  for (const Numbers& each : picks_) picked += count_of(each);
  return reader_.plan().search().events || picked * kLeastPickedShare < count_of(numbers_of(segment_));
}

// Numbers mostly rise evenly with the rows, and none repeats. So if each that is wanted is found about where
// that would put it, the rest of the block need not be read.
void PickedRows::append(size_t number, uint32_t first, uint32_t end, Indices& out) const {
  const BlockBounds& block = index_->blocks[number];
  const auto from = std::ranges::lower_bound(picks_, block.min_event, {}, &Numbers::last);
  const std::span picks(from,
                        std::ranges::upper_bound(from, picks_.end(), block.max_event, {}, &Numbers::first));
  if (picks.empty()) return;
  const auto all = std::views::iota(first, end);
  if (picks.front().first <= block.min_event && block.max_event <= picks.front().last)
    return out.append_range(all);

  const uint32_t start = first / kBlockRows * kBlockRows, rows = std::min(kBlockRows, segment_.rows - start);
  const double numbers = count_of({block.min_event, block.max_event});
  const uint32_t margin = numbers == rows ? 0 : kMargin;
  auto row_of = [&](uint64_t event) {
    return start + static_cast<uint32_t>(static_cast<double>(event - block.min_event) * (rows / numbers));
  };
  Indices likely;
  double wanted = 0;
  for (const Numbers& each : picks) {
    const Numbers own{std::max(each.first, block.min_event), std::min(each.last, block.max_event)};
    wanted += count_of(own);
    const uint32_t low =
        std::max(row_of(own.first), (likely.empty() ? start : likely.back() + 1) + margin) - margin;
    for (uint32_t row = low; row < std::min(row_of(own.last) + margin + 1, start + rows); ++row)
      likely.push_back(row);
  }
  Indices found = likely.size() < all.size() ? picked_among(std::move(likely), picks) : Indices();
  if (static_cast<double>(found.size()) < wanted) found = picked_among({std::from_range, all}, picks);
  std::ranges::copy_if(found, std::back_inserter(out),
                       [&](uint32_t row) { return first <= row && row < end; });
}

Indices PickedRows::picked_among(Indices rows, std::span<const Numbers> picks) const {
  const Events candidates(reader_, segment_, rows);
  const auto* events = static_cast<const uint64_t*>(candidates.values(kEventColumn));
  Indices kept = indices_where(rows.size(), [&](uint32_t index) {
    return events[index] <= picks.back().last &&
           std::ranges::lower_bound(picks, events[index], {}, &Numbers::last)->first <= events[index];
  });
  for (uint32_t& index : kept) index = rows[index];
  return kept;
}

bool lacks_picks(const Plan& plan, const Timeline::Segment& segment) {
  return !plan.picks.is_everything() &&
         !plan.picks.any_within(plan.timeline->runs[segment.run].number, numbers_of(segment));
}

}  // namespace corrow
