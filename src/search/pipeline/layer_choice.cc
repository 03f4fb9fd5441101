// A role may take a skim in place of all rows only by this argument.
//
// 1. A set of rows is all but one or two boxes. If interval arithmetic shows that a cut fails throughout each
//    box, every event that passes lies in the set. The segment's bounds go into that, so tables by run and by
//    time are seen at this segment's own values.
// 2. So a list has all the role's events if they lie in its set.
// 3. A skim of pairs has the rows of its set around each of its pairs. Each pair of the search is one of
// those
//    if the members lie in the rule's sets, the window within its span, and `where` demands its reach and
//    key. That is only asked where both members lie in this segment: the rule covers all others by its span.
//    Then the skim serves each role that lies in its set, and is looked at no further from a pair than
//    `around`. Nothing but the search's own pairs may be judged by it, which rules out live time and shifts.
// 4. An event of a class is one of a pair too, with the event that puts it there. So a skim of those pairs
//    has all the events of a role that demands the class.
// 5. A skim may leave out the bursts, or all else. A role then takes another layer for those rows.
// 6. A skim of pairs may leave out those whose prompt, or else whose delayed event, lies in a shadow. It
// serves only
//    if the search drops them all: by a veto or a class that sees every row which casts one, for that long.
//    Parts of such a pair may be there, and be judged wrongly by other roles. So that role itself takes no
//    such skim.
// 7. Each row of the bands' set lies in a band whose box holds it. So if a role lies in that set, its events
//    are in the bands throughout whose boxes its cut does not fail.
// 8. Each event that passes an `or` passes one of its sides. So lists or bands for each side have them all.
#include "search/pipeline/layer_choice.h"

#include <algorithm>
#include <cmath>

#include "search/pipeline/cut_proof.h"
#include "search/pipeline/plan.h"

namespace corrow {
namespace {

constexpr Nanos kAnywhere = std::numeric_limits<Nanos>::max();
// A veto's own layer is at hand unless it is this many times as long as the members'.
constexpr uint64_t kHandyRatio = 4;
constexpr uint64_t kBurstToHandy = 12;
constexpr uint64_t kHardlyLonger = 4;  // By a quarter.
constexpr size_t kMostSides = 8;       // Of all a role's `or`s.

bool is_by_size(const SkimRule& list, const SkimRules& rules) {
  const uint16_t box = list.rows.without[0];
  return box != RowSet::kNoBox && std::ranges::all_of(rules.boxes[box], [](const ValueLimits& limits) {
           return limits.high < INFINITY;
         });
}

// The sides of an `or`, or of `not (a and b)`; else just the test.
void add_sides(const expr::Expression& test, bool holds, std::vector<expr::Expression>& sides) {
  const expr::Node& node = test.root();
  const bool is_not = node.op == expr::Op::kNot;
  if (!is_not && node.op != (holds ? expr::Op::kOr : expr::Op::kAnd))
    return sides.push_back(holds ? test : test.negated());
  for (const expr::NodePtr& operand : node.operands)
    add_sides(expr::Expression(operand), holds != is_not, sides);
}

// The column in which a test asks the members to be equal, if it does just that.
std::optional<size_t> equal_column(const expr::Node& whole, const Schema& schema) {
  const bool is_negated = whole.op == expr::Op::kNot;
  const expr::Node& test = is_negated ? *whole.operands[0] : whole;
  auto is_column = [](const expr::NodePtr& node) {
    return node->op == expr::Op::kInput && node->input.source == expr::Source::kColumn;
  };
  if (test.op != (is_negated ? expr::Op::kNotEqual : expr::Op::kEqual) ||
      !std::ranges::all_of(test.operands, is_column))
    return std::nullopt;
  const expr::Input &one = test.operands[0]->input, &other = test.operands[1]->input;
  const auto found = std::ranges::find(schema, one.name, &Field::name);
  if (one.name != other.name || one.subject == other.subject || found == schema.end()) return std::nullopt;
  return found - schema.begin();
}

}  // namespace

uint64_t entries_in(const LayerSet& layers, const Footer& segment) {
  uint64_t entries = 0;
  for (const uint16_t layer : layers) entries += segment.layers[layer].entries;
  return entries;
}

struct LayerChooser::Demands {
  struct OfRole {
    Nanos around = kAnywhere;                    // How far from a pair its events may bear on that.
    std::vector<const Look*> partners;           // Of the classes that it demands.
    std::vector<uint32_t> tested;                // The columns that its cut names.
    std::vector<std::pair<size_t, size_t>> ors;  // Where the sides of each begin and end in `cuts`.
  };

  // Any event of the role drops each pair whose `member` follows it within `length`, unless it is the prompt.
  struct DeadTime {
    size_t role;
    SkimRule::Member member;
    Nanos length;
  };

