#pragma once

#include <optional>
#include <span>
#include <vector>

#include "dataset.pb.h"

namespace corrow::dataset {

// A segment that holds, or once held, some of a run's rows.
struct Tile {
  pb::Segment segment;
  bool found = false;  // On the disks.
  bool saved = false;  // In the catalog.
};

// The tiles that hold each of the first `rows` rows once, in order; nullopt if none do. It takes as few rows
// as it can from tiles that were not found, then as few tiles as it can, then those that are saved.
std::optional<std::vector<pb::Segment>> choose_tiles(std::vector<Tile> tiles, uint64_t rows);

}  // namespace corrow::dataset
