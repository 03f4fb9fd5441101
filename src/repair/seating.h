#pragma once

#include "repair/findings.h"
#include "volumes/volume.h"

// Gives a volume's slots to the nodes on whose disks its fragments were found.
namespace corrow::cluster {

// Raw records get up to `parity` fragments of parity. Throws kRetry if there are too few nodes.
Volume make_volume(const Findings& findings, uint64_t id, const NumberSet& objects, uint32_t parity);

// Commits and seals. Nodes are noted to lack the fragments that were not found on them.
void add_objects(Volume& volume, const Findings& findings, uint64_t id, const NumberSet& added);

// Whether it is sealed, and its code is unknown or its slots lack an object that was found.
bool needs_reseating(const Volume& volume, const Findings& findings, uint64_t id);
// A slot may have got what a backup says that it lacks. That counts at once for objects that would otherwise
// be out of reach, which repair then reads. False if there are none.
bool drop_stale_marks(Volume& volume, const Findings& findings, uint64_t id);
// Throws as make_volume().
void reseat_volume(Volume& volume, const Findings& findings, uint64_t id, uint32_t parity);

}  // namespace corrow::cluster
