#pragma once

#include "snapshots/context.h"

namespace corrow::dataset {

// Writes into each tag, and into a note of it, what it holds only by the receipts of release 0.7.0. A restore
// does not bring those back.
class InferredHolds {
 public:
  explicit InferredHolds(Context& context) : context_(context) {}

  // Call it regularly, from one thread of one node. Throws kRetry.
  void upkeep();

 private:
  Context& context_;
  Kv::Revision seen_ = 0;
};

}  // namespace corrow::dataset
