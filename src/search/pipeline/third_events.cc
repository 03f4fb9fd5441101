#include "search/pipeline/third_events.h"

#include <algorithm>
#include <ranges>

#include "search/pipeline/look_steps.h"
#include "search/pipeline/near.h"
#include "search/pipeline/prompt_rows.h"

namespace corrow {
namespace {

using expr::Subject;

constexpr int kHalfBits = 32;
constexpr uint64_t kLargestHalf = (uint64_t{1} << kHalfBits) - 1;
constexpr size_t kMostRowsAtOnce = 1 << 13;

Cursor cursor_of(const Tuples& pairs, size_t pair) {
  return {pairs[Subject::kPrompt].row(pair),
          pairs.has(Subject::kDelayed) ? pairs[Subject::kDelayed].row(pair) : 0};
}

Cursor joined_cursor(Cursor pair, uint64_t thirds) {
  const uint64_t later = pair.delayed == 0 ? 0 : pair.delayed - pair.prompt;
  if (std::max(later, thirds) > kLargestHalf)
    fail(Fault::kInput, R"(with pick = "all", a window can span at most {} events. Narrow it.)",
         kLargestHalf);
  return {pair.prompt, later << kHalfBits | thirds};
}

}  // namespace

ThirdEvents::ThirdEvents(const Slice& slice, const PageLimits& limits, Reader& reader, const Output& output)
    : limits_(limits),
      reader_(reader),
      plan_(reader.plan()),
      near_(plan_.near[plan_.search().every_third.value()]),
      output_(output),
      gives_rows_(plan_.request.output == SearchOutput::kRows),
      rows_at_once_(std::min(rows_that_fill(output.schema(), limits.bytes), kMostRowsAtOnce)),
      pairs_(slice) {
  if (!gives_rows_) return;
  const uint64_t later = slice.from.delayed >> kHalfBits;
  pairs_.from.delayed = later == 0 ? 0 : slice.from.prompt + later;
  from_ = {pairs_.from, slice.from.delayed & kLargestHalf};
}

void ThirdEvents::add(Candidates found, Page& page, Convoy* convoy) {
  if (stopped_) return;
  convoy_ = convoy;
  // A cut flow counts rows at each veto. Otherwise the vetoes need see each pair only once.
  Tuples pairs = plan_.request.output == SearchOutput::kCutFlow ? std::move(found.pairs)
                                                                : apply_vetoes(std::move(found), page);
  if (pairs.size() == 0) return;
  pairs.near = near_columns(pairs, plan_);
  const std::span<const int64_t> counts =
      std::as_const(pairs).near.columns[near_.first_column].values<int64_t>();
  const Indices seeing = indices_where(pairs.size(), [&](uint32_t pair) { return counts[pair] > 0; });
  auto move_to = [&](uint32_t pair) {
    if (const Cursor cursor = cursor_of(pairs, pair); cursor != next_.pair) next_ = {cursor};
  };
  for (std::span rest = seeing; !rest.empty();) {
    move_to(rest.front());
    if (stops(page)) return;
    const uint64_t skipped =
        next_.pair == from_.pair ? from_.thirds - std::min(from_.thirds, next_.thirds) : 0;
    size_t size = 1;
    for (int64_t rows = counts[rest[0]]; skipped == 0 && size < rest.size(); ++size) {
      rows += counts[rest[size]];
      if (std::cmp_greater(rows, rows_at_once_) || has_left(cursor_of(pairs, rest[size]).prompt)) break;
    }
    const uint64_t before = next_.thirds;
    expand(pairs.take(rest.first(size)), skipped, page);
    if (stopped_ || has_left(next_.pair.prompt)) return;
    next_.thirds = before;
    for (const uint32_t pair : rest.first(size)) {
      move_to(pair);
      next_.thirds += counts[pair];
    }
    rest = rest.subspan(size);
  }
}

void ThirdEvents::expand(const Tuples& pairs, uint64_t skipped, Page& page) {
  reader_.pause_point();
  const auto moved =
      near_.place == Subject::kDelayed ? std::optional(pairs.in_delayed_place()) : std::nullopt;
  const Tuples& anchors = moved ? *moved : pairs;
  const Look& look = near_.looks.front();
  Indices owners;
  Table near = Table::zeros(plan_.near_schema);
  for_each_chunk(anchors, look, [&](const Events& events, const Spans& spans) {
    for_each_batch(anchors, events, spans, look, {anchors, events}, [&](const Matches& all) {
      if (pairs.size() > 1) {
        owners.append_range(all.anchors);
        return near.append(near_columns_of(anchors, events, all, pairs.near));
      }
      if (stopped_) return;
      const size_t passed = std::min<uint64_t>(skipped, all.size());
      skipped -= passed;
      next_.thirds += passed;
      for (const auto some : std::views::iota(passed, all.size()) | std::views::chunk(rows_at_once_)) {
        if (stops(page)) return;
        next_.thirds += some.size();
        const Matches matches = all.take({std::from_range, some});
        deliver(pairs, matches.anchors, near_columns_of(anchors, events, matches, pairs.near), page);
      }
    });
    return !stopped_ && !has_left(next_.pair.prompt);
  });
  if (owners.empty()) return;
  if (!std::ranges::is_sorted(owners)) {  // They came in several chunks.
    Indices order = all_below(owners.size());
    std::ranges::stable_sort(order, {}, [&](uint32_t row) { return owners[row]; });
    near = near.take(order);
    std::ranges::sort(owners);
  }
  deliver(pairs, owners, std::move(near), page);
}

bool ThirdEvents::is_read(const std::string& column) const {
  auto reads = [&](const expr::Expression& used) {
    return std::ranges::contains(used.inputs(), expr::Input{.source = expr::Source::kNear, .name = column});
  };
  const SearchRequest& request = plan_.request;
  if (gives_rows_ &&
      (request.search.columns.empty() || std::ranges::contains(request.search.columns, column)))
    return true;
  return reads(request.search.where) || (request.weight && reads(*request.weight)) ||
         std::ranges::any_of(request.axes, reads, &AxisSpec::of);
}

Table ThirdEvents::near_columns_of(const Tuples& anchors, const Events& events, const Matches& matches,
                                   const Table& of_pairs) const {
  const Tuples seen = joined(anchors, events, matches, Subject::kEvent);
  Table near = of_pairs.take(matches.anchors);
  for (const auto [index, program] : std::views::enumerate(near_.outputs)) {
    Column& column = near.columns[near_.first_column + 1 + index];
    if (!is_read(column.field.name)) continue;
    Column values = program.evaluate(seen.bind(program), seen.size());
    column.data = std::move(values.data);
    column.valid = std::move(values.valid);
  }
  for (const auto [name, column] :
       std::views::zip(kThirdEventColumns, std::span(near.columns).last(kThirdEventColumns.size()))) {
    if (!is_read(column.field.name)) continue;
    column.data.clear();
    seen[Subject::kEvent].append_to(column.data, index_of(plan_.schema(), name));
  }
  return near;
}

void ThirdEvents::deliver(const Tuples& pairs, const Indices& anchors, Table near, Page& page) {
  Candidates found{pairs.take(anchors)};
  found.pairs.near = std::move(near);
  found.keep(found.pairs.select(plan_.near_where.value()));
  page.count(kWhereStepKey, found.pairs.size());
  if (found.pairs.size() == 0) return;
  Tuples rows = plan_.request.output == SearchOutput::kCutFlow ? apply_vetoes(std::move(found), page)
                                                               : std::move(found.pairs);
  page.count(kCountKey, rows.size());
  if (plan_.request.output == SearchOutput::kRates) number_rows(rows);
  output_.add(rows, page);
  if (convoy_ != nullptr) convoy_->note(rows);
}

void ThirdEvents::number_rows(Tuples& rows) {
  const std::span<const Nanos> shifts =
      rows.has(Subject::kDelayed) ? rows[Subject::kDelayed].moves() : std::span<const Nanos>();
  const std::span<int64_t> numbers = rows.near.columns[near_.first_column].values<int64_t>();
  for (size_t row = 0; row < rows.size(); ++row) {
    const std::pair<Cursor, Nanos> pair{cursor_of(rows, row), shifts.empty() ? 0 : shifts[row]};
    if (std::exchange(numbered_, pair) != pair) rows_of_pair_ = 0;
    numbers[row] = ++rows_of_pair_;
  }
}

// A convoy's rows are out of order, so the page can end among them only once its first prompt is alone.
bool ThirdEvents::stops(const Page& page) {
  if (convoy_ != nullptr) {
    convoy_->make_room(limits_.bytes);
    if (has_left(next_.pair.prompt)) return true;
    if (convoy_->size() > 1) return false;
  }
  stopped_ = page.rows.rows > 0 && page.rows.bytes() >= limits_.bytes;
  return stopped_;
}

Page ThirdEvents::finish(Page page) const {
  if (!gives_rows_) return page;
  if (!stopped_) {
    if (page.resume) page.resume = joined_cursor(*page.resume, 0);
    return page;
  }
  page.resume = joined_cursor(next_.pair, next_.thirds);
  std::erase_if(page.tally, [](const Increment& each) { return each.first == kEntriesKey; });
  if (next_.pair.prompt == pairs_.from.prompt) return page;
  PromptRows scope(reader_, {pairs_.from.prompt, next_.pair.prompt});
  while (const std::optional<RowRange> range = scope.next())
    page.count(kEntriesKey, range->end - range->first);
  return page;
}

}  // namespace corrow
