#include "snapshots/tags.h"

#include <algorithm>
#include <ranges>

#include "snapshots/expiry.h"
#include "snapshots/numberings.h"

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

// Release 0.7.0 kept no record of a call that changed no value. So a friend's snapshot that it made may have
// been added to any snapshot of that time.
bool is_friend_from_070(const CatalogView& view, const std::string& dataset, uint64_t revision,
                        const std::string& of) {
  const auto change = view.read<pb::Change>(key::change(dataset, revision));
  if (!change || change->time_is_agreed()) return false;
  return std::ranges::any_of(replay(view, dataset, {}, revision).closed, [&](const RunTable::Entry& entry) {
    const auto version = version_of(view, entry.id);
    return version->addition().of_dataset() == of && version->addition().of_write() == 0;
  });
}

// The last snapshot that may be from before release 0.8.0, or 0.
uint64_t last_before_080(const CatalogView& view, const std::string& dataset) {
  for (uint64_t step = latest_revision(view, dataset); step > 0; --step) {
    if (const auto change = change_at(view, dataset, step);
        changes_table(*change) && !change->time_is_agreed())
      return step;
  }
  return 0;
}

// The dataset that it was a friend of at that revision, or "".
std::string of_dataset_at(const CatalogView& view, const std::string& dataset, uint64_t revision) {
  const auto change = view.read<pb::Change>(key::change(dataset, revision));
  if (!change || change->runs().empty()) return "";
  const auto version = view.read<pb::Version>(key::version({change->runs(0).write(), change->runs(0).run()}));
  return version ? version->addition().of_dataset() : "";
}

struct SavedTag {
  std::string owner;
  std::string name;
  uint64_t revision = 0;
  std::string of;  // Empty unless it is a friend's.
  std::shared_ptr<const pb::Tag> record;
};

std::vector<SavedTag> saved_tags(const CatalogView& view) {
  std::vector<SavedTag> tags;
  view.scan<pb::Tag>(key::kTags, [&](const std::string& key, const auto& tag) {
    const size_t slash = key.find('/', key::kTags.size());
    const std::string owner = key.substr(key::kTags.size(), slash - key::kTags.size());
    const uint64_t revision = SnapshotId::parse(tag->snapshot()).value().revision;
    tags.emplace_back(owner, key.substr(slash + 1), revision, of_dataset_at(view, owner, revision), tag);
  });
  return tags;
}

// What friends' tags hold for the calls that changed no value. A tag's own record may lack that, if it comes
// from a backup or from release 0.7.0.
class Repeats {
 public:
  explicit Repeats(const CatalogView& view) : view_(view) {}

  // Whether one that may count for the tag was made to such a revision.
  bool any_made_to(const SavedTag& tag, const std::function<bool(uint64_t)>& is_it) {
    const auto [known, is_new] = steps_.try_emplace(tag.owner);
    for (uint64_t step = 1; is_new && step <= latest_revision(view_, tag.owner); ++step) {
      const auto change = change_at(view_, tag.owner, step);
      known->second.emplace_back(step, changes_table(*change), change->repeat().of_revision());
    }
    for (const auto& [step, is_snapshot, of_revision] : known->second) {
      if (step > tag.revision && is_snapshot) break;
      if (of_revision != 0 && is_it(of_revision)) return true;
    }
    return false;
  }

 private:
  struct Step {
    uint64_t revision;
    bool is_snapshot;
    uint64_t of_revision;
  };

  const CatalogView& view_;
  std::map<std::string, std::vector<Step>> steps_;  // By dataset.
};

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
  RunHistories histories;
  for (const RunTable::Entry& entry : table.closed) {
    const uint32_t run = entry.id.run;
    const RunTable::Entry* events = last.is_live(run) ? &*last.live : last.find(run);
    if (held.contains(run)) continue;
    const auto own = version_of(view, entry.id);
    const uint64_t added_to =
        own->addition().of_write() != 0 ? own->addition().of_write() : own->numbered_by();
    if (events != nullptr && Numberings(histories, view, of, run).agree(added_to, events->id.write)) continue;
    fail(Fault::kInput,
         "the snapshots of '{}' that the columns of run {} were added to have expired, so no tag can hold "
         "its events: add them to one that has not, or delete the run from '{}', and tag then",
         of, run, dataset);
  }
}

void put_tag(Transaction& transaction, const pb::Note::NamedTag& named, const RunTable& table) {
  const CatalogView& view = transaction.unguarded();
  const std::string& dataset = named.dataset();
  const std::string key = key::tags(dataset) + named.name();
  const auto saved = transaction.get<pb::Tag>(key);
  pb::Tag tag = saved ? *saved : pb::Tag();
  tag.set_snapshot(named.snapshot());
  *tag.mutable_author() = named.author();
  tag.set_follows(named.follows());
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
  transaction.put(key, std::move(tag));
}

void extend_hold(Transaction& transaction, const pb::Note::NamedTag& named) {
  const std::string key = key::tags(named.dataset()) + named.name();
  const auto saved = transaction.get<pb::Tag>(key);
  if (!saved || saved->snapshot() != named.snapshot() || saved->holds_until() >= named.holds_until()) return;
  pb::Tag tag = *saved;
  tag.set_holds_until(named.holds_until());
  transaction.put(key, std::move(tag));
}

std::map<uint64_t, std::string> held_revisions(const CatalogView& view, const std::string& dataset,
                                               const std::set<std::string>& without_own_tags,
                                               const std::function<bool(const std::string&)>& shown) {
  std::map<uint64_t, std::string> held;
  Repeats repeats(view);
  const auto is_loose = [&](uint64_t revision) {
    return !held.contains(revision) && revision <= latest_revision(view, dataset) &&
           !has_expired(view, dataset, revision);
  };
  for (const SavedTag& tag : saved_tags(view)) {
    if (tag.owner == dataset) {
      if (!without_own_tags.contains(tag.name)) held[tag.revision] = std::format("the tag '{}'", tag.name);
      continue;
    }
    const std::string holder = shown(tag.owner)
                                   ? std::format("the tag '{}' of its friend '{}'", tag.name, tag.owner)
                                   : "a tag of a friend that is restricted";
    for (const pb::Tag::Hold& hold : tag.record->holds())
      if (hold.dataset() == dataset) held.try_emplace(hold.revision(), holder);
    if (tag.of == dataset && repeats.any_made_to(tag, is_loose)) {
      for (const Call& call : calls_in(view, tag.owner, replay(view, tag.owner, {}, tag.revision)))
        if (is_loose(call.of_revision)) held[call.of_revision] = holder;
    }
    uint64_t until = tag.of == dataset ? tag.record->holds_until() : 0;
    if (is_friend_from_070(view, tag.owner, tag.revision, dataset))
      until = std::max(until, last_before_080(view, dataset));
    for (uint64_t revision = until; revision > 0; --revision)
      if (is_loose(revision) && changes_table(*change_at(view, dataset, revision))) held[revision] = holder;
  }
  return held;
}

}  // namespace corrow::dataset
