#include "worker/slice_job.h"

#include <algorithm>

#include "base/error.h"
#include "base/meter.h"
#include "base/threads.h"

namespace corrow {
namespace {

constexpr Duration kUnitTime = 3ms;
// The first runner works alone for this long: ten times what it costs to wake another.
constexpr Duration kWorthHelp = 1ms;
// A call's size is foreseen from its rows and its work after the first unit, once it has had so much more.
constexpr Duration kTellingWork = 10ms;
// A call that is handed back for its size first has this many times the work of all before it.
constexpr int kGrowth = 3;
// The next call must plan again, so this one works at least so many times as long as that took.
constexpr int kWorkPerPlanning = 4;
// For a place in the budget. The gateway takes a call for lost when it has had no work for somewhat longer.
constexpr Duration kLongestWait = 10s;
constexpr size_t kLeastPageBytes = 64 << 10;
constexpr size_t kMostPageBytes = 4 << 20;
// The rows are put together and then encoded, and a tally's bins take 8 bytes, and 16 and more to encode.
constexpr size_t kCopiesOfRows = 3, kBytesPerBin = 32;
// Planning that takes longer gives way as a page does.
constexpr Duration kLongPlanning = 50ms;

// Ends a page whose slice stays to do.
struct Dropped : std::exception {};

// Up to one runner for each core takes pages from the front of `todo_`. A runner may still be waiting in the
// scheduler after finish() has returned; it then finds the job closed, and touches nothing that was borrowed.
//
// A page that outlasts its turn needs a place in the budget. If it gets none it is dropped, and the job goes
// on with a runner for each place that it has. With none at all, it waits for one and holds no page
// meanwhile. The same goes for a page that finds no memory.
//
// A call that proves dearer than its rank says goes back early, for the gateway to rank the search anew.
class Job : public std::enable_shared_from_this<Job> {
 public:
  Job(const SliceCall& call, std::shared_ptr<const Timeline> timeline, Plans& plans, SegmentCache& cache,
      Scheduler& scheduler, SearchBudget& budget, std::shared_ptr<RequestMemory> memory,
      std::shared_ptr<Effort> effort, std::stop_token abandoned)
      : call_(call),
        timeline_(std::move(timeline)),
        plans_(plans),
        cache_(cache),
        scheduler_(scheduler),
        budget_(budget),
        effort_(std::move(effort)),
        abandoned_(std::move(abandoned)),
        meter_(std::make_shared<Meter>(
            std::move(memory), call.query.user, [this] { return abandoned_.stop_requested(); },
            Meter::From::kNode)) {
    effort_->size = call.rank.size;
  }

  void start() {
    std::unique_lock lock(mutex_);
    const Timeline& timeline = *timeline_;
    for (Slice slice : call_.slices) {
      check(slice.end <= timeline.rows(), "a slice lies within its snapshot");
      rows_left_ += slice.end - slice.from.prompt;
      while (slice.from.prompt < slice.end) {
        const Timeline::Segment& segment = timeline.segments[timeline.segment_of(slice.from.prompt)];
        const uint64_t end = std::min(slice.end, segment.first_row + segment.rows);
        todo_.emplace_hint(todo_.end(), slice.from, end);
        slice.from = {end, 0};
      }
    }
    page_bytes_ = std::clamp(call_.byte_budget / std::clamp<size_t>(todo_.size(), 1, scheduler_.cores()),
                             kLeastPageBytes, kMostPageBytes);
    lock.unlock();
    scheduler_.run_here_if_idle(call_.query.user, call_.rank, [this] {
      runners_ = 1;
      run_unit();
    });
    lock.lock();
    add_runners();
  }

