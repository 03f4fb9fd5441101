#include "worker/warmer.h"

#include <algorithm>
#include <ranges>

#include "base/threads.h"

namespace corrow {
namespace {

constexpr Duration kPeriod = 10s;
// Smaller segments cost a search one or two reads, and most are soon merged.
constexpr uint32_t kLeastRows = 1 << 16;

struct Wanted {
  std::vector<Resident> skims;
  std::vector<Resident> edges;
};

void add_wanted(NodeId self, const Timeline& timeline, ObjectReader& reader, Wanted& wanted) {
  const auto& segments = timeline.segments;
  std::vector<uint64_t> volumes;
  for (const Timeline::Segment& segment : segments) volumes.push_back(segment.stored.footer.volume);
  const auto holders = reader.holders(volumes);
  auto is_large = [&](size_t index) { return index < segments.size() && segments[index].rows >= kLeastRows; };
  auto is_held = [&](size_t index) { return std::ranges::contains(holders[index], self); };
  auto add_edge = [&](size_t index, size_t earlier, Resident::Part part) {
    if (!is_large(index) || is_held(index)) return;
    if (time_between(segments[earlier].stored.last_time, segments[earlier + 1].stored.first_time) <
        Resident::kEdgeReach)
      wanted.edges.push_back({segments[index].stored, part});
  };
  for (size_t index = segments.size(); index-- > 0;) {
    if (!is_large(index) || !is_held(index)) continue;
    wanted.skims.push_back({segments[index].stored});
    add_edge(index + 1, index, Resident::Part::kStart);
    if (index > 0) add_edge(index - 1, index - 1, Resident::Part::kEnd);
  }
}

}  // namespace

std::jthread keep_skims_warm(NodeId self, Catalog& catalog, Datasets& datasets, ObjectReader& reader,
                             SegmentCache& cache) {
  auto warm = [self, &catalog, &datasets, &reader, &cache,
               warm_at = Kv::Revision{0}](const std::stop_token& stop) mutable {
    const Kv::Revision revision = catalog.view().revision();
    if (revision == warm_at) return;
    Wanted wanted;
    for (const auto& timeline : datasets.latest_seen()) add_wanted(self, *timeline, reader, wanted);
    wanted.skims.append_range(wanted.edges);
    // A node that is taken to be down holds nothing, and keeps what it has for its return.
    if (!wanted.skims.empty()) cache.keep_resident(wanted.skims, stop);
    warm_at = revision;
  };
  return run_periodically("warming skims", kPeriod, warm);
}

}  // namespace corrow
