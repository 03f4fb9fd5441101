#include "live/append_memory.h"

#include "base/error.h"
#include "base/types.h"

namespace corrow::dataset {
namespace {

// An early batch yields only between its pieces, and its client may be slow.
constexpr Duration kLongestWaitForYield = 5s;

}  // namespace

void AppendMemory::refuse() const {
  fail(Fault::kRetry, "other batches fill the {} MiB that this node has for appends ('append_bytes')",
       total_ >> 20);
}

void AppendMemory::yield_if_wanted() const {
  if (waiting_ > 0) refuse();
}

AppendMemory::Share::~Share() {
  std::lock_guard lock(memory_.mutex_);
  hold(0, false);
}

void AppendMemory::Share::hold(size_t bytes, bool early) {
  memory_.used_ += bytes - held_;
  memory_.used_early_ += (early ? bytes : 0) - (early_ ? held_ : 0);
  held_ = bytes;
  early_ = early;
  memory_.changed_.notify_all();
}

void AppendMemory::Share::grow(size_t bytes, bool early) {
  // No batch leaves less free than an eighth of what it holds. So large ones can't crowd out a detector's.
  const size_t headroom = (held_ + bytes) / 8;
  const size_t total = memory_.total_;
  if (held_ + bytes + headroom > total) {
    fail(
        Fault::kInput,
        "the batch needs more memory than the {} MiB that a node has for appends; append it in shorter steps "
        "of time, or raise the setting 'append_bytes'",
        total >> 20);
  }
  const auto fits = [&] { return memory_.used_ + bytes + headroom <= total; };
  const auto could_fit = [&] { return memory_.used_ - memory_.used_early_ + bytes + headroom <= total; };
  std::unique_lock lock(memory_.mutex_);
  hold(held_, early);
  if (!early && !fits() && could_fit()) {
    ++memory_.waiting_;
    lock.unlock();
    memory_.on_wanted_();
    lock.lock();
    memory_.changed_.wait_for(lock, kLongestWaitForYield, [&] { return fits() || !could_fit(); });
    --memory_.waiting_;
  }
  if (!fits() || (early && memory_.waiting_ > 0)) {
    hold(0, false);  // At once, or the batch that it competes with would be refused too.
    memory_.refuse();
  }
  hold(held_ + bytes, early);
}

}  // namespace corrow::dataset
