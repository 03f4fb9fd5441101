#pragma once

#include <span>

#include "index/wire.h"

namespace corrow {

// Appends `words` (at least one) in the smallest of four forms: the words or their differences, each either
// bit-packed or as exceptions to one common value. All arithmetic wraps, so any words come back unchanged.
// If that would take `limit` bytes or more, it appends nothing and returns false.
bool encode_words(std::span<const uint64_t> words, Bytes& out, size_t limit = SIZE_MAX);

// Reads what encode_words wrote, cutting each word to T, which is unsigned. 64 readable bytes must
// follow the input.
template <class T>
void decode_words(WireReader& in, std::span<T> out);

}  // namespace corrow
