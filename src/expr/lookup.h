#pragma once

#include "expr/analysis.h"
#include "expr/edges.h"

namespace corrow::expr {

// A table of numbers, by run or by bins. Outside it, the value is NaN.
struct Lookup {
  // Either `its_runs`, which ascend, or `its_axes`. The last axis varies fastest in `its_values`,
  // which are one or more.
  Lookup(std::string its_name, std::vector<uint32_t> its_runs, std::vector<Edges> its_axes,
         std::vector<double> its_values);

  std::string name;  // For messages. It says nothing of the content.
  std::vector<uint32_t> runs;
  std::vector<Edges> axes;
  std::vector<double> values;
  Range range{kInfinity, -kInfinity};  // Of the values that are numbers.
  bool has_nan = false;
};

// The value of `table` at `place`: the run, or a value for each axis.
Expression look_up(std::shared_ptr<const Lookup> table, const std::vector<Expression>& place, Span span);

bool has_lookup(const Node& node);

// For a node of kLookup: comparisons that all hold just if its place lies within the edges.
std::vector<Expression> within_edges(const Node& lookup);

}  // namespace corrow::expr
