#include "load/publication.h"

#include <algorithm>
#include <ranges>

#include "base/mandate.h"
#include "load/offers.h"
#include "load/recorded.h"
#include "membership/upgrade.h"
#include "snapshots/added_types.h"
#include "snapshots/bulk_read.h"
#include "snapshots/expiry.h"
#include "snapshots/numberings.h"
#include "snapshots/request.h"
#include "snapshots/snapshots.h"
#include "snapshots/usage.h"
#include "volumes/stepping_reader.h"
#include "writing/notes.h"
#include "writing/receipts.h"
#include "writing/record_digest.h"
#include "writing/time_unit.h"

namespace corrow::dataset {
namespace {

// Each write that finds a run as it should be rewrites this record, since the log has no trace of that write.
std::string last_confirmation_key(const std::string& dataset) { return key::receipt(dataset, 0); }

template <class Range, class Span, class Number>
void check_disjoint(const Range& runs, Span span, Number number) {
  for (const auto& [earlier, later] : runs | std::views::pairwise) {
    const Interval a = std::invoke(span, earlier);
    const Interval b = std::invoke(span, later);
    if (a.end <= b.start) continue;
    fail(Fault::kInput, "runs {} and {} overlap in time: they cover [{}, {}) and [{}, {})",
         std::invoke(number, earlier), std::invoke(number, later), a.start, a.end, b.start, b.end);
  }
}

// The upload's runs and those beside it, in order of time.
std::vector<UploadedRun> all_runs(const Uploaded& uploaded, const LoadRequest& request) {
  std::vector<UploadedRun> all = request.beside;
  for (const UploadedRun& run : uploaded.runs) all.push_back({.number = run.number, .events = run.events});
  std::ranges::sort(all, {}, &UploadedRun::events);
  return all;
}

// What the upload has shown of the events of the run's new `version`.
pb::Numbering numbering_of(const UploadedRun& run, const pb::Version& version, uint64_t replaced_write,
                           const pb::Version& replaced) {
  const Inherited found = run.compared.value_or(Inherited());
  if (!may_have_same_events(version, replaced) || found.has_other_record) return found.numbering();
  pb::Numbering numbering = kept_numbering(replaced_write);
  numbering.set_is_final(found.is_whole);
  return numbering;
}

// The first table from the revision `seen` on in which the run has that version, or null.
std::shared_ptr<const RunTable> table_with(Context& context, const CatalogView& view,
                                           const std::string& dataset, uint32_t run, uint32_t version,
                                           uint64_t seen) {
  auto table = context.tables.holding(view, dataset, seen, {&run, 1});
  if (const RunTable::Entry* entry = table->find(run); entry != nullptr && entry->version == version)
    return table;
  const auto revision = first_change(view, dataset, seen, [&](const pb::Change::Run& change) {
    return change.run() == run && change.version() == version && change.has_span();
  });
  return revision ? context.tables.holding(view, dataset, *revision, {&run, 1}) : nullptr;
}

Json report_run(uint32_t run, uint64_t rows, uint32_t version, bool changed) {
  return {{"run", run}, {"version", version}, {"rows", rows}, {"changed", changed}};
}

}  // namespace

Publication::Publication(Context& context, const Caller& caller, const LoadRequest& request,
                         const RunTable& base, const Uploaded& uploaded)
    : context_(context),
      caller_(caller),
      request_(request),
      base_(base),
      seen_(std::min(base.revision,
                     request.seen ? *request.seen
                                  : revision_at(context.catalog.view(), request.dataset, request.ordered))),
      has_raw_(uploaded.has_raw) {
  const std::vector<UploadedRun> all = all_runs(uploaded, request);
  check_disjoint(all, &UploadedRun::events, &UploadedRun::number);
  std::vector<std::vector<Interval>> shares;
  if (request.live) shares = share_recorded(*request.live, all);
  for (const UploadedRun& run : uploaded.runs) {
    const size_t index = std::ranges::lower_bound(all, run.events, {}, &UploadedRun::events) - all.begin();
    std::optional<std::vector<Interval>> declared;
    bool fits = request.trims.has_value();
    const RunTable::Entry* old = request.is_repeat ? nullptr : base.find(run.number);
    const CatalogView view = context.catalog.view();
    const auto replaced = old != nullptr ? version_of(view, old->id) : nullptr;
    if (request.live) {
      declared = std::move(shares[index]);
    } else if (replaced && replaced->declared() && request.reprocess && !replaced->freed()) {
      // One that was freed during the upload has been replaced too, which plan() will find.
      InheritedTime kept = inherit_recorded(recorded_of(view, old->id, *replaced), old->span, run);
      declared = std::move(kept.recorded);
      fits = kept.fits;
    }
    const std::vector<Interval> recorded = declared.value_or(std::vector{run.events});
    pb::Version version;
    version.set_rows(run.rows);
    set_schema(version, uploaded.schema);
    for (const Interval& on : recorded) *version.add_recorded() = to_record(on);
    version.set_declared(request.trims ? replaced->declared() : declared.has_value());
    if (declared && replaced && (!request.live || request.trims))
      version.set_carried_over(!is_vouched(*replaced) || !fits);
    version.set_fields_digest(run.fields_digest);
    version.set_raw_digest(run.raw_digest);
    version.set_raw_bytes(run.raw_bytes);
    version.set_inherits_from(old != nullptr && !has_raw_ ? old->id.write : 0);
    bool is_renumbered = false;
    if (replaced && request.reprocess) {
      const pb::Numbering& numbering = *version.mutable_numbering() =
          request.trims ? kept_numbering(old->id.write)
                        : numbering_of(run, version, old->id.write, *replaced);
      is_renumbered = numbering.same_as() == 0 ||
                      (numbering.gains() && !Numberings(context.histories, view, request.dataset, run.number)
                                                 .is_complete(numbering.same_as()));
    }
    const Interval span{std::min(run.events.start, recorded.front().start),
                        std::max(run.events.end, recorded.back().end)};
    candidates_.push_back({run, std::move(version), recorded, span, is_renumbered});
  }
  check_disjoint(candidates_, &Candidate::span,
                 [](const Candidate& candidate) { return candidate.run.number; });
  if (request.is_repeat) return;
  request.present.refuse_future(context, candidates_.back().run.number, candidates_.back().span.end,
                                base.watermark);
  if (const Candidate& first = candidates_.front(); !request.trims)
    refuse_coarse_start(first.run.number, first.span.start, first.run.events.start, request.present.latest());
}

// All of a dataset's loads publish by swapping one record, and losing that race would cost a whole upload. So
// this goes on for as long as the catalog answers, within reason.
void Publication::transact(const std::function<void(Transaction&)>& body) {
  constexpr int kMostTries = 4;
  for (int tries = 1;; ++tries) {
    examine_saved();
    if (caller_.gone()) fail(Fault::kRetry, "the load was cancelled");
    try {
      return context_.catalog.transact(body);
    } catch (const Error& error) {
      if (error.fault() != Fault::kRetry || tries == kMostTries) throw;
    }
    context_.catalog.sync();
  }
}

// What the upload leaves out, its raw records or its recorded time, is no difference.
bool Publication::has_same_digests(const Candidate& candidate, const CatalogView& view,
                                   const RunTable::Entry& entry) const {
  const auto saved = version_of(view, entry.id);
  const pb::Version& given = candidate.version;
  // The same pointers may have come without their digests, as all did before release 0.10.0.
  const bool may_have_same_records = !has_raw_ || given.raw_digest() == saved->raw_digest() ||
                                     (!request_.reprocess && request_.has_pointers &&
                                      given.raw_digest() != 0 && given.raw_bytes() != saved->raw_bytes());
  // An empty batch may have lengthened the run without recording any time.
  const bool has_same_span = request_.trims
                                 ? entry.span.end <= *request_.trims
                                 : !request_.live || !request_.reprocess || entry.span == candidate.span;
  return std::cmp_equal(given.rows(), rows_of(*saved).value_or(given.rows())) &&
         given.fields_digest() == saved->fields_digest() && may_have_same_records &&
         (!request_.live || saved->freed() || candidate.recorded == recorded_of(view, entry.id, *saved)) &&
         has_same_span &&
         // A reprocessing may do no more than vouch for the recorded time.
         (!request_.live || !request_.reprocess || request_.trims || is_vouched(*saved));
}

bool Publication::has_same_records(const Candidate& candidate, std::span<const SegmentInfo> saved) const {
  if (!has_raw_ || candidate.run.raw_digest == 0) return true;
  SteppingReader reader(context_.reader, [&] {
    if (caller_.gone()) fail(Fault::kRetry, "the load was cancelled");
    caller_.working();
  });
  uint64_t digest = 0;
  for (const SegmentInfo& segment : saved) {
    const uint32_t rows = rows_to_read(reader, segment);
    for (uint32_t first = 0; first < segment.rows; first += rows) {
      const Table events = read_rows_in_bulk(reader, segment, first, std::min(rows, segment.rows - first));
      digest += read_records_digest(reader, events);
    }
  }
  return digest == candidate.run.records_digest;
}

// It reads, so a transaction can't do it.
void Publication::examine_saved() {
  if (context_.catalog.view().find(request_.receipt) != nullptr) return;
  const auto table = context_.tables.latest(context_.catalog.view(), request_.dataset);
  for (const Candidate& candidate : candidates_) {
    const RunTable::Entry* saved = table->find(candidate.run.number);
    if (saved == nullptr || examined_.contains(saved->id) ||
        !has_same_digests(candidate, context_.catalog.view(), *saved))
      continue;
    const std::vector<SegmentInfo> segments = segments_of(context_.catalog.view(), saved->id);
    const Losses losses = losses_in(context_, segments);
    examined_[saved->id] = {losses, !losses.any() && has_same_records(candidate, segments)};
  }
}

// Records are inherited only within a run.
void Publication::check_edges(const CatalogView& view, const RunTable& table, const UploadedRun& run) const {
  if (has_raw_ || request_.consent.trust_numbers || (run.inherited && run.inherited->unknown_events == 0))
    return;
  const Interval unknown = run.inherited ? run.inherited->unknown : run.events;
  for (const Nanos time : {unknown.start, unknown.end - 1}) {
    const auto holds_it = [&](const RunTable::Entry& saved) {
      return saved.span.start <= time && time < saved.span.end;
    };
    if (holds_it(*table.find(run.number))) continue;
    const auto other = std::ranges::find_if(table.closed, holds_it);
    if (other == table.closed.end() || version_of(view, other->id)->raw_digest() == 0) continue;
    fail(Fault::kInput,
         "run {} would gain an event whose uncorrected time, {}, is that of run {}, and an event that "
         "changes its run loses its raw record; include 'raw', or if the event is new, say 'trust_numbers' "
         "(--trust-numbers)",
         run.number, time, other->id.run);
  }
}

// The records that the upload has inherited may be freed with the versions that it took them from.
void Publication::check_ancestors(const CatalogView& view, const RunTable& table) const {
  if (!request_.reprocess || has_raw_ || table.last_removal <= base_.revision) return;
  for (const Candidate& candidate : candidates_) {
    const uint32_t run = candidate.run.number;
    const auto then = context_.histories.kept(view, request_.dataset, run, base_.revision);
    const auto now = context_.histories.kept(view, request_.dataset, run, table.revision);
    if (!std::ranges::starts_with(now, then, {}, &pb::Change::Run::write, &pb::Change::Run::write))
      fail(Fault::kRetry, "an earlier version of run {} has expired during this upload", run);
  }
}

void Publication::check_restores(uint32_t run, const Losses& losses) const {
  if (request_.reprocess && (has_raw_ || losses.records == 0)) return;
  fail(Fault::kConflict,
       "run {} is saved, but a part of it was lost and written off; to store it again, use reprocess, and "
       "include any raw records",
       run);
}

void Publication::check_replaceable(uint32_t run, const RunTable::Entry* saved) const {
  if (!request_.reprocess) {
    if (saved == nullptr) return;
    fail(Fault::kConflict, "run {} is already loaded, with different content; use reprocess to replace it",
         run);
  }
  if (saved == nullptr) {
    fail(Fault::kInput, "dataset '{}' has no run {} to reprocess; use load for a new run", request_.dataset,
         run);
  }
  if (saved->changed > seen_) {
    fail(Fault::kConflict, "run {} became version {} during this upload; reprocess it again to replace that",
         run, saved->version);
  }
}

Publication::Plan Publication::plan(Transaction& transaction, const RunTable& table,
                                    std::optional<uint64_t> write) const {
  Plan plan;
  for (const Candidate& candidate : candidates_) {
    const uint32_t run = candidate.run.number;
    if (table.is_live(run)) {
      fail(Fault::kConflict, "run {} is live, so it can't be loaded or reprocessed; close it first", run);
    }
    const RunTable::Entry* saved = table.find(run);
    if (saved != nullptr && has_same_digests(candidate, transaction.unguarded(), *saved)) {
      const auto examined = examined_.find(saved->id);
      if (examined == examined_.end()) fail(Fault::kRetry, "run {} keeps changing", run);
      if (examined->second.losses.any()) check_restores(run, examined->second.losses);
      if (examined->second.is_same) {
        plan.report.push_back(report_run(run, candidate.run.rows, saved->version, false));
        plan.unchanged.insert(run);
        continue;
      }
    }
    check_replaceable(run, saved);
    const uint32_t version = saved != nullptr ? saved->versions + 1 : 1;
    plan.changes.push_back(run_change({write.value_or(0), run}, version, candidate.span));
    plan.report.push_back(report_run(run, candidate.run.rows, version, true));
    if (saved == nullptr) continue;
    const auto replaced = version_of(transaction.unguarded(), saved->id);
    const Replacement replacement(candidate.run, candidate.version, *replaced, has_raw_);
    replacement.check_same_events(request_.consent);
    const std::optional<std::string> objection = replacement.objection(request_.consent);
    if (write && objection) fail(Fault::kInput, "{}", *objection);
    if (!write) plan.report.back()["changes"] = replacement.report();
    if (!write) plan.report.back()["changes"]["renumbered"] = candidate.is_renumbered;
    if (objection) plan.report.back()["refusal"] = *objection;
  }
  if (!plan.changes.empty()) check_ancestors(transaction.unguarded(), table);
  check_placement(transaction, table, plan.changes);
  for (const Candidate& candidate : candidates_) {
    if (request_.reprocess) check_edges(transaction.unguarded(), table, candidate.run);
  }
  return plan;
}

// Another try has left the receipt. It must have had this content.
void Publication::check_same_upload() const {
  const std::vector runs(std::from_range, candidates_ | std::views::transform([](const Candidate& each) {
                                            return each.run.number;
                                          }));
  const auto table = table_after(context_, context_.catalog.view(), request_.dataset, request_.receipt, runs);
  for (const Candidate& candidate : candidates_) {
    const RunTable::Entry* saved = table->find(candidate.run.number);
    if (saved == nullptr || !has_same_digests(candidate, context_.catalog.view(), *saved)) fail_reused();
    const std::vector<SegmentInfo> segments = segments_of(context_.catalog.view(), saved->id);
    // Asked second, since a version is marked before it loses a segment.
    if (version_of(context_.catalog.view(), saved->id)->freed()) continue;
    if (!has_same_records(candidate, segments)) fail_reused();
  }
}

Json Publication::rehearse() {
  Json report;
  transact([&](Transaction& transaction) {
    report = plan(transaction, *context_.tables.latest(transaction, request_.dataset), std::nullopt).report;
  });
  return report;
}

// A refusal waits for publish_alone(). This commit must land first, or an earlier try of it might still make
// the offer.
bool Publication::offer(Transaction& transaction, uint64_t write) const {
  // A load within a quota is charged as it is published, which no other load can do for it.
  if (caller_.quota > 0) return false;
  const auto table = context_.tables.latest(transaction.unguarded(), request_.dataset);
  Plan decided;
  try {
    decided = plan(transaction, *table, write);
  } catch (const Error&) {
    return false;
  }
  if (!decided.unchanged.empty() || declares_key(*table) || table->staged) return false;
  pb::Offer offer;
  offer.set_dataset(request_.dataset);
  offer.set_receipt(request_.receipt);
  offer.set_revision(table->revision);
  *offer.mutable_author() = request_.author;
  offer.mutable_runs()->Add(decided.changes.begin(), decided.changes.end());
  put_offer(transaction, write, std::move(offer));
  return true;
}

Json Publication::publish(Staging& staging) {
  const uint64_t write = staging.write();
  std::vector<Staging::Run> runs;
  for (const Candidate& candidate : candidates_) {
    runs.push_back({candidate.run.number, &candidate.version, candidate.run.segments});
  }
  const AgreedTime time(context_.options);
  QueuePlace place(context_, request_.dataset, write);
  std::shared_ptr<const pb::Receipt> receipt;
  bool leads = false;
  // Each offer writes the records again, so that no earlier try of it can land later.
  for (bool offered = true; offered && !receipt;) {
    examine_saved();  // Before it joins the queue.
    offered = false;
    place.wait(staging.record(runs, [&](Transaction& transaction) { offered = offer(transaction, write); }),
               caller_.gone);
    if (caller_.gone()) {
      const Mandate own = Mandate::of_node();
      context_.catalog.transact([&](Transaction& transaction) { withdraw_offer(transaction, write); });
    }
    leads = is_offered(context_.catalog.view(), write);
    if (leads)
      transact([&](Transaction& transaction) {
        publish_offers(context_, transaction, request_.dataset, write, time);
      });
    receipt = context_.catalog.view().get<pb::Receipt>(request_.receipt);
  }
  const bool is_alone = !receipt || receipt->write() != write;
  if (is_alone) with_usage(context_, [&] { publish_alone(staging, time); }, caller_.working);

  Json answer = published(context_, request_.dataset, request_.receipt,
                          std::vector(std::from_range, runs | std::views::transform(&Staging::Run::number)));
  std::optional<uint64_t> shown;
  if (!leads && !is_alone) {
    shown = latest_revision(context_.catalog.view(), request_.dataset);
    place.wait_for_notes(*shown);
  }
  note_changes(context_, request_.dataset, shown, staging.persistence());
  return answer;
}

// For a load without an offer: it is refused, has runs that are saved already, or is a second try.
void Publication::publish_alone(Staging& staging, const AgreedTime& time) {
  transact([&](Transaction& transaction) {
    const auto table = context_.tables.latest(transaction, request_.dataset);
    if (is_done(transaction, request_.receipt)) return;
    const Plan decided = plan(transaction, *table, staging.write());
    staging.publish(transaction, decided.changes);
    if (declares_key(*table)) {
      put_key(transaction, request_.dataset, *table, time, *request_.key, decided.changes);
    } else if (!decided.changes.empty()) {
      put_change(transaction, request_.dataset, *table, time, decided.changes);
    }
    sign_change(transaction, request_.dataset, *table, request_.author);
    put_receipt(transaction, request_.receipt, staging.write());
    if (request_.reprocess && decided.changes.size() < candidates_.size())
      put_receipt(transaction, last_confirmation_key(request_.dataset), staging.write());
  });
  const auto receipt = context_.catalog.view().get<pb::Receipt>(request_.receipt);
  if (receipt && receipt->write() != staging.write()) check_same_upload();
}

Json published(Context& context, const std::string& dataset, const std::string& receipt,
               std::span<const uint32_t> runs) {
  const CatalogView view = context.catalog.view();
  const auto table = table_after(context, view, dataset, receipt, runs);
  const uint64_t write = view.get<pb::Receipt>(receipt)->write();
  Json report = Json::array();
  for (const uint32_t run : runs) {
    const RunTable::Entry* saved = table->find(run);
    if (saved == nullptr) fail_reused();
    const uint64_t rows = rows_of(*view.read<pb::Version>(key::version(saved->id))).value_or(0);
    report.push_back(report_run(run, rows, saved->version, saved->id.write == write));
  }
  Json answer = written(view, *table);
  answer["runs"] = std::move(report);
  return answer;
}

Json revert(Context& context, const pb::Author& author, const Json& request) {
  const std::string dataset = dataset_of(request);
  const uint32_t run = number_of(request, "run");
  const uint32_t version = number_of(request, "version");
  const std::string receipt_key = receipt_key_of(request);
  const Kv::Revision ordered = revision_of(request);
  const std::optional<uint64_t> seen = dataset_revision_of(request);
  const AgreedTime time(context.options);
  Json overtaken;
  context.catalog.transact([&](Transaction& transaction) {
    overtaken = nullptr;
    if (is_done(transaction, receipt_key)) return;
    const auto table = context.tables.latest(transaction, dataset);
    if (table->is_live(run)) fail(Fault::kConflict, "run {} is live, and has no other version", run);
    const RunTable::Entry* saved = table->find(run);
    if (saved == nullptr) fail(Fault::kInput, "dataset '{}' has no run {}", dataset, run);
    if (version == 0 || version > saved->versions) {
      fail(Fault::kInput, "run {} has no version {}; its versions are 1 to {}", run, version,
           saved->versions);
    }
    if (version != saved->version && saved->changed > revision_at(transaction.unguarded(), dataset, ordered))
      fail(Fault::kRetry, "run {} has changed since this 'revision'; ask for a fresh one", run);
    if (version != saved->version && seen && saved->changed > *seen) {
      // If the run has had the version since the call began, the call was complete then.
      if (const auto then = table_with(context, transaction.unguarded(), dataset, run, version, *seen)) {
        overtaken = written(transaction.unguarded(), *then);
        return;
      }
    }
    const auto history = context.histories.kept(transaction.unguarded(), dataset, run, table->revision);
    const auto wanted = std::ranges::find(history, version, &pb::Change::Run::version);
    if (wanted == history.end()) fail(Fault::kInput, "version {} of run {} has expired", version, run);
    const std::vector changes{*wanted};
    put_receipt(transaction, receipt_key, changes[0].write());
    const std::string confirmation = last_confirmation_key(dataset);
    if (version == saved->version) return put_receipt(transaction, confirmation, changes[0].write());
    if (transaction.get<pb::Receipt>(confirmation) &&
        transaction.unguarded().find(confirmation)->changed() > ordered)
      fail(Fault::kRetry, "run {} may have been confirmed since this 'revision'; ask for a fresh one", run);
    check_placement(transaction, *table, changes);
    check_reverted_types(transaction.unguarded(), *table, {wanted->write(), run});
    put_change(transaction, dataset, *table, time, changes);
    sign_change(transaction, dataset, *table, author);
  });
  if (!overtaken.is_null()) return overtaken;
  const CatalogView view = context.catalog.view();
  const auto table = table_after(context, view, dataset, receipt_key, {&run, 1});
  if (table->find(run) == nullptr || table->find(run)->version != version) fail_reused();
  return written(view, *table);
}

}  // namespace corrow::dataset
