#pragma once

#include "search/exact/plan.h"
#include "search/spec/cut_parts.h"

// Sorts a search's clauses by their form: docs/live-time.md has the rules. It reads no events.
namespace corrow {

// Cuts that change within the scope, on one member or on the pair. They pass as efficiencies if enough of
// what they select would pass at any time: the searches count that.
struct Calibration {
  SearchSpec as_written;
  SearchSpec strictest;
  expr::Span written;           // Of the first that changes.
  std::set<std::string> names;  // By which `efficiency` would name them all.
  double least_share = 0;       // That the strictest search must keep.
  std::string cure;             // Beside `efficiency`, if it keeps less.
  bool is_by_run_alone =
      false;               // It has one number for each run, so that run's own count shows if it is shut.
  bool is_switch = false;  // The run or the time turns it on and off.
};

// The clauses that have no rule. They make one refusal, so that one option settles them all.
class Unruled {
 public:
  void add(const expr::Span& written, std::string why, const std::set<std::string>& names);
  // Adds it unless its strictest search keeps enough, and something.
  void add_unless_mild(const Calibration& calibration, int64_t as_written, int64_t strictest);
  // Throws kInput if there is any.
  void require_none(const SearchSpec& search) const;

 private:
  expr::Span first_;
  std::string why_;
  std::set<std::string> names_;
};

struct SortedClauses {
  Unruled unruled;
  Json report = Json::array();            // How each was taken.
  std::vector<Calibration> calibrations;  // In the same order on every node.
  bool gates_by_part = false;             // A gate differs from part to part.
};

// `prompts` are the times in scope that pass the gates.
SortedClauses sort_clauses(const Plan& plan, const TimeSet& prompts);

// Whether they count the same single events, as most do in a sweep.
bool are_alike(const Calibration& one, const Calibration& other);

}  // namespace corrow
