#pragma once

#include "search/exact/vetoes.h"

namespace corrow {

inline constexpr size_t kMostOpenPairs = kBatchRows / 2;

// Those of at most kMostOpenPairs pairs of the segment that pass Plan::open_cut and Plan::open_class_cut.
Candidates judge_open_pairs(Reader& reader, const Timeline::Segment& segment,
                            std::span<const coarse::Survey::Pair> open);

}  // namespace corrow
