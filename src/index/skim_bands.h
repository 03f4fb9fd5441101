#pragma once

#include "index/skim_sample.h"

namespace corrow {

struct Bands {
  Box below;               // The bands share out the calm rows that lie outside it.
  std::vector<Box> boxes;  // As rows_by_rules() takes them: the last is empty.
  double top_share = 0;    // Of the calm rows, in the bands of the largest sizes.
};

// For the `share` of the calm rows that are largest by the ladder's sizes. The limits lie at fixed ranks, so
// a threshold among them leaves at most twice the rows that pass it, whatever the spectrum.
Bands choose_bands(const RowSample& sample, const SizeLadder& ladder, double share);

}  // namespace corrow
