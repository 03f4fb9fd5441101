#include "search/pipeline/reader.h"

#include <algorithm>

#include "base/steps.h"

namespace corrow {
namespace {

constexpr size_t kMostRecent = 8;  // Segments.
constexpr size_t kMostRecentLayers = 64;
constexpr size_t kMostBookmarkBytes = 8 << 20;
constexpr uint64_t kStepsBetweenPauses = 1000;

// About how many lie before `time`, if each block's are evenly spread.
double entries_before(const SegmentIndex::Layer& layer, Nanos time) {
  const auto block = std::ranges::lower_bound(layer.blocks, time, {}, &SegmentIndex::Layer::Block::last_time);
  if (block == layer.blocks.end()) return layer.entries;
  const size_t number = block - layer.blocks.begin();
  const double share = time <= block->first_time
                           ? 0
                           : static_cast<double>(time_between(block->first_time, time)) /
                                 (static_cast<double>(time_between(block->first_time, block->last_time)) + 1);
  return static_cast<double>(number * kBlockRows) + share * layer.entries_in(number);
}

}  // namespace

size_t held_bytes(const Bookmark& bookmark) {
  size_t bytes = 0;
  for (const auto& layer : *bookmark.layers) bytes += layer->held_bytes();
  return bytes;
}

void Reader::pause_point() const {
  if (limits_.give_way) limits_.give_way();
  end_if(limits_.abandoned);
  take_steps(kStepsBetweenPauses);
}

const Timeline::Segment& Reader::segment_at(uint64_t row) const {
  return plan_.timeline->segments[plan_.timeline->segment_of(row)];
}

Reader::Open& Reader::open(const Timeline::Segment& segment) {
  std::list<Open>& recent = recent_->segments;
  if (const auto known = std::ranges::find(recent, &segment, &Open::segment); known != recent.end()) {
    recent.splice(recent.begin(), recent, known);
    return *known;
  }
  if (recent.size() == kMostRecent) recent.pop_back();
  Open& opened = recent.emplace_front(&segment, cache().index(segment.stored));
  opened.sources.resize(opened.index->layers.size());
  return opened;
}

std::shared_ptr<LayerReader> Reader::open_layer(const std::shared_ptr<const SegmentIndex>& index,
                                                size_t number) {
  Bookmark::Layers& recent = *recent_->layers;
  const auto known = std::ranges::find_if(recent, [&](const auto& each) {
    return each->index().address == index->address && each->number() == number;
  });
  if (known != recent.end()) {
    std::rotate(known, known + 1, recent.end());
    return recent.back();
  }
  if (recent.size() == kMostRecentLayers) recent.erase(recent.begin());
  return recent.emplace_back(std::make_shared<LayerReader>(cache_, index, number));
}

RoleLayers Reader::layers(const Timeline::Segment& segment, size_t role) {
  Open& opened = open(segment);
  if (opened.roles.empty())
    opened.roles = uses_skims
                       ? plan_.layer_chooser->choose(*opened.index, plan_.timeline->runs[segment.run].number)
                       : std::vector<RoleLayers>(plan_.roles.size());
  return opened.roles[role];
}

std::shared_ptr<LayerSource> Reader::source(const Timeline::Segment& segment, size_t layer) {
  Open& opened = open(segment);
  std::shared_ptr<LayerSource>& source = opened.sources[layer];
  if (!source)
    source = std::make_shared<LayerSource>(plan_, segment, open_layer(opened.index, layer), cache());
  return source;
}

void Reader::move_on_to(uint64_t row) {
  if (common) return;  // The next plan passes over the same rows.
  const Timeline::Segment& segment = segment_at(row);
  const Nanos time = open(segment).index->layers[0].blocks[(row - segment.first_row) / kBlockRows].first_time;
  // A look that reaches back over many steps is not worth their memory.
  const Nanos last = std::exchange(recent_->time, time);
  const Nanos wanted = std::max(last, shifted(time, std::min<Nanos>(plan_.needs.reach.low, 0)));
  for (const auto& layer : *recent_->layers) layer->forget_earlier_than(std::min(wanted, time));
}

std::shared_ptr<Bookmark> Reader::bookmark(uint64_t row) {
  move_on_to(row);
  return held_bytes(*recent_) <= kMostBookmarkBytes && recent_->layers->size() < kMostRecentLayers ? recent_
                                                                                                   : nullptr;
}

Nanos Reader::time_of(const Timeline::Segment& segment, uint32_t row) {
  Nanos time = 0;
  source(segment, 0)->gather({.index = kTimeColumn}, {&row, 1}, &time);
  return time;
}

uint32_t Reader::rows_before(const Timeline::Segment& segment, Nanos time) {
  return source(segment, 0)->entries_before(time);
}

double Reader::entries(size_t role, Interval times, bool at_hand) {
  const auto& segments = plan_.timeline->segments;
  auto is_before = [&](const Timeline::Segment& each) { return each.stored.last_time < times.start; };
  double entries = 0;
  for (auto segment = std::ranges::partition_point(segments, is_before);
       segment != segments.end() && segment->stored.first_time < times.end; ++segment) {
    const RoleLayers chosen = layers(*segment, role);
    const SegmentIndex& index = *open(*segment).index;
    const std::vector<SkimRules::Edge>& edges = index.skims.edges;
    for (size_t stretch = 0; chosen.has_events && stretch <= edges.size(); ++stretch) {
      const Nanos from = stretch > 0 ? std::max(times.start, edges[stretch - 1].time) : times.start;
      const Nanos to = stretch < edges.size() ? std::min(times.end, edges[stretch].time) : times.end;
      if (from >= to) continue;
      for (const uint16_t layer : chosen.in(stretch, at_hand))
        entries += entries_before(index.layers[layer], to) - entries_before(index.layers[layer], from);
    }
  }
  return std::max(entries, 0.0);
}

}  // namespace corrow
