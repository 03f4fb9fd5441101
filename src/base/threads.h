#pragma once

#include <condition_variable>
#include <ctime>
#include <deque>
#include <functional>
#include <future>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "base/types.h"

namespace corrow {

// The cores and the bytes of memory that this process may use: the machine's, or less under a control group.
unsigned core_count();
uint64_t usable_memory();

// The processor time that a thread has used, by default the calling one.
Duration thread_time(clockid_t clock = CLOCK_THREAD_CPUTIME_ID);

// False if `stop` cut the sleep short.
bool sleep_for(Duration duration, const std::stop_token& stop);

// A thread that calls `step` every `period` until it is destroyed. A step that throws is logged under `name`.
std::jthread run_periodically(std::string name, Duration period,
                              std::function<void(const std::stop_token&)> step);

// Runs tasks on up to `most` threads, which start when needed and end when long idle. Tasks beyond
// that wait in order. The destructor finishes all tasks.
class ThreadPool {
 public:
  explicit ThreadPool(unsigned most) : most_(most) {}
  ~ThreadPool();

  // `task` must not throw.
  void post(std::move_only_function<void()> task);

  // For a task of this pool, once: another thread takes the place of its own, which ends with the task.
  void leave();

  template <class Task>
  auto submit(Task task) {
    std::packaged_task<std::invoke_result_t<Task>()> packaged(std::move(task));
    auto future = packaged.get_future();
    post(std::move(packaged));
    return future;
  }

 private:
  void find_thread();
  void work(std::list<std::jthread>::iterator self);

  const unsigned most_;
  std::mutex mutex_;
  std::condition_variable emptied_;
  std::deque<std::move_only_function<void()>> tasks_;
  std::list<std::jthread> threads_;
  std::list<std::jthread> ended_;
  std::vector<std::condition_variable*> idle_;  // One for each idle thread, the longest idle first.
  size_t woken_ = 0;                            // Threads that were taken from `idle_`, and have not run yet.
  size_t leaving_ = 0;                          // Those of `threads_` that no longer count.
  bool starting_ = false;                       // A new thread has not run yet.
  bool closing_ = false;
};

}  // namespace corrow
