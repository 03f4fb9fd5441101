#include "live_time/uneven_pairs.h"

#include <algorithm>
#include <cmath>

#include "live_time/live_cells.h"
#include "live_time/probe_volume.h"
#include "search/outputs/output.h"
#include "search/spec/cut_parts.h"
#include "search/spec/friends.h"

namespace corrow {
namespace {

using expr::Subject;

constexpr double kByChance = 4;             // Standard errors.
constexpr double kWeightUnit = 1.0 / 4096;  // In a tally.

class WeighedPairs : public Output {
 public:
  WeighedPairs(const Plan& plan, const SearchSpec& vetoed, const Json& places)
      : plan_(plan),
        cells_(plan, probe_times(plan, Subject::kPrompt, plan.request.probes.dt.low)),
        weights_(places.at("weights").get<std::vector<double>>()) {
    for (size_t axis = 0; axis < box_.size(); ++axis)
      box_[axis] = {places["box"][axis][0], places["box"][axis][1]};
    for (const Subject member : {Subject::kPrompt, Subject::kDelayed})
      for (const char* axis : {"x", "y", "z"})
        if (vetoes_read_place_of(vetoed, member))
          axes_.push_back(plan.compile(expression_of(expr::Input::column(axis, member))));
  }

  size_t bins() const override { return 3 * cells_.indices(); }

  void add(const Tuples& pairs, Page& page) const override {
    std::vector<std::vector<double>> at;
    for (const expr::Program& axis : axes_) at.push_back(pairs.evaluate(axis));
    auto weight = [&](size_t first, size_t pair) {
      return weights_[ProbeVolume::cell_in(box_,
                                           {at[first][pair], at[first + 1][pair], at[first + 2][pair]})];
    };
    const std::span<const Nanos> times = pairs[Subject::kPrompt].times();
    std::map<uint64_t, int64_t> sums;
    for (size_t pair = 0; pair < pairs.size(); ++pair) {
      const double one = weight(0, pair), other = weight(at.size() - 3, pair);
      const auto cell = cells_.within({times[pair], times[pair] + 1});
      if (cell.empty()) continue;
      // Shifts let each member be vetoed apart.
      const double both = plan_.search().shifts ? std::sqrt(one * other) : (one + other) / 2;
      for (uint64_t key = kFirstOutputKey + 3 * cell[0].index; const double term : {1.0, both, both * both})
        sums[key++] += std::llround(term / kWeightUnit);
    }
    page.tally.append_range(sums);
  }

  void report(const Tally& total, Json& report) const override {
    Json& all = report[kPlacesKey] = Json::array();
    for (const LiveCells::Cell& cell : cells_.all()) {
      auto sum = [&](uint64_t which) {
        return static_cast<double>(total.at(kFirstOutputKey + 3 * cell.index + which)) * kWeightUnit;
      };
      all.push_back({cell.times.front().start, cell.times.back().end, sum(0), sum(1), sum(2)});
    }
  }

 private:
  const Plan& plan_;
  const LiveCells cells_;
  const std::vector<double> weights_;
  std::array<expr::Range, 3> box_;
  std::vector<expr::Program> axes_;  // Three for each member around which a veto looks.
};

// Some pairs or probes, with the sums of their weights and of the squares.
struct Weighed {
  double count = 0, sum = 0, squares = 0;

  void add(const Weighed& other, double times) {
    count += times * other.count, sum += times * other.sum, squares += times * other.squares;
  }
  double mean() const { return sum / count; }
  double variance() const { return count > 0 ? std::max(squares / count - mean() * mean(), 0.0) : 0; }
};

bool differ(const Weighed& one, const Weighed& other) {
  if (one.count == 0 || other.count == 0) return false;
  const double variance = std::max(one.variance(), other.variance()) * (1 / one.count + 1 / other.count);
  return std::abs(one.mean() - other.mean()) > std::max(kSlightShare, kByChance * std::sqrt(variance));
}

// Each cell's weight is the probes' live share over its own, so their mean is 1 for pairs that lie evenly.
struct Weights {
  std::vector<double> of_cells;
  Weighed probes;  // That passed.

  explicit Weights(const Json& places) {
    const std::vector<double> tried = places["tried"], passed = places["passed"];
    double count = 0, in_live_cells = 0;
    for (const auto [all, live] : std::views::zip(tried, passed))
      count += live, in_live_cells += live > 0 ? all : 0;
    probes = {count, count, count};
    for (const auto [all, live] : std::views::zip(tried, passed)) {
      // One more of each takes away the bias of dividing by a small number.
      const double weight =
          of_cells.emplace_back((all + 1) / (live + 1) * count / std::max(in_live_cells, 1.0));
      probes.squares += live * (weight - 1) * (weight - 1);
    }
  }
};

class Mender {
 public:
  Mender(const std::set<std::string>& columns, TimeSet scope, Json& report, const Ask& ask)
      : columns_(columns), scope_(std::move(scope)), report_(report), ask_(ask) {}

