#include "search/pipeline/pairs.h"

#include <algorithm>

#include "search/pipeline/exact_pairs.h"
#include "search/pipeline/prompt_rows.h"

namespace corrow {
namespace {

// Hands each stretch of prompts to a source of candidates, until the page is full.
Page fill_page(const Slice& slice, const PageLimits& limits, Reader& reader, const Output& output,
               ThirdEvents* thirds) {
  Pager pager(slice, limits, reader, output);
  Judge judge(reader.plan(), output, thirds, pager);
  PromptRows scope(reader, {slice.from.prompt, slice.end});
  ExactPairs exact(reader, pager, judge);
  Cursor& cursor = pager.cursor;
  while (const std::optional<RowRange> next = scope.next()) {
    const RowRange range = *next;
    cursor = std::max(cursor, {range.first});
    while (cursor.prompt < range.end && !pager.full()) {
      if (cursor.delayed > 0)
        exact.step(cursor.prompt + 1);  // A prompt that an earlier page began is finished on its own.
      else
        exact.step(range.end);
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
