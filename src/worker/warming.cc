#include "worker/warming.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"

namespace corrow {
namespace {

// A round with nothing new walks the timeline, for about 10 ns a segment.
constexpr Duration kPeriod = 1s;
// Spares must leave room for the node's own segments to come, and for skims. See journal/lost-machines.md.
constexpr double kLeftFreeBySpares = 0.75;

}  // namespace

Warming::Warming(Sources sources, Counters& counters)
    : sources_(std::move(sources)),
      left_(counters["segments_to_warm"]),
      reader_(run_periodically("warming", kPeriod, std::bind_front(&Warming::read_new_segments, this))) {}

std::vector<Slice> Warming::take_cold(std::vector<Slice>& slices, const Timeline& timeline) const {
  if (!first_round_) return {};
  std::lock_guard lock(mutex_);
  const auto rest = std::ranges::stable_partition(slices, [&](const Slice& slice) {
    check(slice.from.prompt < timeline.rows(), "a slice lies within its snapshot");
    return tried_.contains(timeline.segments[timeline.segment_of(slice.from.prompt)].stored.footer);
  });
  std::vector cold(std::from_range, rest);
  slices.erase(rest.begin(), rest.end());
  return cold;
}

// Also forgets the segments that have gone.
Warming::Found Warming::find_new_segments() {
  const auto ranks = sources_.ranks();
  const auto snapshots = sources_.snapshots();
  Found found;
  Segments kept;
  std::lock_guard lock(mutex_);
  for (const auto& timeline : snapshots) {
    for (const Timeline::Segment& segment : timeline->segments) {
      const auto rank = ranks.find(segment.stored.footer.volume);
      if (rank == ranks.end() || kept.insert(tried_.extract(segment.stored.footer)).inserted) continue;
      (sources_.is_home(segment.stored) ? found.own : found.spare).push_back(segment.stored);
    }
  }
  tried_ = std::move(kept);
  return found;
}

void Warming::read_new_segments(const std::stop_token& stop) {
  const Found found = find_new_segments();
  left_ = std::ssize(found.own) + std::ssize(found.spare);
  read(found.own, 0, stop);
  first_round_ = false;
  read(found.spare, kLeftFreeBySpares, stop);
}

// Each segment gets one try. A search reads whatever is missing, and reports what can't be read.
void Warming::read(std::span<const SegmentInfo> segments, double least_free_share,
                   const std::stop_token& stop) {
  bool has_room = true;
  for (const SegmentInfo& segment : segments) {
    if (stop.stop_requested()) return;
    try {
      has_room = has_room && sources_.free_share() >= least_free_share && sources_.preload(segment);
    } catch (const Error& error) {
      spdlog::debug("warming: {}", error.what());
    }
    std::lock_guard lock(mutex_);
    tried_.insert(segment.footer);
    --left_;
  }
}

}  // namespace corrow
