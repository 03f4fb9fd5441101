#include "base/threads.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "base/cgroup.h"

namespace corrow {
namespace {

constexpr size_t kLongestThreadName = 15;

thread_local bool has_left_pool = false;

const CgroupLimits& cgroup_limits() {
  static const CgroupLimits limits = read_cgroup_limits();
  return limits;
}

}  // namespace

unsigned core_count() {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof(allowed), &allowed);
  return std::min<unsigned>(CPU_COUNT(&allowed), cgroup_limits().cores);
}

uint64_t usable_memory() {
  return std::min<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE), cgroup_limits().memory);
}

Duration thread_time(clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  return used.tv_sec * 1s + used.tv_nsec * 1ns;
}

bool sleep_for(Duration duration, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

std::jthread run_periodically(std::string name, Duration period,
                              std::function<void(const std::stop_token&)> step) {
  return std::jthread([name = std::move(name), period, step = std::move(step)](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), name.substr(0, kLongestThreadName).c_str());
    std::string last_failure;
    do {
      try {
        step(stop);
        last_failure.clear();
      } catch (const std::exception& error) {
        if (last_failure != error.what() && !stop.stop_requested())
          spdlog::warn("{}: {}", name, error.what());
        last_failure = error.what();
      }
    } while (sleep_for(period, stop));
  });
}

ThreadPool::~ThreadPool() {
  std::unique_lock lock(mutex_);
  closing_ = true;
  for (std::condition_variable* wake : idle_) wake->notify_one();
  emptied_.wait(lock, [this] { return threads_.empty(); });
}

void ThreadPool::post(std::move_only_function<void()> task) {
  std::list<std::jthread> ended;  // Joined after the lock is released.
  std::lock_guard lock(mutex_);
  ended.swap(ended_);
  tasks_.push_back(std::move(task));
  find_thread();
}

void ThreadPool::leave() {
  std::lock_guard lock(mutex_);
  has_left_pool = true;
  ++leaving_;
  find_thread();
}

// The thread that worked last goes first, so that spare ones stay idle and end. New ones start one after
// another: a burst of short tasks is then mostly done before it has set off many.
void ThreadPool::find_thread() {
  if (tasks_.size() <= woken_) return;
  if (!idle_.empty()) {
    idle_.back()->notify_one();
    idle_.pop_back();
    ++woken_;
  } else if (!starting_ && threads_.size() - leaving_ < most_) {
    auto self = threads_.emplace(threads_.end());
    *self = std::jthread([this, self] { work(self); });
    starting_ = true;
  }
}

void ThreadPool::work(std::list<std::jthread>::iterator self) {
  constexpr Duration kLongestIdle = 5s;
  std::condition_variable wake;
  std::unique_lock lock(mutex_);
  starting_ = false;
  for (bool wanted = true; wanted || !tasks_.empty();) {
    while (!tasks_.empty() && !has_left_pool) {
      auto task = std::move(tasks_.front());
      tasks_.pop_front();
      find_thread();
      lock.unlock();
      task();
      task = nullptr;
      lock.lock();
    }
    if (has_left_pool) {
      --leaving_;
      break;
    }
    idle_.push_back(&wake);
    wake.wait_for(lock, kLongestIdle, [&] { return closing_ || !std::ranges::contains(idle_, &wake); });
    wanted = std::erase(idle_, &wake) == 0;
    if (wanted) --woken_;
  }
  ended_.splice(ended_.end(), threads_, self);
  if (closing_) emptied_.notify_one();
}

}  // namespace corrow
