#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace corrow {

// A set of one-byte codes.
struct CodeBits {
  std::array<uint64_t, 4> words{};

  // From `first` to before `end`.
  static CodeBits between(size_t first, size_t end) { return below(end) - below(first); }

  void insert(size_t code) { words[code / 64] |= uint64_t{1} << code % 64; }
  bool empty() const { return (words[0] | words[1] | words[2] | words[3]) == 0; }
  size_t size() const {
    size_t count = 0;
    for (const uint64_t word : words) count += std::popcount(word);
    return count;
  }
  // 256 if it is empty.
  size_t front() const {
    size_t word = 0;
    while (word < 3 && words[word] == 0) ++word;
    return 64 * word + std::countr_zero(words[word]);
  }
  // It is not empty.
  size_t back() const {
    size_t word = 3;
    while (word > 0 && words[word] == 0) --word;
    return 64 * word + std::bit_width(words[word]) - 1;
  }
  void for_each(auto visit) const {
    for (size_t word = 0; word < 4; ++word)
      for (uint64_t left = words[word]; left != 0; left &= left - 1)
        visit(64 * word + std::countr_zero(left));
  }

  friend CodeBits operator&(CodeBits one, const CodeBits& other) {
    for (size_t word = 0; word < 4; ++word) one.words[word] &= other.words[word];
    return one;
  }
  friend CodeBits operator|(CodeBits one, const CodeBits& other) {
    for (size_t word = 0; word < 4; ++word) one.words[word] |= other.words[word];
    return one;
  }
  friend CodeBits operator-(CodeBits one, const CodeBits& other) {
    for (size_t word = 0; word < 4; ++word) one.words[word] &= ~other.words[word];
    return one;
  }
  bool operator==(const CodeBits&) const = default;

 private:
  static CodeBits below(size_t end) {
    CodeBits codes;
    for (size_t word = 0; word < 4; ++word)
      codes.words[word] = end / 64 == word ? (uint64_t{1} << end % 64) - 1 : -uint64_t{end / 64 > word};
    return codes;
  }
};

}  // namespace corrow
