#include "publishing/names.h"

#include <fnmatch.h>

#include <algorithm>
#include <ranges>

#include "base/hex.h"
#include "base/rights.h"
#include "base/text.h"
#include "catalog/restore.h"
#include "friends/friend.h"
#include "load/copy.h"
#include "snapshots/authors.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "snapshots/expiry.h"
#include "snapshots/published.h"
#include "snapshots/request.h"
#include "snapshots/usage.h"
#include "writing/notes.h"
#include "writing/receipts.h"

namespace corrow::dataset {
namespace {

constexpr size_t kMostHolds = 1000;
// Of one version. Its run has as many nanoseconds, which no other run's overlap.
constexpr Nanos kMostPieces = 1 << 16;

std::string word_of(const Json& request, const char* key) {
  constexpr size_t kMostLetters = 16;
  std::string word = text_of(request, key);
  const auto allowed = [](unsigned char c) { return std::isalnum(c) || c == '_' || c == '.'; };
  if (word.size() > kMostLetters || !std::ranges::all_of(word, allowed))
    fail(Fault::kInput, "'{}' has up to {} letters, digits, '_' and '.', unlike {:.60?}", key, kMostLetters,
         word);
  return word;
}

// That an earlier try of the request got, or 0. A restore brings back its change, but not its receipt.
uint32_t number_given(const CatalogView& view, const std::string& name, uint64_t request) {
  for (uint64_t revision = latest_revision(view, name); revision > 0; --revision) {
    const auto change = change_at(view, name, revision);
    if (change->has_published() && change->published().request() == request) return change->runs(0).version();
  }
  return 0;
}

// One version, from its upload to its change. Its run is drawn at random, so that it can be stored before it
// has a number, and those who publish at once need not start again.
class NewVersion {
 public:
  NewVersion(Context& context, Snapshots& snapshots, const Caller& caller, const Json& request, bool is_copy)
      : context_(context),
        caller_(caller),
        name_(dataset_of(request)),
        receipt_(receipt_key_of(request)),
        author_(author_of(context, caller, "publish", request)),
        origin_(is_copy ? origin_of(context.catalog.view(), request) : 0),
        original_number_(is_copy ? number_of(request, "version") : 0),
        run_(is_copy ? number_of(request, "run") : static_cast<uint32_t>(random_id())) {
    if (is_copy && original_number_ == 0) fail(Fault::kInput, "a 'version' is at least 1");
    published_.set_kind(word_of(request, "kind"));
    published_.set_suffix(word_of(request, "suffix"));
    published_.set_request(request_id_of(request));
    const std::vector<std::string> holds = texts_of(request, "holds");
    if (holds.size() > kMostHolds) fail(Fault::kInput, "'holds' lists at most {} snapshots", kMostHolds);
    for (const std::string& text : holds) {
      const SnapshotName held = SnapshotName::parse(text, "holds");
      held_.emplace(held.dataset, snapshots.resolve(held.dataset, held.snapshot).id.text());
    }
    for (const auto& [dataset, id] : held_) {
      pb::Tag::Hold& hold = *published_.add_holds();
      hold.set_dataset(dataset);
      hold.set_revision(SnapshotId::parse(id).value().revision);
    }
    const std::vector<std::string> uses = texts_of(request, "uses");
    if (uses.size() > kMostHolds) fail(Fault::kInput, "'uses' lists at most {} versions", kMostHolds);
    for (const std::string& text : uses) {
      const SnapshotName used = SnapshotName::parse(text, "uses");
      check_dataset_name(used.dataset);
      published_.add_uses(std::format("{}@{}", used.dataset, leading_number<uint32_t>(used.snapshot)));
    }
    check_name(*context.tables.latest(context.catalog.view(), name_));
  }

