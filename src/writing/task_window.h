#pragma once

#include <deque>
#include <functional>

#include "base/threads.h"

namespace corrow::dataset {

// Runs one thread's tasks on a pool, a bounded amount at a time, and hands their results back to that thread
// in order. A task's exception comes out of a later submit() or drain().
class TaskWindow {
 public:
  TaskWindow(ThreadPool& pool, size_t most_tasks, size_t most_bytes = SIZE_MAX)
      : pool_(pool), most_tasks_(most_tasks), most_bytes_(most_bytes) {}
  TaskWindow(const TaskWindow&) = delete;
  TaskWindow& operator=(const TaskWindow&) = delete;

  // Waits, since the tasks may refer to the caller's objects.
  ~TaskWindow() {
    for (Running& running : running_) running.done.wait();
  }

  // Runs `work`, which holds `bytes` of memory, and later then(its result).
  template <class Work, class Then>
  void submit(size_t bytes, Work work, Then then) {
    while (!running_.empty() && (running_.size() >= most_tasks_ || bytes_ + bytes > most_bytes_ ||
                                 running_.front().done.wait_for(0s) == std::future_status::ready)) {
      finish_oldest();
    }
    auto task = [work = std::move(work), then = std::move(then)]() mutable -> Continuation {
      // The future keeps its task alive, so the work's memory is freed here.
      Work once = std::move(work);
      return [result = once(), then = std::move(then)]() mutable { then(std::move(result)); };
    };
    running_.push_back({bytes, pool_.submit(std::move(task))});
    bytes_ += bytes;
  }

  void drain() {
    while (!running_.empty()) finish_oldest();
  }

 private:
  using Continuation = std::move_only_function<void()>;
  struct Running {
    size_t bytes;
    std::future<Continuation> done;
  };

  void finish_oldest() {
    Running oldest = std::move(running_.front());
    running_.pop_front();
    bytes_ -= oldest.bytes;
    oldest.done.get()();
  }

  ThreadPool& pool_;
  size_t most_tasks_;
  size_t most_bytes_;
  size_t bytes_ = 0;
  std::deque<Running> running_;
};

}  // namespace corrow::dataset
