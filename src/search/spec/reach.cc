#include "search/spec/reach.h"

#include <algorithm>
#include <map>

#include "search/spec/shifts.h"

namespace corrow {
namespace {

using expr::Subject;

// Where each subject of an expression can lie, measured from one event.
using Positions = std::map<Subject, Offsets>;

Offsets hull(Offsets a, Offsets b) { return {std::min(a.low, b.low), std::max(a.high, b.high)}; }
Offsets sum(Offsets a, Offsets b) { return {shifted(a.low, b.low), shifted(a.high, b.high)}; }

class Reaches {
 public:
  explicit Reaches(const std::vector<ClassSpec>& classes) {
    for (const ClassSpec& spec : classes) {
      Positions positions = {{Subject::kEvent, {}}, {Subject::kOther, spec.window}};
      Offsets own = hull(of(spec.events, {{Subject::kEvent, {}}}), of(spec.where, positions));
      classes_[spec.name] = hull(own, of(spec.with, {{Subject::kEvent, spec.window}}));
    }
  }

  // Covers the subjects themselves, and whatever decides their classes.
  Offsets of(const expr::Expression& expression, const Positions& positions) const {
    Offsets reach;
    for (const auto& [subject, position] : positions) reach = hull(reach, position);
    for (const expr::Input& input : expression.inputs())
      if (input.source == expr::Source::kClass)
        reach = hull(reach, sum(positions.at(input.subject), classes_.at(input.name)));
    return reach;
  }

 private:
  std::map<std::string, Offsets> classes_;
};

}  // namespace

Offsets reach_of(const SearchRequest& request) {
  const SearchSpec& search = request.search;
  Reaches reaches(search.classes);
  Offsets delayed = search.window.value_or(Offsets{});
  Positions at = {
      {Subject::kPrompt, {}}, {Subject::kDelayed, delayed}, {Subject::kMember, {0, delayed.high}}};
  Offsets reach = reaches.of(search.prompt, {{Subject::kEvent, {}}});
  reach = hull(reach, reaches.of(search.delayed, {{Subject::kEvent, delayed}}));
  auto add = [&](const expr::Expression& expression) { reach = hull(reach, reaches.of(expression, at)); };
  add(search.where);
  for (const AxisSpec& axis : request.axes) add(axis.of);
  if (request.weight) add(*request.weight);
  for (const NamedValue& defined : search.defined)
    reach = hull(reach, reaches.of(defined.value, {{Subject::kEvent, {0, delayed.high}}}));

  auto add_look = [&](const LookSpec& look) {
    at[Subject::kEvent] = {at[look.from.anchor].low + look.from.offset,
                           at[look.to.anchor].high + look.to.offset};
    add(look.events);
    add(look.where);
  };
  for (const LookSpec& veto : search.vetoes) add_look(veto);
  for (const NearSpec& near : search.near) {
    add_look(near.look);
    if (near.closeness) add(*near.closeness);
    for (const NamedValue& output : near.outputs) add(output.value);
    for (const NamedValue& sum : near.sums) add(sum.value);
  }
  if (search.shifts) reach.high = shifted(reach.high, search.shifts->all().back());
  return reach;
}

}  // namespace corrow
