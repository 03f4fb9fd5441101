#pragma once

#include <functional>
#include <map>

#include "search/pipeline/events.h"

namespace corrow {

// Some sets of the same rows, as bits.
class RowSets {
 public:
  using Word = uint64_t;
  static constexpr size_t kWordBits = 64;

  RowSets(size_t sets, size_t rows) : words_((rows + kWordBits - 1) / kWordBits), bits_(sets * words_) {}

  std::span<Word> operator[](size_t set) { return std::span(bits_).subspan(set * words_, words_); }
  std::span<const Word> operator[](size_t set) const {
    return std::span(bits_).subspan(set * words_, words_);
  }
  void insert(size_t set, uint32_t row) { (*this)[set][row / kWordBits] |= Word{1} << row % kWordBits; }
  // How many of its rows lie from `first` to before `end`.
  int64_t count(size_t set, size_t first = 0, size_t end = SIZE_MAX) const;
  Indices rows(size_t set) const;

 private:
  size_t words_;
  std::vector<Word> bits_;
};

// Many tests of the same rows. Those of a sweep mostly form a ladder, in which each is proved to imply the
// next. A row finds its place on that by bisection, so it takes 7 tests in place of 100.
class Ladders {
 public:
  explicit Ladders(const Plan& plan) : plan_(&plan) {}

  // Returns the test's number, which equal tests share. Throws kInput.
  size_t add(const expr::Expression& test);
  std::span<const expr::Program> programs() const { return programs_; }

  // The indices of those of `among` that pass.
  using Select = std::function<Indices(const expr::Program& test, const Indices& among)>;
  // `passed` has a set for each test. Row i stands for owners[i] there, which passes if any of its rows does.
  // Call finish() after the last rows.
  void climb(const Indices& owners, const Select& select, RowSets& passed) const;
  void climb(const Indices& owners, const Tuples& rows, RowSets& passed) const;
  void finish(RowSets& passed) const;

 private:
  struct Ladder {
    std::vector<size_t> rungs;  // The strictest first.
    // If all are limits on this one float, it is worked out once. A rung passes if it times `sign` is at most
    // the rung's limit.
    std::optional<expr::Program> term;
    double sign = 1;
    std::vector<double> limits;
  };

  size_t add_new(const expr::Expression& test);
  size_t insert(const expr::Expression& test, Ladder& ladder, size_t place);
  void climb(const Ladder& ladder, const Indices& owners, const Select& select, RowSets& passed) const;

  const Plan* plan_;
  std::vector<expr::Expression> tests_;
  std::vector<expr::Program> programs_;
  std::vector<Ladder> ladders_;
  std::map<expr::NodePtr, size_t> known_;
};

}  // namespace corrow
