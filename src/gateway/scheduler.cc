#include "gateway/scheduler.h"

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
// By lane. All come after the network and the catalog, so that a node at full load still answers pings.
constexpr std::array kNiceness = {3, 16, 16};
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
      threads_{ThreadPool(cores + kSpareThreads), ThreadPool(cores + kSpareThreads),
               ThreadPool((cores + 1) / 2)} {}

void Scheduler::post(const std::string& user, bool long_running, Clock::time_point arrival, Unit unit) {
  std::unique_lock lock(mutex_);
  Usage& usage = usage_[{user, long_running}];
  const Lane lane = choose_lane(user, long_running, usage);
  queues_[lane][&usage].emplace(lane == kShort ? arrival : Clock::now(), std::move(unit));
  lock.unlock();
  threads_[lane].post([this, lane] { run_next(lane); });
}

Scheduler::Lane Scheduler::choose_lane(const std::string& user, bool long_running, const Usage& usage) {
  const auto now = Clock::now();
  if (calls_.count(user) <= kMostAnalystCalls) {
    last_analyst_ = user;
    last_analyst_posted_ = now;
  } else if (last_analyst_ != user && now - last_analyst_posted_ < kMemory) {
    return kFlood;
  }
  const double busy_at = std::max(kBusyShare * cores_, kLeastBusyCores) * kMemory.count();
  // A thread that one of low priority started would inherit that, and could not raise it.
  const bool from_long = own_niceness == kNiceness[kLong];
  return long_running || from_long || usage.at(now) > busy_at ? kLong : kShort;
}

std::pair<Scheduler::Usage*, Scheduler::Unit> Scheduler::take_next(Lane lane) {
  std::lock_guard lock(mutex_);
  auto place = [&, now = Clock::now()](const auto& entry) {
    const auto& [usage, queue] = entry;
    const double waited = lane == kShort ? Seconds(now - queue.begin()->first).count() : 0;
    return kSlip * usage->at(now) / cores_ - waited;
  };
  auto chosen = std::ranges::min_element(queues_[lane], {}, place);
  auto& [usage, queue] = *chosen;
  std::pair next(usage, std::move(queue.extract(queue.begin()).mapped()));
  if (queue.empty()) queues_[lane].erase(chosen);
  return next;
}

void Scheduler::run_next(Lane lane) {
  if (std::exchange(own_niceness, kNiceness[lane]) == 0) setpriority(PRIO_PROCESS, gettid(), own_niceness);

  auto [usage, unit] = take_next(lane);
  const Duration before = thread_time();
  unit();
  const Duration work = thread_time() - before;
  std::lock_guard lock(mutex_);
  usage->add(work, Clock::now());
}

}  // namespace corrow
