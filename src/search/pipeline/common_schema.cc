#include "search/pipeline/common_schema.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <unordered_map>

#include "base/column_finder.h"
#include "base/error.h"
#include "search/spec/scope.h"

namespace corrow {
namespace {

using Variants = std::vector<const Timeline::Run*>;

void add_variant(Variants& variants, const Timeline::Run& run) {
  auto same = [&](const Timeline::Run* known) {
    return known->schema == run.schema || *known->schema == *run.schema;
  };
  if (run.rows > 0 && std::ranges::none_of(variants, same)) variants.push_back(&run);
}

// Visits one run of each stretch that shares a schema.
Variants all_variants(const Timeline& timeline) {
  std::vector<size_t> firsts;
  for (size_t end = timeline.runs.size(); end > 0;) {
    const size_t start = end - 1 - timeline.runs[end - 1].like_before;
    size_t first = start;
    while (first + 1 < end && timeline.runs[first].rows == 0) ++first;
    firsts.push_back(first);
    end = start;
  }
  Variants variants;
  for (size_t first : firsts | std::views::reverse) add_variant(variants, timeline.runs[first]);
  return variants;
}

template <class From, class To>
void convert(std::span<const From> values, std::span<To> out, const OnMisfit& on_misfit) {
  if constexpr (std::is_arithmetic_v<From> && std::is_arithmetic_v<To>) {
    std::ranges::transform(values, out.begin(), [](From value) { return static_cast<To>(+value); });
    if constexpr (std::is_integral_v<From> &&
                  (std::numeric_limits<From>::digits > std::numeric_limits<To>::digits ||
                   (std::is_signed_v<From> && std::is_unsigned_v<To>))) {
      // A long double holds every 64-bit integer.
      for (size_t row = 0; row < values.size(); ++row)
        if (!std::equal_to<long double>()(values[row], out[row])) on_misfit(row, values[row]);
    }
  } else {
    check(false, "only numbers differ in type between runs");
  }
}

Schema schema_of(const Variants& variants) {
  Schema schema = {{"time", Type::kInt64}, {"run", Type::kUInt32}, {"event", Type::kUInt64}};
  std::unordered_map<std::string_view, size_t> places = {{"time", 0}, {"run", 1}, {"event", 2}};
  for (const Timeline::Run* run : variants) {
    for (const Field& field : *run->schema) {
      if (field.name == "address") continue;
      const auto [place, is_new] = places.try_emplace(field.name, schema.size());
      if (is_new)
        schema.push_back(field);
      else
        schema[place->second].type = common_type(schema[place->second].type, field.type);
    }
  }
  schema.push_back({"address", Type::kAddress});
  return schema;
}

Variants runs_in_reach(const Timeline& timeline, const PromptScope& prompts, Offsets reach,
                       const std::vector<Interval>& spans) {
  const std::vector<TimeSet> scope = prompts.by_run(timeline);
  // Live time looks around every moment of a run's recording, not only around its events.
  auto recorded_span = [&](size_t run) -> Interval {
    const std::vector<Interval>& recorded = timeline.runs[run].recorded;
    if (recorded.empty()) return spans[run];
    return {std::min(spans[run].start, recorded.front().start),
            std::max(spans[run].end, recorded.back().end)};
  };
  std::vector<Interval> reached;
  for (size_t run = 0; run < spans.size(); ++run) {
    for (Interval times : scope[run]) {
      Interval span = recorded_span(run);
      times = {std::max(times.start, span.start), std::min(times.end, span.end)};
      if (times.start < times.end)
        reached.push_back({shifted(times.start, reach.low), shifted(times.end, reach.high)});
    }
  }
  std::vector<const Timeline::Run*> runs;
  for (size_t run = 0; run < spans.size(); ++run) {
    auto next = std::ranges::upper_bound(reached, spans[run].start, {}, &Interval::end);
    if (next != reached.end() && next->start < spans[run].end) runs.push_back(&timeline.runs[run]);
  }
  return runs;
}

Variants variants_among(const Variants& runs) {
  Variants variants;
  for (const Timeline::Run* run : runs) add_variant(variants, *run);
  return variants;
}

}  // namespace

std::vector<uint32_t> CommonSchema::variant_runs() const {
  return {std::from_range, variants | std::views::transform(&Timeline::Run::number)};
}

std::vector<size_t> CommonSchema::narrowed_columns() const {
  if (variants.size() <= 1) return {};
  std::set<size_t> columns;
  ColumnFinder finder(schema);
  for (const Timeline::Run* run : variants) {
    for (const Field& own : *run->schema) {
      const size_t column = finder.index_of(own.name);
      const Type common = schema.at(column).type;
      if (is_float(common) ? !is_float(own.type) && width(own.type) == sizeof(double)
                           : common == Type::kUInt64 && is_signed(own.type))
        columns.insert(column);
    }
  }
  return {std::from_range, columns};
}

Variants runs_in_reach(const Timeline& timeline, const PromptScope& prompts, Offsets reach) {
  return runs_in_reach(timeline, prompts, reach, event_spans(timeline));
}

bool has_several_schemas(const Timeline& timeline) { return all_variants(timeline).size() > 1; }

CommonSchema common_schema(const Timeline& timeline, const SearchSpec& search, const PromptScope& scope,
                           Offsets reach) {
  const Variants all = all_variants(timeline);
  if (all.size() <= 1 || scope.is_everything()) return {schema_of(all), all, all};
  Variants runs = runs_in_reach(timeline, scope, reach);
  const Variants reached = variants_among(runs);
  const std::set with_delayed(std::from_range,
                              runs_in_reach(timeline, {.times = delayed_scope(search, timeline)}, {}));
  std::erase_if(runs, [&](const Timeline::Run* run) { return !with_delayed.contains(run); });
  return {schema_of(reached.empty() ? all : reached), reached,
          variants_among(runs_in_reach(timeline, scope, {})), variants_among(runs)};
}

CommonSchema common_schema(const Timeline& timeline, std::span<const uint32_t> variants) {
  Variants runs;
  for (const uint32_t number : variants) {
    const auto run = std::ranges::find(timeline.runs, number, &Timeline::Run::number);
    check(run != timeline.runs.end(), "a variant is a run of the snapshot");
    runs.push_back(&*run);
  }
  return {schema_of(runs.empty() ? all_variants(timeline) : runs), runs};
}

void convert_values(const void* values, size_t rows, Type from, Type to, void* out,
                    const OnMisfit& on_misfit) {
  visit_type(from, [&]<class From>(From) {
    visit_type(to, [&]<class To>(To) {
      convert(std::span(static_cast<const From*>(values), rows), std::span(static_cast<To*>(out), rows),
              on_misfit);
    });
  });
}

}  // namespace corrow
