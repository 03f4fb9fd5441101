#include "gateway/warmer.h"

#include <algorithm>
#include <ranges>

#include "base/threads.h"

namespace corrow {
namespace {

constexpr Duration kPeriod = 10s;
// Smaller segments cost a search one or two reads, and most are soon merged.
constexpr uint32_t kLeastRows = 1 << 16;

std::vector<SegmentInfo> held_by(NodeId node, const Timeline& timeline, ObjectReader& reader) {
  std::vector<SegmentInfo> segments;
  std::vector<uint64_t> volumes;
  for (const Timeline::Segment& segment : timeline.segments | std::views::reverse) {
    if (segment.rows < kLeastRows) continue;
    segments.push_back(segment.stored);
    volumes.push_back(segment.stored.footer.volume);
  }
  std::vector<SegmentInfo> held;
  for (const auto& [segment, holders] : std::views::zip(segments, reader.holders(volumes))) {
    if (std::ranges::contains(holders, node)) held.push_back(segment);
  }
  return held;
}

}  // namespace

std::jthread keep_skims_warm(NodeId self, Datasets& datasets, ObjectReader& reader, SegmentCache& cache) {
  return run_periodically("warming skims", kPeriod,
                          [self, &datasets, &reader, &cache](const std::stop_token& stop) {
                            for (const Json& dataset : datasets.status()) {
                              if (dataset["rows"] < kLeastRows) continue;
                              for (const SegmentInfo& segment :
                                   held_by(self, *datasets.resolve(dataset["name"], "latest"), reader)) {
                                if (stop.stop_requested() || !cache.warm(segment)) return;
                              }
                            }
                          });
}

}  // namespace corrow
