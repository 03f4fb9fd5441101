#include "worker/homes.h"

namespace corrow {

std::vector<std::optional<size_t>> ranks_of(NodeId node, const Timeline& timeline, ObjectReader& reader) {
  std::vector<uint64_t> volumes;
  for (const Timeline::Segment& segment : timeline.segments) volumes.push_back(segment.stored.footer.volume);
  std::vector<std::optional<size_t>> ranks;
  for (const Holders& holders : reader.holders(volumes)) {
    const auto* found = std::ranges::find(holders, node);
    ranks.push_back(found == holders.end() ? std::nullopt : std::optional<size_t>(found - holders.begin()));
  }
  return ranks;
}

}  // namespace corrow
