#include "search/live_time/detector_parts.h"

#include <algorithm>
#include <cmath>
#include <unordered_set>

#include "search/live_time/cut_parts.h"
#include "search/live_time/dark_sites.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Subject;
using Measure = std::function<double(const Witnesses::Record&)>;

constexpr size_t kSlices = 8;
constexpr size_t kFewestWitnesses = 16;
constexpr size_t kMostValues = 256;  // One with a smaller share of the pairs hardly moves a rate.
// A correction of positions moves the edge of the volume by less.
constexpr double kLeastShareByPlace = 0.1;
constexpr std::array kEvents = {Subject::kPrompt, Subject::kDelayed, Subject::kEvent, Subject::kOther};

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

DetectorParts::Part part_of(std::span<const Witnesses::Record* const> members, const Witnesses& witnesses,
                            std::span<const Input> columns) {
  std::string name;
  for (const Input& column : columns) {
    double low = NAN, high = NAN;
    for (const Witnesses::Record* member : members) {
      low = std::fmin(low, witnesses.number_of(*member, column));
      high = std::fmax(high, witnesses.number_of(*member, column));
    }
    name += std::format("{} {} (from {:g} to {:g}{})", name.empty() ? "certain values of" : " and",
                        column.name, low, high, is_position(column) ? " mm" : "");
  }
  return {std::move(name), [set = std::unordered_set(members.begin(), members.end())](const auto& witness) {
            return set.contains(&witness);
          }};
}

}  // namespace

void DetectorParts::add(const Expression& clause) {
  for (const Input& input : clause.inputs())
    if (is_users_column(input) && input.name == kModule) columns_.insert(input);
  positions_.insert_range(at_one_point(clause).inputs() | std::views::filter(is_position));
  with_parts_replaced(clause, [&](const Expression& part) -> std::optional<Expression> {
    const expr::Node& node = part.root();
    if (node.op != expr::Op::kLookup) return std::nullopt;
    const bool changes = std::ranges::any_of(part.inputs(), is_run_or_time);
    for (const auto& [index, operand] : std::views::enumerate(node.operands))
      if (const bool is_key = index < std::ssize(node.table->keys); is_key || changes)
        (is_key ? columns_ : binned_)
            .insert_range(Expression(operand).inputs() | std::views::filter(is_users_column));
    return std::nullopt;
  });
  // A test that a column lies within a table's edges is the table's own.
  const Expression written = clause.relaxed([](const Expression& test) { return !test.root().implicit; });
  beside_tables_.insert_range(
      with_parts_replaced(written, [](const Expression& part) -> std::optional<Expression> {
        if (part.root().op != expr::Op::kLookup) return std::nullopt;
        return Expression::of(expr::Number::of(0.0));
      }).inputs());
}

std::set<Input> DetectorParts::only_binned() const {
  std::set<Input> columns = binned_;
  std::erase_if(columns,
                [&](const Input& each) { return beside_tables_.contains(each) || columns_.contains(each); });
  return columns;
}

std::vector<DetectorParts::Part> DetectorParts::among(const Witnesses& witnesses,
                                                      std::span<const Waited> waits,
                                                      const RunStarts& runs) const {
  auto number = [&](const Input& input) { return witnesses.numbers_of(input); };
  std::vector<Part> parts;
  for (const Input& column : columns_) add_values(column.name, number(column), waits, parts);
  for (const Subject member : kEvents) {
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

  auto add_dark = [&](const std::set<Input>& columns, double least_share) {
    for (const Subject member : kEvents) {
      std::vector<Input> own(std::from_range, columns);
      std::erase_if(own, [&](const Input& column) { return column.subject != member; });
      if (own.empty()) continue;
      for (const auto& dark : witnesses_at_dark_sites(witnesses, waits, own, runs)) {
        parts.push_back(part_of(dark, witnesses, own));
        parts.back().least_share = least_share;
      }
    }
  };
  std::set<Input> site = only_binned();
  site.insert_range(columns_);
  add_dark(site, 1.0 / kMostValues);
  site.insert_range(positions_);
  if (!positions_.empty()) add_dark(site, kLeastShareByPlace);
  return parts;
}

}  // namespace corrow
