#include "recovery/replay.h"

#include <algorithm>
#include <chrono>
#include <ranges>

#include "base/mix.h"
#include "recovery/run_states.h"
#include "recovery/tiling.h"
#include "removal/release.h"
#include "snapshots/snapshot_id.h"
#include "writing/notes.h"
#include "writing/receipts.h"

namespace corrow::dataset {
namespace {

// Their changes follow them into the catalog once this many runs are gathered.
constexpr size_t kRunsAtOnce = 1024;

// It was live, and has been compacted. Only save_compactions() changes its segments.
bool is_final(const CatalogView& view, VersionId id) {
  const auto saved = view.get<pb::Version>(key::version(id));
  return saved && watermark_of(*saved) && view.find(key::untidy(id)) == nullptr;
}

bool is_among(std::span<const uint64_t> secrets, const pb::Note::Step& step) {
  return step.revision() < secrets.size() && secrets[step.revision()] == step.change().secret();
}

bool follows_on(std::span<const uint64_t> secrets, const pb::Note::Step& step) {
  return step.revision() == secrets.size() && step.parent() == secrets.back();
}

}  // namespace

// By revision.
std::vector<uint64_t> Replay::saved_secrets() const {
  std::vector<uint64_t> secrets{0};
  context_.catalog.view().scan<pb::Change>(
      key::changes(dataset_),
      [&](const std::string&, const auto& change) { secrets.push_back(change->secret()); });
  return secrets;
}

// The versions that the catalog's changes have freed, or the steps that follow on from those. Their objects
// may be gone, and are not looked for.
std::set<VersionId> Replay::find_freed() const {
  std::set<VersionId> freed;
  const auto add = [&](const pb::Change& change) {
    freed.insert_range(change.removal().versions() | std::views::transform(id_of));
  };
  context_.catalog.view().scan<pb::Change>(key::changes(dataset_),
                                           [&](const std::string&, const auto& change) { add(*change); });
  std::vector<uint64_t> secrets = saved_secrets();
  for (const pb::Note::Step& step : era_.dataset(dataset_).steps | std::views::values) {
    if (is_among(secrets, step)) continue;
    if (!follows_on(secrets, step)) break;
    secrets.push_back(step.change().secret());
    add(step.change());
  }
  return freed;
}

// A live run looks as it was opened until it is closed. Should the steps end in between, it can then go on.
bool Replay::gather_freed(uint64_t revision, const pb::Change::Run& entry, Gathered& gathered) const {
  const RunEvidence& run = era_.run(id_of(entry));
  const pb::Version* last = run.furthest();
  if (last == nullptr) return false;
  if (!last->has_live()) {
    gathered.freed[id_of(entry)] = as_freed(*last);
  } else {
    gathered.freed_live.emplace(revision,
                                RunState{id_of(entry), entry.has_span() ? as_freed(*last) : run.as_opened()});
  }
  return true;
}

// Whether the notes are of another history of the run than the catalog's.
bool Replay::has_rival(const CatalogView& view, VersionId id) const {
  const auto saved = view.get<pb::Version>(key::version(id));
  const pb::Version* furthest = era_.run(id).furthest();
  if (!is_saved(view, id) || furthest == nullptr || leads_to(*furthest, *saved)) return false;
  // A made-up appender hides the likeness from all states but one with the same tries.
  const auto follows_saved = [&](const pb::Version* state) { return leads_to(*saved, *state); };
  const auto closes_it = [&](const pb::Change::Run& run) { return id_of(run) == id && run.has_span(); };
  return std::ranges::none_of(era_.run(id).committed(), follows_saved) ||
         first_change(view, dataset_, 0, closes_it);
}

// The furthest state that is known to have been committed. nullopt if there is none.
std::optional<RunState> Replay::best_state(VersionId id) {
  const CatalogView view = context_.catalog.view();
  std::optional<pb::Version> best;
  std::vector<Tile> tiles;
  const auto add_tile = [&](const pb::Segment& segment, bool saved) {
    const ObjectId object = object_of(from_record(segment));
    if (!is_released(view, object)) tiles.push_back({segment, findings_.has(object), saved});
  };
  if (is_saved(view, id)) {
    const pb::Note::Run saved = describe_run(view, id);
    best = saved.version();
    for (const pb::Segment& segment : saved.segments()) {
      if (segment.first_row() < best->rows()) add_tile(segment, true);
    }
  }
  if (has_rival(view, id)) {
    // The backup's tags must keep their answers, so it wins. But if the catalog has a stand-in for a try of
    // this era, that is from this very recovery, which has ended the run before a gap by agreement.
    if (tries_stood_for(best.value(), era_.run(id)).empty()) {
      doubts_.insert(
          std::format("run {} went another way after an earlier restore; it would stay as in this backup, "
                      "whereas a restore without one keeps the later way",
                      id.run));
    }
  } else {
    for (pb::Version state : era_.run(id).states) {
      if (state.freed()) continue;
      if (best && progress_of(state) <= progress_of(*best) && has_id_of(*best, state)) continue;
      if (best && progress_of(state) < progress_of(*best)) std::swap(state, *best);
      if (best && leads_to(*best, state)) keep_ids_of(state, *best);
      best = std::move(state);
    }
  }
  if (!best) return std::nullopt;
  for (const pb::Segment& segment : evidence_.segments_for(id, *best)) add_tile(segment, false);
  auto segments = choose_tiles(std::move(tiles), best->rows());
  if (!segments) return std::nullopt;
  return RunState{id, *std::move(best), *std::move(segments)};
}

// False, with nothing added, if the notes do not describe all its runs.
bool Replay::gather_runs(const pb::Note::Step& step, Gathered& gathered) {
  Gathered own;
  for (const pb::Change::Run& run : step.change().runs()) {
    const VersionId id = id_of(run);
    if (run.version() == 0 || is_final(context_.catalog.view(), id)) continue;
    if (has_rival(context_.catalog.view(), id)) return false;
    if (freed_.contains(id)) {
      if (!gather_freed(step.revision(), run, own)) return false;
      continue;
    }
    std::optional<RunState> state = best_state(id);
    if (!state || !era_.run(id).may_be_named(state->version, run)) return false;
    own.runs.emplace(id, *std::move(state));
  }
  gathered.runs.merge(own.runs);
  gathered.freed.merge(own.freed);
  gathered.freed_live.merge(own.freed_live);
  gathered.steps.push_back(&step);
  return true;
}

void Replay::save_steps() {
  const auto& noted = era_.dataset(dataset_).steps;
  std::vector<uint64_t> secrets = saved_secrets();  // And those that are gathered.
  Gathered gathered;
  const auto save = [&] {
    catalog_.put_runs(dataset_, std::vector(std::from_range, gathered.runs | std::views::values));
    catalog_.put_freed(gathered.freed);
    catalog_.put_steps(dataset_, gathered.steps, gathered.freed_live);
    gathered = {};
  };
  for (const pb::Note::Step& step : noted | std::views::values) {
    if (is_among(secrets, step)) continue;
    if (!follows_on(secrets, step) || !gather_runs(step, gathered)) {
      doubts_.insert(
          std::format("the disks show changes of its runs up to number {}, which do not follow from what the "
                      "catalog has; it would end at change {}",
                      noted.rbegin()->first, secrets.size() - 1));
      break;
    }
    secrets.push_back(step.change().secret());
    catalog_.report(std::format("replaying dataset '{}': change {} of {}", dataset_, step.revision(),
                                noted.rbegin()->first));
    if (gathered.runs.size() + gathered.freed.size() >= kRunsAtOnce) save();
  }
  save();
}

// Runs may have been compacted or converted without any change of the table, also in the history of an
// earlier restore.
void Replay::save_compactions(std::set<VersionId> moved) {
  const auto is_found = [&](const SegmentInfo& segment) { return findings_.has(object_of(segment)); };
  for (auto [at, end] = evidence_.rewritten.equal_range(dataset_); at != end; ++at) {
    const VersionId id = at->second.id;
    const CatalogView view = context_.catalog.view();
    if (view.find(key::version(id)) != nullptr && !std::ranges::all_of(segments_of(view, id), is_found))
      moved.insert(id);
  }
  std::vector<RunState> runs;
  for (const VersionId id : moved) {
    if (freed_.contains(id)) continue;
    if (auto state = best_state(id)) runs.push_back(*std::move(state));
  }
  catalog_.put_runs(dataset_, runs);
}

void Replay::save_certain_batches() {
  const auto rest = std::ranges::find_if_not(
      last_.batches, [&](const LastBatches::Entry& entry) { return entry.is_certain(findings_); });
  if (rest == last_.batches.begin()) return;
  for (auto entry = last_.batches.begin(); entry != rest; ++entry) entry->add_to(*live_, std::nullopt);
  last_.batches.erase(last_.batches.begin(), rest);
  catalog_.put_runs(dataset_, {&*live_, 1});
}

std::vector<std::string> Replay::save_facts(std::set<VersionId> untidy) {
  save_compactions(std::move(untidy));
  save_steps();
  const auto table = context_.tables.latest(context_.catalog.view(), dataset_);
  if (const auto reached = era_.dataset(dataset_).reached; doubts_.empty() && reached > table->revision) {
    doubts_.insert(
        std::format("its runs had changes up to number {}, but the last are missing from the disks, as when "
                    "more than two are old; it would end at change {}",
                    *reached, table->revision));
  }
  if (table->live) live_ = best_state(table->live->id);
  if (live_) {
    catalog_.put_runs(dataset_, {&*live_, 1});
    if (!has_rival(context_.catalog.view(), live_->id))
      last_ = find_last_batches(live_->version, era_.run(live_->id), table->watermark,
                                std::bind_front(&BatchChecks::holds, &checks_));
    if (!last_.doubt.empty())
      doubts_.insert(std::format("in its live run {}, {}", live_->id.run, last_.doubt));
    save_certain_batches();
  } else if (table->live) {
    doubts_.insert(std::format(
        "the segments of its live run {} do not fit together; the run would stay as in this backup",
        table->live->id.run));
  }
  return {std::from_range, doubts_ | std::views::transform([&](const std::string& doubt) {
                             return std::format("dataset '{}': {}", dataset_, doubt);
                           })};
}

std::string Replay::propose(uint64_t salt) {
  for (const LastBatches::Entry& entry : last_.batches) salt = mix(salt + entry.batch->label.id());
  for (const LastBatches::Entry& entry : last_.batches) {
    if (!entry.confirmed && !checks_.has_new_numbers(*live_, *entry.batch)) break;
    entry.add_to(*live_, salt);
  }
  const CatalogView view = context_.catalog.view();
  const auto table = context_.tables.latest(view, dataset_);
  if (!table->exists()) return std::format("dataset '{}' does not exist", dataset_);
  const SnapshotId id = live_ ? snapshot_with(&live_->version, *table) : current_snapshot(view, *table);
  const std::chrono::sys_time<std::chrono::nanoseconds> watermark(
      std::chrono::nanoseconds(id.shown_watermark()));
  return std::format("dataset '{}' is as of snapshot {}: {} run(s), with the watermark {:%FT%TZ}", dataset_,
                     id.text(), table->closed.size() + table->live.has_value(), watermark);
}

void Replay::save_proposal() {
  if (!live_) return;
  live_->version.mutable_live()->set_recovered_until(watermark_of(live_->version).value_or(kNoWatermark));
  catalog_.put_runs(dataset_, {&*live_, 1});
}

}  // namespace corrow::dataset
