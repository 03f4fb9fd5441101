#pragma once

#include "recovery/reinstatement.h"

// A recovery that lacked more than two machines' disks, or had old images of them, may have ended without
// acknowledged writes. Those that follow on from the catalog's history come back in place. The others are
// never mixed into it: they are offered as a dataset of their own. See docs/formats/notes.md.
namespace corrow::dataset {

// The eras must have no note of a write that is under way. Returns the doubts, for a person to read. Those
// that offer a dataset are carried out if an administrator has agreed to them.
std::vector<std::string> bring_back(Context& context, const cluster::Findings& findings,
                                    const Evidence& evidence, Reinstatement& catalog);

}  // namespace corrow::dataset
