#pragma once

#include <optional>

#include "base/json.h"
#include "base/types.h"

namespace corrow {

// What a download has cost so far, beside the thread that pulls it. Its batches carry this as `cost`.
struct Cost {
  double cpu_seconds = 0;
  std::optional<NodeId> slowest_node;
  double slowest_seconds = 0;

  static Cost in(const Json& note) {
    if (!note.contains("cost")) return {};
    const Json& cost = note["cost"];
    const Json& node = cost["slowest_node"];
    return {cost["cpu_seconds"], node.is_null() ? std::nullopt : std::optional(node.get<NodeId>()),
            cost["slowest_seconds"]};
  }
  Json json() const {
    return {{"cpu_seconds", cpu_seconds},
            {"slowest_node", slowest_node ? Json(*slowest_node) : Json()},
            {"slowest_seconds", slowest_node ? slowest_seconds : 0}};
  }

  void waited_for(NodeId node, double seconds) {
    if (seconds <= slowest_seconds) return;
    slowest_node = node;
    slowest_seconds = seconds;
  }
  Cost operator+(const Cost& other) const {
    Cost sum = *this;
    sum.cpu_seconds += other.cpu_seconds;
    if (other.slowest_node) sum.waited_for(*other.slowest_node, other.slowest_seconds);
    return sum;
  }
};

}  // namespace corrow
