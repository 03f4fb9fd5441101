#include "worker/scheduler.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace corrow {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kMemory = 1s;
// A user who takes more than this share of the node's cores counts as keeping it busy.
constexpr double kBusyShare = 0.1;
constexpr double kLeastBusyCores = 0.25;
// What is left of the cheapest search after a few times kMemory.
constexpr Seconds kLeastUsage = 10us;
// A user who has more calls than this on the node at once floods it. But where the calls of many queue, any
// script has that many, and it takes half as many as all the analysts have.
constexpr size_t kMostAnalystCalls = 8;
// How long a unit waits for cheaper work to ebb, so that its search slows down but never stops.
constexpr Duration kLongestGivingWay = 30ms;
// By priority. Both come after the network and the catalog, so that a node at full load still answers pings.
constexpr std::array kNiceness = {16, 3};
// A user's work slips back by this many times what the user has lately had of the node. Above 1, a burst from
// one user falls behind the others faster than it ages.
constexpr double kSlip = 4;
// Of each turn after a unit's first. Changing turns takes some microseconds.
constexpr Duration kLentTime = 10ms;
// A line that has had no turn for this long does not move.
constexpr Duration kLongestTurn = 2s;

thread_local int own_niceness = 0;

}  // namespace

Scheduler::FairQueue::FairQueue(unsigned cores) : cores_(cores), all_usage_(kMemory) {}

void Scheduler::FairQueue::put(Queued queued) {
  usage_.try_emplace(queued.user, kMemory);
  auto& own = units_[queued.user];
  own.emplace(due(queued.rank), std::move(queued));
}

Scheduler::FairQueue::ByUser::const_iterator Scheduler::FairQueue::next_user() const {
  return std::ranges::min_element(units_, {}, [this, now = Clock::now()](const auto& each) {
    const auto& [user, own] = each;
    return kSlip * usage_.at(user).at(now) / cores_ + (own.begin()->first - now);
  });
}

Scheduler::Queued Scheduler::FairQueue::take() {
  auto& own = units_.at(next_user()->first);
  Queued next = std::move(own.extract(own.begin()).mapped());
  if (own.empty()) units_.erase(next.user);
  return next;
}

void Scheduler::FairQueue::charge(const std::string& user, Duration work) {
  const auto now = Clock::now();
  usage_.try_emplace(user, kMemory).first->second.add(work, now);
  all_usage_.add(work, now);
}

bool Scheduler::FairQueue::crowds_others(const std::string& user) const {
  const auto found = usage_.find(user);
  if (found == usage_.end()) return false;
  const auto now = Clock::now();
  const Seconds own = found->second.at(now);
  const Seconds others = all_usage_.at(now) - own;
  return own > std::max(kBusyShare * cores_, kLeastBusyCores) * kMemory && own > others &&
         others > kLeastUsage;
}

// A unit that has given way is queued as a stand-in, which lends it a turn: that holds a thread of the
// line idle while the unit works on its own thread.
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
  std::string user;
  Rank rank;
  Priority priority;
  std::list<Rank>::iterator running;  // At the high priority.
  WorkClock work_clock;
  Duration charged_from = work_clock();
  Duration charged_until = charged_from;
  Clock::time_point lasts_until = Clock::now() + kShortWork;  // At least.
  std::shared_ptr<Loan> loan;                                 // Once it has given way.
};

thread_local Scheduler::Turn* Scheduler::own_turn_ = nullptr;

// Units wait for disks and for borrowed rows, so a few more threads than cores keep the cores at work. The
// line has as many as one call can use.
Scheduler::Scheduler(unsigned cores, const Admission& calls, WorkClock work_clock)
    : cores_(cores),
      calls_(calls),
      work_clock_(work_clock),
      threads_{ThreadPool(cores + 1), ThreadPool(cores + 2)} {}

float Scheduler::stretch() const {
  std::lock_guard lock(mutex_);
  return paces_[kHigh].stretch(Clock::now());
}

float Scheduler::most_stretch() const {
  std::lock_guard lock(mutex_);
  return std::max(paces_[kHigh].stretch(Clock::now()), paces_[kLow].stretch(Clock::now()));
}

bool Scheduler::floods(const std::string& user) const {
  const size_t calls = calls_.count(user);
  return calls > kMostAnalystCalls && calls > calls_.count_up_to(kMostAnalystCalls) / 2;
}

bool Scheduler::serves_others(const Rank& rank) const {
  std::lock_guard lock(mutex_);
  const auto& [ended, place] = last_low_turn_;
  return place != rank.place && Clock::now() - ended < kLongestTurn;
}

void Scheduler::post(const std::string& user, const Rank& rank, Unit unit, std::stop_token abandoned) {
  std::unique_lock lock(mutex_);
  queue({user, rank, std::move(unit), std::move(abandoned)}, lock);
}

