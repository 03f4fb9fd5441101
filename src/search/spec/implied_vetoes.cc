#include "search/spec/implied_vetoes.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <ranges>

#include "expr/analysis.h"
#include "expr/suggest.h"
#include "search/spec/cut_parts.h"
#include "search/spec/entry.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

using expr::Assumptions;
using expr::Expression;
using expr::Input;
using expr::kInfinity;
using expr::Op;
using expr::Source;
using expr::Subject;
using expr::ValueSet;

constexpr size_t kMostVetoes = 512;
// Each costs a pass over the cuts. Knowing less can only lead to a refusal.
constexpr size_t kMostColumnsKnown = 128;

ValueSet exactly(double value) { return ValueSet::between(value, value); }
Input near_input(std::string name) { return {.source = Source::kNear, .name = std::move(name)}; }

Assumptions with(Assumptions known, const Assumptions& more) {
  for (const auto& [input, values] : more) known[input] = values;
  return known;
}

// A near, or one member's class: the other events that it looks for, and what its inputs are by what it sees.
struct Sight {
  LookSpec look;
  Assumptions none;
  Assumptions some;
  Assumptions crowd;  // Countless events, at the very time and place.
  std::optional<Input>
      gap;  // The time since the last of them, to the member that `look.from` is anchored on.
  bool takes_several = false;  // `some` holds only given more than one event.

  bool read_by(const std::vector<Input>& inputs) const {
    return std::ranges::any_of(none | std::views::keys,
                               [&](const Input& own) { return std::ranges::binary_search(inputs, own); });
  }
};

Sight sight_of(const ClassSpec& spec, Subject member, Subject place) {
  const Input input{.source = Source::kClass, .subject = member, .name = spec.name};
  const Expression where =
      spec.where.with_subject(Subject::kEvent, member).with_subject(Subject::kOther, Subject::kEvent);
  return {{spec.name,
           spec.with,
           {member, spec.window.low},
           {member, spec.window.high},
           Around::kNone,
           where,
           place},
          {{input, exactly(0)}},
          {{input, exactly(1)}},
          {{input, exactly(1)}},
          std::nullopt,
          spec.at_least > 1};
}

Sight sight_of(const NearSpec& spec) {
  const Input count = near_input(spec.look.name + "_count");
  Sight sight{spec.look,
              {{count, exactly(0)}},
              {{count, ValueSet::between(1, kInfinity)}},
              {{count, exactly(kInfinity)}}};
  for (const auto& [name, value] : spec.outputs) {
    const Input output = near_input(name);
    const expr::Node& root = value.root();
    const Source source = root.op == Op::kInput ? root.input.source : Source::kColumn;
    sight.none[output] = {.nan = true};
    if (source == Source::kDt || source == Source::kDistance || root.op == Op::kLineDistance)
      sight.crowd[output] = exactly(0);
    if (source != Source::kDt) continue;
    sight.some[output] = ValueSet::between(-kInfinity, kInfinity);
    if (spec.pick == NearSpec::Pick::kLast && root.input.subject == spec.look.from.anchor) sight.gap = output;
  }
  for (const NamedValue& sum : spec.sums) sight.none[near_input(sum.name)] = exactly(0);
  return sight;
}

std::vector<Sight> sights_of(const SearchSpec& search) {
  std::vector<Sight> sights;
  for (const ClassSpec& spec : search.classes)
    for (Subject member : {Subject::kPrompt, Subject::kDelayed})
      sights.push_back(sight_of(spec, member, search.shifts ? member : Subject::kPrompt));
  for (const NearSpec& spec : search.near) sights.push_back(sight_of(spec));
  return sights;
}

// The look that drops just the pairs that `cut` drops for an event that this sight sees, if there is one.
std::optional<LookSpec> as_veto(const Expression& cut, const Sight& sight, const Assumptions& known) {
  if (sight.takes_several) return std::nullopt;
  Assumptions seen = with(known, sight.some);
  if (!expr::can_pass(cut, seen)) return sight.look;
  const Assumptions alone = with(known, sight.none);
  if (!sight.gap || (expr::can_fail(cut, alone) && expr::can_pass(cut, alone))) return std::nullopt;

  Nanos dropped = -kMaxOffset, kept = kMaxOffset;
  while (kept - dropped > 1) {
    const Nanos middle = dropped + (kept - dropped) / 2;
    seen[*sight.gap] = ValueSet::between(-kInfinity, static_cast<double>(middle));
    (expr::can_pass(cut, seen) ? kept : dropped) = middle;
  }
  seen[*sight.gap] = ValueSet::between(static_cast<double>(kept), kInfinity);
  if (expr::can_fail(cut, seen)) return std::nullopt;
  LookSpec shorter = sight.look;
  shorter.from.offset = std::max(shorter.from.offset, -dropped);
  return shorter;
}

