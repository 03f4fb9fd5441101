#include "search/pipeline/third_events.h"

#include <algorithm>
#include <ranges>

#include "search/pipeline/looks.h"
#include "search/pipeline/near.h"

namespace corrow {
namespace {

using expr::Subject;

constexpr size_t kMostThirdsAtOnce = 1 << 16;

// Whether anything uses this near column. The others are left unfilled.
bool is_read(const SearchRequest& request, const std::string& column) {
  return is_shown(request, column) ||
         std::ranges::contains(request.search.where.inputs(),
                               expr::Input{.source = expr::Source::kNear, .name = column});
}

// Fills in the columns of the third events, which `seen` has as kEvent.
void describe_thirds(const Tuples& seen, const Plan& plan, const NearPlan& near, Table& columns) {
  for (const auto [index, program] : std::views::enumerate(near.outputs)) {
    Column& column = columns.columns[near.first_column + 1 + index];
    if (!is_read(plan.request, column.field.name)) continue;
    Column values = program.evaluate(seen.bind(program), seen.size());
    column.data = std::move(values.data);
    column.valid = std::move(values.valid);
  }
  for (const auto [name, column] :
       std::views::zip(kThirdEventColumns, std::span(columns.columns).last(kThirdEventColumns.size()))) {
    if (!is_read(plan.request, column.field.name)) continue;
    column.data.clear();
    seen[Subject::kEvent].append_to(column.data, index_of(plan.schema(), name));
  }
}

// `passed` has the number of each pair's first third event.
void expand(const Tuples& pairs, const Plan& plan, const NearPlan& near, std::vector<uint64_t> passed,
            Pager& pager, absl::FunctionRef<void(Tuples&)> sift) {
  const Tuples anchors = near.place == Subject::kDelayed ? pairs.in_delayed_place() : pairs;
  std::vector<int64_t> kept(pairs.size());
  for_each_match(anchors, near.looks.front(), [&](const Events& events, Matches matches) {
    std::vector<Cursor> cursors;
    if (pager.gives_rows()) {
      std::vector<uint64_t> thirds;
      for (const uint32_t pair : matches.anchors) thirds.push_back(passed[pair]++);
      cursors = pager.cursors_of(pairs.take(matches.anchors), thirds);
      const Indices wanted =
          indices_where(cursors.size(), [&](uint32_t at) { return pager.is_for_page(cursors[at]); });
      if (wanted.empty()) return;
      matches = matches.take(wanted), cursors = picked(cursors, wanted);
    }
    Tuples rows = pairs.take(matches.anchors);
    describe_thirds(joined(anchors, events, matches, Subject::kEvent), plan, near, rows.near);
    // A last column follows each row through the sieve.
    Column& origin = rows.near.columns.emplace_back(Field{"#match", Type::kUInt32},
                                                    Bytes(rows.size() * sizeof(uint32_t), '\0'));
    std::ranges::iota(origin.values<uint32_t>(), 0);
    sift(rows);
    if (rows.size() == 0) return;
    const Indices left(std::from_range, rows.near.columns.back().values<uint32_t>());
    // For the error of a rate, each row's number among its pair's, from 1, takes the place of the count, and
    // the last column has the third event's row.
    if (plan.request.output == SearchOutput::kRates) {
      Column& thirds = rows.near.columns.back() = {Field{"#third", Type::kInt64},
                                                   Bytes(left.size() * sizeof(int64_t), '\0')};
      for (const auto [row, match] : std::views::zip(thirds.values<int64_t>(), left))
        row = events.rows()[matches.events[match]];
      for (const auto [number, match] :
           std::views::zip(rows.near.columns[near.first_column].values<int64_t>(), left))
        number = ++kept[matches.anchors[match]];
    }
    pager.add(rows, cursors.empty() ? cursors : picked(cursors, left));
  });
}

}  // namespace

void add_third_events(Tuples pairs, Pager& pager, absl::FunctionRef<void(Tuples&)> sift) {
  if (pairs.size() == 0) return;
  const Plan& plan = pairs[Subject::kPrompt].reader().plan();
  const NearPlan& near = plan.near[plan.search().every_third.value()];
  pairs.near = near_columns(pairs, plan);
  const std::span<const int64_t> counts = pairs.near.columns[near.first_column].values<int64_t>();
  // Third events are numbered through all of a pair's shifts.
  const std::vector<Cursor> starts = pager.cursors_of(pairs);
  std::vector<uint64_t> passed(pairs.size());
  for (size_t pair = 1; pair < pairs.size(); ++pair)
    if (starts[pair] == starts[pair - 1]) passed[pair] = passed[pair - 1] + counts[pair - 1];
  for (size_t pair = 0, turn = 0; pair < pairs.size() && pager.wants(starts[pair]); ++turn) {
    Indices some;
    for (size_t rows = 0; pair < pairs.size() && rows < pager.at_once(kMostThirdsAtOnce, turn); ++pair) {
      if (counts[pair] > 0) some.push_back(pair);
      rows += counts[pair];
    }
    expand(pairs.take(some), plan, near, picked(passed, some), pager, sift);
  }
}

}  // namespace corrow
