#pragma once

#include <array>
#include <list>
#include <map>
#include <stop_token>

#include "base/threads.h"
#include "worker/admission.h"
#include "worker/core_pace.h"
#include "worker/pace.h"

namespace corrow {

// Shares a node's cores and disks between searches, by their Rank, in units of work of a few milliseconds.
//
// Of cheap searches the smaller and the older go first, but a user's place slips back with the work that the
// user has just had. Dear searches, and all those of a user who floods the node, run on a second set of
// threads, at a low priority in the kernel. Dear ones stand in a line, whose head gets every thread that it
// can use, so they end one after another. The cheap searches of a user who crowds others out go to that head.
//
// No unit starts beside far cheaper work that needs the cores, since a priority keeps neither a disk free nor
// a core's caches. But that wait is bounded, so nothing stands still.
//
// A unit that can't end on time keeps its thread, but joins the line. Safe to use from many threads.
class Scheduler {
 public:
  using Unit = std::move_only_function<void()>;

  // The work that the calling thread has done.
  using WorkClock = Duration (*)();

  // `calls` are those of cheap searches that the node has in hand, and must outlive this.
  Scheduler(unsigned cores, const Admission& calls, WorkClock work_clock = [] { return thread_time(); });

  unsigned cores() const { return cores_; }
  // As CorePace gives it, for cheap searches.
  float stretch() const;
  // For whichever work has the greater.
  float most_stretch() const;
  // Then all the user's work has a low priority.
  bool floods(const std::string& user) const;
  // Whether the line moves, and its last turn went to another search.
  bool serves_others(const Rank& rank) const;

  // `unit` must not throw. Once `abandoned` is set, it is taken to end at once, and waits in no line.
  void post(const std::string& user, const Rank& rank, Unit unit, std::stop_token abandoned = {});

  // Runs the `unit` of a cheap search on the calling thread if it would be next, and fewer units than cores
  // run so. That spares two hand-offs between threads. Otherwise it does nothing.
  void run_here_if_idle(const std::string& user, const Rank& rank, Unit unit);

  // These three are for a unit, about itself. The first takes nanoseconds.
  static bool turn_is_over();
  // Not on a thread that is not the scheduler's own, since that could not get its priority back.
  static bool can_give_way();
  // Charges the unit's user, and waits for a turn in the line, or for `stop`.
  void give_way(const std::stop_token& stop);

 private:
  // Their threads end in reverse order, since the second set hands units to the first.
  enum Priority { kLow, kHigh, kPriorities };

  struct Queued {
    std::string user;
    Rank rank;
    Unit unit;
    std::stop_token abandoned;
    bool has_begun = false;  // It stands in for a unit that has given way.
  };

  // Units by when they are due, and by what their users have lately had.
  class FairQueue {
   public:
    explicit FairQueue(unsigned cores);

    bool empty() const { return units_.empty(); }
    void put(Queued queued);
    const Queued& next() const { return next_user()->second.begin()->second; }
    Queued take();
    void charge(const std::string& user, Duration work);
    // Whether the user keeps the node busy, and has lately had more of it than all others together.
    bool crowds_others(const std::string& user) const;

   private:
    using ByUser = std::map<std::string, std::multimap<Clock::time_point, Queued>>;
    ByUser::const_iterator next_user() const;

    const unsigned cores_;
    ByUser units_;
    std::map<std::string, Fading> usage_;
    Fading all_usage_;
  };

  class Loan;
  struct Turn;

  // These need `mutex_`.
  bool may_start(const Rank& rank) const;
  Queued take_low();

  // These take `lock`.
  void queue(Queued queued, std::unique_lock<std::mutex>& lock);
  void settle(Turn& turn, std::unique_lock<std::mutex>& lock);
  void run(Queued queued, Priority priority, std::unique_lock<std::mutex>& lock);

  void run_next(Priority priority);

  static thread_local Turn* own_turn_;

  const unsigned cores_;
  const Admission& calls_;
  const WorkClock work_clock_;
  mutable std::mutex mutex_;
  std::array<CorePace, kPriorities> paces_{CorePace(cores_), CorePace(cores_)};
  FairQueue cheap_{cores_};
  FairQueue floods_{cores_};
  std::list<Queued> line_;   // In the order of their posting.
  std::list<Rank> running_;  // The units at the high priority.
  unsigned running_here_ = 0;
  unsigned low_turns_ = 0;
  std::pair<Clock::time_point, Duration> last_low_turn_;  // Its end, and its search's place.
  std::array<std::condition_variable, kPriorities> ebbed_;
  std::array<ThreadPool, kPriorities> threads_;
};

}  // namespace corrow
