#pragma once

#include "repair/findings.h"
#include "snapshots/context.h"

namespace corrow::dataset {

// Whether the disks lack a segment or a pack that a snapshot needs. A backup also names objects that have
// since been deleted for good reason, so the volumes alone can't tell. What is written off does not count.
bool lacks_needed_objects(const Catalog& catalog, const cluster::Findings& findings);

}  // namespace corrow::dataset