  explicit Demands(const Plan& plan) {
    for (const EventRole& role : plan.roles) {
      const CutProof& cut = cuts.emplace_back(role.cut, plan, columns);
      OfRole& own = roles.emplace_back();
      const std::vector<expr::Input> inputs = role.cut.inputs();
      for (uint32_t column = kFirstSelectionColumn; column < plan.schema().size(); ++column)
        if (std::ranges::contains(inputs, expr::Input::column(plan.schema()[column].name)))
          own.tested.push_back(column);
      for (const ClassPlan& each : plan.classes)
        if (!cut.may_pass_with(expr::Source::kClass, each.name, {{0, 0}, false}, nullptr))
          own.partners.push_back(&each.look);
    }
    for (const auto [own, role] : std::views::zip(roles, plan.roles)) note_ors(role.cut, plan, own);
    if (plan.position_columns) columns.append_range(*plan.position_columns);
    const SearchSpec& search = plan.search();
    if (!search.window || search.shifts || plan.request.output == SearchOutput::kLiveTime) return;
    note_distances_from_pairs(plan);
    if (plan.request.output != SearchOutput::kCutFlow && !plan.request.stands_for_several)
      note_dead_times(plan);
    // A cut flow counts the pairs that fail `where` too.
    const expr::Expression asked =
        plan.request.output == SearchOutput::kCutFlow ? expr::Expression() : search.where;
    where.emplace(asked, plan, columns);
    for (const expr::Expression& test : asked.conjuncts())
      if (const auto column = equal_column(test.root(), plan.schema())) keys.push_back(*column);
  }

  // Sides that read the same inputs mostly lie in the same list.
  void note_ors(const expr::Expression& cut, const Plan& plan, OfRole& role) {
    const size_t most = cuts.size() + kMostSides;
    for (const expr::Expression& test : cut.conjuncts()) {
      std::vector<expr::Expression> sides;
      add_sides(test, true, sides);
      auto differs = [&](const expr::Expression& side) { return side.inputs() != sides[0].inputs(); };
      if (sides.size() < 2 || cuts.size() + sides.size() > most || std::ranges::none_of(sides, differs))
        continue;
      role.ors.emplace_back(cuts.size(), cuts.size() + sides.size());
      for (const expr::Expression& side : sides) cuts.emplace_back(side, plan, columns);
    }
  }

  void note_distances_from_pairs(const Plan& plan) {
    roles[Plan::kPromptRole].around = roles[Plan::kDelayedRole].around = SkimRule::kNone;
    auto note = [&, least_dt = plan.search().window->low](const Look& look) {
      const Nanos before = -look.from.offset - (look.from.anchor == expr::Subject::kDelayed ? least_dt : 0);
      const Nanos after = look.to.offset - (look.to.anchor == expr::Subject::kPrompt ? least_dt : 0);
      Nanos& around = roles[look.role].around;
      around = std::max({around == kAnywhere ? 0 : around, before, after});
    };
    for (const VetoPlan& veto : plan.vetoes) std::ranges::for_each(veto.looks, note);
    for (const NearPlan& near : plan.near) std::ranges::for_each(near.looks, note);
  }

  void note_dead_times(const Plan& plan) {
    auto note = [&](const Look& look, SkimRule::Member member) {
      if (look.where.passes_everything() && look.at_least == 1 && look.to.offset >= -1)
        dead_times.emplace_back(look.role, member, -look.from.offset);
    };
    for (const VetoPlan& veto : plan.vetoes) {
      for (const Look& look : veto.looks) {
        if (look.from.anchor == expr::Subject::kPrompt) note(look, SkimRule::kPrompt);
        if (look.to.anchor == expr::Subject::kDelayed) note(look, SkimRule::kDelayed);
      }
    }
    for (const auto [spec, each] : std::views::zip(plan.search().classes, plan.classes))
      for (const size_t role : {Plan::kPromptRole, Plan::kDelayedRole})
        if (spec.events.passes_everything() &&
            !cuts[role].may_pass_with(expr::Source::kClass, each.name, {{1, 1}, false}, nullptr))
          note(each.look, role == Plan::kPromptRole ? SkimRule::kPrompt : SkimRule::kDelayed);
  }

