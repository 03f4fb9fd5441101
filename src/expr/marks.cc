#include "expr/marks.h"

#include <algorithm>

#include "expr/kernels.h"

namespace corrow::expr {

void mark_all(std::span<uint64_t> marks, size_t rows) {
  std::ranges::fill(marks, UINT64_MAX);
  if (rows % kRowsPerWord > 0) marks.back() >>= kRowsPerWord - rows % kRowsPerWord;
}

size_t list_marked(std::span<const uint64_t> marks, const uint32_t* numbers, uint32_t first, uint32_t* out) {
  return Kernels::best().list_marked(marks, numbers, first, out);
}

}  // namespace corrow::expr
