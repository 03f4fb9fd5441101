#pragma once

#include <array>
#include <optional>

#include "base/table.h"
#include "expr/expression.h"

namespace corrow {

// The centre lies within the radius of the visitor's line.
struct Tube {
  expr::Subject centre;
  double radius;
  std::array<size_t, 9> columns;  // As the operands of Op::kLineDistance.
};

// That of the first conjunct of `where` which is one. Its columns are those of `schema`.
std::optional<Tube> tube_of(const expr::Expression& where, expr::Subject visitor, const Schema& schema);

}  // namespace corrow
