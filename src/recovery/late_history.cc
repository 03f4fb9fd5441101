#include "recovery/late_history.h"

#include <algorithm>
#include <ranges>

#include "recovery/run_states.h"
#include "recovery/tiling.h"
#include "writing/affirmed.h"

namespace corrow::dataset {
namespace {

using Entry = pb::Change::Run;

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

// Whether its runs are saved, the live run has had no later write, and it would pass the checks of the write
// that made it.
bool LateHistory::fits(Transaction& transaction, const RunTable& table, const pb::Change& change) const {
  std::vector<Entry> placed;
  for (const Entry& entry : change.runs()) {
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
  bool is_there = false;
  reading.catalog.transact([&](Transaction& transaction) {
    // A writer's way to the table would wait for the recovery, of which this may be a part.
    transaction.get<pb::Head>(key::head(name));
    const auto table = reading.context.tables.latest(transaction.unguarded(), name);
    const std::set<uint32_t> affirmed = affirmed_after(transaction, name, era.epoch);
    const auto is_affirmed = [&](const Entry& entry) { return affirmed.contains(entry.run()); };
    is_there = table->secret == step.change().secret();
    if (step.parent() != table->secret || std::ranges::any_of(step.change().runs(), is_affirmed) ||
        !fits(transaction, *table, step.change()))
      return;
    for (const Entry& first : step.change().runs() | std::views::take(1)) {
      // Appends are guarded by this record, so writing it stops those under way.
      if (table->is_live(first.run())) {
        const std::string key = key::version(table->live->id);
        transaction.put(key, *transaction.get<pb::Version>(key));
      }
      if (!first.has_span() && first.version() != 0)
        transaction.put(key::version(id_of(first)), era.run(id_of(first)).as_opened());
    }
    put_step(transaction, name, step);
    is_there = true;
  });
  return is_there;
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

void LateHistory::follow() const {
  extend_live_run();
  for (const pb::Note::Step& step : own.steps | std::views::values) {
    if (step.parent() != latest()->secret) continue;
    // A removal knows of no tag that was made since.
    if (step.change().has_removal() && !step.change().has_repeat()) return;
    auto closed = step.change().runs() | std::views::filter(&Entry::has_span) | std::views::transform(id_of);
    if (!std::ranges::all_of(closed, std::bind_front(&LateHistory::is_whole, this))) return;
    for (const VersionId id : closed) save(id);
    if (!commit(dataset, step)) return;
    if (closed.empty()) extend_live_run();
  }
}

}  // namespace corrow::dataset
