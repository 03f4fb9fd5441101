#include "search/spec/look_sides.h"

#include <format>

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

LookSpec as_one_side(const LookSpec& look) {
  const std::vector<LookSpec> sides = sides_of(look);
  if (sides.size() == 1) return sides.front();
  std::vector<expr::Expression> seen;
  for (const auto& [side, member] : {std::pair(sides[0], "prompt"), std::pair(sides[1], "delayed")}) {
    const std::string window =
        std::format("{} ns <= dt({}) <= {} ns", -side.to.offset, member, -side.from.offset);
    const expr::Expression within =
        side.from.offset > side.to.offset
            ? expr::Expression::any_of({})
            : expr::parse_cut({"window", window}, {.context = expr::Context::kVeto});
    seen.push_back(expr::Expression::all_of({within, side.where}));
  }
  LookSpec both = sides[0];
  both.to = sides[1].to;
  both.where = expr::Expression::any_of(seen);
  return both;
}

}  // namespace corrow
