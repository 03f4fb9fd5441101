#include "search/exact/pairs.h"

#include <algorithm>

#include "search/coarse/join.h"
#include "search/exact/convoy.h"
#include "search/exact/near.h"
#include "search/exact/open_pairs.h"
#include "search/exact/prompt_rows.h"
#include "search/exact/shifted_pairs.h"
#include "search/exact/third_events.h"
#include "search/exact/vetoes.h"
#include "search/exact/window.h"
#include "search/spec/shifts.h"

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

constexpr size_t kPromptChunk = 1 << 15;
// The coarse pass stops after this many candidates: fewer if a page holds few rows.
constexpr size_t kFewestCandidates = 1 << 8;
constexpr size_t kMostCandidates = 1 << 13;
// The exact engine gets this many rows of a crowd, and twice as many each time that the crowd goes on.
constexpr uint64_t kFirstCrowdRows = 1 << 12;

// Looking up the window of a shift costs less than making so many pairs and dropping them.
constexpr size_t kPairsPerLookup = 256;

// The delayed events in some windows, from `first_row` on, a chunk at a time.
struct Chunks {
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

// The cursor only moves forward, and the page holds exactly the pairs that it has passed.
class PairFinder {
 public:
  PairFinder(const Slice& slice, const PageLimits& limits, Reader& reader, const Output& output,
             ThirdEvents* thirds)
      : slice_(slice),
        limits_(limits),
        reader_(reader),
        plan_(reader.plan()),
        output_(output),
        thirds_(thirds),
        segment_(reader.segment_at(slice.from.prompt)),
        pass_(reader.coarse(segment_)),
        stretches_(plan_.stretches),
        cursor_(slice.from) {
    page_.rows = Table::zeros(output.schema());
    largest_batch_ = std::min(rows_that_fill(output.schema(), limits.bytes), kLargestBatch);
    if (const SearchSpec& search = plan_.search(); search.shifts)
      largest_batch_ =
          largest_batch_ / search.shifts->most_within(search.window->high - search.window->low) + 1;
    batch_ = std::min(kFirstBatch, largest_batch_);
  }

