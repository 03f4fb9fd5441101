#pragma once

#include "search/coarse/screen.h"

namespace corrow::coarse {

// Where pairs are common, as Bi-Po is in radon, most of them pass beyond doubt. A count takes those from
// masks, a word of prompts at a time, and forms only the others.
//
// A pair is sure if both members' tables say yes, it lies well within the window and the sphere, and no event
// that a veto or a class looks for is near it in time.
class SurePairs {
 public:
  // Keeps references to its arguments.
  SurePairs(Pass& pass, const CloseTest& close, Selection& prompts, Selection& delayed)
      : pass_(pass), close_(close), prompts_(prompts), delayed_(delayed) {}

  // Notes what the last few words of prompts gave, by whatever way. Both members lie in one layer.
  void note(size_t words, size_t formed, size_t counted);
  // Whether count() serves this search, and should be the quicker way for the next words.
  bool pays() const { return pays_; }

  // Returns the number of sure pairs, and appends the other candidates to `out`. Prompts with too many
  // neighbours get neither, and are added to `crowded`.
  size_t count(const Kernels::Reach& reach, size_t first_word, std::span<const Mask> prompts,
               std::span<Mask> crowded, std::vector<uint64_t>& out);

 private:
  // Fills `looks_`, and returns the candidates in a word from which it pays.
  double prepare();
  // Clears the entries whose codes leave their distance or their equality open, whatever the other's are.
  void keep_well_placed(size_t first_word, std::span<Mask> masks) const;
  // Clears the prompts for whose pairs the look may see anything.
  void keep_quiet(const Look& look, size_t first_word, std::span<Mask> prompts) const;

  Pass& pass_;
  const CloseTest& close_;
  Selection& prompts_;
  Selection& delayed_;
  std::vector<const Look*> looks_;
  std::optional<double> pays_from_;
  bool pays_ = false;
};

}  // namespace corrow::coarse
