#include "net/port_memory.h"

#include <utility>

#include "base/error.h"
#include "base/types.h"

namespace corrow {
namespace {

constexpr size_t kSmall = 1 << 20;
constexpr Duration kLongestWait = 5s;

}  // namespace

size_t PortMemory::excess() {
  const std::lock_guard lock(mutex_);
  return used_ - std::min(used_, total_);
}

PortMemory::Share::~Share() { shrink_to(0); }

void PortMemory::Share::shrink_to(size_t bytes) {
  bytes_ = std::min(bytes_, bytes);
  if (counted_ <= bytes) return;
  const std::lock_guard lock(memory_.mutex_);
  memory_.used_ -= std::exchange(counted_, bytes) - bytes;
  memory_.freed_.notify_all();
}

void PortMemory::Share::grow(size_t bytes) {
  bytes_ += bytes;
  if (bytes_ <= std::max(counted_, kSmall)) return;
  const size_t more = bytes_ + kSmall - counted_;
  std::unique_lock lock(memory_.mutex_);
  const auto fits = [&] { return memory_.used_ == counted_ || memory_.used_ + more <= memory_.total_; };
  if (!memory_.freed_.wait_for(lock, kLongestWait, fits))
    fail(Fault::kRetry, "this node is busy with other large requests and batches");
  memory_.used_ += more;
  counted_ += more;
}

}  // namespace corrow
