#include "live/append_memory.h"

#include <utility>

#include "base/error.h"

namespace corrow::dataset {

AppendMemory::Share::~Share() {
  std::lock_guard lock(memory_.mutex_);
  memory_.used_ -= held_;
}

void AppendMemory::Share::grow(size_t bytes) {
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
  std::lock_guard lock(memory_.mutex_);
  if (memory_.used_ + bytes + headroom > total) {
    // At once, or the batch that it competes with would be refused too.
    memory_.used_ -= std::exchange(held_, 0);
    fail(Fault::kRetry, "other batches fill the {} MiB that this node has for appends ('append_bytes')",
         total >> 20);
  }
  memory_.used_ += bytes;
  held_ += bytes;
}

}  // namespace corrow::dataset
