#pragma once

#include "recovery/evidence.h"
#include "snapshots/context.h"

namespace corrow::dataset {

// One version of a run, with all its recorded intervals.
struct RunState {
  VersionId id;
  pb::Version version;
  std::vector<pb::Segment> segments;
};

// Hears often what a recovery is doing, for a person to read. It may throw to end the try.
using Progress = std::function<void(const std::string&)>;

// Writes to the catalog for one try of a recovery. After each of its commits the catalog is as sound as a
// later backup would be, so a try may end anywhere.
class Reinstatement {
 public:
  // `check_turn` begins every commit, and throws kRetry once this try may write no more.
  Reinstatement(Context& context, const cluster::Salvage& salvage, const cluster::Findings& findings,
                cluster::Salvage::Precondition check_turn, Progress progress)
      : context_(context),
        salvage_(salvage),
        findings_(findings),
        check_turn_(std::move(check_turn)),
        progress_(std::move(progress)) {}

  void transact(const std::function<void(Transaction&)>& body) const;

  // Makes the segments readable.
  void adopt(const std::set<ObjectId>& objects) const;

  // Adopts the packs of the segments that an earlier try or recovery could not find, and that this one has.
  void read_unread();

  // For after a recovery, while writes go on. Each segment that the catalog had by `listed_from`, and that
  // was not found, is written anew if a merged or converted one has its rows.
  void replace_lost_segments(Kv::Revision listed_from);

  // Saves the versions, with the objects that they need. Each has at least the rows that the catalog has of
  // it.
  void put_runs(const std::string& dataset, std::span<const RunState> runs);

  // Their runs are saved, and they follow the dataset's latest change.
  void put_steps(const std::string& dataset, std::span<const pb::Note::Step* const> steps) const;

  // Releases the notes that the backup has and the disks have not. Every change then needs a new one.
  void forget_lost_notes(const std::set<std::string>& datasets) const;

 private:
  using Contents = std::map<VersionId, std::vector<SegmentInfo>>;
  struct Part;

  void put_parts(const std::string& dataset, std::span<const Part> parts);
  void adopt_contents(const Contents& contents);
  void drop_notes(VersionId id) const;

  Context& context_;
  const cluster::Salvage& salvage_;
  const cluster::Findings& findings_;
  const cluster::Salvage::Precondition check_turn_;
  const Progress progress_;
  size_t segments_read_ = 0;
};

}  // namespace corrow::dataset
