#include "snapshots/overview.h"

#include <algorithm>
#include <ranges>

#include "catalog/restore.h"
#include "snapshots/request.h"
#include "snapshots/snapshot_id.h"
#include "snapshots/usage.h"

namespace corrow::dataset {
namespace {

// Null if there is none, or it is hidden or a published name.
Json summarise_dataset(Context& context, const Caller& caller, const std::string& name) {
  const CatalogView view = context.catalog.view();
  const auto table = context.tables.latest(view, name);
  if (!table->exists() || table->is_published || !context.readers.may_read(view, caller, name))
    return nullptr;
  uint64_t entries = 0;
  std::vector<Interval> spans;
  for (const RunTable::Entry& entry : table->closed) {
    const auto version = view.read<pb::Version>(key::version(entry.id));
    entries += version->has_addition() ? version->addition().events() : version->rows();
    spans.push_back(entry.span);
  }
  if (const auto live = table->live ? version_of(view, table->live->id) : nullptr) {
    entries += live->rows();
    if (live->live().has_span()) spans.push_back(from_record(live->live().span()));
  }
  const Lifetimes lifetimes(view, name);
  const auto addition = an_addition_in(view, *table);
  return {{"name", name},
          {"runs", table->closed.size() + table->live.has_value()},
          {"entries", entries},
          {"start", spans.empty() ? Json() : Json(std::ranges::min(spans, {}, &Interval::start).start)},
          {"end", spans.empty() ? Json() : Json(std::ranges::max(spans, {}, &Interval::end).end)},
          {"bytes", usage_of(context, view, lifetimes, lifetimes.kept(view)).bytes()},
          {"of", addition ? Json(addition->of_dataset()) : Json()}};
}

// Of a change that names no author. Empty if nobody asked for it, as when space is freed. `before` is the
// table that it followed.
std::string unsigned_action(const pb::Change& change, const RunTable& before) {
  if (!change.removal().tag().empty()) return "untag";
  if (!changes_table(change)) return change.removal().has_expiry() ? "expire" : "";
  if (!change.runs().empty() && before.is_live(change.runs(0).run())) return "close_run";
  if (change.removal().all() || change.runs(0).version() == 0) return "delete";
  return change.runs(0).has_span() ? "write" : "open_run";
}

Json log_entry(const std::string& action, const pb::Author& author, const std::string& snapshot) {
  return {{"action", action},
          {"user", author.user().empty() ? Json() : Json(author.user())},
          {"time", author.has_time() ? Json(author.time()) : Json()},
          {"runs", Json::array()},
          {"snapshot", snapshot.empty() ? Json() : Json(snapshot)},
          {"tag", nullptr},
          {"message", author.message()}};
}

// Those that stand and those that were removed, by the revision that each followed.
std::map<uint64_t, std::vector<Json>> tag_entries(const CatalogView& view, const std::string& dataset) {
  std::map<uint64_t, std::vector<Json>> entries;
  for (const std::string& prefix : {key::tags(dataset), key::untagged(dataset, "")}) {
    view.scan<pb::Tag>(prefix, [&](const std::string& key, const auto& tag) {
      const auto id = SnapshotId::parse(tag->snapshot());
      if (!id) return;
      const uint64_t follows =
          std::min(std::max(tag->follows(), id->revision), latest_revision(view, dataset));
      entries[follows].push_back(log_entry("tag", tag->author(), tag->snapshot()));
      entries[follows].back()["tag"] = key.substr(prefix.size());
    });
  }
  for (std::vector<Json>& some : entries | std::views::values)
    std::ranges::stable_sort(some, std::less(),
                             [](const Json& entry) -> const Json& { return entry["time"]; });
  return entries;
}

}  // namespace

Json list_datasets(Context& context, const Caller& caller) {
  context.catalog.sync();
  require_recovered(context.catalog.view());
  const std::vector<std::string> names = dataset_names(context.catalog.view());
  Json datasets = Json::array();
  for (const std::string& name : names) {
    with_usage(context, [&] {
      if (Json summary = summarise_dataset(context, caller, name); !summary.is_null())
        datasets.push_back(std::move(summary));
    });
  }
  return {{"datasets", std::move(datasets)}};
}

Json report_log(Context& context, const Caller& caller, const Json& request) {
  // What an entry takes as JSON and as text, with the longest message.
  constexpr size_t kBytesForEntry = 4000;
  const std::string dataset = dataset_of(request);
  context.catalog.sync();
  const uint64_t latest = latest_revision(context.catalog.view(), dataset);
  caller.make_room(latest * kBytesForEntry);
  const CatalogView view = context.catalog.view();
  require_recovered(view);
  if (latest == 0) fail(Fault::kInput, "there is no dataset '{}'", dataset);
  std::map<uint64_t, std::vector<Json>> tags = tag_entries(view, dataset);
  Json::array_t log;
  RunTable table;
  for (uint64_t revision = 1; revision <= latest; ++revision) {
    const auto change = change_at(view, dataset, revision);
    std::string action = change->author().action();
    if (action.empty()) action = unsigned_action(*change, table);
    table = replay(view, dataset, table, revision);
    table.closed = {};  // A snapshot's id needs none, and each step would copy them all.
    if (!action.empty() && !change->imported().is_unseen()) {
      // No change says how far the live run had got.
      const RunTable& shown = table.seen ? *table.seen : table;
      const std::string snapshot = shown.exists() ? snapshot_with(nullptr, shown).text() : "";
      Json& entry = log.emplace_back(log_entry(action, change->author(), snapshot));
      if (change->has_time()) entry["time"] = change->time();
      for (const pb::Change::Run& run : change->runs()) entry["runs"].push_back(run.run());
      if (action == "vouch") entry["runs"].push_back(change->findings(0).run());
      if (!change->removal().tag().empty()) entry["tag"] = change->removal().tag();
    }
    if (tags.contains(revision)) log.append_range(tags[revision] | std::views::as_rvalue);
  }
  return {{"log", std::move(log)}};
}

}  // namespace corrow::dataset
