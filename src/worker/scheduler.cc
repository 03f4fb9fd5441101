#include "worker/scheduler.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace corrow {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kMemory = 1s;
// A user who takes more than this share of the node's cores counts as keeping it busy.
constexpr double kBusyShare = 0.1;
constexpr double kLeastBusyCores = 0.25;
// A user who has more calls than this on the node at once floods it.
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

thread_local int own_niceness = 0;

}  // namespace

double Scheduler::Usage::at(Clock::time_point now) const {
  return seconds_ * std::exp((updated_ - now) / kMemory);
}

void Scheduler::Usage::add(Duration work, Clock::time_point now) {
  seconds_ = at(now) + Seconds(work).count();
  updated_ = now;
}

Scheduler::Scheduler(unsigned cores, const Admission& calls)
    : cores_(cores),
      calls_(calls),
      threads_{ThreadPool(std::max(cores / 2, 1U)), ThreadPool(cores + kSpareThreads),
               ThreadPool(cores + kSpareThreads)} {}

void Scheduler::post(const std::string& user, bool long_running, Clock::time_point arrival, Unit unit) {
  std::unique_lock lock(mutex_);
  Account& account = accounts_.try_emplace({user, long_running}, user).first->second;
  if (!floods(user)) note_analyst(user);
  const Lane lane = choose_lane(account, long_running);
  queues_[lane][&account].emplace(lane == kShort ? arrival : Clock::now(), std::move(unit));
  lock.unlock();
  threads_[lane].post([this, lane] { run_next(lane); });
}

bool Scheduler::floods(const std::string& user) const { return calls_.count(user) > kMostAnalystCalls; }

bool Scheduler::others_search(const std::string& user) const {
  const auto& [other, posted] = analysts_[analysts_[0].first == user];
  return !other.empty() && Clock::now() - posted < kMemory;
}

void Scheduler::note_analyst(const std::string& user) {
  if (analysts_[0].first != user) analysts_[1] = std::move(analysts_[0]);
  analysts_[0] = {user, Clock::now()};
}

Scheduler::Lane Scheduler::choose_lane(const Account& account, bool long_running) const {
  if (floods(account.user)) return others_search(account.user) ? kFlood : kLong;
  const double busy_at = std::max(kBusyShare * cores_, kLeastBusyCores) * kMemory.count();
  // A thread that one of low priority started would inherit that, and could not raise it.
  const bool from_long = own_niceness == kNiceness[kLong];
  return long_running || from_long || account.usage.at(Clock::now()) > busy_at ? kLong : kShort;
}

std::pair<Scheduler::Account*, Scheduler::Unit> Scheduler::take_next(Lane lane) {
  auto place = [&, now = Clock::now()](const auto& entry) {
    const auto& [account, queue] = entry;
    const double waited = lane == kShort ? Seconds(now - queue.begin()->first).count() : 0;
    return kSlip * account->usage.at(now) / cores_ - waited;
  };
  auto chosen = std::ranges::min_element(queues_[lane], {}, place);
  auto& [account, queue] = *chosen;
  std::pair next(account, std::move(queue.extract(queue.begin()).mapped()));
  if (queue.empty()) queues_[lane].erase(chosen);
  return next;
}

void Scheduler::run_next(Lane lane) {
  if (std::exchange(own_niceness, kNiceness[lane]) == 0) setpriority(PRIO_PROCESS, gettid(), own_niceness);

  std::unique_lock lock(mutex_);
  if (lane == kFlood)
    short_work_ebbed_.wait_for(lock, kLongestGivingWay, [this] { return running_[kShort] <= cores_ / 2; });
  auto [account, unit] = take_next(lane);
  // A flood's first units were queued before it showed, or before the others came.
  if (lane != kFlood && floods(account->user) && others_search(account->user)) {
    queues_[kFlood][account].emplace(Clock::now(), std::move(unit));
    lock.unlock();
    return threads_[kFlood].post([this] { run_next(kFlood); });
  }
  ++running_[lane];
  lock.unlock();
  const Duration before = thread_time();
  unit();
  const Duration work = thread_time() - before;
  std::lock_guard guard(mutex_);
  account->usage.add(work, Clock::now());
  if (--running_[lane] <= cores_ / 2 && lane == kShort && queues_[kShort].empty())
    short_work_ebbed_.notify_all();
}

}  // namespace corrow
