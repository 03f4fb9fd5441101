#pragma once

#include "expr/analysis.h"
#include "expr/edges.h"

namespace corrow::expr {

// The values of an integer that a table tells apart, as ranges that ascend and don't overlap.
struct Keys {
  std::vector<int64_t> first;
  std::vector<int64_t> last;  // Included.

  size_t size() const { return first.size(); }
  // The range that holds `key`; size() if none does.
  size_t find(int64_t key) const {
    // Most are consecutive numbers.
    const uint64_t guess = static_cast<uint64_t>(key) - static_cast<uint64_t>(first.front());
    if (guess < size() && first[guess] == key) return guess;
    const size_t index = std::ranges::lower_bound(last, key) - last.begin();
    return index < size() && first[index] <= key ? index : size();
  }
};

// A table's values: one or more.
struct Cells {
  std::vector<double> real;
  std::vector<int64_t> whole;  // The same exactly, if it is a table of integers; 0 for NaN. Otherwise empty.
};

// A table of numbers, by keys and by bins. Outside it, the value is NaN.
struct Lookup {
  // `cells` are for each combination of keys, each bin. The last axis varies fastest.
  // `its_listed` says which combinations the table has; if it is empty, all.
  Lookup(std::string its_name, std::vector<Keys> its_keys, std::vector<Edges> its_axes, Cells cells,
         std::vector<bool> its_listed = {});

  std::string name;  // For messages. It says nothing of the content.
  std::vector<Keys> keys;
  std::vector<Edges> axes;
  std::vector<double> values;
  std::vector<int64_t> whole;  // See Cells. A table of integers has null for NaN.
  std::ranges::min_max_result<int64_t> whole_range{};
  std::vector<bool> listed;
  Range range{kInfinity, -kInfinity};  // Of the values that are numbers.
  bool has_nan = false;                // Among those that are listed.
};

// The value of `table` at `place`: a value for each key, and then for each axis.
Expression look_up(std::shared_ptr<const Lookup> table, const std::vector<Expression>& place, Span span);

// For a node of kLookup with keys: a cut that passes where the table lacks them. The key at `sure`, if there
// is one, is known to lie in some range.
Expression lacks_keys(const Node& lookup, size_t sure);

bool has_lookup(const Node& node);

// For a node of kLookup: comparisons that all hold just if its place lies within the edges.
std::vector<Expression> within_edges(const Node& lookup);

}  // namespace corrow::expr
