#include "recovery/evidence.h"

#include <algorithm>
#include <ranges>

#include "base/release.h"
#include "recovery/supplement.h"

namespace corrow::dataset {
namespace {

// What the recoveries after a note's epoch have left of it.
struct Limits {
  std::optional<std::map<std::string, uint64_t>> revisions;
  std::set<VersionId> superseded;
  std::map<std::string, uint64_t> affirmed_at;  // These count even if old images hide the restart.

  bool allows(const std::string& dataset, uint64_t revision) const {
    if (affirmed_at.contains(dataset) && revision > affirmed_at.at(dataset)) return false;
    return !revisions || (revisions->contains(dataset) && revision <= revisions->at(dataset));
  }

  void add(const pb::Note& restart) {
    std::map<std::string, uint64_t> kept;
    for (const auto& [dataset, revision] : restart.restart().revisions()) {
      if (allows(dataset, 0))
        kept[dataset] = revisions ? std::min(revision, revisions->at(dataset)) : revision;
    }
    revisions = std::move(kept);
    for (const pb::Note::Run& run : restart.runs()) superseded.insert({run.write(), run.run()});
  }

  void add_affirmations(const pb::Note& note) {
    for (const pb::Note::Affirmation& each : note.affirmations()) {
      uint64_t& revision = affirmed_at.try_emplace(note.dataset(), each.revision()).first->second;
      revision = std::min(revision, each.revision());
    }
  }
};

pb::Note parse_note(const Bytes& label) {
  pb::Note note;
  check(note.ParseFromString(label), "a label with a sound checksum is a note");
  return note;
}

class Claims {
 public:
  explicit Claims(const cluster::Findings& findings) {
    std::multimap<uint32_t, std::pair<ObjectId, pb::Note::Claim>, std::greater<>> found;
    for (const auto& [object, label] : findings.labels) {
      const pb::Note note = parse_note(label);
      if (note.has_claim()) found.emplace(note.epoch(), std::pair(object, note.claim()));
    }
    for (const auto& [epoch, each] : found) {
      const auto& [object, claim] = each;
      if (!disown(object, epoch))
        claims_.push_back({claim.first_epoch(), epoch, {std::from_range, claim.volumes()}});
    }
  }

  bool disown(ObjectId note, uint32_t epoch) const {
    return std::ranges::any_of(claims_, [&](const Claim& claim) {
      return claim.first_epoch <= epoch && epoch < claim.end_epoch && !claim.volumes.contains(note.volume);
    });
  }

