#pragma once

#include "expr/lookup.h"
#include "search/spec/entry.h"

namespace corrow {

inline constexpr size_t kMaxBins = 1 << 20;  // Of a histogram, and cells of a table.

// These throw kInput.

// A histogram's axis, from its `edges`, or its `bins` and `range`.
expr::Edges read_axis_edges(const SpecEntry& axis, const expr::Kind& kind);

// Nullopt unless the unit of `edges`, which were read from `list`, is in doubt.
std::optional<BareEdges> bare_edges(const SpecEntry& list, const expr::Expression& of,
                                    const expr::Edges& edges);

// The expressions that a table is `by`.
std::vector<SpecEntry> table_axes(const SpecEntry& table);
// What the table's name stands for. Adds the table to `search`.
expr::Expression read_table(const std::string& name, const SpecEntry& table, const expr::Scope& scope,
                            SearchSpec& search);

}  // namespace corrow
