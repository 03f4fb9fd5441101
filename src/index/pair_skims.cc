#include "index/pair_skims.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

// Pairs fall into cells: by each member's rarity, their distance and their time apart. Each axis starts with
// its most unlikely pairs, so a search needs a box of cells that starts at the origin, and is named by its
// far corner. A skim holds one box, and serves every search whose box lies inside.
namespace corrow {
namespace {

constexpr size_t kRarities = kRarest + 1;
constexpr std::array<uint32_t, 10> kReaches = {5 * 5,   9 * 9,   13 * 13, 18 * 18,   26 * 26,
                                               38 * 38, 54 * 54, 76 * 76, 108 * 108, Skim::kAnyReach};
constexpr std::array<uint32_t, 8> kSpans = {1, 8, 32, 64, 128, 181, 256, 512};  // The last is the horizon.

// The prompt's rarity, the delayed event's, the reach and the span.
using Corner = std::array<size_t, 4>;
constexpr Corner kExtents = {kRarities, kRarities, kReaches.size(), kSpans.size()};
constexpr Corner kStrides = {kExtents[1] * kExtents[2] * kExtents[3], kExtents[2] * kExtents[3], kExtents[3],
                             1};
constexpr size_t kCells = kExtents[0] * kStrides[0];

// A bit for each skim.
using Holders = uint16_t;
constexpr size_t kMostSkims = 16;
// A row with so many others within the horizon counts as a prompt of every pair that its rarity allows.
constexpr size_t kCrowd = 16;
// As a share of the segment's rows. Searching a skim costs its rows, and this.
double fixed_cost(size_t rows) { return 1.0 / 128 + 1024 / static_cast<double>(rows); }
// Choosing one costs its rows and a price. A high one first gets a few wide skims, which leave few searches
// to the sketch. A low one then gets narrow skims, which speed up the commonest.
struct Round {
  double price;
  double room_left;  // A share of all the room. Sizes are overestimated, so the last round takes more.
};
constexpr std::array<Round, 2> kRounds = {{{1.0 / 12, 0.3}, {1.0 / 128, -0.5}}};
// The whole sketch costs more than its rows, since it is seldom in memory.
constexpr float kCostOfSketch = 4;
// A box is not worth a place beside a wider one that has hardly more rows.
constexpr double kHardlyMore = 1.15;

size_t cell_at(const Corner& corner) {
  return corner[0] * kStrides[0] + corner[1] * kStrides[1] + corner[2] * kStrides[2] + corner[3];
}
size_t along(size_t axis, size_t cell) { return cell / kStrides[axis] % kExtents[axis]; }

// Calls `visit(first, end)` with the runs of cells that make up the box.
void for_box(size_t corner, auto visit) {
  const size_t spans = along(3, corner) + 1;
  for (size_t prompt = 0; prompt <= along(0, corner); ++prompt)
    for (size_t delayed = 0; delayed <= along(1, corner); ++delayed)
      for (size_t reach = 0; reach <= along(2, corner); ++reach)
        visit(cell_at({prompt, delayed, reach, 0}), cell_at({prompt, delayed, reach, spans}));
}

class Pairs {
 public:
  Pairs(const CodedRows& rows, const Pace& pace, const RareRows& rare)
      : times_(rows.times),
        horizon_(pace.horizon),
        parts_per_nano_((kSpans.back() - 1e-6) / (static_cast<double>(horizon_) + 1)),
        rarities_(rare.of_row.data()) {
    if (const auto axes = position_columns(rows.footer.schema))
      std::ranges::transform(*axes, axes_.begin(), [&](size_t axis) { return rows.codes[axis].data(); });
    if (rare.key != Skims::kNoKey) key_ = rows.codes[rare.key].data();
    for (size_t squares = 0; squares < reaches_.size(); ++squares)
      reaches_[squares] = std::ranges::lower_bound(kReaches, squares) - kReaches.begin();
    for (int apart = -255; apart <= 255; ++apart)
      squares_[apart + 255] = std::pow(std::clamp(std::abs(apart) - 1, 0, 127), 2);
    for (size_t parts = 0; parts < spans_.size(); ++parts)
      spans_[parts] = std::ranges::upper_bound(kSpans, parts) - kSpans.begin();
  }

