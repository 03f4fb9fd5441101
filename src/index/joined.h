#pragma once

#include <map>
#include <set>

#include "index/row_source.h"
#include "index/segment_cache.h"

namespace corrow {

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

  // Whether a column of nullable() has been added to any event of the run.
  virtual bool covers(const Timeline::Run& run, const std::string& column) const = 0;

  // Its columns are numbered as in the run's schema. Those of nullable() are NaN or 0 where they are null,
  // and their number plus the schema's size gives a byte for each row: 0 for null. It keeps references to
  // `run` and `cache`, and must not outlive this.
  virtual std::unique_ptr<RowSource> rows(const Timeline::Run& run, const SegmentInfo& segment,
                                          std::unique_ptr<RowSource> stored, SegmentCache& cache) const = 0;
};

}  // namespace corrow
