#include "recovery/late_removals.h"

#include <algorithm>
#include <ranges>

#include "membership/untraced.h"
#include "recovery/memo_writer.h"
#include "removal/unused.h"
#include "snapshots/expiry.h"
#include "snapshots/tags.h"
#include "writing/affirmed.h"

namespace corrow::dataset {
namespace {

// A friend's values and tags rest on this dataset's events.
bool was_written_after(Transaction& transaction, RunTables& tables, const std::string& dataset,
                       uint32_t epoch) {
  const CatalogView& view = transaction.unguarded();
  const auto was_written = [&](const std::string& name) {
    const auto table = tables.latest(view, name);
    const auto addition = an_addition_in(view, *table);
    const bool may_be_friend =
        addition ? addition->of_dataset() == dataset : table->closed.empty() && !table->live;
    return (name == dataset || may_be_friend) && !affirmed_after(transaction, name, epoch).empty();
  };
  return cluster::is_untraced_after(view, epoch) || std::ranges::any_of(datasets_in(view), was_written);
}

// A friend's tag stays if its own removal can't follow.
bool expires_what_is_held(const CatalogView& view, const std::string& dataset,
                          const std::set<std::string>& untagged, const pb::Removal& removal) {
  return removal.has_expiry() &&
         std::ranges::any_of(
             held_revisions(view, dataset, untagged) | std::views::keys, [&](uint64_t revision) {
               return has_expired(removal.expiry(), revision) && !has_expired(view, dataset, revision);
             });
}

// The era has spared the packs of just those versions that it knew and kept.
bool frees_what_is_kept_apart(const CatalogView& view, const Era& era, const std::string& dataset,
                              const pb::Removal& removal) {
  if (removal.packs().empty() && removal.versions().empty()) return false;
  std::set<VersionId> freed;
  for (const Era::Dataset& each : era.datasets | std::views::values) {
    for (const pb::Note::Step& step : each.steps | std::views::values)
      freed.insert_range(step.change().removal().versions() | std::views::transform(id_of));
  }
  return std::ranges::any_of(kept_beside(view, dataset), [&](VersionId id) {
    return freed.contains(id) || era.run(id).furthest() == nullptr;
  });
}

}  // namespace

bool may_remove(Transaction& transaction, RunTables& tables, const Evidence& evidence, const Era& era,
                const std::string& dataset, std::span<const pb::Note::Step* const> steps) {
  const CatalogView& view = transaction.unguarded();
  std::set<std::string> untagged;
  bool removes = false;
  for (const pb::Note::Step* step : steps) {
    if (!step->change().has_removal() || step->change().has_repeat()) continue;
    const pb::Removal& removal = step->change().removal();
    removes = true;
    untagged.insert(removal.tag());
    if (expires_what_is_held(view, dataset, untagged, removal) ||
        frees_what_is_kept_apart(view, era, dataset, removal))
      return false;
  }
  // Only its own catalog could tell whether an earlier release ran in a history in between.
  const bool is_latest = era.epoch == evidence.eras.front().epoch;
  return !removes || (is_latest && !was_written_after(transaction, tables, dataset, era.epoch));
}

}  // namespace corrow::dataset
