#pragma once

#include "writing/writing.h"

// A digest of the raw records' bytes, which is never stored. Equal lengths and checksums don't make records
// equal: all that end in their own CRC-32 have the same one. It is a sum over events, like those of digest.h.
namespace corrow::dataset {

// The events have these `numbers`.
uint64_t records_digest(std::span<const uint64_t> numbers, RawRecords records);

// The same for stored events, whose records it reads. Calls `step` after each read. Throws kRetry.
uint64_t read_records_digest(
    ObjectReader& reader, const Table& events, const std::function<void()>& step = [] {});

}  // namespace corrow::dataset
