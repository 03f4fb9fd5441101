#include "recovery/evidence.h"

#include <algorithm>
#include <ranges>

#include "recovery/run_states.h"
#include "recovery/supplement.h"
#include "volumes/pack.h"

namespace corrow::dataset {
namespace {

pb::Note parse_note(const Bytes& label) {
  pb::Note note;
  check(note.ParseFromString(label), "a label with a sound checksum is a note");
  return note;
}

// An era that has met another's notes in its own epochs goes on in a higher one, and says which are its own.
class Claims {
 public:
  explicit Claims(const std::map<ObjectId, pb::Note>& notes) {
    for (const pb::Note& note : notes | std::views::values) {
      if (note.has_claim())
        claims_.push_back(
            {note.claim().first_epoch(), note.epoch(), {std::from_range, note.claim().volumes()}});
    }
  }

  // The last epoch of the note's era.
  uint32_t era_of(ObjectId note, uint32_t epoch) const {
    uint32_t last = epoch;
    for (const Claim& claim : claims_) {
      if (claim.first_epoch <= epoch && claim.volumes.contains(note.volume))
        last = std::max(last, claim.epoch);
    }
    return last;
  }

  bool is_shared(uint32_t epoch) const {
    return std::ranges::any_of(
        claims_, [&](const Claim& claim) { return claim.first_epoch <= epoch && epoch < claim.epoch; });
  }

