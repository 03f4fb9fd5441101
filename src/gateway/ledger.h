#pragma once

#include <absl/container/inlined_vector.h>

#include <list>

#include "worker/slice_call.h"

namespace corrow {

// A gateway's account of one search: the slices that are still open and the finished rows that wait their
// turn, in one list in result order. A slice leaves it only by settle(), which demands spans that tile the
// slice. So each pair is counted exactly once, whatever is retried or hedged.
class Ledger {
 public:
  struct Entry {
    Slice slice;
    uint32_t origin = 0;  // Which of the first slices it lies in.

    // While it is open.
    absl::InlinedVector<uint32_t, 3> calls;  // Those that work on it now.
    absl::InlinedVector<NodeId, 3> tried;    // The nodes that have failed it.

    // Once it is finished, with at least one row.
    std::shared_ptr<const Table> table;
    size_t first = 0;
    size_t rows = 0;
    size_t bytes = 0;
  };
  // An open entry. Valid until it is settled.
  using Part = std::list<Entry>::iterator;

  // The cursor ends at `last_row`. `guess` stands for the density until some is seen.
  Ledger(const std::vector<Slice>& slices, uint64_t last_row, double guess = 0);

  Part begin() { return entries_.begin(); }
  Part end() { return entries_.end(); }

  // Leaves the part its first `rows` rows, and returns the rest.
  Part split(Part part, uint64_t rows);

  // Takes the reply to a call for these parts, in order. Returns the spans that are still to do.
  std::vector<Part> settle(std::span<const Part> asked, SliceReply reply);

  // Bytes of finished rows that have not been taken.
  size_t held_bytes() const { return held_bytes_; }
  // Result bytes for each row of the snapshot, as last seen near this part.
  double density(Part part) const;

  // Whether take() would return rows.
  bool has_rows() const { return !entries_.empty() && entries_.front().table; }
  // The next rows of the result, about `bytes` at most.
  Table take(const Schema& schema, size_t bytes);
  // Every pair before it has been taken, and none after it.
  Cursor cursor() const { return entries_.empty() ? Cursor{last_row_, 0} : entries_.front().slice.from; }

  bool complete() const { return entries_.empty(); }
  const Tally& tally() const { return tally_; }

 private:
  static constexpr double kUnknown = -1;

  const uint64_t last_row_;
  const double guess_;
  std::list<Entry> entries_;
  std::vector<double> density_;  // By origin.
  size_t bytes_seen_ = 0;
  uint64_t rows_seen_ = 0;
  size_t held_bytes_ = 0;
  Tally tally_;
};

}  // namespace corrow