  std::vector<uint32_t> columns;  // Of the plan, that any proof reads.
  std::vector<CutProof> cuts;     // Each role's, and then the sides of their `or`s.
  std::vector<OfRole> roles;
  std::optional<CutProof> where;  // If skims of pairs may serve.
  std::vector<uint32_t> keys;
  std::vector<DeadTime> dead_times;
};

// The proofs for one segment, each made once.
class LayerChooser::Prover {
 public:
  Prover(const Plan& plan, const Demands& demands, const SegmentIndex& index, uint32_t run)
      : plan_(plan),
        demands_(demands),
        index_(index),
        rules_(index.skims),
        known_(plan, demands.columns, index, run),
        avoids_(demands.cuts.size() * rules_.boxes.size()),
        has_pairs_(rules_.all.size()) {
    for (const Demands::DeadTime& dead : demands.dead_times)
      if (rules_.shadow.length > 0 && dead.length >= rules_.shadow.length &&
          demands.cuts[dead.role].passes_throughout(rules_.boxes[rules_.shadow.box], known_))
        covering_.push_back(dead);
  }

  bool has_events(size_t cut) const { return demands_.cuts[cut].may_pass(known_); }

  // The fewest entries that are proved to have the role's events, in bursts or else in calm stretches. Empty
  // if it has none there.
  LayerSet layers_of(size_t role, bool burst) {
    LayerSet best = by_one_cut(role, role, burst);
    for (const auto& [first, end] : demands_.roles[role].ors) {
      LayerSet all;
      for (size_t side = first; side < end && entries_in(all, index_) < entries_in(best, index_); ++side)
        for (const uint16_t layer : has_events(side) ? by_one_cut(side, role, burst) : LayerSet())
          if (!std::ranges::contains(all, layer)) all.push_back(layer);
      if (entries_in(all, index_) < entries_in(best, index_)) best = std::move(all);
    }
    std::ranges::sort(best);
    return best;
  }

 private:
  LayerSet by_one_cut(size_t cut, size_t role, bool burst) {
    const std::vector<SkimRule>& rules = rules_.all;
    auto entries = [&](size_t layer) -> uint64_t { return index_.layers[layer].entries; };
    size_t layer = 0, last_resort = 0;
    for (size_t skim = 0; skim < rules.size() && layer == 0; ++skim) {
      if (!rules[skim].covers(burst) || !serves(skim, cut)) continue;
      if (has_columns(skim + 1, role))
        layer = skim + 1;
      else if (last_resort == 0)
        last_resort = skim + 1;
    }
    if (const auto bands = bands_of(cut, burst, entries(layer))) return *bands;
    if (layer == 0) layer = last_resort;
    // The writer could not tell which of two such skims is the shorter, and only its favourite is read ahead.
    for (size_t skim = layer, most = entries(layer) + entries(layer) / kHardlyLonger;
         layer > 0 && skim < rules.size() && entries(skim + 1) <= most; ++skim)
      if (rules[skim].is_of_pairs() && rules[skim].use > 2 * rules[layer - 1].use &&
          rules[skim].covers(burst) && serves(skim, cut))
        layer = skim + 1;
    return {static_cast<uint16_t>(layer)};
  }

  // A column that a long list leaves out is read from nearly every tile of all rows.
  bool has_columns(size_t layer, size_t role) const {
    return index_.old || std::ranges::all_of(demands_.roles[role].tested, [&](uint32_t column) {
             const uint32_t stored = known_.stored(column);
             return stored == KnownColumns::kUnknown || index_.layers[layer].columns[stored].length > 0;
           });
  }

  // Nullopt unless bands have the cut's events in fewer than so many entries.
  std::optional<LayerSet> bands_of(size_t cut, bool burst, uint64_t entries) {
    const auto first = std::ranges::find_if(rules_.all, &SkimRule::is_band);
    size_t layer = first - rules_.all.begin() + 1;
    if (first == rules_.all.end() || !first->covers(burst) || index_.layers[layer].entries >= entries ||
        !lies_in(cut, first->rows))
      return std::nullopt;
    LayerSet bands;
    for (; layer < index_.layers.size(); ++layer) {
      const SkimRule& rule = rules_.all[layer - 1];
      if (!rule.is_band() || (rule.box() != RowSet::kNoBox && avoids(cut, rule.box()))) continue;
      bands.push_back(layer);
      if (entries_in(bands, index_) >= entries) return std::nullopt;
    }
    return bands;
  }

  // By itself. Only a list serves the side of an `or`.
  bool serves(size_t skim, size_t role) {
    const SkimRule& rule = rules_.all[skim];
    if (rule.is_list()) return lies_in(role, rule.rows);
    if (rule.is_band() || role >= demands_.roles.size()) return false;
    if (rule.unshaded != SkimRule::kNeither && !may_lack_shaded(rule.unshaded, role)) return false;
    const Demands::OfRole& own = demands_.roles[role];
    auto has_class = [&](const Look* look) { return has_class_pairs(rule, role, *look); };
    return ((own.around <= rule.around && has_search_pairs(skim)) ||
            std::ranges::any_of(own.partners, has_class)) &&
           lies_in(role, rule.rows);
  }

