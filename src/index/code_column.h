#pragma once

#include "index/footer.h"

// The stored form of a sketch's codes. Where most rows have one code, as for flags, it holds only the others.
namespace corrow {

// Rewrites `codes` in place if that makes them much shorter, and returns their length.
size_t pack_codes(std::span<uint8_t> codes);

// Throws kInternal if `stored` is malformed.
Buffer unpack_codes(Buffer stored, size_t rows);

}  // namespace corrow