  uint64_t span_of(size_t corner) const {
    const uint64_t parts = kSpans[along(3, corner)];
    return horizon_ / kSpans.back() * parts + horizon_ % kSpans.back() * parts / kSpans.back();
  }
  // Whether a search can have that limit.
  bool has_reach(size_t reach) const {
    return axes_[0] || (key_ && reach == 0) || reach + 1 == kReaches.size();
  }
  uint32_t reach_of(size_t corner) const {
    return key_ && along(2, corner) == 0 ? 0 : kReaches[along(2, corner)];
  }

  // By both rarities, as cells go. It is longest for the rarest delayed events.
  using Spans = std::array<uint64_t, kRarities * kRarities>;

  // Of a stretch's rows. Calls `pair(prompt, delayed, cell)` for those within `longest`, or else
  // `crowded(prompt, cell)` with the most unlikely cell that a pair of it could lie in. It takes a lag at a
  // time, so that nothing branches on the data.
  void visit(uint32_t first, const Spans& longest, auto pair, auto crowded) const {
    const Nanos* const times = times_.data();
    const size_t size = times_.size();
    auto base_of = [&](size_t row) { return (kRarest - rarities_[row]) * kRarities; };
    std::array<uint32_t, kStretchRows> open, found;
    size_t count = 0;
    for (size_t row = first; row < std::min<size_t>(first + kStretchRows, size); ++row) {
      if (time_between(times[row], times[std::min(row + kCrowd, size - 1)]) <= horizon_)
        crowded(row, base_of(row) * kStrides[1]);
      else
        open[count++] = row;
    }
    for (size_t lag = 1; count > 0; ++lag) {
      size_t pairs = 0;
      for (const uint32_t row : std::span(open).first(std::exchange(count, 0))) {
        const uint64_t apart = time_between(times[row], times[row + lag]);
        const uint64_t* const own = &longest[base_of(row)];
        open[count] = found[pairs] = row;
        count += apart <= own[0];
        pairs += apart <= own[kRarest - rarities_[row + lag]];
      }
      for (const uint32_t row : std::span(found).first(pairs))
        pair(row, row + lag,
             (base_of(row) + kRarest - rarities_[row + lag]) * kStrides[1] +
                 reach_between(row, row + lag) * kStrides[2] +
                 span_for(time_between(times[row], times[row + lag])));
    }
  }

 private:
  size_t reach_between(size_t row, size_t other) const {
    if (!axes_[0]) return key_ && key_[row] == key_[other] ? 0 : kReaches.size() - 1;
    size_t squares = 0;
    for (const uint8_t* axis : axes_) squares += squares_[axis[row] - axis[other] + 255];
    const bool has_nan = (axes_[0][row] == 0) | (axes_[0][other] == 0);
    return reaches_[std::min(squares | -size_t{has_nan}, reaches_.size() - 1)];
  }
  size_t span_for(uint64_t apart) const {
    return spans_[static_cast<size_t>(
        static_cast<int>(static_cast<double>(static_cast<Nanos>(apart)) * parts_per_nano_))];
  }

