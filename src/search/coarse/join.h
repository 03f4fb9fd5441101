#pragma once

#include "search/coarse/looks.h"
#include "search/coarse/pairing.h"
#include "search/coarse/survey.h"

namespace corrow::coarse {

// Forms pairs from the sketch, and puts them through the cuts, `where` and the vetoes.
class Join {
 public:
  // For prompts in the segment's bursts, or else for the others.
  Join(Pass& pass, bool in_burst);

  // Goes on from row `first` towards `end`, and holds not many more than `most` candidates.
  Survey survey(uint32_t first, uint32_t end, size_t most);

 private:
  uint32_t find_edge();
  // Fills `candidates_` from entry `first` on, and returns where it stopped. Sets `crowded` if it can't go
  // on.
  uint32_t gather(uint32_t first, uint32_t end, size_t most, bool& crowded);
  // Of the candidates, those whose members may pass the tables of their cuts.
  void take_those_in_tables();
  void take_those_in_window();
  void lower(const Verdicts& verdicts);
  Verdicts where(const Match& match, std::span<const uint32_t> among);
  Verdicts seen_by(const Look& look, expr::Subject place, std::span<const uint32_t> among);
  Verdicts vetoed(const Veto& veto, const std::vector<Look>& looks, std::span<const uint32_t> among);

  void take_dear_steps();
  // Returns those of `among` that it leaves.
  Indices take_dear_step(size_t step, Indices among);
  void count_steps(Survey& survey);

  Pass& pass_;
  const corrow::Plan& exact_;
  const Plan& plan_;
  const bool in_burst_;
  Pairing pairing_;
  const uint32_t edge_;  // The first prompt whose window may leave the segment, as an entry.
  size_t chunk_ = Pairing::kMostWords * kWordEntries;  // The prompts that are paired at once.

  Pairing::Candidates candidates_;
  // These have an element for each candidate that was taken.
  Entries prompts_;
  Entries delayed_;
  std::vector<Nanos> shifts_;
  Verdicts own_;  // Of the cuts, the window and `where`.
  std::vector<Doubt> doubts_;
  Anchors pairs_;
  Indices alive_;    // Those still being judged.
  Indices untried_;  // Those left to the exact engine as they are.
};

}  // namespace corrow::coarse
