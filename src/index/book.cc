#include "index/book.h"

#include <bit>

namespace corrow {
namespace {

Book::Entry joined(const Book::Entry& a, const Book::Entry& b) {
  return {std::min(a.least, b.least),
          std::max(a.greatest, b.greatest),
          a.bits | b.bits,
          a.ones & b.ones,
          a.rows + b.rows,
          a.nans + b.nans};
}

}  // namespace

Book::Book(std::string_view stored, uint32_t rows) {
  WireReader in(stored);
  step_ = std::bit_cast<double>(in.get<uint64_t>());
  const size_t codes = in.get<uint32_t>();
  require_well_formed(codes > 0 && codes <= kCodes, "a code is one byte");
  last_code_ = codes - 1;
  tree_.assign(2 * std::bit_ceil(codes), Entry::of_no_rows());
  in.bytes(codes * sizeof(Entry)).copy(reinterpret_cast<char*>(&tree_[size()]), codes * sizeof(Entry));
  for (size_t node = size() - 1; node > 0; --node) tree_[node] = joined(tree_[2 * node], tree_[2 * node + 1]);
  require_well_formed(in.done() && tree_[1].rows == rows, "a book counts every row");
  all_ = tree_[1];
  require_well_formed(all_.nans == (*this)[0].nans && all_.nans == (*this)[0].rows, "code 0 is NaN");
  for (size_t code = 0; code < codes; ++code) {
    rows_below_[code + 1] = rows_below_[code] + (*this)[code].rows;
    if ((*this)[code].rows > 0) codes_.insert(code);
  }
  if (!find_edges()) find_bits();
}

bool Book::find_edges() {
  edges_[last_code_ + 1] = all_.greatest;
  for (size_t code = last_code_ + 1; code-- > 0;) {
    if (!((*this)[code].greatest <= edges_[code + 1])) return false;
    edges_[code] = std::min(edges_[code + 1], (*this)[code].least);
  }
  return true;
}

void Book::find_bits() {
  bits_.resize(1 + std::popcount(all_.bits));
  uint64_t left = all_.bits;
  for (Bit& bit : std::span(bits_).subspan(1)) {
    codes_.for_each([&, own = left & -left](size_t code) {
      if ((*this)[code].bits & own) bit.in_any.insert(code);
      if ((*this)[code].ones & own) bit.in_all.insert(code);
    });
    left &= left - 1;
  }
}

size_t Book::bytes() const {
  return sizeof(Book) + std::span(tree_).size_bytes() + std::span(edges_).size_bytes() +
         std::span(bits_).size_bytes() + std::span(rows_below_).size_bytes();
}

// A stretch goes on over codes that no row has.
void Book::for_each_stretch(CodeBits codes, auto visit) const {
  for (const CodeBits others = codes_ - codes; !codes.empty();) {
    const size_t first = codes.front(), end = (others & CodeBits::between(first, kCodes)).front();
    visit(first, std::min<size_t>(end, last_code_ + 1));
    codes = codes & CodeBits::between(end, kCodes);
  }
}

uint32_t Book::rows_with(const CodeBits& codes) const {
  uint32_t rows = 0;
  for_each_stretch(codes, [&](size_t first, size_t end) { rows += rows_below_[end] - rows_below_[first]; });
  return rows;
}

Book::Entry Book::hull_of(const CodeBits& codes) const {
  if (codes == codes_) return all_;
  Entry hull = Entry::of_no_rows();
  for_each_stretch(codes, [&](size_t first, size_t end) {
    for (first += size(), end += size(); first < end; first /= 2, end /= 2) {
      if (first % 2 == 1) hull = joined(hull, tree_[first++]);
      if (end % 2 == 1) hull = joined(hull, tree_[--end]);
    }
  });
  return hull;
}

CodeBits Book::within(double low, double high) const {
  auto count = [&](auto is_before) {
    size_t first = 0;
    for (size_t length = edges().size(); length > 1; length -= length / 2)
      first += length / 2 & -size_t{is_before(edges_[first + length / 2])};
    return first + is_before(edges_[first]);
  };
  const size_t first = count([&](double edge) { return edge < low; }),
               end = count([&](double edge) { return edge <= high; });
  return CodeBits::between(std::max<size_t>(first, 1), std::max<size_t>(end, 1) - 1);
}

Bytes Book::encode(std::span<const Entry> entries, double step) {
  while (entries.back().rows == 0) entries = entries.first(entries.size() - 1);
  Bytes stored;
  put(stored, std::bit_cast<uint64_t>(step));
  put<uint32_t>(stored, entries.size());
  return stored.append(reinterpret_cast<const char*>(entries.data()), entries.size_bytes());
}

}  // namespace corrow
