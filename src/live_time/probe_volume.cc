#include "live_time/probe_volume.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <valarray>

#include "search/spec/cut_parts.h"
#include "search/spec/friends.h"
#include "search/spec/table_values.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::ValueSet;

constexpr double kEndless = 1e9;        // In mm. A volume that reaches this far has no edge.
constexpr double kHairsBreadth = 1e-3;  // In mm. `distance > 0` keeps no members apart.
constexpr size_t kTrialPoints = 4096;
constexpr size_t kFewestInside = 16;  // Of the trial points; with fewer, drawing would take too long.

const Schema kPosition{{"x", Type::kFloat64}, {"y", Type::kFloat64}, {"z", Type::kFloat64}};

constexpr const char* kGiveVolume =
    R"(Say where the pairs lie by the option `volume`, as in volume="r < 17 m" (--volume).)";

bool is_about_position(const Expression& cut) { return std::ranges::all_of(cut.inputs(), is_position); }

// Vetoes around both members cost such pairs two places, and a probe only one. Shifts part those in time.
void refuse_members_apart(const Expression& clause, const SearchSpec& search) {
  if (!search.shifts && vetoes_read_place_of(search, expr::Subject::kPrompt) &&
      vetoes_read_place_of(search, expr::Subject::kDelayed) && expr::can_pass(clause) &&
      !expr::can_pass(at_one_point(clause)) && !expr::can_pass(at_one_point(clause, kHairsBreadth)))
    tests_in(clause).front().root().span.refuse(
        "live time: this keeps the members apart, and vetoes look around both, but a probe has both at one "
        "point. Veto around one member only, or take accidentals from `shifts`.");
}

// A table's edges may lie far outside the detector, so they are no limit by themselves.
Expression as_written(const Expression& cut) {
  const Expression written = cut.relaxed([](const Expression& test) { return !test.root().implicit; });
  return with_parts_replaced(written, [](const Expression& part) -> std::optional<Expression> {
    const expr::Node& node = part.root();
    if (node.op != expr::Op::kLookup) return std::nullopt;
    return look_up(node.table, std::vector(node.operands.size(), expression_of(Input::column("#place"))),
                   node.span);
  });
}

// Along `axis`, in `direction` (1 or -1).
bool may_pass_beyond(const Expression& cut, const std::string& axis, double direction, double limit) {
  ValueSet beyond = ValueSet::between(limit, expr::kInfinity);
  expr::Assumptions assumed;
  for (const Field& field : kPosition) assumed[Input::column(field.name)] = {{expr::Range{}}};
  assumed[Input::column(axis)] = direction > 0 ? beyond : ValueSet::between(-expr::kInfinity, -limit);
  assumed[{expr::Source::kR}] = beyond;
  assumed[{expr::Source::kRho}] = axis == "z" ? ValueSet{{expr::Range{}}} : beyond;
  return expr::can_pass(cut, assumed);
}

// A limit beyond which no point passes, found by bisection.
double edge(const Expression& cut, const std::string& axis, double direction) {
  auto passes_beyond = [&](double limit) { return may_pass_beyond(cut, axis, direction, limit); };
  if (passes_beyond(kEndless))
    fail(Fault::kInput, "live time: a veto depends on where a pair lies, and no cut limits its {}. {}", axis,
         kGiveVolume);
  double within = -kEndless, without = kEndless;
  while (without - within > 1e-3) {
    double middle = (within + without) / 2;
    (passes_beyond(middle) ? within : without) = middle;
  }
  return direction * without;
}

}  // namespace

// SplitMix64 (Steele, Lea and Flood, 2014), whose state is a counter.
uint64_t seeded_random(uint64_t seed, uint64_t index) {
  uint64_t bits = seed + (index + 1) * 0x9E3779B97F4A7C15;
  bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
  bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
  return bits ^ (bits >> 31);
}

bool vetoes_read_place_of(const SearchSpec& search, expr::Subject member) {
  return std::ranges::any_of(search.vetoes, [&](const LookSpec& veto) {
    return std::ranges::any_of(veto.where.inputs(), [&](const Input& input) {
      return is_position(input) && (input.subject == member || input.subject == expr::Subject::kMember);
    });
  });
}

