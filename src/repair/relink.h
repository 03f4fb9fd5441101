#pragma once

#include "repair/salvage.h"

namespace corrow::cluster {

// What is known of the packs that nothing needs.
struct Unwanted {
  std::map<uint64_t, NumberSet> freed;  // By volume.
  bool all_uncommitted = false;         // The recovery has adopted all that it will.
};

// After a restore: enters again the recodings that the catalog has forgotten, from the maps that were found,
// and notes all recoded volumes in `findings`. The first call comes before any other object is adopted.
void relink_recodings(Catalog& catalog, const Salvage& salvage, Findings& findings, const Unwanted& unwanted,
                      const std::function<void(Transaction&)>& precondition);

}  // namespace corrow::cluster
