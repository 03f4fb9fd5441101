#pragma once

#include "gateway/slice_call.h"

namespace corrow {

// A gateway's account of one search: which slices are still open, and the finished rows that wait their turn.
// A slice leaves it only by settle(), which demands spans that tile the slice. So each pair is counted
// exactly once, whatever is retried or hedged.
class Ledger {
 public:
  struct Part {
    uint64_t end = 0;
    std::vector<uint64_t> calls;  // Those that work on it now.
    std::vector<NodeId> tried;    // The nodes that have failed it or been slow with it.
    std::optional<NodeId> last;   // The node that handed it back unfinished.
  };

  // `last_row` is the number of rows in the snapshot.
  Ledger(const std::vector<Slice>& slices, uint64_t last_row);

  Part& part(Cursor from) { return open_.at(from); }
  // Where the first open part starts.
  Cursor first_open() const { return open_.empty() ? Cursor{last_row_, 0} : open_.begin()->first; }

  // Leaves the open part at `from` its first `rows` rows, and returns the start of the rest.
  Cursor split(Cursor from, uint64_t rows);

  // Takes the reply to a call for these open parts, in order. Returns the spans that are still to do.
  std::vector<Cursor> settle(const std::vector<Cursor>& asked, SliceReply reply, NodeId node);

  // Bytes of finished rows that have not been taken: in all, and between two cursors.
  size_t held_bytes() const { return held_bytes_; }
  size_t held_bytes(Cursor from, Cursor to) const;
  // Result bytes for each row of the snapshot, as last seen near this open part.
  double density(Cursor from) const;

  // Whether take() would return rows.
  bool has_rows() const { return !finished_.empty() && finished_.begin()->first < first_open(); }
  // The next rows of the result, about `bytes` at most.
  Table take(const Schema& schema, size_t bytes);
  // Every pair before it has been taken, and none after it.
  Cursor cursor() const { return has_rows() ? finished_.begin()->first : first_open(); }

  bool complete() const { return open_.empty() && finished_.empty(); }
  const Tally& tally() const { return tally_; }

 private:
  struct Finished {
    std::shared_ptr<const Table> table;
    size_t first = 0;
    size_t rows = 0;
    size_t bytes = 0;
  };

  static constexpr double kUnknown = -1;

  const uint64_t last_row_;
  std::map<Cursor, Part> open_;
  std::map<Cursor, Finished> finished_;  // Only spans with rows.
  std::map<uint64_t, double> density_;   // By the end of each of the first slices.
  size_t bytes_seen_ = 0;
  uint64_t rows_seen_ = 0;
  size_t held_bytes_ = 0;
  Tally tally_;
};

}  // namespace corrow