 private:
  struct Claim {
    uint32_t first_epoch;
    uint32_t epoch;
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

void add_segments(Evidence& evidence, const pb::Note& note, ObjectId object) {
  for (const pb::Note::Run& run : note.runs()) {
    RunState state{{run.write(), run.run()}, run.version()};
    if (note.has_segment()) {
      state.segments = {to_record(own_segment(note, object), note.segment().first_row())};
      evidence.rewritten.emplace(note.dataset(), state);
    }
    for (const pb::Segment& segment : run.segments()) {
      if (segment.first_row() < run.version().rows()) state.segments.push_back(segment);
    }
    evidence.noted.emplace(state.id, state);
  }
}

// A `secret` of 0 stands for any. Null if there is none.
const pb::Note::Step* find_step(const Era::Dataset& dataset, uint64_t revision, uint64_t secret) {
  for (auto [at, end] = dataset.steps.equal_range(revision); at != end; ++at) {
    if (secret == 0 || at->second.change().secret() == secret) return &at->second;
  }
  return nullptr;
}

void add_step(Era::Dataset& dataset, const pb::Note::Step& step) {
  if (find_step(dataset, step.revision(), step.change().secret()) != nullptr) return;
  dataset.steps.emplace(step.revision(), step);
  if (step.revision() > 1) dataset.named[step.revision() - 1] = step.parent();
}

void add_note(Era& era, const pb::Note& note, ObjectId object, const cluster::Findings& findings) {
  for (const pb::Note::Step& step : note.steps()) add_step(era.datasets[note.dataset()], step);
  era.has_begun |= note.epoch() == 0 || note.has_restart() || note.has_claim() || note.has_batch();
  if (note.has_restart()) era.restarts.insert(note.restart().catalog());
  for (const auto& [dataset, revision] : note.restart().revisions())
    era.datasets[dataset].named.try_emplace(revision, 0);
  era.tags.append_range(note.tags());
  for (const pb::Note::Run& run : note.runs()) {
    RunEvidence& known = era.runs[{run.write(), run.run()}];
    if (!note.dataset().empty()) known.dataset = note.dataset();
    known.states.push_back(run.version());
  }
  if (!note.has_batch()) return;
  RunEvidence& run = era.runs[{note.batch().write(), note.batch().run()}];
  run.dataset = note.dataset();
  FoundBatch& batch = run.batches[note.batch().id()];
  if (!batch.label.refused()) batch.label = note.batch();
  if (note.has_segment()) batch.segments[note.segment().first_row()] = own_segment(note, object);
  const auto has_it = [&](const auto& holding) { return contains(holding.objects, object.number); };
  batch.lacks_copies |=
      std::ranges::count_if(findings.volumes.at(object.volume).holdings, has_it) <= cluster::Code().parity;
}

void add_memo(Era& era, const cluster::Memo& memo) {
  pb::Reached reached;
  check(reached.ParseFromString(memo.datasets()), "a memo with a sound checksum can be parsed");
  const pb::Supplement supplement = supplement_of(memo);
  era.has_begun = true;  // No memo is written during a recovery.
  era.other_changes = supplement.other_changes();
  for (const auto& [name, revision] : reached.revisions()) {
    era.datasets[name].reached = revision;
    if (supplement.secrets().contains(name))
      era.datasets[name].named[revision] = supplement.secrets().at(name);
  }
  era.tags.append_range(supplement.tags());
  for (const pb::Note::Run& run : reached.live()) era.runs[{run.write(), run.run()}].reached = run.version();
}

// A live run may have gone further in `earlier` than `era` has followed it.
void inherit_runs(Era& era, const Era& earlier, const std::string& dataset, const pb::Change& change) {
  for (const pb::Change::Run& entry : change.runs()) {
    const VersionId id = id_of(entry);
    RunEvidence& run = era.runs[id];
    run.dataset = dataset;
    if (!run.states.empty()) continue;
    const pb::Version* own = run.furthest();
    for (const pb::Version& state : earlier.run(id).states) {
      if (own == nullptr || leads_to(state, *own)) run.states.push_back(state);
    }
  }
}

// For an era whose first notes are missing, or that a release before 0.7.0 began.
void inherit(Era& era, std::span<const Era> earlier) {
  for (auto& [name, dataset] : era.datasets) {
    // Each step names the one before.
    for (auto at = dataset.named.end(); at != dataset.named.begin();) {
      const auto [revision, secret] = *--at;
      for (const Era& other : earlier) {
        const pb::Note::Step* step = find_step(other.dataset(name), revision, secret);
        if (step == nullptr || dataset.steps.contains(revision)) continue;
        add_step(dataset, *step);
        inherit_runs(era, other, name, step->change());
      }
    }
  }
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

template <class Map>
const Map::mapped_type& or_empty(const Map& map, const typename Map::key_type& key) {
  static const typename Map::mapped_type kNone;
  return map.contains(key) ? map.at(key) : kNone;
}

}  // namespace

std::vector<const pb::Version*> RunEvidence::committed() const {
  std::vector<const pb::Version*> all;
  for (const pb::Version& state : states) all.push_back(&state);
  for (const FoundBatch& batch : batches | std::views::values) all.push_back(&batch.label.seen());
  if (reached) all.push_back(&*reached);
  return all;
}

const pb::Version* RunEvidence::furthest() const {
  const auto all = committed();
  return all.empty() ? nullptr
                     : std::ranges::max(all, {}, [](const auto* state) { return progress_of(*state); });
}

pb::Version RunEvidence::as_opened() const {
  const pb::Version::Live& first =
      std::ranges::min(committed(), {}, [](const auto* state) { return progress_of(*state); })->live();
  pb::Version version;
  version.set_declared(true);
  version.mutable_live()->set_writer(first.writer());
  *version.mutable_live()->mutable_fenced() = first.fenced();
  version.mutable_live()->set_forgotten(first.forgotten());
  return version;
}

// Two histories may have shared an epoch.
bool RunEvidence::may_be_named(const pb::Version& state, const pb::Change::Run& entry) const {
  const auto is_rival = [&](const pb::Version& other) {
    return watermark_of(other) == watermark_of(state) && !same_history(other, state);
  };
  return !entry.has_span() || !state.has_live() ||
         (watermark_of(state) == entry.span().end() && std::ranges::none_of(states, is_rival));
}

const Era::Dataset& Era::dataset(const std::string& name) const { return or_empty(datasets, name); }

const RunEvidence& Era::run(VersionId id) const { return or_empty(runs, id); }

Evidence::Evidence(const cluster::Findings& findings, const Filter& wanted)
    : level(supplement_of(findings.memo).level()) {
  std::map<ObjectId, pb::Note> notes;
  for (const auto& [object, label] : findings.labels) notes[object] = parse_note(label);
  const Claims claims(notes);
  std::map<uint32_t, Era, std::greater<>> by_epoch;
  for (const auto& [object, note] : notes) {
    level = std::max(level, note.level());
    add_segments(*this, note, object);
    if (wanted(object, note.epoch()))
      add_note(by_epoch[claims.era_of(object, note.epoch())], note, object, findings);
  }
  for (const cluster::Memo& memo : cluster::each_epoch_of(findings.memo)) {
    if (wanted({}, memo.epoch()) && !claims.is_shared(memo.epoch())) add_memo(by_epoch[memo.epoch()], memo);
  }
  for (auto& [epoch, era] : by_epoch) {
    for (RunEvidence& run : era.runs | std::views::values) {
      for (FoundBatch& batch : run.batches | std::views::values)
        batch.whole = !batch.label.refused() && is_whole(batch, findings);
    }
    eras.emplace_back(std::move(era)).epoch = epoch;
  }
  for (auto era = eras.begin(); era != eras.end(); ++era) inherit(*era, {era + 1, eras.end()});
}

const Era* Evidence::latest() const {
  if (eras.empty()) return nullptr;
  const auto begun = std::ranges::find_if(eras, &Era::has_begun);
  return begun == eras.end() ? &eras.front() : &*begun;
}

std::vector<pb::Segment> Evidence::segments_for(VersionId id, const pb::Version& state) const {
  std::map<std::pair<uint64_t, Address>, pb::Segment> segments;
  for (auto [at, end] = noted.equal_range(id); at != end; ++at) {
    if (!same_history(at->second.version, state)) continue;
    for (const pb::Segment& segment : at->second.segments)
      segments.try_emplace({segment.first_row(), from_record(segment).footer}, segment);
  }
  return {std::from_range, segments | std::views::values};
}

std::map<uint64_t, uint32_t> volumes_with_notes_from(const cluster::Findings& findings, uint32_t epoch) {
  std::map<uint64_t, uint32_t> volumes;
  for (const auto& [object, label] : findings.labels) {
    const uint32_t own = parse_note(label).epoch();
    if (own >= epoch) volumes[object.volume] = std::max(volumes[object.volume], own);
  }
  return volumes;
}

}  // namespace corrow::dataset