  // The live shares may differ in time, and so may the pairs' places. Runs or intervals that disagree are
  // measured apart.
  void judge(Json request, const Json& places) {
    const Weights weights(places);
    if (weights.probes.variance() < kSlightShare * kSlightShare) return;
    Json counting = request;
    counting[kPlacesKey] = {{"box", places["box"]}, {"weights", weights.of_cells}};
    const auto [all, by_cell] = weigh(counting);
    if (cells_.empty()) cells_ = united({std::from_range, by_cell | std::views::keys});
    std::map<int, TimeSet> groups;  // Below the others, like them, and above.
    for (const auto& [cell, own] : by_cell) {
      Weighed others = all;
      others.add(own, -1);
      groups[!differ(own, others) ? 0 : own.mean() < all.mean() ? -1 : 1].push_back(cell);
    }
    if (groups.size() > 1) {
      for (const TimeSet& cells : groups | std::views::values) {
        Json& times = request["search"]["times"] = Json::array();
        for (const auto& [start, end] : common_times(united(cells), scope_)) times.push_back({start, end});
        try {
          judge(request, ask_(request, nullptr)[kPlacesKey]);
        } catch (const Error& error) {  // Those runs may have too few events to be judged alone.
          if (error.fault() != Fault::kInput) throw;
        }
      }
      return;
    }
    if (!differ(all, weights.probes)) return;
    // Pairs that lie unevenly whatever those cuts do keep the live time of the volume.
    counting[kWithoutKey] = Json::array();
    const Weighed with_cuts = weigh(counting).first;
    counting[kWithoutKey] = columns_;
    if (differ(with_cuts, weigh(counting).first))
      mend(by_cell, all.mean(), all.variance() / all.count / all.mean() / all.mean());
  }

 private:
  std::pair<Weighed, std::map<Interval, Weighed>> weigh(const Json& request) const {
    Weighed all;
    std::map<Interval, Weighed> by_cell;
    for (const Json report = ask_(request, nullptr); const Json& cell : report[kPlacesKey]) {
      all.add(by_cell[Interval{cell[0], cell[1]}] = {cell[2], cell[3], cell[4]}, 1);
    }
    return {all, by_cell};
  }

  // Divides those cells' live time by `factor`, which has that relative `variance`. Each row's live share is
  // raised to the same power, so a row changes as much as it is vetoed.
  void mend(const std::map<Interval, Weighed>& cells, double factor, double variance) {
    const TimeSet times = united({std::from_range, cells | std::views::keys});
    struct Piece {
      Json* row;
      double before, share;
    };
    std::vector<Piece> pieces;
    for (size_t index = 0; Json& row : report_["live_time"]) {
      const double before = report_[kPlacesKey]["before"][index], live = lives_[index++];
      if (live == 0) continue;
      const Json& span = report_[kPlacesKey]["spans"][index - 1];
      const TimeSet all = common_times(TimeSet{Interval{span[0], span[1]}}, cells_);
      const double own = static_cast<double>(total_time(common_times(all, times))) /
                         static_cast<double>(std::max<Nanos>(total_time(all), 1));
      if (own > 0) pieces.push_back({&row, own * before, live / before});
    }
    auto live_at = [&](double power) {
      return std::ranges::fold_left(pieces, 0.0, [&](double sum, const Piece& each) {
        return sum + each.before * std::pow(each.share, power);
      });
    };
    const double wanted = live_at(1) / factor;
    double power = 0;
    for (int bit = 8; bit > -24; --bit)
      if (live_at(power + std::ldexp(1, bit)) > wanted) power += std::ldexp(1, bit);
    for (const auto& [row, before, share] : pieces) {
      const double live = before * std::pow(share, power),
                   whole = (*row)["live"].get<double>() + live - before * share;
      (*row)["live"] = (*row)["live"].is_number_float() ? Json(whole) : Json(std::llround(whole));
      (*row)["error"] = std::hypot((*row)["error"].get<double>(), std::sqrt(variance * live * wanted));
    }
  }

  const std::set<std::string>& columns_;
  const TimeSet scope_;
  TimeSet cells_;  // All of them.
  Json& report_;
  const Ask& ask_;
  const std::vector<double> lives_{
      std::from_range, report_["live_time"].get_ref<const Json::array_t&>() |
                           std::views::transform([](const Json& row) { return row["live"].get<double>(); })};
};

}  // namespace

void mend_for_uneven_pairs(const Json& request, Json& report, const Ask& ask) {
  const SearchSpec search = parse_search_request(request).search;
  std::set<std::string> columns;
  for (const expr::Input& input : without_named(search.pair_cut(), search.efficiency).inputs())
    if (is_users_column(input) && !holds_equal(search, input.name)) columns.insert(input.name);
  if (!columns.empty())
    Mender(columns, search.times.value_or(TimeSet{kAllTime}), report, ask).judge(request, report[kPlacesKey]);
  report.erase(kPlacesKey);
}

Search weighed_pairs_search(const Json& request, const std::shared_ptr<const Timeline>& timeline) {
  Json counting = request;
  counting.erase(kWithoutKey);
  const SearchSpec vetoed = parse_search_request(counting).search;
  counting = request;
  counting["output"] = "rates";
  SearchRequest own = parse_search_request(counting);
  if (request.contains(kWithoutKey)) own.search.vetoes.clear();
  return {std::move(own), timeline,
          [&](const Plan& plan, std::span<const SearchSpec>) -> std::unique_ptr<Output> {
            return std::make_unique<WeighedPairs>(plan, vetoed, request[kPlacesKey]);
          }};
}

}  // namespace corrow