  SliceReply finish() {
    // Runners that still wait in the line keep the job's memory.
    const std::shared_ptr<void> recall(nullptr, [this](void*) { ended_.request_stop(); });
    std::unique_lock lock(mutex_);
    await_pages(lock);
    while (most_runners_ == 0 && done_.empty() && !failure_) {
      places_.clear();
      const size_t lacked = lacked_;
      lock.unlock();
      meter_->require_within_limit(lacked);
      meter_->reserve(2 * lacked);
      SearchBudget::Place place =
          budget_.await_place(call_.query.user, Clock::now() + kLongestWait, abandoned_);
      lock.lock();
      places_.push_back(std::move(place));
      most_runners_ = 1;
      closed_ = false;
      first_turn_.reset();
      arrival_ = Clock::now();
      add_runners();
      await_pages(lock);
    }
    places_.clear();
    if (failure_) std::rethrow_exception(failure_);

    SliceReply reply{.tally = std::move(tally_), .work = effort_->spent()};
    const Duration had = for_each_core(call_.work_before + reply.work);
    reply.size = todo_.empty() ? had : std::max(had, foreseen_.value_or(effort_->size));
    // A search that keeps the disk for a whole call is dear too, however little it computes.
    if (!todo_.empty() &&
        in_units_ - scheduler_.most_stretch() * for_each_core(reply.work) > kSliceWorkTime / 2)
      reply.size = std::max(reply.size, kDear);
    std::vector<TableRange> ranges;
    for (const auto& [from, rows] : done_) {
      reply.spans.push_back({from, rows.rows});
      if (rows.rows > 0) ranges.push_back({&rows, 0, rows.rows});
    }
    if (!ranges.empty()) reply.rows = concatenate(search_->schema(), ranges);
    for (const auto& [from, end] : todo_) reply.spans.push_back({from});
    std::ranges::sort(reply.spans, {}, &Span::from);
    return reply;
  }

 private:
  Duration for_each_core(Duration work) const { return work / scheduler_.cores(); }

  // The first unit also plans, and sets up what the others share.
  void foresee() {
    const Duration spent = effort_->spent();
    if (!after_first_unit_) after_first_unit_ = {spent, rows_left_};
    const auto [first_work, first_left] = *after_first_unit_;
    if (spent - first_work < kTellingWork) return;
    const double times = std::min(1.0 * rows_left_ / std::max<uint64_t>(first_left - rows_left_, 1), 1e6);
    const Duration had = for_each_core(call_.work_before + spent);
    foreseen_ = had + for_each_core(duration_cast<Duration>(times * (spent - first_work)));
    const Duration size = ranked_size(*foreseen_, had);
    if (is_dear(size) && size > call_.rank.size && spent >= kGrowth * call_.work_before) closed_ = true;
    // The gateway has only guessed. Unless it is far off, all nodes keep the same order.
    if (call_.work_before == 0s && !is_dear(effort_->size))
      effort_->size = is_far_less(call_.rank.size, size) ? size : call_.rank.size;
  }

  bool wants_work() const {
    return !closed_ && !failure_ && most_runners_ > 0 && !todo_.empty() && bytes_ < call_.byte_budget;
  }

  void await_pages(std::unique_lock<std::mutex>& lock) {
    auto over = [this] { return running_ == 0 && !wants_work(); };
    if (!rested_.wait_for(lock, abandoned_, kSliceWorkTime, over)) {
      rested_.wait(lock, abandoned_, [&] { return (first_turn_ && plan_repaid_) || over(); });
      // A cheap search takes one call, however scarce the cores are.
      const Duration work =
          is_dear(call_.rank.size) ? kShortWork : std::clamp(16 * call_.rank.size, kShortWork, kDear);
      const auto time = std::max(kSliceWorkTime, duration_cast<Duration>(work * call_.stretch));
      if (first_turn_ && plan_repaid_)
        rested_.wait_until(lock, abandoned_, std::max(*first_turn_ + time, *plan_repaid_), over);
    }
    closed_ = true;
    rested_.wait(lock, [this] { return running_ == 0; });
    bookmarks_.clear();
  }

  // The first runner plans, so that a call which only waits costs nothing.
  const Search& search(const std::function<void()>& give_way) {
    if (!search_) {
      const Duration before = thread_time();
      Meter::Share planned(meter_);
      std::shared_ptr<const Search> search = [&] {
        const Meter::Work work(planned, [&, long_from = Clock::now() + kLongPlanning] {
          if (Clock::now() > long_from) give_way();
        });
        return plans_.of(call_.query, timeline_);
      }();
      const size_t bytes = planned.bytes() + kBytesPerBin * search->bins();
      planned.resize(0);
      kept_.resize(bytes);
      search_ = std::move(search);
      const Duration planning = thread_time() - before;
      std::lock_guard lock(mutex_);
      plan_repaid_ = Clock::now() + kWorkPerPlanning * planning;
      if (Clock::now() - arrival_ >= kSliceWorkTime) rested_.notify_all();
      alone_until_ = Clock::now() + kWorthHelp;
    }
    return *search_;
  }

