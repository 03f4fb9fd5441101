#pragma once

#include "repair/salvage.h"
#include "snapshots/records.h"

namespace corrow::dataset {

inline VersionId id_of(const pb::Change::Run& entry) { return {entry.write(), entry.run()}; }

// One version of a run, with all its recorded intervals.
struct RunState {
  VersionId id;
  pb::Version version;
  std::vector<pb::Segment> segments;
};

// One try to append, with those of its segments that were found.
struct FoundBatch {
  pb::Note::Batch label;
  std::map<uint64_t, SegmentInfo> segments;  // By their first row in the batch.
  bool whole = false;                        // Not refused, with all its segments, and maybe its packs.
  bool lacks_copies = false;                 // Fewer were found than a commit waits for.
};

// What one era's notes say of one version.
struct RunEvidence {
  // `states`, `reached`, and those that the batches saw. The last two kinds lack their paged intervals.
  std::vector<const pb::Version*> committed() const;
  // Of those; null if there is none.
  const pb::Version* furthest() const;
  // The live run before its first batch, with the earliest writer that is known.
  pb::Version as_opened() const;
  // False if the entry closes a live run, and may mean other batches than `state` has.
  bool may_be_named(const pb::Version& state, const pb::Change::Run& entry) const;

  std::string dataset;                     // Empty if only a restart or a memo tells of it.
  std::vector<pb::Version> states;         // Each was committed once.
  std::map<uint64_t, FoundBatch> batches;  // By their ids.
  std::optional<pb::Version> reached;      // As a memo has it.
};

// The history that the catalog had from one recovery to the next, as far as the disks show it. Of earlier
// eras it has only the changes that it names, and their runs.
struct Era {
  struct Dataset {
    std::multimap<uint64_t, pb::Note::Step> steps;  // By revision.
    std::map<uint64_t, uint64_t> named;  // The secrets of changes that it had, by revision; 0 if not known.
    std::optional<uint64_t> reached;     // The last change that a memo knows to have a note.
  };
  // Empty if it has none.
  const Dataset& dataset(const std::string& name) const;
  const RunEvidence& run(VersionId id) const;

  uint32_t epoch = 0;
  // False if its recovery may have stopped among its first notes. No write was acknowledged in it then.
  bool has_begun = false;
  uint64_t other_changes = 0;  // By a memo: the noted changes of the datasets that have no `reached`.
  std::set<uint64_t>
      restarts;  // Several if two recoveries had this epoch, and no claim tells their notes apart.
  std::map<std::string, Dataset> datasets;
  std::map<VersionId, RunEvidence> runs;
  std::vector<pb::Note::NamedTag> tags;
};

// The notes and memos on the disks, sorted by what they are about.
struct Evidence {
  using Filter = std::function<bool(ObjectId note, uint32_t epoch)>;

  // The eras have only what is `wanted`.
  explicit Evidence(
      const cluster::Findings& findings, const Filter& wanted = [](ObjectId, uint32_t) { return true; });

  // The era that a recovery replays: the latest that has begun. Null if the disks show none at all.
  const Era* latest() const;

  // Those that any era has noted for the history of `state`, by their first rows.
  std::vector<pb::Segment> segments_for(VersionId id, const pb::Version& state) const;

  uint32_t level = 0;     // The highest of any note or memo.
  std::vector<Era> eras;  // The latest first.
  // By dataset: each segment that compaction or conversion has made from others, as a run with just that one.
  std::multimap<std::string, RunState> rewritten;
  std::multimap<VersionId, RunState> noted;
};

// Of that epoch or a later one. With each, the last epoch of its notes.
std::map<uint64_t, uint32_t> volumes_with_notes_from(const cluster::Findings& findings, uint32_t epoch);

}  // namespace corrow::dataset
