#pragma once

#include <span>

#include "base/directory.h"
#include "etcd/quorum.h"

// Keeps a few nodes from starting a history of the catalog, or from going on with one that was given up.
//
// Every start needs reports from machines_needed(). One that begins a new history, after a declaration or
// from a backup, first has as many sync its Mark. From seven machines up, two such sets share three. So each
// start hears of every history that has served, even if two disks are old or empty. plan_start() does the
// rest.
namespace corrow::etcd {

// Any two may be away.
constexpr size_t machines_needed(size_t listed) {
  return std::min(std::max<size_t>(listed, 3) - 2, listed / 2 + 2);
}

// What to tell an operator, if `reports` come from too few machines. One counts if all its nodes answer.
std::optional<std::string> too_few(std::span<const NodeAddress> listed, const Reports& reports);

}  // namespace corrow::etcd
