#include "live/compaction.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "live/rewrite.h"
#include "writing/notes.h"
#include "writing/writing.h"

namespace corrow::dataset {
namespace {

constexpr size_t kLeastInMerge = 8;
constexpr size_t kLeastNotesInMerge = 64;
constexpr size_t kMostInMerge = 512;
// In a live run a row is rewritten only into a segment this many times as big, which bounds how often it is.
constexpr size_t kLeastGrowth = 3;

VersionId version_id(const pb::Untidy& job) { return {job.write(), job.run()}; }

bool is_live(const RunTable& table, const pb::Untidy& job) {
  return table.live && table.live->id == version_id(job);
}

void count_merge(Context& context, Transaction& transaction, const pb::Untidy& job) {
  const auto saved = transaction.get<pb::Layout>(key::layout(job.dataset()));
  pb::Layout layout = saved ? *saved : pb::Layout();
  if (is_live(*context.tables.latest(transaction, job.dataset()), job)) {
    layout.set_live_merges(layout.live_merges() + 1);
  } else {
    layout.set_closed_merges(layout.closed_merges() + 1);
  }
  transaction.put(key::layout(job.dataset()), std::move(layout));
}

void merge(Context& context, const pb::Untidy& job, std::span<const SegmentInfo> inputs, uint64_t first_row,
           bool live) {
  const auto count = [&](Transaction& transaction) {
    // Without this record, nodes expect no merge in the run.
    if (!transaction.get<pb::Untidy>(key::untidy(version_id(job)))) return false;
    count_merge(context, transaction, job);
    return true;
  };
  rewrite_segments(context, {job.dataset(), version_id(job), first_row, inputs}, {.steady = live}, count);
  context.counters["segments_compacted"] += std::ssize(inputs);
  for (const SegmentInfo& input : inputs) context.counters["rows_compacted"] += input.rows;
}

// Replaces the notes of batches without events, if there are enough of them. False if not.
bool merge_notes(Context& context, const pb::Untidy& job, bool live) {
  if (some_run_notes(context.catalog.view(), version_id(job)).size() < (live ? kLeastNotesInMerge : 2))
    return false;
  note_run(context, job.dataset(), version_id(job));
  return true;
}

// False if nothing more is due.
bool compact_once(Context& context, const pb::Untidy& job) {
  std::vector<SegmentInfo> segments;
  size_t full_rows = 0;
  bool live = false;
  {
    const CatalogView view = context.catalog.view();
    segments = segments_of(view, version_id(job));
    full_rows = full_segment_rows(context, schema_of(*version_of(view, version_id(job))));
    live = is_live(*context.tables.latest(view, job.dataset()), job);
  }
  const auto rows = segments | std::views::transform(&SegmentInfo::rows) | std::ranges::to<std::vector>();
  if (const auto chosen = choose_merge(rows, full_rows, live)) {
    const auto [first, end] = *chosen;
    merge(context, job, std::span(segments).subspan(first, end - first),
          std::accumulate(rows.begin(), rows.begin() + first, uint64_t{0}), live);
    return true;
  }
  if (merge_notes(context, job, live)) return true;
  if (!live) {
    context.catalog.transact(
        [&](Transaction& transaction) { transaction.erase(key::untidy(version_id(job))); });
  }
  return false;
}

}  // namespace

std::optional<std::pair<size_t, size_t>> choose_merge(std::span<const uint32_t> rows, size_t full_rows,
                                                      bool live) {
  for (size_t first = 0; first < rows.size(); ++first) {
    size_t end = first;
    size_t total = 0;
    size_t largest = 0;
    for (; end < rows.size() && end - first < kMostInMerge && total + rows[end] <= full_rows; ++end) {
      total += rows[end];
      largest = std::max<size_t>(largest, rows[end]);
    }
    const size_t count = end - first;
    const bool can_grow = live && (end == rows.size() || count == kMostInMerge);
    if (can_grow ? count >= kLeastInMerge && total >= largest * kLeastGrowth : count >= 2)
      return {{first, end}};
  }
  return std::nullopt;
}

void claim_compaction(Transaction& transaction, const std::string& dataset, VersionId id, NodeId node) {
  const auto saved = transaction.get<pb::Untidy>(key::untidy(id));
  if (saved && saved->node() == node) return;
  pb::Untidy job;
  job.set_dataset(dataset);
  job.set_write(id.write);
  job.set_run(id.run);
  job.set_node(node);
  transaction.put(key::untidy(id), std::move(job));
}

// A live run's job follows its writer. A closed run's has no one to follow if its node is lost.
void Compactor::adopt_if_closed(const pb::Untidy& job) {
  context_.catalog.transact([&](Transaction& transaction) {
    const auto saved = transaction.get<pb::Untidy>(key::untidy(version_id(job)));
    const auto table = context_.tables.latest(transaction.unguarded(), job.dataset());
    if (!saved || saved->node() != job.node() || is_live(*table, job)) return;
    claim_compaction(transaction, job.dataset(), version_id(job), context_.options.self);
  });
}

bool Compactor::step() {
  std::vector<std::shared_ptr<const pb::Untidy>> jobs;
  std::vector<std::shared_ptr<const pb::Untidy>> overdue;
  const auto now = Clock::now();
  const auto seen_before = std::exchange(seen_, {});
  context_.catalog.view().scan<pb::Untidy>(key::kUntidy, [&](const std::string& key, const auto& job) {
    if (job->node() == context_.options.self) return jobs.push_back(job);
    const auto seen = seen_before.find({key, job->node()});
    const auto since = seen != seen_before.end() ? seen->second : now;
    if (now - since > context_.patience()) return overdue.push_back(job);
    seen_[{key, job->node()}] = since;
  });
  for (const auto& job : overdue) adopt_if_closed(*job);
  bool merged = false;
  // One run whose segments are out of reach does not hold up the others.
  std::exception_ptr failure;
  for (const auto& job : jobs) {
    try {
      merged |= compact_once(context_, *job);
    } catch (const Error&) {
      failure = std::current_exception();
    }
  }
  if (failure && !merged) std::rethrow_exception(failure);
  return merged;
}

}  // namespace corrow::dataset
