#include "recovery/late_history.h"

#include <algorithm>
#include <ranges>

#include "recovery/late_removals.h"
#include "recovery/run_states.h"
#include "recovery/tiling.h"
#include "removal/release.h"
#include "snapshots/snapshot_id.h"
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

// Whether it would pass the checks of the write that made it. Its runs are saved.
bool fits(Transaction& transaction, const RunTable& table, const pb::Change& change,
          const std::set<VersionId>& gone) {
  std::vector<Entry> placed;
  std::ranges::copy_if(change.runs(), std::back_inserter(placed), [&](const Entry& entry) {
    return entry.has_span() && !table.is_live(entry.run()) && !gone.contains(id_of(entry));
  });
  try {
    check_placement(transaction, table, placed);
  } catch (const Error& error) {
    if (error.fault() != Fault::kConflict) throw;
    return false;
  }
  return true;
}

bool opens(const Entry& entry) { return !entry.has_span() && entry.version() != 0; }

bool was_live(const RunEvidence& run) { return run.furthest() != nullptr && run.furthest()->has_live(); }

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

// Whether its runs are saved, but for those that are `gone`.
bool LateHistory::has_runs_of(Transaction& transaction, const pb::Change& change,
                              const std::set<VersionId>& gone) const {
  return std::ranges::all_of(change.runs(), [&](const Entry& entry) {
    if (!entry.has_span()) return entry.version() == 0 || era.run(id_of(entry)).furthest() != nullptr;
    if (is_being_reclaimed(transaction, entry)) return false;
    const auto version = transaction.unguarded().read<pb::Version>(key::version(id_of(entry)));
    return gone.contains(id_of(entry)) || (version && era.run(id_of(entry)).may_be_named(*version, entry));
  });
}

// Whether the live run has had no write that the era lacks.
bool LateHistory::knows_live_run(Transaction& transaction, const RunTable& table) const {
  if (!table.live) return true;
  const auto live = transaction.get<pb::Version>(key::version(table.live->id));
  const pb::Version* last = era.run(table.live->id).furthest();
  return last != nullptr && leads_to(*live, *last) && knows_writer_of(*last, *live);
}

void LateHistory::put_stride(Transaction& transaction, const std::string& name, const RunTable& table,
                             const Stride& stride) const {
  for (const VersionId id : stride.gone) {
    transaction.put(key::version(id), as_freed(*era.run(id).furthest()));
    if (transaction.unguarded().find(key::untidy(id)) != nullptr) transaction.erase(key::untidy(id));
  }
  for (const pb::Note::Step* step : stride.steps) {
    for (const Entry& first : step->change().runs() | std::views::take(1)) {
      if (!table.is_live(first.run()) && !opens(first)) continue;
      // Appends are guarded by this record, so writing it stops those under way.
      const std::string key = key::version(id_of(first));
      const auto saved = transaction.get<pb::Version>(key);
      transaction.put(key, saved ? *saved : era.run(id_of(first)).as_opened());
    }
    put_step(transaction, name, *step);
  }
}

bool LateHistory::commit(const std::string& name, const pb::Note::Step& step) const {
  return commit(name, Stride{.steps = {&step}});
}

bool LateHistory::commit(const std::string& name, const Stride& stride) const {
  bool is_there = false;
  reading.catalog.transact([&](Transaction& transaction) {
    const auto table = reading.context.tables.latest(transaction.unguarded(), name);
    is_there = table->secret == stride.steps.back()->change().secret();
    const auto has_runs = [&](const pb::Note::Step* step) {
      return has_runs_of(transaction, step->change(), stride.gone);
    };
    if (!may_follow(transaction, name, stride) || !std::ranges::all_of(stride.steps, has_runs) ||
        !fits(transaction, *table, stride.steps.front()->change(), stride.gone))
      return;
    put_stride(transaction, name, *table, stride);
    is_there = true;
  });
  return is_there;
}

// Its later steps find the very table that they were made for.
bool LateHistory::may_follow(Transaction& transaction, const std::string& name, const Stride& stride) const {
  // A writer's way to the table would wait for the recovery, of which this may be a part.
  transaction.get<pb::Head>(key::head(name));
  const auto table = reading.context.tables.latest(transaction.unguarded(), name);
  const std::set<uint32_t> affirmed = affirmed_after(transaction, name, era.epoch);
  const auto is_barred = [&](const Entry& entry) {
    const pb::Version* version = era.run(id_of(entry)).furthest();
    return affirmed.contains(entry.run()) ||
           (name == dataset && entry.has_span() && version != nullptr &&
            may_be_of_lost_batches(transaction.unguarded(), *version, entry.run()));
  };
  const auto has_barred_run = [&](const pb::Note::Step* step) {
    return std::ranges::any_of(step->change().runs(), is_barred);
  };
  return stride.steps.front()->parent() == table->secret &&
         std::ranges::none_of(stride.steps, has_barred_run) && knows_live_run(transaction, *table) &&
         may_remove(transaction, reading.context.tables, reading.evidence, era, name, stride.steps);
}

// Whether the catalog or the disks have all that this entry closes or loads.
bool LateHistory::can_save(const Entry& entry) const {
  const VersionId id = id_of(entry);
  const RunEvidence& run = era.run(id);
  if (!was_live(run)) return is_whole(id);
  if (const auto saved = reading.context.catalog.view().read<pb::Version>(key::version(id)))
    return run.may_be_named(*saved, entry);
  const LateBatches late(reading, run, {id, run.as_opened()}, std::nullopt);
  return late.state().has_live() && run.may_be_named(late.state(), entry);
}

void LateHistory::save_runs_of(const Stride& stride) const {
  for (const pb::Note::Step* step : stride.steps) {
    for (const Entry& entry : step->change().runs() | std::views::filter(&Entry::has_span)) {
      const VersionId id = id_of(entry);
      if (stride.gone.contains(id)) continue;
      if (!was_live(era.run(id))) {
        save(id);
      } else if (!is_saved(reading.context.catalog.view(), id)) {
        const RunState opened{id, era.run(id).as_opened()};
        reading.catalog.put_copy(dataset,
                                 LateBatches(reading, era.run(id), opened, std::nullopt).added_to(opened));
      }
    }
  }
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
    for (const Entry& entry : step.change().runs() | std::views::filter(&Entry::has_span)) {
      if (can_save(entry)) continue;
      const auto freeing = freed_by(id_of(entry));
      if (!freeing || era.run(id_of(entry)).furthest() == nullptr) return std::nullopt;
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
  reading.catalog.extend_run(dataset, saved, late.added_to(saved));
}

bool LateHistory::follow() const {
  extend_live_run();
  for (const pb::Note::Step& first : own.steps | std::views::values) {
    if (first.parent() != latest()->secret) continue;
    const std::optional<Stride> stride = stride_from(first);
    if (!stride) return false;
    bool may = false;
    reading.catalog.transact(
        [&](Transaction& transaction) { may = may_follow(transaction, dataset, *stride); });
    if (!may) return true;
    save_runs_of(*stride);
    if (!commit(dataset, *stride)) return false;
    // At once, since their objects may be gone, and would be taken for lost.
    for (const pb::Note::Step* step : stride->steps) {
      const auto freeing =
          reading.context.catalog.view().get<pb::Freeing>(key::freeing(dataset, step->revision()));
      if (freeing)
        release(reading.context, *freeing, std::bind_front(&Reinstatement::transact, &reading.catalog));
    }
    if (std::ranges::none_of(stride->steps.back()->change().runs(), &Entry::has_span)) extend_live_run();
  }
  return false;
}

}  // namespace corrow::dataset
