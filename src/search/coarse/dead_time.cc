#include "search/coarse/dead_time.h"

namespace corrow::coarse {
namespace {

constexpr int kCrowd = 4;  // Entries of one word.
constexpr uint32_t kLongestPause = 32;
// Any of the vetoing events will do. So many in the length of a dead time leave few gaps.
constexpr Nanos kEventsInLength = 2;
constexpr double kMostEventsBack = 32;
// Listing an event costs about as much as pairing so many entries, and so does each try. A try may cost one
// entry in so many for nothing, since the next might take them all.
constexpr size_t kEntriesPerEvent = 2;
constexpr size_t kEntriesPerTry = 8;
constexpr size_t kEntriesPerStake = 64;

// From the first to the last entry of each crowded word. `entries` gets their number.
TimeSet crowded_times(Layer& layer, size_t first, std::span<const Mask> masks, size_t& entries) {
  entries = 0;
  auto is_crowded = [&](size_t word) { return word < masks.size() && std::popcount(masks[word]) >= kCrowd; };
  TimeSet times;
  for (size_t word = 0; word < masks.size(); ++word) {
    if (!is_crowded(word)) continue;
    const Ticks& ticks = layer.ticks();
    const Nanos start = ticks[(first + word) * kWordEntries + std::countr_zero(masks[word])].low;
    entries += std::popcount(masks[word]);
    while (is_crowded(word + 1)) entries += std::popcount(masks[++word]);
    extend(times,
           {start, shifted(ticks[(first + word) * kWordEntries + std::bit_width(masks[word]) - 1].high, 1)});
  }
  return times;
}

// Clears the entries that surely lie in `times`, and returns how many were set.
size_t clear(const Ticks& ticks, const TimeSet& times, size_t first, std::span<Mask> masks) {
  const size_t base = first * kWordEntries, last = base + masks.size() * kWordEntries;
  // Such entries lie between those that may be earlier and those that may be later.
  const std::vector<Nanos> starts(std::from_range, times | std::views::transform(&Interval::start)),
      ends(std::from_range, times | std::views::transform(&Interval::end));
  Indices later(times.size()), not_earlier(times.size());
  Kernels::best().locate(ticks, ends, starts.data(), false, later.data(), not_earlier.data());
  size_t cleared = 0;
  for (size_t index = 0; index < times.size(); ++index) {
    const size_t from = std::max<size_t>(not_earlier[index], base), to = std::min<size_t>(later[index], last);
    for (size_t at = from; at < to; at = (at / kWordEntries + 1) * kWordEntries) {
      Mask& mask = masks[at / kWordEntries - first];
      const Mask dead = mask & bits_below(to - at) << at % kWordEntries;
      cleared += std::popcount(dead);
      mask ^= dead;
    }
  }
  return cleared;
}

}  // namespace

DeadTimes::DeadTimes(Pass& pass, std::span<const DeadTime> planned, const Layer& layer) : pass_(pass) {
  // Any of the vetoing events will do, so those beside the pairs spare the whole sketch.
  const bool of_pairs = !layer.is_whole() && layer.skim() == pass.pair_skim();
  for (DeadTime dead : planned) {
    if (of_pairs && (dead.before.high <= layer.skim()->span || !pass.list_of(dead.filter)))
      dead.filter = pass.beside(dead.filter);
    all_.push_back({dead});
  }
  // The longest need the fewest events.
  std::ranges::stable_sort(all_, {},
                           [](const Tried& each) { return each.dead.before.low - each.dead.before.high; });
}

double DeadTimes::expected(const DeadTime& dead, const TimeSet& times) {
  const Interval hull{times.front().start, times.back().end};
  double length = 0;
  for (const auto& [start, end] : times) length += static_cast<double>(time_between(start, end));
  return length *
         std::min(pass_.expected(dead.filter, hull) / static_cast<double>(time_between(hull.start, hull.end)),
                  kEventsInLength / (static_cast<double>(dead.before.high - dead.before.low) + 1));
}

TimeSet DeadTimes::dead_in(const DeadTime& dead, const TimeSet& times, size_t& work) {
  const auto [low, high] = dead.before;
  const Nanos start = times.front().start;
  const double before = pass_.expected(dead.filter, {shifted(start, -high), shifted(start, -low)});
  const Nanos back = low + (high - low) / static_cast<Nanos>(1 + before / (kMostEventsBack + kWordEntries));
  TimeSet reached;
  for (const Interval& each : times) extend(reached, {shifted(each.start, -back), shifted(each.end, -low)});
  const Pass::Found events =
      pass_.find(dead.filter, reached, kMostFound, 0, UINT32_MAX, (high - low) / kEventsInLength);
  TimeSet found;
  for (size_t index = 0; index < events.size(); ++index) {
    if (events.verdicts[index] != kYes) continue;
    // A long tick may end after the short ones that follow it.
    const Nanos from = shifted(events.times[index].high, low);
    extend(found, {found.empty() ? from : std::max(from, found.back().start),
                   shifted(events.times[index].low, shifted(high, 1))});
  }
  work += std::max(events.size(), reached.size());
  return found;
}

void DeadTimes::thin(Layer& layer, size_t first, std::span<Mask> masks) {
  if (all_.empty()) return;
  size_t entries = 0;
  TimeSet times = crowded_times(layer, first, masks, entries);
  for (size_t index = 0; index < all_.size() && !times.empty(); ++index) {
    Tried& tried = all_[index];
    if (tried.wait > 0) {
      --tried.wait;
      continue;
    }
    // A skim of pairs has few events beside its crowds, but nothing tells how few.
    const bool is_beside = !layer.is_whole() && &pass_.selection(tried.dead.filter).layer() == &layer;
    if (!is_beside && expected(tried.dead, times) > static_cast<double>(entries)) continue;
    size_t work = 0;
    const size_t cleared = clear(layer.ticks(), dead_in(tried.dead, times, work), first, masks);
    const bool paid = cleared + entries / kEntriesPerStake > kEntriesPerTry + kEntriesPerEvent * work;
    tried.wait = tried.pause = paid ? 0 : std::min(2 * tried.pause + 1, kLongestPause);
    if (cleared > 0) times = crowded_times(layer, first, masks, entries);
  }
}

}  // namespace corrow::coarse
