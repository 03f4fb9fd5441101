#include "recovery/second_tries.h"

#include "live/live_steps.h"
#include "snapshots/request.h"

namespace corrow::dataset {
namespace {

// Only refused batches could leave so many. Forgetting them makes the next a suspect.
constexpr size_t kMostAhead = 4096;

}  // namespace

// A writer that has lost its gateway sends all its unanswered batches again, and the first shows it.
SecondTries::Watch SecondTries::watch(const Json& request) {
  const std::string dataset = dataset_of(request);
  std::optional<Nanos> watermark;
  {
    const CatalogView view = context_.catalog.view();
    const auto table = context_.tables.latest(view, dataset);
    if (!table->live) return {.is_suspect = true};
    watermark = watermark_of(*version_of(view, table->live->id));
  }
  const Nanos until = time_of(request, "until");
  const std::optional<Nanos> start = std::max(optional_time_of(request, "after"), watermark);

  std::lock_guard lock(mutex_);
  Sent& sent = datasets_[dataset];
  for (auto* times : {&sent.starts, &sent.ends})
    times->erase(times->begin(), times->size() > kMostAhead ? times->end() : times->lower_bound(watermark));
  const bool follows_on = sent.starts.insert(start).second && sent.ends.contains(watermark);
  sent.ends.insert(until);
  std::shared_ptr<void> break_in = sent.break_in.lock();
  if (follows_on) return {.is_suspect = break_in != nullptr};
  if (!break_in) sent.break_in = break_in = std::make_shared<bool>();
  return {.is_suspect = true, .break_in = std::move(break_in)};
}

}  // namespace corrow::dataset
