#pragma once

#include <cstdint>
#include <span>

namespace corrow {

// Sets each of `out` to the next field of `bits` bits, which is from 1 to 32. 64 readable bytes
// must follow the fields.
void unpack_fields(const char* bytes, unsigned bits, std::span<uint32_t> out);

}  // namespace corrow
