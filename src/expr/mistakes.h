#pragma once

#include "expr/expression.h"

// Cuts that are well formed, but that ignore the data, or part of what was written, by a slip.
namespace corrow::expr {

// Throws kInput, with the fix, if the operator of `node` is such a slip whatever the columns' types.
// Its operands are as written: none has been made a condition yet.
void refuse_mistaken_operator(const Node& node);

enum class Sort : uint8_t { kTruth, kInteger, kFloat };
using SortOf = std::function<Sort(const Node&)>;

// The same for the slips that depend on types: in `==` and `!=`, and in `&`. `sort_of` knows every node
// below.
void refuse_mistaken_equality(const Node& node, const SortOf& sort_of);
void refuse_bits_apart(const Node& node, const SortOf& sort_of);

}  // namespace corrow::expr
