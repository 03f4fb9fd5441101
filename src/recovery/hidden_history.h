#pragma once

#include "repair/salvage.h"
#include "snapshots/context.h"

namespace corrow::dataset {

// Old images may have hidden an earlier recovery from the last one, which has then used its epoch again. That
// one's notes lie in volumes that the catalog does not know, until any of their segments is read.
class HiddenHistory {
 public:
  // Enters those volumes, and takes the catalog beyond the epochs of their notes and of the memo. Throws
  // kRetry.
  HiddenHistory(Context& context, const cluster::Findings& findings,
                const cluster::Salvage::Precondition& precondition);

  // Whether the note is from before the last recovery.
  bool is_older(ObjectId note, uint32_t epoch) const;

  // Leaves a note by which a later recovery can tell the two histories apart. Throws kRetry.
  void disown() const;

 private:
  Context& context_;
  uint32_t first_epoch_ = 0;
  std::set<uint64_t> volumes_;
};

}  // namespace corrow::dataset
