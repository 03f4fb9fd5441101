#include "load/loads.h"

#include <algorithm>
#include <ranges>

#include "expr/derive.h"
#include "load/publication.h"
#include "load/saved_time.h"
#include "load/trim.h"
#include "snapshots/authors.h"
#include "snapshots/expiry.h"
#include "snapshots/numberings.h"
#include "snapshots/request.h"
#include "writing/notes.h"
#include "writing/receipts.h"
#include "writing/time_unit.h"

namespace corrow::dataset {
namespace {

constexpr Duration kKeepSparesFor = 5s;
constexpr Duration kKeepSparesUnderLoadFor = 1min;  // A slow machine may take that long for a segment.

// One load's batches and its buffer of rows, at their largest, with its part of the bytes for storing.
constexpr uint64_t kBytesForEachLoad = 768 << 20;
constexpr uint64_t kMostLoads = 16;

uint64_t load_bytes(const DatasetOptions& options) {
  if (options.load_bytes > 0) return options.load_bytes;
  const uint64_t wanted = std::min<uint64_t>(core_count(), kMostLoads) * kBytesForEachLoad;
  return std::max(std::min(wanted, usable_memory() / 3), 2 * kBytesForEachLoad);
}

// Calls `take` with each batch on another thread, so that the stream flows on while a segment is encoded.
// That thread also gives the place up when it is another user's turn, even if the client is silent.
void receive(const Upload& upload, Places::Place& place, Intake& intake,
             const std::function<void(Batch)>& take) {
  constexpr size_t kMostWaiting = 256;
  constexpr size_t kWaitingBytesForEachCore = 8 << 20;
  std::exception_ptr failure;
  const auto unless_failed = [&](const auto& step) {
    try {
      if (!failure) step();
    } catch (...) {
      failure = std::current_exception();
    }
  };
  {
    ThreadPool thread(1);
    TaskWindow waiting(thread, kMostWaiting, std::min(core_count(), 8U) * kWaitingBytesForEachCore);
    const auto asking = place.when_wanted([&] {
      thread.post([&] {
        unless_failed([&] { intake.empty_buffers(); });
        place.give_up();
      });
    });
    while (std::optional<Batch> batch = upload()) {
      const size_t bytes = batch->table.bytes() + (batch->raw ? raw_bytes(batch->raw->records) : 0);
      waiting.submit(
          bytes,
          [&, batch = *std::move(batch)]() mutable {
            unless_failed([&] {
              place.retake();
              take(std::move(batch));
            });
            return failure;
          },
          [](const std::exception_ptr& error) {
            if (error) std::rethrow_exception(error);
          });
    }
    waiting.drain();
  }
  if (failure) std::rethrow_exception(failure);
  place.retake();
}

// The key "runs" of a survey's answer, and "beside" of a request.
Json to_survey(std::span<const UploadedRun> runs) {
  Json survey = Json::array();
  for (const UploadedRun& run : runs)
    survey.push_back({{"run", run.number}, {"start", run.events.start}, {"end", run.events.end}});
  return survey;
}

std::vector<UploadedRun> runs_beside(const Json& request) {
  std::vector<UploadedRun> runs;
  if (!has(request, "beside")) return runs;
  for (const Json& run : request["beside"].get_ref<const Json::array_t&>()) {
    runs.push_back({.number = number_of(run, "run"), .events = {time_of(run, "start"), time_of(run, "end")}});
    if (runs.back().events.start >= runs.back().events.end)
      fail(Fault::kInput, "'beside': run {} must end after it starts", runs.back().number);
  }
  return runs;
}

// Unix time lacks a leap second, so each pair across one would be a second closer than it was.
void refuse_leap_seconds(const Json& request, std::span<const UploadedRun> runs) {
  if (!has(request, "leap_seconds")) return;
  for (const Nanos leap : request["leap_seconds"].get<std::vector<Nanos>>()) {
    const auto spans_it = [&](const UploadedRun& run) {
      return run.events.start < leap && leap < run.events.end;
    };
    if (const auto run = std::ranges::find_if(runs, spans_it); run != runs.end())
      fail(Fault::kInput, "run {} has events on both sides of the leap second before {}", run->number, leap);
  }
}

Json repeat_trim(Context& context, const Json& request) {
  const std::string dataset = dataset_of(request);
  const std::string receipt = receipt_key_of(request);
  const std::array runs{number_of(request, "run")};
  Json answer = published(context, dataset, receipt, runs);
  if (table_after(context, context.catalog.view(), dataset, receipt, runs)->find(runs[0])->span.end >
      time_of(request, "until"))
    fail_reused();
  note_changes(context, dataset);
  return answer;
}

// Such a column stays as it is when two events of one time change places.
void refuse_keys_from_rows(const Key& key, const expr::Derivation& derivation) {
  for (const std::string& name : key) {
    if (!derivation.comes_from_row(name)) continue;
    fail(Fault::kInput,
         "the dataset's key has '{}', which here comes from `row` and so tells no events apart. Give a 'key' "
         "(--key) of columns that the detector wrote, such as 'module', or an empty one",
         name);
  }
}

}  // namespace

Loads::Loads(Context& context, Stagings& stagings)
    : context_(context),
      stagings_(stagings),
      places_(std::clamp<size_t>(load_bytes(context.options) / kBytesForEachLoad, 1, kMostLoads)),
      memory_{MemoryBudget(load_bytes(context.options) / 3)} {}

void Loads::upkeep() {
  const Duration longest = places_.is_any_taken() ? kKeepSparesUnderLoadFor : kKeepSparesFor;
  memory_.rows.expire(longest);
  memory_.segments.expire(longest);
}

Json Loads::load(const Caller& caller, const Json& request, const Upload& upload) {
  return write_or_repeat(context_, request,
                         [&](bool is_repeat) { return run(caller, request, upload, false, is_repeat); });
}

Json Loads::reprocess(const Caller& caller, const Json& request, const Upload& upload) {
  return write_or_repeat(context_, request,
                         [&](bool is_repeat) { return run(caller, request, upload, true, is_repeat); });
}

Json Loads::trim(const Caller& caller, const Json& request) {
  context_.catalog.sync();
  return write_or_repeat(context_, request, [&](bool is_repeat) {
    if (is_repeat) return repeat_trim(context_, request);
    if (caller.quota > 0) {
      const Places::Place place(places_, caller);
      check_live_trim(context_, caller, request);
    }
    Trimming trimming = plan_trim(context_, request);
    trimming.request["message"] = request.value("message", Json());
    return run(caller, trimming.request, trimming.upload, true, false, trimming.base);
  });
}

Json Loads::store(const Caller& caller, const Json& request, const Upload& upload, bool is_repeat,
                  Encoder* encoder, const std::function<void(Batch&)>& prepare,
                  const std::function<Json(Staging&, const Uploaded&, ThreadPool&)>& publish,
                  Replaced replaced) {
  Places::Place place(places_, caller);
  Staging staging(stagings_, caller, dataset_of(request), receipt_key_of(request));
  Intake intake(context_, pool_, memory_, staging, /*dry_run=*/is_repeat, std::move(replaced), encoder);
  receive(upload, place, intake, [&](Batch batch) {
    prepare(batch);
    intake.add(std::move(batch));
    caller.working();
  });
  return publish(staging, intake.finish(), pool_);
}

Json Loads::run(const Caller& caller, const Json& request, const Upload& upload, bool reprocess,
                bool is_repeat, std::shared_ptr<const RunTable> base) {
  const std::string dataset = dataset_of(request);
  const std::vector<std::string> steps = texts_of(request, "set");
  expr::Derivation derivation(steps, texts_of(request, "widened"));
  const bool survey = flag_of(request, "survey");
  const bool dry_run = survey || flag_of(request, "dry_run");
  const LoadRequest load{dataset,
                         receipt_key_of(request),
                         reprocess,
                         live_intervals_of(request),
                         Present(request),
                         Consent(request),
                         base ? optional_time_of(request, "until") : std::nullopt,
                         revision_of(request),
                         dataset_revision_of(request),
                         runs_beside(request),
                         has(request, "key") ? std::optional(texts_of(request, "key")) : std::nullopt,
                         author_of(context_, caller,
                                   base        ? "trim"
                                   : reprocess ? "reprocess"
                                               : "load",
                                   request),
                         flag_of(request, "pointers"),
                         is_repeat && !dry_run};
  const std::optional<Nanos> time_step = optional_time_of(request, "time_step");
  Places::Place place(places_, caller);

  context_.catalog.sync();
  if (!base) base = context_.tables.latest(context_.catalog.view(), load.dataset);
  if (!load.is_repeat) refuse_friend(context_.catalog.view(), *base);
  Staging staging(stagings_, caller, dataset, load.receipt);
  if (load.trims) staging.allow_the_reserve();
  // The events of a trim have been saved before, so their numbers and times are right.
  const bool are_known = load.trims.has_value();
  const Key key = are_known || load.is_repeat ? Key{"event"} : load.key.value_or(base->key);
  Replaced replaced{.rule = {.key = key, .step = caller.working},
                    .trusts_numbers = load.consent.trust_numbers};
  if (!are_known)
    replaced.rule.is_measured = [&](const std::string& name) { return !derivation.comes_from_row(name); };
  if (reprocess && !survey && !load.is_repeat) {
    replaced.history = [this, dataset, revision = base->revision](uint32_t run) {
      return context_.histories.kept(context_.catalog.view(), dataset, run, revision);
    };
    replaced.alike = [this, dataset](VersionId id) {
      return Numberings(context_.histories, context_.catalog.view(), dataset, id.run).alike(id.write);
    };
  }
  // A try that follows a saved one is only compared with that, and needs no room.
  Intake intake(context_, pool_, memory_, staging, dry_run || is_repeat, std::move(replaced));
  std::optional<bool> stores_saved_time;  // All runs of an upload have the same columns.
  const auto is_stored = [&](uint32_t run) {
    if (!stores_saved_time) {
      stores_saved_time = has_saved_time(context_.catalog.view(), *base, run) &&
                          !std::ranges::contains(load.consent.drop_columns, kSavedTime);
    }
    return *stores_saved_time;
  };
  receive(upload, place, intake, [&](Batch batch) {
    Table saved;
    if (reprocess && !are_known) {
      saved = derive_with_saved_times(derivation, batch, !steps.empty(), is_stored);
    } else {
      derivation.apply(batch.table, std::move(batch.decimals), batch.timestamps);
    }
    refuse_keys_from_rows(key, derivation);
    intake.add(std::move(batch), std::move(saved));
    caller.working();
  });
  Uploaded uploaded = intake.finish();
  if (caller.gone()) fail(Fault::kRetry, "the load was cancelled");
  if (load.key) check_key(*load.key, uploaded.schema);
  derivation.refuse_rounded_times(time_step);
  if (!are_known && !derivation.knows_time_unit()) {
    for (const UploadedRun& run : uploaded.runs)
      refuse_undated_events(run.number, run.events.start, load.present.latest());
  }
  refuse_leap_seconds(request, uploaded.runs);
  if (survey) return {{"runs", to_survey(uploaded.runs)}};

  Publication publication(context_, caller, load, *base, uploaded);
  Json answer;
  if (dry_run) {
    answer = {{"runs", publication.rehearse()}, {"columns", intake.ranges().report()}};
    note_changes(context_, dataset);
  } else {
    answer = publication.publish(staging);
    for (const UploadedRun& run : uploaded.runs)
      context_.counters["rows_loaded"] += static_cast<int64_t>(run.rows);
  }
  answer["notes"] = derivation.notes();
  return answer;
}

}  // namespace corrow::dataset
