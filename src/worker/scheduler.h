#pragma once

#include <array>
#include <map>
#include <stop_token>

#include "base/threads.h"
#include "worker/admission.h"
#include "worker/core_pace.h"
#include "worker/pace.h"

namespace corrow {

// Shares a node's cores between users, in units of work of a few milliseconds.
//
// Short searches run first come, first served, but a user's place slips back with the work that they have
// just had. Long ones, and those of users who keep the node busy, run on a second set of threads, at a low
// priority in the kernel. So a short search need not even wait for their units to end. There the user who
// has had the least lately goes next. But if very many shared the lane evenly, all would finish late
// together, so most turns are kept for the few whose searches are oldest. A low priority does not keep a core
// free, or its caches, so while others search, users who flood the node share a third set, with at most half
// the cores. It slows down while short work needs more than the other half.
//
// A unit that can't end on time keeps its thread, but takes turns with the long work. Safe to use from many
// threads.
class Scheduler {
 public:
  using Unit = std::move_only_function<void()>;

  // The work that the calling thread has done.
  using WorkClock = Duration (*)();

  // `calls` are those that the node has in hand, and must outlive this.
  Scheduler(unsigned cores, const Admission& calls, WorkClock work_clock = [] { return thread_time(); });

  unsigned cores() const { return cores_; }
  // As CorePace gives it.
  float stretch() const;
  // Then all the user's work has a low priority.
  bool floods(const std::string& user) const;

  // How much younger a search counts for the work that it is expected to need here, and that it has had.
  static Duration yields(Duration expected, Duration had);

  // `unit` must not throw. `began` is when its search did. To have had `short_work` does not make a user one
  // who keeps the node busy.
  void post(const std::string& user, bool long_running, Clock::time_point began, Unit unit,
            Duration short_work = kShortWork);

  // Runs a short `unit` on the calling thread if it would be next, and fewer units than cores run so.
  // That spares two hand-offs between threads, and gives cheap searches a lane that dear ones can't fill.
  // Otherwise it does nothing.
  void run_here_if_idle(const std::string& user, Clock::time_point began, Unit unit);

  // These three are for a unit, about itself. The first takes nanoseconds.
  static bool turn_is_over();
  // Not on a thread that is not the scheduler's own, since that could not get its priority back.
  static bool can_give_way();
  // Charges the unit's user, and waits for their next turn, or for `stop`. The unit is long work from now on.
  void give_way(const std::stop_token& stop);

 private:
  // Their threads end in reverse order, since the others hand units to the flood's.
  enum Lane { kFlood, kLong, kShort, kSets };

  struct Account {
    std::string user;
    Fading usage;
  };

  struct Queued {
    Account* account;
    Clock::time_point began;
    Unit unit;
  };

  class Loan;
  struct Turn;

  // These need `mutex_`.
  Account& account_of(const std::string& user, bool long_running);
  bool others_search(const std::string& user) const;
  void note_analyst(const std::string& user);
  Lane choose_lane(const Account& account, bool long_running, Duration short_work = kShortWork) const;
  Queued take_next(Lane lane);

  // Takes `lock`.
  void settle(Turn& turn, std::unique_lock<std::mutex>& lock);
  void run_next(Lane lane);
  void run(Queued queued, Lane lane, std::unique_lock<std::mutex>& lock);

  static thread_local Turn* own_turn_;

  const unsigned cores_;
  const Admission& calls_;
  const WorkClock work_clock_;
  mutable std::mutex mutex_;
  CorePace pace_{cores_};
  std::array<unsigned, kSets> running_{};  // Units.
  unsigned running_here_ = 0;
  unsigned long_turns_ = 0;
  std::condition_variable short_work_ebbed_;
  // The last two users to post work without flooding, latest first. A flood starts as one of them.
  std::array<std::pair<std::string, Clock::time_point>, 2> analysts_;
  // A user's short searches and long ones are counted apart, so that a scan does not hold up its own user.
  std::map<std::pair<std::string, bool>, Account> accounts_;
  using Queue = std::multimap<Clock::time_point, Queued>;
  std::array<std::map<Account*, Queue>, kSets> queues_;  // By lane, then user.
  std::array<ThreadPool, kSets> threads_;
};

}  // namespace corrow