 private:
  struct Claim {
    uint32_t first_epoch;
    uint32_t end_epoch;
    std::set<uint64_t> volumes;
  };
  std::vector<Claim> claims_;
};

SegmentInfo own_segment(const pb::Note& note, ObjectId object) {
  SegmentInfo segment = from_record(note.segment());
  segment.footer.volume = object.volume;
  segment.footer.object = object.number;
  return segment;
}

void add_note(Evidence& evidence, const pb::Note& note, ObjectId object, const Limits& limits) {
  for (const pb::Note::Step& step : note.steps()) {
    if (limits.allows(note.dataset(), step.revision()))
      evidence.steps[note.dataset()].emplace(step.revision(), step);
  }
  if (!limits.revisions) evidence.tags.append_range(note.tags());  // A restart lists those that it kept.
  if (!note.affirmations().empty()) evidence.affirmations[note.dataset()].append_range(note.affirmations());
  for (const pb::Note::Run& run : note.runs()) {
    const VersionId id{run.write(), run.run()};
    if (limits.superseded.contains(id)) continue;
    RunEvidence& known = evidence.runs[id];
    if (!note.dataset().empty()) known.dataset = note.dataset();
    known.states.push_back(run.version());
    for (const pb::Segment& segment : run.segments())
      known.segments.try_emplace(from_record(segment).footer, segment);
    if (!note.has_segment()) continue;
    const SegmentInfo merged = own_segment(note, object);
    known.segments.try_emplace(merged.footer, to_record(merged, note.segment().first_row()));
  }
  const VersionId id{note.batch().write(), note.batch().run()};
  if (!note.has_batch() || limits.superseded.contains(id)) return;
  FoundBatch& batch = evidence.runs[id].batches[note.batch().id()];
  batch.label = note.batch();
  batch.dataset = note.dataset();
  if (note.has_segment()) batch.segments[note.segment().first_row()] = own_segment(note, object);
}

void add_memo(Evidence& evidence, const cluster::Memo& memo) {
  pb::Reached reached;
  check(reached.ParseFromString(memo.datasets()), "a memo with a sound checksum can be parsed");
  evidence.reached.insert_range(reached.revisions());
  const pb::Supplement supplement = supplement_of(memo);
  evidence.tags.append_range(supplement.tags());
  for (const pb::Note::Run& run : reached.live())
    evidence.runs[{run.write(), run.run()}].reached = run.version();
}

// Its packs were synced before its labels. If they can't all be on unread disks, they were swept as unwanted.
bool is_whole(const FoundBatch& batch, const cluster::Findings& findings) {
  uint64_t rows = 0;
  for (const SegmentInfo& segment : batch.segments | std::views::values) rows += segment.rows;
  return rows == batch.label.added().rows() &&
         (!findings.is_complete() || std::ranges::all_of(batch.label.packs(), [&](const pb::Object& pack) {
           return findings.has(from_record(pack));
         }));
}

void mark_whole_batches(Evidence& evidence, const cluster::Findings& findings) {
  for (RunEvidence& run : evidence.runs | std::views::values) {
    for (FoundBatch& batch : run.batches | std::views::values) batch.whole = is_whole(batch, findings);
  }
}

}  // namespace

std::vector<Rewritten> rewritten_segments(const cluster::Findings& findings) {
  std::vector<Rewritten> all;
  for (const auto& [object, label] : findings.labels) {
    const pb::Note note = parse_note(label);
    if (!note.has_segment() || note.runs().empty()) continue;
    all.push_back({note.dataset(),
                   {note.runs(0).write(), note.runs(0).run()},
                   to_record(own_segment(note, object), note.segment().first_row())});
  }
  return all;
}

std::map<uint64_t, uint32_t> volumes_with_notes_from(const cluster::Findings& findings, uint32_t epoch) {
  std::map<uint64_t, uint32_t> volumes;
  for (const auto& [object, label] : findings.labels) {
    const uint32_t own = parse_note(label).epoch();
    if (own >= epoch) volumes[object.volume] = std::max(volumes[object.volume], own);
  }
  return volumes;
}

Evidence::Evidence(const cluster::Findings& findings, uint32_t epoch)
    : last_epoch(std::max(epoch, findings.memo.epoch())) {
  std::map<uint32_t, std::map<ObjectId, pb::Note>, std::greater<>> epochs;
  const Claims claims(findings);
  for (const auto& [object, label] : findings.labels) {
    pb::Note note = parse_note(label);
    last_epoch = std::max(last_epoch, note.epoch());
    level = std::max(level, note.level());
    if (note.epoch() >= epoch && !claims.disown(object, note.epoch()))
      epochs[note.epoch()][object] = std::move(note);
  }
  level = std::max(level, supplement_of(findings.memo).level());  // A cluster without a write has no note.
  Limits limits;
  for (const auto& notes : epochs | std::views::values) {
    for (const auto& [object, note] : notes) add_note(*this, note, object, limits);
    std::set<uint64_t> catalogs;
    for (const pb::Note& note : notes | std::views::values) {
      limits.add_affirmations(note);
      if (!note.has_restart()) continue;
      limits.add(note);
      catalogs.insert(note.restart().catalog());
    }
    is_forked |= catalogs.size() > 1;
  }
  if (findings.memo.epoch() == last_epoch) add_memo(*this, findings.memo);
  mark_whole_batches(*this, findings);
}

std::multimap<uint32_t, Evidence> evidence_by_epoch(
    const cluster::Findings& findings, const std::function<bool(ObjectId, uint32_t epoch)>& wanted) {
  const Claims claims(findings);
  std::map<std::pair<uint32_t, bool>, Evidence> histories;
  for (const auto& [object, label] : findings.labels) {
    const pb::Note note = parse_note(label);
    if (wanted(object, note.epoch()))
      add_note(histories[{note.epoch(), claims.disown(object, note.epoch())}], note, object, {});
  }
  std::multimap<uint32_t, Evidence> epochs;
  for (auto& [history, evidence] : histories) {
    mark_whole_batches(evidence, findings);
    epochs.emplace(history.first, std::move(evidence));
  }
  return epochs;
}

}  // namespace corrow::dataset