  Page run() && {
    PromptRows scope(reader_, {slice_.from.prompt, slice_.end});
    if (pass_) join_.emplace(*pass_);
    while (const std::optional<RowRange> next = scope.next()) {
      const RowRange range = *next;
      cursor_ = std::max(cursor_, {range.first});
      while (cursor_.prompt < range.end && !full()) {
        if (cursor_.delayed > 0)
          step(cursor_.prompt + 1);  // A prompt that an earlier page began is finished on its own.
        else if (!join_ || cursor_.prompt < exact_until_)
          step(join_ ? std::min(range.end, exact_until_) : range.end);
        else
          survey(range.end);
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
    // A sketch that the cache can't keep must be read again for the next page.
    const Duration loading = pass_ && started_ < limits_.until ? pass_->sketch().loading : Duration();
    return cursor_ > slice_.from &&
           (output_.has_enough() || (has_rows && page_.rows.bytes() >= limits_.bytes) ||
            Clock::now() - (1 + kWorkPerLoad) * loading >= limits_.until);
  }

  // After a batch that left more to do.
  void pace(Clock::time_point began) {
    auto now = Clock::now();
    const Duration shared = reader_.shared_work - std::exchange(shared_before_, reader_.shared_work);
    const size_t affordable =
        batch_ * std::max(kLongestBatch, 2 * shared) / std::max(now - began - shared, Duration(1));
    batch_ = std::clamp<size_t>(affordable, 1, largest_batch_);
    if (!std::exchange(got_going_, true))
      work_on_for(std::min(kWorkPerLoad * (now - started_), kLongestBatch));
  }

  // Unless the page was out of time from the start.
  void work_on_for(Duration least) {
    if (started_ < limits_.until) limits_.until = std::max(limits_.until, Clock::now() + least);
  }

  // Has the coarse pass go on towards row `end`, and judges the pairs that it leaves open.
  void survey(uint64_t end) {
    reader_.pause_point();
    const uint64_t base = segment_.first_row;
    const coarse::Survey found = join_->survey(
        cursor_.prompt - base, end - base, std::clamp(largest_batch_, kFewestCandidates, kMostCandidates));
    const bool is_flow = plan_.request.output == SearchOutput::kCutFlow;
    for (size_t step = 0; is_flow && step < found.passed.size(); ++step)
      page_.count(step == 0   ? window_step_key(plan_.search())
                  : step == 1 ? kWhereStepKey
                              : kFirstVetoStepKey + step - 2,
                  found.passed[step]);
    page_.count(kCountKey, found.passed.back());
    // Once it has counted some pairs, the cursor must pass them all.
    const bool may_stop = std::ranges::all_of(found.passed, std::logical_not());
    for (std::span open = found.open; !open.empty();) {
      reader_.pause_point();
      const Reader::Scope scope(reader_);
      const auto began = Clock::now();
      const size_t count = std::min({batch_, open.size(), kMostOpenPairs});
      Candidates pairs = judge_open_pairs(reader_, segment_, open.first(count));
      if (const auto& where = plan_.pair_condition.program; is_flow) {
        page_.count(kWindowStepKey, pairs.pairs.size());
        if (where) pairs.keep(pairs.pairs.select(*where));
      }
      deliver(std::move(pairs));
      open = open.subspan(count);
      if (open.empty()) break;
      pace(began);
      if (!may_stop) continue;
      cursor_ = {base + open.front().prompt, plan_.search().window ? base + open.front().delayed : 0};
      if (full()) return;
    }
    cursor_ = {base + found.end};
    if (found.leaves_next) exact_until_ = std::max(cursor_.prompt + crowd_rows_, a_window_after(found.end));
    crowd_rows_ = found.leaves_next ? std::min<uint64_t>(2 * crowd_rows_, segment_.rows) : kFirstCrowdRows;
  }

  // The exact engine reads so many rows for one prompt, so it had better get all the prompts among them.
  uint64_t a_window_after(uint32_t row) {
    const auto [low, high] = plan_.stretches.front();
    return segment_.first_row +
           reader_.rows_before(segment_, shifted(reader_.time_of(segment_, row), high - low));
  }

  // Works on the next chunk of prompts before row `end`, from their exact values.
  void step(uint64_t end) {
    Reader::Scope scope(reader_);
    Scan scan(reader_, Plan::kPromptRole, {kAllTime}, {cursor_.prompt, end});
    const Events prompts = scan.next(kPromptChunk);
    for (size_t first = 0; first < prompts.size();) {
      size_t size = plan_.search().window ? group_ : batch_;
      Tuples group(Subject::kPrompt, prompts.part(first, std::min(size, prompts.size() - first)));
      size_t finished = !plan_.search().window  ? take_singles(std::move(group))
                        : stretches_.size() > 1 ? pair_up_by_stretches(group)
                                                : pair_up(group);
      if (finished == 0) return;
      first += finished;
      if (first == prompts.size()) break;
      cursor_ = {prompts.row(first)};
      if (full()) return;
    }
    cursor_ = {scan.done() ? end : scan.row()};
  }

  size_t take_singles(Tuples singles) {
    auto began = Clock::now();
    size_t count = singles.size();
    page_.count(kWindowStepKey, count);
    if (const auto& where = plan_.pair_condition.program) singles = singles.take(singles.select(*where));
    deliver({std::move(singles)});
    if (count == batch_) pace(began);
    return count;
  }

  // Returns how many of the prompts it finished; or 0, if it stopped part way and has moved the cursor there.
  size_t pair_up(const Tuples& prompts) {
    const auto began = Clock::now();
    const Events& events = prompts[Subject::kPrompt];
    const Offsets window = plan_.span();
    const Windows windows =
        Windows::of(prompts, {Subject::kPrompt, window.low}, {Subject::kPrompt, window.high});
    Chunks delayed(reader_, windows, std::max(events.row(0) + 1, cursor_.delayed));
    if (part_stretches(delayed.events)) return pair_up_by_stretches(prompts);

    // The prompts whose whole window is in the chunk.
    const size_t covered = delayed.scan.done() ? prompts.size()
                                               : std::ranges::upper_bound(windows.end, delayed.scan.time()) -
                                                     windows.end.begin();
    if (covered == 0)
      return pair_up_in_convoy({events, convoy_size(events, delayed.scan.time()), 1, page_, began}, prompts,
                               windows, delayed);
    Spans spans = later_events(events, delayed.events, windows, covered);
    group_ = std::max(reader_.shared_work > Duration() ? kLargestBatch : kSmallestGroup,
                      kGroupPerWindow * spans.length(0));
    return match(prompts, delayed.events, spans) ? covered : 0;
  }

  // The same for shifts that lie far apart. Each prompt is an anchor once for each stretch, and the group is
  // as large as lets one chunk hold all their windows, if it holds those of one.
  size_t pair_up_by_stretches(const Tuples& prompts) {
    const auto began = Clock::now();
    const size_t stretches = stretches_.size(), most = kLargestBatch / stretches + 1;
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
      Chunks delayed(reader_, windows, std::max(events.row(0) + 1, cursor_.delayed));
      if (part_stretches(delayed.events)) return pair_up_by_stretches(prompts);
      if (!delayed.scan.done()) {
        one_exceeds |= count == 1;
        if (!one_exceeds || count != in_convoy) continue;
        return pair_up_in_convoy({events, count, stretches, page_, began}, prompts.take(repeated), windows,
                                 delayed);
      }
      const Tuples anchors = prompts.take(repeated);
      Spans spans = later_events(anchors[Subject::kPrompt], delayed.events, windows, repeated.size());
      if (!match(anchors, delayed.events, spans)) return 0;
      if (count == group_) group_ += group_ / 8 + 1;
      return count;
    }
  }

  // Without a limit on distance, each event between the windows of two shifts makes a pair that is then
  // dropped. Where `delayed` shows that these are most of the work, this parts the stretches there, once.
  bool part_stretches(const Events& delayed) {
    const SearchSpec& search = plan_.search();
    if (!search.shifts || plan_.pair_condition.sphere || !finer_stretches_.empty() ||
        delayed.size() <= kPairsPerLookup)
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

  // Those whose windows start `before` then.
  size_t convoy_size(const Events& prompts, Nanos before) const {
    const std::span<const Nanos> times = prompts.times();
    return std::clamp<size_t>(
        std::ranges::lower_bound(times, shifted(before, -plan_.span().low)) - times.begin(), 1,
        Convoy::kLongest);
  }

  // Returns as pair_up() does.
  size_t pair_up_in_convoy(Convoy convoy, const Tuples& anchors, const Windows& windows, Chunks& delayed) {
    for (;; delayed.move_on()) {
      Spans spans = later_events(anchors[Subject::kPrompt], delayed.events, windows, convoy.anchors());
      if (!match(anchors, delayed.events, spans, &convoy)) return 0;
      convoy.end_first_chunk();
      if (delayed.scan.done() || windows.end[convoy.anchors() - 1] <= delayed.scan.time()) {
        convoy.sort_rows();
        return convoy.size();
      }
      if (convoy.size() == 1) {
        cursor_ = {anchors[Subject::kPrompt].row(0), delayed.scan.row()};
        return 0;
      }
    }
  }

  // False if the page filled up first.
  bool match(const Tuples& prompts, const Events& delayed, Spans& spans, Convoy* convoy = nullptr) {
    // Screening costs about as much as vetoing a pair for each event, so it is done once that is in sight.
    const size_t screened_after = plan_.vetoes.empty() ? SIZE_MAX : prompts.size() + delayed.size();
    const bool only_counts = plan_.request.output == SearchOutput::kCount && plan_.vetoes.empty() &&
                             !plan_.near_where && !plan_.search().shifts && !plan_.request.stands_for_several;
    std::optional<Screen> screen;
    size_t matched = 0;
    Matcher matcher(prompts, delayed, spans, plan_.pair_condition);
    while (!matcher.done()) {
      auto began = Clock::now();
      if (only_counts) {
        page_.count(kCountKey, matcher.count_next(batch_));
      } else {
        const Matches matches = matcher.next(screen ? batch_ : std::min(batch_, screened_after));
        deliver(screen ? screen->sift(prompts, delayed, matches)
                       : Candidates{joined(prompts, delayed, matches, Subject::kDelayed)},
                convoy);
        matched += matches.size();
      }
      if (convoy) convoy->thin_out(matcher.anchor(), limits_.bytes, spans);
      matcher.skip_finished_anchors();
      if (matcher.done()) break;
      pace(began);
      if (!screen && !plan_.vetoes.empty() &&
          matches_in_sight(matched, matcher, spans) >= static_cast<double>(screened_after)) {
        began = Clock::now();
        screen.emplace(prompts[Subject::kPrompt], delayed).skip_dead_prompts(spans);
        if (!std::exchange(screened_, true)) work_on_for(kWorkPerLoad * (Clock::now() - began));
        matcher.skip_finished_anchors();
        if (matcher.done()) break;
      }
      if (convoy && convoy->size() > 1) continue;
      cursor_ = {prompts[Subject::kPrompt].row(matcher.anchor()), delayed.row(matcher.event())};
      if (!full()) continue;
      page_.count(kWindowStepKey, tried(matcher, spans));
      return false;
    }
    page_.count(kWindowStepKey, spans.total(spans.first.size()));
    return true;
  }

  static uint64_t tried(const Matcher& matcher, const Spans& spans) {
    return spans.total(matcher.anchor()) + matcher.event() - spans.first[matcher.anchor()];
  }

  // How many the spans would have if they went on as they began, but no more than fill the page with rows.
  // A page may well end before it has seen so many, but the next would then be no wiser.
  double matches_in_sight(size_t matched, const Matcher& matcher, const Spans& spans) const {
    auto ratio = [](uint64_t whole, uint64_t part) {
      return static_cast<double>(whole) / static_cast<double>(part + 1);
    };
    double times = ratio(spans.total(spans.first.size()), tried(matcher, spans));
    if (page_.rows.rows > 0) times = std::min(times, ratio(limits_.bytes, page_.rows.bytes()));
    return static_cast<double>(matched) * std::max(times, 1.0);
  }

  // For the first `count` prompts, the delayed events in its window that come after it in event order.
  Spans later_events(const Events& prompts, const Events& delayed, const Windows& windows,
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

  void deliver(Candidates found, Convoy* convoy = nullptr) {
    shared_before_ = reader_.shared_work;
    if (plan_.search().shifts && found.pairs.size() > 0) found = under_shifts(found, page_);
    if (found.pairs.size() == 0) return;
    if (thirds_ != nullptr) return thirds_->add(std::move(found), page_, convoy);
    if (plan_.request.stands_for_several) return output_.add_unvetoed(found, page_);
    if (plan_.near_where) {
      found.pairs.near = near_columns(found.pairs, plan_);
      found.keep(found.pairs.select(*plan_.near_where));
    }
    page_.count(kWhereStepKey, found.pairs.size());
    Tuples pairs = apply_vetoes(std::move(found), page_);
    if (pairs.size() == 0) return;
    if (output_.needs_near() && !plan_.near_where) pairs.near = near_columns(pairs, plan_);
    page_.count(kCountKey, pairs.size());
    output_.add(pairs, page_);
    if (convoy) convoy->note(pairs);
  }

  const Slice& slice_;
  PageLimits limits_;
  Reader& reader_;
  const Plan& plan_;
  const Output& output_;
  ThirdEvents* const thirds_;
  const Timeline::Segment& segment_;
  coarse::Pass* const pass_;
  std::span<const Offsets> stretches_;  // The plan's, or else these.
  std::vector<Offsets> finer_stretches_;
  std::optional<coarse::Join> join_;
  uint64_t exact_until_ = 0;
  uint64_t crowd_rows_ = kFirstCrowdRows;
  size_t largest_batch_ = kLargestBatch;
  size_t batch_;
  const Clock::time_point started_ = Clock::now();
  Duration shared_before_{};  // The reader's shared work before the last batch.
  bool got_going_ = false;
  bool screened_ = false;
  size_t group_ = kSmallestGroup;
  Cursor cursor_;
  Page page_;
};

}  // namespace

Page find_pairs(const Slice& slice, const PageLimits& limits, Reader& reader, const Output& output) {
  if (!reader.plan().search().every_third) return PairFinder(slice, limits, reader, output, nullptr).run();
  ThirdEvents thirds(slice, limits, reader, output);
  return thirds.finish(PairFinder(thirds.pairs(), limits, reader, output, &thirds).run());
}

}  // namespace corrow
