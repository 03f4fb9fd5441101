#pragma once

#include "search/outputs/output.h"

namespace corrow {

// In a crowd a page works this many times as long as it took to get going, since the next must start anew.
inline constexpr int kWorkPerLoad = 2;

// A page in the making: how far it is, when it must end, and how many pairs to take on at a time.
// The cursor only moves forward, and the page holds exactly the pairs that it has passed.
class Pager {
 public:
  static constexpr size_t kLargestBatch = 1 << 16;

  // The arguments outlive this.
  Pager(const Slice& slice, const PageLimits& limits, Reader& reader, const Output& output);

  // Whether the page should end at the cursor.
  bool full() const;
  size_t most_bytes() const { return limits_.bytes; }

  // Pairs are judged in batches. A page starts with a small one, since a pair may cost anything from a
  // nanosecond up, and sizes the next by the time that took.
  size_t batch() const { return batch_; }
  size_t largest_batch() const { return largest_batch_; }
  void begin_batch() { shared_before_ = reader_.shared_work; }
  // After a batch that left more to do.
  void pace(Clock::time_point began);
  // Unless the page was out of time from the start.
  void work_on_for(Duration least);

  Cursor cursor;
  Page page;

 private:
  const Cursor from_;
  PageLimits limits_;
  Reader& reader_;
  const Output& output_;
  size_t largest_batch_;
  size_t batch_;
  const Clock::time_point started_ = Clock::now();
  Duration shared_before_{};  // The reader's shared work before the last batch.
  bool got_going_ = false;
};

}  // namespace corrow