  std::span<const Nanos> times_;
  uint64_t horizon_;
  double parts_per_nano_;  // Rounded down, so that a pair gets no longer span than it needs.
  const Rarity* rarities_;
  std::array<const uint8_t*, 3> axes_{};
  const uint8_t* key_ = nullptr;
  std::array<uint16_t, 511> squares_{};
  std::array<uint8_t, kReaches[kReaches.size() - 2] + 2> reaches_{};
  std::array<uint8_t, kSpans.back()> spans_{};
};

// For each corner, about what share of the rows its skim would have.
std::vector<float> shares_of(const Pairs& pairs, const Pace& pace) {
  std::vector<uint32_t> counts(kCells), crowds(kCells);
  Pairs::Spans longest;
  longest.fill(pace.horizon);
  for (const uint32_t first : pace.sample)
    pairs.visit(
        first, longest, [&](size_t, size_t, size_t cell) { ++counts[cell]; },
        [&](size_t, size_t cell) { ++crowds[cell]; });
  for (size_t axis = 0; axis < kExtents.size(); ++axis)
    for (size_t cell = 0; cell < kCells; ++cell)
      if (along(axis, cell) > 0)
        counts[cell] += counts[cell - kStrides[axis]], crowds[cell] += crowds[cell - kStrides[axis]];
  std::vector<float> shares(kCells);
  for (size_t cell = 0; cell < kCells; ++cell) {
    const double rows_of_pair =
        2 + std::ldexp(10.0 * kSpans[along(3, cell)] / kSpans.back(),
                       -static_cast<int>(kRarest - std::max(along(0, cell), along(1, cell))));
    shares[cell] =
        static_cast<float>(-std::expm1(-(counts[cell] * rows_of_pair + 1.5 * crowds[cell]) /
                                       static_cast<double>(pace.sample.size() * kStretchRows + 1)));
  }
  return shares;
}

// How likely a search is to have these limits. Most look over a good part of the horizon and close by, with a
// low threshold for the prompt.
float weight_of(const Pairs& pairs, size_t corner) {
  constexpr std::array<float, kReaches.size()> kByReach = {1, 1, 2, 2, 2, 2, 2, 2, 1, 0.5};
  constexpr std::array<float, kSpans.size()> kBySpan = {0.25, 0.25, 0.5, 0.5, 1, 1.25, 0.75, 0.25};
  constexpr std::array<float, kRarities> kByPrompt = {0.25, 0.5, 1, 1, 2, 2, 2, 1};
  constexpr std::array<float, kRarities> kByDelayed = {0.5, 2, 2, 2, 2, 2, 1, 0.5};
  const size_t reach = along(2, corner);
  if (!pairs.has_reach(reach)) return 0;
  return (pairs.reach_of(corner) == 0 ? 4 : kByReach[reach]) * kBySpan[along(3, corner)] *
         kByPrompt[along(0, corner)] * kByDelayed[along(1, corner)];
}

// Each in turn takes the most off the logarithm of a search's cost, for its price.
std::vector<size_t> choose_corners(const Pairs& pairs, std::span<const float> shares, double room,
                                   double fixed) {
  std::vector<size_t> candidates, chosen;
  std::vector<float> weights(kCells), costs(kCells, std::log(kCostOfSketch));
  for (size_t cell = 0; cell < kCells; ++cell) {
    weights[cell] = weight_of(pairs, cell);
    auto is_outdone = [&](size_t axis) {
      return along(axis, cell) + 1 < kExtents[axis] && (axis != 2 || pairs.has_reach(along(2, cell) + 1)) &&
             shares[cell + kStrides[axis]] + fixed < kHardlyMore * (shares[cell] + fixed);
    };
    if (weights[cell] > 0 && std::ranges::none_of(std::views::iota(0UZ, kExtents.size()), is_outdone))
      candidates.push_back(cell);
  }
  auto cost_of = [&](size_t corner) { return static_cast<float>(std::log(shares[corner] + fixed)); };
  const double all_room = room;
  for (const auto [price, room_left] : kRounds) {
    // A gain only falls as others are chosen, so one that is still the best when it is worked out again is.
    std::vector<std::pair<double, size_t>> gains;
    for (const size_t corner : candidates) gains.emplace_back(INFINITY, corner);
    std::ranges::make_heap(gains);
    while (!gains.empty() && chosen.size() < kMostSkims && room > room_left * all_room) {
      std::ranges::pop_heap(gains);
      const size_t corner = gains.back().second;
      gains.pop_back();
      if (shares[corner] > room - std::min(room_left, 0.0) * all_room) continue;
      const float own = cost_of(corner);
      std::array<float, kSpans.size()> by_span{};  // All of them, since that takes vectors.
      for_box(corner, [&](size_t first, size_t) {
        for (size_t span = 0; span < by_span.size(); ++span)
          by_span[span] += weights[first + span] * std::max(costs[first + span] - own, 0.0F);
      });
      const float gain =
          std::reduce(by_span.begin(), by_span.begin() + static_cast<ptrdiff_t>(along(3, corner)) + 1);
      const double worth = gain / (shares[corner] + price);
      if (gain == 0) continue;
      if (!gains.empty() && worth < gains.front().first) {
        gains.emplace_back(worth, corner);
        std::ranges::push_heap(gains);
        continue;
      }
      chosen.push_back(corner);
      room -= shares[corner];
      for_box(corner, [&](size_t first, size_t end) {
        for (size_t cell = first; cell < end; ++cell) costs[cell] = std::min(costs[cell], own);
      });
    }
  }
  return chosen;
}

// A member of pairs. A crowded one stands for its partners too.
struct Member {
  uint32_t row;
  Holders holders;
  Holders crowded;
};

std::vector<Member> find_members(const Pairs& pairs, const Pace& pace, std::span<const Holders> of_cell,
                                 size_t rows) {
  std::vector<Member> members;
  std::array<Holders, kStretchRows + kCrowd> holders{}, crowded{};
  Pairs::Spans longest{};
  for (size_t cell = 0; cell < kCells; ++cell)
    if (uint64_t& own = longest[cell / kStrides[1]]; of_cell[cell] != 0)
      own = std::max(own, pairs.span_of(cell));
  for (size_t index = 0; index < pace.calm.size(); ++index) {
    const uint32_t first = pace.calm[index];
    pairs.visit(
        first, longest,
        [&](size_t prompt, size_t delayed, size_t cell) {
          holders[prompt - first] |= of_cell[cell], holders[delayed - first] |= of_cell[cell];
        },
        [&](size_t prompt, size_t cell) {
          holders[prompt - first] |= crowded[prompt - first] = of_cell[cell];
        });
    const bool goes_on = index + 1 < pace.calm.size() && pace.calm[index + 1] == first + kStretchRows;
    const size_t done = std::min(goes_on ? kStretchRows : holders.size(), rows - first);
    for (size_t at = 0; at < done; ++at)
      if (holders[at] != 0) members.emplace_back(first + at, holders[at], crowded[at]);
    std::fill(std::copy(holders.begin() + done, holders.end(), holders.begin()), holders.end(), 0);
    crowded = {};
  }
  return members;
}

std::vector<uint32_t> rows_around(std::span<const Member> members, Holders own, std::span<const Nanos> times,
                                  std::span<const Rarity> rarities, const Skim& skim) {
  const auto span = static_cast<uint64_t>(skim.span);
  const Rarity least = skim.least_around();
  std::vector<uint32_t> rows;
  size_t end = 0;
  for (const auto& [row, holders, crowded] : members) {
    if ((holders & own) == 0) continue;
    size_t first = std::max<size_t>(row, end);
    while (first > end && time_between(times[first - 1], times[row]) <= span) --first;
    const uint64_t after = (crowded & own) != 0 ? 2 * span : span;
    for (end = std::max<size_t>(row, end);
         end < times.size() && time_between(times[row], times[end]) <= after;)
      ++end;
    for (; first < end; ++first)
      if (rarities[first] >= least) rows.push_back(first);
  }
  return rows;
}

}  // namespace

std::vector<ChosenSkim> choose_pair_skims(const CodedRows& rows, const Pace& pace, const RareRows& rare,
                                          size_t most_rows) {
  const Pairs pairs(rows, pace, rare);
  const std::vector<size_t> corners = choose_corners(
      pairs, shares_of(pairs, pace), static_cast<double>(most_rows) / static_cast<double>(rows.size()),
      fixed_cost(rows.size()));
  std::vector<Holders> of_cell(kCells);
  for (size_t index = 0; index < corners.size(); ++index)
    for_box(corners[index], [&](size_t first, size_t end) {
      for (size_t cell = first; cell < end; ++cell) of_cell[cell] |= 1 << index;
    });
  const std::vector<Member> members = find_members(pairs, pace, of_cell, rows.size());
  std::vector<ChosenSkim> skims;
  for (const size_t corner : corners) {
    const Skim skim{.span = static_cast<Nanos>(pairs.span_of(corner)),
                    .reach = pairs.reach_of(corner),
                    .kind = Skim::kOfPairs,
                    .least = static_cast<Rarity>(kRarest - along(0, corner)),
                    .least_delayed = static_cast<Rarity>(kRarest - along(1, corner))};
    skims.emplace_back(skim, rows_around(members, 1 << skims.size(), rows.times, rare.of_row, skim));
  }
  std::erase_if(skims, [&](const ChosenSkim& each) {
    return each.rows.size() > most_rows || (most_rows -= each.rows.size(), false);
  });
  return skims;
}

}  // namespace corrow