  void call_for_help() {
    if (Clock::now() < alone_until_) return;
    std::lock_guard lock(mutex_);
    alone_ = false;
    add_runners();
  }

  void add_runners() {
    while (wants_work() && runners_ < std::min(alone_ ? 1 : most_runners_, running_ + todo_.size())) {
      ++runners_;
      scheduler_.post(
          call_.query.user, {effort_->size, call_.rank.began, call_.rank.place},
          [job = shared_from_this()] { job->run_unit(); }, ended_.get_token());
    }
  }

  void run_unit() {
    std::unique_lock lock(mutex_);
    const auto start = Clock::now();
    effort_->begin();
    if (!first_turn_) {
      first_turn_ = start;
      if (start - arrival_ >= kSliceWorkTime) rested_.notify_all();
    }
    while (wants_work() && running_ < most_runners_ && Clock::now() < start + kUnitTime) {
      const auto first = todo_.begin();
      const Slice slice{first->first, first->second};
      todo_.erase(first);
      auto bookmark = bookmarks_.extract(slice.from);
      ++running_;
      lock.unlock();
      if (alone_) call_for_help();
      bool placed = false;
      auto give_way = [this, &placed] {
        if (alone_) call_for_help();
        if (Scheduler::turn_is_over()) await_turn(placed);
      };
      try {
        Page page = run_page(slice, give_way, bookmark ? std::move(bookmark.mapped()) : nullptr);
        lock.lock();
        if (page.rows.rows > 0) kept_.resize(kept_.bytes() + kCopiesOfRows * page.rows.bytes());
        record(slice, std::move(page));
      } catch (const Meter::NoRoom& lack) {
        if (!lock) lock.lock();
        todo_[slice.from] = slice.end;
        most_runners_ = std::min(most_runners_, running_ - 1);
        if (running_ == 1) lacked_ = lack.bytes;
      } catch (const Dropped&) {
        lock.lock();
        todo_[slice.from] = slice.end;
      } catch (...) {
        if (!lock) lock.lock();
        failure_ = std::current_exception();
      }
      --running_;
      if (placed && --placed_pages_ > 0) places_.pop_back();
    }
    effort_->end();
    in_units_ += for_each_core(Clock::now() - start);
    if (wants_work()) foresee();
    --runners_;
    add_runners();
    if (running_ == 0 && !wants_work()) rested_.notify_all();
  }

  Page run_page(const Slice& slice, const std::function<void()>& give_way,
                std::shared_ptr<Bookmark> bookmark) {
    const Search& planned = search(give_way);
    Meter::Share held(meter_);
    const Meter::Work work(held);
    return planned.run(slice, {page_bytes_, Clock::now() + kUnitTime, abandoned_, give_way}, cache_,
                       std::move(bookmark));
  }

  void await_turn(bool& placed) {
    std::unique_lock lock(mutex_);
    if (failure_ || !Scheduler::can_give_way()) throw Dropped();
    if (Clock::now() - arrival_ > kLongestPage) {
      fail(Fault::kInput,
           "the search is too heavy: a node could not finish one batch of events in {} minutes. Narrow its "
           "widest window, or tighten the cut on the events in it",
           kLongestPage / 1min);
    }
    if (!placed) {
      if (placed_pages_ == places_.size()) {
        SearchBudget::Place place = budget_.take_place(call_.query.user, /*extra=*/!places_.empty());
        if (!place) {
          most_runners_ = places_.size();
          throw Dropped();
        }
        places_.push_back(std::move(place));
        most_runners_ = std::max(most_runners_, places_.size());
      }
      placed = true;
      ++placed_pages_;
    }
    effort_->size = std::max<Duration>(effort_->size, kDear);
    lock.unlock();
    scheduler_.give_way(abandoned_);
  }

