#pragma once

#include <condition_variable>
#include <mutex>

namespace corrow {

// Bounds what clients' messages take between their arrival and the operation, which has a budget of its own,
// or what answers take until they are sent. Safe to use from many threads.
class PortMemory {
 public:
  explicit PortMemory(size_t bytes) : total_(bytes) {}

  size_t total() const { return total_; }

  // How far a message that is let in alone has gone beyond the bound.
  size_t excess();

  // What one message takes. A small one is not counted, so large ones never keep it out.
  class Share {
   public:
    explicit Share(PortMemory& memory) : memory_(memory) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share();

    // Call it before allocating. Throws kRetry if other messages leave no room for some seconds.
    void grow(size_t bytes);
    void shrink_to(size_t bytes);
    size_t bytes() const { return bytes_; }

   private:
    PortMemory& memory_;
    size_t bytes_ = 0;
    size_t counted_ = 0;  // Ahead of `bytes_`, so that small steps seldom take the lock.
  };

 private:
  const size_t total_;
  std::mutex mutex_;
  std::condition_variable freed_;
  size_t used_ = 0;
};

}  // namespace corrow
