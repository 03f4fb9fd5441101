#include "search/spec/bins.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <format>
#include <ranges>

#include "base/error.h"
#include "expr/fine_times.h"
#include "expr/suggest.h"
#include "search/spec/keyed_table.h"
#include "search/spec/scope.h"
#include "search/spec/table_cells.h"

namespace corrow {
namespace {

using expr::Edges;
using expr::Number;
using expr::Wide;

constexpr size_t kMaxAxes = 8;

Number read_limit(const SpecEntry& entry, const expr::Kind& kind) {
  const Json& json = entry.json();
  if (json.is_number_unsigned()) return Number::of(Wide{json.get<uint64_t>()});
  if (json.is_number_integer() || (json.is_string() && kind == expr::kTime))
    if (const std::optional<Nanos> time = as_time(json)) return Number::of(Wide{*time});
  return json.is_number() ? Number::of(json.get<double>()) : expr::parse_constant(entry.expression(), kind);
}

Edges checked_edges(const SpecEntry& entry, const std::vector<Number>& limits) {
  constexpr std::string_view kRule = "an axis needs two or more finite edges, each above the last.";
  if (limits.size() < 2 ||
      !std::ranges::all_of(limits, [](const Number& edge) { return std::isfinite(edge.real); }))
    entry.refuse(kRule);
  Edges edges = Edges::of(limits);
  auto rank = [&](size_t edge) {
    return std::pair(edges.real[edge], edges.whole.empty() ? 0 : edges.whole[edge]);
  };
  for (size_t edge = 1; edge < limits.size(); ++edge)
    if (rank(edge) <= rank(edge - 1))
      entry.refuse(std::format("{} Here {} follows {}.", kRule, edges.real[edge], edges.real[edge - 1]));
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
  const double largest = std::max(std::abs(low.real), std::abs(high.real));
  const bool is_exact = low.integer && high.integer && largest >= expr::kExactInFloat && largest <= 0x1p64;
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
std::vector<T> unpacked(const SpecEntry& entry, size_t most = kMaxBins) {
  std::string bytes;
  if (!absl::Base64Unescape(entry.json().get_ref<const std::string&>(), &bytes) ||
      bytes.size() % sizeof(T) != 0)
    entry.refuse(std::format("this must be a list, or base64 of numbers of {} bytes each.", sizeof(T)));
  std::vector<T> values(bytes.size() / sizeof(T));
  if (values.size() > most) entry.refuse(std::format("this is over the limit of {} entries.", most));
  std::ranges::copy(std::as_bytes(std::span(bytes)), std::as_writable_bytes(std::span(values)).begin());
  return values;
}

long double given_number(const Json& number) {
  if (number.is_number_float()) return number.get<double>();
  return number.is_number_unsigned() ? static_cast<long double>(number.get<uint64_t>())
                                     : number.get<int64_t>();
}

long double read_value(const SpecEntry& entry) {
  if (entry.given() && !entry.json().is_number()) entry.refuse_sort("a number, or null for NaN");
  return entry.given() ? given_number(entry.json()) : NAN;
}

void add_values(const SpecEntry& list, std::span<const size_t> shape, std::string_view each,
                GivenValues& values) {
  if (!list.json().is_array() || list.json().size() != shape.front())
    list.refuse_sort(std::format("a list of {}, one for each {}", shape.front(), each));
  for (const Json& item : list.json()) {
    if (shape.size() == 1 && item.is_number())
      values.push_back(given_number(item));
    else if (const SpecEntry named = list.item(&item - &list.json().front()); shape.size() == 1)
      values.push_back(read_value(named));
    else
      add_values(named, shape.subspan(1), each, values);
  }
}

GivenValues read_values(const SpecEntry& entry, const std::vector<size_t>& shape, std::string_view each) {
  size_t cells = 1;
  for (size_t length : shape) {
    cells *= length;
    if (cells > kMaxBins) entry.refuse(std::format("this is over the limit of {} cells.", kMaxBins));
  }
  GivenValues values;
  if (entry.json().is_string())
    values.assign_range(unpacked<double>(entry));
  else
    add_values(entry, shape, each, values);
  if (values.size() != cells)
    entry.refuse(
        std::format("this has {} values, and must have {}: one for each {}.", values.size(), cells, each));
  return values;
}

// Adds the first and last value of each part of a key such as "4100-4200, 1". False if it is no such text.
bool add_ranges(std::string_view key, KeyRows& rows) {
  for (const std::string_view part : absl::StrSplit(key, ',')) {
    const std::string_view range = absl::StripAsciiWhitespace(part);
    const size_t dash = range.find('-', 1);
    for (const std::string_view end :
         {range.substr(0, dash), dash == range.npos ? range : range.substr(dash + 1)})
      if (!absl::SimpleAtoi(end, &rows.emplace_back())) return false;
  }
  return true;
}

// Takes the rows of a table from the keys of its `values`, and puts those in `values`. Each has bins of
// `shape`.
KeyRows read_keys_of_values(const SpecEntry& entry, size_t keys, const std::vector<size_t>& shape,
                            GivenValues& values) {
  if (!entry.json().is_object())
    entry.refuse_sort("a value for each key, such as { 4100 = 1.012, 4101 = 0.998 }");
  KeyRows rows;
  for (size_t row = 1; const auto& [key, value] : entry.members(kMaxBins)) {
    if (!add_ranges(key, rows) || rows.size() != 2 * keys * row++)
      value.refuse(std::format(
          R"(this key must have a whole number, or a range such as "1-5", for each of the table's {} keys.)",
          keys));
    if (shape.empty())
      values.push_back(read_value(value));
    else
      values.append_range(read_values(value, shape, "bin"));
    if (values.size() > kMaxBins) entry.refuse(std::format("this is over the limit of {} cells.", kMaxBins));
  }
  return rows;
}

KeyRows read_runs(const SpecEntry& listed) {
  KeyRows rows;
  if (listed.json().is_string())
    for (const uint32_t run : unpacked<uint32_t>(listed)) rows.insert(rows.end(), 2, run);
  else
    for (const SpecEntry& run : listed.items(kMaxBins)) rows.insert(rows.end(), 2, run.whole(0, UINT32_MAX));
  return rows;
}

KeyRows read_keys(const SpecEntry& listed, size_t keys) {
  const size_t most = 2 * keys * kMaxBins;
  KeyRows rows;
  if (listed.json().is_string()) {
    rows = unpacked<int64_t>(listed, most);
  } else {
    for (const SpecEntry& end : listed.items(most)) {
      if (!end.json().is_number_integer()) end.refuse_sort("a whole number");
      rows.push_back(end.json().get<int64_t>());
    }
  }
  if (rows.size() % (2 * keys) != 0)
    listed.refuse(std::format("each row needs a first and a last value for each of {} keys.", keys));
  return rows;
}

// Bins are for the last of `by`, and those before them are keys.
std::vector<SpecEntry> lists_of_edges(const SpecEntry& table, size_t by) {
  const SpecEntry edges = table["edges"];
  if (!edges.given()) return {};
  const Json& listed = edges.list(kMaxBins + 1);
  std::vector<SpecEntry> lists;
  if (listed.empty() || !listed.front().is_array())
    lists = {edges};
  else
    lists = edges.items(kMaxAxes);
  const bool has_keys = table["keys"].given() || table["runs"].given() || table["values"].json().is_object();
  if (has_keys && lists.size() >= by)
    edges.refuse("this leaves none of `by` for the keys. Name the keys first, and then what has bins.");
  if (!has_keys && lists.size() != by)
    edges.refuse_sort(std::format("{} lists of edges, one for each of `by`", by));
  return lists;
}

expr::Lookup read_lookup(const std::string& name, const SpecEntry& table,
                         std::span<const expr::Expression> place) {
  const std::vector<SpecEntry> lists = lists_of_edges(table, place.size());
  const auto keys = place.first(place.size() - lists.size());
  std::vector<Edges> axes;
  std::vector<size_t> shape;
  for (const auto& [list, value] : std::views::zip(lists, place.last(lists.size()))) {
    axes.push_back(read_edges(list, value.root().kind));
    shape.push_back(axes.back().bins());
  }
  if (keys.empty())
    return {name, {}, std::move(axes), cells_of(read_values(table["values"], shape, "bin"), table)};

  KeyRows rows;
  GivenValues values;
  if (table["keys"].given() || (table["runs"].given() && keys.size() == 1)) {
    rows = table["keys"].given() ? read_keys(table["keys"], keys.size()) : read_runs(table["runs"]);
    shape.insert(shape.begin(), rows.size() / (2 * keys.size()));
    values = read_values(table["values"], shape, axes.empty() ? "key" : "key and bin");
  } else if (keys.size() == 1 || table["values"].json().is_object()) {
    rows = read_keys_of_values(table["values"], keys.size(), shape, values);
  } else {
    table.refuse("give `edges` for each of `by`, or `values` for each combination of keys.");
  }
  return keyed_table(name, table, keys, rows, std::move(axes), cells_of(values, table));
}

}  // namespace

Edges read_axis_edges(const SpecEntry& axis, const expr::Expression& of) {
  const expr::Kind& kind = of.root().kind;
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
  for (size_t edge = 0; !edges.whole.empty() && edge < edges.bins(); ++edge)
    if (edges[edge].real == edges[edge + 1].real)
      axis.refuse(
          "these edges are too close for a float64 to tell apart. Subtract the first from the axis and from "
          "them.");
  if (const std::optional<double> width = uneven_bin_width(of.root(), edges))
    axis.refuse(
        std::format("a bin is {:.6g} ns wide, {}but times are whole nanoseconds, so the bins would fill "
                    "unevenly. Make each "
                    "bin a whole number of nanoseconds, or at least {} ns. Or bin a column that has the "
                    "finer times, such as "
                    "the difference of the clock's ticks.",
                    *width, *width < 1 ? "which is under 1 ns, " : "", expr::kLeastFreeBinWidth));
  return edges;
}

std::optional<BareEdges> bare_edges(const SpecEntry& list, const expr::Expression& of, const Edges& edges) {
  // Numbers that would make edges in metres or seconds, and hardly in the units that they are taken to be in.
  constexpr double kFewMillimetres = 1000;
  constexpr double kFewNanoseconds = 1'000'000;
  const expr::Node& root = of.root();
  if ((root.kind != expr::kLength && root.kind != expr::kTime) ||
      !std::ranges::all_of(list.json(), &Json::is_number))
    return std::nullopt;
  const bool is_date =
      root.op == expr::Op::kInput && root.input.source == expr::Source::kColumn && root.input.name == "time";
  const expr::Range range{edges.real.front(), edges.real.back()};
  const double few = root.kind == expr::kLength ? kFewMillimetres : kFewNanoseconds;
  const bool is_large = !is_date && std::max(-range.low, range.high) >= few;
  if (is_large && root.kind == expr::kTime) return std::nullopt;
  return BareEdges{list.place(), of, root.kind == expr::kLength, is_date, is_large, range};
}

bool BareEdges::meet_events(const Timeline& timeline) const {
  if (!is_date) return is_large;
  return timeline.segments.empty() ||
         (range.low <= static_cast<double>(end_of_events(timeline, timeline.segments.back())) &&
          range.high >= static_cast<double>(timeline.segments.front().stored.first_time));
}

void BareEdges::refuse() const {
  fail(Fault::kInput,
       "{0}: these edges have no unit, so {1} would go from {2} to {3} {4}, {5}. Give each its unit, as in "
       "\"{3} "
       "{6}\" or \"{3} {4}\". In a table's file, put it in the headings: `NAME_low ({6})`.",
       place, expr::quote(of.text()), range.low, range.high, is_length ? "mm" : "ns",
       is_date ? "which is outside the times of all events" : "which is hardly meant", is_length ? "m" : "s");
}

std::vector<SpecEntry> table_axes(const SpecEntry& table) {
  table.allow({"by", "edges", "keys", "runs", "values", "unit"});
  const SpecEntry by = table["by"];
  if (by.json().is_string()) return {by};
  if (!by.json().is_array() || by.json().empty()) by.refuse_sort(R"("run", or a list such as ["r", "z"])");
  return by.items(kMaxAxes);
}

expr::Expression as_key(const expr::Expression& value, ReadTables& read) {
  const expr::Node& node = value.root();
  auto is_key = [](double each) {
    return std::isnan(each) || (each == std::trunc(each) && std::abs(each) < 0x1p53);
  };
  if (node.op != expr::Op::kLookup || !node.table->whole.empty() ||
      !std::ranges::all_of(node.table->values, is_key))
    return value;
  std::shared_ptr<const expr::Lookup>& integers =
      read[{nullptr, std::format("{}", static_cast<const void*>(node.table.get()))}];
  if (!integers) {
    const expr::Lookup& table = *node.table;
    expr::Cells cells{table.values};
    for (double each : table.values) cells.whole.push_back(std::isnan(each) ? 0 : static_cast<int64_t>(each));
    integers =
        std::make_shared<expr::Lookup>(table.name, table.keys, table.axes, std::move(cells), table.listed);
  }
  expr::Node key = node;
  key.table = integers;
  return expr::Expression(std::make_shared<expr::Node>(std::move(key)));
}

expr::Expression read_table(const std::string& name, const SpecEntry& table, const expr::Scope& scope,
                            ReadTables& read, SearchSpec& search) {
  std::vector<expr::Expression> place;
  std::string units;
  for (const SpecEntry& axis : table_axes(table)) {
    const expr::Kind& kind = place.emplace_back(expr::parse_value(axis.expression(), scope)).root().kind;
    units += (kind.unknown ? "?" : expr::unit_name(kind)) + ",";
  }
  std::shared_ptr<const expr::Lookup>& lookup = read[{&table.json(), units}];
  if (!lookup) lookup = std::make_shared<expr::Lookup>(read_lookup(name, table, place));
  const bool is_of_pair = scope.context == expr::Context::kPair;
  if (is_of_pair && !lookup->keys.empty())
    table.refuse("a table about a pair has no keys. Give `edges` for each of `by`.");
  for (expr::Expression& key : place | std::views::take(lookup->keys.size())) key = as_key(key, read);
  for (const auto& [list, of, edges] : std::views::zip(
           lists_of_edges(table, place.size()), place | std::views::drop(lookup->keys.size()), lookup->axes))
    if (auto doubt = bare_edges(list, of, edges); doubt && !(is_of_pair && doubt->is_large))
      search.bare_edges.push_back(*std::move(doubt));
  expr::Expression value = look_up(lookup, place, place[0].root().span);
  if (!is_of_pair) search.tables.push_back(value);
  const expr::Unit* const unit = unit_of(table);
  if (!unit) return value;
  expr::Node measured = value.root();
  measured.kind = unit->kind;
  return expr::Expression(std::make_shared<expr::Node>(std::move(measured)));
}

}  // namespace corrow
