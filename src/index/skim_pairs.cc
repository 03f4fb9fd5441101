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

constexpr size_t kLevels = 12;
// A usual limit on the distance is so many mm, or in a small detector this share of that between any two
// events.
constexpr double kUsualReach = 1500, kUsualShare = 0.4;
// In multiples of it. After these comes any distance.
constexpr std::array kReaches = {0.25, 0.42, 0.65, 0.9, 1.2, 1.5, 2.1, 3.2};
constexpr std::array<Nanos, 8> kSpans = {8'000,   64'000,    160'000,   400'000,
                                         720'000, 1'500'000, 3'000'000, 6'500'000};
// How far from a pair vetoes on common events look: 1.5 times its span, within these. Those on all events, as
// after an outer detector's triggers, look for at least the first.
constexpr Nanos kShortVeto = 1'500'000, kLongVeto = 3'000'000;

enum Axis : uint8_t { kPrompt, kDelayed, kKey, kReach, kSpan, kAround, kAxes };
// What a skim has beside the members: nothing, the events that are nearly as large, or all.
enum Around : uint8_t { kNone, kLarge, kAll, kArounds };
using Corner = std::array<size_t, kAxes>;
constexpr Corner kExtents = {kLevels, kLevels, 2, kReaches.size() + 1, kSpans.size(), kArounds};
constexpr size_t kClosenesses = kExtents[kKey] * kExtents[kReach];
constexpr Corner kStrides = {kLevels * kClosenesses * kSpans.size(),
                             kClosenesses* kSpans.size(),
                             kExtents[kReach] * kSpans.size(),
                             kSpans.size(),
                             1,
                             kLevels * kLevels * kClosenesses* kSpans.size()};
constexpr size_t kCells = kArounds * kStrides[kAround];
using Cells = std::vector<float>;

constexpr size_t kLeastRows = 8192;  // Choosing takes some milliseconds, however few they are.
constexpr size_t kSamplesOfLevel = 768;
constexpr size_t kMostNeighbours = 48;

// A search's pain is this power of its cost. With 1, the room would go to the searches that are hardest to
// serve.
constexpr float kPowerOfPain = 0.7;
// A skim must lower the mean pain by this, for each share of the rows that it takes.
constexpr float kLeastGain = 0.2;
// Skims are ranked by their gain for their share of the rows plus this.
constexpr float kPriceOfSkim = 0.005;
// They first overfill the room by this share of it. Later ones make some earlier ones needless, which then
// go.
constexpr double kOverfill = 0.15;
// The most useful is ranked with a higher price, so that it is a wide one.
constexpr float kPriceOfFirst = 0.02;

// How likely a search is to have each limit.
constexpr double kAnyThreshold = 0.14, kAnyOfPrompt = 0.05;
constexpr std::array<float, kArounds> kByAround = {1, 1, 2};
constexpr std::array<float, kExtents[kReach]> kByReach = {0.3, 0.5, 0.8, 1.3, 1.6, 1.3, 0.35, 0.1, 0.8};
constexpr std::array<float, kSpans.size()> kBySpan = {0.25, 0.1, 0.4, 0.7, 0.6, 2.2, 0.5, 0.1};
// But an analyst who loosens one limit tightens another, or chance pairs would drown the real ones. So few
// searches have limits that give over so many chance pairs for each row. Upper limits and a volume then drop
// most.
constexpr double kMostChancePairs = 0.03;
// What it costs a search to look elsewhere for the events around its pairs, in rows of a skim. With no volume
// to keep it from the walls, it has so many pairs that it reads nearly all tiles.
constexpr float kCostOfLooks = 0.08, kCostOfLooksWithoutVolume = 0.5;

// If a segment shows captures, this share of the searches are for those. Their delayed events' threshold is
// about so much of the peak, and their window so many of its mean delays.
constexpr double kForCaptures = 0.65, kBelowPeak = 0.8, kDelaysInWindow = 5;
// This share is for decays in a chain. The daughter is radioactivity, and so lies where most rows do.
constexpr double kForDecays = 0.1;
// This share has prompts above the radioactivity, as of the isotopes that muons make.
constexpr float kForIsotopes = 0.1;

// A search at the lowest thresholds must ask for a short time or a short distance, or chance pairs would
// drown its own. So pairs of any size are kept whatever the guesses above: those within the shortest span, as
// far apart as this share of the rows allows,
constexpr float kMostInQuickPairs = 0.04;
// and those within up to 3 ms, as far apart as gives so many chance pairs for each row. Real ones don't count
// against that. See journal/decisions/common-pairs.md.
constexpr double kMostChanceInNearPairs = 0.025;
constexpr Nanos kLongestNear = 3'000'000;
constexpr std::array kNearReaches = {0.4, 1.25};  // The least and the most, as in kReaches.
constexpr float kMostInNearPairs = 0.125;         // Of the rows.
// Radon, or failed fits in one place, can make them over this share of the pairs' room. Then they lie beside
// it.
constexpr double kMostOfRoomForNearPairs = 1.0 / 3;

// The chance that a limit lies below `ratio` times the usual one, if it is that to within a factor of e to
// the `spread`.
double chance_below(double ratio, double spread) {
  return ratio > 0 ? 1 / (1 + std::pow(ratio, -1.7 / spread)) : 0;
}

float pain_of(float cost) { return std::pow(cost, kPowerOfPain); }

size_t along(Axis axis, size_t cell) { return cell / kStrides[axis] % kExtents[axis]; }
size_t level_of(Axis member, size_t cell) { return kLevels - 1 - along(member, cell); }
size_t place_of(SizeLadder::Rank rank) { return kLevels - 1 - std::min<size_t>(rank.level, kLevels - 1); }

void add_up(Axis axis, Cells& cells) {
  const size_t stride = kStrides[axis], whole = stride * kExtents[axis];
  for (size_t first = 0; first < cells.size(); first += whole)
    for (size_t cell = first + stride; cell < first + whole; ++cell) cells[cell] += cells[cell - stride];
}

// Calls `visit` with the first cell of each run of spans within the corner, at kNone.
void for_runs(size_t corner, auto visit) {
  for (size_t prompt = 0; prompt <= along(kPrompt, corner); ++prompt)
    for (size_t delayed = 0; delayed <= along(kDelayed, corner); ++delayed)
      for (size_t key = 0; key <= along(kKey, corner); ++key)
        for (size_t reach = 0; reach <= along(kReach, corner); ++reach)
          visit(prompt * kStrides[kPrompt] + delayed * kStrides[kDelayed] + key * kStrides[kKey] +
                reach * kStrides[kReach]);
}

// Fills the room with the corners that lower the searches' mean cost the most.
class Packer {
 public:
  struct Packed {
    size_t corner;
    float use;  // The share of the searches that take it.
  };

  // By cell: the share of the rows in its skim, how likely its search is, and the pain of what that costs.
  Packer(Cells shares, Cells weights, Cells costs, float fixed_cost, float cost_of_looks, double room)
      : shares_(std::move(shares)),
        weights_(std::move(weights)),
        first_costs_(std::move(costs)),
        costs_(first_costs_),
        all_weight_(std::reduce(weights_.begin(), weights_.end())),
        fixed_cost_(fixed_cost),
        cost_of_looks_(cost_of_looks),
        room_(room) {}

  // Whatever it gains. Call it before `pack`.
  void keep(size_t corner) { take(corner), ++kept_; }

  // The most useful come first.
  std::vector<Packed> pack() {
    const std::vector<Candidate> candidates = find_candidates();
    fill(candidates, kOverfill * room_);
    while (room_ < 0) drop_least_needed();
    fill(candidates, 0);

    std::ranges::stable_sort(corners_, std::greater(), [&](size_t corner) {
      return gain_of(corner, first_costs_) / (shares_[corner] + kPriceOfFirst);
    });
    std::vector<Packed> packed;
    for (const size_t corner : corners_) {
      float served = 0;
      for_served(corner, [&](size_t cell, float own) {
        if (own <= costs_[cell]) served += std::exchange(weights_[cell], 0);
      });
      packed.emplace_back(corner, served / all_weight_);
    }
    return packed;
  }

 private:
  struct Candidate {
    float gain;  // At most.
    size_t corner;
  };

  // Calls `visit` with the first cell of each run of spans that the corner serves, and their cost with it.
  void for_served_runs(size_t corner, auto visit) const {
    for (size_t around = 0; around < kArounds; ++around) {
      const float own =
          pain_of(shares_[corner] + fixed_cost_ + (around > along(kAround, corner) ? cost_of_looks_ : 0));
      for_runs(corner, [&](size_t first) { visit(first + around * kStrides[kAround], own); });
    }
  }

  void for_served(size_t corner, auto visit) const {
    for_served_runs(corner, [&](size_t first, float own) {
      for (size_t cell = first; cell <= first + along(kSpan, corner); ++cell) visit(cell, own);
    });
  }

  float gain_of(size_t corner, const Cells& costs) const {
    std::array<float, kSpans.size()> by_span{};  // All of them, since that takes vectors.
    for_served_runs(corner, [&](size_t first, float own) {
      for (size_t span = 0; span < by_span.size(); ++span)
        by_span[span] += weights_[first + span] * std::max(costs[first + span] - own, 0.0F);
    });
    return std::ranges::fold_left(std::span(by_span).first(along(kSpan, corner) + 1), 0.0F, std::plus()) /
           all_weight_;
  }

  float worth(const Candidate& each) const { return each.gain / (shares_[each.corner] + kPriceOfSkim); }
  bool pays(const Candidate& each) const {
    return each.gain >= kLeastGain * (shares_[each.corner] + 2 * fixed_cost_);
  }

  std::vector<Candidate> find_candidates() const {
    std::vector<Candidate> candidates;
    const float hardly_more = 1.2F + 8 * fixed_cost_;  // A short segment is worth less effort.
    for (size_t cell = 0; cell < kCells; ++cell) {
      auto has_hardly_fewer = [&](Axis axis) {
        const size_t wider = cell + kStrides[axis];
        return along(axis, cell) + 1 < kExtents[axis] && weights_[wider] > 0 &&
               shares_[wider] + fixed_cost_ < hardly_more * (shares_[cell] + fixed_cost_);
      };
      if (weights_[cell] > 0 && shares_[cell] < room_ &&
          std::ranges::none_of(std::array{kAround, kPrompt, kDelayed, kKey, kReach, kSpan}, has_hardly_fewer))
        candidates.emplace_back(gain_of(cell, costs_), cell);
    }
    return candidates;
  }

  void take(size_t corner) {
    corners_.push_back(corner);
    room_ -= shares_[corner];
    for_served(corner, [&](size_t cell, float own) { costs_[cell] = std::min(costs_[cell], own); });
  }

  // A gain only falls as others are taken, so one that is still the best when it is worked out again is.
  void fill(std::vector<Candidate> heap, double beyond_room) {
    auto by_worth = [&](const Candidate& each) { return worth(each); };
    std::ranges::make_heap(heap, {}, by_worth);
    while (!heap.empty()) {
      std::ranges::pop_heap(heap, {}, by_worth);
      Candidate& best = heap.back();
      best.gain =
          pays(best) && shares_[best.corner] <= room_ + beyond_room ? gain_of(best.corner, costs_) : 0;
      if (pays(best) && worth(best) < worth(heap.front())) {
        std::ranges::push_heap(heap, {}, by_worth);
        continue;
      }
      if (pays(best)) take(best.corner);
      heap.pop_back();
    }
  }

  void drop_least_needed() {
    Cells next_best = first_costs_;
    costs_ = first_costs_;
    for (const size_t corner : corners_)
      for_served(corner, [&](size_t cell, float own) {
        next_best[cell] = std::min(next_best[cell], std::max(costs_[cell], own));
        costs_[cell] = std::min(costs_[cell], own);
      });
    std::vector<Candidate> losses;
    for (const size_t corner : corners_ | std::views::drop(kept_))
      losses.emplace_back(gain_of(corner, next_best), corner);
    const size_t least =
        std::ranges::min(losses, {}, [&](const Candidate& each) { return worth(each); }).corner;
    std::erase(corners_, least);
    room_ += shares_[least];
    for_served(least, [&](size_t cell, float own) {
      if (own <= costs_[cell]) costs_[cell] = next_best[cell];
    });
  }

  Cells shares_, weights_, first_costs_;
  Cells costs_;  // With `corners_`.
  float all_weight_, fixed_cost_, cost_of_looks_;
  double room_;  // What is left.
  std::vector<size_t> corners_;
  size_t kept_ = 0;  // So many of the first stay.
};

class Chooser {
 public:
  Chooser(const RowSample& sample, const SizeLadder& ladder, std::span<const Capture> captures, uint32_t key)
      : sample_(sample),
        ladder_(ladder),
        key_(key),
        levels_(std::min(kLevels, ladder.huge.value_or(ladder.levels()))),
        by_prompt_(threshold_weights(0.33 * ladder.scale, 0.35, kAnyOfPrompt)),
        ranks_(ladder.ranks(sample, sample.calm)),
        fixed_cost_(1.0F / 256 + 512 / static_cast<float>(sample.segment.rows)) {
    for (auto [own, high] : std::views::zip(by_prompt_, threshold_weights(1.2 * ladder.scale, 0.35, 0)))
      own = std::lerp(own, high, kForIsotopes);
    weigh_delayed_limits(captures);
    if (sample_.positions.exist()) measure_distances();
    measure_chance_closeness();
    for (const Axis member : {kPrompt, kDelayed}) count_members(member);
  }

  std::vector<PairSkim> choose(double room, bool with_any_size) const {
    const float looks = usual_reach_ > 0 ? kCostOfLooks : kCostOfLooksWithoutVolume;
    Cells shares(kCells), weights(kCells), costs(kCells);
    for (size_t cell = 0; cell < kCells; ++cell) {
      if (weights[cell] = weight_of(cell); weights[cell] == 0) continue;
      shares[cell] = share_of(cell);
      costs[cell] = pain_of(cost_without(cell) + (along(kAround, cell) == kNone ? 0 : looks));
    }
    auto [quick, near] = with_any_size ? corners_of_any_size(shares, weights) : AnySize();
    Packer packer(shares, std::move(weights), std::move(costs), fixed_cost_, looks, room);
    if (quick && quick != near) packer.keep(*quick);
    if (near && shares[*near] < kMostOfRoomForNearPairs * room) packer.keep(*near);
    std::vector<PairSkim> chosen;
    for (const auto [corner, use] : packer.pack()) {
      chosen.emplace_back(skim_at(corner)).rule.use = static_cast<uint16_t>(1000 * use);
      chosen.back().share = shares[corner];
      if (corner == near) near.reset();
    }
    if (near) chosen.emplace_back(skim_at(*near)).is_beside_room = true;
    return chosen;
  }

 private:
  struct AnySize {
    std::optional<size_t> quick, near;
  };

  // Without positions, the key makes pairs near.
  AnySize corners_of_any_size(const Cells& shares, const Cells& weights) const {
    AnySize widest;
    for (size_t cell = kStrides[kAround] - kStrides[kDelayed]; cell < kStrides[kAround]; ++cell) {
      if (weights[cell] == 0) continue;
      const size_t span = along(kSpan, cell), reach = along(kReach, cell);
      if (span == 0 && shares[cell] < kMostInQuickPairs) widest.quick = cell;
      const bool is_anywhere = reach == kReaches.size();
      if ((along(kKey, cell) == 0) != (key_ != SkimRule::kNoKey && usual_reach_ == 0)) continue;
      if (usual_reach_ > 0 &&
          (is_anywhere || kReaches[reach] < kNearReaches[0] || kReaches[reach] > kNearReaches[1]))
        continue;
      // Failed fits may all lie in one place.
      const double at_any_reach = is_anywhere ? 0 : chance_pairs(cell - reach * kStrides[kReach]);
      if (kSpans[span] <= kLongestNear && shares[cell] < kMostInNearPairs &&
          chance_pairs(cell) - at_any_reach < kMostChanceInNearPairs &&
          (!widest.near || span >= along(kSpan, *widest.near)))
        widest.near = cell;
    }
    return widest;
  }

  // How likely a member's threshold is to lie in each level: about `usual`, or else anywhere.
  std::array<float, kLevels> threshold_weights(double usual, double spread, double anywhere) const {
    auto chance_up_to = [&](size_t level) {
      if (level == 0) return 0.0;
      if (level >= levels_) return 1.0;
      // Some cuts prove none.
      return std::lerp(chance_below(ladder_.sizes[0].limits[level - 1] / usual, spread),
                       (3 + 4 * static_cast<double>(level) / static_cast<double>(levels_)) / 7, anywhere);
    };
    std::array<float, kLevels> weights{};
    for (size_t level = 0; level < levels_; ++level)
      weights[level] = static_cast<float>(chance_up_to(level + 1) - chance_up_to(level));
    return weights;
  }

  void weigh_delayed_limits(std::span<const Capture> captures) {
    auto add = [&](double weight, const std::array<float, kLevels>& by_level,
                   std::span<const float> by_span) {
      const auto each = static_cast<float>(weight) / std::reduce(by_span.begin(), by_span.end());
      for (size_t level = 0; level < kLevels; ++level)
        for (size_t span = 0; span < kSpans.size(); ++span)
          by_delayed_[level][span] += each * by_level[level] * by_span[span];
    };
    std::array<float, kLevels> by_rows{};
    for (size_t level = 0; level < levels_; ++level)
      by_rows[level] = static_cast<float>(ladder_.band_shares[level] -
                                          (level + 1 < levels_ ? ladder_.band_shares[level + 1] : 0));
    add(kForDecays, by_rows, kBySpan);
    add(1 - kForCaptures - kForDecays, threshold_weights(0.7 * ladder_.scale, 0.7, kAnyThreshold), kBySpan);
    for (const auto [size, delay, weight] : captures) {
      std::array<float, kSpans.size()> by_span{};
      for (double shorter = 0; const auto [span, own] : std::views::zip(kSpans, by_span)) {
        const double within = chance_below(static_cast<double>(span) / (kDelaysInWindow * delay), 0.35);
        own = static_cast<float>(within - std::exchange(shorter, within));
      }
      add(kForCaptures * weight, threshold_weights(kBelowPeak * size, 0.12, 0), by_span);
    }
  }

  void measure_distances() {
    std::vector<uint32_t> rows;
    for (const size_t least = ladder_.level_with(1.0 / 8);
         const auto [row, rank] : std::views::zip(sample_.calm, ranks_))
      if (rank.level >= least && !rank.is_huge) rows.push_back(row);
    std::vector<double> squares;
    for (size_t at = 1; at < std::min<size_t>(rows.size(), 2048); ++at) {
      const double squared = sample_.positions.squared_distance(rows[at - 1], rows[at]);
      if (squared > 0 && squared < INFINITY) squares.push_back(squared);
    }
    if (squares.empty()) return;
    const auto median = squares.begin() + std::ssize(squares) / 2;
    std::ranges::nth_element(squares, median);
    usual_reach_ = std::min(kUsualReach, kUsualShare * std::sqrt(*median));

    std::array<size_t, kLevels> all{}, lost{};
    for (const auto [row, rank] : std::views::zip(sample_.calm, ranks_))
      if (!rank.is_huge)
        ++all[place_of(rank)],
            lost[place_of(rank)] += std::isnan(sample_.positions.squared_distance(row, row));
    for (auto* counts : {&all, &lost}) std::partial_sum(counts->begin(), counts->end(), counts->begin());
    for (size_t place = 0; place < kLevels; ++place) nan_is_rare_[place] = lost[place] <= all[place] / 512;
  }

  size_t closeness_of(uint32_t row, uint32_t other) const {
    size_t reach = kReaches.size();
    if (usual_reach_ > 0) {
      const double share = std::sqrt(sample_.positions.squared_distance(row, other)) / usual_reach_;
      if (!std::isnan(share)) reach = std::ranges::lower_bound(kReaches, share) - kReaches.begin();
    }
    const bool has_key = key_ != SkimRule::kNoKey && are_equal(sample_.segment.columns[key_], row, other);
    return (has_key ? 0 : kExtents[kReach]) + reach;
  }

  void measure_chance_closeness() {
    const size_t half = ranks_.size() / 2;
    for (size_t at = 0; at < half; ++at)
      ++close_by_chance_[closeness_of(sample_.calm[at], sample_.calm[at + half])];
    const auto keyed = std::span(close_by_chance_).first<kExtents[kReach]>(),
               unkeyed = std::span(close_by_chance_).last<kExtents[kReach]>();
    std::ranges::transform(keyed, unkeyed, unkeyed.begin(), std::plus());
    for (const auto counts : {keyed, unkeyed}) std::partial_sum(counts.begin(), counts.end(), counts.begin());
    for (double& count : close_by_chance_) count /= static_cast<double>(half + 1);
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
    for (uint32_t other = row + step; other < times.size() && others.size() < kMostNeighbours &&
                                      std::cmp_less_equal(apart(other), kSpans.back());
         other += step)
      others.push_back(other);
    auto span_to = [&](uint32_t other) {
      return static_cast<uint8_t>(std::ranges::lower_bound(kSpans, static_cast<Nanos>(apart(other))) -
                                  kSpans.begin());
    };
    FirstSpans first;
    for (auto& of_level : first)
      of_level.fill(others.size() < kMostNeighbours ? kSpans.size() : span_to(others.back()));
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
    Cells& cells = members_[member] = Cells(kStrides[kAround]);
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

  // For each row.
  double chance_pairs(size_t cell) const {
    return ladder_.shares[level_of(kPrompt, cell)] * ladder_.band_shares[level_of(kDelayed, cell)] *
           close_by_chance_[cell / kSpans.size() % kClosenesses] *
           static_cast<double>(kSpans[along(kSpan, cell)]) / (sample_.gap + 1);
  }

  // 0 if no search can have these limits.
  float weight_of(size_t cell) const {
    const size_t prompt = level_of(kPrompt, cell), delayed = level_of(kDelayed, cell);
    const bool by_key = along(kKey, cell) == 0, by_reach = along(kReach, cell) < kReaches.size();
    if (std::max(prompt, delayed) >= levels_ || (by_key && key_ == SkimRule::kNoKey) ||
        (by_reach && usual_reach_ == 0))
      return 0;
    const float closeness =
        by_key ? by_reach ? 8 * kByReach[along(kReach, cell)] : 60 : kByReach[along(kReach, cell)];
    const auto crowding = static_cast<float>(chance_pairs(cell) / kMostChancePairs);
    return by_prompt_[prompt] * by_delayed_[delayed][along(kSpan, cell)] * kByAround[along(kAround, cell)] *
           closeness / (1 + crowding * crowding);
  }

  // Of a search that takes its members from lists, or from all rows, in rows of a skim.
  float cost_without(size_t cell) const {
    auto cost_of = [](double share) { return static_cast<float>(share > 0.2 ? 1 : 1.5 * share); };
    const auto [rarer, other] = std::ranges::minmax({cost_of(ladder_.shares[level_of(kPrompt, cell)]),
                                                     cost_of(ladder_.band_shares[level_of(kDelayed, cell)])});
    return rarer + other / 2 + fixed_cost_;
  }

  PairSkim skim_at(size_t cell) const {
    const size_t around = along(kAround, cell);
    const size_t prompt = level_of(kPrompt, cell), delayed = level_of(kDelayed, cell);
    const Nanos span = kSpans[along(kSpan, cell)];
    const size_t reach = along(kReach, cell);
    // Chance pairs of any size have about as many rows between their members.
    const Nanos alone = prompt + delayed == 0 ? SkimRule::kNone : 0;
    return {prompt,
            delayed,
            around == kAll ? 0 : std::max(std::min(prompt, delayed), around) - around,
            {.span = span,
             .around = around == kNone ? alone
                                       : std::clamp(span * 3 / 2, around == kAll ? kShortVeto : 0, kLongVeto),
             .reach = reach < kReaches.size() ? kReaches[reach] * usual_reach_ : INFINITY,
             .key = along(kKey, cell) == 0 ? key_ : SkimRule::kNoKey,
             .nan_is_close = reach == kReaches.size() ||
                             nan_is_rare_[std::max(along(kPrompt, cell), along(kDelayed, cell))],
             .part = SkimRule::kCalm}};
  }

  float share_of(size_t cell) const {
    const PairSkim skim = skim_at(cell);
    cell %= kStrides[kAround];
    const auto [fewer, more] = std::minmax(members_[kPrompt][cell], members_[kDelayed][cell]);
    const double all = ladder_.shares[skim.around_level];
    const double around =
        skim.rule.around == SkimRule::kNone
            ? 0
            : all * static_cast<double>(4 * skim.rule.around + skim.rule.span) / 2 / (sample_.gap + 1);
    return static_cast<float>(-all * std::expm1(-(more + fewer * (1 + around)) / (all + 1e-9)));
  }

  const RowSample& sample_;
  const SizeLadder& ladder_;
  uint32_t key_;
  size_t levels_;
  std::array<float, kLevels> by_prompt_;
  std::array<std::array<float, kSpans.size()>, kLevels> by_delayed_{};  // And by span.
  std::vector<SizeLadder::Rank> ranks_;                                 // Of the calm rows.
  float fixed_cost_;  // A search costs its skim's share of the rows, and this for its plan and vetoes.
  double usual_reach_ = 0;
  std::array<bool, kLevels> nan_is_rare_{};  // As a position, up to each place on a member's axis.
  std::array<double, kClosenesses>
      close_by_chance_{};  // The share of unrelated rows that are at least so close.
  std::array<Cells, 2> members_;
};

}  // namespace
}  // namespace pair_cells

std::vector<PairSkim> choose_pair_skims(const RowSample& sample, const SizeLadder& ladder,
                                        std::span<const Capture> captures, uint32_t key, double room,
                                        bool with_any_size) {
  if (sample.segment.rows < pair_cells::kLeastRows) return {};
  return pair_cells::Chooser(sample, ladder, captures, key).choose(room, with_any_size);
}

}  // namespace corrow