void Scheduler::queue(Queued queued, std::unique_lock<std::mutex>& lock) {
  Priority priority = kLow;
  if (!is_dear(queued.rank.size) && floods(queued.user)) {
    floods_.put(std::move(queued));
  } else if (is_dear(queued.rank.size) || cheap_.crowds_others(queued.user) ||
             own_niceness == kNiceness[kLow]) {
    // A thread that one of low priority started would inherit that, and could not raise it.
    line_.push_back(std::move(queued));
  } else {
    priority = kHigh;
    cheap_.put(std::move(queued));
    ebbed_[kHigh].notify_one();
  }
  paces_[priority].count_units(1, Clock::now());
  lock.unlock();
  threads_[priority].post([this, priority] { run_next(priority); });
}

bool Scheduler::may_start(const Rank& rank) const {
  auto is_far_cheaper = [&](const Rank& other) {
    return is_far_less(other.size, rank.size) && due(other) < due(rank);
  };
  return std::ranges::count_if(running_, is_far_cheaper) <= cores_ / 2;
}

// The head of the line shares its turns with floods, and with units that have given way, which hold memory
// until they end.
Scheduler::Queued Scheduler::take_low() {
  while (true) {
    auto next = line_.end();
    switch (low_turns_++ % 3) {
      case 0:
        next = std::ranges::min_element(line_, {}, [](const Queued& each) {
          return std::tuple(!each.abandoned.stop_requested(), each.rank.size, each.rank.place);
        });
        break;
      case 1:
        next = std::ranges::find(line_, true, &Queued::has_begun);
        break;
      default:
        if (!floods_.empty()) return floods_.take();
    }
    if (next == line_.end()) continue;
    Queued taken = std::move(*next);
    line_.erase(next);
    return taken;
  }
}

void Scheduler::run_next(Priority priority) {
  if (std::exchange(own_niceness, kNiceness[priority]) == 0)
    setpriority(PRIO_PROCESS, gettid(), own_niceness);

  std::unique_lock lock(mutex_);
  ebbed_[priority].wait_for(lock, kLongestGivingWay, [&] {
    return priority == kHigh ? may_start(cheap_.next().rank)
                             : cheap_.empty() && running_.size() <= cores_ / 2;
  });
  Queued next = priority == kHigh ? cheap_.take() : take_low();
  // A flood's first units were queued before it showed.
  if (priority == kHigh && floods(next.user)) {
    paces_[kHigh].count_units(-1, Clock::now());
    return queue(std::move(next), lock);
  }
  run(std::move(next), priority, lock);
}

void Scheduler::run_here_if_idle(const std::string& user, const Rank& rank, Unit unit) {
  std::unique_lock lock(mutex_);
  if (running_here_ >= cores_ || is_dear(rank.size) || floods(user) || cheap_.crowds_others(user) ||
      !may_start(rank) || (!cheap_.empty() && due(cheap_.next().rank) <= due(rank))) {
    return;
  }
  ++running_here_;
  paces_[kHigh].count_units(1, Clock::now());
  run({user, rank, std::move(unit)}, kHigh, lock);
  --running_here_;
}

void Scheduler::run(Queued queued, Priority priority, std::unique_lock<std::mutex>& lock) {
  const auto running = priority == kHigh ? running_.insert(running_.end(), queued.rank) : running_.end();
  lock.unlock();
  Turn turn{std::move(queued.user), queued.rank, priority, running, work_clock_};
  own_turn_ = &turn;
  std::exchange(queued.unit, nullptr)();  // What it holds may take other locks as it ends.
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
  const auto now = Clock::now();
  paces_[turn.priority].note_work(work, waited, now);
  if (!is_dear(turn.rank.size)) {
    for (FairQueue* queue : {&cheap_, &floods_}) queue->charge(turn.user, work);
  }
  if (turn.loan) return;  // The lender counts as running.
  paces_[turn.priority].count_units(-1, now);
  if (turn.priority == kLow) {
    last_low_turn_ = {now, turn.rank.place};
    return;
  }
  running_.erase(turn.running);
  ebbed_[cheap_.empty() ? kLow : kHigh].notify_all();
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
  std::unique_lock lock(mutex_, std::defer_lock);
  settle(turn, lock);
  lock.unlock();
  // A thread can't get its priority back, so this one leaves its set for good.
  if (!turn.loan) {
    threads_[std::exchange(turn.priority, kLow)].leave();
    own_niceness = kNiceness[kLow];
    setpriority(PRIO_PROCESS, gettid(), own_niceness);
  }
  // Nothing shows how far the unit has got, so it is taken to be as long as its work so far can prove.
  turn.rank.size = std::max(turn.rank.size,
                            ranked_size(Duration::max(), (turn.charged_until - turn.charged_from) / cores_));
  const auto last = std::exchange(turn.loan, std::make_shared<Loan>());
  lock.lock();
  queue({turn.user, turn.rank, [next = turn.loan] { next->lend(); }, stop, /*has_begun=*/true}, lock);
  if (last) last->give_back();
  turn.loan->borrow(stop);
  turn.lasts_until = Clock::now() + kLentTime;
}

}  // namespace corrow
