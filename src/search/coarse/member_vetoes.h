#pragma once

#include "search/coarse/pass.h"

namespace corrow::coarse {

// Where candidates outnumber their members, it is quicker to judge each member once, by its whole cut and by
// every veto that would drop all its pairs.
class MemberVetoes {
 public:
  // For the role of one member, whose events are those of `layer`.
  MemberVetoes(Pass& pass, size_t role, Layer& layer) : pass_(pass), role_(role), layer_(layer) {}

  // Takes out of `entries`, which ascend, some that are in no pair of the result.
  void thin(Indices& entries);

 private:
  Pass& pass_;
  const size_t role_;
  Layer& layer_;
  // By the layer's words, since the windows of many prompts hold the same delayed events.
  std::vector<Mask> judged_;
  std::vector<Mask> alive_;
};

}  // namespace corrow::coarse
