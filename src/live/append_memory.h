#pragma once

#include <cstddef>
#include <mutex>

namespace corrow::dataset {

// The memory for all of a node's appends. A batch's size shows only as it arrives, so batches that waited for
// more could wait for each other: they are refused instead. Safe to use from many threads.
class AppendMemory {
 public:
  explicit AppendMemory(size_t bytes) : total_(bytes) {}

  // What one batch holds.
  class Share {
   public:
    explicit Share(AppendMemory& memory) : memory_(memory) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share();

    // Throws kRetry if other batches leave no room, and kInput if it would not fit even alone.
    void grow(size_t bytes);

   private:
    AppendMemory& memory_;
    size_t held_ = 0;
  };

 private:
  const size_t total_;
  std::mutex mutex_;
  size_t used_ = 0;
};

}  // namespace corrow::dataset
