#pragma once

#include "repair/salvage.h"
#include "snapshots/records.h"

namespace corrow::dataset {

// One try to append, with those of its segments that were found.
struct FoundBatch {
  pb::Note::Batch label;
  std::map<uint64_t, SegmentInfo> segments;  // By their first row in the batch.
  std::string dataset;
  bool whole = false;  // All its segments were found, and its packs may be stored.
};

// What the notes say of one version.
struct RunEvidence {
  std::string dataset;                      // Empty if only a restart or a batch tells of it.
  std::vector<pb::Version> states;          // Each was committed once.
  std::map<Address, pb::Segment> segments;  // Each holds committed rows. By their footers.
  std::map<uint64_t, FoundBatch> batches;   // By their ids.
  std::optional<pb::Version> reached;       // As a memo has it.
};

// A segment that was made from others, by compaction or conversion.
struct Rewritten {
  std::string dataset;
  VersionId id;
  pb::Segment segment;
};
// All that were found, of whichever epoch.
std::vector<Rewritten> rewritten_segments(const cluster::Findings& findings);

// Of that epoch or a later one. With each, the last epoch of its notes.
std::map<uint64_t, uint32_t> volumes_with_notes_from(const cluster::Findings& findings, uint32_t epoch);

// The notes on the disks, sorted by what they are about. It leaves out those of histories that an earlier
// recovery has given up, or that a claim disowns.
struct Evidence {
  // The catalog has taken what it wanted from the notes before `epoch`.
  Evidence(const cluster::Findings& findings, uint32_t epoch);
  Evidence() = default;

  uint32_t last_epoch = 0;  // Of any note or memo, or of the catalog.
  bool is_forked = false;   // Two recoveries have had one epoch, and no claim tells their notes apart.
  uint32_t level = 0;       // The highest of any note or memo.
  std::map<std::string, std::multimap<uint64_t, pb::Note::Step>> steps;  // By dataset and revision.
  std::map<std::string, uint64_t> reached;  // By dataset: the last change that a memo knows to have a note.
  std::map<VersionId, RunEvidence> runs;
  std::vector<pb::Note::NamedTag> tags;                                    // The latest epoch first.
  std::map<std::string, std::vector<pb::Note::Affirmation>> affirmations;  // By dataset.
};

// What the notes that are `wanted` say, for each epoch by itself, whatever a restart has given up. Those that
// a claim disowns are kept apart from the others of their epoch.
std::multimap<uint32_t, Evidence> evidence_by_epoch(
    const cluster::Findings& findings, const std::function<bool(ObjectId, uint32_t epoch)>& wanted);

}  // namespace corrow::dataset
