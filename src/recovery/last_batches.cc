#include "recovery/last_batches.h"

#include <algorithm>
#include <ranges>

#include "recovery/run_states.h"

namespace corrow::dataset {
namespace {

using Watermark = std::optional<Nanos>;

auto content_of(const pb::Version& version) {
  return std::tuple(version.rows(), version.fields_digest(), version.raw_digest());
}

// Each lacks the intervals of its pages.
bool is_same_state(const pb::Version& run, const pb::Version& seen) {
  const auto unpaged = [paged =
                            std::max(run.paged_intervals(), seen.paged_intervals())](const pb::Version& of) {
    return of.recorded() | std::views::drop(paged - of.paged_intervals()) |
           std::views::transform([](const pb::Interval& on) { return from_record(on); });
  };
  return content_of(run) == content_of(seen) && run.tries_digest() == seen.tries_digest() &&
         std::ranges::equal(unpaged(run), unpaged(seen));
}

// Throws kInput if the run would have too many gaps.
void add_batch(pb::Version& run, const pb::Note::Batch& batch, uint64_t process) {
  add_step(run, from_record(batch.step()), process);
  add_rows(run, batch.added());
  run.mutable_live()->set_writer(batch.seen().live().writer());
  *run.mutable_live()->mutable_fenced() = batch.seen().live().fenced();
  run.mutable_live()->set_forgotten(batch.seen().live().forgotten());
}

class Trail {
 public:
  Trail(const pb::Version& run, const RunEvidence& evidence, Nanos closed_until) {
    note_fences(run);
    for (const FoundBatch& batch : evidence.batches | std::views::values) {
      const pb::Note::Batch& label = batch.label;
      if (!same_history(run, label.seen())) continue;
      see(label.seen());
      if (batch.whole && (label.has_follows() || follows(from_record(label.step()), closed_until)))
        tries_.emplace(label.has_follows() ? Watermark(label.follows()) : std::nullopt, &batch);
    }
    if (evidence.reached && same_history(run, *evidence.reached)) see(*evidence.reached);
  }

  // The furthest that the run is known to have got.
  Watermark furthest() const { return seen_.empty() ? std::nullopt : seen_.rbegin()->first; }

  // The tries that could have been committed next. With `before_a_gap`, they need not lead all the way to the
  // next state that was seen.
  std::vector<const FoundBatch*> successors(const pb::Version& run, bool before_a_gap = false) const {
    std::vector<const FoundBatch*> found;
    const Watermark from = watermark_of(run);
    for (auto [at, end] = tries_.equal_range(from); at != end; ++at) {
      const pb::Note::Batch& label = at->second->label;
      if (!was_fenced(label.seen(), from) && leads_on(run, label, before_a_gap)) found.push_back(at->second);
    }
    return found;
  }

  void see(const pb::Version& state) {
    seen_.emplace(watermark_of(state), &state);
    note_fences(state);
  }

  Tries sorted() const {
    Tries tries;
    std::set known(std::from_range, seen_ | std::views::keys);
    for (const pb::Version* seen : seen_ | std::views::values | std::views::take(seen_.size() - 1)) {
      for (pb::Version state = *seen;;) {
        const std::vector<const FoundBatch*> next = successors(state);
        if (next.empty()) break;
        RunState& after = tries.committed.emplace_back(next.front(), RunState()).second;
        for (const auto& [first_row, segment] : next.front()->segments)
          after.segments.push_back(to_record(segment, state.rows() + first_row));
        add_batch(state, next.front()->label, next.front()->label.process());
        after.version = state;
        if (!known.insert(watermark_of(state)).second) break;
      }
    }
    for (const auto& [from, batch] : tries_) {
      const Nanos end = batch->label.step().end();
      const auto next = known.upper_bound(from);
      const bool is_decided = next != known.end() && (*next < end || (*next == end && known.contains(from)));
      if (!is_decided && !was_fenced(batch->label.seen(), from)) tries.possible.push_back(batch);
    }
    return tries;
  }

 private:
  void note_fences(const pb::Version& state) {
    for (const uint64_t writer : state.live().fenced()) {
      Watermark& by = fenced_by_.try_emplace(writer, watermark_of(state)).first->second;
      by = std::min(by, watermark_of(state));
    }
    Watermark& by = forgotten_by_.try_emplace(state.live().forgotten(), watermark_of(state)).first->second;
    by = std::min(by, watermark_of(state));
  }

  // Whether the writer of `seen` is known to have been replaced before the run went beyond `from`.
  bool was_fenced(const pb::Version& seen, Watermark from) const {
    const auto fenced = fenced_by_.find(seen.live().writer());
    return (fenced != fenced_by_.end() && fenced->second <= from) ||
           std::any_of(forgotten_by_.upper_bound(takeovers_of(seen)), forgotten_by_.end(),
                       [&](const auto& forgotten) { return forgotten.second <= from; });
  }

