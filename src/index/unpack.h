#pragma once

#include <cstdint>
#include <span>

#include "base/address.h"

namespace corrow {

// Sets each of `out` to the next field of `bits` bits, which is from 1 to 32. 64 readable bytes
// must follow the fields.
void unpack_fields(const char* bytes, unsigned bits, std::span<uint32_t> out);

// Adds `base` and each field in turn to `sum`, writes each total to `out`, and returns the last.
uint64_t add_up(std::span<const uint32_t> fields, uint64_t base, uint64_t sum, uint32_t* out);
uint64_t add_up(std::span<const uint32_t> fields, uint64_t base, uint64_t sum, uint64_t* out);

// Makes addresses of their stored sequences. `others` has the objects, then the fragments, gaps, lengths,
// checksums and seals, and is spoiled.
void join_addresses(std::span<const uint64_t> volumes, std::span<uint32_t> others, std::span<Address> out);

}  // namespace corrow
