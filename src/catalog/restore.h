#pragma once

#include "base/api.h"
#include "catalog.pb.h"
#include "catalog/catalog.h"

// A restored catalog has forgotten the latest commits, and no disk can prove that it shows the last of them.
// So writes, the backup's users and the deletion of files all wait until an administrator has agreed.
namespace corrow {

// Notices a restore, and takes the administrator's agreement. Make it before anything else uses the catalog.
class RestoreReview {
 public:
  // Throws kRetry.
  RestoreReview(Catalog& catalog, Kv::Lineage lineage);

  void add_operations(Api& api);
  // The key "restore" of the status in docs/protocol.md. It names no node beyond `running`.
  Json status(const std::vector<NodeId>& running) const;
  // Its key "restore_files". It changes whenever the review comes to cover another disk's files.
  Json files() const;

 private:
  void agree(const Json& request);

  Catalog& catalog_;
};

// Null unless the catalog is restored, and still lacks what the disks hold beyond the backup.
std::shared_ptr<const proto::Lineage> pending_recovery(const CatalogView& view);
// Throws kRetry while it is pending.
void require_recovered(const CatalogView& view);
// The transaction also commits only if none has begun since.
void require_recovered(Transaction& transaction);
// The pending one's record. Throws kRetry unless it is pending; the transaction commits only if it still is.
proto::Lineage get_recovery(Transaction& transaction);
void put_recovery(Transaction& transaction, proto::Lineage lineage);
// Null if the catalog was never restored.
std::shared_ptr<const proto::Lineage> last_restore(const CatalogView& view);
// Only for a restored catalog. It writes the copy that `edit` has changed if that returns true.
void edit_restore(Transaction& transaction, const std::function<bool(proto::Lineage::Restore&)>& edit);
uint32_t epoch_of(const CatalogView& view);
// The transaction commits only in that epoch.
uint32_t epoch_of(Transaction& transaction);

// The node must delete no file.
bool disk_awaits_review(const CatalogView& view, NodeId node);
// The record of an account comes from the backup, and may not be trusted yet.
bool account_awaits_review(const CatalogView& view, const Record& account);

// Spares a node that is added long after a restore the review of its empty disk.
void excuse_empty_disk(Catalog& catalog, NodeId node);

}  // namespace corrow
