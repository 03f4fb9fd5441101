#include "snapshots/snapshots.h"

#include <algorithm>

#include "catalog/restore.h"
#include "snapshots/added_types.h"
#include "snapshots/changed_runs.h"
#include "snapshots/events.h"
#include "snapshots/expiry.h"
#include "snapshots/losses.h"
#include "snapshots/request.h"
#include "snapshots/tags.h"
#include "snapshots/taken_back.h"
#include "snapshots/write_limits.h"

namespace corrow::dataset {
namespace {

constexpr std::string_view kLatest = "latest";
// How long an unknown id is given to arrive by itself.
constexpr Duration kUsualLag = 50ms;

void require_dataset(const std::string& dataset, const RunTable& table) {
  if (!table.exists()) {
    fail(Fault::kInput, "there is no dataset '{}'; its first load or open_run makes it", dataset);
  }
  if (table.is_published)
    fail(Fault::kInput, "'{0}' is a published name, and no dataset; read it as corrow://{0}", dataset);
}

// Json's own insertion looks through all earlier keys.
void add_new_key(Json& object, std::string key, Json value) {
  object.get_ref<Json::object_t&>().emplace_back(std::move(key), std::move(value));
}

// nullopt for a live run before its first batch.
std::optional<Interval> span_in(const Snapshot& snapshot, const Timeline::Run& run) {
  if (const RunTable::Entry* entry = snapshot.table->find(run.number)) return entry->span;
  if (run.recorded.empty()) return std::nullopt;
  return Interval{run.recorded.front().start, snapshot.id.watermark};
}

// A friend's timeline has only the latest addition to each run.
uint64_t events_in(const CatalogView& view, const Snapshot& snapshot) {
  if (!an_addition_in(view, *snapshot.table)) return snapshot.timeline->rows();
  uint64_t events = 0;
  for (const RunTable::Entry& entry : snapshot.table->closed)
    events += version_of(view, entry.id)->addition().events();
  return events;
}

void describe_addition(const pb::Version::Addition& addition, Json& run) {
  run["rows"] = addition.events();
  Json& columns = run["columns"] = {{"run", "uint32"}, {"event", "uint64"}};
  for (const pb::Version::Field& field : addition.columns())
    add_new_key(columns, field.name(),
                type_name(AddedType{static_cast<Type>(field.type()), field.traits()}.settled()));
  run["of"] = addition.of_dataset() + "@" + addition.of_snapshot();
}

bool is_brief(const Json& request) { return has(request, "brief") && request["brief"].get<bool>(); }

Json describe_run(const Snapshot& snapshot, const Timeline::Run& run, bool brief) {
  const std::optional<Interval> span = span_in(snapshot, run);
  const Json start = span ? Json(span->start) : Json();
  const Json end = span ? Json(span->end) : Json();
  if (brief) return {{"run", run.number}, {"start", start}, {"end", end}};
  const RunTable::Entry* closed = snapshot.table->find(run.number);
  Json recorded = Json::array();
  for (const Interval& on : run.recorded) recorded.push_back(Json::array({on.start, on.end}));
  Json columns = Json::object();
  for (const Field& field : *run.schema) {
    if (field.name != kAddress) add_new_key(columns, field.name, type_name(field.type));
  }
  return {{"run", run.number},
          {"version", run.version},
          {"versions", closed ? closed->versions : 1},
          {"rows", run.rows},
          {"start", start},
          {"end", end},
          {"recorded", std::move(recorded)},
          {"live", closed == nullptr},
          {"columns", std::move(columns)}};
}

// What a run's description takes as JSON and as text, at most.
size_t bytes_to_describe(const Timeline::Run& run, bool brief) {
  constexpr size_t kForValue = 200;
  if (brief) return 3 * kForValue;
  size_t bytes = (9 + run.recorded.size()) * kForValue;
  for (const Field& field : *run.schema) bytes += kForValue + 3 * field.name.size();
  return bytes;
}

// A watcher is content with any snapshot that has further appends, and so need not have the voters asked.
std::string name_to_describe(Context& context, const Json& request) {
  std::string name = snapshot_of(request);
  if (!has(request, "after")) return name;
  const std::optional<SnapshotId> seen = SnapshotId::parse(text_of(request, "after"));
  if (!seen || name != kLatest)
    fail(Fault::kInput, "'after' must be a snapshot's id, and goes with 'latest'");
  const CatalogView view = context.catalog.view();
  if (pending_recovery(view)) return name;
  const SnapshotId known = current_snapshot(view, *context.tables.latest(view, dataset_of(request)));
  return known.revision == seen->revision && known.watermark > seen->watermark ? known.text() : name;
}

}  // namespace

void check_tag_name(const std::string& name) {
  if (name.empty() || name.size() > kMaxNameBytes ||
      std::ranges::any_of(name, [](unsigned char c) { return std::iscntrl(c); })) {
    fail(Fault::kInput, "a tag has 1 to {} bytes and no control characters", kMaxNameBytes);
  }
  if (name == kLatest || SnapshotId::parse(name)) {
    fail(Fault::kInput, "'{}' already names a snapshot, so it can't be a tag", name);
  }
}

std::optional<Snapshot> Snapshots::find(const CatalogView& view, const std::string& dataset,
                                        const std::string& name) {
  std::optional<SnapshotId> id;
  if (name == kLatest) {
    id = current_snapshot(view, *context_.tables.latest(view, dataset));
  } else {
    const auto tag = view.get<pb::Tag>(key::tags(dataset) + name);
    id = SnapshotId::parse(tag ? tag->snapshot() : name);
  }
  if (!id || has_expired(view, dataset, id->revision)) return std::nullopt;
  std::optional<Snapshot> found = timelines_.find(view, dataset, *id);
  // A snapshot of a published name would give out versions that have since been unpublished.
  return found && found->table->is_published ? std::nullopt : found;
}

// A search names its snapshot to hundreds of nodes just after the commit that made it. The commit is on its
// way to them all, and asking etcd would only hold it up.
std::optional<Snapshot> Snapshots::find_soon(const std::string& dataset, const std::string& name) {
  const auto deadline = Clock::now() + kUsualLag;
  Kv::Revision seen = 0;
  do {
    const CatalogView view = context_.catalog.view();
    if (auto found = find(view, dataset, name)) return found;
    seen = view.revision();
  } while (SnapshotId::parse(name) && Clock::now() < deadline && context_.catalog.wait_past(seen, deadline));
  return std::nullopt;
}

Snapshot Snapshots::resolve(const std::string& dataset, const std::string& name) {
  check_dataset_name(dataset);
  if (name != kLatest) {
    if (auto known = find_soon(dataset, name); known && !known->lacks_freed_runs) return *std::move(known);
  }
  context_.catalog.sync();
  const CatalogView view = context_.catalog.view();
  require_recovered(view);
  const auto id = SnapshotId::parse(name);
  if (id && has_expired(view, dataset, id->revision)) fail_expired(dataset, name);
  require_dataset(dataset, *context_.tables.latest(view, dataset));
  if (auto found = find(view, dataset, name)) {
    if (found->lacks_freed_runs) fail_expired(dataset, found->id.text());
    return *std::move(found);
  }
  if (const auto tag = view.get<pb::Tag>(key::tags(dataset) + name)) fail_expired(dataset, tag->snapshot());
  if (view.find(key::untagged(dataset, name)) != nullptr)
    fail(Fault::kInput, "the tag '{}' of dataset '{}' was removed, and its snapshot may have expired", name,
         dataset);
  if (!id) {
    fail(Fault::kInput, "dataset '{}' has no snapshot or tag {:.200?}", dataset, name);
  }
  fail(Fault::kInput,
       "dataset '{}' has no snapshot {}: the id is mistyped, is from another dataset or cluster, or names "
       "history that the catalog has lost",
       dataset, name);
}

Json Snapshots::describe(const Json& request) {
  const Snapshot snapshot = resolve(dataset_of(request), name_to_describe(context_, request));
  const auto& timeline = snapshot.timeline;
  Json answer = {{"id", timeline->snapshot},
                 {"revision", snapshot.id.revision},
                 {"watermark", timeline->watermark},
                 {"rows", events_in(context_.catalog.view(), snapshot)}};
  if (is_brief(request)) return answer;
  Json& runs = answer["runs"] = Json::object();
  for (const Timeline::Run& run : timeline->runs) add_new_key(runs, std::to_string(run.number), run.version);
  return answer;
}

Json Snapshots::runs(const Caller& caller, const Json& request) {
  const Snapshot snapshot = resolve(dataset_of(request), snapshot_of(request));
  Json runs = Json::array();
  const bool brief = is_brief(request);
  size_t bytes = 0;
  for (const Timeline::Run& run : snapshot.timeline->runs) bytes += bytes_to_describe(run, brief);
  caller.make_room(bytes);
  for (const Timeline::Run& run : snapshot.timeline->runs) runs.push_back(describe_run(snapshot, run, brief));
  if (const CatalogView view = context_.catalog.view(); !brief && an_addition_in(view, *snapshot.table)) {
    for (Json& run : runs)
      describe_addition(version_of(view, snapshot.table->find(run["run"])->id)->addition(), run);
  }
  Json answer = {{"runs", std::move(runs)}};
  if (has(request, "changed_since")) {
    Json& list = answer["changed"] = Json::array();
    for (const auto& [number, run] :
         changed_runs(context_.histories, context_.catalog.view(), dataset_of(request),
                      number_of(request, "changed_since"), snapshot.id.revision))
      list.push_back({{"run", number},
                      {"start", run.time.start},
                      {"end", run.time.end},
                      {"renumbered", run.may_be_renumbered},
                      {"added_to", run.added_to ? Json(*run.added_to) : Json()}});
  }
  if (!has(request, "taken_back") || !request["taken_back"].get<bool>()) return answer;
  Json& list = answer["taken_back"] = Json::array();
  for (const auto& [revision, time, before] :
       times_taken_back(context_.catalog.view(), dataset_of(request), snapshot.id.revision))
    list.push_back(
        {{"revision", revision}, {"start", time.start}, {"end", time.end}, {"before", before.text()}});
  return answer;
}

Json Snapshots::losses(const Json& request) {
  const uint32_t number = number_of(request, "run");
  context_.catalog.sync();
  const Snapshot snapshot = resolve(dataset_of(request), snapshot_of(request));
  const auto& timeline = snapshot.timeline;
  const auto run = std::ranges::find(timeline->runs, number, &Timeline::Run::number);
  if (run == timeline->runs.end()) fail(Fault::kInput, "the snapshot has no run {}", number);
  std::vector<SegmentInfo> segments;
  for (uint64_t row = run->first_row; row < run->first_row + run->rows; row += segments.back().rows)
    segments.push_back(timeline->segments[timeline->segment_of(row)].stored);
  uint64_t events = run->rows;
  if (const RunTable::Entry* entry = snapshot.table->find(number)) {
    const CatalogView view = context_.catalog.view();
    const auto version = version_of(view, entry->id);
    events = std::max(events, version->addition().events());
    for (const uint64_t write : version->addition().earlier())
      segments.append_range(segments_of(view, {write, number}));
  }
  const Losses lost = losses_in(context_, segments);
  // Several of a friend's parts may have the same event.
  return {{"events", std::min(lost.events, events)}, {"records", lost.records}};
}

pb::Note::NamedTag Snapshots::tag(const pb::Author& author, const Json& request) {
  const std::string dataset = dataset_of(request);
  const std::string name = text_of(request, "name");
  check_tag_name(name);
  const Snapshot snapshot = resolve(dataset, snapshot_of(request));
  pb::Tag tag;
  tag.set_snapshot(snapshot.id.text());
  context_.catalog.transact([&](Transaction& transaction) {
    const auto saved = transaction.get<pb::Tag>(key::tags(dataset) + name);
    if (!saved) {
      if (transaction.get<pb::Tag>(key::untagged(dataset, name)))
        fail(Fault::kConflict, "the tag '{}' was removed, and a tag's name is never used again", name);
      if (has_expired(transaction.unguarded(), dataset, snapshot.id.revision))
        fail_expired(dataset, tag.snapshot());
    } else if (saved->snapshot() != tag.snapshot()) {
      fail(Fault::kConflict, "the tag '{}' already names snapshot {}, and a tag never moves", name,
           saved->snapshot());
    }
    if (!saved) require_holdable(transaction.unguarded(), dataset, *snapshot.table);
    *tag.mutable_author() = saved ? saved->author() : author;
    tag.set_follows(saved ? saved->follows() : latest_revision(transaction.unguarded(), dataset));
    put_tag(transaction, named_tag(dataset, name, tag), *snapshot.table);
  });
  return named_tag(dataset, name, tag);
}

Json Snapshots::tags(const Json& request) {
  const std::string dataset = dataset_of(request);
  context_.catalog.sync();
  const CatalogView view = context_.catalog.view();
  require_recovered(view);
  require_dataset(dataset, *context_.tables.latest(view, dataset));
  const std::string prefix = key::tags(dataset);
  Json tags = Json::object();
  view.scan<pb::Tag>(prefix, [&](const std::string& key, const auto& tag) {
    add_new_key(tags, key.substr(prefix.size()), tag->snapshot());
  });
  return {{"tags", std::move(tags)}};
}

// This and the next take a view for each dataset, so that thousands hold up no commit.
std::vector<std::shared_ptr<const Timeline>> Snapshots::latest_seen() {
  std::vector<std::shared_ptr<const Timeline>> timelines;
  const std::vector<std::string> names = dataset_names(context_.catalog.view());
  for (const std::string& name : names) {
    const CatalogView view = context_.catalog.view();
    if (const auto table = context_.tables.latest(view, name);
        table->is_published || an_addition_in(view, *table))
      continue;
    if (const auto latest = find(view, name, std::string(kLatest))) timelines.push_back(latest->timeline);
  }
  return timelines;
}

Json Snapshots::status() {
  Json datasets = Json::array();
  const std::vector<std::string> names = dataset_names(context_.catalog.view());
  for (const std::string& name : names) {
    const CatalogView view = context_.catalog.view();
    if (const auto table = context_.tables.latest(view, name); table->exists() && !table->is_published)
      datasets.push_back(summary(view, name, *table));
  }
  return datasets;
}

// It is kept, since the timelines of all friends together would not be.
Json Snapshots::summary(const CatalogView& view, const std::string& dataset, const RunTable& table) {
  const Record* layout = view.find(key::layout(dataset));
  const std::tuple of(current_snapshot(view, table), rewrites_of(view, dataset, context_.old_segments),
                      layout != nullptr ? layout->changed() : 0);
  std::unique_lock lock(mutex_);
  if (const auto known = summaries_.find(dataset); known != summaries_.end() && known->second.of == of)
    return known->second.text;
  lock.unlock();
  const Snapshot latest = find(view, dataset, std::string(kLatest)).value();
  Json text = {{"name", dataset},
               {"watermark", latest.timeline->watermark},
               {"runs", latest.timeline->runs.size()},
               {"rows", events_in(view, latest)},
               {"segments", latest.timeline->segments.size()},
               {"live_run", latest.table->live ? Json(latest.table->live->id.run) : Json()}};
  lock.lock();
  if (!pending_recovery(view)) summaries_[dataset] = {of, text};
  return text;
}

Json written(const CatalogView& view, const RunTable& table) {
  const SnapshotId id = current_snapshot(view, table);
  return {{"snapshot", {{"id", id.text()}, {"watermark", id.shown_watermark()}}}};
}

}  // namespace corrow::dataset