  bool avoids(size_t cut, uint16_t box) {
    std::optional<bool>& known = avoids_[cut * rules_.boxes.size() + box];
    if (!known) known = !demands_.cuts[cut].may_pass_in(rules_.boxes[box], known_);
    return *known;
  }

  bool lies_in(size_t cut, const RowSet& set) {
    return std::ranges::all_of(set.without,
                               [&](uint16_t box) { return box == RowSet::kNoBox || avoids(cut, box); });
  }

  bool may_lack_shaded(SkimRule::Member member, size_t role) {
    return std::ranges::contains(covering_, member, &Demands::DeadTime::member) &&
           !std::ranges::contains(covering_, role, &Demands::DeadTime::role) &&
           lies_in(Plan::kPromptRole, {{rules_.shadow.box, RowSet::kNoBox}});
  }

  bool has_search_pairs(size_t skim) {
    const SkimRule& rule = rules_.all[skim];
    std::optional<bool>& has = has_pairs_[skim];
    if (!has)
      has = demands_.where && plan_.search().window->high <= rule.span && demands_key(rule) &&
            lies_in(Plan::kPromptRole, rule.prompts) && lies_in(Plan::kDelayedRole, rule.delayed) &&
            demands_reach(rule);
    return *has;
  }

  bool demands_key(const SkimRule& rule) const {
    return rule.key == SkimRule::kNoKey ||
           std::ranges::any_of(demands_.keys, [&](uint32_t key) { return known_.stored(key) == rule.key; });
  }

  bool demands_reach(const SkimRule& rule) const {
    if (rule.reach == INFINITY) return true;
    return known_.has_positions() &&
           !demands_.where->may_pass_with(
               expr::Source::kDistance, "",
               {{std::nextafter(rule.reach, INFINITY), INFINITY}, !rule.nan_is_close}, &known_);
  }

  // At the same time, either may be the later.
  bool has_class_pairs(const SkimRule& rule, size_t role, const Look& look) {
    auto has = [&](Nanos span, size_t prompt, size_t delayed) {
      return span < 0 ||
             (span <= rule.span && lies_in(prompt, rule.prompts) && lies_in(delayed, rule.delayed));
    };
    return rule.reach == INFINITY && rule.key == SkimRule::kNoKey && rule.unshaded == SkimRule::kNeither &&
           has(-look.from.offset, look.role, role) && has(look.to.offset, role, look.role);
  }

  const Plan& plan_;
  const Demands& demands_;
  const SegmentIndex& index_;
  const SkimRules& rules_;
  const KnownColumns known_;
  std::vector<std::optional<bool>> avoids_;     // By cut, then box.
  std::vector<std::optional<bool>> has_pairs_;  // By skim.
  std::vector<Demands::DeadTime> covering_;     // Those that last through every shadow.
};

LayerChooser::LayerChooser(const Plan& plan)
    : plan_(plan), demands_(plan.request.skims ? std::make_unique<const Demands>(plan) : nullptr) {}
LayerChooser::~LayerChooser() = default;

std::span<const Look* const> LayerChooser::demanded_classes(size_t role) const {
  if (!demands_) return {};
  return demands_->roles[role].partners;
}

std::vector<RoleLayers> LayerChooser::choose(const SegmentIndex& index, uint32_t run) const {
  std::vector<RoleLayers> chosen(plan_.roles.size());
  if (!demands_ || index.skims.bounds.empty()) return chosen;
  Prover prover(plan_, *demands_, index, run);
  const std::vector<SkimRule>& rules = index.skims.all;
  auto entries = [&](const LayerSet& layers) { return entries_in(layers, index); };
  // In a burst even the larger events are so many that they veto most of it.
  LayerSet for_bursts{0}, for_members{0};
  for (size_t skim = 0; skim < rules.size(); ++skim)
    if (rules[skim].part == SkimRule::kBursts && is_by_size(rules[skim], index.skims) &&
        index.layers[skim + 1].entries * kBurstToHandy <= index.skims.rows_in_bursts(index.rows))
      for_bursts[0] = skim + 1;
  for (size_t role = 0; role < chosen.size(); ++role) {
    RoleLayers& own = chosen[role];
    own.has_events = prover.has_events(role);
    for (const bool burst : {false, true}) {
      if (!own.has_events || (burst && index.skims.edges.empty())) break;
      auto& [layers, at_hand] = own.choices[burst];
      layers = prover.layers_of(role, burst);
      if (layers.empty()) layers.push_back(rules.empty() ? 0 : 1);  // The shortest.
      if (!burst && plan_.is_member(role) && (role == 0 || entries(layers) > entries(for_members)))
        for_members = layers;
      const LayerSet& other = burst ? for_bursts : for_members;
      at_hand = entries(layers) > kHandyRatio * entries(other) ? other : layers;
    }
  }
  return chosen;
}

}  // namespace corrow
