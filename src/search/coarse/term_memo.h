#pragma once

#include "search/coarse/bounds.h"

namespace corrow::coarse {

// The verdicts that a term of one event has had in one segment, by the event's codes. Estimating one takes as
// long as fifty look-ups, and the events that tables leave in doubt have few different codes.
class TermMemo {
 public:
  TermMemo(const Formula& term, const Bounds& bounds) {
    for (size_t input = 0; input < term.columns.size(); ++input) {
      if (const size_t column = bounds.coded(term, input); column != Bounds::kNoCodes)
        columns_.push_back(column);
      else if (term.columns[input] != kRunColumn)
        return;
    }
    if (columns_.size() < sizeof(uint32_t)) slots_.resize(size_t{1} << kSlotBits);
  }

  // `judge()` gives the event's verdict.
  Verdict of(const Event& event, auto judge) {
    if (slots_.empty()) return judge();
    uint32_t codes = 0;
    for (const size_t column : columns_) codes = (codes | event.code(column)) << 8;
    uint32_t& slot = slots_[codes * 0x9e3779b1U >> (32 - kSlotBits)];
    if (slot - codes - 1 > kYes) slot = codes + 1 + judge();
    return static_cast<Verdict>(slot - codes - 1);
  }

 private:
  static constexpr int kSlotBits = 13;

  std::vector<size_t> columns_;
  std::vector<uint32_t>
      slots_;  // The codes, and in the low byte the verdict plus 1. Empty if codes don't decide.
};

}  // namespace corrow::coarse
