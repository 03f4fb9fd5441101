#pragma once

#include "base/types.h"
#include "expr/lookup.h"

// The moments at which a cut's text says that it changes.
namespace corrow {

// Whether it only ever rises with its one input, or only ever falls.
bool is_monotonic(const expr::Node& node);
// The first time that is not below one of a table's edges.
Nanos time_of_edge(const expr::Edges& edges, size_t edge);

struct TimeChange {
  Nanos time = 0;
  double oddity = 1;  // How far its table's values are from usual beside it, from 0 to 1.
};

// Ascending and distinct: where `time`, or a value that only rises or falls with it, enters another cell of a
// table or meets a plain limit. A small gap to the true moment is possible.
std::vector<TimeChange> time_changes(const expr::Expression& cut);

}  // namespace corrow
