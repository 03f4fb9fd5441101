#pragma once

#include "recovery/evidence.h"
#include "snapshots/context.h"

namespace corrow::dataset {

// Whether the catalog has the version as it was committed. A write that was under way at the backup may have
// left a draft of its record, and only some of its segments.
bool is_saved(const CatalogView& view, VersionId id);

// nullopt if the catalog has no such version.
std::optional<RunState> saved_state(const CatalogView& view, VersionId id);

// Hears often what a recovery is doing, for a person to read. It may throw to end the try.
using Progress = std::function<void(const std::string&)>;

// Does nothing if the catalog has a change of that number. Its runs are saved.
void put_step(Transaction& transaction, const std::string& dataset, const pb::Note::Step& step);

// A doubt for each of them that the catalog lacks, and has not removed.
std::set<std::string> doubts_about_tags(const CatalogView& view, std::span<const pb::Note::NamedTag> tags);

// The live index objects that are no segments, no part of a load and no maps.
std::set<ObjectId> notes_in(const CatalogView& view);

// Writes to the catalog for one try of a recovery. After each of its commits the catalog is as sound as a
// later backup would be, so a try may end anywhere.
class Reinstatement {
 public:
  using Contents = std::map<VersionId, std::vector<SegmentInfo>>;

  // `check_turn` begins every commit, and throws kRetry once this try may write no more.
  Reinstatement(Context& context, const cluster::Salvage& salvage, const cluster::Findings& findings,
                cluster::Salvage::Precondition check_turn, Progress progress)
      : context_(context),
        salvage_(salvage),
        findings_(findings),
        check_turn_(std::move(check_turn)),
        progress_(std::move(progress)) {}

  void transact(const std::function<void(Transaction&)>& body) const;

  void report(const std::string& text) const { progress_(text); }

  // Makes the segments readable.
  void adopt(const std::set<ObjectId>& objects) const;
  // Their packs too, as those versions'.
  void adopt_contents(const Contents& contents);
  // Just the packs of these.
  void adopt_records(VersionId id, std::span<const Address> records) const;

  // Adopts the packs of the segments that an earlier try or recovery could not find, and that this one has.
  void read_unread();

  // For after a recovery, while writes go on. Each segment that the catalog had by `listed_from`, and that
  // was not found, is written anew if a merged or converted one has its rows. That one is then released,
  // unless its other rows `may_be_wanted`.
  void replace_lost_segments(const Evidence& evidence, Kv::Revision listed_from, bool may_be_wanted);

  // Whether it was found, and can be adopted.
  bool is_usable(ObjectId object) const;
  // Whether the segment and all its packs are usable. A usable segment is adopted.
  bool is_whole(const pb::Segment& segment) const;

  // Saves the versions, with the objects that they need. Each has at least the rows that the catalog has of
  // it.
  void put_runs(const std::string& dataset, std::span<const RunState> runs);

  // Saves a closed copy of a live run, unless it is there. Its objects are committed.
  void put_copy(const std::string& dataset, const RunState& run) const;

  // Saves those whose snapshots the catalog has, and whose names are free.
  void put_tags(std::span<const pb::Note::NamedTag> tags) const;

  // Saves just the records of versions whose objects are freed.
  void put_freed(const std::map<VersionId, pb::Version>& versions) const;
  // Their runs are saved, and they follow the dataset's latest change. But a live run whose objects are freed
  // comes with the step that opens or closes it: `freed_live` has its record for that revision.
  void put_steps(const std::string& dataset, std::span<const pb::Note::Step* const> steps,
                 const std::multimap<uint64_t, RunState>& freed_live) const;

  // Every change of these datasets then needs a new note.
  void owe_all_notes(const std::set<std::string>& datasets) const;
  // Writes the notes that they need.
  void note_all(const std::set<std::string>& datasets) const;

  // Those of the catalog's notes that the disks have not no longer count as committed, and every change needs
  // a new one. Some may be segments of late writes, which can be adopted again when their disks return.
  void forget_lost_notes(std::set<ObjectId> notes, const std::set<std::string>& datasets) const;

 private:
  struct Part;

  void adopt_packs(const std::map<VersionId, std::set<ObjectId>>& packs) const;
  void put_parts(const std::string& dataset, std::span<const Part> parts);
  void drop_notes(VersionId id) const;

  Context& context_;
  const cluster::Salvage& salvage_;
  const cluster::Findings& findings_;
  const cluster::Salvage::Precondition check_turn_;
  const Progress progress_;
  size_t segments_read_ = 0;
};

}  // namespace corrow::dataset
