#include "search/pipeline/cut_proof.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "expr/function_ranges.h"
#include "index/joined.h"
#include "search/pipeline/plan.h"
#include "search/spec/cut_parts.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

constexpr int kMostBitsByCases = 3;
const expr::Input kOwnRadius{expr::Source::kR};

// Those of the whole numbers that it has written out.
uint64_t bits_named_in(const expr::Node& node) {
  uint64_t bits =
      node.op == expr::Op::kNumber && node.number.integer ? static_cast<uint64_t>(node.number.whole()) : 0;
  for (const expr::NodePtr& operand : node.operands) bits |= bits_named_in(*operand);
  return bits;
}

bool keeps_values(Type planned, Type stored, const ValueLimits& bounds) {
  if (planned == stored || is_float(stored)) return true;
  return bounds.high < expr::kExactInFloat &&
         bounds.low > (planned == Type::kUInt64 ? -1 : -expr::kExactInFloat);
}

// A calibration may hold only within the volume, as `energy / (1 - (r / 20 m)**2)` does. Where `r < 5 m` must
// hold too, `r` is `min(r, 5 m)`, and in that form interval arithmetic sees the limit.
std::vector<expr::Expression> with_lengths_limited(std::vector<expr::Expression> conjuncts) {
  using enum expr::Op;
  for (size_t place = 0; place < conjuncts.size(); ++place) {
    const expr::Expression limit = conjuncts[place];
    const expr::Node& test = limit.root();
    if ((test.op != kLess && test.op != kLessEqual) || test.operands[1]->op != kNumber) continue;
    const expr::Expression length(test.operands[0]);
    const expr::Node& root = length.root();
    if (root.op != kSqrt && (root.op != kInput || (root.input.source != expr::Source::kR &&
                                                   root.input.source != expr::Source::kRho)))
      continue;
    auto is_length = [&](const expr::NodePtr& node) {
      return node->op == root.op && node->size == root.size && is_same(expr::Expression(node), length);
    };
    auto has_length = [&](this auto self, const expr::NodePtr& node) -> bool {
      return is_length(node) || std::ranges::any_of(node->operands, self);
    };
    bool was_used = false;
    for (expr::Expression& other : conjuncts) {
      if (&other == &conjuncts[place] || !has_length(other.shared_root())) continue;
      was_used = true;
      other = expr::with_parts_replaced(other, [&](const expr::Expression& part) {
        return !is_length(part.shared_root())
                   ? std::nullopt
                   : std::optional(expr::Expression::of(kMin, {part, expr::Expression(test.operands[1])}));
      });
    }
    if (was_used) break;
  }
  return conjuncts;
}

// The limit on `r` that follows from those on `rho` and `z`.
std::optional<expr::Expression> sphere_around_cylinder(const expr::Expression& cut) {
  const expr::ValueSet z = implied(cut, expr::Input::column("z"));
  const double height = std::max(-z.hull().low, z.hull().high);
  if (z.nan || !std::isfinite(height)) return std::nullopt;
  const expr::Estimate rho = proved_values(cut, {expr::Source::kRho}, {});
  const double square = rho.range.high * rho.range.high + height * height;
  if (rho.nan || !(square < INFINITY)) return std::nullopt;
  constexpr double kRounding = 1e-9;
  const auto radius = expr::Number::of(std::sqrt(square) * (1 + kRounding) + kRounding);
  return expr::Expression::of(expr::Op::kLessEqual,
                              {expression_of(kOwnRadius), expr::Expression::of(radius)});
}

}  // namespace

KnownColumns::KnownColumns(const Plan& plan, std::span<const uint32_t> wanted, const Footer& segment,
                           uint32_t run)
    : schema_(segment.schema), rules_(segment.skims), run_(run), stored_(plan.schema().size(), kUnknown) {
  for (const uint32_t column : wanted) {
    const Field& field = plan.schema()[column];
    if (plan.is_nullable(column) ||
        (plan.timeline->joined && plan.timeline->joined->shown(field.name) != field.name))
      continue;
    const size_t own = column < schema_.size() && schema_[column].name == field.name
                           ? column
                           : std::ranges::find(schema_, field.name, &Field::name) - schema_.begin();
    if (own < schema_.size() && keeps_values(field.type, schema_[own].type, rules_.bounds[own]))
      stored_[column] = own;
  }
  if (plan.position_columns &&
      std::ranges::all_of(*plan.position_columns, [&](size_t axis) { return stored_[axis] != kUnknown; }))
    radius_ = kRadius;
}

expr::Estimate KnownColumns::within(uint32_t stored_column, const Box& box) const {
  if (stored_column == kRunColumn) return {{run_, run_}, false};
  ValueLimits all = stored_column == kRadius ? ValueLimits{.low = 0} : rules_.bounds[stored_column];
  for (const ValueLimits& limits : box) {
    if (limits.column != stored_column || limits.gate != 0) continue;
    all.low = std::max(all.low, limits.low), all.high = std::min(all.high, limits.high);
    all.ones |= limits.ones, all.zeros |= limits.zeros, all.has_nan &= limits.has_nan;
  }
  if (all.ones == 0 && all.zeros == 0) return {expr::widened({all.low, all.high}), all.has_nan != 0};
  // It is an integer, and not negative.
  const Type type = schema_[stored_column].type;
  const uint64_t bits = ~all.zeros & ~uint64_t{0} >> (64 - 8 * width(type));
  return {.range = expr::widened({std::max(all.low, static_cast<double>(all.ones)),
                                  std::min(all.high, static_cast<double>(bits))}),
          .nan = false,
          .is_no_bool = type != Type::kBool,
          .ones = all.ones,
          .bits = bits};
}

