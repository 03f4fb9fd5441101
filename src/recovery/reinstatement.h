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

// Writes to the catalog for one try of a recovery. After each of its commits the catalog is as sound as a
// later backup would be, so a try may end anywhere. Every step throws kRetry once another try has begun.
class Reinstatement {
 public:
  // `recoverer` is the number that the catalog has for this try's process.
  Reinstatement(Context& context, const cluster::Salvage& salvage, const cluster::Findings& findings,
                uint64_t recoverer)
      : context_(context), salvage_(salvage), findings_(findings), recoverer_(recoverer) {}

  void check_turn(Transaction& transaction) const;
  void transact(const std::function<void(Transaction&)>& body) const;

  // Makes the segments readable.
  void adopt(const std::set<ObjectId>& objects) const;

  // Saves the version, with the objects that it needs. It has at least the rows that the catalog has of it.
  void put_run(const std::string& dataset, const RunState& run) const;

  // Its runs are saved, and it follows the dataset's latest change.
  void put_step(const std::string& dataset, const pb::Note::Step& step) const;

 private:
  void adopt_contents(VersionId id, std::span<const SegmentInfo> segments) const;

  Context& context_;
  const cluster::Salvage& salvage_;
  const cluster::Findings& findings_;
  const uint64_t recoverer_;
};

}  // namespace corrow::dataset
