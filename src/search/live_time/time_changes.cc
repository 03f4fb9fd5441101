#include "search/live_time/time_changes.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "expr/program.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Node;
using expr::Op;

constexpr Nanos kFarthest = Nanos{1} << 62;
constexpr size_t kMostSought = 1 << 14;  // Of one table's edges, by bisection.

bool follows_time(const Expression& value) {
  if (!is_monotonic(value.root())) return false;
  const std::vector<expr::Input> inputs = value.inputs();
  return inputs.size() == 1 && inputs[0].source == expr::Source::kColumn && inputs[0].name == "time";
}

// For each limit, the first time at which `value` lies on its other side.
std::vector<Nanos> crossings(const Expression& value, std::span<const double> limits) {
  const Schema schema{{"time", Type::kInt64}};
  const expr::Program program(value, expr::Layout::of(schema));
  auto values_at = [&](const std::vector<Nanos>& times) {
    std::vector<double> values(times.size());
    program.evaluate(std::array{expr::Values{times.data()}}, values);
    return values;
  };
  const double at_first = values_at({-kFarthest}).front();
  std::vector<Nanos> before(limits.size(), -kFarthest), middles = before;
  for (Nanos step = kFarthest; step > 0; step /= 2) {
    for (auto [middle, time] : std::views::zip(middles, before)) middle = time + step;
    for (auto [time, at_middle, limit] : std::views::zip(before, values_at(middles), limits))
      if ((at_middle < limit) == (at_first < limit)) time += step;
  }
  for (Nanos& time : before) ++time;
  return before;
}

size_t length_along(const expr::Lookup& table, size_t operand) {
  return operand < table.keys.size() ? table.keys[operand].size()
                                     : table.axes[operand - table.keys.size()].bins();
}

// For each edge along one operand of a table, by the oddest cell on either side.
std::vector<double> oddities(const expr::Lookup& table, size_t operand) {
  std::vector<double> usual = table.values;
  std::erase_if(usual, [](double value) { return !std::isfinite(value); });
  const size_t length = length_along(table, operand);
  std::vector<double> oddities(length + 1);
  if (usual.empty()) return oddities;
  const auto median = usual.begin() + std::ssize(usual) / 2;
  std::ranges::nth_element(usual, median);
  const auto [least, greatest] = std::ranges::minmax(usual);
  size_t stride = 1;
  for (size_t later = operand + 1; later < table.keys.size() + table.axes.size(); ++later)
    stride *= length_along(table, later);
  for (const auto [cell, value] : std::views::enumerate(table.values)) {
    if (std::isnan(value) || value == *median) continue;
    const double oddity =
        std::isinf(value) ? 1 : (value - *median) / ((value < *median ? least : greatest) - *median);
    for (double& edge : std::span(oddities).subspan(cell / stride % length, 2)) edge = std::max(edge, oddity);
  }
  return oddities;
}

class Changes {
 public:
  void add(const Node& node) {
    if (node.op == Op::kLookup && tables_.insert(node.table.get()).second)
      for (size_t operand = 0; operand < node.operands.size(); ++operand) add_edges(node, operand);
    if (node.op == Op::kLess || node.op == Op::kLessEqual) add_limit(node);
    for (const expr::NodePtr& operand : node.operands) add(*operand);
  }

  std::vector<TimeChange> all() && {
    std::ranges::sort(all_, {}, [](const TimeChange& each) { return std::pair(each.time, -each.oddity); });
    all_.erase(std::ranges::unique(all_, {}, &TimeChange::time).begin(), all_.end());
    return std::move(all_);
  }

 private:
  void note(Nanos time, double oddity) { all_.push_back({time, oddity}); }

  void add_edges(const Node& lookup, size_t operand) {
    const Expression value(lookup.operands[operand]);
    if (!follows_time(value)) return;
    const expr::Lookup& table = *lookup.table;
    const std::vector<double> odd = oddities(table, operand);
    const expr::Edges* edges =
        operand < table.keys.size() ? nullptr : &table.axes[operand - table.keys.size()];
    if (edges != nullptr && value.root().op == Op::kInput) {
      for (size_t edge = 0; edge < odd.size(); ++edge) note(time_of_edge(*edges, edge), odd[edge]);
      return;
    }
    std::vector sought(std::from_range, std::views::iota(size_t{0}, odd.size() - (edges == nullptr)));
    std::ranges::stable_sort(sought, std::greater(), [&](size_t edge) { return odd[edge]; });
    sought.resize(std::min(sought.size(), kMostSought));
    std::vector<double> limits;
    limits.reserve(sought.size());
    for (const size_t edge : sought)
      limits.push_back(edges != nullptr ? edges->real[edge]
                                        : static_cast<double>(table.keys[operand].first[edge]));
    for (const auto [time, edge] : std::views::zip(crossings(value, limits), sought)) note(time, odd[edge]);
  }

  void add_limit(const Node& test) {
    expr::NodePtr value = test.operands.front(), limit = test.operands.back();
    if (value->op == Op::kNumber) std::swap(value, limit);
    if (limit->op != Op::kNumber) return;
    std::vector limits{limit->number.real};
    if (value->op == Op::kAbs) {
      value = value->operands[0];
      limits.push_back(-limits.front());
    }
    if (!follows_time(Expression(value))) return;
    for (const Nanos time : crossings(Expression(value), limits)) note(time, 1);
  }

  std::set<const expr::Lookup*> tables_;
  std::vector<TimeChange> all_;
};

}  // namespace

bool is_monotonic(const Node& node) {
  if (node.op == Op::kInput) return true;
  if (node.op == Op::kNegate) return is_monotonic(*node.operands[0]);
  const bool divides = node.op == Op::kDivide || node.op == Op::kFloorDivide;
  if (!divides && node.op != Op::kAdd && node.op != Op::kSubtract && node.op != Op::kMultiply) return false;
  const Node &left = *node.operands[0], &right = *node.operands[1];
  return right.op == Op::kNumber ? is_monotonic(left)
                                 : !divides && left.op == Op::kNumber && is_monotonic(right);
}

Nanos time_of_edge(const expr::Edges& edges, size_t edge) {
  return edges.whole.empty() ? static_cast<Nanos>(std::clamp(std::ceil(edges.real[edge]), -0x1p62, 0x1p62))
                             : static_cast<Nanos>(edges.whole[edge]);
}

std::vector<TimeChange> time_changes(const Expression& cut) {
  Changes changes;
  changes.add(cut.root());
  return std::move(changes).all();
}

}  // namespace corrow
