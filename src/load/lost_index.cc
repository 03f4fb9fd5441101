#include "load/lost_index.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "snapshots/events.h"
#include "volumes/pack.h"
#include "writing/digest.h"

namespace corrow::dataset {
namespace {

// Those in which the version stored packs of its own.
std::vector<uint64_t> volumes_of(const CatalogView& view, VersionId id) {
  const std::string prefix = key::uses(id.write);
  std::vector<uint64_t> volumes;
  view.scan<pb::Use>(prefix, [&](const std::string& key, const auto& use) {
    if (std::ranges::binary_search(use->runs(), id.run))
      volumes.push_back(leading_number<uint64_t>(key.substr(prefix.size()), 16));
  });
  return volumes;
}

// Calls `visit` with the version's events in each pack that it stored.
void visit_packs(Context& context, VersionId id, const std::function<void(const Table&)>& visit) {
  const std::vector<uint64_t> volumes = volumes_of(context.catalog.view(), id);
  for (const uint64_t volume : volumes) {
    const std::vector<ObjectId> packs = live_objects_in(context.catalog.view(), volume);
    for (const ObjectId& pack : packs) {
      if (context.reader.is_written_off(pack)) continue;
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

VersionId id_of(const pb::Change::Run& change) { return {change.write(), change.run()}; }

// The version that this one was made from, if it took all of that one's records and no others.
std::optional<VersionId> same_records_as(const CatalogView& view, VersionId id,
                                         std::span<const pb::Change::Run> history) {
  const auto made = std::ranges::find(history, id, id_of);
  if (made == history.begin() || !volumes_of(view, id).empty()) return std::nullopt;
  const VersionId parent = id_of(*std::prev(made));
  const uint64_t digest = version_of(view, id)->raw_digest();
  if (digest == 0 || digest != version_of(view, parent)->raw_digest()) return std::nullopt;
  return parent;
}

Ancestor ancestor_of(Context& context, Staging& scratch, VersionId id,
                     std::span<const pb::Change::Run> history) {
  Ancestor ancestor;
  const Sequence segments = segments_of(context.catalog.view(), id);
  for (const SegmentInfo& segment : segments) {
    const bool is_lost = is_written_off(context.catalog.view(), object_of(segment));
    (is_lost ? ancestor.lost : ancestor.segments).push_back(segment);
  }
  if (ancestor.lost.empty()) return ancestor;
  if (const auto parent = same_records_as(context.catalog.view(), id, history))
    return ancestor_of(context, scratch, *parent, history);
  const auto version = version_of(context.catalog.view(), id);
  const StandIns made = make_stand_ins(context, scratch, id, ancestor.lost);
  ancestor.has_all_records = made.raw_digest == version->raw_digest();
  if (made.records == version->rows()) ancestor.lost.clear();
  // A pack that survives has the right records, whatever became of the others.
  ancestor.segments.append_range(made.segments);
  std::ranges::stable_sort(ancestor.segments, {}, &SegmentInfo::first_time);
  return ancestor;
}

}  // namespace

std::vector<Ancestor> ancestors_of(Context& context, Staging& scratch,
                                   std::span<const pb::Change::Run> history) {
  std::vector<VersionId> versions;
  bool any_record = false;
  for (const VersionId id : history | std::views::reverse | std::views::transform(id_of)) {
    if (std::ranges::contains(versions, id)) continue;
    any_record |= version_of(context.catalog.view(), id)->raw_digest() != 0;
    versions.push_back(id);
  }
  std::vector<Ancestor> ancestors;
  if (!any_record) return ancestors;
  for (const VersionId id : versions) ancestors.push_back(ancestor_of(context, scratch, id, history));
  return ancestors;
}

}  // namespace corrow::dataset
