#pragma once

#include "repair/salvage.h"
#include "snapshots/context.h"

namespace corrow::dataset {

// Settles which process recovers. It falls to the first node that is up, unless that one has had its turn and
// not finished: a node that keeps crashing or is cut off must not keep the work from a sound one.
class Turn {
 public:
  Turn(Context& context, const cluster::Salvage& salvage) : context_(context), salvage_(salvage) {}

  // True if it is this process's. Throws kRetry.
  bool take() const;
  // Leaves it to the next node.
  void pass() const;
  // Throws kRetry once it is another's, or the recovery has ended.
  void check(Transaction& transaction) const;

  // The same for reading disks that turn up after the recovery. That is the first node's, which just takes
  // it.
  void take_late() const;
  void check_late(Transaction& transaction) const;

 private:
  Context& context_;
  const cluster::Salvage& salvage_;
  const uint64_t process_ = random_id();
};

}  // namespace corrow::dataset
