#include "search/pairs.h"

#include <algorithm>

#include "search/listed_pairs.h"
#include "search/looks.h"
#include "search/prompt_rows.h"
#include "search/rarer_side.h"
#include "search/window.h"

namespace corrow {
namespace {

using expr::Subject;

// Pairs go through the vetoes in batches. A page starts with a small one, since a pair may cost anything from
// a nanosecond up, and sizes the next by the time that took.
constexpr size_t kFirstBatch = 1 << 10;
constexpr size_t kLargestBatch = 1 << 16;
constexpr Duration kLongestBatch = 30ms;

// Prompts are paired in groups whose columns stay in the processor's cache, unless their windows are so
// crowded that loading those would then dominate.
constexpr size_t kSmallestGroup = 2048;
constexpr size_t kGroupPerWindow = 4;

// With more pairs than this for each prompt, vetoing prompts first costs little and may save much.
constexpr size_t kCrowdedPairs = 4;

// In a crowd a page works this many times as long as it took to get going, since the next must start anew.
constexpr int kWorkPerLoad = 2;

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
    if (row_bytes > 0) largest_batch_ = std::min(limits.bytes / row_bytes + 1, kLargestBatch);
    batch_ = std::min(kFirstBatch, largest_batch_);
  }

  Page run() && {
    PromptRows scope(reader_, {slice_.from.prompt, slice_.end});
    while (const std::optional<RowRange> next = scope.next()) {
      const RowRange range = *next;
      cursor_ = std::max(cursor_, {range.first});
      while (cursor_.prompt < range.end && !full()) {
        uint64_t unlisted_end = cursor_.delayed > 0 ? cursor_.prompt + 1 : take_listed(range.end);
        bool look_back = unlisted_end - cursor_.prompt > kBlockRows &&
                         delayed_is_rarer(reader_, {cursor_.prompt, unlisted_end});
        while (cursor_.prompt < unlisted_end && !full()) step(unlisted_end, look_back);
      }
      page_.count(kEntriesKey, cursor_.prompt - range.first);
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

  // After a batch that left more to do.
  void pace(Clock::time_point began) {
    auto now = Clock::now();
    size_t affordable = batch_ * kLongestBatch / std::max(now - began, Duration(1));
    batch_ = std::min(std::max(affordable, kFirstBatch), largest_batch_);
    if (std::exchange(got_going_, true) || started_ >= limits_.until) return;
    limits_.until = std::max(limits_.until, now + std::min(kWorkPerLoad * (now - started_), kLongestBatch));
  }

  // Takes the next pairs from a list, if there is one. Returns the row up to which there is none.
  uint64_t take_listed(uint64_t end) {
    Reader::Scope scope(reader_);
    auto began = Clock::now();
    ListedPairs listed = listed_pairs(reader_, {cursor_.prompt, end}, batch_);
    if (!listed.pairs) return listed.end;
    deliver(*std::move(listed.pairs));
    cursor_ = {listed.end};
    if (listed.end < end) pace(began);
    return listed.end;
  }

  // Works on the next chunk of prompts before row `end`.
  void step(uint64_t end, bool look_back) {
    Reader::Scope scope(reader_);
    // A prompt that an earlier page began is finished on its own.
    PromptChunk chunk = cursor_.delayed > 0 ? all_prompts(reader_, {cursor_.prompt, cursor_.prompt + 1})
                        : look_back         ? promising_prompts(reader_, {cursor_.prompt, end})
                                            : all_prompts(reader_, {cursor_.prompt, end});
    const Events& prompts = chunk.prompts;
    for (size_t first = 0; first < prompts.size();) {
      size_t size = plan_.search().window ? group_ : only_tallies_singles(plan_) ? prompts.size() : batch_;
      Tuples group(Subject::kPrompt, prompts.part(first, std::min(size, prompts.size() - first)));
      size_t finished = plan_.search().window ? pair_up(group) : take_singles(std::move(group));
      if (finished == 0) return;
      first += finished;
      if (first == prompts.size()) break;
      cursor_ = {prompts.row(first)};
      if (full()) return;
    }
    cursor_ = {chunk.end};
  }

  size_t take_singles(Tuples singles) {
    auto began = Clock::now();
    size_t count = singles.size();
    page_.count(kWindowStepKey, count);
    if (const auto& where = plan_.pair_condition.program) singles = singles.take(singles.select(*where));
    deliver(std::move(singles));
    if (count == batch_) pace(began);
    return count;
  }

  // Returns how many of the prompts it finished; or 0, if it stopped part way and has moved the cursor there.
  size_t pair_up(const Tuples& prompts) {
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
    group_ = std::max(kSmallestGroup, kGroupPerWindow * spans.length(0));
    if (!match(prompts, delayed, spans)) return 0;
    if (covered == 0) cursor_ = {events.row(0), scan.row()};
    return covered;
  }

  // False if the page filled up first.
  bool match(const Tuples& prompts, const Events& delayed, Spans& spans) {
    bool may_veto_prompts = !plan_.vetoes.empty() && plan_.request.output != SearchOutput::kCutFlow;
    Matcher matcher(prompts, delayed, spans, plan_.pair_condition);
    while (!matcher.done()) {
      auto began = Clock::now();
      Matches matches = matcher.next(batch_);
      std::optional<Tuples> crowded = crowded_prompts(prompts, matches);
      deliver(joined(prompts, delayed, matches, Subject::kDelayed), crowded);
      if (crowded && !matcher.done() && std::exchange(may_veto_prompts, false)) {
        veto_prompts(prompts, spans);
        matcher.skip_finished_anchors();
      }
      if (matcher.done()) break;
      pace(began);
      cursor_ = {prompts[Subject::kPrompt].row(matcher.anchor()), delayed.row(matcher.event())};
      if (!full()) continue;
      page_.count(kWindowStepKey,
                  spans.total(matcher.anchor()) + matcher.event() - spans.first[matcher.anchor()]);
      return false;
    }
    page_.count(kWindowStepKey, spans.total(spans.first.size()));
    return true;
  }

  // The distinct prompts of `matches`, if there are vetoes and each prompt has many.
  std::optional<Tuples> crowded_prompts(const Tuples& prompts, const Matches& matches) const {
    if (plan_.vetoes.empty()) return std::nullopt;
    Indices distinct;
    std::ranges::unique_copy(matches.anchors, std::back_inserter(distinct));
    if (matches.size() <= kCrowdedPairs * distinct.size()) return std::nullopt;
    return prompts.take(distinct);
  }

  // Empties the spans of the prompts that are vetoed whatever their partner.
  void veto_prompts(const Tuples& prompts, Spans& spans) const {
    for (const VetoPlan& veto : plan_.vetoes)
      for (const Look& look : veto.surely)
        for (uint32_t vetoed : anchors_where(prompts, look, true))
          if (vetoed < spans.end.size()) spans.end[vetoed] = 0;
  }

  // For the first `count` prompts, the delayed events in its window that come after it in event order.
  Spans later_events(const Events& prompts, const Events& delayed, const Windows& windows,
                     size_t count) const {
    std::span<const Nanos> times = delayed.times();
    Indices end = locate(times, std::span(windows.end).first(count));
    if (plan_.search().window->low > 0)
      return {locate(times, std::span(windows.start).first(count)), std::move(end)};

    // Start after the prompt's time, and go back only for a tie with an event other than the prompt itself.
    std::vector<Nanos> after(std::from_range, std::span(windows.start).first(count));
    for (Nanos& time : after) ++time;
    Indices first = locate(times, after);
    for (size_t i = 0; i < count; ++i) {
      if (first[i] == 0) continue;
      bool tied = times[first[i] - 1] == windows.start[i];
      bool other = delayed.place(first[i] - 1) != prompts.place(i);
      if (tied & other) [[unlikely]]
        first[i] = delayed.first_after(prompts.row(i), first[i]);
    }
    return {std::move(first), std::move(end)};
  }

  // In a crowd, a veto that sees nothing around the pairs' prompts need not look at each pair.
  void deliver(Tuples pairs, const std::optional<Tuples>& crowded = std::nullopt) {
    if (pairs.size() == 0) return;
    if (plan_.near_where) {
      pairs.near = near_columns(pairs, plan_);
      pairs = pairs.take(pairs.select(*plan_.near_where));
    }
    page_.count(kWhereStepKey, pairs.size());
    for (size_t veto = 0; veto < plan_.vetoes.size(); ++veto) {
      auto sees_any = [&](const Look& look) { return !anchors_where(*crowded, look, true).empty(); };
      if (!crowded || std::ranges::any_of(plan_.vetoes[veto].possibly, sees_any))
        pairs = apply_veto(std::move(pairs), plan_.vetoes[veto]);
      page_.count(kFirstVetoStepKey + veto, pairs.size());
    }
    if (pairs.size() == 0) return;
    if (output_.needs_near() && !plan_.near_where) pairs.near = near_columns(pairs, plan_);
    page_.count(kCountKey, pairs.size());
    output_.add(pairs, page_);
  }

  const Slice& slice_;
  PageLimits limits_;
  Reader& reader_;
  const Plan& plan_;
  const Output& output_;
  size_t largest_batch_ = kLargestBatch;
  size_t batch_;
  const Clock::time_point started_ = Clock::now();
  bool got_going_ = false;
  size_t group_ = kSmallestGroup;
  Cursor cursor_;
  Page page_;
};

}  // namespace

Page find_pairs(const Slice& slice, const PageLimits& limits, Reader& reader, const Output& output) {
  return PairFinder(slice, limits, reader, output).run();
}

}  // namespace corrow
