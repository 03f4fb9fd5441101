#include "snapshots/published.h"

#include <algorithm>

#include "snapshots/expiry.h"

namespace corrow::dataset {

const RunTable::Entry& published_version(const std::string& name, const RunTable& table,
                                         std::optional<uint32_t> version) {
  if (table.exists() && !table.is_published)
    fail(Fault::kInput, "'{}' is a dataset, and not a published name", name);
  const auto latest = std::ranges::max_element(table.closed, {}, &RunTable::Entry::version);
  const auto found = version ? std::ranges::find(table.closed, *version, &RunTable::Entry::version) : latest;
  if (found != table.closed.end()) return *found;
  if (version && *version >= 1 && *version <= table.last_published)
    fail(Fault::kInput, "{}@{} has been unpublished", name, *version);
  if (table.closed.empty())
    fail(Fault::kInput, "nothing is published as '{}'; `corrow published` lists what is", name);
  fail(Fault::kInput, "'{}' has no version {}; its latest is {}", name, version.value(), latest->version);
}

std::map<std::string, std::shared_ptr<const RunTable>> published_names(RunTables& tables,
                                                                       const CatalogView& view) {
  std::map<std::string, std::shared_ptr<const RunTable>> names;
  view.scan<pb::Head>(key::kHeads, [&](const std::string& key, const auto&) {
    const std::string name = key.substr(key::kHeads.size());
    if (auto table = tables.latest(view, name); table->is_published) names[name] = std::move(table);
  });
  return names;
}

Json published_totals(RunTables& tables, const CatalogView& view) {
  uint64_t names = 0;
  uint64_t versions = 0;
  uint64_t bytes = 0;
  for (const auto& [name, table] : published_names(tables, view)) {
    names += table->closed.empty() ? 0 : 1;
    versions += table->closed.size();
    for (const RunTable::Entry& entry : table->closed)
      bytes += view.read<pb::Version>(key::version(entry.id))->raw_bytes();
  }
  return {{"names", names}, {"versions", versions}, {"bytes", bytes}};
}

std::multimap<uint64_t, std::string> published_holds(
    RunTables& tables, const CatalogView& view, const std::string& dataset,
    const std::function<bool(const std::string&, uint64_t)>& shown) {
  std::multimap<uint64_t, std::string> held;
  for (const auto& [name, table] : published_names(tables, view)) {
    for (const RunTable::Entry& entry : table->closed) {
      const auto change = change_at(view, name, entry.changed);
      for (const pb::Tag::Hold& hold : change->published().holds()) {
        // The snapshot of a late write may have expired before that turned up.
        if (hold.dataset() != dataset || has_expired(view, dataset, hold.revision())) continue;
        held.emplace(hold.revision(), !shown(name, entry.id.write)
                                          ? "a published result that is restricted"
                                          : std::format("the published result {}@{} of user '{}'", name,
                                                        entry.version, change->author().user()));
      }
    }
  }
  return held;
}

}  // namespace corrow::dataset
