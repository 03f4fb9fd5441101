#include "live/live_run.h"

#include <algorithm>

#include "live/compaction.h"
#include "snapshots/request.h"
#include "snapshots/snapshots.h"
#include "writing/notes.h"
#include "writing/receipts.h"

namespace corrow::dataset {
namespace {

constexpr int kRememberedWriters = 64;

[[noreturn]] void fail_fenced(const LiveWriter& who) {
  fail(Fault::kConflict, "another writer has opened run {} since this one did, so this one is fenced",
       who.run);
}

VersionId begin_run(Transaction& transaction, const RunTable& table, const LiveWriter& who,
                    const AgreedTime& time) {
  refuse_friend(transaction.unguarded(), table);
  if (table.find(who.run) != nullptr) {
    fail(Fault::kConflict, "run {} is already saved and closed; use reprocess to change it", who.run);
  }
  if (table.live) {
    fail(Fault::kConflict, "run {} is still live; open and close it before opening run {}",
         table.live->id.run, who.run);
  }
  const VersionId id{random_id(), who.run};
  pb::Version version;
  version.set_declared(true);
  version.mutable_live()->set_writer(who.writer);
  transaction.put(key::version(id), std::move(version));
  put_change(transaction, who.dataset, table, time, std::vector{run_change(id, 1, std::nullopt)});
  return id;
}

std::string receipt_key(std::string_view deed, const LiveWriter& who) {
  return key::receipt(who.dataset, hash_bytes(std::format("{} {}", deed, who.run), who.writer));
}

// The old writers are remembered, since those that 0.5.0 let in have no receipt.
void take_over(Transaction& transaction, VersionId id, pb::Version version, const LiveWriter& who) {
  pb::Version::Live& live = *version.mutable_live();
  if (std::ranges::contains(live.fenced(), who.writer)) fail_fenced(who);
  if (live.fenced_size() == kRememberedWriters) {
    live.mutable_fenced()->erase(live.fenced().begin());
    live.set_forgotten(live.forgotten() + 1);
  }
  if (live.has_span()) {
    LiveWriter old = who;
    old.writer = live.writer();
    pb::Receipt opening;
    opening.set_write(id.write);
    opening.set_fenced_at(live.span().end());
    transaction.put(receipt_key("open", old), std::move(opening));
  }
  live.add_fenced(live.writer());
  live.set_writer(who.writer);
  live.set_resumed(live.has_span());
  transaction.put(key::version(id), std::move(version));
}

// Without this note, a recovery would bring back batches that the fenced writers had stored in vain.
void note_fences(Context& context, const LiveWriter& who) {
  VersionId id;
  std::string receipt;
  {
    const CatalogView view = context.catalog.view();
    const auto table = context.tables.latest(view, who.dataset);
    if (!table->is_live(who.run)) return;
    id = table->live->id;
    receipt = key::receipt(who.dataset, hash_bytes(std::format("take over {}", id.write), who.writer));
    if (version_of(view, id)->live().fenced().empty() || view.find(receipt) != nullptr) return;
  }
  note_run(context, who.dataset, id,
           [&](Transaction& transaction) { put_receipt(transaction, receipt, id.write); });
}

// Makes `who` the writer, unless another has been let in since the catalog's revision `ordered`. The run's
// own record can't tell that: every batch changes it, and it goes with a run that had none.
void let_in(Transaction& transaction, const RunTable& table, const LiveWriter& who, Kv::Revision ordered,
            const AgreedTime& time) {
  const std::string last_opening = key::receipt(who.dataset, hash_bytes("last opening", 1));
  if (const Record* last = transaction.unguarded().find(last_opening); last && last->changed() > ordered)
    fail(Fault::kRetry, "another writer has opened a run since this 'revision'; ask for a fresh one");
  if (table.is_live(who.run))
    take_over(transaction, table.live->id, *version_of(transaction.unguarded(), table.live->id), who);
  const VersionId id = table.is_live(who.run) ? table.live->id : begin_run(transaction, table, who, time);
  put_receipt(transaction, receipt_key("open", who), id.write);
  put_receipt(transaction, last_opening, id.write);
}

// The revision at which this writer closed its run, if it did.
std::optional<uint64_t> closed_at(const CatalogView& view, const LiveWriter& who) {
  return first_change(view, who.dataset, 0, [&](const pb::Change::Run& change) {
    if (change.run() != who.run || (!change.has_span() && change.version() != 0)) return false;
    const auto version = view.read<pb::Version>(key::version({change.write(), who.run}));
    return version && version->has_live() && version->live().writer() == who.writer;
  });
}

Json answer_to(Context& context, const LiveWriter& who, std::string_view deed) {
  const CatalogView view = context.catalog.view();
  return written(view, *table_after(context, view, who.dataset, receipt_key(deed, who), {&who.run, 1}));
}

}  // namespace

LiveWriter::LiveWriter(const Json& request)
    : dataset(dataset_of(request)),
      run(number_of(request, "run")),
      writer(hash_bytes(text_of(request, "writer"))) {}

std::pair<VersionId, std::shared_ptr<const pb::Version>> own_live_run(const CatalogView& view,
                                                                      const RunTable& table,
                                                                      const LiveWriter& who) {
  if (!table.is_live(who.run)) {
    fail(Fault::kConflict, "run {} is not live in dataset '{}': {}", who.run, who.dataset,
         table.find(who.run) != nullptr ? "it is closed" : "open it first");
  }
  auto version = version_of(view, table.live->id);
  if (version->live().writer() != who.writer) fail_fenced(who);
  return {table.live->id, std::move(version)};
}

std::optional<VersionId> saved_before_fence(const CatalogView& view, const LiveWriter& who, Nanos until) {
  const auto opening = view.get<pb::Receipt>(receipt_key("open", who));
  if (!opening || !opening->has_fenced_at() || until > opening->fenced_at()) return std::nullopt;
  const VersionId id{opening->write(), who.run};
  return view.find(key::version(id)) != nullptr ? std::optional(id) : std::nullopt;
}

Json open_run(Context& context, const pb::Author& author, const Json& request) {
  const LiveWriter who(request);
  const Kv::Revision ordered = revision_of(request);
  const AgreedTime time(context.options);
  Json watermark;
  context.catalog.transact([&](Transaction& transaction) {
    if (is_done(transaction, receipt_key("close", who)))
      fail(Fault::kConflict, "this writer has already closed run {}", who.run);
    const auto table = context.tables.latest(transaction, who.dataset);
    const auto version =
        table->is_live(who.run) ? transaction.get<pb::Version>(key::version(table->live->id)) : nullptr;
    watermark = version && version->live().has_span() ? Json(version->live().span().end()) : Json();
    const bool has_opened = is_done(transaction, receipt_key("open", who));
    if (version && version->live().writer() == who.writer) {
      if (!has_opened) put_receipt(transaction, receipt_key("open", who), table->live->id.write);
      return;
    }
    if (has_opened) fail_fenced(who);
    if (dataset_revision_of(request).value_or(table->revision) != table->revision)
      fail(Fault::kConflict, "dataset '{}' has changed since this 'dataset_revision'", who.dataset);
    let_in(transaction, *table, who, ordered, time);
    if (!author.message().empty()) sign_change(transaction, who.dataset, *table, author);
  });
  note_fences(context, who);
  Json answer = answer_to(context, who, "open");
  answer["watermark"] = watermark;
  return answer;
}

Json close_run(Context& context, const pb::Author& author, const Json& request) {
  const LiveWriter who(request);
  const AgreedTime time(context.options);
  Json earlier;
  context.catalog.transact([&](Transaction& transaction) {
    earlier = nullptr;
    if (is_done(transaction, receipt_key("close", who))) return;
    const auto table = context.tables.latest(transaction, who.dataset);
    const CatalogView& view = transaction.unguarded();
    if (const auto revision = table->is_live(who.run) ? std::nullopt : closed_at(view, who)) {
      earlier = written(view, *context.tables.holding(view, who.dataset, *revision, {&who.run, 1}));
      return;
    }
    const auto [id, version] = own_live_run(view, *table, who);
    // Appends are guarded by this record, so writing it stops those under way.
    transaction.put(key::version(id), *version);
    // A run that never had a batch has no place in time, and its number is free again.
    const bool started = version->live().has_span();
    const auto change =
        started ? run_change(id, 1, from_record(version->live().span())) : run_change(id, 0, {});
    put_change(transaction, who.dataset, *table, time, std::vector{change});
    if (!author.message().empty()) sign_change(transaction, who.dataset, *table, author);
    put_receipt(transaction, receipt_key("close", who), id.write);
    if (started) claim_compaction(transaction, who.dataset, id, context.options.self);
  });
  return earlier.is_null() ? answer_to(context, who, "close") : earlier;
}

}  // namespace corrow::dataset
