#pragma once

#include <algorithm>
#include <span>

#include "index/footer.h"

namespace corrow {

// Some of a sketch's entries share a word of a mask.
inline constexpr uint32_t kWordEntries = 64;

// The times from `low` to `high`, both included.
struct Moment {
  Nanos low = 0;
  Nanos high = 0;
};

// For each of some events in event order, a short stretch of time that holds it.
//
// Each word of 64 entries counts ticks from its first. A tick is an aligned power of two of nanoseconds, as
// short as lets the word's counts fit. So nothing wraps, a burst has fine ticks, and a gap of hours coarsens
// only the word that spans it.
class Ticks {
 public:
  // The stored form, with counts of 16 bits. `times` ascend.
  static size_t stored_bytes(size_t entries) { return bytes_for(entries, sizeof(uint16_t)); }
  static void encode(std::span<const Nanos> times, char* out);
  // That of the `chosen` times, with counts of 32 bits, since they lie further apart.
  static size_t wide_bytes(size_t entries) { return bytes_for(entries, sizeof(uint32_t)); }
  static Bytes encode_wide(std::span<const Nanos> times, std::span<const uint32_t> chosen);

  // Of either form. Throws kInternal if `stored` is malformed.
  Ticks(Buffer stored, size_t entries);

  size_t bytes() const { return buffer_.bytes(); }

  Moment operator[](size_t entry) const {
    const size_t word = entry / kWordEntries;
    const unsigned shift = shifts_[word];
    const uint64_t tick = static_cast<uint64_t>(firsts_[word] >> shift) + count(entry);
    return {std::max(static_cast<Nanos>(tick << shift), firsts_[word]),
            static_cast<Nanos>(((tick + 1) << shift) - 1)};
  }
  // No entry from this word on is earlier.
  Nanos start_of(size_t word) const { return firsts_[word]; }
  const Nanos* starts() const { return firsts_; }

  // All entries of earlier words lie before `time`. Quick if the answer is near `guess`.
  size_t word_at(Nanos time, size_t guess) const {
    size_t low = guess, high = guess + 1;
    for (size_t step = 1; low > 0 && firsts_[low] >= time; step *= 4)
      high = std::exchange(low, low - std::min(low, step));
    for (size_t step = 1; high < words_ && firsts_[high] < time; step *= 4)
      low = std::exchange(high, std::min(high + step, words_));
    for (size_t length = high - low; length > 1; length -= length / 2)
      low += firsts_[low + length / 2] < time ? length / 2 : 0;
    while (low > 0 && (firsts_[low] | ((Nanos{1} << shifts_[low]) - 1)) >= time) --low;
    return low;
  }
  // How many of the word's entries surely lie before `time`. Those that fill the last word count as its last.
  size_t count_before(size_t word, Nanos time) const {
    const Nanos tick = time >> shifts_[word], first = firsts_[word] >> shifts_[word];
    if (tick <= first) return 0;
    const uint64_t limit = time_between(first, tick);
    return wide_ ? count_below(wide_ + word * kWordEntries, limit)
                 : count_below(narrow_ + word * kWordEntries, limit);
  }
  // How many of them may lie no later than `time`.
  size_t count_up_to(size_t word, Nanos time) const {
    const Nanos last = time | ((Nanos{1} << shifts_[word]) - 1);
    return last == kAllTime.end ? kWordEntries : count_before(word, last + 1);
  }
  // All entries before this one lie before `time`.
  size_t first_from(Nanos time, size_t guess = 0) const {
    const size_t word = word_at(time, guess);
    return std::min(word * kWordEntries + count_before(word, time), entries_);
  }

  void prefetch(size_t word) const {
    __builtin_prefetch(firsts_ + word), __builtin_prefetch(shifts_ + word);
    visit_counts([&](const auto* counts) {
      for (size_t at = 0; at < kWordEntries; at += 64 / sizeof *counts)
        __builtin_prefetch(counts + word * kWordEntries + at);
    });
  }

  // Calls `visit` with the counts of ticks of all entries, of either width.
  void visit_counts(auto visit) const { wide_ ? visit(wide_) : visit(narrow_); }
  // A tick of the word lasts 2 to this power, in nanoseconds.
  unsigned shift_of(size_t word) const { return shifts_[word]; }
  size_t words() const { return words_; }
  size_t size() const { return entries_; }

 private:
  static size_t bytes_for(size_t entries, size_t count_bytes) {
    return parts_for(entries, kWordEntries) * (kWordEntries * count_bytes + sizeof(Nanos) + 1);
  }
  template <class Count>
  static size_t count_below(const Count* counts, uint64_t limit) {
    size_t below = 0;
#pragma GCC unroll 6
    for (size_t half = kWordEntries / 2; half > 0; half /= 2)
      below += half & -size_t{counts[below + half - 1] < limit};
    return below + (counts[below] < limit);
  }
  uint32_t count(size_t entry) const { return wide_ ? wide_[entry] : narrow_[entry]; }

  Buffer buffer_;  // The counts, then each word's first time, then each word's shift.
  size_t entries_;
  size_t words_;
  const uint16_t* narrow_ = nullptr;
  const uint32_t* wide_ = nullptr;
  const Nanos* firsts_;
  const uint8_t* shifts_;
};

}  // namespace corrow
