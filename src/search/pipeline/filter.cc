#include "search/pipeline/filter.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "expr/marks.h"
#include "index/tiles.h"
#include "search/pipeline/events.h"
#include "search/pipeline/screens.h"

namespace corrow {
namespace {

// In nanoseconds for each value.
constexpr double kColumnCost = 0.15;
constexpr double kGatherCost = 1;  // More, if the rows are listed.
constexpr double kFriendCost = 5;
constexpr double kClassCost = 500;
constexpr double kFoundCost = 3;    // What is then done with a row that passes.
constexpr double kByteCost = 0.25;  // To copy a byte from the page cache, and check it.

// Of a part that gets screens: for each row, and for all so far.
constexpr double kCostWorthScreen = 1, kCostOfScreens = 200'000;
// Each column's screen takes dozens of estimates of the whole part, which cost as much as testing these rows.
constexpr uint64_t kRowsForEachScreen = 4096;
constexpr double kMostPassingScreen = 0.5;  // That is what an untried one is taken to pass.

constexpr ptrdiff_t kMostChoices = 8;  // For the next step.
constexpr auto kRelaxed = std::memory_order_relaxed;

double usual_bytes(size_t column, Type type) {
  if (column == kRunColumn || column == kEventColumn) return 0;
  const size_t most = is_float(type) ? sizeof(double) : column == kTimeColumn ? 4 : 2;
  return static_cast<double>(std::min(width(type), most));
}

}  // namespace

Filter::Room::Room(size_t count)
    : marks(expr::words_for(count) * sizeof(uint64_t)),
      rows(expr::words_for(count) * expr::kRowsPerWord * sizeof(uint32_t)) {}

Filter::Filter(const expr::Expression& cut, const Plan& plan) : plan_(&plan) {
  if (cut.passes_everything()) return;
  std::map<std::vector<expr::Input>, size_t> by_inputs;
  std::vector<std::vector<expr::Expression>> groups;
  for (const expr::Expression& conjunct : cut.conjuncts()) {
    const auto [group, is_new] = by_inputs.try_emplace(conjunct.inputs(), groups.size());
    (is_new ? groups.emplace_back() : groups[group->second]).push_back(conjunct);
  }
  for (const std::vector<expr::Expression>& group : groups)
    parts_.push_back(std::make_shared<Part>(expr::Expression::all_of(group), plan));
}

Filter::Filter(std::span<const Step> steps) {
  for (const Step& step : steps) parts_.push_back(step.part->shared_from_this());
}

Filter::Part::Part(expr::Expression its_cut, const Plan& plan)
    : cut(std::move(its_cut)), program(plan.compile(cut)), cost(program.cost()) {
  for (const expr::Input& input : program.inputs()) {
    const size_t column = columns.emplace_back(index_of(plan.schema(), input.name));
    const bool is_column = column < plan.schema().size(), is_friend = is_column && plan.is_nullable(column);
    cost += input.source == expr::Source::kClass ? kClassCost : is_friend ? kFriendCost : kColumnCost;
    bytes.push_back(is_column && !is_friend ? usual_bytes(column, plan.schema()[column].type) : 0);
  }
  listed_cost = cost + kGatherCost * static_cast<double>(columns.size());
}

std::span<const std::shared_ptr<const Filter::Part>> Filter::screens_for(const Part& part,
                                                                         Source source) const {
  if (part.is_screened) return part.screens;
  const uint64_t tried = part.yields[source].tried.load(kRelaxed);
  if (!plan_ || part.cost < kCostWorthScreen || static_cast<double>(tried) * part.cost < kCostOfScreens ||
      tried < kRowsForEachScreen * part.columns.size())
    return {};
  const std::lock_guard lock(part.screening);
  if (part.is_screened) return part.screens;
  std::vector<std::shared_ptr<const Part>> screens;
  for (const expr::Expression& screen : screens_of(part.cut, *plan_))
    screens.push_back(std::make_shared<Part>(screen, *plan_));
  part.screens = std::move(screens);
  part.is_screened = true;
  return part.screens;
}

double cost_of_reading(double bytes, double share) {
  return bytes * kByteCost * std::min(share * kTileRows, 1.0);
}

double Filter::Step::cost(double left) const {
  return std::min(part->cost, left * part->listed_cost) + cost_of_reading(bytes, left);
}

double Filter::Route::cost_of(double share) const {
  double sum = 0;
  for (const Step& step : steps) sum += step.cost(share), share *= step.passing;
  return sum + share * kFoundCost;
}

Filter::Route Filter::route(Source source) const {
  Route route;
  auto step_of = [&](const Part& part) {
    const auto& [tried, dropped] = part.yields[source];
    const uint64_t gone = dropped.load(kRelaxed), all = std::max(tried.load(kRelaxed), gone);
    return Step{&part, source, static_cast<double>(all - gone + 1) / static_cast<double>(all + 2)};
  };
  for (const auto& part : parts_) {
    route.steps.push_back(step_of(*part));
    for (const auto& screen : screens_for(*part, source))
      if (const Step step = step_of(*screen); step.passing <= kMostPassingScreen) route.steps.push_back(step);
  }
  std::ranges::sort(route.steps, {}, [](const Step& step) { return step.part->cost / (1 - step.passing); });
  absl::InlinedVector<size_t, 16> read;
  for (auto next = route.steps.begin(); next != route.steps.end(); ++next) {
    if (source == kStore) {
      const std::span choices(next, std::min(kMostChoices, route.steps.end() - next));
      for (Step& step : choices) {
        step.bytes = 0;
        for (const auto [column, bytes] : std::views::zip(step.part->columns, step.part->bytes))
          step.bytes += std::ranges::contains(read, column) ? 0 : bytes;
      }
      // Bytes are saved only once few tiles have a row left, so each halving counts alike.
      const auto best = std::ranges::min_element(choices, {}, [&](const Step& step) {
        const double reading = cost_of_reading(step.bytes, route.passing);
        return (step.cost(route.passing) - reading) / (1 - step.passing) - reading / std::log(step.passing);
      });
      std::rotate(choices.begin(), best, best + 1);
      for (const size_t column : next->part->columns)
        if (!std::ranges::contains(read, column)) read.push_back(column);
    }
    if (next->part->cost <= route.passing * next->part->listed_cost)
      route.on_blocks = next - route.steps.begin() + 1;
    route.passing *= next->passing;
  }
  return route;
}

std::span<const uint32_t> Filter::select(std::span<const Step> steps, Rows rows, Bind bind, Room& room) {
  uint32_t* const listed = room.rows.as<uint32_t>().data();
  if (rows.listed) rows.listed = std::copy_n(rows.listed, rows.count, listed) - rows.count;
  auto marks = [&] { return room.marks.as<uint64_t>().first(expr::words_for(rows.count)); };
  expr::mark_all(marks(), rows.count);
  size_t left = rows.count;
  for (const Step& step : steps) {
    if (left == 0) return {};
    const Part& part = *step.part;
    if (rows.listed
            ? left < rows.count
            : static_cast<double>(left) * part.listed_cost < static_cast<double>(rows.count) * part.cost) {
      rows = {.count = expr::list_marked(marks(), rows.listed, rows.first, listed), .listed = listed};
      expr::mark_all(marks(), rows.count);
    }
    const size_t tried =
        std::exchange(left, part.program.keep_passing(bind(part, rows), rows.count, marks()));
    part.yields[step.source].tried.fetch_add(tried, kRelaxed);
    part.yields[step.source].dropped.fetch_add(tried - left, kRelaxed);
  }
  return {listed, expr::list_marked(marks(), rows.listed, rows.first, listed)};
}

}  // namespace corrow
