#include "search/pipeline/filter.h"

#include <algorithm>
#include <map>

#include "expr/marks.h"
#include "search/pipeline/events.h"

namespace corrow {
namespace {

// In nanoseconds for each value.
constexpr double kColumnCost = 0.15;
constexpr double kGatherCost = 1;  // More, if the rows are listed.
constexpr double kFriendCost = 5;
constexpr double kClassCost = 500;
constexpr double kFoundCost = 3;  // What is then done with a row that passes.

constexpr auto kRelaxed = std::memory_order_relaxed;

}  // namespace

Filter::Room::Room(size_t count)
    : marks(expr::words_for(count) * sizeof(uint64_t)),
      rows(expr::words_for(count) * expr::kRowsPerWord * sizeof(uint32_t)) {}

Filter::Filter(const expr::Expression& cut, const Plan& plan) {
  if (cut.passes_everything()) return;
  std::map<std::vector<expr::Input>, size_t> by_inputs;
  std::vector<std::vector<expr::Expression>> groups;
  for (const expr::Expression& conjunct : cut.conjuncts()) {
    const auto [group, is_new] = by_inputs.try_emplace(conjunct.inputs(), groups.size());
    (is_new ? groups.emplace_back() : groups[group->second]).push_back(conjunct);
  }
  for (const std::vector<expr::Expression>& group : groups) {
    Part& part = parts_.emplace_back(plan.compile(expr::Expression::all_of(group)));
    part.cost = part.program.cost();
    for (const expr::Input& input : part.program.inputs()) {
      const size_t column = part.columns.emplace_back(index_of(plan.schema(), input.name));
      part.cost += input.source == expr::Source::kClass                        ? kClassCost
                   : column < plan.schema().size() && plan.is_nullable(column) ? kFriendCost
                                                                               : kColumnCost;
    }
    part.listed_cost = part.cost + kGatherCost * static_cast<double>(part.columns.size());
  }
  yields_ = std::make_shared<std::vector<Yield>>(parts_.size());
}

double Filter::Yield::share_dropped() const {
  return static_cast<double>(dropped.load(kRelaxed) + 1) / static_cast<double>(tried.load(kRelaxed) + 2);
}

absl::InlinedVector<std::pair<double, size_t>, 16> Filter::order() const {
  absl::InlinedVector<std::pair<double, size_t>, 16> all;
  for (size_t index = 0; index < parts_.size(); ++index)
    all.emplace_back(parts_[index].cost / (*yields_)[index].share_dropped(), index);
  std::ranges::sort(all);
  return all;
}

double Filter::cost() const {
  double sum = 0, left = 1;
  for (const size_t index : order() | std::views::values) {
    sum += std::min(parts_[index].cost, left * parts_[index].listed_cost);
    left *= 1 - (*yields_)[index].share_dropped();
  }
  return sum + left * kFoundCost;
}

std::span<const uint32_t> Filter::select(Rows rows, Bind bind, Room& room) const {
  uint32_t* const listed = room.rows.as<uint32_t>().data();
  if (rows.listed) rows.listed = std::copy_n(rows.listed, rows.count, listed) - rows.count;
  auto marks = [&] { return room.marks.as<uint64_t>().first(expr::words_for(rows.count)); };
  expr::mark_all(marks(), rows.count);
  size_t left = rows.count;
  for (const size_t index : order() | std::views::values) {
    if (left == 0) return {};
    const Part& part = parts_[index];
    if (rows.listed
            ? left < rows.count
            : static_cast<double>(left) * part.listed_cost < static_cast<double>(rows.count) * part.cost) {
      rows = {.count = expr::list_marked(marks(), rows.listed, rows.first, listed), .listed = listed};
      expr::mark_all(marks(), rows.count);
    }
    const size_t tried =
        std::exchange(left, part.program.keep_passing(bind(part, rows), rows.count, marks()));
    (*yields_)[index].tried.fetch_add(tried, kRelaxed);
    (*yields_)[index].dropped.fetch_add(tried - left, kRelaxed);
  }
  return {listed, expr::list_marked(marks(), rows.listed, rows.first, listed)};
}

}  // namespace corrow
