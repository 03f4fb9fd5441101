#pragma once

#include "load/inheritance.h"
#include "load/load_memory.h"
#include "load/merge.h"
#include "load/staging.h"
#include "load/unique_numbers.h"
#include "snapshots/events.h"
#include "writing/row_buffer.h"
#include "writing/task_window.h"

namespace corrow::dataset {

// Stores one run's rows, which may arrive in any order, as segments in event order, in bounded memory.
//
// It sorts a buffer of rows at a time, and stores it as a sequence. If each sequence follows the one before,
// they are the run. Otherwise they are merged into new ones at the end.
class RunWriter {
 public:
  struct Sink {
    Context& context;
    Staging& staging;
    bool is_dry_run;  // It stores only the rows that must be merged to inherit.
    UniqueNumbers& numbers;
    ThreadPool& pool;
    TaskWindow& window;  // Its results must be drained or dropped while the writer lives.
    LoadMemory& memory;
    Encoder* encoder = nullptr;
  };

  // Each event is compared with the first of the versions `inherited` that has it.
  RunWriter(Sink sink, std::vector<Ancestor> inherited, Inheritance::Rule rule)
      : sink_(sink), inherited_(std::move(inherited)) {
    if (!inherited_.empty()) inheritance_.emplace(sink.context.reader, inherited_, std::move(rule));
  }

  // `events` has rows, in event order. This and the next throw kInput for an event that comes twice in one
  // buffer. The sink's `numbers` find the others. `saved` is for Inheritance.
  void add(Table events, const HeldRecords& records = {}, Table saved = {});
  // Frees the buffer.
  void flush();
  // Call once, after flush(). Returns the run's segments.
  std::vector<SegmentInfo> finish();

  size_t buffered_bytes() const { return buffer_.bytes() + records_.bytes(); }
  // These are valid after finish(). The second is nullopt if there is no version to inherit from.
  uint64_t raw_digest() const { return raw_digest_; }
  uint64_t raw_bytes() const { return raw_bytes_; }
  std::optional<Inherited> inherited() const { return inheritance_.transform(&Inheritance::result); }

 private:
  bool parks() const { return scattered_ && inheritance_; }
  bool has_prints() const;
  void cut(size_t rows);
  void inherit(Table& rows);
  void inherit_merged(Table& rows);
  void store(Table rows, std::shared_ptr<const HeldRecords> records);
  void store_large(Table rows, std::shared_ptr<const HeldRecords> records);
  template <class Store>
  void submit(Store store);

  Sink sink_;
  std::vector<Ancestor> inherited_;
  std::optional<Inheritance> inheritance_;
  RowBuffer buffer_;
  Schema saved_;  // The upload's saved times and prints. They are the last columns of the buffer.
  size_t row_bytes_ = 0;
  HeldRecords records_;  // Of rows in the buffer.
  std::vector<Sequence> sequences_;
  std::optional<EventKey> last_;  // Of the last sequence.
  bool scattered_ = false;        // Some sequence does not follow the one before.
  bool merging_ = false;          // The rows come by for the second time.
  uint64_t raw_digest_ = 0;
  uint64_t raw_bytes_ = 0;
};

}  // namespace corrow::dataset
