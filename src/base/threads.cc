#include "base/threads.h"

#include <sched.h>
#include <spdlog/spdlog.h>

namespace corrow {

unsigned core_count() {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof(allowed), &allowed);
  return CPU_COUNT(&allowed);
}

Duration thread_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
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
  wake_.notify_all();
  wake_.wait(lock, [this] { return threads_.empty(); });
}

void ThreadPool::post(std::move_only_function<void()> task) {
  std::list<std::jthread> ended;  // Joined after the lock is released.
  std::lock_guard lock(mutex_);
  ended.swap(ended_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() > idle_ && threads_.size() < most_) {
    auto self = threads_.emplace(threads_.end());
    *self = std::jthread([this, self] { work(self); });
  } else {
    wake_.notify_one();
  }
}

void ThreadPool::work(std::list<std::jthread>::iterator self) {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    wake_.wait_for(lock, 30s, [this] { return closing_ || !tasks_.empty(); });
    --idle_;
    if (tasks_.empty()) break;
    auto task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
  }
  ended_.splice(ended_.end(), threads_, self);
  if (closing_) wake_.notify_all();
}

}  // namespace corrow
