#include "load/lost_index.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "snapshots/events.h"
#include "volumes/pack.h"
#include "writing/digest.h"

namespace corrow::dataset {
namespace {

// Calls `visit` with the version's events in each pack that it stored.
void visit_packs(Context& context, VersionId id, const std::function<void(const Table&)>& visit) {
  const std::string prefix = key::uses(id.write);
  std::vector<uint64_t> volumes;
  context.catalog.view().scan<pb::Use>(prefix, [&](const std::string& key, const auto& use) {
    if (std::ranges::binary_search(use->runs(), id.run))
      volumes.push_back(leading_number<uint64_t>(key.substr(prefix.size()), 16));
  });
  for (const uint64_t volume : volumes) {
    const std::vector<ObjectId> packs = live_objects_in(context.catalog.view(), volume);
    for (const ObjectId& pack : packs) {
      if (is_written_off(context.catalog.view(), pack)) continue;
      const auto contents = cluster::read_pack_contents(context.reader, {pack.volume, pack.number});
      pb::PackLabel label;
      check(label.ParseFromString(contents.label), "a label with a sound checksum can be parsed");
      if (label.write() != id.write) continue;
      for (const Table& events : split_by_run(events_in_pack(label, contents.addresses))) {
        if (runs_of(events)[0] == id.run) visit(events);
      }
    }
  }
}

struct StandIns {
  Sequence segments;
  uint64_t records = 0;  // These two are of the whole version.
  uint64_t raw_digest = 0;
};

StandIns make_stand_ins(Context& context, Staging& scratch, VersionId id, std::span<const SegmentInfo> lost) {
  const size_t full = full_segment_rows(context, bare_schema());
  StandIns made;
  Table held;
  const auto store = [&] {
    sort_events(held);
    for (EncodedSegment& segment : encode_segments(context, held, full)) {
      const ObjectId object = scratch.store_scratch(std::move(segment.bytes));
      Address& footer = made.segments.emplace_back(segment.info).footer;
      footer.volume = object.volume;
      footer.object = object.number;
    }
    held = {};
  };
  visit_packs(context, id, [&](const Table& events) {
    made.records += events.rows;
    made.raw_digest += raw_digest(events);
    std::vector<uint32_t> wanted;
    for (const auto [row, time] : std::views::enumerate(times_of(events))) {
      const auto segment = std::ranges::lower_bound(lost, time, {}, &SegmentInfo::last_time);
      if (segment != lost.end() && segment->first_time <= time) wanted.push_back(row);
    }
    if (!wanted.empty()) append_to(held, events.take(wanted));
    if (held.rows >= full) store();
  });
  if (held.rows > 0) store();
  return made;
}

}  // namespace

std::vector<Sequence> segments_to_inherit_from(Context& context, Staging& scratch,
                                               std::span<const VersionId> versions) {
  std::vector<Sequence> sequences;
  for (size_t index = 0; index < versions.size(); ++index) {
    const VersionId id = versions[index];
    Sequence segments = segments_of(context.catalog.view(), id);
    Sequence lost;
    std::erase_if(segments, [&](const SegmentInfo& segment) {
      if (!is_written_off(context.catalog.view(), object_of(segment))) return false;
      lost.push_back(segment);
      return true;
    });
    if (!lost.empty()) {
      const auto version = version_of(context.catalog.view(), id);
      const auto earlier =
          index + 1 < versions.size() ? version_of(context.catalog.view(), versions[index + 1]) : nullptr;
      // With the same records as the version before, it has nothing to add.
      if (earlier && earlier->raw_digest() == version->raw_digest() && version->raw_digest() != 0) continue;
      const StandIns made = make_stand_ins(context, scratch, id, lost);
      // No label names an event without a record, so it would take that of an earlier version.
      if (made.raw_digest != version->raw_digest() || (earlier && made.records != version->rows())) {
        fail(Fault::kConflict,
             "a part of the index of run {} was lost and written off, and its packs do not show which raw "
             "record each "
             "event had; include 'raw'",
             id.run);
      }
      segments.append_range(made.segments);
      std::ranges::stable_sort(segments, {}, &SegmentInfo::first_time);
    }
    sequences.push_back(std::move(segments));
  }
  return sequences;
}

}  // namespace corrow::dataset
