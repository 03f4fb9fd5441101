#include "load/lost_index.h"

#include <algorithm>
#include <ranges>

#include "load/own_packs.h"
#include "snapshots/events.h"
#include "snapshots/losses.h"

namespace corrow::dataset {
namespace {

Sequence make_stand_ins(Context& context, Staging& scratch, VersionId id, std::span<const ObjectId> packs,
                        const std::function<bool(Nanos time, uint64_t event)>& is_wanted) {
  const size_t full = full_segment_rows(context, bare_schema());
  Sequence made;
  Table held;
  const auto store = [&] {
    sort_events(held);
    for (EncodedSegment& segment : encode_segments(context, held, full)) {
      const ObjectId object = scratch.store_scratch(std::move(segment.bytes));
      Address& footer = made.emplace_back(segment.info).footer;
      footer.volume = object.volume;
      footer.object = object.number;
    }
    held = {};
  };
  for (const ObjectId& pack : packs) {
    const Table events = events_of(context, id, pack);
    std::vector<uint32_t> wanted;
    for (uint32_t row = 0; row < events.rows; ++row)
      if (is_wanted(times_of(events)[row], numbers_of(events)[row])) wanted.push_back(row);
    if (!wanted.empty()) append_to(held, events.take(wanted));
    if (held.rows >= full) store();
  }
  if (held.rows > 0) store();
  return made;
}

VersionId id_of(const pb::Change::Run& change) { return {change.write(), change.run()}; }

// For a version from before 0.6.1, which does not say so itself. That no packs of its own are found proves
// nothing if a recovery had only their labels to go by: they may have been lost with its segments.
bool has_inherited(Context& context, VersionId id, const OwnPacks& own, std::span<const SegmentInfo> left) {
  if (!own.stored_none) return false;
  if (context.catalog.view().find(key::unread(id)) == nullptr) return true;
  return std::ranges::any_of(
      left, [&](const SegmentInfo& segment) { return !records_by_pack(context.reader, segment).empty(); });
}

// The versions in the order in which they are asked for an event's record.
std::vector<VersionId> latest_first(std::span<const pb::Change::Run> history) {
  std::vector<VersionId> versions;
  for (const VersionId id : history | std::views::reverse | std::views::transform(id_of)) {
    if (!std::ranges::contains(versions, id)) versions.push_back(id);
  }
  return versions;
}

// Whether the versions behind `id` are asked just as they were when it was made. If it took its records from
// them, it then makes no difference which events it had.
bool has_same_ancestors(VersionId id, std::span<const pb::Change::Run> history) {
  const auto first = std::ranges::find(history, id, id_of);
  const auto last = std::ranges::find_last(history, id, id_of).begin();
  const std::vector<VersionId> then = latest_first({history.begin(), first + 1});
  // Those that have expired are missing from the history.
  return then.size() == first->version() && then == latest_first({history.begin(), last + 1});
}

// The version that it was made from, if asking that one instead is known to give the same records.
std::optional<VersionId> same_records_as(Context& context, VersionId id, const OwnPacks& own,
                                         std::span<const SegmentInfo> left,
                                         std::span<const pb::Change::Run> history) {
  const auto version = version_of(context.catalog.view(), id);
  const auto made = std::ranges::find(history, id, id_of);
  if (made == history.begin() || version->raw_digest() == 0) return std::nullopt;
  const VersionId parent = id_of(*std::prev(made));
  const bool took_all = version->raw_digest() == version_of(context.catalog.view(), parent)->raw_digest();
  if (!took_all && !has_same_ancestors(id, history)) return std::nullopt;
  const bool is_heir = version->has_inherits_from() ? version->inherits_from() == parent.write
                                                    : has_inherited(context, id, own, left);
  return is_heir ? std::optional(parent) : std::nullopt;
}

// The version that stored an heir's records. It may have expired, and so may any heir since.
std::optional<VersionId> source_of(const CatalogView& view, VersionId id) {
  if (version_of(view, id)->raw_digest() == 0) return std::nullopt;
  VersionId source = id;
  while (const uint64_t parent = version_of(view, source)->inherits_from()) {
    source.write = parent;
    if (view.find(key::version(source)) == nullptr) return std::nullopt;
  }
  return source == id ? std::nullopt : std::optional(source);
}

// The version, or what stands in for it.
std::vector<Ancestor> ancestors_for(Context& context, Staging& scratch, VersionId id,
                                    std::span<const pb::Change::Run> history) {
  Ancestor ancestor = as_left(context.catalog.view(), id);
  if (ancestor.lost.empty()) return {ancestor};
  OwnPacks own = own_packs_of(context, id);
  if (const auto parent = same_records_as(context, id, own, ancestor.segments, history))
    return ancestors_for(context, scratch, *parent, history);

  std::vector<Ancestor> ancestors;
  const std::optional<VersionId> source = source_of(context.catalog.view(), id);
  if (source) {
    ancestors.push_back({.segments = std::exchange(ancestor.segments, {}), .write = id.write});
    own = own_packs_of(context, *source, id);
    const uint64_t digest = version_of(context.catalog.view(), id)->raw_digest();
    id = *source;
    if (digest == version_of(context.catalog.view(), id)->raw_digest()) {
      ancestor.write = id.write;
    } else {
      ancestor.proof = digest;
    }
  }
  const auto is_wanted = [&](Nanos time, uint64_t event) {
    if (source) return ancestor.may_have_lost(event);  // An heir may have corrected the times.
    const auto segment = std::ranges::lower_bound(ancestor.lost, time, {}, &SegmentInfo::last_time);
    return segment != ancestor.lost.end() && segment->first_time <= time;
  };
  ancestor.segments.append_range(make_stand_ins(context, scratch, id, own.packs, is_wanted));
  ancestor.has_all_records = own.has_all_records || ancestor.proof;
  if (!ancestor.proof && own.records > 0 && own.records == version_of(context.catalog.view(), id)->rows())
    ancestor.lost.clear();
  std::ranges::stable_sort(ancestor.segments, {}, &SegmentInfo::first_time);
  ancestors.push_back(std::move(ancestor));
  return ancestors;
}

}  // namespace

bool Ancestor::may_have_lost(uint64_t event) const {
  return std::ranges::any_of(
      lost, [&](const SegmentInfo& each) { return each.min_event <= event && event <= each.max_event; });
}

Ancestor as_left(const CatalogView& view, VersionId id) {
  Ancestor ancestor{.write = id.write};
  for (const SegmentInfo& segment : segments_of(view, id))
    (is_written_off(view, object_of(segment)) ? ancestor.lost : ancestor.segments).push_back(segment);
  ancestor.is_whole = ancestor.lost.empty();
  return ancestor;
}

std::vector<Ancestor> ancestors_of(Context& context, Staging& scratch,
                                   std::span<const pb::Change::Run> history,
                                   const std::set<uint64_t>& alike) {
  const std::vector<VersionId> versions = latest_first(history);
  const bool any_record = std::ranges::any_of(
      versions, [&](VersionId id) { return version_of(context.catalog.view(), id)->raw_digest() != 0; });
  std::vector<Ancestor> ancestors;
  if (!any_record) return ancestors;
  std::set<uint64_t> forebears;
  for (VersionId id = versions[0];
       const auto heir = context.catalog.view().read<pb::Version>(key::version(id));)
    if (id.write = heir->inherits_from(); !forebears.insert(id.write).second) break;
  using enum Ancestor::Role;
  for (const VersionId id : versions) {
    for (Ancestor& each : ancestors_for(context, scratch, id, history)) {
      each.role = id == versions[0] ? kCurrent : alike.contains(id.write) ? kEarlier : kOfOtherNumbering;
      each.is_forebear = forebears.contains(id.write);
      ancestors.push_back(std::move(each));
    }
  }
  return ancestors;
}

}  // namespace corrow::dataset
