#pragma once

#include <set>

#include "search/live_time/shut_parts.h"

namespace corrow {

// The parts of a detector that a changing cut can tell apart, and so may shut one at a time: modules, the
// values of a table's other keys, slices of the volume, and whatever the cut leaves dark at some time.
class DetectorParts {
 public:
  struct Part {
    std::string name;  // Such as "module == 1".
    std::function<bool(const Witnesses::Record&)> holds;
    double least_share = 0;  // Of the pairs. A smaller part is not judged.
  };

  // Adds those that a clause of the witnesses' cut reads.
  void add(const expr::Expression& clause);
  bool empty() const { return binned_.empty() && has_only_bins(); }
  bool has_only_bins() const { return columns_.empty() && positions_.empty(); }

  // Those that the witnesses fill well enough to judge. They refer to `witnesses` and to `waits`.
  std::vector<Part> among(const Witnesses& witnesses, std::span<const Waited> waits,
                          const RunStarts& runs) const;

 private:
  // Those that the cut reads in no other way. `charge * gain > 3` shuts no part, though `gain` is by
  // `charge`.
  std::set<expr::Input> only_binned() const;

  std::set<expr::Input> columns_;
  std::set<expr::Input> positions_;
  std::set<expr::Input> binned_;  // By a table that changes.
  std::set<expr::Input> beside_tables_;
};

}  // namespace corrow
