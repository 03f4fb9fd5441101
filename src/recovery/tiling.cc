#include "recovery/tiling.h"

#include <algorithm>
#include <map>

namespace corrow::dataset {

std::optional<std::vector<pb::Segment>> choose_tiles(std::vector<Tile> tiles, uint64_t rows) {
  struct Way {
    std::array<uint64_t, 3> cost{};
    const pb::Segment* last = nullptr;
  };
  std::ranges::sort(tiles, {}, [](const Tile& tile) { return tile.segment.first_row(); });
  std::map<uint64_t, Way> best{{0, {}}};  // To each row.
  for (const Tile& tile : tiles) {
    const pb::Segment& segment = tile.segment;
    const auto from = best.find(segment.first_row());
    if (from == best.end()) continue;
    const auto [lost_rows, count, unsaved] = from->second.cost;
    const Way way{{lost_rows + (tile.found ? 0 : segment.rows()), count + 1, unsaved + !tile.saved},
                  &segment};
    Way& known = best.try_emplace(segment.first_row() + segment.rows(), way).first->second;
    if (way.cost < known.cost) known = way;
  }
  if (!best.contains(rows)) return std::nullopt;
  std::vector<pb::Segment> chosen;
  for (uint64_t row = rows; row > 0; row = chosen.back().first_row()) chosen.push_back(*best[row].last);
  std::ranges::reverse(chosen);
  return chosen;
}

}  // namespace corrow::dataset