  // Whether the run could have come through this batch to the next state in which it was seen.
  bool leads_on(pb::Version run, const pb::Note::Batch& batch, bool before_a_gap) const {
    const auto seen = seen_.upper_bound(watermark_of(run));
    try {
      add_batch(run, batch, batch.process());
    } catch (const Error&) {
      return false;
    }
    if (seen == seen_.end()) return true;
    if (seen->first > watermark_of(run)) return before_a_gap || !successors(run).empty();
    return seen->first == watermark_of(run) && is_same_state(run, *seen->second);
  }

  std::map<Watermark, const pb::Version*> seen_;  // States that were committed.
  std::multimap<Watermark, const FoundBatch*> tries_;
  std::map<uint64_t, Watermark>
      fenced_by_;  // By writer: the earliest state in which it is known to be fenced.
  std::map<uint32_t, Watermark> forgotten_by_;  // The same, by the number of writers that it has forgotten.
};

std::string text_of(Watermark watermark) { return watermark ? std::to_string(*watermark) : "its start"; }

}  // namespace

// Tries have been summed from release 0.5.0 on.
bool LastBatches::Entry::is_certain(const cluster::Findings& findings) const {
  return only_try && confirmed && (batch->label.added().tries_digest() != 0 || findings.is_complete());
}

void LastBatches::Entry::add_to(RunState& run, std::optional<uint64_t> stand_in) const {
  for (const auto& [first_row, segment] : batch->segments)
    run.segments.push_back(to_record(segment, run.version.rows() + first_row));
  add_batch(run.version, batch->label, stand_in.value_or(batch->label.process()));
  if (stand_in && batch->label.added().tries_digest() != 0)
    run.version.mutable_live()->mutable_appenders()->rbegin()->add_stands_for(run.version.tries_digest());
}

LastBatches find_last_batches(const pb::Version& run, const RunEvidence& evidence, Nanos closed_until,
                              const Holds& holds) {
  const Trail trail(run, evidence, closed_until);
  LastBatches last;
  pb::Version state = run;
  while (true) {
    const bool before_a_gap = trail.successors(state).empty();
    const std::vector<const FoundBatch*> next = trail.successors(state, before_a_gap);
    if (next.empty()) break;
    const auto end_of = [](const FoundBatch* batch) { return batch->label.step().end(); };
    const FoundBatch* longest = *std::ranges::max_element(next, {}, end_of);
    const pb::Note::Batch& label = longest->label;
    // Nothing that was acknowledged is lost with it, not even a batch that follows it.
    const auto may_go = [&](const FoundBatch* other) {
      if (other == longest) return true;
      pb::Version after = state;
      add_batch(after, other->label, other->label.process());
      return (end_of(other) == end_of(longest) || trail.successors(after, true).empty()) &&
             holds(*longest, *other);
    };
    if (!std::ranges::all_of(next, may_go)) {
      last.doubt = std::format(
          "different batches follow {}, and the disks do not show which was acknowledged; it would end "
          "before them",
          text_of(watermark_of(state)));
      return last;
    }
    const bool only_try = std::ranges::all_of(next, [&](const FoundBatch* other) {
      return other == longest || (label.packs().empty() && other->label.process() == label.process());
    });
    last.batches.push_back(
        {longest, only_try && !before_a_gap, trail.furthest() >= label.step().end() && !before_a_gap});
    add_batch(state, label, label.process());
  }
  if (trail.furthest() > watermark_of(state)) {
    last.doubt = std::format("it had reached {}, but a batch is missing from the disks; it would end at {}",
                             text_of(trail.furthest()), text_of(watermark_of(state)));
  }
  return last;
}

Tries sort_tries(const pb::Version& furthest, const RunEvidence& evidence, Nanos closed_until) {
  Trail trail(furthest, evidence, closed_until);
  trail.see(pb::Version::default_instance());
  for (const pb::Version& state : evidence.states) {
    if (leads_to(state, furthest)) trail.see(state);
  }
  return trail.sorted();
}

std::set<uint64_t> tries_stood_for(const pb::Version& saved, const RunEvidence& evidence) {
  std::set<uint64_t> sums{0};
  for (const pb::Version* state : evidence.committed()) sums.insert(state->tries_digest());
  const Tries tries = sort_tries(*evidence.furthest(), evidence, kNoWatermark);
  for (const RunState& after : tries.committed | std::views::values)
    sums.insert(after.version.tries_digest());
  std::set<uint64_t> ids;
  for (const pb::Version::Appender& appender : saved.live().appenders()) {
    for (const uint64_t sum : appender.stands_for()) {
      for (const uint64_t before : sums) {
        if (evidence.batches.contains(sum - before)) ids.insert(sum - before);
      }
      sums.insert(sum);
    }
  }
  return ids;
}

}  // namespace corrow::dataset