bool needs_volume(const SearchSpec& search) {
  return std::ranges::any_of(search.vetoes, reads_place_of_pair, &LookSpec::where);
}

Expression volume_of(const SearchRequest& request) {
  const Expression& volume = request.probes.volume;
  if (!is_about_position(volume))
    fail(Fault::kInput, "options.volume: this may use only x, y, z, r and rho.");
  const SearchSpec& search = request.search;
  std::vector<Expression> parts;
  for (const Clause& clause : clauses_of(with_tables_spelled_out(search.pair_cut()), search.named)) {
    if (std::ranges::none_of(clause.cut.inputs(), is_position)) continue;
    if (!clause.is_named) refuse_members_apart(clause.cut, search);
    if (!reads_place(clause.cut)) continue;
    if (volume.passes_everything() && !is_about_position(clause.cut))
      clause.written.refuse(std::format(
          "live time: a veto depends on where a pair lies, and this cut mixes that with something else. {}",
          kGiveVolume));
    parts.push_back(clause.cut.relaxed(
        [](const Expression& test) { return is_about_position(test) && reads_place(test); }));
  }
  using enum expr::Subject;
  return Expression::all_of(
      {volume,
       at_one_point(Expression::all_of(parts)).with_subject(kPrompt, kEvent).with_subject(kDelayed, kEvent)});
}

ProbeVolume::ProbeVolume(const Expression& cut) : cut_(cut, expr::Layout::of(kPosition)) {
  const Expression written = as_written(cut);
  for (size_t axis = 0; axis < box_.size(); ++axis)
    box_[axis] = {edge(written, kPosition[axis].name, -1), edge(written, kPosition[axis].name, 1)};
  std::vector<Point> trials;
  for (uint64_t i = 0; i < kTrialPoints; ++i) trials.push_back(in_box(seeded_random(0, i)));
  if (std::cmp_less(std::ranges::count(inside(trials), 1), kFewestInside))
    fail(Fault::kInput,
         "live time: the cuts on position leave next to no volume for probe pairs, whose members lie at "
         "one point. Widen them.");
}

std::vector<ProbeVolume::Point> ProbeVolume::draw(std::span<const uint64_t> seeds) const {
  std::vector<Point> points(seeds.size());
  std::vector<uint32_t> missing(seeds.size());
  std::ranges::iota(missing, 0);
  for (uint64_t attempt = 0; !missing.empty(); ++attempt) {
    std::vector<Point> tried;
    tried.reserve(missing.size());
    for (uint32_t i : missing) tried.push_back(points[i] = in_box(seeded_random(seeds[i], attempt)));
    std::vector<uint8_t> accepted = inside(tried);
    size_t left = 0;
    for (size_t k = 0; k < tried.size(); ++k) {
      missing[left] = missing[k];
      left += !accepted[k];
    }
    missing.resize(left);
  }
  return points;
}

ProbeVolume::Point ProbeVolume::in_box(uint64_t seed) const {
  Point point;
  for (size_t axis = 0; axis < point.size(); ++axis) {
    double fraction = static_cast<double>(seeded_random(seed, axis) >> 11) * 0x1p-53;
    point[axis] = box_[axis].low + fraction * (box_[axis].high - box_[axis].low);
  }
  return point;
}

std::vector<uint8_t> ProbeVolume::inside(std::span<const Point> points) const {
  std::array<std::vector<double>, 3> columns;
  std::vector<expr::Values> inputs;
  for (const Input& input : cut_.inputs()) {
    const size_t axis = input.name[0] - 'x';
    columns[axis].assign_range(points |
                               std::views::transform([&](const Point& point) { return point[axis]; }));
    inputs.push_back({columns[axis].data()});
  }
  std::vector<uint8_t> passed(points.size());
  cut_.test(inputs, passed);
  return passed;
}

PairPlaces::PairPlaces(const Json& places) {
  for (int64_t before = 0; const Json& place : places) {
    auto along = [&](size_t axis) { return std::bit_cast<float>(place[2 + axis].get<uint32_t>()); };
    before +=
        all_.emplace_back(place[0], ProbeVolume::Point{along(0), along(1), along(2)}, place[1], before).pairs;
  }
}

