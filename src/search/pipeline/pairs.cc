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
  for (std::optional<RowRange> range; (range = scope.next()) && pager.wants(range->first);) {
    uint64_t row = range->first;
    while (row < range->end && pager.wants(row)) {
      // A prompt that an earlier page began is finished on its own.
      const std::optional<uint64_t> delayed = row == slice.from.prompt ? pager.resumed_at() : std::nullopt;
      if (std::exchange(has_begun, true) && pager.is_late())
        pager.end_before(row);
      else
        row = join.step({row, delayed ? row + 1 : range->end}, delayed.value_or(row + 1));
      pager.sort_rows();
    }
    pager.page.count(kEntriesKey, std::min(row, pager.end().prompt) - range->first);
  }
  return std::move(pager).finish();
}

}  // namespace corrow
