#include "search/live_time/map_check.h"

#include <algorithm>
#include <cmath>

#include "expr/suggest.h"
#include "search/live_time/cut_parts.h"
#include "search/live_time/table_cuts.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;

constexpr size_t kLevels = 9;
constexpr size_t kBands = 2 * kLevels + 1;
constexpr size_t kValuesTried = 4096;
constexpr size_t kMostMaps = 16;
// A band is shut if so many times fewer pass than should, and at least so many should.
constexpr double kFewer = 10;
constexpr double kMissing = 20;
constexpr double kNegligibleShare = 0.03;  // Of the events.

bool is_of_place_alone(const Expression& part) { return std::ranges::all_of(part.inputs(), is_position); }

// The outermost parts that go by place, of the tests that are about more than that.
std::vector<Expression> maps_in(const Expression& cut) {
  std::vector<Expression> maps;
  for (const Expression& test : tests_in(cut)) {
    if (!reads_place(test) || is_of_place_alone(test)) continue;
    with_parts_replaced(test, [&](const Expression& part) -> std::optional<Expression> {
      if (!reads_place(part)) return part;
      if (part.root().op != expr::Op::kLookup && !is_of_place_alone(part)) return std::nullopt;
      if (maps.size() < kMostMaps && std::ranges::none_of(maps, std::bind_front(is_same, part)))
        maps.push_back(part);
      return part;
    });
  }
  return maps;
}

}  // namespace

MapCheck::MapCheck(const Plan& plan, const ProbeVolume& volume, uint64_t first_key) : first_key_(first_key) {
  for (const Subject member : {Subject::kPrompt, Subject::kDelayed})
    add_maps(plan, volume, own_cut(plan.search().pair_cut(), member));
}

void MapCheck::add_maps(const Plan& plan, const ProbeVolume& volume, const Expression& cut) {
  for (const Expression& map : maps_in(cut)) {
    const std::vector<double> levels = is_of_place_alone(map)
                                           ? levels_of(volume.sample_of(map, kValuesTried), kLevels)
                                           : levels_of(*map.root().table, kLevels);
    if (levels.size() < 2) continue;
    const expr::Program value = plan.compile(map);
    std::vector cuts{cut};
    for (const double level : levels) {
      const expr::Number number =
          is_float(value.type()) ? expr::Number::of(level) : expr::Number::of(static_cast<expr::Wide>(level));
      cuts.push_back(with_parts_replaced(cut, [&](const Expression& part) {
        return is_same(part, map) ? std::optional(Expression::of(number)) : std::nullopt;
      }));
    }
    maps_.push_back(
        {map.root().span, levels, value, plan.compile(cut), plan.compile(Expression::any_of(cuts))});
  }
}

uint64_t MapCheck::key(size_t map, size_t band, Sum sum) const {
  return first_key_ + (map * kBands + band) * kSums + sum;
}

void MapCheck::count(const Tuples& events, Page& page) const {
  if (events.size() == 0) return;
  for (size_t index = 0; index < maps_.size(); ++index) {
    const Map& map = maps_[index];
    const std::vector<double> values = events.evaluate(map.value);
    const std::array<Indices, kSums> chosen{all_below(events.size()), events.select(map.at_any_level),
                                            events.select(map.cut)};
    for (const Sum sum : {kAll, kCouldPass, kPassed}) {
      std::array<int64_t, kBands> counts{};
      for (const uint32_t event : chosen[sum]) {
        if (std::isnan(values[event])) continue;
        const auto [first, end] = std::ranges::equal_range(map.levels, values[event]);
        ++counts[(first - map.levels.begin()) + (end - map.levels.begin())];
      }
      for (size_t band = 0; band < kBands; ++band) page.count(key(index, band, sum), counts[band]);
    }
  }
}

// What passes may truly keep to the walls, and a correction moves other events into the cut's reach. So a
// band is shut only if it falls short both of all its events and of those that could pass.
void MapCheck::conclude(const Tally& total) const {
  for (size_t index = 0; index < maps_.size(); ++index) {
    auto at = [&](size_t band, Sum sum) { return static_cast<double>(total.at(key(index, band, sum))); };
    const auto bands = std::views::iota(size_t{0}, kBands);
    const size_t best = std::ranges::max(
        bands, {}, [&](size_t band) { return at(band, kPassed) / (at(band, kCouldPass) + kMissing); });
    if (at(best, kPassed) < kMissing) continue;
    double all = 0, shut = 0, missing = 0;
    for (const size_t band : bands) {
      const double expected = at(best, kPassed) * std::min(at(band, kAll) / at(best, kAll),
                                                           at(band, kCouldPass) / at(best, kCouldPass));
      all += at(band, kAll);
      if (kFewer * at(band, kPassed) >= expected || expected < kMissing / kLevels) continue;
      shut += at(band, kAll);
      missing += expected;
    }
    if (missing >= kMissing && shut > kNegligibleShare * all)
      maps_[index].written.refuse(
          std::format("live time: a veto depends on where a pair lies, and with {} the cut stands for a "
                      "place: it lets next to "
                      "no event pass where {:.0f}% of them lie. Say where pairs can lie, by a cut on x, y, "
                      "z, r or rho, or by "
                      "the option `volume`.",
                      expr::quote(maps_[index].written.text()), 100 * shut / all));
  }
}

}  // namespace corrow
