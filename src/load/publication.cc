#include "load/publication.h"

#include <algorithm>
#include <ranges>

#include "load/recorded.h"
#include "load/turns.h"
#include "snapshots/request.h"
#include "snapshots/snapshots.h"
#include "writing/time_unit.h"

namespace corrow::dataset {
namespace {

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

// All of a dataset's loads publish by swapping one record, and losing that race would cost a whole upload. So
// this goes on for as long as the catalog answers, within reason.
void transact_patiently(Catalog& catalog, const std::function<void(Transaction&)>& body) {
  constexpr int kMostTries = 4;
  for (int tries = 1;; ++tries) {
    try {
      return catalog.transact(body);
    } catch (const Error& error) {
      if (error.fault() != Fault::kRetry || tries == kMostTries) throw;
    }
    catalog.sync();
  }
}

uint64_t first_event(std::span<const SegmentInfo> segments) {
  return std::ranges::min(segments | std::views::transform(&SegmentInfo::min_event));
}

// The time around the events of `runs[index]` that is no other run's: neither of the upload, nor saved.
Interval room_for(const CatalogView& view, const RunTable& table, std::span<const UploadedRun> runs,
                  size_t index) {
  const Interval events = runs[index].events;
  Interval room{index > 0 ? runs[index - 1].events.end : INT64_MIN,
                index + 1 < runs.size() ? runs[index + 1].events.start : INT64_MAX};
  const auto avoid = [&](uint32_t run, Interval span) {
    const bool before = span.end <= events.start && span.end > room.start;
    const bool after = span.start >= events.end && span.start < room.end;
    if ((before || after) && !std::ranges::contains(runs, run, &UploadedRun::number))
      room = before ? Interval{span.end, room.end} : Interval{room.start, span.start};
  };
  for (const RunTable::Entry& saved : table.closed) avoid(saved.id.run, saved.span);
  if (const auto live = table.live ? version_of(view, table.live->id) : nullptr;
      live && live->live().has_span())
    avoid(table.live->id.run, from_record(live->live().span()));
  return room;
}

Json report_run(const UploadedRun& run, uint32_t version, bool changed) {
  return {{"run", run.number}, {"version", version}, {"rows", run.rows}, {"changed", changed}};
}

}  // namespace

Publication::Publication(Context& context, const LoadRequest& request, const RunTable& base,
                         const Uploaded& uploaded)
    : context_(context), request_(request), base_(base), has_raw_(uploaded.has_raw) {
  check_disjoint(uploaded.runs, &UploadedRun::events, &UploadedRun::number);
  std::vector<std::vector<Interval>> shares;
  if (request.live) shares = share_recorded(*request.live, uploaded.runs);
  for (const auto& [index, run] : std::views::enumerate(uploaded.runs)) {
    std::optional<std::vector<Interval>> declared;
    const RunTable::Entry* old = base.find(run.number);
    const CatalogView view = context.catalog.view();
    const auto replaced = old != nullptr ? version_of(view, old->id) : nullptr;
    if (request.live) {
      declared = std::move(shares[index]);
    } else if (replaced && replaced->declared()) {
      std::vector<Interval> before = recorded_of(view, old->id, *replaced);
      if (const auto segments = segments_of(view, old->id); !segments.empty()) {
        before = follow_shift(std::move(before), {segments.front().first_time, segments.back().last_time + 1},
                              run.events, run.rows);
      }
      declared = inherit_recorded(
          std::move(before), run.events,
          room_for(view, *context.tables.latest(view, request.dataset), uploaded.runs, index));
    }
    const std::vector<Interval> recorded = declared.value_or(std::vector{run.events});
    pb::Version version;
    version.set_rows(run.rows);
    set_schema(version, uploaded.schema);
    for (const Interval& on : recorded) *version.add_recorded() = to_record(on);
    version.set_declared(declared.has_value());
    if (declared && replaced && (!request.live || request.trims))
      version.set_carried_over(!is_vouched(*replaced) || (!request.trims && run.rows != replaced->rows()));
    version.set_fields_digest(run.fields_digest);
    version.set_raw_digest(run.raw_digest);
    const Interval span{std::min(run.events.start, recorded.front().start),
                        std::max(run.events.end, recorded.back().end)};
    candidates_.push_back({run, std::move(version), recorded, span});
  }
  check_disjoint(candidates_, &Candidate::span,
                 [](const Candidate& candidate) { return candidate.run.number; });
  request.present.refuse_future(context, candidates_.back().run.number, candidates_.back().span.end,
                                base.watermark);
  if (!request.has_time_unit) {
    std::vector<RunTimes> times;
    for (const Candidate& each : candidates_) times.push_back({each.run.number, each.run.rows, each.span});
    refuse_coarse_times(times, base);
    if (request.expect_dates) refuse_undated_times(times, base);
  }
  if (request.reprocess && request.numbers_events && !has_raw_ && !request.consent.trust_numbers) {
    for (const UploadedRun& run : uploaded.runs) check_numbering(run);
  }
  find_losses();
}

// What the upload leaves out, its raw records or its recorded time, is no difference.
bool Publication::is_current(const Candidate& candidate, const CatalogView& view, VersionId id) const {
  const auto saved = version_of(view, id);
  const pb::Version& given = candidate.version;
  return given.rows() == saved->rows() && given.fields_digest() == saved->fields_digest() &&
         (!has_raw_ || given.raw_digest() == saved->raw_digest()) &&
         (!request_.live || candidate.recorded == recorded_of(view, id, *saved)) &&
         // A reprocessing may do no more than vouch for the recorded time.
         (!request_.live || !request_.reprocess || request_.trims || is_vouched(*saved));
}

// Records are inherited by event number, and a row's number changes with every row that comes or goes before
// it.
void Publication::check_numbering(const UploadedRun& run) const {
  const RunTable::Entry* saved = base_.find(run.number);
  if (saved == nullptr) return;
  const CatalogView view = context_.catalog.view();
  const auto version = version_of(view, saved->id);
  if (version->raw_digest() == 0) return;
  // A dry run has no segments.
  if (run.rows == version->rows() &&
      (run.segments.empty() || first_event(run.segments) == first_event(segments_of(view, saved->id)))) {
    return;
  }
  fail(Fault::kInput,
       "'event = row' gives run {} other numbers than it has, so its events would get other events' raw "
       "records; "
       "include 'raw', or give the files and rows as they were loaded; if the numbers are right, say "
       "'trust_numbers' (--trust-numbers)",
       run.number);
}

void Publication::find_losses() {
  const auto table = context_.tables.latest(context_.catalog.view(), request_.dataset);
  for (const Candidate& candidate : candidates_) {
    const RunTable::Entry* saved = table->find(candidate.run.number);
    if (saved == nullptr || !is_current(candidate, context_.catalog.view(), saved->id)) continue;
    const std::vector<SegmentInfo> segments = segments_of(context_.catalog.view(), saved->id);
    if (const Losses losses = losses_in(context_, segments); losses.any()) losses_[saved->id] = losses;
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
  const RunTable::Entry* expected = base_.find(run);
  if (expected == nullptr || expected->changed != saved->changed) {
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
    if (saved != nullptr && losses_.contains(saved->id)) {
      check_restores(run, losses_.at(saved->id));
    } else if (saved != nullptr && is_current(candidate, transaction.unguarded(), saved->id)) {
      plan.report.push_back(report_run(candidate.run, saved->version, false));
      continue;
    }
    check_replaceable(run, saved);
    const uint32_t version = saved != nullptr ? saved->versions + 1 : 1;
    plan.changes.push_back(run_change({write.value_or(0), run}, version, candidate.span));
    plan.report.push_back(report_run(candidate.run, version, true));
    if (saved == nullptr) continue;
    const auto replaced = version_of(transaction.unguarded(), saved->id);
    const Replacement replacement(candidate.run, candidate.version, *replaced, has_raw_);
    replacement.check_same_events(request_.consent, request_.numbers_events);
    const std::optional<std::string> objection = replacement.objection(request_.consent);
    if (write && objection) fail(Fault::kInput, "{}", *objection);
    if (!write) plan.report.back()["changes"] = replacement.report();
    if (objection) plan.report.back()["refusal"] = *objection;
  }
  check_placement(transaction, table, plan.changes);
  return plan;
}

Json Publication::report_done(const RunTable& table, uint64_t write) const {
  Json report = Json::array();
  for (const Candidate& candidate : candidates_) {
    const RunTable::Entry* saved = table.find(candidate.run.number);
    if (saved == nullptr)
      fail(Fault::kInput, "this 'request' was used for another upload; pick a new one for each");
    report.push_back(report_run(candidate.run, saved->version, saved->id.write == write));
  }
  return report;
}

Json Publication::rehearse() {
  Json report;
  context_.catalog.transact([&](Transaction& transaction) {
    report = plan(transaction, *context_.tables.latest(transaction, request_.dataset), std::nullopt).report;
  });
  return report;
}

Json Publication::publish(Staging& staging) {
  std::vector<Staging::Run> runs;
  for (const Candidate& candidate : candidates_) {
    runs.push_back({candidate.run.number, &candidate.version, candidate.run.segments});
  }
  staging.record(runs);
  wait_for_turn(context_, request_.dataset, staging.write());
  Json report;
  transact_patiently(context_.catalog, [&](Transaction& transaction) {
    const auto table = context_.tables.latest(transaction, request_.dataset);
    if (const auto receipt = transaction.get<pb::Receipt>(request_.receipt)) {
      report = report_done(*table, receipt->write());
      return;
    }
    Plan decided = plan(transaction, *table, staging.write());
    staging.publish(transaction, decided.changes);
    if (!decided.changes.empty()) put_change(transaction, request_.dataset, *table, decided.changes);
    put_receipt(transaction, request_.receipt, staging.write());
    report = std::move(decided.report);
  });
  return report;
}

Json revert(Context& context, const Json& request) {
  const std::string dataset = dataset_of(request);
  const uint32_t run = number_of(request, "run");
  const uint32_t version = number_of(request, "version");
  const std::string receipt_key = key::receipt(dataset, request_id_of(request));
  context.catalog.transact([&](Transaction& transaction) {
    if (transaction.get<pb::Receipt>(receipt_key)) return;
    const auto table = context.tables.latest(transaction, dataset);
    if (table->is_live(run)) fail(Fault::kConflict, "run {} is live, and has no other version", run);
    const RunTable::Entry* saved = table->find(run);
    if (saved == nullptr) fail(Fault::kInput, "dataset '{}' has no run {}", dataset, run);
    if (version == 0 || version > saved->versions) {
      fail(Fault::kInput, "run {} has no version {}; its versions are 1 to {}", run, version,
           saved->versions);
    }
    const History history = read_history(transaction.unguarded(), dataset, table->revision);
    const std::vector changes{*std::ranges::find(history.at(run), version, &pb::Change::Run::version)};
    put_receipt(transaction, receipt_key, changes[0].write());
    if (version == saved->version) return;
    check_placement(transaction, *table, changes);
    put_change(transaction, dataset, *table, changes);
  });
  return written(context, dataset);
}

}  // namespace corrow::dataset