CutProof::CutProof(const expr::Expression& cut, const Plan& plan, std::vector<uint32_t>& wanted) {
  std::vector<expr::Expression> parts = with_lengths_limited(cut.conjuncts());
  if (const auto sphere = sphere_around_cylinder(cut)) parts.push_back(*sphere);
  for (expr::Expression& part : parts) {
    Conjunct& conjunct = conjuncts_.emplace_back(expr::Estimator(part), part);
    for (const expr::Input& input : conjunct.estimator.inputs()) {
      const size_t column =
          std::ranges::find(plan.schema(), input.name, &Field::name) - plan.schema().begin();
      const bool is_column = input.source == expr::Source::kColumn && column < plan.schema().size();
      conjunct.columns.push_back(is_column             ? column
                                 : input == kOwnRadius ? KnownColumns::kRadius
                                                       : KnownColumns::kUnknown);
      if (is_column && !std::ranges::contains(wanted, column)) wanted.push_back(column);
    }
  }
}

expr::Estimate CutProof::value_of(const Conjunct& conjunct, size_t input, const Box& box,
                                  const KnownColumns* known) {
  const uint32_t column = known ? known->stored(conjunct.columns[input]) : KnownColumns::kUnknown;
  if (column != KnownColumns::kUnknown) return known->within(column, box);
  const expr::Input& unknown = conjunct.estimator.inputs()[input];
  expr::Estimate value = expr::possible_values(unknown);
  if (unknown == expr::Input::dt()) value.range.low = 0;
  return value;
}

bool CutProof::may_pass(const KnownColumns& known) const {
  return std::ranges::all_of(conjuncts_, [&](const Conjunct& conjunct) {
    return conjunct.estimator([&](size_t input) { return value_of(conjunct, input, {}, &known); })
        .can_be(true);
  });
}

// Interval arithmetic knows each column by itself. So a check that it names is taken as tried, and as not.
bool CutProof::fails_by_cases(const Conjunct& conjunct, const ValueLimits& gated, const KnownColumns& known) {
  if (std::ranges::none_of(conjunct.columns,
                           [&](uint32_t column) { return known.stored(column) == gated.gate; }))
    return false;
  const uint64_t bits = bits_named_in(conjunct.test.root()) & (gated.ones | gated.zeros);
  if (bits == 0 || std::popcount(bits) > kMostBitsByCases) return false;
  for (uint64_t tried = bits;; tried = (tried - 1) & bits) {
    const Box box{{.ones = tried, .zeros = bits & ~tried, .column = gated.gate},
                  {.ones = gated.ones & tried, .zeros = gated.zeros & tried, .column = gated.column}};
    if (conjunct.estimator([&](size_t input) { return value_of(conjunct, input, box, &known); }).can_be(true))
      return false;
    if (tried == 0) return true;
  }
}

bool CutProof::may_pass_in(const Box& box, const KnownColumns& known) const {
  for (const ValueLimits& limits : box)
    for (const Conjunct& conjunct : conjuncts_)
      if (limits.gate != 0 && fails_by_cases(conjunct, limits, known)) return false;
  auto is_limited = [&](uint32_t column) {
    return std::ranges::contains(box, known.stored(column), &ValueLimits::column);
  };
  // One column is tried as a number and as NaN in turn, or `not e < 1 and e < 5` would pass in part by each.
  uint32_t split = KnownColumns::kUnknown;
  bool had_nan = false;
  auto may_pass_as = [&](bool is_nan) {
    return std::ranges::all_of(conjuncts_, [&](const Conjunct& conjunct) {
      auto value = [&](size_t input) {
        expr::Estimate all = value_of(conjunct, input, box, &known);
        const uint32_t column = conjunct.columns[input];
        if (all.nan && !had_nan && is_limited(column)) split = column, had_nan = true;
        if (!had_nan || column != split) return all;
        return expr::Estimate{is_nan ? expr::Range{INFINITY, -INFINITY} : all.range, is_nan};
      };
      return std::ranges::none_of(conjunct.columns, is_limited) || conjunct.estimator(value).can_be(true);
    });
  };
  return may_pass_as(false) || (had_nan && may_pass_as(true));
}

bool CutProof::passes_throughout(const Box& box, const KnownColumns& known) const {
  auto is_known = [&](uint32_t column) { return known.stored(column) != KnownColumns::kUnknown; };
  return std::ranges::all_of(conjuncts_, [&](const Conjunct& conjunct) {
    if (!std::ranges::all_of(conjunct.columns, is_known)) return false;
    const expr::Estimate passes =
        conjunct.estimator([&](size_t input) { return value_of(conjunct, input, box, &known); });
    return passes.can_be(true) && !passes.can_be(false);
  });
}

bool CutProof::may_pass_with(expr::Source source, std::string_view name, const expr::Estimate& value,
                             const KnownColumns* known) const {
  auto is_given = [&](const expr::Input& input) { return input.source == source && input.name == name; };
  return std::ranges::all_of(conjuncts_, [&](const Conjunct& conjunct) {
    const std::vector<expr::Input>& inputs = conjunct.estimator.inputs();
    auto given = [&](size_t input) {
      return is_given(inputs[input]) ? value : value_of(conjunct, input, {}, known);
    };
    return std::ranges::none_of(inputs, is_given) || conjunct.estimator(given).can_be(true);
  });
}

}  // namespace corrow
