#include "removal/collector.h"

#include <ranges>

#include "catalog/restore.h"
#include "removal/release.h"
#include "removal/unused.h"
#include "writing/notes.h"

namespace corrow::dataset {
namespace {

// Well within what the catalog takes in one commit.
constexpr size_t kBytesInChange = 256 << 10;
constexpr size_t kBoundsAtOnce = 4096;
constexpr size_t kVersionsInChange = 4096;
// A try that fails leaves the disks alone for this many times as long as it took.
constexpr int kRest = 4;

// The packs come first. Until its version is freed, they can be found again.
std::vector<pb::Removal> as_removals(const PackSet& packs, std::span<const VersionId> versions) {
  std::vector<pb::Removal> removals(1);
  size_t bytes = 0;
  for (const auto& [volume, numbers] : packs) {
    for (const auto bounds : numbers.bounds() | std::views::chunk(kBoundsAtOnce)) {
      if (bytes >= kBytesInChange) removals.emplace_back(), bytes = 0;
      pb::Removal::Packs& listed = *removals.back().add_packs();
      listed.set_volume(volume);
      listed.mutable_bounds()->Add(bounds.begin(), bounds.end());
      bytes += listed.ByteSizeLong();
    }
  }
  for (const VersionId id : versions) {
    if (removals.back().versions_size() == kVersionsInChange) removals.emplace_back();
    *removals.back().add_versions() = run_change(id, 0, std::nullopt);
  }
  return removals;
}

// It changes whenever writes may have come back after a restore.
std::string restore_state(const CatalogView& view) {
  const auto lineage = last_restore(view);
  return lineage ? lineage->SerializeAsString() : "";
}

// Writes that have turned up after a restore may name any pack, and are in no dataset yet.
bool awaits_late_writes(const CatalogView& view) {
  const auto lineage = last_restore(view);
  return lineage && (lineage->restore().late() > 0 || !lineage->restore().late_doubts().empty());
}

}  // namespace

void Collector::release_pending(const std::string& dataset) {
  const std::vector<pb::Freeing> pending = pending_freeings(context_.catalog.view());
  for (const pb::Freeing& freeing : pending) {
    if (freeing.dataset() != dataset) continue;
    note_changes(context_, dataset, freeing.revision());
    release(context_, freeing, [&](const auto& body) {
      context_.catalog.transact([&](Transaction& transaction) {
        require_recovered(transaction);
        body(transaction);
      });
    });
  }
}

void Collector::collect(const std::string& dataset, const std::stop_token& stop) {
  std::optional<Unused> unused;
  std::shared_ptr<const RunTable> seen;
  std::string restore;
  {
    const CatalogView view = context_.catalog.view();
    if (awaits_late_writes(view))
      fail(Fault::kRetry, "nothing is freed until `corrow catalog review` has no doubt left");
    unused.emplace(view, dataset);
    seen = context_.tables.latest(view, dataset);
    restore = restore_state(view);
  }
  if (unused->versions().empty()) return;
  for (const pb::Removal& removal : as_removals(unused->find_packs(context_, stop), unused->versions())) {
    context_.catalog.transact([&](Transaction& transaction) {
      const auto table = context_.tables.latest(transaction, dataset);
      const CatalogView& view = transaction.unguarded();
      if (restore_state(view) != restore || !is_of_history(view, dataset, *seen))
        fail(Fault::kRetry, "a restore has overtaken the search for unused data");
      // A try that has landed unseen is made again, which does no harm.
      put_removal(transaction, dataset, *table, AgreedTime(), removal);
    });
    release_pending(dataset);
  }
  context_.counters["versions_freed"] += std::ssize(unused->versions());
}

void Collector::upkeep(const std::stop_token& stop) {
  std::map<std::string, Kv::Revision> due;
  {
    const CatalogView view = context_.catalog.view();
    if (pending_recovery(view)) return;
    view.scan<pb::Expiry>(key::kExpiries, [&](const std::string& key, const auto&) {
      due[key.substr(key::kExpiries.size())] = view.find(key)->changed();
    });
    std::erase_if(due, [&](const auto& each) { return collected_[each.first] == each.second; });
    for (const pb::Freeing& freeing : pending_freeings(view))
      due.try_emplace(freeing.dataset(), collected_[freeing.dataset()]);
  }
  std::exception_ptr failure;  // One dataset whose segments are out of reach does not hold up the others.
  for (const auto& [dataset, expiry] : due) {
    const auto start = Clock::now();
    if (start < next_try_[dataset]) continue;
    try {
      release_pending(dataset);
      collect(dataset, stop);
      collected_[dataset] = expiry;
    } catch (const Error&) {
      failure = std::current_exception();
      next_try_[dataset] = Clock::now() + kRest * (Clock::now() - start);
    }
  }
  if (failure) std::rethrow_exception(failure);
}

}  // namespace corrow::dataset
