#pragma once

#include <map>

#include "expr/lookup.h"
#include "search/spec/entry.h"

namespace corrow {

inline constexpr size_t kMaxBins = 1 << 20;  // Of a histogram, and cells of a table.

// These throw kInput.

// A histogram's axis, from its `edges`, or its `bins` and `range`.
expr::Edges read_axis_edges(const SpecEntry& axis, const expr::Expression& of);

// Nullopt unless the unit of `edges`, which were read from `list`, is in doubt.
std::optional<BareEdges> bare_edges(const SpecEntry& list, const expr::Expression& of,
                                    const expr::Edges& edges);

// The expressions that a table is `by`.
std::vector<SpecEntry> table_axes(const SpecEntry& table);
// The tables that a request's searches have read, by their JSON and the units of their `by`.
using ReadTables = std::map<std::pair<const Json*, std::string>, std::shared_ptr<const expr::Lookup>>;
// What the table's name stands for. Adds a table about one event to `search`.
expr::Expression read_table(const std::string& name, const SpecEntry& table, const expr::Scope& scope,
                            ReadTables& read, SearchSpec& search);

// A table's values are floats. Where one is a key and they are all whole, this gives them as integers.
expr::Expression as_key(const expr::Expression& value, ReadTables& read);

}  // namespace corrow
