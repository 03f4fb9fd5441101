#include "search/pairs.h"

#include <algorithm>
#include <numeric>

#include "search/looks.h"
#include "search/prompt_rows.h"
#include "search/window.h"

namespace corrow {
namespace {

using expr::Subject;

constexpr ChunkLimits kPromptChunk{1 << 15, 32, 128};
constexpr size_t kLargestBatch = 1 << 16;

// A page works at least this many times as long as it took to load its events, since the next loads them
// anew.
constexpr int kWorkPerLoad = 2;

Tuples part_of(const Tuples& tuples, size_t first, size_t end) {
  Indices indices(end - first);
  std::ranges::iota(indices, first);
  return tuples.take(indices);
}

// The cursor only moves forward, and the page holds exactly the pairs that it has passed.
class PairFinder {
 public:
  PairFinder(const Slice& slice, const PageLimits& limits, Reader& reader, const Output& output)
      : slice_(slice),
        limits_(limits),
        reader_(reader),
        plan_(reader.plan()),
        output_(output),
        cursor_(slice.from) {
    page_.rows = Table::zeros(output.schema());
    size_t row_bytes = 0;
    for (const Column& column : page_.rows.columns) row_bytes += width(column.field.type);
    if (row_bytes > 0) batch_ = std::min(limits.bytes / row_bytes + 1, kLargestBatch);
  }

  Page run() && {
    for (RowRange range : prompt_rows(reader_, {slice_.from.prompt, slice_.end})) {
      cursor_ = std::max(cursor_, {range.first});
      while (cursor_.prompt < range.end && !full()) step(range.end);
      page_.tally[kEntriesKey] += cursor_.prompt - range.first;
      if (cursor_.prompt < range.end) {
        page_.resume = cursor_;
        break;
      }
    }
    return std::move(page_);
  }

 private:
  bool full() const {
    bool has_rows = page_.rows.rows > 0;
    return cursor_ > slice_.from &&
           ((has_rows && page_.rows.bytes() >= limits_.bytes) || Clock::now() >= limits_.until);
  }

  // Works on the next chunk of prompts before row `end`.
  void step(uint64_t end) {
    // A prompt that an earlier page began is finished on its own.
    if (cursor_.delayed > 0) end = cursor_.prompt + 1;
    Reader::Scope scope(reader_);
    Scan scan(reader_, Plan::kPromptRole, {kAllTime}, {cursor_.prompt, end});
    Tuples prompts(Subject::kPrompt, scan.next(kPromptChunk));
    while (prompts.size() > 0) {
      size_t finished = plan_.search().window ? pair_up(prompts) : take_singles(prompts);
      if (finished == prompts.size()) break;
      if (finished == 0 || full()) return;
      prompts = part_of(prompts, finished, prompts.size());
    }
    cursor_ = {scan.done() ? end : scan.row()};
  }

  // This and pair_up() return how many of the prompts they finished. If not all, they move the cursor.
  size_t take_singles(const Tuples& prompts) {
    size_t count = std::min(batch_, prompts.size());
    Tuples singles = part_of(prompts, 0, count);
    page_.tally[kWindowStepKey] += count;
    if (const auto& where = plan_.pair_condition.program) singles = singles.take(singles.select(*where));
    deliver(std::move(singles));
    if (count < prompts.size()) cursor_ = {prompts[Subject::kPrompt].row(count)};
    return count;
  }

  size_t pair_up(const Tuples& prompts) {
    auto started = Clock::now();
    Reader::Scope scope(reader_);
    const Events& events = prompts[Subject::kPrompt];
    Offsets window = *plan_.search().window;
    Windows windows = Windows::of(prompts, {Subject::kPrompt, window.low}, {Subject::kPrompt, window.high});
    Scan scan(reader_, Plan::kDelayedRole, windows.united(), {std::max(events.row(0) + 1, cursor_.delayed)});
    Events delayed = scan.next(kWindowChunk);

    // The prompts whose whole window is in the chunk. If there is none, the first goes as far as it can.
    size_t covered = scan.done() ? prompts.size()
                                 : std::ranges::upper_bound(windows.end, scan.time()) - windows.end.begin();
    Spans spans = later_events(events, delayed, windows, std::max<size_t>(covered, 1));
    limits_.until = std::max(limits_.until, Clock::now() + kWorkPerLoad * (Clock::now() - started));

    Matcher matcher(prompts, delayed, spans, plan_.pair_condition);
    while (!matcher.done()) {
      deliver(joined(prompts, delayed, matcher.next(batch_), Subject::kDelayed));
      if (matcher.done()) break;
      cursor_ = {events.row(matcher.anchor()), delayed.row(matcher.event())};
      if (!full()) continue;
      page_.tally[kWindowStepKey] +=
          spans.total(matcher.anchor()) + matcher.event() - spans.first[matcher.anchor()];
      return 0;
    }
    page_.tally[kWindowStepKey] += spans.total(spans.first.size());
    if (covered < prompts.size()) cursor_ = {events.row(covered), covered == 0 ? scan.row() : 0};
    return covered;
  }

  // For the first `count` prompts, the delayed events in its window that come after it in event order.
  Spans later_events(const Events& prompts, const Events& delayed, const Windows& windows,
                     size_t count) const {
    Indices end = locate(delayed.times(), std::span(windows.end).first(count));
    if (plan_.search().window->low > 0)
      return {locate(delayed.times(), std::span(windows.start).first(count)), end};
    std::vector<int64_t> next_rows(std::from_range, prompts.rows().first(count));
    for (int64_t& row : next_rows) ++row;
    return {locate(delayed.rows(), next_rows), end};
  }

  void deliver(Tuples pairs) {
    if (pairs.size() == 0) return;
    if (plan_.near_where) {
      pairs.near = near_columns(pairs, plan_);
      pairs = pairs.take(pairs.select(*plan_.near_where));
    }
    page_.tally[kWhereStepKey] += pairs.size();
    for (size_t veto = 0; veto < plan_.vetoes.size(); ++veto) {
      pairs = apply_veto(std::move(pairs), plan_.vetoes[veto]);
      page_.tally[kFirstVetoStepKey + veto] += pairs.size();
    }
    if (pairs.size() == 0) return;
    if (output_.needs_near() && !plan_.near_where) pairs.near = near_columns(pairs, plan_);
    page_.tally[kCountKey] += pairs.size();
    output_.add(pairs, page_);
  }

  const Slice& slice_;
  PageLimits limits_;
  Reader& reader_;
  const Plan& plan_;
  const Output& output_;
  size_t batch_ = kLargestBatch;
  Cursor cursor_;
  Page page_;
};

}  // namespace

Page find_pairs(const Slice& slice, const PageLimits& limits, Reader& reader, const Output& output) {
  return PairFinder(slice, limits, reader, output).run();
}

}  // namespace corrow
