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
constexpr int kLowPriority = 19;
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

void Scheduler::post(const std::string& user, bool long_running, std::move_only_function<void()> unit) {
  std::unique_lock lock(mutex_);
  const bool busy = usage_[user].at(Clock::now()) > kBusyShare * cores_ * kMemory.count();
  const Lane lane = long_running || busy ? kLong : kShort;
  waiting_[lane][user].push_back(std::move(unit));
  lock.unlock();
  threads_[lane].post([this, lane] { run_next(lane); });
}

void Scheduler::run_next(Lane lane) {
  thread_local bool lowered = false;
  if (lane == kLong && !std::exchange(lowered, true)) setpriority(PRIO_PROCESS, gettid(), kLowPriority);

  std::unique_lock lock(mutex_);
  const auto start = Clock::now();
  auto next = std::ranges::min_element(waiting_[lane], {},
                                       [&](const auto& queue) { return usage_[queue.first].at(start); });
  Usage& usage = usage_[next->first];
  auto unit = std::move(next->second.front());
  next->second.pop_front();
  if (next->second.empty()) waiting_[lane].erase(next);
  lock.unlock();

  unit();

  lock.lock();
  const auto end = Clock::now();
  usage.add(end - start, end);
}

}  // namespace corrow