  // Makes an event of each piece.
  void prepare(Batch& batch) {
    if (!batch.raw || !std::ranges::all_of(batch.raw->records, &std::optional<std::string_view>::has_value))
      fail(Fault::kInput, "the upload 'publish' takes the content's pieces in the column 'raw'");
    if (pieces_ + std::ssize(batch.raw->records) > kMostPieces)
      fail(Fault::kInput, "the content may have at most {} pieces", kMostPieces);
    Table& events = batch.table = Table::zeros(bare_schema(), batch.raw->records.size());
    events.columns.pop_back();
    for (size_t row = 0; row < events.rows; ++row, ++pieces_) {
      events.columns[0].values<Nanos>()[row] = run_ * kMostPieces + pieces_;
      events.columns[1].values<uint32_t>()[row] = run_;
      events.columns[2].values<uint64_t>()[row] = pieces_;
    }
  }

  Json publish(Staging& staging, const Uploaded& uploaded, ThreadPool& /*pool*/) const {
    const UploadedRun& run = uploaded.runs.front();
    pb::Version version;
    version.set_rows(run.rows);
    set_schema(version, uploaded.schema);
    *version.add_recorded() = to_record(run.events);
    version.set_fields_digest(run.fields_digest);
    version.set_raw_digest(run.raw_digest);
    version.set_raw_bytes(run.raw_bytes);
    version.set_inherits_from(0);
    staging.record(std::array{Staging::Run{run_, &version, run.segments}}, [](Transaction&) {});
    for (const std::string& dataset : std::set(std::from_range, held_ | std::views::keys))
      note_snapshots(context_, dataset);
    const AgreedTime time(context_.options);
    uint32_t number = 0;
    const auto commit = [&](Transaction& transaction) {
      const auto table = context_.tables.latest(transaction, name_);
      const bool has_receipt = is_done(transaction, receipt_);
      number = number_given(transaction.unguarded(), name_, published_.request());
      if (number != 0) return;
      if (has_receipt) fail_reused();
      check_name(*table);
      if (origin_ != 0 && table->with_unseen().find(run_) != nullptr) {  // Another job was quicker.
        number = original_number_;
        return;
      }
      if (table->find(run_) != nullptr) fail(Fault::kRetry, "another version has drawn the same run");
      if (caller_.gone()) fail(Fault::kRetry, "the upload was cancelled");
      hold(transaction);
      number = origin_ != 0 ? original_number_ : table->last_published + 1;
      const pb::Change::Run entry = run_change({staging.write(), run_}, number, run.events);
      staging.publish(transaction, {&entry, 1});
      pb::Change change = origin_ != 0 ? unseen_change(name_, *table, origin_, true) : pb::Change();
      *change.mutable_published() = published_;
      put_new_change(transaction, name_, *table, time, std::move(change), {&entry, 1});
      sign_change(transaction, name_, *table, author_);
      put_receipt(transaction, receipt_, staging.write());
    };
    with_usage(context_, [&] { context_.catalog.transact(commit); }, caller_.working);
    note_changes(context_, name_, std::nullopt, staging.persistence());
    return {{"version", number}};
  }

 private:
  void check_name(const RunTable& table) const {
    if (table.exists() && !table.is_published)
      fail(Fault::kInput, "'{}' is a dataset, so publish under another name", name_);
  }

  void hold(Transaction& transaction) const {
    for (const auto& [dataset, id] : held_) {
      write_head(transaction, dataset);
      if (has_expired(transaction.unguarded(), dataset, SnapshotId::parse(id).value().revision))
        fail_expired(dataset, id);
    }
  }

