#include "worker/scheduler.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace corrow {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kMemory = 1s;
// A user who takes more than this share of the node's cores counts as keeping it busy.
constexpr double kBusyShare = 0.1;
constexpr double kLeastBusyCores = 0.25;
// A user who has more calls than this on the node at once floods it. But where the calls of many queue, any
// script has that many, and it takes half as many as all the analysts have.
constexpr size_t kMostAnalystCalls = 8;
// How long a flood's unit may wait for short work to ebb, so that a flood slows down but never stops.
constexpr Duration kLongestGivingWay = 30ms;
// By lane. All come after the network and the catalog, so that a node at full load still answers pings.
constexpr std::array kNiceness = {16, 16, 3};
// A user's short work slips back by this many times what it has lately had of the node. Above 1, a burst from
// one user falls behind the others faster than it ages.
constexpr double kSlip = 4;
// Units wait for disks and for borrowed rows, so a few more threads than cores keep the cores at work.
constexpr unsigned kSpareThreads = 2;
// The users who share most turns of long work. The rest have one in so many, and so never stand still.
constexpr size_t kFavoured = 6;
constexpr unsigned kOpenTurnEvery = 8;
// Of each turn after a unit's first. Changing turns takes some microseconds.
constexpr Duration kLentTime = 10ms;
// For each doubling of a search's work. That is about the longest queue that a search is let into.
constexpr Duration kYieldsToHalf = 2s;
constexpr Duration kLongWorkYields = 10min;

thread_local int own_niceness = 0;

}  // namespace

// A unit that has given way is queued as a stand-in, which lends it a turn: that holds a thread of its lane
// idle while the unit works on its own thread.
class Scheduler::Loan {
 public:
  void lend() {
    std::unique_lock lock(mutex_);
    lent_ = true;
    changed_.notify_all();
    changed_.wait(lock, [this] { return given_back_; });
  }

  void borrow(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, stop, [this] { return lent_; });
  }

  void give_back() {
    std::lock_guard lock(mutex_);
    given_back_ = true;
    changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool lent_ = false;
  bool given_back_ = false;
};

struct Scheduler::Turn {
  Account* account;
  Clock::time_point began;  // Its search.
  Lane lane;                // Where the unit began.
  WorkClock work_clock;
  Duration charged_until = work_clock();
  Clock::time_point lasts_until = Clock::now() + kShortWork;  // At least.
  std::shared_ptr<Loan> loan;                                 // Once it has given way.
};

thread_local Scheduler::Turn* Scheduler::own_turn_ = nullptr;

Scheduler::Scheduler(unsigned cores, const Admission& calls, WorkClock work_clock)
    : cores_(cores),
      calls_(calls),
      work_clock_(work_clock),
      threads_{ThreadPool(std::max(cores / 2, 1U)), ThreadPool(cores + kSpareThreads),
               ThreadPool(cores + kSpareThreads)} {}

float Scheduler::stretch() const {
  std::lock_guard lock(mutex_);
  return pace_.stretch(Clock::now());
}

// Less work goes first, but only by so much that none waits for ever. A search may also drop to the long work
// for a wrong forecast, or for others' reads. It must not then wait for those that have proved long.
Duration Scheduler::yields(Duration expected, Duration had) {
  if (had >= kLongWork) return kLongWorkYields;
  return duration_cast<Duration>(kYieldsToHalf *
                                 std::log2(1 + std::min(std::max(expected, had), kShortWork) / 1.0ms));
}

void Scheduler::post(const std::string& user, bool long_running, Clock::time_point began, Unit unit,
                     Duration short_work) {
  std::unique_lock lock(mutex_);
  Account& account = account_of(user, long_running);
  if (!floods(user)) note_analyst(user);
  pace_.count_units(1, Clock::now());
  const Lane lane = choose_lane(account, long_running, short_work);
  queues_[lane][&account].emplace(lane == kShort ? began : Clock::now(),
                                  Queued{&account, began, std::move(unit)});
  lock.unlock();
  threads_[lane].post([this, lane] { run_next(lane); });
}

Scheduler::Account& Scheduler::account_of(const std::string& user, bool long_running) {
  return accounts_.try_emplace({user, long_running}, user, Fading(kMemory)).first->second;
}

bool Scheduler::floods(const std::string& user) const {
  const size_t calls = calls_.count(user);
  return calls > kMostAnalystCalls && calls > calls_.count_up_to(kMostAnalystCalls) / 2;
}

bool Scheduler::others_search(const std::string& user) const {
  const auto& [other, posted] = analysts_[analysts_[0].first == user];
  return !other.empty() && Clock::now() - posted < kMemory;
}

void Scheduler::note_analyst(const std::string& user) {
  if (analysts_[0].first != user) analysts_[1] = std::move(analysts_[0]);
  analysts_[0] = {user, Clock::now()};
}

Scheduler::Lane Scheduler::choose_lane(const Account& account, bool long_running, Duration short_work) const {
  if (floods(account.user)) return others_search(account.user) ? kFlood : kLong;
  const Seconds busy_at =
      std::max<Seconds>(std::max(kBusyShare * cores_, kLeastBusyCores) * kMemory, short_work);
  // A thread that one of low priority started would inherit that, and could not raise it.
  const bool from_long = own_niceness == kNiceness[kLong];
  return long_running || from_long || account.usage.at(Clock::now()) > busy_at ? kLong : kShort;
}

