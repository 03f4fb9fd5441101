#include "catalog/restore.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog.pb.h"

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
  catalog_.transact([&](Transaction& transaction) {
    const auto stored = if_restored(transaction.get<Lineage>(kKey));
    if (!stored || name_of(*stored) != id)
      fail(Fault::kConflict, "{:.40?} is not the catalog's latest restore; run `corrow catalog review`", id);
    Lineage record = *stored;
    Lineage::Restore& restore = *record.mutable_restore();
    if (users) restore.set_users_agreed(true);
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
  if (!users && nodes.empty()) return nullptr;
  return {{"id", name_of(*lineage)}, {"users", users}, {"nodes", nodes}};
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
