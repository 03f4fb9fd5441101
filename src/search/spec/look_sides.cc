#include "search/spec/look_sides.h"

namespace corrow {

std::vector<LookSpec> sides_of(const LookSpec& look) {
  using enum expr::Subject;
  if (look.around == Around::kNone) return {look};
  auto around = [&](expr::Subject member) {
    LookSpec side = look;
    side.around = Around::kNone;
    side.from.anchor = side.to.anchor = member;
    side.where = look.where.with_subject(kMember, member);
    return side;
  };
  LookSpec first = around(kPrompt), second = around(kDelayed);
  if (look.around == Around::kEither) return {std::move(first), std::move(second)};
  // The delayed event is the later, so the two windows overlap from its start to the prompt's end.
  first.from = second.from;
  first.where = expr::Expression::all_of({first.where, second.where});
  return {std::move(first)};
}

}  // namespace corrow
