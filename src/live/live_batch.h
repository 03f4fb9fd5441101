#pragma once

#include "live/append_memory.h"
#include "live/live_run.h"
#include "writing/present.h"

namespace corrow::dataset {

// One upload to the live run, whole and in event order.
struct LiveBatch {
  // Throws kInput if the request or the events break a rule that needs no knowledge of the run.
  // It holds its share of `memory` for as long as it lives.
  // `is_early` says whether the run has yet to reach its `after`.
  using IsEarly = std::function<bool(const LiveBatch&)>;
  LiveBatch(const Json& request, const Upload& upload, AppendMemory& memory, const IsEarly& is_early);

  // The earliest time that the batch says anything about.
  Nanos start() const;
  size_t rows_before(Nanos time) const;
  // Rows [first, first + count) in the columns of the run `version`, with addresses yet to be filled in.
  Table rows_to_store(const pb::Version& version, size_t first, size_t count) const;
  // The same for all rows from that run's watermark on.
  Table new_rows(const pb::Version& version) const;

  LiveWriter who;
  Nanos until;
  std::optional<Nanos> since;
  std::optional<Nanos> left_out;  // The end of a batch that has failed, and may be wrong.
  std::optional<Nanos> after;     // The `until` of the batch before, if the writer gave it.
  Present present;

  Table events;  // Without addresses. It has no columns if it has no rows.
  std::vector<std::optional<std::string_view>> records;  // One for each row, or none at all.

 private:
  void receive(const Json& request, const Upload& upload, const IsEarly& is_early);
  void sort();

  AppendMemory::Share memory_;
  std::vector<std::shared_ptr<const void>> owners_;
};

}  // namespace corrow::dataset
