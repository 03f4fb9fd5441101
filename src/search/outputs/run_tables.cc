#include "search/outputs/run_tables.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include <cmath>

#include "search/pipeline/name_check.h"
#include "search/pipeline/plan.h"

namespace corrow {
namespace {

// Whether a table is of integers depends on all its values, so one that is or might become one stays whole.
bool is_float_in_any_part(const expr::Node& lookup) {
  const expr::Lookup& table = *lookup.table;
  return table.whole.empty() && lookup.kind != expr::kTime &&
         std::max(-table.range.low, table.range.high) < expr::kExactInFloat;
}

template <class T>
std::string packed(const std::vector<T>& values) {
  return absl::Base64Escape({reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)});
}

}  // namespace

RunTables::RunTables(const Plan& plan, Json& request, size_t most_rows) : plan_(plan) {
  using enum SearchOutput;
  // The others judge a table as a whole.
  if (!std::ranges::contains(std::array{kRows, kCount, kCutFlow, kHistogram, kExplain}, plan.request.output))
    return;
  for (const expr::Expression& value : plan.search().tables) {
    expr::Node lookup = value.root();
    const expr::Lookup& table = *lookup.table;
    if (table.keys.size() != 1 || run_key(lookup) != 0 || table.keys[0].size() <= most_rows) continue;
    Json& given = request["search"]["tables"].at(table.name);
    const bool has_unit = given.contains("unit") && given["unit"].is_string();
    if (has_unit) lookup.kind = expr::find_unit(given["unit"].get<std::string>())->kind;
    const std::string unit = expr::unit_name(lookup.kind);  // That the values are in by now.
    if (!is_float_in_any_part(lookup) || (has_unit && !expr::find_unit(unit))) continue;

    if (has_unit) given["unit"] = unit;
    for (const char* key : {"keys", "runs", "values"}) given.erase(key);
    std::string rest = given.dump();
    rest.pop_back();
    given = std::format("{:016x}", random_id());
    tables_.emplace_back(given.dump(), std::move(rest), &table, extremes_of(table));
  }
  // This tells a node that the whole request has been checked, so it won't miss the other runs.
  if (!empty()) request[kVariantsKey] = plan.columns.variant_runs();
}

// With these rows, any part has the range of the whole. So all nodes conclude the same from it.
std::vector<RunTables::Row> RunTables::extremes_of(const expr::Lookup& table) {
  const expr::Keys& keys = table.keys[0];
  std::vector<Row> rows;
  for (const double extreme : {table.range.low, table.range.high, double{NAN}}) {
    const auto cell = std::ranges::find_if(
        table.values, [&](double each) { return std::isnan(extreme) ? std::isnan(each) : each == extreme; });
    const size_t index = (cell - table.values.begin()) / (table.values.size() / keys.size());
    if (index < keys.size()) rows.emplace_back(index, keys.first[index]);
  }
  return rows;
}

std::vector<uint32_t> RunTables::runs_reached(std::span<const Slice> slices) const {
  const Timeline& timeline = *plan_.timeline;
  const auto& segments = timeline.segments;
  std::vector<uint32_t> runs;
  size_t end = 0;  // Of the segments that are reached so far.
  for (const Slice& slice : slices) {
    const size_t own = timeline.segment_of(slice.from.prompt);
    const Nanos earliest = shifted(segments[own].stored.first_time, plan_.needs.reach.low);
    const Nanos latest = shifted(segments[own].stored.last_time, plan_.needs.reach.high);
    size_t first = std::max(own, end);
    while (first > end && segments[first - 1].stored.last_time >= earliest) --first;
    for (end = first; end <= own || (end < segments.size() && segments[end].stored.first_time <= latest);
         ++end)
      runs.push_back(timeline.runs[segments[end].run].number);
  }
  if (!std::ranges::is_sorted(runs)) std::ranges::sort(runs);
  runs.erase(std::ranges::unique(runs).begin(), runs.end());
  return runs;
}

std::string RunTables::text_for(const Taken& taken, std::span<const uint32_t> runs) {
  const expr::Keys& keys = taken.table->keys[0];
  std::vector<Row> rows;
  rows.reserve(runs.size() + taken.extremes.size());
  for (const uint32_t run : runs) {
    const size_t next = rows.empty() ? 0 : rows.back().index + 1;
    const size_t index = next < keys.size() && keys.first[next] == run ? next : keys.find(run);
    if (index < keys.size()) rows.emplace_back(index, run);
  }
  const auto repeats = std::ranges::unique(rows, {}, &Row::index);
  rows.erase(repeats.begin(), repeats.end());
  for (const Row& row : taken.extremes)
    if (!std::ranges::contains(rows, row.index, &Row::index)) rows.push_back(row);

  const size_t bins = taken.table->values.size() / keys.size();
  std::vector<double> values;
  values.reserve(rows.size() * bins);
  for (const Row& row : rows)
    values.append_range(std::span(taken.table->values).subspan(row.index * bins, bins));
  auto with = [&](std::string_view name, const auto& list) {
    return absl::StrCat(taken.rest, ",\"", name, "\":\"", packed(list), R"(","values":")", packed(values),
                        "\"}");
  };
  // Single runs take half the bytes of ranges.
  if (repeats.empty() &&
      std::ranges::all_of(rows, [](const Row& row) { return std::in_range<uint32_t>(row.run); }))
    return with("runs", std::vector<uint32_t>(std::from_range, rows | std::views::transform(&Row::run)));
  std::vector<int64_t> ends;
  for (const Row& row : rows) ends.insert(ends.end(), {keys.first[row.index], keys.last[row.index]});
  return with("keys", ends);
}

std::string RunTables::operator()(std::string_view request, std::span<const Slice> slices) const {
  const std::vector<uint32_t> runs = runs_reached(slices);
  std::vector<std::pair<std::string_view, std::string>> texts;
  texts.reserve(tables_.size());
  for (const Taken& taken : tables_) texts.emplace_back(taken.mark, text_for(taken, runs));
  return absl::StrReplaceAll(request, texts);
}

}  // namespace corrow
