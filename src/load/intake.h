#pragma once

#include <list>

#include "load/column_ranges.h"
#include "load/run_writer.h"

namespace corrow::dataset {

// One run of an upload, stored but not yet published.
struct UploadedRun {
  uint32_t number = 0;
  uint64_t rows = 0;
  Interval events{std::numeric_limits<Nanos>::max(), kNoWatermark};  // From the first to just after the last.
  uint64_t fields_digest = 0;
  uint64_t raw_digest = 0;
  uint64_t raw_bytes = 0;
  uint64_t records_digest = 0;
  std::vector<SegmentInfo> segments;
  std::optional<Inherited> inherited;  // If it took its raw records from saved versions.
  std::optional<Inherited> compared;   // If it was compared with those at all.
};

struct Uploaded {
  Schema schema;  // As stored, with the address.
  bool has_raw = false;
  std::vector<UploadedRun> runs;  // In order of time.
};

// What the runs of a reprocessing are compared with.
struct Replaced {
  std::function<std::vector<pb::Change::Run>(uint32_t run)> history;
  std::function<std::set<uint64_t>(VersionId)> alike;
  Inheritance::Rule rule;  // But for what depends on the run.
  bool trusts_numbers = false;
  bool always_inherits = false;  // The upload's own records are only for events that `history` lacks.
};

// Takes the batches of one load through a pipeline. Workers check each batch and store its raw records; the
// calling thread gathers the rows by run; and workers encode and store the segments. Not thread-safe.
class Intake {
 public:
  // A dry run uses `staging` only for scratch. If the upload has no raw records, the runs in `replaced` keep
  // theirs.
  Intake(Context& context, ThreadPool& pool, LoadMemory& memory, Staging& staging, bool dry_run,
         Replaced replaced, Encoder* encoder = nullptr);

  // This and finish() throw kInput if the events break a rule, perhaps those of an earlier batch.
  // `saved` is from derive_with_saved_times().
  void add(Batch batch, Table saved = {});
  Uploaded finish();
  // Stores what it holds in memory, unless that is little. More batches may follow.
  void empty_buffers();

  // Only for a dry run.
  const ColumnRanges& ranges() const { return ranges_; }

 private:
  // A batch that workers have checked. A table for each of its runs might take far more memory.
  struct Prepared {
    Table events;                   // By run, and then in event order.
    std::vector<UploadedRun> runs;  // Their rows in this batch.
    HeldRecords records;
    Table saved;
  };
  struct Run {
    UploadedRun summary;
    RunWriter writer;
    bool inherits;  // Otherwise any saved version is only compared with.
    std::optional<std::list<Run*>::iterator> buffering;
  };

  void join(Batch batch, Table saved);
  void submit_joined();
  void submit(Table table, std::optional<RawColumn> raw, Table saved = {});
  Prepared prepare(Table table, const std::optional<RawColumn>& raw, Table saved, uint64_t first_row) const;
  void gather(Table events, Table saved, const UploadedRun& part, const HeldRecords& records);
  void flush_down_to(size_t bytes);
  Run& run_for(uint32_t number);

  Context& context_;
  ThreadPool& pool_;
  LoadMemory& memory_;
  Staging& scratch_;
  Staging* staging_;  // Null for a dry run.
  UniqueNumbers numbers_;
  Replaced replaced_;
  Encoder* encoder_;
  uint64_t rows_ = 0;
  Schema given_;  // Of the batches as they arrive.
  // Batches with few raw bytes, which wait to share a pack and its commit.
  struct Joined {
    Table table;
    Table saved;
    std::vector<std::optional<std::string_view>> records;
    std::vector<std::shared_ptr<const void>> owners;
    size_t raw_bytes = 0;
  } joined_;
  Uploaded uploaded_;
  ColumnRanges ranges_;
  std::map<uint32_t, Run> runs_;
  std::list<Run*> buffering_;  // Those with rows in memory, the least recently added to first.
  size_t buffered_bytes_ = 0;
  // Last, so that their tasks end first.
  TaskWindow segments_;
  TaskWindow batches_;
};

}  // namespace corrow::dataset
