#include "index/book.h"

#include <bit>

namespace corrow {

Book::Book(std::string_view stored, uint32_t rows) {
  WireReader in(stored);
  step_ = std::bit_cast<double>(in.get<uint64_t>());
  const size_t codes = in.get<uint32_t>();
  require_well_formed(codes > 0 && codes <= kCodes, "a code is one byte");
  last_code_ = codes - 1;
  tree_.assign(2 * std::bit_ceil(codes), Entry::of_no_rows());
  in.bytes(codes * sizeof(Entry)).copy(reinterpret_cast<char*>(&tree_[size()]), codes * sizeof(Entry));
  for (size_t node = size() - 1; node > 0; --node) {
    const Entry &a = tree_[2 * node], &b = tree_[2 * node + 1];
    tree_[node] = {std::min(a.least, b.least),
                   std::max(a.greatest, b.greatest),
                   a.bits | b.bits,
                   a.ones & b.ones,
                   a.rows + b.rows,
                   a.nans + b.nans};
  }
  require_well_formed(in.done() && tree_[1].rows == rows, "a book counts every row");
}

Bytes Book::encode(std::span<const Entry> entries, double step) {
  while (entries.back().rows == 0) entries = entries.first(entries.size() - 1);
  Bytes stored;
  put(stored, std::bit_cast<uint64_t>(step));
  put<uint32_t>(stored, entries.size());
  return stored.append(reinterpret_cast<const char*>(entries.data()), entries.size_bytes());
}

}  // namespace corrow
