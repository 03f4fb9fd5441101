#include "snapshots/tags.h"

#include <algorithm>
#include <ranges>

#include "snapshots/expiry.h"
#include "snapshots/pedigree.h"

namespace corrow::dataset {
namespace {

// A call that gave a run of a friend its values, or gave them again.
struct Call {
  uint32_t run;
  uint64_t of_revision;
};

// Those that count in a friend's snapshot, the oldest first. Some may have come after the change that made
// it.
std::vector<Call> calls_in(const CatalogView& view, const std::string& dataset, const RunTable& table) {
  std::set<VersionId> parts;
  for (const RunTable::Entry& entry : table.closed) {
    parts.insert(entry.id);
    for (const uint64_t write : version_of(view, entry.id)->addition().earlier())
      parts.insert({write, entry.id.run});
  }
  std::vector<Call> calls;
  std::set<uint32_t> begun;
  for (uint64_t step = 1, latest = latest_revision(view, dataset); step <= latest; ++step) {
    const auto change = change_at(view, dataset, step);
    if (step > table.shown_revision && changes_table(*change)) break;
    for (const uint32_t run : change->repeat().runs())
      if (begun.contains(run)) calls.emplace_back(run, change->repeat().of_revision());
    for (const pb::Change::Run& run : change->runs()) {
      const VersionId id{run.write(), run.run()};
      if (parts.erase(id) == 0) continue;
      begun.insert(id.run);
      calls.emplace_back(id.run,
                         SnapshotId::parse(version_of(view, id)->addition().of_snapshot()).value().revision);
    }
  }
  return calls;
}

// Release 0.7.0 kept only the receipt of a call that changed no value, so it may have been made to any
// snapshot that there was. By the revision of each snapshot that such a call returned, the catalog's at the
// last one.
std::map<uint64_t, Kv::Revision> unrecorded_calls(const CatalogView& view, const std::string& dataset) {
  std::set<uint64_t> writes{0, 1};  // Those of abandoned requests, and of removals.
  std::vector<uint64_t> shown{0};   // By revision.
  for (uint64_t step = 1, latest = latest_revision(view, dataset); step <= latest; ++step) {
    const auto change = change_at(view, dataset, step);
    writes.insert(change->repeat().write());
    writes.insert_range(change->runs() | std::views::transform(&pb::Change::Run::write));
    shown.push_back(changes_table(*change) ? step : shown.back());
  }
  std::map<uint64_t, Kv::Revision> calls;
  view.scan<pb::Receipt>(key::receipts(dataset), [&](const std::string& key, const auto& receipt) {
    if (writes.contains(receipt->write())) return;
    const Kv::Revision then = view.find(key)->changed();
    Kv::Revision& last = calls[shown[revision_at(view, dataset, then)]];
    last = std::max(last, then);
  });
  return calls;
}

bool was_friend_of(const CatalogView& view, const std::string& dataset, uint64_t revision,
                   const std::string& of) {
  const auto change = view.read<pb::Change>(key::change(dataset, revision));
  if (!change || change->runs().empty()) return false;
  const auto version = view.read<pb::Version>(key::version({change->runs(0).write(), change->runs(0).run()}));
  return version && version->addition().of_dataset() == of;
}

void write_head(Transaction& transaction, const std::string& dataset) {
  if (const auto head = transaction.get<pb::Head>(key::head(dataset)))
    transaction.put(key::head(dataset), *head);
}

}  // namespace

void require_holdable(const CatalogView& view, const std::string& dataset, const RunTable& table) {
  const auto addition = an_addition_in(view, table);
  if (!addition) return;
  const std::string& of = addition->of_dataset();
  // A restore may have lost it.
  const auto is_gone = [&](const Call& call) {
    return call.of_revision > latest_revision(view, of) || has_expired(view, of, call.of_revision);
  };
  const std::vector<Call> calls = calls_in(view, dataset, table);
  if (is_gone(calls.back())) {
    fail(Fault::kInput,
         "the snapshot of '{}' that the columns were last added to has expired, so no tag can hold it: add "
         "the same values to one that has not, and tag then",
         of);
  }
  std::set<uint32_t> held;
  for (const Call& call : calls)
    if (!is_gone(call)) held.insert(call.run);
  if (held.size() == table.closed.size()) return;
  const RunTable last = replay(view, of, {}, calls.back().of_revision);
  History history = read_history(view, of, last.revision);
  for (const RunTable::Entry& entry : table.closed) {
    const uint32_t run = entry.id.run;
    const RunTable::Entry* events = last.is_live(run) ? &*last.live : last.find(run);
    if (held.contains(run)) continue;
    const auto own = version_of(view, entry.id);
    const uint64_t added_to =
        own->addition().of_write() != 0 ? own->addition().of_write() : own->numbered_by();
    if (events != nullptr && Pedigree(view, of, history[run]).agree(added_to, events->id.write)) continue;
    fail(Fault::kInput,
         "the snapshots of '{}' that the columns of run {} were added to have expired, so no tag can hold "
         "its events: add them to one that has not, or delete the run from '{}', and tag then",
         of, run, dataset);
  }
}

void put_tag(Transaction& transaction, const std::string& dataset, const std::string& name,
             const SnapshotId& id, const RunTable& table) {
  const CatalogView& view = transaction.unguarded();
  const auto saved = transaction.get<pb::Tag>(key::tags(dataset) + name);
  pb::Tag tag = saved ? *saved : pb::Tag();
  tag.set_snapshot(id.text());
  if (const auto addition = an_addition_in(view, table)) {
    std::set held(std::from_range, tag.holds() | std::views::transform(&pb::Tag::Hold::revision));
    for (const Call& call : calls_in(view, dataset, table)) {
      if (!held.insert(call.of_revision).second ||
          has_expired(view, addition->of_dataset(), call.of_revision))
        continue;
      write_head(transaction, addition->of_dataset());
      pb::Tag::Hold& hold = *tag.add_holds();
      hold.set_dataset(addition->of_dataset());
      hold.set_revision(call.of_revision);
    }
  }
  if (saved && saved->holds_size() == tag.holds_size()) return;
  write_head(transaction, dataset);
  transaction.put(key::tags(dataset) + name, std::move(tag));
}

std::map<uint64_t, std::string> held_revisions(const CatalogView& view, const std::string& dataset,
                                               const std::set<std::string>& without_own_tags) {
  std::map<uint64_t, std::string> held;
  std::map<std::string, std::map<uint64_t, Kv::Revision>> unrecorded;  // By dataset.
  view.scan<pb::Tag>(key::kTags, [&](const std::string& key, const auto& tag) {
    const size_t slash = key.find('/', key::kTags.size());
    const std::string owner = key.substr(key::kTags.size(), slash - key::kTags.size());
    const std::string name = std::format("the tag '{}'", key.substr(slash + 1));
    const uint64_t tagged = SnapshotId::parse(tag->snapshot()).value().revision;
    if (owner == dataset) {
      if (!without_own_tags.contains(key.substr(slash + 1))) held[tagged] = name;
      return;
    }
    const std::string holder = std::format("{} of its friend '{}'", name, owner);
    for (const pb::Tag::Hold& hold : tag->holds())
      if (hold.dataset() == dataset) held.try_emplace(hold.revision(), holder);
    if (!was_friend_of(view, owner, tagged, dataset)) return;
    if (!unrecorded.contains(owner)) unrecorded[owner] = unrecorded_calls(view, owner);
    if (const auto call = unrecorded[owner].find(tagged); call != unrecorded[owner].end()) {
      for (uint64_t revision = revision_at(view, dataset, call->second); revision > 0; --revision) {
        if (!has_expired(view, dataset, revision) && changes_table(*change_at(view, dataset, revision)))
          held.try_emplace(revision, holder);
      }
    }
  });
  return held;
}

}  // namespace corrow::dataset
