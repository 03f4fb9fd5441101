#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <unordered_map>

#include "worker/slice_call.h"

namespace corrow {

// A gateway's account of one search: the slices that are still open and the finished rows that wait their
// turn, in result order. A slice leaves it only by settle(), which demands that the reply account for all of
// it. So each pair is counted exactly once, whatever is retried or hedged.
//
// Most slices are done at their first call and leave nothing behind. So all that go to one node may be one
// entry, a bundle, which stands at the place of its first.
class Ledger {
 public:
  struct Entry {
    Slice slice;
    uint64_t origin = 0;  // The end of the first slice that it lies in.

    // While it is open.
    std::vector<Slice> bundle;               // If it is one: `slice` and the later ones.
    absl::InlinedVector<uint32_t, 3> calls;  // Those that work on it now.
    absl::InlinedVector<NodeId, 3> tried;    // The nodes that have failed it.
    bool again = false;                      // Another call for it would repeat one.

    // Once it is finished, with at least one row.
    std::shared_ptr<const Table> table;
    size_t first = 0;
    size_t rows = 0;
    size_t bytes = 0;

    std::span<const Slice> slices() const { return bundle.empty() ? std::span(&slice, 1) : bundle; }
  };
  // An open entry. Valid until it is settled.
  struct Part {
    std::map<Cursor, Entry>::iterator at;

    Entry* operator->() const { return &at->second; }
    Part& operator++() { return ++at, *this; }
    bool operator==(const Part&) const = default;
  };

  // The cursor ends at `last_row`. `guess` stands for the density until some is seen.
  explicit Ledger(uint64_t last_row, double guess = 0) : last_row_(last_row), guess_(guess) {}

  // These come first, for disjoint slices. Those of a bundle are in order.
  Part open(const Slice& slice) { return insert({.slice = slice, .origin = slice.end}); }
  Part open_bundle(std::vector<Slice> slices);

  Part begin() { return {entries_.begin()}; }

  // A part for each of its slices, in order. The first is `part` itself.
  std::vector<Part> unbundle(Part part);
  // Leaves the part its first `rows` rows, and returns the rest.
  Part split(Part part, uint64_t rows);

  // Takes the reply to a call for these parts, in order. Returns the spans that are still to do.
  std::vector<Part> settle(std::span<const Part> asked, SliceReply reply);

  // Bytes of finished rows that have not been taken.
  size_t held_bytes() const { return held_bytes_; }
  // Result bytes for each row of the snapshot, as last seen near this part, or anywhere.
  double density(Part part) const;
  double density() const;

  // Whether take() would return rows.
  bool has_rows() const { return !entries_.empty() && entries_.begin()->second.table; }
  // The next rows of the result, about `bytes` at most.
  Table take(const Schema& schema, size_t bytes);
  // Every pair before it has been taken, and none after it.
  Cursor cursor() const { return entries_.empty() ? Cursor{last_row_, 0} : entries_.begin()->first; }

  // The prompt rows of all that is finished.
  uint64_t rows_done() const { return rows_seen_; }
  bool complete() const { return entries_.empty(); }
  const Tally& tally() const { return tally_; }

 private:
  Part insert(Entry entry);

  const uint64_t last_row_;
  const double guess_;
  std::map<Cursor, Entry> entries_;
  std::unordered_map<uint64_t, double> density_;  // By origin.
  size_t bytes_seen_ = 0;
  uint64_t rows_seen_ = 0;
  size_t held_bytes_ = 0;
  Tally tally_;
};

}  // namespace corrow
