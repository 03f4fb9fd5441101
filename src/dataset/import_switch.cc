#include "dataset/import_switch.h"

#include <algorithm>
#include <ranges>

#include "dataset/copies.h"
#include "load/copy.h"
#include "snapshots/expiry.h"
#include "snapshots/request.h"
#include "snapshots/snapshots.h"
#include "snapshots/tags.h"
#include "snapshots/write_limits.h"
#include "writing/receipts.h"

namespace corrow::dataset {
namespace {

// Together they are well within what the catalog takes in one commit.
constexpr size_t kRunsInChange = kMaxRunsInLoad;
constexpr size_t kTagsInChange = Kv::kMaxOperations / 4;

using Entries = std::vector<pb::Change::Run>;

const Json::array_t& list_in(const Json& request, const char* key) {
  static const Json::array_t kNone;
  return has(request, key) ? request[key].get_ref<const Json::array_t&>() : kNone;
}

VersionId id_in(const Json& entry) { return {version_in(entry, "id"), number_of(entry, "run")}; }

// Brings the table of all changes to the request's "runs".
class Arrangement {
 public:
  Arrangement(Context& context, const pb::Author& author, const Json& request)
      : context_(context),
        request_(request),
        author_(author),
        dataset_(dataset_of(request)),
        origin_(origin_of(context.catalog.view(), request)),
        is_published_(flag_of(request, "published")),
        time_(context.options) {
    for (const Json& entry : list_in(request, "runs")) {
      if (const VersionId id = id_in(entry); !wanted_.emplace(id.run, id).second)
        fail(Fault::kInput, "'runs' has run {} twice", id.run);
    }
  }

  // Throws kConflict if readers' runs, or an import's tags, are no longer what the client has judged.
  pb::Change begin(const RunTable& table) const {
    if (std::max(table.shown_revision, table.last_switch) > dataset_revision_of(request_).value_or(0))
      fail(Fault::kConflict, "'{}' was changed during the import; run it again", dataset_);
    pb::Change change = unseen_change(dataset_, table, origin_, is_published_);
    *change.mutable_author() = author_;
    change.mutable_removal();  // Its versions are no load's to publish, and its runs may leave.
    return change;
  }

  // Calls `finish` in the transaction that may put the last entries. Earlier ones get unseen changes.
  void commit(
      const std::function<void(Transaction&, const RunTable&, pb::Change, const Entries&)>& finish) const {
    for (bool is_last = false; !is_last;) {
      context_.catalog.transact([&](Transaction& transaction) {
        const auto table = context_.tables.latest(transaction, dataset_);
        pb::Change change = begin(*table);
        const Entries entries = differences(transaction.unguarded(), table->with_unseen(), change);
        is_last = entries.size() <= kRunsInChange;
        if (is_last) return finish(transaction, *table, std::move(change), entries);
        put(transaction, *table, std::move(change), std::span(entries).first(kRunsInChange));
      });
    }
  }

  // Each run of "lines" begins its history again with those versions, as after a deletion.
  void restart_lines() const {
    for (const auto some : list_in(request_, "lines") | std::views::chunk(kRunsInChange / 4)) {
      context_.catalog.transact([&](Transaction& transaction) {
        const auto table = context_.tables.latest(transaction, dataset_);
        Entries entries;
        for (const Json& line : some) {
          const uint32_t run = number_of(line, "run");
          if (const RunTable::Entry* now = table->with_unseen().find(run))
            entries.push_back(run_change(now->id, 0, std::nullopt));
          for (const Json& id : list_in(line, "ids"))
            entries.push_back(kept(transaction.unguarded(), id_in({{"run", run}, {"id", id}})));
        }
        if (!entries.empty()) put(transaction, *table, begin(*table), entries);
      });
    }
  }

