#include "search/pipeline/sight.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace corrow {
namespace {

using expr::Subject;

// See journal/counting-without-pairs.md.
constexpr ptrdiff_t kCrowdOfSpheres = 128;  // In a window, on average.
constexpr ptrdiff_t kCrowdOfTubes = 40;
constexpr size_t kLeafAnchors = 32;
constexpr size_t kFewEvents = 4;  // No smaller box would pay for picking among them.
constexpr int kBitsPerLevel = 2;

constexpr size_t kSample = 16;
constexpr size_t kStepsPerPause = 1 << 20;

// A key is a cell's place on a Z-shaped curve, and then an anchor.
constexpr int kAxisBits = 10;
constexpr int kAnchorBits = 32;

constexpr auto kSpread = [] {
  std::array<uint32_t, 1 << kAxisBits> all{};
  for (uint32_t cell = 1; cell < all.size(); ++cell) all[cell] = all[cell / 2] << 3 | cell % 2;
  return all;
}();

Buffer phases_of(std::span<const Nanos> times, Nanos period) {
  Buffer phases(times.size_bytes());
  std::ranges::transform(times, phases.as<uint64_t>().begin(),
                         [&](Nanos time) { return time_between(kAllTime.start, time) % period; });
  return phases;
}

// Cubes that cover nearly all the points, by a sample of them. The others may be failed fits.
class Cells {
 public:
  Cells(const kernels::Positions& points, size_t count) : points_(points) {
    double side = 0;
    for (size_t axis = 0; axis < 3; ++axis) {
      std::vector<double> values{0};
      for (size_t index = 0; index < count; index += count / (4 * kSample) + 1)
        if (std::isfinite(points[axis][index])) values.push_back(points[axis][index]);
      std::ranges::sort(values);
      const double low = values[values.size() / 8], high = values[values.size() - 1 - values.size() / 8];
      middle_[axis] = low / 2 + high / 2;
      side = std::max(side, 4 * (high - low));
    }
    per_mm_ = kSpread.size() / side;
  }

  uint64_t key_of(uint32_t point) const {
    uint64_t cell = 0;
    for (size_t axis = 0; axis < 3; ++axis) {
      const double scaled = (points_[axis][point] - middle_[axis]) * per_mm_ + kSpread.size() / 2.0;
      cell = cell << 1 | kSpread[static_cast<int>(std::min(kSpread.size() - 1.0, std::max(0.0, scaled)))];
    }
    return cell << kAnchorBits | point;
  }

 private:
  const kernels::Positions points_;
  std::array<double, 3> middle_{};
  double per_mm_;
};

}  // namespace

// Takes one list of events down the trees.
class Sight::Descent {
 public:
  Descent(const Sight& sight, const kernels::Sights& sights, int64_t enough, int64_t* counts)
      : sight_(sight), sights_(sights), enough_(enough), counts_(counts) {}

  void run(std::span<const Nanos> times) {
    for (size_t root = 0; root < sight_.nodes_.size(); root = sight_.nodes_[root].next) {
      auto index_at = [&](Nanos time) -> size_t {
        return std::ranges::lower_bound(times, time) - times.begin();
      };
      const auto [start, end] = sight_.nodes_[root].times;
      const size_t first = index_at(start), size = std::max(index_at(end), first) - first;
      kernels::Shortlist all = room_at(0, size);
      std::iota(all.indices, all.indices + size, first);
      for (size_t column = 0; column < all.columns.size() && all.columns[column]; ++column)
        std::copy_n((column < 3 ? sights_.places : sights_.directions)[column % 3] + first, size,
                    all.columns[column]);
      visit(root, all, 1);
    }
  }

 private:
  kernels::Shortlist room_at(size_t depth, size_t size) {
    const size_t columns = sights_.directions[0] ? 6 : 3, stride = size + kernels::kSlack;
    const size_t bytes = (columns + 1) * stride * sizeof(double);
    if (depth == rooms_.size()) rooms_.emplace_back(bytes);
    if (rooms_[depth].size() < bytes) rooms_[depth] = Buffer(bytes + bytes / 2);
    kernels::Shortlist list{rooms_[depth].as<int64_t>().data(), {}, size};
    for (size_t column = 0; column < columns; ++column)
      list.columns[column] = &rooms_[depth].as<double>()[(column + 1) * stride];
    return list;
  }

