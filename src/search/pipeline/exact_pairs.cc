#include "search/pipeline/exact_pairs.h"

#include <algorithm>

#include "search/pipeline/scan.h"
#include "search/pipeline/shifted_pairs.h"
#include "search/spec/shifts.h"

namespace corrow {
namespace {

using expr::Subject;

// Prompts are paired in groups, each of which lists the events of every veto anew. The blocks of a group's
// rows stay in memory meanwhile. A page of few rows takes a small one.
constexpr size_t kSmallestGroup = 2048;
constexpr size_t kLargestGroup = 8000;
constexpr size_t kMostGroupRows = 1 << 18;
// Where windows are so crowded that loading those would dominate.
constexpr size_t kGroupPerWindow = 4;

// A page goes on for so much longer than it took to list some prompts, rather than leave them to be listed
// again.
constexpr int kWorkPerListing = 8;
constexpr Duration kLongestGrace = 60ms;

// Vetoing so many pairs costs as much as screening a member.
constexpr double kPairsWorthScreening = 0.25;

// Looking up the window of a shift costs less than making so many pairs and dropping them.
constexpr size_t kPairsPerLookup = 256;

}  // namespace

// The delayed events in some windows, from `first_row` on, a chunk at a time.
struct ExactPairs::Chunks {
  Chunks(Reader& reader, const Windows& windows, uint64_t first_row)
      : scope(std::in_place, reader),
        scan(reader, Plan::kDelayedRole, windows.united(), {first_row}),
        events(scan.next(kWindowChunk)) {}

  void move_on() {
    scope.emplace(events.reader());
    events = scan.next(kWindowChunk);
  }

