#include "membership/machines.h"

#include <algorithm>

namespace corrow::cluster {

Machines::Machines(std::span<const NodeAddress> nodes) {
  std::map<std::string_view, NodeId> firsts;
  for (const NodeAddress& node : nodes) {
    if (const auto [first, fresh] = firsts.try_emplace(node.host, node.id); !fresh)
      further_[node.id] = first->second;
  }
  if (firsts.size() == 1) further_.clear();
}

NodeId Machines::of(NodeId node) const {
  const auto found = further_.find(node);
  return found == further_.end() ? node : found->second;
}

// How many of the nodes each of their machines has, the most first.
std::vector<size_t> Machines::shares(std::vector<NodeId> nodes) const {
  for (NodeId& node : nodes) node = of(node);
  std::ranges::sort(nodes);
  std::vector<size_t> counts;
  for (const auto same : nodes | std::views::chunk_by(std::equal_to())) counts.push_back(same.size());
  std::ranges::sort(counts, std::greater());
  return counts;
}

size_t Machines::count(std::vector<NodeId> nodes) const {
  return further_.empty() ? nodes.size() : shares(std::move(nodes)).size();
}

int Machines::to_spare(std::vector<NodeId> nodes, size_t needed) const {
  int spare = static_cast<int>(nodes.size()) - static_cast<int>(needed);
  if (spare < 0 || further_.empty()) return spare;
  int machines = 0;
  for (const size_t share : shares(std::move(nodes))) machines += (spare -= static_cast<int>(share)) >= 0;
  return machines;
}

}  // namespace corrow::cluster
