#include "recovery/late_history.h"

#include <algorithm>
#include <ranges>

#include "recovery/run_states.h"
#include "recovery/tiling.h"
#include "removal/release.h"
#include "removal/unused.h"
#include "snapshots/expiry.h"
#include "snapshots/tags.h"
#include "writing/affirmed.h"

namespace corrow::dataset {
namespace {

using Entry = pb::Change::Run;

// Its change, and at most two that put_step() edits beside it.
constexpr size_t kKeysInStep = 3;

// A load that was under way at the backup may have saved only a part.
bool is_saved(const CatalogView& view, VersionId id) {
  const auto staging = view.get<pb::Staging>(key::staging(id.write));
  return view.find(key::version(id)) != nullptr && (!staging || staging->state() != pb::Staging::OPEN);
}

bool is_being_reclaimed(Transaction& transaction, const Entry& entry) {
  const auto staging = transaction.get<pb::Staging>(key::staging(entry.write()));
  return staging && staging->state() != pb::Staging::OPEN &&
         !std::ranges::contains(staging->published(), entry.run());
}

}  // namespace

std::shared_ptr<const RunTable> LateHistory::latest() const {
  return reading.context.tables.latest(reading.context.catalog.view(), dataset);
}

bool LateHistory::has_secret(uint64_t revision, uint64_t secret) const {
  const auto change = reading.context.catalog.view().read<pb::Change>(key::change(dataset, revision));
  return change && change->secret() == secret;
}

// The watermark of the era's other runs, if it left this one live.
std::optional<Nanos> LateHistory::closed_until(VersionId id) const {
  Nanos until = kNoWatermark;
  for (const pb::Note::Step& step : own.steps | std::views::values) {
    if (step.change().has_watermark()) until = step.change().watermark();
    for (const Entry& entry : step.change().runs()) {
      if (id_of(entry) == id && (entry.has_span() || entry.version() == 0)) return std::nullopt;
      if (entry.has_span()) until = std::max(until, entry.span().end());
    }
  }
  return until;
}

LateCopy LateHistory::copy_of(VersionId id, std::span<const RunState> saved) const {
  return {reading, id, era.run(id), saved, closed_until(id)};
}

std::optional<RunState> LateHistory::whole_state(VersionId id) const {
  const pb::Version* version = era.run(id).furthest();
  if (version == nullptr || version->has_live() || version->freed()) return std::nullopt;
  std::vector<Tile> tiles;
  for (const pb::Segment& segment : reading.evidence.segments_for(id, *version)) {
    if (reading.catalog.is_whole(segment)) tiles.push_back({segment, true});
  }
  auto segments = choose_tiles(std::move(tiles), version->rows());
  if (!segments) return std::nullopt;
  RunState run{id, *version, *std::move(segments)};
  // It may come back without the version that it was made from, so an unknown one counts as none.
  run.version.set_inherits_from(version->inherits_from());
  return run;
}

bool LateHistory::is_whole(VersionId id) const {
  if (is_saved(reading.context.catalog.view(), id)) return true;
  return whole_state(id).has_value();
}

void LateHistory::save(VersionId id) const {
  if (is_saved(reading.context.catalog.view(), id)) return;
  if (const auto run = whole_state(id)) reading.catalog.put_runs(dataset, {&*run, 1});
}

// The era knew of no tag or dataset that was made since.
bool LateHistory::takes_what_is_held(const CatalogView& view, const pb::Removal& removal) const {
  if (!removal.tag().empty()) {
    const auto saved = view.read<pb::Tag>(key::tags(dataset) + removal.tag());
    std::set<std::string> named;
    for (const pb::Note::NamedTag& tag : era.tags) {
      if (tag.dataset() == dataset && tag.name() == removal.tag()) named.insert(tag.snapshot());
    }
    return saved && !named.contains(saved->snapshot());
  }
  if (removal.has_expiry()) {
    return std::ranges::any_of(held_revisions(view, dataset) | std::views::keys, [&](uint64_t revision) {
      return has_expired(removal.expiry(), revision) && !has_expired(view, dataset, revision);
    });
  }
  if (removal.packs().empty() && removal.versions().empty()) return false;
  // It has spared the packs of just those versions that it knew and kept.
  std::set<VersionId> freed;
  for (const Era::Dataset& each : era.datasets | std::views::values) {
    for (const pb::Note::Step& step : each.steps | std::views::values)
      freed.insert_range(step.change().removal().versions() | std::views::transform(id_of));
  }
  return std::ranges::any_of(kept_beside(view, dataset), [&](VersionId id) {
    return freed.contains(id) || era.run(id).furthest() == nullptr;
  });
}

// Whether its runs are saved, the live run has had no later write, and it would pass the checks of the write
// that made it.
bool LateHistory::fits(Transaction& transaction, const RunTable& table, const pb::Change& change,
                       const std::set<VersionId>& gone) const {
  std::vector<Entry> placed;
  for (const Entry& entry : change.runs()) {
    if (gone.contains(id_of(entry))) continue;
    if (entry.has_span()) {
      const auto version = transaction.unguarded().read<pb::Version>(key::version(id_of(entry)));
      if (!version || is_being_reclaimed(transaction, entry) ||
          !era.run(id_of(entry)).may_be_named(*version, entry))
        return false;
    } else if (entry.version() != 0 && era.run(id_of(entry)).furthest() == nullptr) {
      return false;
    }
    if (entry.has_span() && !table.is_live(entry.run())) placed.push_back(entry);
  }
  if (table.live) {
    const auto live = transaction.get<pb::Version>(key::version(table.live->id));
    const pb::Version* last = era.run(table.live->id).furthest();
    if (last == nullptr || !leads_to(*live, *last) || !knows_writer_of(*last, *live)) return false;
  }
  try {
    check_placement(transaction, table, placed);
  } catch (const Error& error) {
    if (error.fault() != Fault::kConflict) throw;
    return false;
  }
  return true;
}

bool LateHistory::commit(const std::string& name, const pb::Note::Step& step) const {
  return commit(name, Stride{.steps = {&step}});
}

bool LateHistory::commit(const std::string& name, const Stride& stride) const {
  bool is_there = false;
  reading.catalog.transact([&](Transaction& transaction) {
    // A writer's way to the table would wait for the recovery, of which this may be a part.
    transaction.get<pb::Head>(key::head(name));
    const auto table = reading.context.tables.latest(transaction.unguarded(), name);
    const std::set<uint32_t> affirmed = affirmed_after(transaction, name, era.epoch);
    const auto is_affirmed = [&](const Entry& entry) { return affirmed.contains(entry.run()); };
    const auto is_barred = [&](const pb::Note::Step* step) {
      const pb::Change& change = step->change();
      return std::ranges::any_of(change.runs(), is_affirmed) ||
             (change.removal().all() && !affirmed.empty()) ||
             takes_what_is_held(transaction.unguarded(), change.removal()) ||
             !fits(transaction, *table, change, stride.gone);
    };
    is_there = table->secret == stride.steps.back()->change().secret();
    if (stride.steps.front()->parent() != table->secret || std::ranges::any_of(stride.steps, is_barred))
      return;
    for (const VersionId id : stride.gone)
      transaction.put(key::version(id), as_freed(*era.run(id).furthest()));
    for (const pb::Note::Step* step : stride.steps) {
      for (const Entry& first : step->change().runs() | std::views::take(1)) {
        // Appends are guarded by this record, so writing it stops those under way.
        if (table->is_live(first.run())) {
          const std::string key = key::version(table->live->id);
          transaction.put(key, *transaction.get<pb::Version>(key));
        }
        if (!first.has_span() && first.version() != 0)
          transaction.put(key::version(id_of(first)), era.run(id_of(first)).as_opened());
      }
      put_step(transaction, name, *step);
    }
    is_there = true;
  });
  return is_there;
}

// The revision of the change that lists it.
std::optional<uint64_t> LateHistory::freed_by(VersionId id) const {
  for (const auto& [revision, step] : own.steps) {
    if (std::ranges::contains(step.change().removal().versions(), id, id_of)) return revision;
  }
  return std::nullopt;
}

// nullopt if a version is neither whole nor freed, or if the steps can't be taken in one commit.
std::optional<LateHistory::Stride> LateHistory::stride_from(const pb::Note::Step& first) const {
  Stride stride;
  uint64_t last = first.revision();
  size_t bytes = 0;
  size_t keys = 0;
  for (const pb::Note::Step& step :
       std::ranges::subrange(own.steps.lower_bound(last), own.steps.end()) | std::views::values) {
    if (stride.steps.empty() ? &step != &first : step.parent() != stride.steps.back()->change().secret())
      continue;
    stride.steps.push_back(&step);
    for (const Entry& entry : step.change().runs()) {
      const pb::Version* state = era.run(id_of(entry)).furthest();
      const bool was_live = state != nullptr && state->has_live();
      // A live run's batches come back between commits.
      if (was_live && entry.version() != 0 && &step != &first) return std::nullopt;
      if (!entry.has_span() || is_whole(id_of(entry))) continue;
      const auto freeing = freed_by(id_of(entry));
      if (!freeing || state == nullptr || was_live) return std::nullopt;
      stride.gone.insert(id_of(entry));
      last = std::max(last, *freeing);
    }
    bytes += step.ByteSizeLong();
    keys += kKeysInStep;
    if (!stride.gone.empty() &&
        (2 * bytes > Kv::kMaxCommitBytes || 2 * (keys + stride.gone.size()) > Kv::kMaxOperations))
      break;
    if (step.revision() >= last) return stride;
  }
  return std::nullopt;
}

// Only if the dataset has had no change, batch or writer that the era lacks.
void LateHistory::extend_live_run() const {
  const auto table = latest();
  const pb::Version* furthest = table->live ? era.run(table->live->id).furthest() : nullptr;
  const auto is_last = [&](const auto& step) { return step.second.change().secret() == table->secret; };
  const auto named = own.named.find(table->revision);
  const bool is_named = named != own.named.end() && named->second == table->secret;
  if (furthest == nullptr || !(is_named || std::ranges::any_of(own.steps, is_last))) return;
  const RunState saved = saved_state(reading.context.catalog.view(), table->live->id).value();
  const LateBatches late(reading, era.run(saved.id), saved, closed_until(saved.id));
  const pb::Version& state = late.state();
  const bool confirms_it = watermark_of(state) == watermark_of(saved.version) &&
                           watermark_of(state) <= watermark_of(*furthest) && !has_id_of(saved.version, state);
  if (watermark_of(saved.version) > late.since() || !knows_writer_of(state, saved.version) ||
      (progress_of(state) <= progress_of(saved.version) && !confirms_it))
    return;
  RunState run = saved;
  late.copy_rows_to(run);
  check(run.version.fields_digest() == state.fields_digest(), "a run's late rows make up its digest");
  run.version.set_tries_digest(state.tries_digest());
  auto& recorded = *run.version.mutable_recorded();
  recorded.erase(recorded.begin() + state.paged_intervals(), recorded.end());
  recorded.MergeFrom(state.recorded());
  pb::Version::Live& live = *run.version.mutable_live() = state.live();
  keep_ids_of(run.version, saved.version);
  // The writer's next batch must not vouch for the time of batches that are still missing.
  if (!reading.findings.is_complete() || !late.is_all()) live.set_resumed(live.has_span());
  reading.catalog.extend_run(dataset, saved, run);
}

bool LateHistory::follow() const {
  extend_live_run();
  for (const pb::Note::Step& first : own.steps | std::views::values) {
    if (first.parent() != latest()->secret) continue;
    const std::optional<Stride> stride = stride_from(first);
    if (!stride) return false;
    for (const pb::Note::Step* step : stride->steps) {
      for (const Entry& entry : step->change().runs()) {
        if (entry.has_span() && !stride->gone.contains(id_of(entry))) save(id_of(entry));
      }
    }
    if (!commit(dataset, *stride)) return stride->steps.back()->change().has_removal();
    // At once, since their objects may be gone, and would be taken for lost.
    for (const pb::Note::Step* step : stride->steps) {
      const auto freeing =
          reading.context.catalog.view().get<pb::Freeing>(key::freeing(dataset, step->revision()));
      if (freeing)
        release(reading.context, *freeing, std::bind_front(&Reinstatement::transact, &reading.catalog));
    }
    if (std::ranges::none_of(first.change().runs(), &Entry::has_span)) extend_live_run();
  }
  return false;
}

}  // namespace corrow::dataset
