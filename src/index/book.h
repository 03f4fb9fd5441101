#pragma once

#include <cmath>
#include <span>
#include <vector>

#include "index/code_bits.h"
#include "index/footer.h"

namespace corrow {

// What each of a column's one-byte codes stands for, in one segment.
//
// Readers rely on three things alone. Each code's entry is true of all its rows. Equal values have equal
// codes, and code 0 is NaN. And on a grid, values whose codes differ by n lie more than n - 1 steps apart,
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
  size_t bytes() const;

  // These are of all rows.
  const Entry& all() const { return all_; }
  const CodeBits& codes() const { return codes_; }
  // Those of the rows with some of codes().
  uint32_t rows_with(const CodeBits& codes) const;
  Entry hull_of(const CodeBits& codes) const;

  // Whether higher codes stand for higher numbers. Those of flags don't.
  bool is_ordered() const { return bits_.empty(); }
  // Only if so. A code's numbers lie from its edge to the next, both included.
  std::span<const double> edges() const { return std::span(edges_).first(last_code_ + 2); }
  CodeBits within(double low, double high) const;

  // Only if not: the codes of which any row has a bit, and those of which all have it.
  struct Bit {
    CodeBits in_any;
    CodeBits in_all;
  };
  const Bit& bit(int number) const {
    const uint64_t up_to = all_.bits << (63 - number);
    return bits_[up_to >> 63 ? std::popcount(up_to) : 0];
  }

  // The stored form, given the entry of each code.
  static Bytes encode(std::span<const Entry> entries, double step);

 private:
  // False if there are none.
  bool find_edges();
  void find_bits();
  void for_each_stretch(CodeBits codes, auto visit) const;

  Entry all_;
  CodeBits codes_;
  std::vector<Bit> bits_;  // An empty one, and then those that any row has.
  double step_;
  uint8_t last_code_;
  std::vector<Entry> tree_;
  std::array<uint32_t, kCodes + 1> rows_below_{};
  std::array<double, kCodes + 1> edges_{};
};

}  // namespace corrow
