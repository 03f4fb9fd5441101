#include "expr/lengths.h"

#include <algorithm>
#include <cmath>

namespace corrow::expr {
namespace {

// With factors within this limit, a length up to SquaredLength::kLongest does not overflow.
constexpr double kLargestFactor = 1e30;

// But for its sign, a value is `inner` times `factor`.
struct Scaled {
  NodePtr inner;
  double factor = 1;
};

// Takes off constant factors, and also `abs` and signs if `is_squared`.
Scaled unscaled(NodePtr node, bool is_squared) {
  for (double factor = 1;;) {
    if (is_squared && (node->op == Op::kAbs || node->op == Op::kNegate)) {
      node = node->operands[0];
      continue;
    }
    if (node->op != Op::kMultiply && node->op != Op::kDivide) return {node, factor};
    const size_t at = node->op == Op::kMultiply && node->operands[0]->op == Op::kNumber ? 0 : 1;
    if (node->operands[at]->op != Op::kNumber) return {node, factor};
    const double number = node->operands[at]->number.real, size = is_squared ? std::abs(number) : number;
    const double next = node->op == Op::kDivide ? factor / size : factor * size;
    if (!(1 / kLargestFactor < next && next < kLargestFactor)) return {node, factor};
    factor = next;
    node = node->operands[1 - at];
  }
}

bool is_same(const NodePtr& a, const NodePtr& b) {
  return a->op == b->op && a->table == b->table && a->input == b->input && a->number.real == b->number.real &&
         a->number.integer == b->number.integer &&
         (!a->number.integer || a->number.whole() == b->number.whole()) &&
         std::ranges::equal(a->operands, b->operands, is_same);
}

bool joins_events(const Node& node) {
  const Node &left = *node.operands[0], &right = *node.operands[1];
  return left.op == Op::kInput && right.op == Op::kInput && left.input.source == Source::kColumn &&
         right.input.source == Source::kColumn && left.input.name == right.input.name &&
         left.input.subject != right.input.subject;
}

// A coordinate of an event, of the way from one to another, or of their midpoint.
struct Coordinate {
  enum Sort : uint8_t { kPoint, kGap, kMidpoint };

  Sort sort;
  std::pair<Subject, Subject> subjects;
  unsigned axes;  // A bit for each. `rho` has two.
  double factor;
  NodePtr centre;  // What is added to it, or taken from it.
  double centre_scale = 0;
};

std::optional<Coordinate> about_origin(const NodePtr& value) {
  const auto [node, factor] = unscaled(value, true);
  if (node->op == Op::kInput) {
    const std::pair subjects{node->input.subject, node->input.subject};
    if (node->input.source == Source::kRho) return {{Coordinate::kPoint, subjects, 3, factor}};
    if (const auto axis = axis_of(*node)) return {{Coordinate::kPoint, subjects, 1U << *axis, factor}};
  }
  if ((node->op != Op::kAdd && node->op != Op::kSubtract) || !joins_events(*node)) return std::nullopt;
  const std::optional<size_t> axis = axis_of(*node->operands[0]);
  if (!axis) return std::nullopt;
  const std::pair<Subject, Subject> subjects =
      std::minmax(node->operands[0]->input.subject, node->operands[1]->input.subject);
  if (node->op == Op::kAdd) return {{Coordinate::kMidpoint, subjects, 1U << *axis, 2 * factor}};
  return {{Coordinate::kGap, subjects, 1U << *axis, factor}};
}

std::optional<Coordinate> coordinate_in(const NodePtr& value) {
  if (std::optional<Coordinate> plain = about_origin(value)) return plain;
  const auto [node, factor] = unscaled(value, true);
  if (node->op != Op::kAdd && node->op != Op::kSubtract) return std::nullopt;
  for (const size_t side : {0, 1}) {
    std::optional<Coordinate> moved = about_origin(node->operands[side]);
    if (!moved) continue;
    moved->centre = node->operands[1 - side];
    moved->centre_scale = 1 / moved->factor;
    moved->factor *= factor;
    if (1 / kLargestFactor < moved->factor && moved->factor < kLargestFactor) return moved;
  }
  return std::nullopt;
}

// False unless it is a sum of squared coordinates, of which `found` then has at most three.
bool add_squares(const NodePtr& term, std::vector<Coordinate>& found) {
  if (term->op == Op::kAdd)
    return add_squares(term->operands[0], found) && add_squares(term->operands[1], found);
  const auto [node, weight] = unscaled(term, false);
  const bool is_square = node->op == Op::kPower
                             ? node->operands[1]->op == Op::kNumber && node->operands[1]->number.real == 2
                             : node->op == Op::kMultiply && is_same(node->operands[0], node->operands[1]);
  std::optional<Coordinate> coordinate =
      is_square && found.size() < 3 ? coordinate_in(node->operands[0]) : std::nullopt;
  if (!coordinate) return false;
  coordinate->factor *= std::sqrt(weight);
  found.push_back(*std::move(coordinate));
  return true;
}

NodePtr node_of(Input input) {
  return std::make_shared<Node>(Node{.op = Op::kInput, .input = std::move(input)});
}

}  // namespace

std::optional<size_t> axis_of(const Node& node) {
  const std::string& name = node.input.name;
  if (node.op != Op::kInput || node.input.source != Source::kColumn || name.size() != 1 || name[0] < 'x' ||
      name[0] > 'z')
    return std::nullopt;
  return name[0] - 'x';
}

bool is_difference_of_events(const Node& node) { return node.op == Op::kSubtract && joins_events(node); }

std::optional<SquaredLength> SquaredLength::of(const Node& sum) {
  std::vector<Coordinate> all;
  if (sum.op != Op::kAdd || !add_squares(sum.operands[0], all) || !add_squares(sum.operands[1], all))
    return std::nullopt;
  const Coordinate& first = all.front();
  unsigned axes = 0;
  for (const Coordinate& each : all) {
    if (each.sort != first.sort || each.subjects != first.subjects || (axes & each.axes) != 0)
      return std::nullopt;
    axes |= each.axes;
  }
  if (axes != 7 && (axes != 3 || first.sort == Coordinate::kGap)) return std::nullopt;

  SquaredLength length;
  const auto [earlier, later] = first.subjects;
  const Source radius = axes == 7 ? Source::kR : Source::kRho;
  length.is_midpoint = first.sort == Coordinate::kMidpoint;
  if (first.sort != Coordinate::kGap) length.parts.push_back(node_of({radius, earlier}));
  if (length.is_midpoint) length.parts.push_back(node_of({radius, later}));
  if (first.sort != Coordinate::kPoint) length.parts.push_back(node_of(Input::distance(later, earlier)));
  for (const Coordinate& each : all) {
    const double weight = each.factor * each.factor;
    length.weights = {std::min(length.weights.low, weight), std::max(length.weights.high, weight)};
    if (!each.centre) continue;
    length.parts.push_back(each.centre);
    length.centre_scales.push_back(each.centre_scale);
  }
  return length;
}

}  // namespace corrow::expr
