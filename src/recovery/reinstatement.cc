#include "recovery/reinstatement.h"

#include <algorithm>
#include <ranges>

#include "catalog/restore.h"
#include "live/compaction.h"
#include "live/live_steps.h"
#include "snapshots/losses.h"
#include "writing/notes.h"
#include "writing/writing.h"

namespace corrow::dataset {
namespace {

// Well within what the catalog takes in one commit.
constexpr size_t kKeysInCommit = Kv::kMaxOperations / 8;

// Segments that give way to others, which start at the same row.
struct Swap {
  std::vector<pb::Segment> out;
  std::vector<pb::Segment> in;
};

// Each swap leaves the saved segments without a gap or an overlap. There is at least one.
std::vector<Swap> plan_swaps(std::span<const pb::Segment> saved, std::span<const pb::Segment> wanted) {
  std::vector<Swap> swaps(1);
  while (!saved.empty() || !wanted.empty()) {
    const bool level = !wanted.empty() && (saved.empty() || saved[0].first_row() == wanted[0].first_row());
    if (level && swaps.back().out.size() + swaps.back().in.size() >= kKeysInCommit) swaps.emplace_back();
    const bool takes_saved =
        !saved.empty() && (wanted.empty() || saved[0].first_row() <= wanted[0].first_row());
    const bool takes_wanted = level || !takes_saved;
    const bool same = takes_saved && takes_wanted && saved[0].footer() == wanted[0].footer();
    if (takes_saved && !same) swaps.back().out.push_back(saved[0]);
    if (takes_wanted && !same) swaps.back().in.push_back(wanted[0]);
    saved = saved.subspan(takes_saved);
    wanted = wanted.subspan(takes_wanted);
  }
  return swaps;
}

// Nodes lay their snapshots out anew, and this one compacts the run if need be.
void note_moved_rows(Transaction& transaction, const std::string& dataset, VersionId id, NodeId self) {
  const auto saved = transaction.get<pb::Layout>(key::layout(dataset));
  pb::Layout layout = saved ? *saved : pb::Layout();
  layout.set_live_merges(layout.live_merges() + 1);
  layout.set_closed_merges(layout.closed_merges() + 1);
  transaction.put(key::layout(dataset), std::move(layout));
  claim_compaction(transaction, dataset, id, self);
}

// The saved pages stay.
void put_once_live(Transaction& transaction, const std::string& dataset, VersionId id, pb::Version version) {
  if (const auto saved = transaction.get<pb::Version>(key::version(id))) {
    version.mutable_recorded()->DeleteSubrange(0, static_cast<int>(saved->paged_intervals()));
    version.set_paged_intervals(saved->paged_intervals());
  }
  put_live_version(transaction, dataset, id, std::move(version));
}

}  // namespace

void Reinstatement::check_turn(Transaction& transaction) const {
  if (get_recovery(transaction).restore().recoverer() != recoverer_)
    fail(Fault::kRetry, "another node has taken the recovery over");
}

void Reinstatement::transact(const std::function<void(Transaction&)>& body) const {
  context_.catalog.transact([&](Transaction& transaction) {
    check_turn(transaction);
    body(transaction);
  });
}

void Reinstatement::adopt(const std::set<ObjectId>& objects) const {
  salvage_.adopt(findings_, objects, std::bind_front(&Reinstatement::check_turn, this));
}

// What the disks lack is adopted too: reading it then fails, as for any data that is lost.
void Reinstatement::adopt_contents(VersionId id, std::span<const SegmentInfo> segments) const {
  adopt({std::from_range, objects_of(segments)});
  std::set<ObjectId> packs;
  for (const SegmentInfo& segment : segments) {
    if (findings_.has(object_of(segment)))
      packs.insert_range(records_by_pack(context_.reader, segment) | std::views::keys);
  }
  adopt(packs);
  const std::set<uint64_t> volumes(std::from_range, packs | std::views::transform(&ObjectId::volume));
  for (const auto some : volumes | std::views::chunk(kKeysInCommit)) {
    transact([&](Transaction& transaction) {
      for (const uint64_t volume : some) put_use(transaction, id.write, volume, {id.run});
    });
  }
}

void Reinstatement::put_run(const std::string& dataset, const RunState& run) const {
  std::vector<pb::Segment> saved;
  context_.catalog.view().scan<pb::Segment>(
      key::segments(run.id), [&](const std::string&, const auto& segment) { saved.push_back(*segment); });
  const std::vector<Swap> swaps = plan_swaps(saved, run.segments);
  std::vector<SegmentInfo> added;
  for (const Swap& swap : swaps) {
    for (const pb::Segment& segment : swap.in) added.push_back(from_record(segment));
  }
  adopt_contents(run.id, added);
  // The run's notes may be gone from the disks. The recovery ends by writing one that replaces them.
  for (bool more = watermark_of(run.version).has_value(); more;) {
    transact([&](Transaction& transaction) {
      const std::vector<ObjectId> notes = some_run_notes(transaction.unguarded(), run.id);
      drop_run_notes(transaction, run.id, notes);
      more = !notes.empty();
    });
  }
  for (const Swap& swap : swaps) {
    transact([&](Transaction& transaction) {
      for (const pb::Segment& segment : swap.out) {
        transaction.erase(key::segment(run.id, segment.first_row()));
        // One beyond the rows is left from a try that was cut short, and may be wanted again.
        if (segment.first_row() < run.version.rows())
          release_object(transaction, object_of(from_record(segment)));
      }
      for (const pb::Segment& segment : swap.in)
        transaction.put(key::segment(run.id, segment.first_row()), segment);
      if (watermark_of(run.version)) note_moved_rows(transaction, dataset, run.id, context_.options.self);
      if (&swap != &swaps.back()) return;
      if (run.version.has_live()) return put_once_live(transaction, dataset, run.id, run.version);
      transaction.put(key::version(run.id), run.version);
    });
  }
}

void Reinstatement::put_step(const std::string& dataset, const pb::Note::Step& step) const {
  transact([&](Transaction& transaction) {
    if (transaction.get<pb::Change>(key::change(dataset, step.revision()))) return;
    put_change(transaction, dataset, step.revision(), step.change());
    // A load that was under way at the backup would be taken for abandoned, and its objects released.
    const std::string key = key::staging(step.change().runs(0).write());
    const auto staging = transaction.get<pb::Staging>(key);
    if (!staging || staging->state() != pb::Staging::OPEN) return;
    transaction.put(key,
                    published(*staging, std::vector<pb::Change::Run>(std::from_range, step.change().runs())));
  });
}

}  // namespace corrow::dataset
