#include "membership/ring.h"

#include <algorithm>

#include "base/mix.h"

namespace corrow::cluster {

Ring::Ring(const std::unordered_map<NodeId, NodeState>& nodes) {
  std::map<std::string_view, std::vector<NodeId>> racks;
  for (const auto& [node, state] : nodes) {
    // One that has never joined is known only to some.
    if (state.incarnation != 0) racks[state.rack].push_back(node);
  }
  std::multimap<double, NodeId> by_angle;
  for (std::vector<NodeId>& rack : racks | std::views::values) {
    std::ranges::sort(rack, {}, mix);  // Nodes with ids in a row often fail together.
    for (const auto [rank, node] : std::views::enumerate(rack))
      by_angle.emplace((rank + 0.5) / rack.size(), node);
  }
  for (const NodeId node : by_angle | std::views::values) {
    const NodeState& state = nodes.at(node);
    if (!state.up) continue;
    places_[{node, state.incarnation}] = order_.size();
    order_.push_back({node, state.incarnation});
  }
}

std::optional<size_t> Ring::place_of(Process process) const {
  const auto found = places_.find(process);
  return found == places_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace corrow::cluster
