#pragma once

#include "index/row_source.h"

// The segments of stored formats 1 to 3, which have bands of rows, column after column, and no sketch.
namespace corrow {

inline constexpr uint32_t kLastBandedVersion = 2;

// Fills in the footer's bands and blocks.
void parse_bands(WireReader& in, uint32_t version, const SegmentInfo& segment, Footer& footer);

// Those that hold any row from `first` to before `end`.
std::vector<PiecePlace> band_pieces(const Footer& footer, uint32_t first, uint32_t end);

// Keeps a reference to `footer`.
std::unique_ptr<RowSource> band_source(const Footer& footer, PieceReader read);

}  // namespace corrow