  void visit(size_t index, const kernels::Shortlist& near, size_t depth) {
    const Node& node = sight_.nodes_[index];
    if (steps_ >= kStepsPerPause) sight_.reader_->pause_point(), steps_ = 0;
    if (node.next == index + 1 || near.size <= kFewEvents) {
      steps_ += kernels::count_seen(sight_.by_place_->watchers, node.first, node.end, sights_, near.indices,
                                    near.size, enough_, counts_);
      return;
    }
    kernels::Shortlist nearer = room_at(depth, near.size);
    for (size_t inner = index + 1; inner < node.next; inner = sight_.nodes_[inner].next) {
      kernels::keep_near(sight_.nodes_[inner].box, sights_.most, near, nearer);
      steps_ += near.size / 4;
      if (nearer.size > 0) visit(inner, nearer, depth + 1);
    }
  }

  const Sight& sight_;
  const kernels::Sights& sights_;
  const int64_t enough_;
  int64_t* const counts_;
  std::vector<Buffer> rooms_;  // By depth.
  size_t steps_ = 0;
};

Sight::Sight(const Tuples& anchors, const Condition& condition, const Windows& windows,
             std::optional<Comb> comb)
    : condition_(condition),
      windows_(windows),
      comb_(comb),
      watchers_{windows.start.data(), windows.end.data(), {}, condition_.visitor == Subject::kDelayed} {
  for (const Subject subject : {Subject::kEvent, Subject::kPrompt, Subject::kDelayed}) {
    if (!anchors.has(subject)) continue;
    reader_ = &anchors[subject].reader();
    watchers_.own[1] = anchors[subject].rows();
    if (!watchers_.own[0]) watchers_.own[0] = watchers_.own[1];
  }
  if (const auto& sphere = condition_.sphere) watchers_.centres = anchors[sphere->centre].positions();
  if (const auto& tube = condition_.tube)
    watchers_.centres = anchors[tube->centre].widened(std::span(tube->columns).first<3>());
  if (const auto& same = condition_.plain.value().same)
    watchers_.keys = anchors[same->other].keys(same->column);
  if (comb) watchers_.phases = phases_.emplace(phases_of(windows.start, comb->period)).as<int64_t>().data();
}

Sight::Lineup Sight::lined_up(Indices order) const {
  Lineup lineup{std::move(order), {}, watchers_};
  auto arrange = [&]<class T>(const T*& column) {
    if (!column) return;
    const std::span<T> out = lineup.columns.emplace_back(lineup.order.size() * sizeof(T)).template as<T>();
    std::ranges::transform(lineup.order, out.begin(),
                           [all = column](uint32_t anchor) { return all[anchor]; });
    column = out.data();
  };
  auto& [start, end, own, only_later, centres, keys, phases] = lineup.watchers;
  const bool has_one_row = own[0] == own[1];
  arrange(start), arrange(end), arrange(own[0]), arrange(keys), arrange(phases);
  has_one_row ? void(own[1] = own[0]) : arrange(own[1]);
  std::ranges::for_each(centres, arrange);
  return lineup;
}

// Only the speed depends on the order, so the lowest bits of a time can make room for the anchor.
const Sight::Lineup& Sight::by_time() {
  if (by_time_) return *by_time_;
  const std::span<const Nanos> starts = windows_.start;
  if (std::ranges::is_sorted(starts)) return by_time_.emplace(Lineup{.watchers = watchers_});
  const auto [first, last] = std::ranges::minmax(starts);
  const int low_bits = std::bit_width(starts.size());
  const int lost = std::max(std::bit_width(time_between(first, last)) + low_bits - 64, 0);
  std::vector<uint64_t> keys(starts.size());
  for (size_t anchor = 0; anchor < keys.size(); ++anchor)
    keys[anchor] = time_between(first, starts[anchor]) >> lost << low_bits | anchor;
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  Indices order(keys.size());
  std::ranges::transform(keys, order.begin(),
                         [&](uint64_t key) { return key & ((uint64_t{1} << low_bits) - 1); });
  return by_time_.emplace(lined_up(std::move(order)));
}

// Anchors whose windows overlap share a tree. Those without a place see nothing, and are left out.
const Sight::Lineup& Sight::by_place() {
  if (by_place_) return *by_place_;
  const size_t count = windows_.start.size();
  const Cells cells(watchers_.centres, count);
  const auto [xs, ys, zs] = watchers_.centres;
  std::vector<uint64_t> keys;
  keys.reserve(count);
  Indices ends{0};
  for (uint32_t anchor = 0; anchor < count;) {
    for (const uint32_t first = anchor;
         anchor < count && (anchor < first + kLeafAnchors || windows_.start[anchor] < windows_.end[first]);
         ++anchor)
      if (std::isfinite(xs[anchor]) && std::isfinite(ys[anchor]) && std::isfinite(zs[anchor]))
        keys.push_back(cells.key_of(anchor));
    if (keys.size() == ends.back()) continue;
    hwy::VQSort(&keys[ends.back()], keys.size() - ends.back(), hwy::SortAscending());
    ends.push_back(keys.size());
  }
  by_place_.emplace(lined_up({keys.begin(), keys.end()}));
  for (const auto [first, end] : ends | std::views::pairwise) add_node(keys, first, end);
  return *by_place_;
}

