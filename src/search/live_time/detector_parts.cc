#include "search/live_time/detector_parts.h"

#include <algorithm>
#include <cmath>

#include "search/live_time/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using Measure = std::function<double(const Witnesses::Record&)>;

constexpr size_t kSlices = 8;
constexpr size_t kFewestWitnesses = 16;
constexpr size_t kMostValues = 256;  // One with a smaller share of the pairs hardly moves a rate.

// Ascending.
std::vector<double> values_among(std::span<const Waited> waits, const Measure& of) {
  std::vector<double> values;
  for (const Waited& wait : waits) values.append_range(wait.witnesses | std::views::transform(std::cref(of)));
  std::erase_if(values, [](double value) { return std::isnan(value); });
  std::ranges::sort(values);
  return values;
}

void add_values(std::string_view name, const Measure& of, std::span<const Waited> waits,
                std::vector<DetectorParts::Part>& parts) {
  const std::vector<double> values = values_among(waits, of);
  for (const auto same : values | std::views::chunk_by(std::equal_to()))
    if (same.size() >= std::max(kFewestWitnesses, values.size() / kMostValues) && same.size() < values.size())
      parts.push_back({std::format("{} == {}", name, same.front()),
                       [of, value = same.front()](const auto& witness) { return of(witness) == value; }});
}

// Each has as many witnesses.
void add_slices(std::string_view name, const Measure& of, std::span<const Waited> waits,
                std::vector<DetectorParts::Part>& parts) {
  const std::vector<double> values = values_among(waits, of);
  for (size_t slice = 0; slice < kSlices && values.size() >= kSlices * kFewestWitnesses; ++slice) {
    const double low = values[slice * values.size() / kSlices],
                 high = values[(slice + 1) * values.size() / kSlices - 1];
    parts.push_back({std::format("{} from {:.0f} to {:.0f} mm", name, low, high),
                     [=](const auto& witness) { return low <= of(witness) && of(witness) <= high; }});
  }
}

}  // namespace

void DetectorParts::add(const Expression& clause) {
  for (const Input& input : clause.inputs())
    if (is_users_column(input) && input.name == kModule) columns_.insert(input);
  positions_.insert_range(at_one_point(clause).inputs() | std::views::filter(is_position));
  with_parts_replaced(clause, [&](const Expression& part) -> std::optional<Expression> {
    if (const expr::Node& node = part.root(); node.op == expr::Op::kLookup)
      for (const expr::NodePtr& key : node.operands | std::views::take(node.table->keys.size()))
        columns_.insert_range(Expression(key).inputs() | std::views::filter(is_users_column));
    return std::nullopt;
  });
}

std::vector<DetectorParts::Part> DetectorParts::among(const Witnesses& witnesses,
                                                      std::span<const Waited> waits) const {
  auto number = [&](const Input& input) -> Measure {
    return [&witnesses, input](const auto& witness) { return witnesses.number_of(witness, input); };
  };
  std::vector<Part> parts;
  for (const Input& column : columns_) add_values(column.name, number(column), waits, parts);
  for (const expr::Subject member : {expr::Subject::kPrompt, expr::Subject::kDelayed}) {
    for (const auto& [name, source] :
         {std::pair("r", expr::Source::kR), std::pair("rho", expr::Source::kRho)}) {
      const std::vector<Input> axes = Input{source, member}.supplied();
      if (!std::ranges::includes(positions_, axes)) continue;
      const std::vector along(std::from_range, axes | std::views::transform(number));
      auto from_centre = [along](const auto& witness) {
        double squares = 0;
        for (const Measure& axis : along) squares += axis(witness) * axis(witness);
        return std::sqrt(squares);
      };
      add_slices(name, from_centre, waits, parts);
    }
  }
  for (const Input& axis : positions_) add_slices(axis.name, number(axis), waits, parts);
  return parts;
}

}  // namespace corrow