class CutReader {
 public:
  CutReader(SearchSpec& search, Assumptions known)
      : search_(search), whole_(search.pair_cut()), known_(std::move(known)), sights_(sights_of(search)) {}

  void read(const Clause& clause) {
    const Expression& cut = clause.cut;
    std::vector<const Sight*> open;
    for (const Sight& sight : sights_) {
      if (!sight.read_by(clause.unnamed_looks) || !expr::can_fail(cut, known_)) continue;
      const bool needs_one = !expr::can_pass(cut, with(known_, sight.none));
      const std::optional<LookSpec> veto = as_veto(cut, sight, known_);
      if (!veto || (needs_one && is_tag(cut, true, sight))) {
        open.push_back(&sight);
        continue;
      }
      add(*veto, Use::kVeto, sight, clause);
      if (needs_one) add(sight.look, Use::kNeed, sight, clause);
      vetoing_.emplace_back(&sight, clause.written);
      if (veto->from.offset != sight.look.from.offset) return;
      known_ = with(std::move(known_), sight.none);
    }
    for (const Sight* sight : open) {
      asks_ = false;
      if (!is_tag(cut, true, *sight))
        search_.partial_vetoes.emplace_back(sight->look.name, clause.written);
      else if (asks_)
        tags_.insert(sight->look.name);
    }
  }

  // Beside `mu_gap < 1 s`, it is no loss of time that `mu_gap > 2 ms` needs a muon.
  void settle_tags() {
    std::erase_if(search_.vetoes,
                  [&](const LookSpec& look) { return look.use == Use::kNeed && tags_.contains(look.name); });
    for (const std::string& name : tags_)
      search_.warnings.push_back(std::format(
          "A pair needs another event to pass the cut on {}. That is an efficiency, and costs no live time.",
          expr::quote(name)));
  }

  // On time, an event that drops one member mostly drops the other with it. Off time it doesn't, so the
  // shifted pairs would have members that no pair on time has.
  void require_both_places() const {
    for (const auto& [sight, written] : vetoing_) {
      const bool is_class = sight->none.begin()->first.source == Source::kClass;
      if (is_class && std::ranges::any_of(vetoing_ | std::views::keys, [&](const Sight* other) {
            return other->look.name == sight->look.name && other->look.place != sight->look.place;
          }))
        continue;
      written.refuse(std::format(
          "live time: with `shifts`, {0} drops a pair at the time of one member only, so the rate would not "
          "be that of the accidentals on time. Move the `{1}`, `window` and `where` of {0} into `vetoes`, "
          "which are tried at both. Or if it is to cost no live time, give {2}.",
          expr::quote(sight->look.name), is_class ? "with" : "events",
          efficiency_with(search_.efficiency, {sight->look.name})));
    }
  }

 private:
  using Use = LookSpec::Use;

  void add(LookSpec look, Use use, const Sight& sight, const Clause& clause) {
    if (search_.vetoes.size() >= kMostVetoes)
      clause.written.refuse(std::format("live time: this is over the limit of {} vetoes.", kMostVetoes));
    look.use = use;
    look.implied_by.assign_range(sight.none | std::views::keys);
    search_.vetoes.push_back(std::move(look));
  }

  // A tag is a cut whose every test of the sight comes out as `wanted` in a crowd, and not for a pair that
  // passes without any event.
  bool is_tag(const Expression& part, bool wanted, const Sight& sight) {
    if (!sight.read_by(part.inputs()) || !expr::can_pass(part, known_) || !expr::can_fail(part, known_))
      return true;
    const expr::Node& node = part.root();
    if (node.op == Op::kAnd || node.op == Op::kOr || node.op == Op::kNot)
      return std::ranges::all_of(node.operands, [&](const expr::NodePtr& operand) {
        return is_tag(Expression(operand), wanted != (node.op == Op::kNot), sight);
      });
    asks_ = true;
    const Assumptions alone = with(known_, sight.none);
    return !(wanted ? expr::can_fail : expr::can_pass)(part, with(known_, sight.crowd)) &&
           !((wanted ? expr::can_pass : expr::can_fail)(part, alone) && expr::can_pass(whole_, alone));
  }

  SearchSpec& search_;
  const Expression whole_;
  Assumptions known_;  // Of the pairs that pass the cuts.
  std::vector<Sight> sights_;
  std::vector<std::pair<const Sight*, expr::Span>> vetoing_;  // With the cut that made each a veto.
  std::set<std::string> tags_;
  bool asks_ = false;  // Whether is_tag() has met a test that the other cuts leave open.
};