  std::optional<Reader::Scope> scope;
  Scan scan;
  Events events;
};

ExactPairs::ExactPairs(Reader& reader, Pager& pager, Judge& judge)
    : reader_(reader),
      plan_(reader.plan()),
      pager_(pager),
      judge_(judge),
      stretches_(plan_.stretches),
      has_time_(Clock::now() < reader.limits().until),
      usual_group_(std::clamp(pager.largest_batch(), kSmallestGroup, kLargestGroup)),
      group_(usual_group_) {}

void ExactPairs::step(uint64_t end) {
  Reader::Scope scope(reader_);
  if (plan_.search().window) end = std::min(end, pager_.cursor.prompt + kMostGroupRows);
  const auto began = Clock::now();
  Scan scan(reader_, Plan::kPromptRole, {kAllTime}, {pager_.cursor.prompt, end});
  const Events prompts = scan.next(plan_.search().window ? std::max(group_, kLargestGroup)
                                                         : pager_.largest_batch() / 2 + kSmallestGroup);
  if (has_time_) until_ = Clock::now() + std::min(kWorkPerListing * (Clock::now() - began), kLongestGrace);
  for (size_t first = 0; first < prompts.size();) {
    size_t size = plan_.search().window ? group_ : pager_.batch();
    Tuples group(Subject::kPrompt, prompts.part(first, std::min(size, prompts.size() - first)));
    size_t finished = !plan_.search().window  ? take_singles(std::move(group))
                      : stretches_.size() > 1 ? pair_up_by_stretches(group)
                                              : pair_up(group);
    if (finished == 0) return;
    first += finished;
    if (first == prompts.size()) break;
    pager_.cursor = {prompts.row(first)};
    if (is_full()) return;
  }
  pager_.cursor = {scan.done() ? end : scan.row()};
}

bool ExactPairs::is_full() const {
  return pager_.full() && (pager_.page.rows.bytes() >= pager_.most_bytes() || Clock::now() >= until_);
}

size_t ExactPairs::take_singles(Tuples singles) {
  auto began = Clock::now();
  size_t count = singles.size();
  pager_.page.count(kWindowStepKey, count);
  if (const auto& where = plan_.pair_condition.program) singles = singles.take(singles.select(*where));
  judge_.take({std::move(singles)});
  if (count == pager_.batch()) pager_.pace(began);
  return count;
}

size_t ExactPairs::pair_up(const Tuples& prompts) {
  const auto began = Clock::now();
  const Events& events = prompts[Subject::kPrompt];
  const Offsets window = plan_.span();
  const Windows windows =
      Windows::of(prompts, {Subject::kPrompt, window.low}, {Subject::kPrompt, window.high});
  Chunks delayed(reader_, windows, std::max(events.row(0) + 1, pager_.cursor.delayed));
  if (part_stretches(delayed.events)) return pair_up_by_stretches(prompts);

  // The prompts whose whole window is in the chunk.
  const size_t covered =
      delayed.scan.done() ? prompts.size()
                          : std::ranges::upper_bound(windows.end, delayed.scan.time()) - windows.end.begin();
  if (covered == 0)
    return pair_up_in_convoy({events, convoy_size(events, delayed.scan.time()), 1, pager_.page, began},
                             prompts, windows, delayed);
  Spans spans = later_events(events, delayed.events, windows, covered);
  group_ = std::max(reader_.shared_work > Duration() ? Pager::kLargestBatch : usual_group_,
                    kGroupPerWindow * spans.length(0));
  return match(prompts, delayed.events, spans) ? covered : 0;
}

size_t ExactPairs::pair_up_by_stretches(const Tuples& prompts) {
  const auto began = Clock::now();
  const size_t stretches = stretches_.size(), most = Pager::kLargestBatch / stretches + 1;
  const Events& events = prompts[Subject::kPrompt];
  const size_t in_convoy =
      std::min(convoy_size(events, shifted(events.times()[0], stretches_[0].high + 1)), most);
  for (bool one_exceeds = false;; group_ = (std::min(group_, events.size()) + 1) / 2) {
    group_ = std::min(group_, most);
    const size_t count = one_exceeds ? in_convoy : std::min(group_, events.size());
    Indices repeated;
    Windows windows;
    for (uint32_t prompt = 0; const Nanos time : events.times().first(count)) {
      repeated.insert(repeated.end(), stretches, prompt++);
      for (const auto& [low, high] : stretches_) {
        windows.start.push_back(shifted(time, low));
        windows.end.push_back(shifted(time, high + 1));
      }
    }
    Chunks delayed(reader_, windows, std::max(events.row(0) + 1, pager_.cursor.delayed));
    if (part_stretches(delayed.events)) return pair_up_by_stretches(prompts);
    if (!delayed.scan.done()) {
      one_exceeds |= count == 1;
      if (!one_exceeds || count != in_convoy) continue;
      return pair_up_in_convoy({events, count, stretches, pager_.page, began}, prompts.take(repeated),
                               windows, delayed);
    }
    const Tuples anchors = prompts.take(repeated);
    Spans spans = later_events(anchors[Subject::kPrompt], delayed.events, windows, repeated.size());
    if (!match(anchors, delayed.events, spans)) return 0;
    if (count == group_) group_ += group_ / 8 + 1;
    return count;
  }
}

bool ExactPairs::part_stretches(const Events& delayed) {
  const SearchSpec& search = plan_.search();
  if (!search.shifts || plan_.pair_condition.sphere || PairCounter::serves(plan_) ||
      !finer_stretches_.empty() || delayed.size() <= kPairsPerLookup)
    return false;
  const std::span<const Nanos> times = delayed.times();
  const size_t middle = (times.size() - kPairsPerLookup) / 2;
  finer_stretches_ =
      search.shifts->stretches(*search.window, times[middle + kPairsPerLookup] - times[middle]);
  auto length_of = [](std::span<const Offsets> all) {
    return std::ranges::fold_left(all, Nanos{0},
                                  [](Nanos sum, Offsets each) { return sum + (each.high - each.low); });
  };
  if (length_of(finer_stretches_) >= length_of(stretches_) / 2) return false;
  stretches_ = finer_stretches_;
  return true;
}

size_t ExactPairs::convoy_size(const Events& prompts, Nanos before) const {
  const std::span<const Nanos> times = prompts.times();
  return std::clamp<size_t>(
      std::ranges::lower_bound(times, shifted(before, -plan_.span().low)) - times.begin(), 1,
      Convoy::kLongest);
}

size_t ExactPairs::pair_up_in_convoy(Convoy convoy, const Tuples& anchors, const Windows& windows,
                                     Chunks& delayed) {
  for (;; delayed.move_on()) {
    Spans spans = later_events(anchors[Subject::kPrompt], delayed.events, windows, convoy.anchors());
    if (!match(anchors, delayed.events, spans, &convoy)) return 0;
    convoy.end_first_chunk();
    if (delayed.scan.done() || windows.end[convoy.anchors() - 1] <= delayed.scan.time()) {
      convoy.sort_rows();
      return convoy.size();
    }
    if (convoy.size() == 1) {
      pager_.cursor = {anchors[Subject::kPrompt].row(0), delayed.scan.row()};
      return 0;
    }
  }
}

bool ExactPairs::match(const Tuples& prompts, const Events& delayed, Spans& spans, Convoy* convoy) {
  const double expected =
      plan_.vetoes.empty() ? 0 : expected_matches(prompts, delayed, spans, plan_.pair_condition);
  std::optional<Screen> screen;
  if (expected >= kPairsWorthScreening * static_cast<double>(prompts.size() + delayed.size()) ||
      (plan_.vetoes.empty() && PairCounter::serves(plan_))) {
    const auto began = Clock::now();
    screen.emplace(prompts[Subject::kPrompt].part(0, spans.first.size()), delayed);
    if (!std::exchange(screened_, true)) pager_.work_on_for(kWorkPerLoad * (Clock::now() - began));
    if (PairCounter::serves(plan_))
      return count(prompts[Subject::kPrompt], delayed, *screen, expected, spans, convoy);
    screen->skip_dead_prompts(spans);
  }
  Matcher matcher(prompts, delayed, spans, plan_.pair_condition,
                  grid_for(prompts, delayed, spans, plan_.pair_condition));
  while (!matcher.done()) {
    const auto began = Clock::now();
    const Matches matches = matcher.next(pager_.batch());
    judge_.take(screen ? screen->sift(prompts, delayed, matches, pager_.page)
                       : Candidates{joined(prompts, delayed, matches, Subject::kDelayed)},
                convoy);
    if (convoy) convoy->thin_out(matcher.anchor(), pager_.most_bytes(), spans);
    matcher.skip_finished_anchors();
    if (matcher.done()) break;
    pager_.pace(began);
    if (convoy && convoy->size() > 1) continue;
    pager_.cursor = {prompts[Subject::kPrompt].row(matcher.anchor()), delayed.row(matcher.event())};
    if (!is_full()) continue;
    spans.end[matcher.anchor()] = matcher.event();
    tally_window(prompts[Subject::kPrompt], delayed, spans, matcher.anchor() + 1);
    return false;
  }
  tally_window(prompts[Subject::kPrompt], delayed, spans, spans.first.size());
  return true;
}

void ExactPairs::tally_window(const Events& prompts, const Events& delayed, Spans& spans, size_t anchors) {
  if (plan_.request.output != SearchOutput::kCutFlow) return;
  spans.first.resize(anchors), spans.end.resize(anchors);
  pager_.page.count(window_step_key(plan_.search()), pairs_in_window(prompts, delayed, spans));
}

bool ExactPairs::count(const Events& prompts, const Events& delayed, const Screen& screen, double expected,
                       Spans& spans, Convoy* convoy) {
  const PairCounter counter(screen, delayed, judge_, pager_);
  const size_t at_once = counter.prompts_at_once(spans, expected);
  size_t done = 0, all = spans.first.size();
  while (done < all) {
    const size_t first = std::exchange(done, std::min(done + at_once, all));
    counter.count(prompts, spans, first, done);
    if (convoy) convoy->thin_out(done - 1, pager_.most_bytes(), spans), all = convoy->anchors();
    if (convoy || done == all) continue;
    pager_.cursor = {prompts.row(done)};
    if (is_full()) break;
  }
  tally_window(prompts, delayed, spans, done);
  return done == all;
}

Spans ExactPairs::later_events(const Events& prompts, const Events& delayed, const Windows& windows,
                               size_t count) const {
  std::span<const Nanos> times = delayed.times();
  Indices end = locate(times, std::span(windows.end).first(count));
  if (plan_.span().low > 0) return {locate(times, std::span(windows.start).first(count)), std::move(end)};

  // Start after the prompt's time, and go back only for a tie with an event other than the prompt itself.
  std::vector<Nanos> after(std::from_range, std::span(windows.start).first(count));
  for (size_t i = 0; i < count; i += stretches_.size()) ++after[i];
  Indices first = locate(times, after);
  for (size_t i = 0; i < count; i += stretches_.size()) {
    if (first[i] == 0) continue;
    if (times[first[i] - 1] == windows.start[i] && delayed.row(first[i] - 1) > prompts.row(i)) [[unlikely]]
      first[i] = delayed.first_after(prompts.row(i), first[i]);
  }
  return {std::move(first), std::move(end)};
}

}  // namespace corrow
