#pragma once

#include "search/pipeline/scan.h"

// A look whose windows span many blocks would find the same events again for each batch of pairs, on each
// page, and on the node of each segment that it reaches from. So the rare events of such a piece of a segment
// are listed once, by the node that searches that segment, and kept in the caches of those that need them.
namespace corrow {

// The events of a role in a piece of one segment, with the exact values of the role's columns.
class Roster {
 public:
  // `piece` lies in one segment.
  static std::shared_ptr<const Roster> of(Reader& reader, size_t role, RowRange piece);

  Roster(const MemoryCache::Key& key, Bytes encoded) : key_(key), encoded_(std::move(encoded)) {}

  // Nullopt if they are too many to list.
  std::optional<size_t> size() const;
  // Their count, their rows in the segment, and each column.
  const Bytes& encoded() const { return encoded_; }
  size_t bytes() const { return sizeof(Roster) + encoded_.capacity(); }

  // Their batches stay open in the reader, and must be closed before this is destroyed.
  Events open(Reader& reader, size_t role, RowRange piece) const;

 private:
  MemoryCache::Key key_;
  Bytes encoded_;
};

// The pieces of segments that `times` reach, and that are worth a roster for windows of this `length`. They
// ascend, and are mostly the same for any times.
std::vector<RowRange> pieces_to_list(Reader& reader, std::span<const Interval> times, Nanos length);

// Search::roster().
Bytes roster_for_peer(const Plan& plan, const RosterWanted& wanted, const PageLimits& limits,
                      SegmentCache& cache);

}  // namespace corrow
