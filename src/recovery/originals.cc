#include "recovery/originals.h"

#include <algorithm>
#include <set>

#include "live/live_steps.h"
#include "snapshots/snapshot_id.h"

namespace corrow::dataset {
namespace {

using Live = pb::Version::Live;

// Whether `live` gives all the ids that `other` does.
bool covers(const Live& live, const Live& other) {
  const Nanos end = other.span().end();
  return live.span().end() >= end && process_at(live, end) == process_at(other, end);
}

void add_original(Live& run, const Live& live) {
  const auto covers_it = [&](const Live& known) { return covers(known, live); };
  if (covers_it(run) || std::ranges::any_of(run.originals(), covers_it)) return;
  auto& originals = *run.mutable_originals();
  originals.erase(
      std::remove_if(originals.begin(), originals.end(), std::bind_front(covers, std::cref(live))),
      originals.end());
  Live& original = *originals.Add();
  *original.mutable_span() = live.span();
  *original.mutable_appenders() = live.appenders();
  for (pb::Version::Appender& appender : *original.mutable_appenders()) appender.clear_stands_for();
}

}  // namespace

Nanos originals_end(const pb::Version& run) {
  Nanos end = kNoWatermark;
  for (const Live& original : run.live().originals()) end = std::max(end, original.span().end());
  return end;
}

void add_originals(pb::Version& run, std::span<const pb::Version* const> states) {
  std::set<uint64_t> tries;
  for (const pb::Version::Appender& appender : run.live().appenders())
    tries.insert_range(appender.stands_for());
  const pb::Version* furthest = nullptr;
  for (const pb::Version* state : states) {
    if (tries.contains(state->tries_digest()) &&
        (!furthest || watermark_of(*state) > watermark_of(*furthest)))
      furthest = state;
  }
  if (furthest == nullptr) return;
  for (const Live& original : furthest->live().originals()) add_original(*run.mutable_live(), original);
  add_original(*run.mutable_live(), furthest->live());
}

void extend_originals(pb::Version& run, const pb::Note::Batch& batch) {
  if (!batch.has_follows() || batch.step().end() > watermark_of(run)) return;
  for (Live& original : *run.mutable_live()->mutable_originals()) {
    if (original.span().end() == batch.follows())
      add_step(original, from_record(batch.step()), batch.process());
  }
}

}  // namespace corrow::dataset
