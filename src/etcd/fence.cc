#include "etcd/fence.h"

#include <format>
#include <ranges>

#include "membership/machines.h"

namespace corrow::etcd {

std::optional<std::string> too_few(std::span<const NodeAddress> listed, const Reports& reports) {
  constexpr size_t kMostNamed = 20;
  const cluster::Machines machines(listed);
  const std::vector<NodeId> all(std::from_range, listed | std::views::transform(&NodeAddress::id));
  std::vector<NodeId> silent = all;
  std::erase_if(silent, [&](NodeId node) { return reports.contains(node); });
  const size_t count = machines.count(all);
  const size_t heard = count - machines.count(silent);
  if (heard >= machines_needed(count)) return std::nullopt;
  return std::format(
      "a start needs {} of the {} machines, but nodes {{{:n}{}}} do not answer; start them, if need be with "
      "empty disks. If some are gone for good, wipe them, and put their ids in a line `unlisted = [...]` at "
      "the top of every nodes.toml",
      machines_needed(count), count, silent | std::views::take(kMostNamed),
      silent.size() > kMostNamed ? ", ..." : "");
}

}  // namespace corrow::etcd
