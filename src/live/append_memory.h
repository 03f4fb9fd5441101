#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>

namespace corrow::dataset {

// The memory for all of a node's appends. A batch's size shows only as it arrives, so batches that waited for
// more could wait for each other: they are refused instead. But one that is early, and so can't commit before
// another has, yields its memory to those that are not. Safe to use from many threads.
class AppendMemory {
 public:
  // `on_wanted` is called, without any lock, when early batches are to yield.
  AppendMemory(size_t bytes, std::function<void()> on_wanted)
      : total_(bytes), on_wanted_(std::move(on_wanted)) {}

  // What one batch holds.
  class Share {
   public:
    explicit Share(AppendMemory& memory) : memory_(memory) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share();

    // Throws kRetry if other batches leave no room, and kInput if it would not fit even alone.
    void grow(size_t bytes, bool early);

   private:
    void hold(size_t bytes, bool early);

    AppendMemory& memory_;
    size_t held_ = 0;
    bool early_ = false;
  };

  // For an early batch. Throws kRetry if another waits for its memory.
  void yield_if_wanted() const;

 private:
  [[noreturn]] void refuse() const;

  const size_t total_;
  const std::function<void()> on_wanted_;
  std::mutex mutex_;
  std::condition_variable changed_;
  size_t used_ = 0;
  size_t used_early_ = 0;
  std::atomic<int> waiting_ = 0;
};

}  // namespace corrow::dataset