Scheduler::Queued Scheduler::take_next(Lane lane) {
  struct Claim {
    Account* account;
    Clock::time_point began;  // Its oldest search.
  };
  std::vector<Claim> claims;
  for (const auto& [account, queue] : queues_[lane])
    claims.emplace_back(account,
                        std::ranges::min(queue | std::views::values | std::views::transform(&Queued::began)));
  if (lane != kShort && claims.size() > kFavoured && ++long_turns_ % kOpenTurnEvery != 0) {
    std::ranges::nth_element(claims, claims.begin() + kFavoured, {}, &Claim::began);
    claims.resize(kFavoured);
  }
  auto place = [&, now = Clock::now()](const Claim& claim) {
    const double waited = lane == kShort ? Seconds(now - claim.began).count() : 0;
    return kSlip * claim.account->usage.at(now).count() / cores_ - waited;
  };
  const auto chosen = queues_[lane].find(std::ranges::min_element(claims, {}, place)->account);
  Queue& queue = chosen->second;
  Queued next = std::move(queue.extract(queue.begin()).mapped());
  if (queue.empty()) queues_[lane].erase(chosen);
  return next;
}

void Scheduler::run_next(Lane lane) {
  if (std::exchange(own_niceness, kNiceness[lane]) == 0) setpriority(PRIO_PROCESS, gettid(), own_niceness);

  std::unique_lock lock(mutex_);
  if (lane == kFlood)
    short_work_ebbed_.wait_for(lock, kLongestGivingWay, [this] { return running_[kShort] <= cores_ / 2; });
  Queued next = take_next(lane);
  Account* account = next.account;
  // A flood's first units were queued before it showed, or before the others came.
  if (lane != kFlood && floods(account->user) && others_search(account->user)) {
    queues_[kFlood][account].emplace(Clock::now(), std::move(next));
    lock.unlock();
    return threads_[kFlood].post([this] { run_next(kFlood); });
  }
  run(std::move(next), lane, lock);
  pace_.count_units(-1, Clock::now());
}

void Scheduler::run_here_if_idle(const std::string& user, Clock::time_point began, Unit unit) {
  std::unique_lock lock(mutex_);
  auto comes_before = [&](const Queue& queue) { return queue.begin()->first <= began; };
  if (running_here_ >= cores_ || std::ranges::any_of(queues_[kShort] | std::views::values, comes_before))
    return;
  Account& account = account_of(user, /*long_running=*/false);
  if (choose_lane(account, /*long_running=*/false) != kShort) return;
  note_analyst(user);
  ++running_here_;
  pace_.count_units(1, Clock::now());
  run({&account, began, std::move(unit)}, kShort, lock);
  pace_.count_units(-1, Clock::now());
  --running_here_;
}

void Scheduler::run(Queued queued, Lane lane, std::unique_lock<std::mutex>& lock) {
  ++running_[lane];
  lock.unlock();
  Turn turn{.account = queued.account, .began = queued.began, .lane = lane, .work_clock = work_clock_};
  own_turn_ = &turn;
  queued.unit();
  own_turn_ = nullptr;
  if (turn.loan) turn.loan->give_back();
  settle(turn, lock);
}

// The kernel often ends a thread's time as it reads its own clock. One of low priority may then wait for
// seconds, so it must hold no lock.
void Scheduler::settle(Turn& turn, std::unique_lock<std::mutex>& lock) {
  const Duration before = std::exchange(turn.charged_until, work_clock_());
  const Duration work = turn.charged_until - before;
  const Duration waited = take_wait_for_core();
  lock.lock();
  pace_.note_work(work, waited, Clock::now());
  turn.account->usage.add(work, Clock::now());
  if (turn.loan) return;  // The lender counts as running.
  if (--running_[turn.lane] <= cores_ / 2 && turn.lane == kShort && queues_[kShort].empty())
    short_work_ebbed_.notify_all();
}

// The first turn is measured in processor time, so that neither a slow disk nor a busy machine makes a small
// unit long work. That clock is slow to read.
bool Scheduler::turn_is_over() {
  Turn& turn = *own_turn_;
  const auto now = Clock::now();
  if (now < turn.lasts_until) return false;
  if (!turn.loan) turn.lasts_until = now + kShortWork - (turn.work_clock() - turn.charged_until);
  return now >= turn.lasts_until;
}

bool Scheduler::can_give_way() { return own_niceness != 0; }

void Scheduler::give_way(const std::stop_token& stop) {
  Turn& turn = *own_turn_;
  const std::string& user = turn.account->user;
  std::unique_lock lock(mutex_, std::defer_lock);
  settle(turn, lock);
  turn.account = &account_of(user, /*long_running=*/true);
  lock.unlock();
  // A thread can't get its priority back, so this one leaves its lane for good.
  if (!turn.loan) {
    threads_[turn.lane].leave();
    own_niceness = kNiceness[kLong];
    setpriority(PRIO_PROCESS, gettid(), own_niceness);
  }
  const auto last = std::exchange(turn.loan, std::make_shared<Loan>());
  post(user, /*long_running=*/true, turn.began, [next = turn.loan] { next->lend(); });
  if (last) last->give_back();
  turn.loan->borrow(stop);
  turn.lasts_until = Clock::now() + kLentTime;
}

}  // namespace corrow
