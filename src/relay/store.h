#pragma once

#include <span>

#include "catalog/kv.h"

namespace corrow::relay {

// The store as a relay uses it.
class Store : public Kv {
 public:
  struct Commit {
    std::span<const Guard> guards;
    std::span<const Change> changes;
  };

  // As commit() for each, in one request. Those whose guards hold share a revision, which has their changes
  // in the order given. None may change a key that another names, and the limits are for all together.
  virtual std::vector<std::optional<Revision>> commit_each(std::span<const Commit> commits) = 0;

  std::optional<Revision> commit(const std::vector<Guard>& guards, const std::vector<Change>& changes) final {
    return commit_each(std::array{Commit{guards, changes}}).at(0);
  }
};

}  // namespace corrow::relay
