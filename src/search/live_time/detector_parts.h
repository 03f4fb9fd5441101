#pragma once

#include <set>

#include "search/live_time/shut_parts.h"

namespace corrow {

// The parts of a detector that a changing cut can tell apart, and so may shut one at a time: modules, the
// values of a table's other keys, and slices of the volume.
class DetectorParts {
 public:
  struct Part {
    std::string name;  // Such as "module == 1".
    std::function<bool(const Witnesses::Record&)> holds;
  };

  // Adds those that a clause of the witnesses' cut reads.
  void add(const expr::Expression& clause);
  bool empty() const { return columns_.empty() && positions_.empty(); }

  // Those that the witnesses fill well enough to judge. They keep a reference to `witnesses`.
  std::vector<Part> among(const Witnesses& witnesses, std::span<const Waited> waits) const;

 private:
  std::set<expr::Input> columns_;
  std::set<expr::Input> positions_;
};

}  // namespace corrow
