#pragma once

#include <span>

#include "expr/lookup.h"
#include "search/spec/entry.h"

namespace corrow {

// Row after row of a table: for each key, its first and its last value.
using KeyRows = std::vector<int64_t>;

// `values` has each row's value in each bin of `axes`. Throws kInput if rows overlap, or make too many cells.
expr::Lookup keyed_table(const std::string& name, const SpecEntry& table,
                         std::span<const expr::Expression> keys, const KeyRows& rows,
                         std::vector<expr::Edges> axes, const expr::Cells& values);

}  // namespace corrow
