#include "dataset/import_versions.h"

#include <algorithm>
#include <ranges>

#include "base/time_set.h"
#include "friends/column_types.h"
#include "friends/friend.h"
#include "load/copy.h"
#include "snapshots/authors.h"
#include "snapshots/request.h"
#include "snapshots/usage.h"
#include "snapshots/write_limits.h"
#include "writing/notes.h"
#include "writing/receipts.h"

namespace corrow::dataset {
namespace {

constexpr uint32_t kHighestVersion = 1'000'000'000;  // Leaves numbers for those that follow.

// One upload, which has at most one version of each run.
class ImportedVersions {
 public:
  ImportedVersions(Context& context, Snapshots& snapshots, const Caller& caller, const Json& request)
      : context_(context),
        caller_(caller),
        dataset_(dataset_of(request)),
        receipt_(receipt_key_of(request)),
        author_(author_of(context, caller, "import", request)),
        origin_(origin_of(context.catalog.view(), request)) {
    if (has(request, "of")) {
      const SnapshotName name = SnapshotName::parse(request["of"], "of");
      of_.emplace(name.dataset, snapshots.resolve(name.dataset, name.snapshot));
      if (name.dataset == dataset_) fail(Fault::kInput, "of: '{}' can't be its own friend", dataset_);
      refuse_friend(context.catalog.view(), *of_->second.table);
    }
    for (const Json& said : request.at("versions").get_ref<const Json::array_t&>()) {
      const uint32_t run = number_of(said, "run");
      if (!copies_.emplace(run, described(said)).second)
        fail(Fault::kInput, "'versions' has run {} twice", run);
    }
    if (copies_.empty()) fail(Fault::kInput, "'versions' is empty");
  }

  bool is_friend() const { return of_.has_value(); }
  bool has_rows() const { return is_friend() || copies_.begin()->second.rows > 0; }

  Replaced parents() const {
    const auto inherits = [](const Copy& copy) { return copy.version.inherits_from() != 0; };
    return {.history = [this](uint32_t run) { return parent_of(context_.catalog.view(), run); },
            .alike = [](VersionId id) { return std::set{id.write}; },
            .rule = {.key = {"event"}, .step = caller_.working},
            .trusts_numbers = true,
            .always_inherits = std::ranges::any_of(copies_ | std::views::values, inherits)};
  }

  Json publish(Staging& staging, const Uploaded& uploaded, ThreadPool& /*pool*/) {
    if (uploaded.runs.size() != copies_.size()) fail_other_rows();
    std::vector<Staging::Run> runs;
    for (const UploadedRun& run : uploaded.runs) {
      const auto found = copies_.find(run.number);
      if (found == copies_.end() || found->second.rows != run.rows) fail_other_rows();
      Copy& copy = found->second;
      copy.version.set_rows(run.rows);
      set_schema(copy.version, uploaded.schema);
      copy.version.set_fields_digest(run.fields_digest);
      is_friend() ? add_values(copy, run, staging.write()) : add_events(copy, run);
      runs.push_back({run.number, &copy.version, run.segments});
    }
    staging.record(runs, [](Transaction&) {});
    return commit(staging.write(), std::bind_front(&Staging::publish, &staging));
  }

  // For a run that was live, and has recorded time but no event.
  Json publish_without_rows() const {
    const auto& [run, copy] = *copies_.begin();
    if (copies_.size() > 1) fail(Fault::kInput, "a version without rows has an upload of its own");
    const VersionId id{random_id(), run};
    return commit(id.write,
                  [&](Transaction& transaction, auto) { transaction.put(key::version(id), copy.version); });
  }

 private:
  struct Copy {
    uint32_t number = 0;
    uint64_t rows = 0;
    pb::Version version;
    Interval span;
  };

  Copy described(const Json& said) const {
    Copy copy{number_of(said, "version"), said.at("rows").get<uint64_t>()};
    copy.version.set_original(text_of(said, "id"));
    if (copy.number == 0 || copy.number > kHighestVersion || copy.version.original().size() > kMaxNameBytes)
      fail(Fault::kInput, "a 'version' is from 1 to {}, and its 'id' has at most {} bytes", kHighestVersion,
           kMaxNameBytes);
    copy.version.set_inherits_from(is_friend() ? 0 : version_in(said, "parent"));
    if (is_friend()) {
      copy.version.mutable_addition()->set_of_write(version_in(said, "added_to"));
      return copy;
    }
    const std::vector<Interval> recorded = united(live_intervals_of(said).value_or(std::vector<Interval>()));
    if (recorded.empty()) fail(Fault::kInput, "a version of events needs its 'live'");
    for (const Interval& on : recorded) *copy.version.add_recorded() = to_record(on);
    copy.span = {recorded.front().start, recorded.back().end};
    if (has(said, "span")) {
      const auto [start, end] = said["span"].get<std::pair<Nanos, Nanos>>();
      copy.span = {std::min(start, copy.span.start), std::max(end, copy.span.end)};
    }
    copy.version.mutable_numbering()->set_is_final(true);  // Only the origin compares versions.
    copy.version.set_declared(flag_of(said, "declared"));
    copy.version.set_carried_over(copy.version.declared() && !flag_of(said, "vouched"));
    return copy;
  }

