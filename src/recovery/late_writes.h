#pragma once

#include "recovery/reinstatement.h"

// A recovery that lacked more than two machines' disks, or had old images of them, may have ended without
// acknowledged writes. Whatever turns up later is salvage. It changes no dataset: its events are offered as a
// dataset of their own, and all else is only listed. See docs/formats/notes.md.
namespace corrow::dataset {

// The eras must have no note of a write that is under way. Returns the doubts, for a person to read. Those
// that offer a dataset are carried out if an administrator has agreed to them.
std::vector<std::string> offer_late_writes(Context& context, const cluster::Findings& findings,
                                           const Evidence& evidence, Reinstatement& catalog);

}  // namespace corrow::dataset
