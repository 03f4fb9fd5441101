#pragma once

#include <optional>
#include <vector>

#include "expr/analysis.h"
#include "expr/program.h"
#include "search/kernels.h"

namespace corrow {

struct Plan;

// The events that play one part in a search: its prompts, its delayed events, those of a veto, and so on.
// Holds their cut in the forms that a scan runs, and what can be proved from it.
struct Role {
  // Every event that passes has one of `values` in the column.
  struct Limit {
    std::string column;
    expr::ValueSet values;
  };
  // The own cut in two steps, for long stretches of rows: a vector filter, then the rest on its survivors.
  struct EnergyFilter {
    size_t column;
    std::vector<kernels::FloatRange> ranges;
    std::optional<expr::Program> rest;

    // If the cut limits `r`, the filter can test that too, which pays unless few pass the energy.
    std::optional<double> r_squared;
    std::optional<expr::Program> rest_inside;
  };

  Role(std::string role_name, const expr::Expression& whole_cut, const Plan& plan);

  std::string name;
  expr::Expression cut;
  std::optional<expr::Program> own_cut;    // The part that the event's own columns decide.
  std::optional<expr::Program> class_cut;  // The part that needs other events.
  std::optional<EnergyFilter> energy_filter;

  std::vector<Limit> limits;
  // If not empty, no event passes while all these integer columns are 0.
  std::vector<std::string> flag_columns;
};

// The largest float64 whose square root is at most `radius`, which is from 0 to kFarthest.
double largest_square_within(double radius);
inline constexpr double kFarthest = 1e100;  // Its square is finite.

// The conjuncts of a cut that read no input of `source`, and those that do.
std::pair<expr::Expression, expr::Expression> split_by(const expr::Expression& cut, expr::Source source);

// The conjuncts of a cut that are still in doubt, given `known`.
expr::Expression left_to_test(const expr::Expression& cut, const expr::Assumptions& known);

}  // namespace corrow
