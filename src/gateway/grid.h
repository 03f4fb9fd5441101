#pragma once

#include <cmath>
#include <ranges>
#include <vector>

#include "base/types.h"

namespace corrow {

// The nodes, set out by id in a square. Each row is a branch, and a gateway's heads are the nodes of its own
// column. So the work of heads is shared evenly, and for searches a node needs connections only to its row
// and its column.
class Grid {
 public:
  Grid(NodeId self, size_t nodes)
      : self_(self), width_(std::max<NodeId>(static_cast<NodeId>(std::ceil(std::sqrt(nodes))), 1)) {}

  NodeId branch_of(NodeId node) const { return node / width_; }
  // Of the nodes of a branch, that with the least is the head.
  NodeId rank_as_head(NodeId node) const { return (node % width_ + width_ - self_ % width_) % width_; }

  // Those of `nodes`, which ascend, that this one calls as a gateway or as a head.
  std::vector<NodeId> neighbours(std::span<const NodeId> nodes) const {
    std::vector<NodeId> found;
    auto together = [this](NodeId a, NodeId b) { return branch_of(a) == branch_of(b); };
    for (const auto branch : nodes | std::views::chunk_by(together)) {
      if (together(branch.front(), self_))
        found.append_range(branch);
      else
        found.push_back(std::ranges::min(branch, {}, [this](NodeId node) { return rank_as_head(node); }));
    }
    return found;
  }

 private:
  NodeId self_;
  NodeId width_;
};

}  // namespace corrow