  // Notes what "numberings" say of the origin's versions.
  void add_findings() const {
    for (const auto some : list_in(request_, "numberings") | std::views::chunk(kRunsInChange / 10)) {
      context_.catalog.transact([&](Transaction& transaction) {
        const auto table = context_.tables.latest(transaction, dataset_);
        pb::Change change = begin(*table);
        change.mutable_imported()->set_makes_snapshot(true);
        for (const Json& said : some) {
          pb::Finding& finding = *change.add_findings();
          finding.set_run(number_of(said, "run"));
          if (has(said, "renumbered")) finding.set_renumbered_elsewhere(flag_of(said, "renumbered"));
          for (const Json& id : list_in(said, "alike"))
            finding.add_alike(version_in({{"alike", id}}, "alike"));
        }
        put(transaction, *table, std::move(change), {});
      });
    }
  }

  void put(Transaction& transaction, const RunTable& table, pb::Change change,
           std::span<const pb::Change::Run> entries) const {
    put_new_change(transaction, dataset_, table, time_, std::move(change), entries);
  }

 private:
  // A published version has just the one change that made it.
  pb::Change::Run kept(const CatalogView& view, VersionId id) const {
    const auto entry = is_published_ ? std::nullopt : context_.histories.find_kept(view, dataset_, id);
    if (!entry)
      fail(Fault::kConflict, "a version of run {} has gone during the import; run it again", id.run);
    return *entry;
  }

  // Also gives `change` the watermark. Throws kInput unless the wanted versions make a snapshot.
  Entries differences(const CatalogView& view, const RunTable& table, pb::Change& change) const {
    Entries entries;
    std::vector<Interval> spans;
    std::set<std::string> kinds;  // The datasets that they add columns to, and "" for events.
    for (const auto& [run, id] : wanted_) {
      const RunTable::Entry* saved = table.find(run);
      const bool stays = saved != nullptr && saved->id == id;
      spans.push_back(stays ? saved->span : from_record(entries.emplace_back(kept(view, id)).span()));
      kinds.insert(view.read<pb::Version>(key::version(id))->addition().of_dataset());
    }
    for (const RunTable::Entry& saved : table.closed)
      if (!wanted_.contains(saved.id.run)) entries.push_back(run_change(saved.id, 0, std::nullopt));
    if (kinds.size() > 1)
      fail(Fault::kInput, "a dataset holds only events, or only one dataset's added columns");
    std::ranges::sort(spans);
    const auto overlap = [](Interval one, Interval next) { return one.end > next.start; };
    // A friend's runs lie wherever those of its `of` do.
    if (kinds.contains("") && std::ranges::adjacent_find(spans, overlap) != spans.end())
      fail(Fault::kInput, "the 'runs' overlap in time");
    change.set_watermark(optional_time_of(request_, "watermark").value_or(kNoWatermark));
    for (const Interval& span : spans) change.set_watermark(std::max(change.watermark(), span.end));
    return entries;
  }

  Context& context_;
  const Json& request_;
  const pb::Author& author_;
  const std::string dataset_;
  const uint64_t origin_;
  const bool is_published_;
  const AgreedTime time_;
  std::map<uint32_t, VersionId> wanted_;  // By run.
};

// The last step of an import.
class Switch {
 public:
  Switch(Context& context, const pb::Author& author, const Json& request)
      : context_(context),
        request_(request),
        author_(author),
        dataset_(dataset_of(request)),
        sequence_(request.at("sequence").get<std::vector<int64_t>>()),
        key_(texts_of(request, "key")) {
    if (sequence_.size() != kSequenceLength) fail(Fault::kInput, "'sequence' must be that of an export");
    if (key_.size() > kMaxColumns ||
        std::ranges::any_of(key_, [](const std::string& name) { return name.size() > kMaxNameBytes; }))
      fail(Fault::kInput, "'key' must list columns");
    for (const Json& tag : list_in(request, "tags")) {
      check_tag_name(text_of(tag, "name"));
      tags_[text_of(tag, "name")] = &tag;
    }
  }

  struct TagChanges {
    std::vector<std::string> made;  // Or moved.
    std::vector<std::string> untagged;
    std::vector<std::string> removed_here;  // So they can't come back.
  };

