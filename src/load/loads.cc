#include "load/loads.h"

#include <algorithm>

#include "expr/derive.h"
#include "load/publication.h"
#include "load/trim.h"
#include "snapshots/request.h"
#include "snapshots/snapshots.h"
#include "writing/notes.h"

namespace corrow::dataset {
namespace {

constexpr Duration kLongestWaitForSlot = 5s;
constexpr Duration kKeepSparesFor = 5s;

struct Release {
  void operator()(std::counting_semaphore<>* slots) const { slots->release(); }
};

// One load's batches and its buffer of rows, at their largest, with its part of the bytes for storing.
constexpr uint64_t kBytesForEachLoad = 768 << 20;
constexpr uint64_t kMostLoads = 16;

uint64_t load_bytes(const DatasetOptions& options) {
  if (options.load_bytes > 0) return options.load_bytes;
  const uint64_t wanted = std::min<uint64_t>(core_count(), kMostLoads) * kBytesForEachLoad;
  return std::max(std::min(wanted, usable_memory() / 3), 2 * kBytesForEachLoad);
}

// Calls `take` with each batch on another thread, so that the stream flows on while a segment is encoded.
void receive(const Upload& upload, const std::function<void(Batch)>& take) {
  constexpr size_t kMostWaiting = 256;
  constexpr size_t kWaitingBytesForEachCore = 8 << 20;
  bool failed = false;
  ThreadPool thread(1);
  TaskWindow waiting(thread, kMostWaiting, std::min(core_count(), 8U) * kWaitingBytesForEachCore);
  while (std::optional<Batch> batch = upload()) {
    const size_t bytes = batch->table.bytes() + (batch->raw ? raw_bytes(batch->raw->records) : 0);
    waiting.submit(
        bytes,
        [&, batch = *std::move(batch)]() mutable {
          if (std::exchange(failed, true)) return false;
          take(std::move(batch));
          return failed = false;
        },
        [](bool) {});
  }
  waiting.drain();
}

}  // namespace

Loads::Loads(Context& context, Stagings& stagings)
    : context_(context),
      stagings_(stagings),
      slots_(std::clamp<ptrdiff_t>(load_bytes(context.options) / kBytesForEachLoad, 1, kMostLoads)),
      memory_{MemoryBudget(load_bytes(context.options) / 3)} {}

void Loads::upkeep() {
  memory_.rows.expire(kKeepSparesFor);
  memory_.segments.expire(kKeepSparesFor);
}

Json Loads::trim(const Caller& caller, const Json& request) {
  const Trimming trimming = plan_trim(context_, request);
  return run(caller, trimming.request, trimming.upload, true, trimming.base);
}

Json Loads::run(const Caller& caller, const Json& request, const Upload& upload, bool reprocess,
                std::shared_ptr<const RunTable> base) {
  const std::string dataset = dataset_of(request);
  expr::Derivation derivation(texts_of(request, "set"));
  const LoadRequest load{dataset,
                         key::receipt(dataset, request_id_of(request)),
                         reprocess,
                         live_intervals_of(request),
                         Present(request),
                         derivation.states_time_unit(),
                         flag_of(request, "expect_dates"),
                         derivation.numbers_events(),
                         Consent(request),
                         base != nullptr};
  const bool dry_run = flag_of(request, "dry_run");
  if (!slots_.try_acquire_for(kLongestWaitForSlot)) fail(Fault::kRetry, "this node is busy with other loads");
  const std::unique_ptr<std::counting_semaphore<>, Release> slot(&slots_);

  context_.catalog.sync();
  if (!base) base = context_.tables.latest(context_.catalog.view(), load.dataset);
  Staging staging(stagings_, caller, dataset, load.receipt);
  if (!dry_run) staging.open();
  History replaced = reprocess ? read_history(context_.catalog.view(), dataset, base->revision) : History();
  Intake intake(context_, pool_, memory_, staging, dry_run, std::move(replaced));
  receive(upload, [&](Batch batch) {
    derivation.apply(batch.table, std::move(batch.decimals));
    intake.add(std::move(batch));
  });
  const Uploaded uploaded = intake.finish();
  if (caller.gone()) fail(Fault::kRetry, "the load was cancelled");

  Publication publication(context_, load, *base, uploaded);
  Json answer;
  if (dry_run) {
    answer = {{"runs", publication.rehearse()}, {"columns", intake.ranges().report()}};
  } else {
    Json runs = publication.publish(staging);
    note_changes(context_, dataset, std::nullopt, staging.persistence());
    answer = written(context_, load.dataset);
    answer["runs"] = std::move(runs);
    for (const UploadedRun& run : uploaded.runs)
      context_.counters["rows_loaded"] += static_cast<int64_t>(run.rows);
  }
  answer["notes"] = derivation.notes();
  return answer;
}

}  // namespace corrow::dataset
