#pragma once

#include "base/api.h"
#include "base/release.h"
#include "catalog/catalog.h"
#include "cluster.pb.h"

namespace corrow {

// The level at which the cluster works, and all that may join it. It never falls, so a view that lags is
// safe.
Level level_in_force(const CatalogView& view);

// The gate: may this node write a format, or make a call, that came with `level`? Until it may, the release
// before must understand all that it does. Reading and answering need no gate.
inline bool may_use(const CatalogView& view, Level level) { return level <= level_in_force(view); }

// The same gate for what a client asks. Throws kConflict, or kRetry while a recovery may yet raise the level.
void require_level(const CatalogView& view, Level level, std::string_view feature);

// Thrown at the start of a node that can't work at the cluster's level, before it has changed anything.
class KeptOut : public Error {
 public:
  explicit KeptOut(const std::string& why) : Error(Fault::kRetry, why) {}
};

// For a recovery that finds a note of `level`: the upgrade to it was finalised, even if the backup is older.
void finalise_again(Transaction& transaction, uint32_t level);

// For the transaction that enrols this node as `member`. Throws KeptOut.
void enrol_release(Transaction& transaction, cluster::Member& member, bool is_new);

// The cluster's way from one level to the next.
class Upgrade {
 public:
  // The first node to get here gives the cluster its level. A restore must have been noticed before. Throws
  // KeptOut, and kRetry.
  explicit Upgrade(Catalog& catalog);

  // The action `finalise`. `note_level` then records the level on the disks, where a recovery finds it.
  void add_operations(Api& api, const std::function<void()>& note_level);
  // Adds `upgrade`, and each node's `release`, to the status in docs/protocol.md.
  void describe(Json& status) const;

 private:
  Catalog& catalog_;
};

}  // namespace corrow
