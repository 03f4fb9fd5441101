#include "index/skim_pairs.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "index/skim_rows.h"
#include "index/times.h"

// Pairs fall into cells: by each member's level, their key, their distance and their time apart. Each axis
// starts with its most unlikely pairs, so a search needs all cells from the origin to some corner. A skim has
// a corner too, and serves each search whose corner lies within.
namespace corrow {
namespace pair_cells {
namespace {

constexpr size_t kLevels = 10;
// As shares of the median distance between two events. After these comes any distance.
constexpr std::array kReaches = {0.045, 0.07, 0.1, 0.15, 0.23, 0.34, 0.5, 0.77};
constexpr std::array<Nanos, 8> kSpans = {8'000,   64'000,    160'000,   320'000,
                                         720'000, 1'500'000, 3'000'000, 6'500'000};
constexpr Nanos kUsualVeto = 3'000'000;  // Vetoes on common events seldom reach further from a pair.

enum Axis : uint8_t { kPrompt, kDelayed, kKey, kReach, kSpan, kAxes };
using Corner = std::array<size_t, kAxes>;
constexpr Corner kExtents = {kLevels, kLevels, 2, kReaches.size() + 1, kSpans.size()};
constexpr size_t kClosenesses = kExtents[kKey] * kExtents[kReach];
constexpr Corner kStrides = {kLevels * kClosenesses * kSpans.size(), kClosenesses* kSpans.size(),
                             kExtents[kReach] * kSpans.size(), kSpans.size(), 1};
constexpr size_t kCells = kLevels * kStrides[kPrompt];
using Cells = std::vector<float>;

constexpr size_t kSamplesOfLevel = 768;
constexpr size_t kMostNeighbours = 48;

// How likely a search is to have each limit, by level or as above.
constexpr std::array<float, kLevels> kByPrompt = {0.1, 0.4, 1, 1.5, 1.5, 1, 0.6, 0.3, 0.15, 0.1};
constexpr std::array<float, kLevels> kByDelayed = {0.05, 0.3, 0.7, 1, 1.5, 1.5, 1.5, 1.2, 0.7, 0.3};
constexpr std::array<float, kExtents[kReach]> kByReach = {0.4, 0.8, 1, 1, 1, 1, 1, 0.6, 0.5};
constexpr std::array<float, kSpans.size()> kBySpan = {0.3, 0.15, 0.4, 0.7, 0.7, 2, 0.7, 0.15};

size_t along(Axis axis, size_t cell) { return cell / kStrides[axis] % kExtents[axis]; }
size_t level_of(Axis member, size_t cell) { return kLevels - 1 - along(member, cell); }
size_t place_of(SizeLadder::Rank rank) { return kLevels - 1 - std::min<size_t>(rank.level, kLevels - 1); }

void add_up(Axis axis, Cells& cells) {
  const size_t stride = kStrides[axis], whole = stride * kExtents[axis];
  for (size_t first = 0; first < kCells; first += whole)
    for (size_t cell = first + stride; cell < first + whole; ++cell) cells[cell] += cells[cell - stride];
}

// Calls `visit` with the first cell of each run of spans within the corner.
void for_runs(size_t corner, auto visit) {
  for (size_t prompt = 0; prompt <= along(kPrompt, corner); ++prompt)
    for (size_t delayed = 0; delayed <= along(kDelayed, corner); ++delayed)
      for (size_t key = 0; key <= along(kKey, corner); ++key)
        for (size_t reach = 0; reach <= along(kReach, corner); ++reach)
          visit(prompt * kStrides[kPrompt] + delayed * kStrides[kDelayed] + key * kStrides[kKey] +
                reach * kStrides[kReach]);
}

class Chooser {
 public:
  Chooser(const RowSample& sample, const SizeLadder& ladder, uint32_t key)
      : sample_(sample),
        ladder_(ladder),
        positions_(sample.segment),
        key_(key),
        ranks_(ladder.ranks(sample, sample.calm)),
        fixed_cost_(1.0F / 1024 + 512 / static_cast<float>(sample.segment.rows)) {
    if (positions_.exist()) measure_distances();
    for (const Axis member : {kPrompt, kDelayed}) count_members(member);
  }

  // With the events around them that are nearly as large as the members, or else with all.
  void choose(bool with_all_around, size_t most, double room, std::vector<PairSkim>& chosen) const {
    Cells shares(kCells), weights(kCells), costs(kCells);
    for (size_t cell = 0; cell < kCells; ++cell) {
      if (weights[cell] = weight_of(cell); weights[cell] == 0) continue;
      shares[cell] = share_of(cell, skim_at(cell, with_all_around));
      costs[cell] = std::sqrt(with_all_around ? 0.3F : cost_without(cell));
    }
    // A gain only falls as others are chosen, so one that is still the best when it is worked out again is.
    std::vector<std::pair<float, size_t>> gains;
    for (size_t cell = 0; cell < kCells; ++cell) {
      auto has_hardly_fewer = [&](Axis axis) {
        const size_t wider = cell + kStrides[axis];
        return along(axis, cell) + 1 < kExtents[axis] && weights[wider] > 0 &&
               shares[wider] + fixed_cost_ < 1.2F * (shares[cell] + fixed_cost_);
      };
      if (weights[cell] > 0 && shares[cell] < room &&
          std::ranges::none_of(std::array{kPrompt, kDelayed, kKey, kReach, kSpan}, has_hardly_fewer))
        gains.emplace_back(INFINITY, cell);
    }
    std::ranges::make_heap(gains);
    while (!gains.empty() && most > 0) {
      std::ranges::pop_heap(gains);
      const size_t corner = gains.back().second, spans = along(kSpan, corner) + 1;
      gains.pop_back();
      if (shares[corner] > room) continue;
      const float own = std::sqrt(shares[corner] + fixed_cost_);
      std::array<float, kSpans.size()> by_span{};  // All of them, since that takes vectors.
      for_runs(corner, [&](size_t first) {
        for (size_t span = 0; span < by_span.size(); ++span)
          by_span[span] += weights[first + span] * std::max(costs[first + span] - own, 0.0F);
      });
      // It takes rows, and one of the places that are left.
      const float worth = std::reduce(by_span.begin(), by_span.begin() + static_cast<ptrdiff_t>(spans)) /
                          (shares[corner] + price_(with_all_around));
      if (worth == 0) continue;
      if (!gains.empty() && worth < gains.front().first) {
        gains.emplace_back(worth, corner);
        std::ranges::push_heap(gains);
        continue;
      }
      chosen.push_back(skim_at(corner, with_all_around));
      room -= shares[corner], --most;
      for_runs(corner, [&](size_t first) {
        for (float& cost : std::span(costs).subspan(first, spans)) cost = std::min(cost, own);
      });
    }
  }

 private:
  static float price_(bool with_all_around) { return with_all_around ? 0.08F : 0.08F; }

  void measure_distances() {
    std::vector<uint32_t> rows;
    for (const auto [row, rank] : std::views::zip(sample_.calm, ranks_))
      if (rank.level >= std::min<size_t>(3, ladder_.levels() - 1) && !rank.is_huge) rows.push_back(row);
    std::vector<double> squares;
    size_t nans = 0;
    for (size_t at = 1; at < std::min<size_t>(rows.size(), 2048); ++at) {
      const double squared = positions_.squared_distance(rows[at - 1], rows[at]);
      nans += std::isnan(squared);
      if (squared > 0 && squared < INFINITY) squares.push_back(squared);
    }
    if (squares.empty()) return;
    const auto median = squares.begin() + std::ssize(squares) / 2;
    std::ranges::nth_element(squares, median);
    usual_distance_ = std::sqrt(*median);
    nan_is_close_ = nans < squares.size() / 256;
  }

  size_t closeness_of(uint32_t row, uint32_t other) const {
    size_t reach = kReaches.size();
    if (usual_distance_ > 0) {
      const double share = std::sqrt(positions_.squared_distance(row, other)) / usual_distance_;
      if (!std::isnan(share) || nan_is_close_) reach = std::ranges::lower_bound(kReaches, share) - kReaches.begin();
    }
    const bool has_key = key_ != SkimRule::kNoKey && are_equal(sample_.segment.columns[key_], row, other);
    return (has_key ? 0 : kExtents[kReach]) + reach;
  }

  // By the partner's level and their closeness: the first span within which the row has such a partner.
  using FirstSpans = std::array<std::array<uint8_t, kClosenesses>, kLevels>;

  FirstSpans first_spans(uint32_t row, Axis member) const {
    const std::span<const Nanos> times = sample_.times();
    auto apart = [&](uint32_t other) {
      return time_between(times[std::min(row, other)], times[std::max(row, other)]);
    };
    std::vector<uint32_t> others;
    const uint32_t step = member == kPrompt ? 1 : -1;
    for (uint32_t other = row + step;
         other < times.size() && others.size() < kMostNeighbours && std::cmp_less_equal(apart(other), kSpans.back()); other += step)
      others.push_back(other);
    auto span_to = [&](uint32_t other) {
      return static_cast<uint8_t>(std::ranges::lower_bound(kSpans, static_cast<Nanos>(apart(other))) - kSpans.begin());
    };
    FirstSpans first;
    for (auto& of_level : first) of_level.fill(others.size() < kMostNeighbours ? kSpans.size() : span_to(others.back()));
    for (const auto [other, rank] : std::views::zip(others, ladder_.ranks(sample_, others))) {
      if (member == kPrompt && rank.is_huge) continue;
      uint8_t& own = first[place_of(rank)][closeness_of(row, other)];
      own = std::min(own, span_to(other));
    }
    for (size_t level = 0; level < kLevels; ++level) {
      for (size_t at = 0; at < kClosenesses; ++at) {
        uint8_t& own = first[level][at];
        if (level > 0) own = std::min(own, first[level - 1][at]);
        if (at % kExtents[kReach] > 0) own = std::min(own, first[level][at - 1]);
        if (at >= kExtents[kReach]) own = std::min(own, first[level][at - kExtents[kReach]]);
      }
    }
    return first;
  }

  // For each corner, the share of rows that are this member of a pair. Pairs are not counted, since a shower
  // of n neutrons has n squared.
  void count_members(Axis member) {
    std::array<std::vector<uint32_t>, kLevels> by_level;
    for (const auto [row, rank] : std::views::zip(sample_.calm, ranks_))
      if (member == kPrompt || !rank.is_huge) by_level[place_of(rank)].push_back(row);
    Cells& cells = members_[member] = Cells(kCells);
    const size_t most = std::min(kSamplesOfLevel, ranks_.size() / 32 + 1);
    for (const auto& [own, rows] : std::views::enumerate(by_level)) {
      const size_t step = rows.size() / most + 1;
      const float share = static_cast<float>(step) / static_cast<float>(ranks_.size());
      for (const uint32_t row : rows | std::views::stride(step)) {
        const FirstSpans first = first_spans(row, member);
        for (size_t other = 0; other < kLevels; ++other) {
          float* const run = &cells[own * kStrides[member] + other * kStrides[kDelayed - member]];
          for (size_t at = 0; at < kClosenesses; ++at)
            if (first[other][at] < kSpans.size()) run[at * kSpans.size() + first[other][at]] += share;
        }
      }
    }
    add_up(member, cells), add_up(kSpan, cells);
  }

  // 0 if no search can have these limits.
  float weight_of(size_t cell) const {
    const size_t prompt = level_of(kPrompt, cell), delayed = level_of(kDelayed, cell);
    const bool by_key = along(kKey, cell) == 0, by_reach = along(kReach, cell) < kReaches.size();
    if (std::max(prompt, delayed) >= ladder_.huge.value_or(ladder_.levels()) ||
        (by_key && key_ == SkimRule::kNoKey) || (by_reach && usual_distance_ == 0))
      return 0;
    const float closeness = by_key ? by_reach ? 8 * kByReach[along(kReach, cell)] : 60 : kByReach[along(kReach, cell)];
    return kByPrompt[prompt] * kByDelayed[delayed] * kBySpan[along(kSpan, cell)] * closeness;
  }

  // Of a search that takes its members from lists, or from all rows, in rows of a skim.
  float cost_without(size_t cell) const {
    auto cost_of = [](double share) { return static_cast<float>(share > 0.2 ? 1 : 1.5 * share); };
    const auto [rarer, other] = std::ranges::minmax({cost_of(ladder_.shares[level_of(kPrompt, cell)]),
                                                     cost_of(ladder_.band_shares[level_of(kDelayed, cell)])});
    return rarer + other / 2 + fixed_cost_;
  }

  PairSkim skim_at(size_t cell, bool with_all_around) const {
    const size_t prompt = level_of(kPrompt, cell), delayed = level_of(kDelayed, cell);
    const Nanos span = kSpans[along(kSpan, cell)];
    const size_t reach = along(kReach, cell);
    return {prompt,
            delayed,
            with_all_around ? 0 : std::max<size_t>(std::min(prompt, delayed), 1) - 1,
            {.span = span,
             .around = with_all_around ? kUsualVeto : std::min(span * 3 / 2, kUsualVeto),
             .reach = reach < kReaches.size() ? kReaches[reach] * usual_distance_ : INFINITY,
             .key = along(kKey, cell) == 0 ? key_ : SkimRule::kNoKey,
             .nan_is_close = reach == kReaches.size() || nan_is_close_}};
  }

  float share_of(size_t cell, const PairSkim& skim) const {
    const auto [fewer, more] = std::minmax(members_[kPrompt][cell], members_[kDelayed][cell]);
    const double all = ladder_.shares[skim.around_level];
    const double around = all * static_cast<double>(2 * skim.rule.around + skim.rule.span / 2) / (sample_.gap + 1);
    return static_cast<float>(-all * std::expm1(-(more + fewer * (1 + around)) / (all + 1e-9)));
  }

  const RowSample& sample_;
  const SizeLadder& ladder_;
  Positions positions_;
  uint32_t key_;
  std::vector<SizeLadder::Rank> ranks_;  // Of the calm rows.
  float fixed_cost_;                     // Searching a skim costs its share of the rows, and this.
  double usual_distance_ = 0;
  bool nan_is_close_ = false;
  std::array<Cells, 2> members_;
};

}  // namespace
}  // namespace pair_cells

std::vector<PairSkim> choose_pair_skims(const RowSample& sample, const SizeLadder& ladder, uint32_t key,
                                        double room) {
  const pair_cells::Chooser chooser(sample, ladder, key);
  std::vector<PairSkim> chosen;
  chooser.choose(/*with_all_around=*/false, 10, room * 0.65, chosen);
  chooser.choose(/*with_all_around=*/true, 3, room * 0.35, chosen);
  return chosen;
}

}  // namespace corrow
