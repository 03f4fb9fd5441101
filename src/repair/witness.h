#pragma once

#include "catalog/restore.h"
#include "repair/inspector.h"

namespace corrow::cluster {

// The node awaits a review, or will once it has reported a disk. Ask right before deleting, since a disk can
// come at any time.
bool must_keep_files(Context context);

// A recovery is reading the disks, or will once this node has reported one.
bool awaits_reading(Context context);

// Keeps this node's disks good witnesses for a recovery. A disk that came empty counts as one once the node
// has caught up. If a recovery has ended without a disk that is now in service, it asks for that to be read,
// and for the node's files to be reviewed again.
class Witness {
 public:
  // Make it before the node's first inventory.
  Witness(Context context, Inspector& inspector) : context_(context), inspector_(inspector) {}

  // Call it regularly, from one thread, before the sweeper. Throws kRetry.
  void tick();

 private:
  Context context_;
  Inspector& inspector_;
  // As it stood at the last inventory.
  std::shared_ptr<const proto::Lineage> lineage_ = last_restore(context_.catalog.view());
  std::set<uint64_t> reported_;  // The labels of the disks that were in service at the last tick.
};

}  // namespace corrow::cluster
