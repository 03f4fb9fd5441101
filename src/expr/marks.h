#pragma once

#include <cstdint>
#include <span>

// A set of rows, as a bit for each, from the lowest bit of the first word on. The bits beyond the rows are 0.
namespace corrow::expr {

inline constexpr size_t kRowsPerWord = 64;
inline constexpr size_t words_for(size_t rows) { return (rows + kRowsPerWord - 1) / kRowsPerWord; }

// `marks` has words_for(rows).
void mark_all(std::span<uint64_t> marks, size_t rows);

// For each marked row i, writes numbers[i]; or first + i, if `numbers` is null. Returns how many. `numbers`
// has kRowsPerWord for each word. `out` may be the same, or else has room for so many more than it gets.
size_t list_marked(std::span<const uint64_t> marks, const uint32_t* numbers, uint32_t first, uint32_t* out);

}  // namespace corrow::expr
