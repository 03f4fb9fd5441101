#include "snapshots/tags.h"

#include "snapshots/expiry.h"

namespace corrow::dataset {
namespace {

// By dataset and revision.
std::set<std::pair<std::string, uint64_t>> added_to(const CatalogView& view, const RunTable& table) {
  std::set<std::pair<std::string, uint64_t>> snapshots;
  const auto add = [&](const pb::Version::Addition& addition) {
    if (const auto of = SnapshotId::parse(addition.of_snapshot()))
      snapshots.emplace(addition.of_dataset(), of->revision);
  };
  for (const RunTable::Entry& entry : table.closed) {
    const auto version = view.read<pb::Version>(key::version(entry.id));
    if (!version->has_addition()) break;  // All runs of a friend have one, and no others.
    add(version->addition());
    for (const uint64_t write : version->addition().earlier())
      add(version_of(view, {write, entry.id.run})->addition());
  }
  return snapshots;
}

void write_head(Transaction& transaction, const std::string& dataset) {
  if (const auto head = transaction.get<pb::Head>(key::head(dataset)))
    transaction.put(key::head(dataset), *head);
}

}  // namespace

void put_tag(Transaction& transaction, const std::string& dataset, const std::string& name,
             const SnapshotId& id, const RunTable& table) {
  pb::Tag tag;
  tag.set_snapshot(id.text());
  write_head(transaction, dataset);
  for (const auto& [other, revision] : added_to(transaction.unguarded(), table)) {
    if (has_expired(transaction.unguarded(), other, revision)) continue;
    write_head(transaction, other);
    pb::Tag::Hold& hold = *tag.add_holds();
    hold.set_dataset(other);
    hold.set_revision(revision);
  }
  transaction.put(key::tags(dataset) + name, std::move(tag));
}

std::map<uint64_t, std::string> held_revisions(const CatalogView& view, const std::string& dataset) {
  std::map<uint64_t, std::string> held;
  view.scan<pb::Tag>(key::kTags, [&](const std::string& key, const auto& tag) {
    const size_t slash = key.find('/', key::kTags.size());
    const std::string owner = key.substr(key::kTags.size(), slash - key::kTags.size());
    const std::string name = std::format("the tag '{}'", key.substr(slash + 1));
    if (owner == dataset) held[SnapshotId::parse(tag->snapshot()).value().revision] = name;
    for (const pb::Tag::Hold& hold : tag->holds()) {
      if (hold.dataset() == dataset)
        held.try_emplace(hold.revision(), std::format("{} of its friend '{}'", name, owner));
    }
  });
  return held;
}

}  // namespace corrow::dataset
