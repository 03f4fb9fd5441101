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
// By lane. Both come after the network and the catalog, so that a node at full load still answers pings.
constexpr std::array kNiceness = {3, 16};
// Units wait for disks and for borrowed rows, so a few more threads than cores keep the cores at work.
constexpr unsigned kSpareThreads = 2;

}  // namespace

double Scheduler::Usage::at(Clock::time_point now) const {
  return seconds_ * std::exp((updated_ - now) / kMemory);
}

void Scheduler::Usage::add(Duration work, Clock::time_point now) {
  seconds_ = at(now) + Seconds(work).count();
  updated_ = now;
}

Scheduler::Scheduler(unsigned cores)
    : cores_(cores), threads_{ThreadPool(cores + kSpareThreads), ThreadPool(cores + kSpareThreads)} {}

void Scheduler::post(const std::string& user, bool long_running, Clock::time_point arrival, Unit unit) {
  std::unique_lock lock(mutex_);
  Usage& usage = usage_[{user, long_running}];
  const double busy_at = std::max(kBusyShare * cores_, kLeastBusyCores) * kMemory.count();
  const Lane lane = long_running || usage.at(Clock::now()) > busy_at ? kLong : kShort;
  if (lane == kShort) {
    short_.emplace(arrival, std::pair(&usage, std::move(unit)));
  } else {
    long_[&usage].push_back(std::move(unit));
  }
  lock.unlock();
  threads_[lane].post([this, lane] { run_next(lane); });
}

std::pair<Scheduler::Usage*, Scheduler::Unit> Scheduler::take_next(Lane lane) {
  std::lock_guard lock(mutex_);
  if (lane == kShort) return std::move(short_.extract(short_.begin()).mapped());
  auto queue = std::ranges::min_element(
      long_, {}, [now = Clock::now()](const auto& entry) { return entry.first->at(now); });
  std::pair next(queue->first, std::move(queue->second.front()));
  queue->second.pop_front();
  if (queue->second.empty()) long_.erase(queue);
  return next;
}

void Scheduler::run_next(Lane lane) {
  thread_local bool lowered = false;
  if (!std::exchange(lowered, true)) setpriority(PRIO_PROCESS, gettid(), kNiceness[lane]);

  auto [usage, unit] = take_next(lane);
  const Duration before = thread_time();
  unit();
  const Duration work = thread_time() - before;
  std::lock_guard lock(mutex_);
  usage->add(work, Clock::now());
}

}  // namespace corrow
