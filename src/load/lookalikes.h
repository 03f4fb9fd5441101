#pragma once

#include <array>
#include <map>

#include "load/crowds.h"

namespace corrow::dataset {

// Finds uploaded events that are more like another stored event of about their time than like the one of
// their number, even if every column was recalibrated.
//
// A value that changes for a good reason lands near a rival's only by chance, and that chance is bounded by
// how near it lands beside how far it moved. journal/bug-trades-pass.md gives the reasons.
class Lookalikes {
 public:
  // Judges the events that have the numbers of the stored rows from `first` to before `end`.
  void add(Crowds& crowds, uint32_t first, uint32_t end);
  // Of all that were added.
  std::optional<Slip> trade() const;

 private:
  class Search;

  // What became of the values of one column, or of the times, in events that have rivals.
  struct Tally {
    static constexpr size_t kMoves = 10;
    static constexpr size_t kChances = 40;

    void count(double moved, double chance);
    // The odds against so many near landings by chance, as a natural logarithm.
    double evidence() const;

    // By the doublings of how far they moved, and the half-halvings of their chance.
    std::array<std::array<size_t, kChances>, kMoves> landings{};
    // Those that moved far more than is usual. A rival claims some.
    size_t claimed = 0;
    size_t unclaimed = 0;
    bool is_copied = false;
    double least_chance = 1;
    Slip likeliest;
  };

  std::map<std::string, Tally> tallies_;
};

}  // namespace corrow::dataset
