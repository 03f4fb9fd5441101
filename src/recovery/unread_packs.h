#pragma once

#include "recovery/reinstatement.h"

namespace corrow::dataset {

// For the versions whose segments were not all found: adopts each pack that may have records of those
// segments, by its label, and notes its volume as used. A pack whose label can't be had is adopted too.
void keep_unread_packs(Context& context, const cluster::Salvage& salvage, const cluster::Findings& findings,
                       const Reinstatement& catalog, const Progress& progress);

}  // namespace corrow::dataset
