#include "catalog/restore.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace corrow {
namespace {

using proto::Lineage;

const std::string kKey = "lineage";

// Null if the catalog was never restored.
std::shared_ptr<const Lineage> if_restored(std::shared_ptr<const Lineage> lineage) {
  return lineage && lineage->has_restore() ? std::move(lineage) : nullptr;
}

bool is_agreed(const Lineage::Restore& restore, NodeId node) {
  return std::ranges::contains(restore.nodes_agreed(), node);
}

std::string name_of(const Lineage& lineage) { return std::format("{:016x}", lineage.id()); }

}  // namespace

RestoreReview::RestoreReview(Catalog& catalog, Kv::Lineage lineage) : catalog_(catalog) {
  bool noticed = false;
  catalog.transact([&](Transaction& transaction) {
    const auto stored = transaction.get<Lineage>(kKey);
    if (stored && stored->id() == lineage.id) return;
    Lineage record;
    record.set_id(lineage.id);
    if (stored) record.set_epoch(stored->epoch());
    // A backup of stored format 1 or 2 may have no such record.
    noticed = stored || lineage.restored;
    if (noticed) record.mutable_restore()->set_revision(transaction.unguarded().revision());
    transaction.put(kKey, std::move(record));
  });
  if (noticed) spdlog::warn("the catalog has been restored from a backup: run `corrow catalog review`");
}

void RestoreReview::add_operations(Api& api) {
  api.actions["agree_to_restore"] = {Role::kAdmin, [this](const Caller&, const Json& request) {
                                       agree(request);
                                       return Json::object();
                                     }};
}

void RestoreReview::agree(const Json& request) {
  const std::string id = request.at("id");
  const bool users = request.value("users", false);
  const auto nodes = request.value("nodes", std::set<NodeId>());
  const auto doubts = request.value("doubts", std::vector<std::string>());
  catalog_.transact([&](Transaction& transaction) {
    const auto stored = if_restored(transaction.get<Lineage>(kKey));
    if (!stored || name_of(*stored) != id)
      fail(Fault::kConflict, "{:.40?} is not the catalog's latest restore; run `corrow catalog review`", id);
    if (!nodes.empty()) require_recovered(transaction.unguarded());
    Lineage record = *stored;
    Lineage::Restore& restore = *record.mutable_restore();
    if (users) restore.set_users_agreed(true);
    for (const std::string& doubt : doubts) {
      const auto shown = std::ranges::find(restore.doubts(), doubt);
      if (shown == restore.doubts().end()) continue;
      restore.mutable_doubts()->erase(shown);
      restore.add_doubts_agreed(doubt);
    }
    for (const NodeId node : nodes) {
      if (!is_agreed(restore, node)) restore.add_nodes_agreed(node);
    }
    transaction.put(kKey, std::move(record));
  });
}

Json RestoreReview::status(const std::vector<NodeId>& running) const {
  const auto lineage = if_restored(catalog_.view().get<Lineage>(kKey));
  if (!lineage) return nullptr;
  std::vector<NodeId> nodes = running;
  std::erase_if(nodes, [&](NodeId node) { return is_agreed(lineage->restore(), node); });
  const bool users = !lineage->restore().users_agreed();
  const bool recovered = lineage->restore().recovered();
  if (recovered && !users && nodes.empty()) return nullptr;
  const Json recovery = {{"doubts", std::vector<std::string>(std::from_range, lineage->restore().doubts())}};
  return {{"id", name_of(*lineage)},
          {"users", users},
          {"nodes", nodes},
          {"recovery", recovered ? Json() : recovery}};
}

std::shared_ptr<const Lineage> pending_recovery(const CatalogView& view) {
  auto lineage = if_restored(view.get<Lineage>(kKey));
  return lineage && !lineage->restore().recovered() ? std::move(lineage) : nullptr;
}

void require_recovered(const CatalogView& view) {
  if (!pending_recovery(view)) return;
  fail(Fault::kRetry,
       "the catalog was restored from a backup, and is recovering what the disks hold beyond it; if this "
       "lasts, an administrator should run `corrow catalog review`");
}

Lineage get_recovery(Transaction& transaction) {
  if (!pending_recovery(transaction.unguarded())) fail(Fault::kRetry, "the recovery has ended");
  return *transaction.get<Lineage>(kKey);
}

void put_recovery(Transaction& transaction, Lineage lineage) { transaction.put(kKey, std::move(lineage)); }

uint32_t epoch_of(const CatalogView& view) {
  const auto lineage = view.get<Lineage>(kKey);
  return lineage ? lineage->epoch() : 0;
}

bool disk_awaits_review(const CatalogView& view, NodeId node) {
  const auto lineage = if_restored(view.get<Lineage>(kKey));
  return lineage && !is_agreed(lineage->restore(), node);
}

bool account_awaits_review(const CatalogView& view, const Record& account) {
  const auto lineage = if_restored(view.get<Lineage>(kKey));
  return lineage && !lineage->restore().users_agreed() && account.changed() <= lineage->restore().revision();
}

// Not before the first agreement: until then a disk that is empty may only have failed to be mounted.
void excuse_empty_disk(Catalog& catalog, NodeId node) {
  if (!disk_awaits_review(catalog.view(), node)) return;
  catalog.transact([&](Transaction& transaction) {
    Lineage record = *transaction.get<Lineage>(kKey);
    if (record.restore().nodes_agreed().empty() || is_agreed(record.restore(), node)) return;
    record.mutable_restore()->add_nodes_agreed(node);
    transaction.put(kKey, std::move(record));
  });
}

}  // namespace corrow