  // Throws unless the export may take the place of what the dataset has.
  TagChanges judge(const CatalogView& view, const RunTable& table, uint64_t origin) const {
    const CopyState copy = copy_state(view, dataset_, table);
    require_origin(dataset_, copy.origin, origin);
    for (const std::string& name : texts_of(request_, "hidden")) {
      if (!context_.readers.may_read(view, Caller(), name)) continue;
      fail(Fault::kDenied,
           "the export is restricted, or made from what is, and '{0}' is open here. Import that again, or "
           "first say who may read it: `corrow restrict {0} --readers USERS`",
           name);
    }
    TagChanges changes;
    for (const auto& [name, said] : tags_) {
      const auto saved = view.read<pb::Tag>(key::tags(dataset_) + name);
      if (saved && original_of(*saved, origin) != text_of(*said, "original"))
        fail(Fault::kConflict, "'{}' has its own tag '{}', and a tag never moves: import under another name",
             dataset_, name);
      if (view.find(key::untagged(dataset_, name)) != nullptr) {
        changes.removed_here.push_back(name);
      } else if (!saved || saved->snapshot() != said->value("snapshot", "")) {
        changes.made.push_back(name);
      }
    }
    const std::string prefix = key::tags(dataset_);
    view.scan<pb::Tag>(prefix, [&](const std::string& key, const auto& tag) {
      if (!tags_.contains(key.substr(prefix.size())) && !original_of(*tag, origin).empty())
        changes.untagged.push_back(key.substr(prefix.size()));
    });
    // A new tag did not raise the sequence of release 0.9.0's exports, but its removal did.
    const auto is_users = [](const std::string& name) { return !name.starts_with("cited-"); };
    const bool lacks_a_tag = sequence_[0] == 0 && !copy.sequence.empty() &&
                             sequence_[1] == copy.sequence[1] &&
                             std::ranges::any_of(changes.untagged, is_users);
    if (sequence_ < copy.sequence || lacks_a_tag ||
        (copy.sequence.empty() && has_had_later(view, table, origin)))
      fail(Fault::kConflict, "this is an older export than '{}' has had", dataset_);
    return changes;
  }

  // Makes `change` the switch. Returns how many tags it leaves to a further one, or nullopt if it would
  // change nothing.
  std::optional<size_t> complete(Transaction& transaction, const RunTable& table, const Entries& entries,
                                 pb::Change& change) const {
    const CatalogView& view = transaction.unguarded();
    pb::Imported& imported = *change.mutable_imported();
    const TagChanges tags = judge(view, table, imported.origin());
    imported.set_is_unseen(false);
    imported.set_makes_snapshot(!entries.empty() || table.staged || !table.exists() ||
                                (!imported.is_published() && change.watermark() != table.watermark));
    imported.mutable_sequence()->Assign(sequence_.begin(), sequence_.end());
    change.mutable_key()->mutable_columns()->Assign(key_.begin(), key_.end());
    // Nothing reads a name's earlier snapshots, so its unpublished versions are freed.
    if (imported.is_published() ? !entries.empty() : table.is_published)
      change.mutable_removal()->mutable_expiry()->set_before(
          (imported.is_published() ? table.revision : table.shown_revision) + 1);
    for (const Json& cited : list_in(request_, "cited"))
      (*imported.mutable_cited())[text_of(cited, "original")] = snapshot_in(view, cited).text();
    for (const std::string& name : tags.made | std::views::take(kTagsInChange))
      (*imported.mutable_tags())[name] = made_tag(transaction, table, name);
    for (const std::string& name : tags.untagged | std::views::take(kTagsInChange - imported.tags_size()))
      imported.add_untagged(name);

    const pb::Imported& last = last_import(view, dataset_, table);
    const size_t all = tags.made.size() + tags.untagged.size();
    if (all == 0 && !imported.makes_snapshot() && key_ == table.key &&
        std::ranges::equal(sequence_, last.sequence()) && cited_in(imported) == cited_in(last))
      return std::nullopt;
    return all - std::min(all, kTagsInChange);
  }

 private:
  static std::map<std::string, std::string> cited_in(const pb::Imported& imported) {
    return {imported.cited().begin(), imported.cited().end()};
  }

