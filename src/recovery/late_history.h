#pragma once

#include "recovery/reinstatement.h"

// A recovery that lacked more than two machines' disks, or had old images of them, may have ended without
// acknowledged writes. Others may write while those come back, and what they have written always stays. See
// docs/formats/notes.md.
namespace corrow::dataset {

// `is_older` must accept no note of the present history. Returns what can't come back, for a person to read.
std::vector<std::string> bring_back(Context& context, const cluster::Findings& findings,
                                    Reinstatement& catalog,
                                    const std::function<bool(ObjectId note, uint32_t epoch)>& is_older);

}  // namespace corrow::dataset
