#include "search/pipeline/tube.h"

#include <algorithm>

namespace corrow {
namespace {

std::optional<Tube> tube_in(const expr::Node& test, expr::Subject visitor, const Schema& schema) {
  using enum expr::Op;
  if ((test.op != kLess && test.op != kLessEqual) || test.operands[0]->op != kLineDistance ||
      test.operands[1]->op != kNumber)
    return std::nullopt;
  const auto& operands = test.operands[0]->operands;
  Tube tube{operands[0]->input.subject, test.operands[1]->number.real};
  for (size_t index = 0; index < tube.columns.size(); ++index) {
    const expr::Input& input = operands[index]->input;
    if (operands[index]->op != kInput || input.source != expr::Source::kColumn || tube.centre == visitor ||
        input.subject != (index < 3 ? tube.centre : visitor))
      return std::nullopt;
    tube.columns[index] = std::ranges::find(schema, input.name, &Field::name) - schema.begin();
  }
  return tube;
}

}  // namespace

std::optional<Tube> tube_of(const expr::Expression& where, expr::Subject visitor, const Schema& schema) {
  for (const expr::Expression& part : where.conjuncts())
    if (const std::optional<Tube> tube = tube_in(part.root(), visitor, schema)) return tube;
  return std::nullopt;
}

}  // namespace corrow
