#include "search/pipeline/scan_cost.h"

#include <algorithm>
#include <numeric>

namespace corrow {
namespace {

// A skim is in memory. Layer 0 is read for each scan, a tile at a time.
constexpr double kPerSkimEntry = 1, kPerSkimWindow = 40;
constexpr double kPerStoredEntry = 4, kPerStoredWindow = 4000;

constexpr double kLeastGainAtHand = 4;
// Scanning so many entries costs less than merging a window with the others, and seeking it.
constexpr double kEntriesWorthWindow = 8;
constexpr ptrdiff_t kMostSegmentsScanned = 2;  // Shifts may leave thousands between two windows.

}  // namespace

ScanCost::ScanCost(Reader& reader, size_t role, Interval times, bool at_hand) {
  const SegmentInfo& home = reader.home().stored;
  times = {std::max(times.start, home.first_time), std::min(times.end, shifted(home.last_time, 1))};
  if (times.start >= times.end) times = {home.first_time, shifted(home.last_time, 1)};
  length_ = static_cast<double>(time_between(times.start, times.end));
  entries_ = reader.entries(role, times, at_hand);
  const auto index = reader.footer(reader.home());
  const std::vector<SkimRules::Edge>& edges = index->skims.edges;
  const auto next =
      std::ranges::upper_bound(edges, std::midpoint(times.start, times.end), {}, &SkimRules::Edge::time);
  const LayerSet layers = reader.layers(reader.home(), role).in(next - edges.begin(), at_hand);
  const bool is_skim = layers.front() > 0;
  reads_store_ = !is_skim, is_of_burst_ = (next - edges.begin()) % 2 == 1;
  per_entry_ = is_skim ? kPerSkimEntry : kPerStoredEntry;
  per_window_ = is_skim ? kPerSkimWindow * static_cast<double>(layers.size()) : kPerStoredWindow;
}

double ScanCost::of_windows(double count, Nanos length) const {
  return std::min(of_all(), count * (per_window_ + of_all() * static_cast<double>(length) / length_));
}

bool is_cheaper_at_hand(Reader& reader, size_t role, Interval times) {
  auto differ = [](const RoleLayers::Choice& each) { return each.at_hand != each.layers; };
  return std::ranges::any_of(reader.layers(reader.home(), role).choices, differ) &&
         ScanCost(reader, role, times, true).of_all() * kLeastGainAtHand <
             ScanCost(reader, role, times).of_all();
}

bool is_worth_seeking(Reader& reader, size_t role, Interval times, size_t windows, bool at_hand) {
  const auto& segments = reader.plan().timeline->segments;
  auto first_from = [&](Nanos time) {
    return std::ranges::lower_bound(segments, time, {},
                                    [](const auto& each) { return each.stored.last_time; });
  };
  return !reader.plan().roles[role].class_cut.passes_all() ||
         first_from(times.end) - first_from(times.start) > kMostSegmentsScanned ||
         reader.entries(role, times, at_hand) > kEntriesWorthWindow * static_cast<double>(windows);
}

}  // namespace corrow
