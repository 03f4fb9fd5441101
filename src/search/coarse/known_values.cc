#include "search/coarse/known_values.h"

#include "search/exact/plan.h"

namespace corrow::coarse {
namespace {

bool has_a_code_for_each_value(const corrow::Plan& plan, const Bounds& bounds, size_t column) {
  const Schema& stored = bounds.sketch().footer().schema;
  const size_t coded = bounds.coded(column);
  const Type type = plan.schema()[column].type;
  if (is_float(type) || coded >= stored.size() || stored[coded].type != type) return false;
  const Book& book = bounds.sketch().book(coded);
  return std::ranges::all_of(std::views::iota(size_t{0}, book.size()), [&](uint8_t code) {
    return book[code].rows == 0 || book[code].bits == book[code].ones;
  });
}

}  // namespace

KnownValues known_values(const corrow::Plan& plan, const Bounds& bounds, const Entries& events,
                         const std::set<size_t>& columns) {
  auto others = columns | std::views::filter([](size_t column) { return column != kTimeColumn; });
  KnownValues known;
  if (!std::ranges::all_of(others,
                           [&](size_t column) { return has_a_code_for_each_value(plan, bounds, column); }))
    return known;
  std::optional<Buffer> times = events.layer->exact_times(events.entries);
  if (!times) return known;
  known.emplace_back(kTimeColumn, *std::move(times));
  for (const size_t column : others) {
    const Book& book = bounds.sketch().book(bounds.coded(column));
    const CodeColumn& codes = events.layer->codes(bounds.coded(column));
    visit_type(plan.schema()[column].type, [&]<class T>(T) {
      Buffer& values = known.emplace_back(column, events.size() * sizeof(T)).second;
      if constexpr (std::is_integral_v<T>)
        std::ranges::transform(events.entries, values.as<T>().begin(),
                               [&](uint32_t entry) { return static_cast<T>(book[codes[entry]].bits); });
    });
  }
  return known;
}

}  // namespace corrow::coarse
