#include "recovery/last_batches.h"

#include <algorithm>
#include <ranges>

#include "live/live_steps.h"
#include "snapshots/snapshot_id.h"

namespace corrow::dataset {
namespace {

using Watermark = std::optional<Nanos>;

auto content_of(const pb::Version& version) {
  return std::tuple(version.rows(), version.fields_digest(), version.raw_digest());
}

auto content_of(const pb::Note::Batch& batch) {
  return std::pair(from_record(batch.step()), content_of(batch.added()));
}

// `seen` lacks the intervals of its pages.
bool is_same_state(const pb::Version& run, const pb::Version& seen) {
  const auto interval = [](const pb::Interval& on) { return from_record(on); };
  return content_of(run) == content_of(seen) && run.tries_digest() == seen.tries_digest() &&
         std::ranges::equal(run.recorded() | std::views::drop(seen.paged_intervals()), seen.recorded(), {},
                            interval, interval);
}

class Trail {
 public:
  Trail(const pb::Version& run, const RunEvidence& evidence, Nanos closed_until) {
    note_fences(run);
    for (const FoundBatch& batch : evidence.batches | std::views::values) {
      const pb::Note::Batch& label = batch.label;
      if (!same_history(run, label.seen())) continue;
      seen_.emplace(watermark_of(label.seen()), &label.seen());
      note_fences(label.seen());
      if (batch.whole && (label.has_follows() || follows(from_record(label.step()), closed_until)))
        tries_.emplace(label.has_follows() ? Watermark(label.follows()) : std::nullopt, &batch);
    }
  }

  // The furthest that the run is known to have got.
  Watermark furthest() const { return seen_.empty() ? std::nullopt : seen_.rbegin()->first; }

  // The tries that could have been committed next.
  std::vector<const FoundBatch*> successors(const pb::Version& run) const {
    std::vector<const FoundBatch*> found;
    const Watermark from = watermark_of(run);
    for (auto [at, end] = tries_.equal_range(from); at != end; ++at) {
      const pb::Note::Batch& label = at->second->label;
      const auto fenced = fenced_by_.find(label.seen().live().writer());
      if ((fenced == fenced_by_.end() || fenced->second > from) && leads_on(run, label))
        found.push_back(at->second);
    }
    return found;
  }

 private:
  void note_fences(const pb::Version& state) {
    for (const uint64_t writer : state.live().fenced()) {
      Watermark& by = fenced_by_.try_emplace(writer, watermark_of(state)).first->second;
      by = std::min(by, watermark_of(state));
    }
  }

  // Whether the run could have come through this batch to the next state in which it was seen.
  bool leads_on(pb::Version run, const pb::Note::Batch& batch) const {
    const auto seen = seen_.upper_bound(watermark_of(run));
    try {
      add_batch(run, batch, batch.process());
    } catch (const Error&) {
      return false;
    }
    if (seen == seen_.end()) return true;
    if (seen->first > watermark_of(run)) return !successors(run).empty();
    return seen->first == watermark_of(run) && is_same_state(run, *seen->second);
  }

  std::map<Watermark, const pb::Version*> seen_;  // States that were committed.
  std::multimap<Watermark, const FoundBatch*> tries_;
  std::map<uint64_t, Watermark>
      fenced_by_;  // By writer: the earliest state in which it is known to be fenced.
};

std::string text_of(Watermark watermark) { return watermark ? std::to_string(*watermark) : "its start"; }

}  // namespace

bool same_history(const pb::Version& a, const pb::Version& b) {
  const Watermark shared = std::min(watermark_of(a), watermark_of(b));
  return !shared || process_at(a, *shared) == process_at(b, *shared);
}

void add_batch(pb::Version& run, const pb::Note::Batch& batch, uint64_t process) {
  add_step(run, from_record(batch.step()), process);
  add_rows(run, batch.added());
  run.mutable_live()->set_writer(batch.seen().live().writer());
  *run.mutable_live()->mutable_fenced() = batch.seen().live().fenced();
}

LastBatches find_last_batches(const pb::Version& run, const RunEvidence& evidence, Nanos closed_until) {
  const Trail trail(run, evidence, closed_until);
  LastBatches last;
  pb::Version state = run;
  for (auto next = trail.successors(state); !next.empty(); next = trail.successors(state)) {
    const pb::Note::Batch& label = next.front()->label;
    if (std::ranges::any_of(
            next, [&](const FoundBatch* other) { return content_of(other->label) != content_of(label); })) {
      last.doubt = std::format(
          "different batches follow {}, and the disks do not show which was acknowledged; it would end "
          "before them",
          text_of(watermark_of(state)));
      return last;
    }
    const bool only_try = std::ranges::all_of(next, [&](const FoundBatch* other) {
      return other == next.front() || (label.packs().empty() && other->label.process() == label.process());
    });
    last.batches.push_back({next.front(), only_try, trail.furthest() >= label.step().end()});
    add_batch(state, label, label.process());
  }
  if (trail.furthest() > watermark_of(state)) {
    last.doubt = std::format("it had reached {}, but a batch is missing from the disks; it would end at {}",
                             text_of(trail.furthest()), text_of(watermark_of(state)));
  }
  return last;
}

}  // namespace corrow::dataset
