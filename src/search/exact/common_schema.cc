#include "search/exact/common_schema.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "search/spec/reach.h"

namespace corrow {
namespace {

using Variants = std::vector<const Timeline::Run*>;

bool is_signed(Type type) { return type >= Type::kInt8 && type <= Type::kInt64; }

Type common_type(Type a, Type b) {
  if (a == b) return a;
  if (is_float(a) || is_float(b)) return Type::kFloat64;
  if (is_signed(a) == is_signed(b) || std::min(a, b) == Type::kBool) return std::max(a, b);
  return std::max(a, b) == Type::kUInt64 ? Type::kUInt64 : Type::kInt64;
}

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
void convert(std::span<const From> values, std::span<To> out, Type from, const Field& to) {
  if constexpr (std::is_arithmetic_v<From> && std::is_arithmetic_v<To>) {
    std::ranges::transform(values, out.begin(), [](From value) { return static_cast<To>(+value); });
    if constexpr (std::is_integral_v<From>) {
      // A long double holds every 64-bit integer.
      auto changed = std::ranges::mismatch(values, out, std::equal_to<long double>()).in1;
      if (changed != values.end())
        fail(Fault::kInput,
             "column '{}' is {} in some runs and {} in others, which can't hold {}: "
             "search those runs apart, or reprocess them with one type",
             to.name, type_name(from), type_name(to.type), *changed);
    }
  } else {
    check(false, "only numbers differ in type between runs");
  }
}

Schema schema_of(const Variants& variants) {
  Schema schema = {
      {"time", Type::kInt64}, {"run", Type::kUInt32}, {"event", Type::kUInt64}, {"address", Type::kAddress}};
  for (const Timeline::Run* run : variants) {
    for (const Field& field : *run->schema) {
      auto known = std::ranges::find(schema, field.name, &Field::name);
      if (known == schema.end())
        schema.insert(known - 1, field);
      else
        known->type = common_type(known->type, field.type);
    }
  }
  return schema;
}

}  // namespace

std::vector<const Timeline::Run*> runs_in_reach(const Timeline& timeline, const PromptScope& prompts,
                                                Offsets reach) {
  const std::vector<TimeSet> scope = prompts.by_run(timeline);
  std::vector<Interval> spans(timeline.runs.size(), {kAllTime.end, kAllTime.start});
  for (const Timeline::Segment& segment : timeline.segments) {
    Interval& span = spans[segment.run];
    span = {std::min(span.start, segment.stored.first_time), shifted(segment.stored.last_time, 1)};
  }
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

CommonSchema common_schema(const Timeline& timeline, const PromptScope& scope, Offsets reach) {
  const Variants all = all_variants(timeline);
  if (all.size() <= 1 || scope.is_everything()) return {schema_of(all), all};
  Variants reached;
  for (const Timeline::Run* run : runs_in_reach(timeline, scope, reach)) add_variant(reached, *run);
  return {schema_of(reached.empty() ? all : reached), reached};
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

Buffer convert_values(const void* values, size_t rows, Type from, const Field& to) {
  Buffer converted(rows * width(to.type));
  visit_type(from, [&]<class From>(From) {
    visit_type(to.type, [&]<class To>(To) {
      convert(std::span(static_cast<const From*>(values), rows), converted.as<To>(), from, to);
    });
  });
  return converted;
}

}  // namespace corrow
