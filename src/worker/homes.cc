#include "worker/homes.h"

#include <algorithm>

#include "base/mix.h"

namespace corrow {

Holders home_first(const Address& footer, Holders holders, const cluster::Roster& roster) {
  struct Draw {
    NodeId node;
    uint64_t number;
    unsigned cores;
  };
  const uint64_t segment = mix(mix(footer.volume) ^ footer.object);
  absl::InlinedVector<Draw, 4> draws;
  for (const NodeId node : holders) draws.push_back({node, mix(segment ^ node) >> 32, roster[node].cores});
  const bool all_tell_their_cores = !std::ranges::contains(draws, 0U, &Draw::cores);
  std::ranges::sort(draws, [&](const Draw& a, const Draw& b) {
    return all_tell_their_cores ? a.number * b.cores < b.number * a.cores : a.number < b.number;
  });
  std::ranges::transform(draws, holders.begin(), &Draw::node);
  return holders;
}

}  // namespace corrow
