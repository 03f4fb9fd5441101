#pragma once

#include "index/rarity.h"

namespace corrow {

struct ChosenSkim {
  Skim skim;
  std::vector<uint32_t> rows;
};

// The skims of pairs that should spare searches the most, with up to `most_rows` in all. It knows no search,
// and takes all limits on rarity, time and distance as about equally likely. The most useful come first.
std::vector<ChosenSkim> choose_pair_skims(const CodedRows& rows, const Pace& pace, const RareRows& rare,
                                          size_t most_rows);

}  // namespace corrow
