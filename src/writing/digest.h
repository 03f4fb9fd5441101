#pragma once

#include "base/table.h"

// Digests of a run's content. Each is a sum over events, so those of any parts, in any order, add up to the
// whole's. They are stored: docs/formats/datasets.md defines them.
namespace corrow::dataset {

// Covers the names, types and values of all columns but the address, whatever their order. All NaNs are
// equal.
uint64_t fields_digest(const Table& events);

// Covers which events have a raw record, and its length and checksum; not where it lies.
uint64_t raw_digest(const Table& events);

// The sum of their records' lengths.
uint64_t named_raw_bytes(const Table& events);

}  // namespace corrow::dataset