  Context& context_;
  const Caller& caller_;
  const std::string name_;
  const std::string receipt_;
  const pb::Author author_;
  // These two are 0 unless an import makes it. Then no reader sees it until the import's switch.
  const uint64_t origin_;
  const uint32_t original_number_;
  const uint32_t run_;
  pb::Published published_;
  std::set<std::pair<std::string, std::string>> held_;  // Each dataset and snapshot.
  Nanos pieces_ = 0;
};

Json describe_version(const CatalogView& view, const std::string& name, const RunTable::Entry& entry) {
  const auto change = change_at(view, name, entry.changed);
  return {{"name", name},
          {"version", entry.version},
          {"kind", change->published().kind()},
          {"user", change->author().user()},
          {"time", change->has_time() ? change->time() : change->author().time()},
          {"message", change->author().message()},
          {"bytes", view.read<pb::Version>(key::version(entry.id))->raw_bytes()}};
}

Json versions_matching(Context& context, const Caller& caller, const std::string& pattern) {
  // What one takes as JSON and as text, with the longest message.
  constexpr size_t kBytesForVersion = 4000;
  auto names = published_names(context.tables, context.catalog.view());
  std::erase_if(names,
                [&](const auto& each) { return fnmatch(pattern.c_str(), each.first.c_str(), 0) != 0; });
  size_t count = 0;
  for (const auto& table : names | std::views::values) count += table->closed.size();
  caller.make_room(count * kBytesForVersion);
  Json versions = Json::array();
  for (const std::string& name : names | std::views::keys) {
    const CatalogView view = context.catalog.view();
    const auto table = context.tables.latest(view, name);
    if (!table->is_published) continue;
    std::vector entries(std::from_range, table->closed);
    std::ranges::sort(entries, {}, &RunTable::Entry::version);
    for (const RunTable::Entry& entry : entries) {
      if (context.readers.may_read_write(view, caller, name, entry.id.write))
        versions.push_back(describe_version(view, name, entry));
    }
  }
  return versions;
}

std::string addresses_in(const Context& context, std::span<const SegmentInfo> segments) {
  std::string addresses;
  for (const SegmentInfo& segment : segments) {
    Table pieces = read_rows_in_bulk(context.reader, segment, 0, segment.rows);
    context.options.seal(pieces);
    addresses += to_hex(pieces.find(kAddress)->data);
  }
  return addresses;
}

}  // namespace

Json publish(Context& context, Loads& loads, Snapshots& snapshots, const Caller& caller, const Json& request,
             const Upload& upload, bool is_copy) {
  context.catalog.sync();
  return write_or_repeat(context, request, [&](bool is_repeat) -> Json {
    if (!is_repeat) {
      NewVersion version(context, snapshots, caller, request, is_copy);
      return loads.store(caller, request, upload, false, nullptr,
                         std::bind_front(&NewVersion::prepare, &version),
                         std::bind_front(&NewVersion::publish, &version));
    }
    while (upload()) caller.working();
    const uint32_t number = number_given(context.catalog.view(), dataset_of(request), request_id_of(request));
    if (number == 0) fail_reused();
    note_changes(context, dataset_of(request));
    return {{"version", number}};
  });
}

Json list_published(Context& context, const Caller& caller, const Json& request) {
  context.catalog.sync();
  require_recovered(context.catalog.view());
  if (has(request, "pattern"))
    return {{"versions", versions_matching(context, caller, text_of(request, "pattern"))}};
  const std::string name = dataset_of(request);
  const auto wanted = has(request, "version") ? std::optional(number_of(request, "version")) : std::nullopt;
  Json answer;
  std::vector<SegmentInfo> segments;
  {
    const CatalogView view = context.catalog.view();
    const auto table = context.tables.latest(view, name);
    const auto is_open = [&](const RunTable::Entry& each) {
      return context.readers.may_read_write(view, caller, name, each.id.write);
    };
    // Otherwise an error would tell which versions there are.
    if (!context.readers.may_read(view, caller, name) &&
        !(table->is_published && std::ranges::any_of(table->closed, is_open)))
      fail_as_hidden(caller, name);
    const RunTable::Entry& entry = published_version(name, *table, wanted);
    if (!is_open(entry)) fail_as_hidden(caller, name);
    answer = describe_version(view, name, entry);
    answer["suffix"] = change_at(view, name, entry.changed)->published().suffix();
    answer["id"] = version_text(entry.id.write);
    Json& holds = answer["holds"] = Json::array();
    for (const pb::Tag::Hold& hold : change_at(view, name, entry.changed)->published().holds())
      holds.push_back(hold.dataset());
    answer["uses"] = std::vector(std::from_range, change_at(view, name, entry.changed)->published().uses());
    segments = segments_of(view, entry.id);
  }
  if (flag_of(request, "addresses")) answer["addresses"] = addresses_in(context, segments);
  return answer;
}

}  // namespace corrow::dataset
