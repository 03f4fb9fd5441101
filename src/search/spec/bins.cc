#include "search/spec/bins.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <format>
#include <ranges>

#include "expr/suggest.h"
#include "search/spec/scope.h"

namespace corrow {
namespace {

using expr::Edges;
using expr::Number;
using expr::Wide;

constexpr size_t kMaxAxes = 8;

Number read_limit(const SpecEntry& entry, const expr::Kind& kind) {
  const Json& json = entry.json();
  if (json.is_number_integer() || (json.is_string() && kind == expr::kTime))
    if (const std::optional<Nanos> time = as_time(json)) return Number::of(Wide{*time});
  return json.is_number() ? Number::of(json.get<double>()) : expr::parse_constant(entry.expression(), kind);
}

template <class T>
size_t first_out_of_order(const std::vector<T>& edges) {
  return std::ranges::adjacent_find(edges, std::not_fn(std::less())) - edges.begin() + 1;
}

Edges checked_edges(const SpecEntry& entry, const std::vector<Number>& limits) {
  constexpr std::string_view kRule = "an axis needs two or more finite edges, each above the last.";
  if (limits.size() < 2 ||
      !std::ranges::all_of(limits, [](const Number& edge) { return std::isfinite(edge.real); }))
    entry.refuse(kRule);
  Edges edges = Edges::of(limits);
  const size_t bad = edges.whole.empty() ? first_out_of_order(edges.real) : first_out_of_order(edges.whole);
  if (bad < limits.size())
    entry.refuse(std::format("{} Here {} follows {}.", kRule, edges.real[bad], edges.real[bad - 1]));
  return edges;
}

Edges read_edges(const SpecEntry& list, const expr::Kind& kind) {
  std::vector<Number> limits;
  for (const SpecEntry& edge : list.items(kMaxBins + 1)) limits.push_back(read_limit(edge, kind));
  return checked_edges(list, limits);
}

// As NumPy's linspace, so that the bins are those of a histogram made from the rows. Times since 1970 are
// divided exactly.
std::vector<Number> even_limits(const Number& low, const Number& high, uint64_t bins) {
  const bool is_exact = low.integer && high.integer && !Edges::of({low, high}).whole.empty();
  const double step = (high.real - low.real) / static_cast<double>(bins);
  std::vector<Number> limits;
  for (uint64_t i = 0; i < bins; ++i)
    limits.push_back(is_exact ? Number::of(high.whole() - (high.whole() - low.whole()) * (bins - i) / bins)
                              : Number::of(static_cast<double>(i) * step + low.real));
  limits.push_back(high);
  return limits;
}

// Base64 of little-endian values, which is far quicker to read than a long list.
template <class T>
std::vector<T> unpacked(const SpecEntry& entry) {
  std::string bytes;
  if (!absl::Base64Unescape(entry.json().get_ref<const std::string&>(), &bytes) ||
      bytes.size() % sizeof(T) != 0)
    entry.refuse(std::format("this must be a list, or base64 of numbers of {} bytes each.", sizeof(T)));
  std::vector<T> values(bytes.size() / sizeof(T));
  if (values.size() > kMaxBins) entry.refuse(std::format("this is over the limit of {} entries.", kMaxBins));
  std::ranges::copy(std::as_bytes(std::span(bytes)), std::as_writable_bytes(std::span(values)).begin());
  return values;
}

double read_value(const SpecEntry& entry) {
  if (entry.given() && !entry.json().is_number()) entry.refuse_sort("a number, or null for NaN");
  return entry.given() ? entry.json().get<double>() : NAN;
}

void add_values(const SpecEntry& list, std::span<const size_t> shape, std::string_view each,
                std::vector<double>& values) {
  if (!list.json().is_array() || list.json().size() != shape.front())
    list.refuse_sort(std::format("a list of {}, one for each {}", shape.front(), each));
  for (const Json& item : list.json()) {
    if (shape.size() == 1 && item.is_number())
      values.push_back(item.get<double>());
    else if (const SpecEntry named = list.item(&item - &list.json().front()); shape.size() == 1)
      values.push_back(read_value(named));
    else
      add_values(named, shape.subspan(1), each, values);
  }
}

std::vector<double> read_values(const SpecEntry& entry, const std::vector<size_t>& shape,
                                std::string_view each) {
  size_t cells = 1;
  for (size_t length : shape) {
    cells *= length;
    if (cells > kMaxBins) entry.refuse(std::format("this is over the limit of {} cells.", kMaxBins));
  }
  std::vector<double> values;
  if (entry.json().is_string())
    values = unpacked<double>(entry);
  else
    add_values(entry, shape, each, values);
  if (values.size() != cells)
    entry.refuse(
        std::format("this has {} values, and must have {}: one for each {}.", values.size(), cells, each));
  return values;
}

expr::Lookup read_by_run(const std::string& name, const SpecEntry& table) {
  std::vector<uint32_t> runs;
  std::vector<double> values;
  if (const SpecEntry listed = table["runs"]; listed.given()) {
    if (listed.json().is_string())
      runs = unpacked<uint32_t>(listed);
    else
      for (const SpecEntry& run : listed.items(kMaxBins)) runs.push_back(run.whole(0, UINT32_MAX));
    values = read_values(table["values"], {runs.size()}, "of `runs`");
  } else {
    if (!table["values"].json().is_object())
      table["values"].refuse_sort("a value for each run, such as { 4100 = 1.012, 4101 = 0.998 }");
    for (const auto& [key, value] : table["values"].members(kMaxBins)) {
      const std::optional<uint32_t> run = run_number(key);
      if (!run) value.refuse("this key must be a run's number.");
      runs.push_back(*run);
      values.push_back(read_value(value));
    }
  }
  if (runs.empty()) table.refuse("this lists no run.");
  if (!std::ranges::is_sorted(runs))
    std::ranges::sort(std::views::zip(runs, values), {},
                      [](const auto& entry) { return std::get<0>(entry); });
  if (const auto twice = std::ranges::adjacent_find(runs); twice != runs.end())
    table.refuse(std::format("run {} is listed twice.", *twice));
  return {name, std::move(runs), {}, std::move(values)};
}

expr::Lookup read_by_edges(const std::string& name, const SpecEntry& table,
                           const std::vector<expr::Expression>& place) {
  const SpecEntry edges = table["edges"];
  if (table["runs"].given()) table["runs"].refuse("give `runs` or `edges`, but not both.");
  if (!edges.given()) edges.refuse(R"(this is missing. Only a table with by = "run" needs no edges.)");
  const Json& listed = edges.list(kMaxBins + 1);
  const bool is_flat = place.size() == 1 && (listed.empty() || !listed.front().is_array());
  if (!is_flat && listed.size() != place.size())
    edges.refuse_sort(std::format("{} lists of edges, one for each of `by`", place.size()));
  std::vector<Edges> axes;
  std::vector<size_t> shape;
  for (const expr::Expression& value : place) {
    axes.push_back(read_edges(is_flat ? edges : edges.item(axes.size()), value.root().kind));
    shape.push_back(axes.back().bins());
  }
  return {name, {}, std::move(axes), read_values(table["values"], shape, "bin")};
}

}  // namespace

Edges read_axis_edges(const SpecEntry& axis, const expr::Kind& kind) {
  Edges edges;
  if (axis["edges"].given()) {
    if (axis["bins"].given() || axis["range"].given())
      axis.refuse("give `edges`, or `bins` and `range`, but not both.");
    edges = read_edges(axis["edges"], kind);
  } else {
    const uint64_t bins = axis["bins"].whole(1, kMaxBins);
    const auto [from, to] = axis["range"].two(R"([0, 12] or ["0 m", "2 m"])");
    edges = checked_edges(axis, even_limits(read_limit(from, kind), read_limit(to, kind), bins));
  }
  const std::vector<double> nearest(edges.whole.begin(), edges.whole.end());
  if (first_out_of_order(nearest) < nearest.size())
    axis.refuse(
        "these edges are too close for a float64 to tell apart. Subtract the first from the axis and from "
        "them.");
  return edges;
}

std::vector<SpecEntry> table_axes(const SpecEntry& table) {
  table.allow({"by", "edges", "runs", "values", "unit"});
  const SpecEntry by = table["by"];
  if (by.json().is_string()) return {by};
  if (!by.json().is_array() || by.json().empty()) by.refuse_sort(R"("run", or a list such as ["r", "z"])");
  return by.items(kMaxAxes);
}

expr::Expression read_table(const std::string& name, const SpecEntry& table, const expr::Scope& scope,
                            SearchSpec& search) {
  std::vector<expr::Expression> place;
  for (const SpecEntry& axis : table_axes(table))
    place.push_back(expr::parse_value(axis.expression(), scope));
  const bool by_run = place.size() == 1 && place[0].text() == "run" && !table["edges"].given();
  search.tables.push_back(
      std::make_shared<expr::Lookup>(by_run ? read_by_run(name, table) : read_by_edges(name, table, place)));
  expr::Expression value = look_up(search.tables.back(), place, place[0].root().span);
  const SpecEntry unit = table["unit"];
  if (!unit.given()) return value;
  if (!expr::find_unit(unit.text()))
    unit.refuse(std::format("{} is no unit. {}", expr::quote(unit.text()),
                            expr::suggest(unit.text(), expr::unit_names(), "units")));
  const expr::Expression one = expr::parse_value({unit.place(), "1 " + unit.text()}, {});
  expr::Node measured = expr::Expression::of(expr::Op::kMultiply, {value, one}, value.root().span).root();
  measured.kind = one.root().kind;
  return expr::Expression(std::make_shared<expr::Node>(std::move(measured)));
}

}  // namespace corrow
