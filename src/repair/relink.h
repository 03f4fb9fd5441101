#pragma once

#include "repair/salvage.h"

namespace corrow::cluster {

// After a restore: enters again the recodings that the catalog has forgotten, from the maps that were found,
// and notes all recoded volumes in `findings`. It comes before any other object is adopted.
void relink_recodings(Catalog& catalog, const Salvage& salvage, Findings& findings,
                      const std::function<void(Transaction&)>& precondition);

}  // namespace corrow::cluster
