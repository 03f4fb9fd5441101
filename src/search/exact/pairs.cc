#include "search/exact/pairs.h"

#include <algorithm>

#include "search/exact/exact_pairs.h"
#include "search/exact/prompt_rows.h"
#include "search/exact/surveyed_pairs.h"

namespace corrow {
namespace {

// Hands each stretch of prompts to a source of candidates, until the page is full.
Page fill_page(const Slice& slice, const PageLimits& limits, Reader& reader, const Output& output,
               ThirdEvents* thirds) {
  Pager pager(slice, limits, reader, output);
  Judge judge(reader.plan(), output, thirds, pager);
  PromptRows scope(reader, {slice.from.prompt, slice.end});
  ExactPairs exact(reader, pager, judge);
  std::optional<SurveyedPairs> surveyed;
  if (coarse::Pass* pass = reader.coarse(reader.segment_at(slice.from.prompt)))
    surveyed.emplace(*pass, reader, pager, judge);
  Cursor& cursor = pager.cursor;
  while (const std::optional<RowRange> next = scope.next()) {
    const RowRange range = *next;
    cursor = std::max(cursor, {range.first});
    while (cursor.prompt < range.end && !pager.full()) {
      if (cursor.delayed > 0)
        exact.step(cursor.prompt + 1);  // A prompt that an earlier page began is finished on its own.
      else if (!surveyed)
        exact.step(range.end);
      else if (cursor.prompt < surveyed->exact_until())
        exact.step(std::min(range.end, surveyed->exact_until()));
      else
        surveyed->step(range.end);
    }
    pager.page.count(kEntriesKey, cursor.prompt - range.first);
    if (cursor.prompt < range.end) {
      pager.page.resume = cursor;
      break;
    }
  }
  return std::move(pager.page);
}

}  // namespace

Page find_pairs(const Slice& slice, const PageLimits& limits, Reader& reader, const Output& output) {
  if (!reader.plan().search().every_third) return fill_page(slice, limits, reader, output, nullptr);
  ThirdEvents thirds(slice, limits, reader, output);
  return thirds.finish(fill_page(thirds.pairs(), limits, reader, output, &thirds));
}

}  // namespace corrow