// The values that the members' columns have in the pairs that pass `cut`.
Assumptions members_passing(const Expression& cut) {
  Assumptions known;
  for (const Input& input : cut.inputs() | std::views::take(kMostColumnsKnown))
    if (input.source == Source::kColumn) known[input] = expr::implied(cut, input);
  for (Subject member : {Subject::kPrompt, Subject::kDelayed})
    for (Source source : {Source::kR, Source::kRho})
      known[{source, member}] = expr::implied(cut, {source, member});
  for (const Expression& part : cut.conjuncts()) {
    if (part.root().op != Op::kEqual) continue;
    const expr::Node &left = *part.root().operands[0], &right = *part.root().operands[1];
    if (left.op == Op::kInput && right.op == Op::kInput && known.contains(left.input) &&
        known.contains(right.input))
      known[left.input] = known[right.input] = expr::intersect(known[left.input], known[right.input]);
  }
  return known;
}

std::optional<expr::Number> only_value(const Input& input, const Assumptions& known) {
  auto of = [&](Subject member) {
    auto found = known.find({input.source, member, input.from, input.name});
    return found == known.end() ? ValueSet::anything() : found->second;
  };
  const ValueSet values = input.subject == Subject::kMember
                              ? expr::unite(of(Subject::kPrompt), of(Subject::kDelayed))
                              : of(input.subject);
  const auto [low, high] = values.hull();
  if (values.nan || low != high || std::abs(low) >= expr::kExactInFloat) return std::nullopt;
  return low == std::floor(low) ? expr::Number::of(static_cast<expr::Wide>(low)) : expr::Number::of(low);
}

// The same cut, for the pairs that pass those of `clauses` which read no class or near. Beside `not muon`, a
// class of the events that are no muons drops every pair near what it looks for.
Expression given(std::span<const Clause> clauses, const Expression& cut) {
  return with_parts_replaced(cut, [&](const Expression& part) -> std::optional<Expression> {
    if (!part.root().is_condition()) return part;
    for (const Clause& clause : clauses) {
      const expr::Node& root = clause.cut.root();
      const bool is_negated = root.op == Op::kNot;
      if (clause.unnamed_looks.empty() &&
          is_same(part, is_negated ? Expression(root.operands[0]) : clause.cut))
        return is_negated ? Expression::any_of({}) : Expression();
    }
    return std::nullopt;
  });
}

}  // namespace

void spell_out_vetoes(SearchSpec& search) {
  const Expression cut = search.pair_cut();
  const Assumptions members = members_passing(cut);
  CutReader reader(search, members);
  const std::vector<Clause> clauses = clauses_of(cut, search.named);
  for (Clause clause : clauses) {
    if (clause.unnamed_looks.empty()) continue;
    // Under shifts such a veto would be refused, however little it costs.
    if (!search.shifts) clause.cut = given(clauses, clause.cut);
    reader.read(clause);
  }
  reader.settle_tags();
  if (search.shifts) reader.require_both_places();
  for (LookSpec& veto : search.vetoes)
    for (const Input& input : veto.where.inputs())
      if (std::optional<expr::Number> value = only_value(input, members))
        veto.where = veto.where.with_value(input, *value);
  std::erase_if(search.vetoes, [&](const LookSpec& veto) {
    return std::ranges::any_of(veto.where.inputs(), [&](const Input& input) {
      return probes_lack(input) && std::ranges::contains(search.efficiency, input.name);
    });
  });
}

void mark_by_class(Json& request, const Timeline& timeline) {
  request.erase(kByClassKey);
  const SpecEntry whole(request, ""), by = whole["options"]["by"];
  if (by.json().is_string() && whole["search"]["classes"][by.text()].given() &&
      std::ranges::none_of(timeline.runs, [&](const Timeline::Run& run) {
        return std::ranges::contains(*run.schema, by.text(), &Field::name);
      }))
    request[kByClassKey] = true;
}

bool passes_in_a_crowd(const Expression& cut, const NearSpec& near) {
  return !expr::can_fail(cut, sight_of(near).crowd);
}

bool probes_lack(const Input& input) {
  return input.subject != Subject::kEvent && !is_run_or_time(input) && !is_position(input);
}

Expression with_fixed_columns(Expression cut, const SearchSpec& search) {
  std::vector<Input> inputs = cut.inputs();
  std::erase_if(inputs, [](const Input& input) { return !is_users_column(input) || !probes_lack(input); });
  if (inputs.empty()) return cut;
  const Assumptions members = members_passing(search.pair_cut());
  for (const Input& input : inputs)
    if (std::optional<expr::Number> value = only_value(input, members)) cut = cut.with_value(input, *value);
  return cut;
}

}  // namespace corrow
