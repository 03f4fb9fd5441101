#include "search/pipeline/pairs.h"

#include "search/pipeline/join.h"
#include "search/pipeline/prompt_rows.h"

namespace corrow {

Page find_pairs(const Slice& slice, const PageLimits& limits, Reader& reader, Sink& sink) {
  Pager pager(reader.plan(), slice, limits, sink);
  Judge judge(reader.plan(), sink, pager);
  Join join(reader, pager, judge);
  PromptRows scope(reader, {slice.from.prompt, slice.end});
  bool has_begun = false;
  for (std::vector<RowRange> ranges;
       !(ranges = scope.next_group()).empty() && pager.wants(ranges[0].first);) {
    const uint64_t last = ranges.back().end;
    uint64_t row = ranges[0].first;
    while (row < last && pager.wants(row)) {
      // A prompt that an earlier page began is finished on its own.
      const std::optional<uint64_t> delayed = row == slice.from.prompt ? pager.resumed_at() : std::nullopt;
      if (has_begun) reader.move_on_to(row);
      if (std::exchange(has_begun, true) && pager.is_late())
        pager.end_before(row);
      else
        row = join.step({row, delayed ? row + 1 : last}, delayed.value_or(row + 1));
      pager.sort_rows();
    }
    const uint64_t done = std::min(row, pager.end().prompt);
    int64_t entries = 0;
    for (const auto [first, end] : ranges)
      entries += static_cast<int64_t>(std::clamp(done, first, end) - first);
    pager.page.count(kEntriesKey, entries);
  }
  return std::move(pager).finish();
}

}  // namespace corrow
