#pragma once

#include <cmath>
#include <span>
#include <vector>

#include "index/footer.h"

namespace corrow {

// What each of a column's one-byte codes stands for, in one segment.
//
// Readers rely on three things alone. Each code's entry is true of all its rows. Equal values have equal
// codes, and NaN has code 0. And on a grid, values whose codes differ by n lie more than n - 1 steps apart,
// and less than n + 1 unless one has code 1 or the last, which take all that lies outside.
class Book {
 public:
  static constexpr size_t kCodes = 256;

  // Of some rows.
  struct Entry {
    double least;  // NaN aside. An integer that a float64 can't hold is rounded outward.
    double greatest;
    uint64_t bits;  // Of integers, widened: those that any has, and those that all have.
    uint64_t ones;
    uint32_t rows;
    uint32_t nans;

    static Entry of_no_rows() { return {INFINITY, -INFINITY, 0, ~uint64_t{0}, 0, 0}; }
  };

  // Throws kInternal if it is malformed.
  Book(std::string_view stored, uint32_t rows);

  // 0 unless the codes lie on a grid.
  double step() const { return step_; }
  // A power of two. No row has a higher code.
  size_t size() const { return tree_.size() / 2; }
  uint8_t last_code() const { return last_code_; }
  // Any code may be asked for.
  const Entry& operator[](uint8_t code) const { return tree_[size() + (code & (size() - 1))]; }
  // Entry 1 is of all rows, and the halves of entry n are 2n and 2n + 1. The codes start at size().
  std::span<const Entry> tree() const { return tree_; }
  size_t bytes() const { return sizeof(Book) + tree_.size() * sizeof(Entry); }

  // The stored form, given the entry of each code.
  static Bytes encode(std::span<const Entry> entries, double step);

 private:
  double step_;
  uint8_t last_code_;
  std::vector<Entry> tree_;
};

}  // namespace corrow
