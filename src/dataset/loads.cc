#include "dataset/loads.h"

#include <unistd.h>

#include <algorithm>

#include "dataset/publication.h"
#include "dataset/request.h"
#include "dataset/snapshots.h"
#include "expr/derive.h"

namespace corrow::dataset {
namespace {

constexpr Duration kLongestWaitForSlot = 5s;

struct Release {
  void operator()(std::counting_semaphore<>* slots) const { slots->release(); }
};

// One load's batches and its buffer of rows, at their largest, with its part of the bytes for storing.
constexpr uint64_t kBytesForEachLoad = 768 << 20;
constexpr uint64_t kMostLoads = 16;

uint64_t load_bytes(const DatasetOptions& options) {
  if (options.load_bytes > 0) return options.load_bytes;
  const auto memory = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const uint64_t wanted = std::min<uint64_t>(core_count(), kMostLoads) * kBytesForEachLoad;
  return std::max(std::min(wanted, memory / 3), 2 * kBytesForEachLoad);
}

}  // namespace

Loads::Loads(Context& context, Stagings& stagings)
    : context_(context),
      stagings_(stagings),
      slots_(std::clamp<ptrdiff_t>(load_bytes(context.options) / kBytesForEachLoad, 1, kMostLoads)),
      storing_(load_bytes(context.options) / 3) {}

Json Loads::run(const Caller& caller, const Json& request, const Upload& upload, bool reprocess) {
  const std::string dataset = dataset_of(request);
  const LoadRequest load{dataset, key::receipt(dataset, request_id_of(request)), reprocess,
                         live_intervals_of(request)};
  expr::Derivation derivation(set_steps_of(request));
  const bool dry_run = has(request, "dry_run") && request["dry_run"].get<bool>();
  if (!slots_.try_acquire_for(kLongestWaitForSlot)) fail(Fault::kRetry, "this node is busy with other loads");
  const std::unique_ptr<std::counting_semaphore<>, Release> slot(&slots_);

  context_.catalog.sync();
  const auto base = context_.tables.latest(context_.catalog.view(), load.dataset);
  Staging staging(stagings_, caller, load.receipt);
  if (!dry_run) staging.open();
  History replaced = reprocess ? read_history(context_.catalog.view(), dataset, base->revision) : History();
  Intake intake(context_, pool_, storing_, staging, dry_run, std::move(replaced));
  while (std::optional<Batch> batch = upload()) {
    derivation.apply(batch->table);
    intake.add(*std::move(batch));
  }
  const Uploaded uploaded = intake.finish();
  if (caller.gone()) fail(Fault::kRetry, "the load was cancelled");

  Publication publication(context_, load, *base, uploaded);
  Json answer;
  if (dry_run) {
    answer = {{"runs", publication.rehearse()}, {"columns", intake.ranges().report()}};
  } else {
    Json runs = publication.publish(staging);
    answer = written(context_, load.dataset);
    answer["runs"] = std::move(runs);
    for (const UploadedRun& run : uploaded.runs)
      context_.counters["rows_loaded"] += static_cast<int64_t>(run.rows);
  }
  answer["notes"] = derivation.notes();
  return answer;
}

}  // namespace corrow::dataset
