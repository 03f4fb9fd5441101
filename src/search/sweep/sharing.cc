#include "search/sweep/sharing.h"

#include <algorithm>

#include "base/mix.h"
#include "base/steps.h"
#include "search/spec/cut_parts.h"
#include "search/spec/implication.h"
#include "search/spec/reach.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;

// A hash of all but the numbers.
class Form {
 public:
  uint64_t value = 0;

  void note(uint64_t word) { value = mix(value + word + 1); }

  void note(const expr::Node& node, bool with_numbers = false) {
    note(std::to_underlying(node.op));
    note(node.operands.size());
    if (with_numbers) note(std::bit_cast<uint64_t>(node.number.real));
    if (node.op == expr::Op::kInput) {
      note(std::hash<std::string>()(node.input.name));
      note(std::to_underlying(node.input.source));
      note(std::to_underlying(node.input.subject));
    }
    for (const expr::NodePtr& operand : node.operands) note(*operand, with_numbers);
  }

  void note(const SearchSpec& search) {
    for (const Expression* cut : {&search.prompt, &search.delayed, &search.where}) note(cut->root());
    for (const LookSpec& veto : search.vetoes) {
      note(veto.events.root());
      note(veto.where.root());
    }
  }
};

bool are_equal(const Expression& a, Classes its_classes, const Expression& b, Classes other_classes) {
  return implies(a, its_classes, b, other_classes) && implies(b, other_classes, a, its_classes);
}

bool have_same_classes(const SearchSpec& a, const SearchSpec& b) {
  return std::ranges::equal(a.classes, b.classes, [&](const ClassSpec& one, const ClassSpec& other) {
    const Expression member(std::make_shared<expr::Node>(
        expr::Node{.op = expr::Op::kInput, .input = {.source = expr::Source::kClass, .name = one.name}}));
    return one.name == other.name && are_equal(member, a.classes, member, b.classes);
  });
}

bool look_alike(const LookSpec& a, const LookSpec& b) {
  return a.name == b.name && a.around == b.around && a.from.anchor == b.from.anchor &&
         a.to.anchor == b.to.anchor && a.place == b.place && a.use == b.use;
}

// Whether the same probes serve both, and only what vetoes ask of those differs.
bool share_probes(const SearchSpec& a, const Expression& bearing, const Family& family) {
  const SearchSpec& b = family.variants.front();
  auto is_shared = [&](const LookSpec& one, const LookSpec& other) {
    if (one.use != LookSpec::Use::kVeto ||
        std::ranges::all_of(one.where.inputs(),
                            [](const expr::Input& input) { return input.subject == Subject::kEvent; }))
      return sees_no_more(one, a.classes, other, b.classes) && sees_no_more(other, b.classes, one, a.classes);
    return are_equal(one.events, a.classes, other.events, b.classes);
  };
  if (!std::ranges::equal(a.vetoes, b.vetoes, is_shared)) return false;
  if (&a.prompt.root() == &b.prompt.root() && &a.delayed.root() == &b.delayed.root() &&
      &a.where.root() == &b.where.root())
    return true;
  return are_equal(bearing, a.classes, family.bearing, b.classes);
}

// Whether it is a limit on one member's energy, or an upper limit on `distance`, that some pair could pass.
bool is_plain_efficiency(const Expression& test) {
  const expr::Node& node = test.root();
  const std::optional<Bound> bound = Bound::of(node);
  if (!bound || expr::has_lookup(node)) return false;
  take_steps(kStepsPerProofStep * node.size);
  if (!expr::can_pass(test)) return false;
  if (bound->term == 0 && node.operands[0]->input.source == expr::Source::kDistance) return true;
  const std::vector<expr::Input> inputs = test.inputs();
  return inputs.size() == 1 && inputs[0].source == expr::Source::kColumn && inputs[0].name == "energy";
}

bool differ_only_in_efficiencies(const SearchSpec& a, const SearchSpec& b) {
  // Beside a threshold by run, a plain limit on the same column can shut a run out.
  std::set<expr::Input> beside_settings;
  for (const Expression& clause : a.pair_cut().conjuncts())
    if (expr::has_lookup(clause.root()) || std::ranges::any_of(clause.inputs(), is_run_or_time))
      beside_settings.insert_range(clause.inputs());
  auto is_free = [&](const Expression& test) {
    return is_plain_efficiency(test) &&
           !std::ranges::contains(beside_settings, test.inputs().front().name, &expr::Input::name);
  };
  auto is_alike = [&](const Expression& one, const Expression& other) {
    return is_same(one, other) || (is_free(one) && is_free(other)) ||
           are_equal(one, a.classes, other, b.classes);
  };
  return std::ranges::all_of(
      std::array{&SearchSpec::prompt, &SearchSpec::delayed, &SearchSpec::where},
      [&](auto cut) { return std::ranges::equal((a.*cut).conjuncts(), (b.*cut).conjuncts(), is_alike); });
}

}  // namespace

Expression bearing_on_live_time(const SearchSpec& search) {
  return search.pair_cut().relaxed([](const Expression& test) {
    const bool relates = test.uses(Subject::kPrompt) && test.uses(Subject::kDelayed);
    return !std::ranges::all_of(test.inputs(), [&](const expr::Input& input) {
      const std::string& name = input.name;
      return input.source == expr::Source::kColumn &&
             (name == "energy" || (relates && (name == "x" || name == "y" || name == "z")));
    });
  });
}

uint64_t form_of(const SearchSpec& search, const Expression& bearing) {
  Form form;
  form.note(search);
  form.note(bearing.root(), /*with_numbers=*/true);
  return form.value;
}

bool fits(const Variant& variant, const Expression& bearing, const Family& family) {
  const SearchSpec &search = variant.search, &first = family.variants.front();
  if (search.every_third || search.needed_parts != first.needed_parts) return false;
  if (!std::ranges::equal(search.vetoes, first.vetoes, look_alike) || !have_same_classes(search, first))
    return false;
  if (family.request.output == SearchOutput::kLiveTime)
    return variant.dt == family.request.probes.dt && share_probes(search, bearing, family);
  // Between windows that lie apart there would be pairs that no variant wants.
  const std::optional<Offsets> last = family.variants.back().window;
  return !last || (search.window->low <= last->high + 1 && last->low <= search.window->high + 1);
}

bool agrees(const Variant& variant, const SearchRequest& request, const Family& family,
            bool reach_picks_schema) {
  const SearchSpec &search = variant.search, &first = family.variants.front();
  if (!std::ranges::equal(search.tables, first.tables, is_same) ||
      !is_same(request.probes.volume, family.request.probes.volume))
    return false;
  if (reach_picks_schema &&
      (request.search.runs || request.search.times || request.search.events ||
       request.search.gap_margin > 0 || request.search.quality) &&
      needs_of(request, {&search, 1}).reach != needs_of(request, {&first, 1}).reach)
    return false;
  return request.output != SearchOutput::kLiveTime || differ_only_in_efficiencies(search, first);
}

}  // namespace corrow
