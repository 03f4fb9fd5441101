#pragma once

#include "recovery/reinstatement.h"

namespace corrow::dataset {

// What only its rows can tell of a batch. All that it reads stays in the catalog, whatever becomes of the
// batch: a later try may want it, and its addresses may have been given out. The arguments outlive it.
class BatchChecks {
 public:
  BatchChecks(Context& context, const cluster::Findings& findings, const Reinstatement& catalog)
      : context_(context), findings_(findings), catalog_(catalog) {}

  // A batch that is stored ahead of its turn may then have been refused for its numbers.
  bool has_new_numbers(const RunState& run, const FoundBatch& batch) const;
  // Whether it has the fields of those adopted segments, and none of their numbers.
  bool goes_with(std::span<const SegmentInfo> segments, const FoundBatch& batch) const;

  // As Holds in last_batches.h.
  bool holds(const FoundBatch& longer, const FoundBatch& shorter) const;

 private:
  Table rows_of(const FoundBatch& batch) const;
  bool has_other_numbers(const Table& rows, std::span<const SegmentInfo> segments) const;
  Bytes read_records(std::span<const Address> addresses) const;

  Context& context_;
  const cluster::Findings& findings_;
  const Reinstatement& catalog_;
};

}  // namespace corrow::dataset