  [[noreturn]] static void fail_other_rows() {
    fail(Fault::kInput, "the upload does not have the runs and 'rows' of its 'versions'");
  }

  // The version whose records the run's copy takes, if any. Its records may be freed once it has expired.
  std::vector<pb::Change::Run> parent_of(const CatalogView& view, uint32_t run) const {
    const auto found = copies_.find(run);
    if (found == copies_.end()) fail_other_rows();
    const VersionId id{found->second.version.inherits_from(), run};
    if (id.write == 0) return {};
    const auto parent = context_.histories.find_kept(view, dataset_, id);
    if (!parent)
      fail(Fault::kConflict, "a version of run {} has expired during the import; run it again", run);
    return {*parent};
  }

  static void add_events(Copy& copy, const UploadedRun& run) {
    copy.span = {std::min(copy.span.start, run.events.start), std::max(copy.span.end, run.events.end)};
    copy.version.set_raw_digest(run.raw_digest);
    copy.version.set_raw_bytes(run.raw_bytes);
    copy.version.set_adds_records(!run.inherited || run.inherited->unknown_events > 0);
  }

  void add_values(Copy& copy, const UploadedRun& run, uint64_t write) {
    const auto& [of_dataset, of] = *of_;
    pb::Version::Addition& addition = *copy.version.mutable_addition();
    addition.set_of_dataset(of_dataset);
    addition.set_of_snapshot(of.id.text());
    addition.set_events(run.rows);
    if (addition.of_write() == 0) addition.set_of_write(write);  // It holds for no version.
    if (const RunTable::Entry* events = of.table->find(run.number)) copy.span = events->span;
    copy.version.set_numbered_by(addition.of_write());
    const Part part(write, copy.version, run.segments);
    for (const Field& column : part.columns) {
      const AddedType type = find_type({&part, 1}, column.name, ~uint32_t{0}, reads_.cache, caller_.working);
      pb::Version::Field& field = *addition.add_columns();
      field.set_name(column.name);
      field.set_type(std::to_underlying(type.common));
      field.set_traits(type.traits);
    }
  }

  // `keep` makes the versions' records last.
  Json commit(uint64_t write,
              const std::function<void(Transaction&, std::span<const pb::Change::Run>)>& keep) const {
    std::vector<pb::Change::Run> entries;
    for (const auto& [run, copy] : copies_)
      entries.push_back(run_change({write, run}, copy.number, copy.span));
    const AgreedTime time(context_.options);
    uint64_t saved = 0;
    const auto body = [&](Transaction& transaction) {
      if (!is_done(transaction, receipt_)) {
        const auto table = context_.tables.latest(transaction, dataset_);
        for (const uint32_t run : copies_ | std::views::keys) parent_of(transaction.unguarded(), run);
        pb::Change change = unseen_change(dataset_, *table, origin_, /*is_published=*/false);
        *change.mutable_author() = author_;
        keep(transaction, entries);
        put_new_change(transaction, dataset_, *table, time, std::move(change), entries);
        put_receipt(transaction, receipt_, write);
      }
      saved = transaction.get<pb::Receipt>(receipt_)->write();
    };
    with_usage(context_, [&] { context_.catalog.transact(body); }, caller_.working);
    note_changes(context_, dataset_);
    return {{"id", version_text(saved)}};
  }

  Context& context_;
  const Caller& caller_;
  const std::string dataset_;
  const std::string receipt_;
  const pb::Author author_;
  const uint64_t origin_;
  std::optional<std::pair<std::string, Snapshot>> of_;  // A friend's dataset, and a snapshot of that.
  std::map<uint32_t, Copy> copies_;                     // By run.
  OwnCache reads_{context_};
};

}  // namespace

Json import_versions(Context& context, Loads& loads, Snapshots& snapshots, const Caller& caller,
                     const Json& request, const Upload& upload) {
  context.catalog.sync();
  ImportedVersions versions(context, snapshots, caller, request);
  if (!versions.has_rows()) {
    if (upload()) fail(Fault::kInput, "a version with 0 'rows' takes none");
    return versions.publish_without_rows();
  }
  const auto prepare = [&](Batch& batch) {
    if (versions.is_friend() && batch.raw) fail(Fault::kInput, "a friend has no raw records");
    if (versions.is_friend()) shape_for_load(batch.table);
  };
  return loads.store(caller, request, upload, /*is_repeat=*/false,
                     versions.is_friend() ? encode_bare_segment : nullptr, prepare,
                     std::bind_front(&ImportedVersions::publish, &versions), versions.parents());
}

}  // namespace corrow::dataset