std::span<const PairPlaces::Place> PairPlaces::within(Interval times) const {
  return {std::ranges::lower_bound(all_, times.start, {}, &Place::time),
          std::ranges::lower_bound(all_, times.end, {}, &Place::time)};
}

const PairPlaces::Place& PairPlaces::pick(Interval times, uint64_t seed) const {
  const std::span some = within(times).empty() ? all_ : within(times);
  const int64_t first = some.front().pairs_before, end = some.back().pairs_before + some.back().pairs;
  const auto pair = first + static_cast<int64_t>(seeded_random(~seed, 2) % (end - first));
  return std::ranges::upper_bound(some, pair, {}, &Place::pairs_before)[-1];
}

// A cell weighs as much as it has pairs. The shares that pass are held to 1%, or to what chance can do with
// so few pairs and probes: Chernoff's bound at four sigmas, for all stretches together.
void PairPlaces::require_even(std::span<const LiveCells::Cell> cells,
                              const std::vector<std::string>& efficiency,
                              const TriedAndVetoed& probes) const {
  constexpr size_t kPairs = kWays, kSquares = kWays + 1;
  std::vector<const LiveCells::Cell*> used;
  std::vector before{
      std::valarray<double>(kSquares + 1)};  // Sums over those: first the pairs that pass each way.
  for (const LiveCells::Cell& cell : cells) {
    std::valarray<double> sums(kSquares + 1);
    for (const Place& place : within({cell.times.front().start, cell.times.back().end}))
      sums[kPairs] += static_cast<double>(place.pairs), sums[kSquares] += std::pow(place.pairs, 2);
    if (sums[kPairs] == 0) continue;
    const auto tried = static_cast<double>(probes(cell, 0).first + 2);
    for (size_t way = 0; way < kWays; ++way)
      sums[way] = sums[kPairs] * (1 - static_cast<double>(probes(cell, way).second + 1) / tried);
    sums[kSquares] += 2 * sums[kPairs] * sums[kPairs] / tried;
    used.push_back(&cell), before.emplace_back(sums += before.back());
  }
  for (size_t width = std::bit_ceil(used.size()); width > 0; width /= 2) {
    for (size_t first = 0; first < used.size(); first += width) {
      const size_t end = std::min(first + width, used.size());
      const std::valarray<double> sums = before[end] - before[first], share = sums / sums[kPairs];
      auto differ = [&](double even, double real) {
        const double surprise = real * std::log(real / even) + (1 - real) * std::log((1 - real) / (1 - even));
        return std::abs(real - even) > 0.01 * even &&
               surprise * sums[kPairs] / share[kSquares] > 8 + std::log(used.size());
      };
      // What made a pair can only veto its place more.
      if (!differ(share[kWithoutOwn], share[kWithoutOwn | kAtPlace]) &&
          !(share[kAtPlace] > share[0] && differ(share[0], share[kAtPlace])))
        continue;
      double farthest = 0, lowest = INFINITY, highest = -INFINITY;
      for (const auto [x, y, z] :
           within({used[first]->times.front().start, used[end - 1]->times.back().end}) |
               std::views::transform(&Place::point))
        farthest = std::fmax(farthest, std::hypot(x, y, z)), lowest = std::fmin(lowest, z),
        highest = std::fmax(highest, z);
      fail(Fault::kInput,
           "live time: the pairs don't fill the probes' volume evenly, or lie outside it, from run {} to {}. "
           "The "
           "vetoes by position leave {:.1f}% of the time there, but {:.1f}% where the pairs lie, at r up to "
           "{:.4g} mm and z from {:.4g} to {:.4g} mm. Say where they lie by the option `volume` (--volume). "
           "If "
           "that changes, ask for each time apart. If parts lie apart or pairs crowd somewhere, ask for each "
           "part or region by itself, and add the rates. Only if it is the vetoed background that is uneven, "
           "give {}.",
           used[first]->run, used[end - 1]->run, 100 * share[0], 100 * share[kAtPlace], farthest, lowest,
           highest, efficiency_with(efficiency, {kEvenVolume}));
    }
  }
}

}  // namespace corrow
