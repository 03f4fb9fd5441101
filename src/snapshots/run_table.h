#pragma once

#include <limits>
#include <map>
#include <mutex>

#include "base/shared_list.h"
#include "snapshots/agreed_time.h"
#include "snapshots/records.h"

namespace corrow::dataset {

inline constexpr Nanos kNoWatermark = std::numeric_limits<Nanos>::min();

// Which version of each run a dataset holds after some number of changes.
struct RunTable {
  struct Entry {
    VersionId id;
    uint32_t version = 0;
    uint32_t versions = 0;  // The highest version so far; more than `version` after a revert.
    uint64_t changed = 0;   // The revision that made this entry.
    Interval span;          // Holds its events and its recorded time. Unset for the live run.
  };

  uint64_t revision = 0;           // 0: the dataset does not exist.
  uint64_t secret = 0;             // Of the last change, so it tells this history from any other.
  Nanos watermark = kNoWatermark;  // Leaving out the live run.
  SharedList<Entry> closed;        // By run number.
  std::optional<Entry> live;
  // The last change that made other snapshots, and its secret. Their ids outlast one that only takes away a
  // tag or old data.
  uint64_t shown_revision = 0;
  uint64_t shown_secret = 0;
  uint64_t last_removal = 0;     // The last change that took anything away.
  bool is_deleted = false;       // The whole dataset is, until its next run.
  std::vector<std::string> key;  // The columns that were last declared to tell events of one time apart.
  bool is_published = false;     // Its runs are the versions of a published name.
  uint32_t last_published = 0;   // The highest number that one has ever had.
  uint64_t origin = 0;           // Of the last import's changes, or 0 if there are none.
  uint64_t last_switch = 0;      // The change that ended the last import, or 0.
  // While an import is unfinished there are two tables. That of all changes names the one from before the
  // import's. The latest table is the one for readers, and names that of all changes.
  std::shared_ptr<const RunTable> seen;
  std::shared_ptr<const RunTable> staged;

  const RunTable& with_unseen() const { return staged ? *staged : *this; }
  bool exists() const { return revision > 0 && !is_deleted; }

  // Null unless the run is closed.
  const Entry* find(uint32_t run) const;
  bool is_live(uint32_t run) const { return live && live->id.run == run; }
};

// Replays the changes of datasets, and keeps each one's latest table. Safe to use from many threads.
class RunTables {
 public:
  std::shared_ptr<const RunTable> latest(const CatalogView& view, const std::string& dataset);
  // The transaction commits only if this is still the latest table.
  std::shared_ptr<const RunTable> latest(Transaction& transaction, const std::string& dataset);
  // A table that has `runs` as they were at `revision`: the latest, unless one of them has changed since.
  std::shared_ptr<const RunTable> holding(const CatalogView& view, const std::string& dataset,
                                          uint64_t revision, std::span<const uint32_t> runs);

 private:
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const RunTable>> newest_;
};

// Whether the table is of the history that `view` holds. One from before a restore may not be.
bool is_of_history(const CatalogView& view, const std::string& dataset, const RunTable& table);
// False if it leaves the run table as it was.
inline bool changes_table(const pb::Change& change) {
  return !change.runs().empty() || change.removal().all() || change.imported().makes_snapshot();
}
// Whether readers have the table of all changes after it.
inline bool is_shown(const pb::Change& change) {
  return changes_table(change) && !change.imported().is_unseen();
}

// The view must have it.
std::shared_ptr<const pb::Change> change_at(const CatalogView& view, const std::string& dataset,
                                            uint64_t revision);

// What the switch of the last import said, or nothing. It lasts as long as the view.
const pb::Imported& last_import(const CatalogView& view, const std::string& dataset, const RunTable& table);

// The table after the changes that follow `from`, up to `revision`. The view must have them.
RunTable replay(const CatalogView& view, const std::string& dataset, const RunTable& from, uint64_t revision);
// That table as readers have it: without what an unfinished import has changed.
RunTable for_readers(RunTable table);

// Of all that have ever had a change, and of published names too. In order.
std::vector<std::string> dataset_names(const CatalogView& view);

// 0 if there is no such dataset.
uint64_t latest_revision(const CatalogView& view, const std::string& dataset);

// The dataset's revision when the catalog had the revision `then`.
uint64_t revision_at(const CatalogView& view, const std::string& dataset, Kv::Revision then);

// For each closed run, every change that made one of its versions current, oldest first. A deletion ends a
// run's history.
using History = std::map<uint32_t, std::vector<pb::Change::Run>>;
History read_history(const CatalogView& view, const std::string& dataset, uint64_t revision);

// Without a span the run is live. Version 0 takes it out of the table.
pb::Change::Run run_change(VersionId id, uint32_t version, std::optional<Interval> span);

// That of one of its runs, if the dataset is a friend.
std::optional<pb::Version::Addition> an_addition_in(const CatalogView& view, const RunTable& table);
// Throws kInput if it is one, or a published name, since neither takes events.
void refuse_friend(const CatalogView& view, const RunTable& table);

// Throws kConflict if the closed runs `runs` would overlap other runs, or come after the live run.
void check_placement(Transaction& transaction, const RunTable& table, std::span<const pb::Change::Run> runs);

// Makes the revision that follows `table`. A `watermark` takes the table's back. A change of the runs also
// undoes an unfinished import's.
void put_change(Transaction& transaction, const std::string& dataset, const RunTable& table,
                const AgreedTime& time, std::span<const pb::Change::Run> runs,
                std::optional<Nanos> watermark = std::nullopt);
// The same for a change that takes something away.
void put_removal(Transaction& transaction, const std::string& dataset, const RunTable& table,
                 const AgreedTime& time, pb::Removal removal, std::span<const pb::Change::Run> runs = {});
// The same for an addition to a friend, which leaves the runs of `repeat` as they were.
void put_repeat(Transaction& transaction, const std::string& dataset, const RunTable& table,
                const AgreedTime& time, pb::Change::Repeat repeat, std::span<const pb::Change::Run> runs);
// The same for a load that declares the dataset's key. It may have no runs.
void put_key(Transaction& transaction, const std::string& dataset, const RunTable& table,
             const AgreedTime& time, std::span<const std::string> key, std::span<const pb::Change::Run> runs);
// The same for any change.
void put_new_change(Transaction& transaction, const std::string& dataset, const RunTable& table,
                    const AgreedTime& time, pb::Change change, std::span<const pb::Change::Run> runs);
// The same for a change that has its secret. `revision` follows the latest.
void put_change(Transaction& transaction, const std::string& dataset, uint64_t revision, pb::Change change);

// Names the author of the change that the transaction has just put, if it has put one after `table`.
void sign_change(Transaction& transaction, const std::string& dataset, const RunTable& table,
                 const pb::Author& author);
// Keeps the transaction from committing beside a change of that dataset that has not seen it.
void write_head(Transaction& transaction, const std::string& dataset);

}  // namespace corrow::dataset
