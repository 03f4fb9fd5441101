#pragma once

#include <bit>

#include "search/coarse/bounds.h"
#include "search/coarse/kernels.h"

namespace corrow::coarse {

// A filter, as tables of verdicts for one segment's codes.
class Sieve {
 public:
  Sieve(const Filter& filter, const Bounds& bounds);

  // A formula that is estimated for each event, unless the event's code in one column says yes.
  struct Term {
    // Those of `events` at `among` for which it must be.
    std::vector<uint32_t> doubtful(const Entries& events, std::span<const uint32_t> among) const;

    const Formula* formula;
    size_t column;
    CodeBits sure;
  };

  // What a sieve leaves to others.
  const std::vector<Term>& rest() const { return rest_; }
  const std::vector<Filter::Literal>& classes() const { return *classes_; }
  const std::vector<std::vector<Sieve>>& choices() const { return choices_; }

  // Lowers the verdicts of those of `events` at `among` to what its tables say.
  void lower(const Entries& events, std::span<const uint32_t> among, Verdict* verdicts) const;

  // Clears bits of entries that fail, in the layer's words from `first` on. It stops trying a column that it
  // has seen to clear few, and tries no more once a word has `enough` bits on average.
  void keep(Layer& layer, size_t first, std::span<Mask> masks, double enough);

  // Clears all bits but those of entries that surely pass by its tables, its own classes aside.
  void keep_sure(Layer& layer, size_t first, std::span<Mask> masks) const;

  // For keep(), which will soon be asked for that word.
  void prefetch(Layer& layer, size_t word) const;

  // No more of the segment's rows pass.
  uint32_t most_rows() const { return at_most_ == kNo ? 0 : tables_.empty() ? rows_ : tables_.front().rows; }
  // The column that passes the fewest rows, with the codes that may pass.
  std::optional<std::pair<size_t, CodeSet>> lead() const {
    if (tables_.empty()) return std::nullopt;
    return {{tables_.front().column, tables_.front().may_pass}};
  }
  // No row that passes is less rare.
  Rarity rarity() const { return rarity_; }
  // Whether the skim is a list that has every row which passes.
  bool lies_in(const Skim& skim) const;

 private:
  struct Table {
    size_t column;
    std::array<Verdict, Book::kCodes> verdicts;
    CodeSet may_pass;
    size_t least = Book::kCodes;  // Of those codes.
    uint32_t rows = 0;            // With them.
    uint64_t tried = 0;
    uint64_t kept = 0;
  };

  class Maker;

  explicit Sieve(uint32_t rows);
  const Table* find(size_t column) const;

  uint32_t rows_;
  const std::vector<Filter::Literal>* classes_;
  Verdict at_most_ = kYes;
  Rarity rarity_ = 0;
  std::vector<Table> tables_;  // Those that pass the fewest rows first.
  std::vector<std::vector<Sieve>> choices_;
  std::vector<Term> rest_;
  std::vector<std::shared_ptr<const Formula>> own_terms_;  // As they are in this segment.
};

// The entries of one layer that may pass a sieve. Their masks are worked out as they are asked for.
class Selection {
 public:
  // Rows from `end_row` on are not in the snapshot.
  Selection(Sieve& sieve, Layer& layer, uint32_t end_row, Counter& tested);
  Selection(const Selection&) = delete;
  ~Selection() { tested_ += static_cast<int64_t>(entries_tested_); }

  double enough = 0;  // See Sieve::keep().

  Sieve& sieve() const { return sieve_; }
  Layer& layer() const { return layer_; }
  // No later entry passes.
  uint32_t size() const { return size_; }
  size_t words() const { return parts_for(size_, kWordEntries); }

  // Up to words(), and one word beyond.
  std::span<const Mask> masks(size_t first, size_t end) {
    for (size_t strip = first / kStripWords; strip * kStripWords < end; ++strip)
      if (!filled_[strip]) [[unlikely]]
        fill(strip, end);
    return {masks_.get() + first, end - first};
  }
  Mask operator[](size_t word) { return masks(word, word + 1).front(); }

  // For those that were tested without their masks.
  void note_tested(size_t entries) { entries_tested_ += entries; }

  // Ticks::word_at(), near the last answer.
  size_t word_at(Nanos time) { return last_word_ = layer_.ticks().word_at(time, last_word_); }

 private:
  static constexpr size_t kStripWords = 2;

  void fill(size_t strip, size_t end);

  Sieve& sieve_;
  Layer& layer_;
  Counter& tested_;
  const uint32_t size_;
  std::vector<uint8_t> filled_;  // By strip.
  std::unique_ptr<Mask[]> masks_;
  size_t entries_tested_ = 0;
  size_t last_word_ = 0;
};

// append_bits() may write so many numbers past its last.
inline constexpr size_t kBitsAtOnce = 4;

// Appends `first` plus the number of each bit. Most masks have few, and cost no mispredicted branch.
inline uint32_t* append_bits(Mask mask, uint32_t first, uint32_t* out) {
  uint32_t* const end = out + std::popcount(mask);
  do {
    for (size_t step = 0; step < kBitsAtOnce; ++step, mask &= mask - 1)
      out[step] = first + std::countr_zero(mask | Mask{1} << 63);
    out += kBitsAtOnce;
  } while (out < end);
  return end;
}

// The bits from this one on, and those below it. It is at most 64.
inline Mask bits_from(size_t bit) { return bit < kWordEntries ? ~Mask{0} << bit : 0; }
inline Mask bits_below(size_t bit) { return ~bits_from(bit); }

}  // namespace corrow::coarse