void Sight::add_node(std::span<const uint64_t> keys, uint32_t first, uint32_t end) {
  const size_t index = nodes_.size();
  Node node{first,
            end,
            0,
            {{INFINITY, INFINITY, INFINITY}, {-INFINITY, -INFINITY, -INFINITY}},
            {kAllTime.end, kAllTime.start}};
  auto widen = [&](const kernels::Box& box, Interval times) {
    for (size_t axis = 0; axis < 3; ++axis) {
      node.box.low[axis] = std::min(node.box.low[axis], box.low[axis]);
      node.box.high[axis] = std::max(node.box.high[axis], box.high[axis]);
    }
    node.times = {std::min(node.times.start, times.start), std::max(node.times.end, times.end)};
  };
  nodes_.emplace_back();
  if (end - first <= kLeafAnchors) {
    const kernels::Watchers& all = by_place_->watchers;
    for (; first < end; ++first) {
      const std::array point{all.centres[0][first], all.centres[1][first], all.centres[2][first]};
      widen({point, point}, {all.start[first], all.end[first]});
    }
  }
  const int bits = std::max(std::bit_width(keys[node.first] ^ keys[end - 1]) - kBitsPerLevel, 0);
  while (first < end) {
    const uint32_t next =
        std::lower_bound(&keys[first], keys.data() + end, ((keys[first] >> bits) + 1) << bits) - keys.data();
    const size_t inner = nodes_.size();
    add_node(keys, std::exchange(first, next), next);
    widen(nodes_[inner].box, nodes_[inner].times);
  }
  node.next = nodes_.size();
  nodes_[index] = node;
}

bool Sight::is_crowded(const Events& events) const {
  if (!watchers_.centres[0]) return false;
  if (by_place_) return true;
  const std::span<const Nanos> times = events.times();
  ptrdiff_t surplus = 0;
  for (size_t count = windows_.start.size(), anchor = 0; anchor < count; anchor += count / kSample + 1)
    surplus += std::ranges::lower_bound(times, windows_.end[anchor]) -
               std::ranges::lower_bound(times, windows_.start[anchor]) -
               (condition_.tube ? kCrowdOfTubes : kCrowdOfSpheres);
  return surplus > 0;
}

std::vector<int64_t> Sight::count(const Events& events, int64_t enough) {
  const Condition::Plain& plain = *condition_.plain;
  kernels::Sights sights{
      .times = events.times().data(), .rows = events.rows(), .sure = plain.sure, .most = plain.most};
  if (condition_.sphere) sights.places = events.positions();
  if (condition_.tube) {
    const std::span columns(condition_.tube->columns);
    sights.places = events.widened(columns.subspan<3, 3>());
    sights.directions = events.widened(columns.last<3>());
  }
  if (plain.same) sights.keys = events.keys(plain.same->column);
  const Buffer phases = comb_ ? phases_of(events.times(), comb_->period) : Buffer(0);
  if (comb_)
    sights.phases = phases.as<int64_t>().data(), sights.period = comb_->period, sights.width = comb_->width;

  std::vector<int64_t> counts(windows_.start.size());
  const bool in_boxes = is_crowded(events);
  const Lineup& lineup = in_boxes ? by_place() : by_time();
  if (in_boxes) Descent(*this, sights, enough, counts.data()).run(events.times());
  constexpr size_t kAtOnce = 256;
  for (size_t first = 0, steps = kStepsPerPause; !in_boxes && first < counts.size(); first += kAtOnce) {
    if (steps >= kStepsPerPause) reader_->pause_point(), steps = 0;
    steps += kernels::count_seen(lineup.watchers, first, std::min(first + kAtOnce, counts.size()), sights,
                                 nullptr, events.size(), enough, counts.data());
  }
  if (lineup.order.empty()) return counts;
  std::vector<int64_t> by_anchor(counts.size());
  for (size_t at = 0; at < lineup.order.size(); ++at) by_anchor[lineup.order[at]] = counts[at];
  return by_anchor;
}

}  // namespace corrow