  // A name that has lost its last version is no copy any more. But what was unpublished must stay so.
  bool has_had_later(const CatalogView& view, const RunTable& table, uint64_t origin) const {
    return std::ranges::any_of(std::views::iota(uint64_t{1}, table.revision + 1), [&](uint64_t revision) {
      const pb::Imported& had = view.get<pb::Change>(key::change(dataset_, revision))->imported();
      return flag_of(request_, "published") && had.origin() == origin &&
             std::ranges::lexicographical_compare(sequence_, had.sequence());
    });
  }

  // A change of the dataset can't commit beside an expiry that it has not seen.
  SnapshotId snapshot_in(const CatalogView& view, const Json& entry) const {
    const auto id = SnapshotId::parse(text_of(entry, "snapshot"));
    if (!SnapshotId::parse(text_of(entry, "original")))
      fail(Fault::kInput, "'original' must be a snapshot's id");
    if (!id || !came_from_history(view, dataset_, *id) || has_expired(view, dataset_, id->revision))
      fail(Fault::kConflict, "a snapshot of '{}' has gone during the import; run it again", dataset_);
    return *id;
  }

  pb::Tag made_tag(Transaction& transaction, const RunTable& table, const std::string& name) const {
    const CatalogView& view = transaction.unguarded();
    const SnapshotId id = snapshot_in(view, *tags_.at(name));
    pb::Tag tag;
    tag.set_snapshot(id.text());
    *tag.mutable_author() = author_;
    tag.set_follows(table.revision + 1);
    transaction.erase(key::tags(dataset_) + name);
    // Only a friend's tag goes by its table, for what it holds.
    put_tag(transaction, named_tag(dataset_, name, tag),
            flag_of(request_, "friend") ? replay(view, dataset_, {}, id.revision) : RunTable());
    tag = *transaction.get<pb::Tag>(key::tags(dataset_) + name);
    tag.set_original(text_of(*tags_.at(name), "original"));
    return tag;
  }

  Context& context_;
  const Json& request_;
  const pb::Author& author_;
  const std::string dataset_;
  const std::vector<int64_t> sequence_;
  const std::vector<std::string> key_;
  std::map<std::string, const Json*> tags_;  // By name.
};

}  // namespace

Json import_snapshot(Context& context, const pb::Author& author, const Json& request) {
  context.catalog.sync();
  const Arrangement arrangement(context, author, request);
  Json answer;
  arrangement.commit(
      [&](Transaction& transaction, const RunTable& table, pb::Change change, const Entries& entries) {
        change.mutable_imported()->set_makes_snapshot(true);
        RunTable made{.watermark = change.watermark(), .shown_revision = table.revision + 1};
        arrangement.put(transaction, table, std::move(change), entries);
        made.shown_secret =
            transaction.get<pb::Change>(key::change(dataset_of(request), made.shown_revision))->secret();
        answer = {{"snapshot", snapshot_with(nullptr, made).text()}};
      });
  return answer;
}

Json switch_import(Context& context, const pb::Author& author, const Json& request) {
  context.catalog.sync();
  const Switch last_step(context, author, request);
  {
    const CatalogView view = context.catalog.view();
    const auto table = context.tables.latest(view, dataset_of(request));
    const Switch::TagChanges tags = last_step.judge(view, *table, origin_of(view, request));
    if (flag_of(request, "dry_run")) return {{"removed_tags", tags.removed_here}};
  }
  Json own = request;
  const Arrangement arrangement(context, author, own);
  arrangement.add_findings();
  arrangement.restart_lines();
  for (std::optional<size_t> tags_left = 1; tags_left.value_or(0) > 0;) {
    uint64_t revision = 0;
    arrangement.commit(
        [&](Transaction& transaction, const RunTable& table, pb::Change change, const Entries& entries) {
          tags_left = last_step.complete(transaction, table, entries, change);
          if (tags_left) arrangement.put(transaction, table, std::move(change), entries);
          revision = table.revision + 1;
        });
    own["dataset_revision"] = revision;
  }
  return Json::object();
}

}  // namespace corrow::dataset