  void keep_bookmark(Cursor from, std::shared_ptr<Bookmark> bookmark) {
    bookmarks_[from] = std::move(bookmark);
    size_t bytes = 0;
    for (const auto& [cursor, each] : bookmarks_) bytes += held_bytes(*each);
    try {
      bookmarked_.resize(bytes);
    } catch (const Meter::NoRoom&) {
      bookmarks_.clear();
    }
  }

  void record(const Slice& slice, Page page) {
    const bool full = page.rows.bytes() >= page_bytes_;
    bytes_ += page.rows.bytes();
    add(tally_, page.tally);
    rows_left_ -= std::min(page.resume ? page.resume->prompt : slice.end, slice.end) - slice.from.prompt;
    done_.emplace_hint(done_.end(), slice.from, std::move(page.rows));
    if (!page.resume || page.resume->prompt >= slice.end) return;
    check(*page.resume > slice.from, "a page makes progress");
    if (page.bookmark) keep_bookmark(*page.resume, std::move(page.bookmark));

    // What remains of a slow slice is shared out among the idle cores. A full page needs no help: the rows
    // that follow it are wanted first.
    const uint64_t covered = page.resume->prompt - slice.from.prompt + 1;
    const uint64_t left = slice.end - page.resume->prompt;
    const uint64_t idle = scheduler_.cores() - std::min<size_t>(scheduler_.cores(), running_ + todo_.size());
    const uint64_t parts = full ? 1 : std::clamp<uint64_t>(left / covered, 1, idle + 1);
    Cursor from = *page.resume;
    for (uint64_t part = 1; part <= parts; ++part) {
      const uint64_t end = page.resume->prompt + left * part / parts;
      todo_[from] = end;
      from = {end, 0};
    }
  }

  const SliceCall& call_;
  const std::shared_ptr<const Timeline> timeline_;
  Plans& plans_;
  SegmentCache& cache_;
  Scheduler& scheduler_;
  SearchBudget& budget_;
  const std::shared_ptr<Effort> effort_;
  const std::stop_token abandoned_;
  const std::shared_ptr<Meter> meter_;
  std::stop_source ended_;
  size_t page_bytes_ = 0;

  // These are set while there is only one runner.
  std::shared_ptr<const Search> search_;
  bool alone_ = true;
  Clock::time_point alone_until_ = Clock::time_point::max();

  std::mutex mutex_;
  std::condition_variable_any rested_;
  std::map<Cursor, uint64_t> todo_;                        // Slices: from, end.
  std::map<Cursor, std::shared_ptr<Bookmark>> bookmarks_;  // For some of those.
  std::map<Cursor, Table> done_;
  Tally tally_;
  size_t bytes_ = 0;
  Duration in_units_{};  // By the clock, for each core.
  uint64_t rows_left_ = 0;
  std::optional<std::pair<Duration, uint64_t>> after_first_unit_;  // The call's work, and the rows left.
  std::optional<Duration> foreseen_;                               // The search's size.
  Meter::Share kept_{meter_};                                      // The plan, the tally and the rows.
  Meter::Share bookmarked_{meter_};
  size_t lacked_ = 0;  // The bytes that the job needed when its only page found no memory.
  std::vector<SearchBudget::Place>
      places_;  // One for each placed page. The job keeps the last until it ends.
  size_t placed_pages_ = 0;
  Clock::time_point arrival_ = Clock::now();  // Or when its wait for a place ended.
  std::optional<Clock::time_point> first_turn_;
  std::optional<Clock::time_point> plan_repaid_;
  size_t most_runners_ = scheduler_.cores() + 1;
  size_t runners_ = 0;  // Waiting in the scheduler, or running.
  size_t running_ = 0;  // Inside a page.
  bool closed_ = false;
  std::exception_ptr failure_;
};

}  // namespace

SliceReply run_slices(const SliceCall& call, std::shared_ptr<const Timeline> timeline, Plans& plans,
                      SegmentCache& cache, Scheduler& scheduler, SearchBudget& budget,
                      std::shared_ptr<RequestMemory> memory, std::shared_ptr<Effort> effort,
                      const std::stop_token& abandoned) {
  auto job = std::make_shared<Job>(call, std::move(timeline), plans, cache, scheduler, budget,
                                   std::move(memory), std::move(effort), abandoned);
  job->start();
  return job->finish();
}

}  // namespace corrow
