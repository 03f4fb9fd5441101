#include "worker/warming.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error.h"

namespace corrow {
namespace {

constexpr Duration kPeriod = 1s;
// Each round goes through all the node's segments, so one that holds many rests for longer.
constexpr int kRestPerWalk = 400;
constexpr Duration kLongestRest = 30s;
// So often it marks all as used, or no spare would outlast what searches use once.
constexpr Duration kBetweenRenewals = 60s;
// Where searches need the whole cache, a renewal reads much again in vain. So it waits this many times as
// long as it took.
constexpr int kRestPerRenewal = 30;
constexpr double kShareOfCache = 0.75;

// Searches go to a segment's first two holders, whose own it is. Another is asked only after both have
// failed, so it keeps no more than the short skims.
struct Step {
  bool is_own;
  Depth depth;
};
using enum Depth;
constexpr auto kSteps = std::to_array<Step>({{true, kRules},
                                             {true, kShortSkims},
                                             {false, kRules},
                                             {true, kLongSkims},
                                             {false, kShortSkims},
                                             {true, kLongestSkims}});

}  // namespace

Warming::Warming(Sources sources, Counters& counters)
    : sources_(std::move(sources)),
      left_(counters["segments_to_warm"]),
      next_renewal_(Clock::now() + kBetweenRenewals),
      reader_(run_periodically("warming", kPeriod, std::bind_front(&Warming::take_round, this))) {}

std::vector<Slice> Warming::take_cold(std::vector<Slice>& slices, const Timeline& timeline) const {
  if (!first_round_) return {};
  std::lock_guard lock(mutex_);
  const auto rest = std::ranges::stable_partition(slices, [&](const Slice& slice) {
    check(slice.from.prompt < timeline.rows(), "a slice lies within its snapshot");
    const auto held = held_.find(timeline.segments[timeline.segment_of(slice.from.prompt)].stored.footer);
    return held != held_.end() && held->second.was_reached;
  });
  std::vector cold(std::from_range, rest);
  slices.erase(rest.begin(), rest.end());
  return cold;
}

// Also forgets the segments that have gone.
std::vector<Warming::Held*> Warming::find_segments(bool anew) {
  const auto ranks = sources_.ranks();
  const auto snapshots = sources_.snapshots();
  std::vector<Held*> found;
  std::map<Address, Held> kept;
  std::lock_guard lock(mutex_);
  for (const auto& timeline : snapshots) {
    for (const Timeline::Segment& segment : timeline->segments) {
      const SegmentInfo& stored = segment.stored;
      if (!ranks.contains(stored.footer.volume) || kept.contains(stored.footer)) continue;
      if (anew || !kept.insert(held_.extract(stored.footer)).inserted) kept[stored.footer] = {stored};
      found.emplace_back(&kept.at(stored.footer))->is_own = sources_.is_own(stored);
    }
  }
  held_ = std::move(kept);
  return found;
}

void Warming::take_round(const std::stop_token& stop) {
  const auto began = Clock::now();
  const bool renews = began >= next_renewal_;
  const Duration before = thread_time();
  const std::vector<Held*> segments = find_segments(renews);
  const Duration walk = thread_time() - before;
  std::set<const Held*> fresh(
      std::from_range, segments | std::views::filter([](const Held* each) { return !each->bytes.front(); }));
  left_ = std::ssize(fresh);
  auto room = static_cast<size_t>(kShareOfCache * static_cast<double>(sources_.cache_bytes));
  std::vector<std::pair<Held*, Depth>> read;
  for (const auto [is_own, depth] : kSteps) {
    if (!is_own) first_round_ = false;
    for (Held* const segment : segments) {
      if (stop.stop_requested()) return;
      if (segment->is_own != is_own) continue;
      if (room > 0 && !segment->bytes[std::to_underlying(depth)]) read.emplace_back(segment, depth);
      if (room > 0) room -= std::min(room, bytes_of(*segment, depth));
      if (depth == (is_own ? kLongestSkims : kShortSkims))
        left_ -= static_cast<int64_t>(fresh.erase(segment));
      if (depth != kShortSkims) continue;
      std::lock_guard lock(mutex_);
      segment->was_reached = true;
    }
  }
  // The cache drops first what was used longest ago, which would be the most useful.
  for (const auto& [segment, depth] : read | std::views::reverse) {
    if (std::optional<size_t>& bytes = segment->bytes[std::to_underlying(depth)];
        bytes > 0 && !stop.stop_requested())
      bytes.reset(), bytes_of(*segment, depth);
  }
  if (renews)
    next_renewal_ = Clock::now() + std::max(kBetweenRenewals, kRestPerRenewal * (Clock::now() - began));
  sleep_for(std::min(kRestPerWalk * walk, kLongestRest) - kPeriod, stop);
}

// A search reads whatever is missing, and reports what can't be read.
size_t Warming::bytes_of(Held& segment, Depth depth) const {
  std::optional<size_t>& bytes = segment.bytes[std::to_underlying(depth)];
  try {
    if (!bytes) bytes = sources_.read_ahead(segment.stored, depth);
  } catch (const Error& error) {
    spdlog::debug("warming: {}", error.what());
    segment.bytes.fill(0);
  }
  return *bytes;
}

}  // namespace corrow
