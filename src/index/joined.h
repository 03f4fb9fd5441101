#pragma once

#include <map>
#include <set>

#include "index/segment_cache.h"

namespace corrow {

// A layer with the columns of a joined timeline, numbered as in the run's schema. Those of a friend are NaN
// or 0 where they are null. For one thread.
class JoinedLayer {
 public:
  virtual ~JoinedLayer() = default;

  // As LayerReader::values(), but null if they must be gathered.
  virtual Lent lend(size_t column, uint32_t first, uint32_t count) = 0;
  virtual void gather(size_t column, std::span<const uint32_t> entries, void* out) = 0;
  // For a friend's column: a byte for each, 0 for null.
  virtual void gather_given(size_t column, std::span<const uint32_t> entries, uint8_t* out) = 0;
};

// The columns that a timeline has beside, or in place of, those that its segments store: see docs/friends.md.
// Its runs' schemas have them all, by the names that the engine uses. Safe to use from many threads.
class Joined {
 public:
  virtual ~Joined() = default;

  // Names the friends' snapshots and the position. After a snapshot's id, it names the timeline to any node.
  virtual const std::string& name() const = 0;
  // Each as DATASET@ID.
  virtual std::vector<std::string> friends() const = 0;
  // The friends' columns. Any event may have null in these.
  virtual const std::set<std::string, std::less<>>& nullable() const = 0;
  // What users call a column.
  virtual std::string shown(const std::string& column) const = 0;

  // Throws kInput if no search may reach the run.
  virtual void admit(uint32_t run) const = 0;
  // Likewise, but also for what only the run's rows show. The first call may read them all.
  virtual void admit_by_rows(uint32_t run) const = 0;
  // Neither has anything to do.
  virtual bool admits_all() const = 0;

  // It keeps references to its arguments, and must not outlive this.
  virtual std::unique_ptr<JoinedLayer> join(const Timeline::Run& run, LayerReader& stored,
                                            SegmentCache& cache) const = 0;
};

}  // namespace corrow
