#include "search/sweep/varied_vetoes.h"

#include <algorithm>

#include "search/spec/look_sides.h"
#include "search/sweep/hulls.h"

namespace corrow {
namespace {

using expr::Expression;

// That the event lies on this side of the end of a window.
Expression within(WindowEnd end, std::string_view side) {
  const char* member = end.anchor == expr::Subject::kPrompt ? "prompt" : "delayed";
  return expr::parse_cut({"window", std::format("dt({}) {} {} ns", member, side, -end.offset)},
                         {.context = expr::Context::kVeto});
}

// What a match of `hull` must pass to be one of `look`. Neither has `around`.
Expression test_for(const LookSpec& hull, const LookSpec& look, Classes classes) {
  std::vector<Expression> parts = beyond(hull.events, look.events, classes);
  parts.append_range(beyond(hull.where, look.where, classes));
  if (look.from.offset != hull.from.offset) parts.push_back(within(look.from, "<="));
  if (look.to.offset != hull.to.offset) parts.push_back(within(look.to, ">="));
  return Expression::all_of(parts);
}

}  // namespace

std::vector<std::vector<VariedLook>> varied_vetoes(const Plan& plan, std::span<const SearchSpec> variants) {
  const Classes classes = plan.search().classes;
  std::vector<std::vector<VariedLook>> varied(plan.vetoes.size());
  for (size_t veto = 0; veto < varied.size(); ++veto) {
    const LookSpec& hull = plan.search().vetoes[veto];
    if (std::ranges::all_of(variants, [&](const SearchSpec& variant) {
          return test_for(hull, variant.vetoes[veto], classes).passes_everything();
        }))
      continue;
    for (const Look& look : plan.vetoes[veto].looks) varied[veto].push_back({&look, Ladders(plan)});
    const std::vector<LookSpec> hulls = sides_of(hull);
    for (const SearchSpec& variant : variants)
      for (const auto& [wide, own, look] :
           std::views::zip(hulls, sides_of(variant.vetoes[veto]), varied[veto]))
        look.tests.push_back(look.ladders.add(test_for(wide, own, classes)));
  }
  return varied;
}

}  // namespace corrow
