#pragma once

#include <vector>

#include "base/table.h"
#include "base/threads.h"
#include "index/footer.h"

namespace corrow {

// A neighbour skim holds each event that has another this close in both time and space, and each event
// this close in time to an end of its segment. Both are part of the stored format.
constexpr Nanos kNeighbourTime = 2'000'000;
constexpr double kNeighbourDistance = 3000;  // mm
// The distance of the close neighbours, which is the most that published selections allow.
constexpr double kCloseDistance = 1600;

struct LayerRows {
  LayerKind kind;
  std::vector<uint32_t> rows;  // Ascending.
  std::vector<ColumnSummary> summary;
  CoreLimits core;  // Of that skim.
};

// That the layers of a segment of `rows` hold together.
size_t most_layer_rows(size_t rows);

// The bands of a segment's rows, and those skims that are small enough to be worth storing, in order of kind.
std::vector<LayerRows> choose_layers(const Table& rows, ThreadPool* helpers = nullptr);

}  // namespace corrow
