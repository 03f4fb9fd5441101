#include "recovery/late_additions.h"

#include <algorithm>
#include <ranges>

#include "base/mix.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

// What some versions of one run have between them.
struct Contents {
  void add(ObjectReader& reader, const RunState& run) {
    ids.push_back(run.id);
    for (const pb::Version::Field& field : run.version.schema()) names.insert(field.name());
    const auto before = std::ssize(events);
    for (const pb::Segment& segment : run.segments)
      events.append_range(numbers_of(read_rows_in_bulk(reader, from_record(segment), 0, segment.rows())));
    std::ranges::inplace_merge(events, events.begin() + before);
    events.erase(std::ranges::unique(events).begin(), events.end());
  }

  std::vector<VersionId> ids;
  std::set<std::string> names;
  std::vector<uint64_t> events;
};

bool has_lost_rows(Context& context, VersionId id) {
  const CatalogView view = context.catalog.view();
  const std::optional<RunState> saved = saved_state(view, id);
  return saved && std::ranges::any_of(saved->segments, [&](const pb::Segment& segment) {
           return is_written_off(view, object_of(from_record(segment)));
         });
}

}  // namespace

VersionId LateAdditions::add(const RunState& run) {
  RunState copy = run;
  copy.id.write = mix(run.id.write);
  pb::Version::Addition& addition = *copy.version.mutable_addition();
  addition.clear_earlier();
  for (const uint64_t write : run.version.addition().earlier()) {
    const auto late = kept_as_.find({write, run.id.run});
    const VersionId id = late == kept_as_.end() ? VersionId{write, run.id.run} : late->second;
    const auto saved = history_.reading.context.catalog.view().read<pb::Version>(key::version(id));
    const bool is_there = late != kept_as_.end() || (saved && history_.is_whole(id));
    if (!is_there || (saved && (saved->freed() || has_lost_rows(history_.reading.context, id)))) continue;
    addition.add_earlier(id.write);
    copy.id.write = mix(copy.id.write + id.write);
  }
  if (std::ranges::equal(addition.earlier(), run.version.addition().earlier()))
    return kept_as_[run.id] = run.id;
  return kept_as_[run.id] = copies_.emplace(run.id.run, std::move(copy))->second.id;
}

void LateAdditions::save_copies(const std::string& dataset) const {
  Context& context = history_.reading.context;
  Contents contents;
  for (const RunState& source : copies_ | std::views::values) {
    if (context.catalog.view().find(key::version(source.id)) != nullptr) continue;
    std::vector<VersionId> earlier;
    for (const uint64_t write : source.version.addition().earlier())
      earlier.emplace_back(write, source.id.run);
    if (contents.ids != earlier) {
      contents = {};
      for (const VersionId id : earlier) {
        const RunState part = saved_state(context.catalog.view(), id).value();
        contents.add(context.reader, part);
      }
    }
    contents.add(context.reader, source);

    RunState copy{source.id, source.version};
    copy.version.clear_rows();
    copy.version.clear_fields_digest();
    copy.version.clear_raw_digest();
    pb::Version::Addition& addition = *copy.version.mutable_addition();
    addition.set_events(contents.events.size());
    addition.clear_columns();
    for (const pb::Version::Field& field : source.version.addition().columns()) {
      if (contents.names.contains(field.name())) *addition.add_columns() = field;
    }
    std::vector<SegmentPart> parts;
    for (const pb::Segment& segment : source.segments)
      parts.emplace_back(from_record(segment), 0, segment.rows());
    copy_rows(history_.reading, parts, kNoWatermark, copy);
    history_.reading.catalog.put_copy(dataset, copy);
  }
}

}  // namespace corrow::dataset
