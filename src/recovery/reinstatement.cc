#include "recovery/reinstatement.h"

#include <algorithm>
#include <ranges>

#include "base/threads.h"
#include "live/compaction.h"
#include "live/rewrite.h"
#include "recovery/run_states.h"
#include "removal/release.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "snapshots/expiry.h"
#include "snapshots/losses.h"
#include "snapshots/snapshot_id.h"
#include "snapshots/tags.h"
#include "volumes/volume.h"
#include "writing/notes.h"
#include "writing/writing.h"

namespace corrow::dataset {
namespace {

constexpr size_t kSwapsAtOnce = 1024;
// More would starve a small machine's own calls, so that the holders seem silent and the reads fail.
constexpr unsigned kReadsForEachCore = 2;
constexpr unsigned kMostParallelReads = 16;
constexpr int kReadTries = 3;
// The records that come with a run's segments, or with a change.
constexpr size_t kKeysBesides = 4;

unsigned parallel_reads() { return std::min(kReadsForEachCore * core_count(), kMostParallelReads); }

std::map<ObjectId, uint64_t> read_packs(ObjectReader& reader, const SegmentInfo& segment) {
  for (int tries = 1;; ++tries) {
    try {
      return records_by_pack(reader, segment);
    } catch (const Error& error) {
      if (error.fault() != Fault::kRetry || tries == kReadTries) throw;
    }
  }
}

// Joins small steps, in order, into as few commits as the catalog takes.
class Commits {
 public:
  Commits(const Reinstatement& catalog, size_t most_keys) : catalog_(catalog), most_keys_(most_keys) {}

  // `step` writes about so many keys and bytes. It may run as late as flush().
  void add(size_t keys, size_t bytes, std::function<void(Transaction&)> step) {
    keys += bytes / (Kv::kMaxCommitBytes / Kv::kMaxOperations);
    if (keys_ + keys > most_keys_) flush();
    keys_ += keys;
    steps_.push_back(std::move(step));
  }

  void flush() {
    if (steps_.empty()) return;
    catalog_.transact([&](Transaction& transaction) {
      for (const auto& step : steps_) step(transaction);
    });
    steps_.clear();
    keys_ = 0;
  }

 private:
  const Reinstatement& catalog_;
  const size_t most_keys_;
  size_t keys_ = 0;
  std::vector<std::function<void(Transaction&)>> steps_;
};

// Segments that give way to others, which start at the same row.
struct Swap {
  std::vector<pb::Segment> out;
  std::vector<pb::Segment> in;
  uint64_t rows_in = 0;
};

// Each swap leaves the saved segments without a gap or an overlap. There is at least one.
std::vector<Swap> plan_swaps(std::span<const pb::Segment> saved, std::span<const pb::Segment> wanted,
                             size_t most_keys, uint64_t most_rows) {
  std::vector<Swap> swaps(1);
  while (!saved.empty() || !wanted.empty()) {
    const bool level = !wanted.empty() && (saved.empty() || saved[0].first_row() == wanted[0].first_row());
    const Swap& last = swaps.back();
    if (level && (last.out.size() + last.in.size() >= most_keys || last.rows_in >= most_rows))
      swaps.emplace_back();
    const bool takes_saved =
        !saved.empty() && (wanted.empty() || saved[0].first_row() <= wanted[0].first_row());
    const bool takes_wanted = level || !takes_saved;
    const bool same = takes_saved && takes_wanted && saved[0].footer() == wanted[0].footer();
    if (takes_saved && !same) swaps.back().out.push_back(saved[0]);
    if (takes_wanted && !same) swaps.back().rows_in += swaps.back().in.emplace_back(wanted[0]).rows();
    saved = saved.subspan(takes_saved);
    wanted = wanted.subspan(takes_wanted);
  }
  return swaps;
}

// Nodes then lay their snapshots out anew.
void note_moved_rows(Transaction& transaction, const std::string& dataset) {
  const auto saved = transaction.get<pb::Layout>(key::layout(dataset));
  pb::Layout layout = saved ? *saved : pb::Layout();
  layout.set_live_merges(layout.live_merges() + 1);
  layout.set_closed_merges(layout.closed_merges() + 1);
  transaction.put(key::layout(dataset), std::move(layout));
}

// The saved pages stay.
void put_once_live(Transaction& transaction, const std::string& dataset, VersionId id, pb::Version version) {
  if (const auto saved = transaction.get<pb::Version>(key::version(id))) {
    version.mutable_recorded()->DeleteSubrange(0, static_cast<int>(saved->paged_intervals()));
    version.set_paged_intervals(saved->paged_intervals());
  }
  put_live_version(transaction, dataset, id, std::move(version));
}

void put_swap(Transaction& transaction, const RunState& run, const Swap& swap) {
  for (const pb::Segment& segment : swap.out) {
    transaction.erase(key::segment(run.id, segment.first_row()));
    // One beyond the rows is left from a try that was cut short, and may be wanted again.
    if (segment.first_row() < run.version.rows())
      release_object(transaction, object_of(from_record(segment)));
  }
  for (const pb::Segment& segment : swap.in)
    transaction.put(key::segment(run.id, segment.first_row()), segment);
}

// Whether saving the run would change nothing. A recovery that awaits its agreement goes over each live run
// again and again.
bool is_in_place(const CatalogView& view, const RunState& run, NodeId self) {
  const auto saved = saved_state(view, run.id);
  const auto job = view.get<pb::Untidy>(key::untidy(run.id));
  return saved && saved->version.SerializeAsString() == run.version.SerializeAsString() &&
         std::ranges::equal(saved->segments, run.segments, {}, &pb::Segment::footer, &pb::Segment::footer) &&
         some_run_notes(view, run.id).empty() && (!watermark_of(run.version) || (job && job->node() == self));
}

// Undoes an adoption. A release would be for good, but what is only out of reach may turn up again.
void forget_object(Transaction& transaction, ObjectId object) {
  cluster::edit_volume(transaction, object.volume, [&](cluster::Volume& volume) {
    if (!contains(live_objects(volume), object.number)) return false;
    const cluster::NumberSet gone = cluster::set_of({object.number});
    volume.set_sealed(true);
    *volume.mutable_committed() = volume.committed() - gone;
    *volume.mutable_written_off() = volume.written_off() - gone;
    for (cluster::Slot& slot : *volume.mutable_slots()) *slot.mutable_missing() = slot.missing() - gone;
    return true;
  });
}

bool is_settled(const CatalogView& view, const pb::Note::NamedTag& tag) {
  const auto saved = view.get<pb::Tag>(key::tags(tag.dataset()) + tag.name());
  // An import may move its tags, and its changes say where to.
  return saved ? saved->snapshot() == tag.snapshot() || !saved->original().empty()
               : view.find(key::untagged(tag.dataset(), tag.name())) != nullptr;
}

// The tag's removal was replayed while the catalog lacked the tag, so the log does not have the tag either.
bool is_removed_unseen(const CatalogView& view, const pb::Note::NamedTag& tag) {
  const auto removed = view.read<pb::Tag>(key::untagged(tag.dataset(), tag.name()));
  return removed && removed->snapshot().empty();
}

// Without its holds.
pb::Tag tag_of(const pb::Note::NamedTag& named) {
  pb::Tag tag;
  tag.set_snapshot(named.snapshot());
  *tag.mutable_author() = named.author();
  tag.set_follows(named.follows());
  return tag;
}

}  // namespace

std::set<std::string> doubts_about_tags(const CatalogView& view, std::span<const pb::Note::NamedTag> tags) {
  std::set<std::string> doubts;
  for (const pb::Note::NamedTag& tag : tags) {
    if (is_settled(view, tag)) continue;
    doubts.insert(
        std::format("dataset '{}': the disks show the tag '{}' for the snapshot {}; it would be given up",
                    tag.dataset(), tag.name(), tag.snapshot()));
  }
  return doubts;
}

bool is_saved(const CatalogView& view, VersionId id) {
  const auto staging = view.get<pb::Staging>(key::staging(id.write));
  return view.find(key::version(id)) != nullptr && (!staging || staging->state() != pb::Staging::OPEN);
}

std::optional<RunState> saved_state(const CatalogView& view, VersionId id) {
  if (view.find(key::version(id)) == nullptr) return std::nullopt;
  const pb::Note::Run run = describe_run(view, id);
  return RunState{id, run.version(), {std::from_range, run.segments()}};
}

void put_step(Transaction& transaction, const std::string& dataset, const pb::Note::Step& step) {
  if (transaction.get<pb::Change>(key::change(dataset, step.revision()))) return;
  put_change(transaction, dataset, step.revision(), step.change());
  if (step.change().has_removal()) return;
  // A load that was under way at the backup would be taken for abandoned, and its objects released.
  const std::string key = key::staging(step.change().runs(0).write());
  const auto staging = transaction.get<pb::Staging>(key);
  if (!staging || staging->state() != pb::Staging::OPEN) return;
  transaction.put(key,
                  published(*staging, std::vector<pb::Change::Run>(std::from_range, step.change().runs())));
}

std::set<ObjectId> notes_in(const CatalogView& view) {
  std::set<ObjectId> notes;
  cluster::all_volumes(view)([&](uint64_t id, const cluster::VolumePtr& volume) {
    if (cluster::tier_of(id) != cluster::kIndex) return;
    for (const uint32_t number : numbers_in(live_objects(*volume))) notes.insert({id, number});
  });
  view.scan<pb::Segment>(key::kSegments, [&](const std::string&, const auto& segment) {
    notes.erase(object_of(from_record(*segment)));
  });
  view.scan<pb::Staged>(key::kStaged, [&](const std::string&, const auto& staged) {
    for (const pb::Object& object : staged->objects()) notes.erase(from_record(object));
  });
  view.scan<cluster::Volume>(cluster::kRecodedPrefix, [&](const std::string&, const auto& volume) {
    notes.erase({volume->recoding().map().volume(), volume->recoding().map().object()});
  });
  return notes;
}

struct Reinstatement::Part {
  const RunState* run;
  Swap swap;
  bool is_last;
};

void Reinstatement::transact(const std::function<void(Transaction&)>& body) const {
  context_.catalog.transact([&](Transaction& transaction) {
    check_turn_(transaction);
    body(transaction);
  });
}

void Reinstatement::adopt(const std::set<ObjectId>& objects) const {
  if (!objects.empty()) salvage_.adopt(findings_, objects, check_turn_);
}

// What the disks lack is adopted too: reading it then fails, as for any data that is lost.
void Reinstatement::adopt_contents(const Contents& contents) {
  std::set<ObjectId> objects;
  for (const auto& segments : contents | std::views::values) objects.insert_range(objects_of(segments));
  adopt(objects);

  Commits commits(*this, context_.options.keys_in_recovery_commit);
  ThreadPool pool(parallel_reads());
  std::vector<std::pair<VersionId, std::future<std::map<ObjectId, uint64_t>>>> reads;
  for (const auto& [id, segments] : contents) {
    for (const SegmentInfo& segment : segments) {
      if (findings_.has(object_of(segment))) {
        reads.emplace_back(id, pool.submit([&] { return read_packs(context_.reader, segment); }));
      } else {
        pb::Unread unread;
        unread.set_write(id.write);
        unread.set_run(id.run);
        commits.add(1, 0,
                    [id, unread](Transaction& transaction) { transaction.put(key::unread(id), unread); });
      }
    }
  }
  std::map<VersionId, std::set<ObjectId>> packs;
  for (auto& [id, read] : reads) {
    packs[id].insert_range(read.get() | std::views::keys);
    progress_(std::format("reading the index: {} segments so far", ++segments_read_));
  }
  commits.flush();
  adopt_packs(packs);
}

void Reinstatement::adopt_records(VersionId id, std::span<const Address> records) const {
  std::set<ObjectId> packs;
  for (const Address& address : records) {
    if (address.volume != 0) packs.insert({address.volume, address.object});
  }
  adopt_packs({{id, packs}});
}

void Reinstatement::adopt_packs(const std::map<VersionId, std::set<ObjectId>>& packs) const {
  std::map<std::pair<uint64_t, uint64_t>, std::set<uint32_t>> uses;  // By write and volume.
  for (const auto& [id, own] : packs) {
    for (const ObjectId& pack : own) uses[{id.write, pack.volume}].insert(id.run);
  }
  adopt({std::from_range, packs | std::views::values | std::views::join});
  Commits commits(*this, context_.options.keys_in_recovery_commit);
  for (const auto& [use, runs] : uses) {
    commits.add(1, runs.size() * sizeof(uint32_t),
                [&](Transaction& transaction) { put_use(transaction, use.first, use.second, runs); });
  }
  commits.flush();
}

void Reinstatement::read_unread() {
  std::vector<VersionId> ids;
  context_.catalog.view().scan<pb::Unread>(key::kUnread, [&](const std::string&, const auto& unread) {
    ids.push_back({unread->write(), unread->run()});
  });
  const auto is_found = [&](const SegmentInfo& segment) { return findings_.has(object_of(segment)); };
  for (const VersionId id : ids) {
    const std::vector<SegmentInfo> segments = segments_of(context_.catalog.view(), id);
    if (std::ranges::none_of(segments, is_found)) continue;
    adopt_contents({{id, segments}});
    if (std::ranges::all_of(segments, is_found))
      transact([&](Transaction& transaction) { transaction.erase(key::unread(id)); });
  }
}

// The merged segment itself would not do: it may have more rows than the run has kept.
void Reinstatement::replace_lost_segments(const Evidence& evidence, Kv::Revision listed_from,
                                          bool may_be_wanted) {
  for (const auto& [dataset, run] : evidence.rewritten) {
    const VersionId id = run.id;
    const pb::Segment& source = run.segments.front();
    const SegmentInfo stored = from_record(source);
    std::vector<pb::Segment> lost;
    {
      const CatalogView view = context_.catalog.view();
      const auto saved = view.read<pb::Version>(key::version(id));
      if (!saved || is_released(view, object_of(stored))) continue;
      const Nanos shared = saved->has_live() ? shared_until(*saved, run.version) : INT64_MAX;
      view.scan<pb::Segment>(key::segments(id), [&](const std::string& key, const auto& segment) {
        if (view.find(key)->changed() <= listed_from && !findings_.has(object_of(from_record(*segment))) &&
            segment->last_time() < shared && segment->first_row() >= source.first_row() &&
            segment->first_row() + segment->rows() <= source.first_row() + source.rows())
          lost.push_back(*segment);
      });
    }
    if (lost.empty()) continue;
    adopt({object_of(stored)});
    for (const pb::Segment& segment : lost) {
      const SegmentInfo input = from_record(segment);
      Table rows =
          read_rows_in_bulk(context_.reader, stored, segment.first_row() - source.first_row(), input.rows);
      adopt_records(id, addresses_of(rows));
      replace_segments(context_, {dataset, id, segment.first_row(), {&input, 1}}, std::move(rows), {},
                       [&](Transaction& transaction) {
                         note_moved_rows(transaction, dataset);
                         return true;
                       });
    }
    if (!may_be_wanted)
      transact([&](Transaction& transaction) { release_object(transaction, object_of(stored)); });
  }
}

bool Reinstatement::is_usable(ObjectId object) const {
  const CatalogView view = context_.catalog.view();
  return findings_.has(object) && !is_released(view, object) && !is_being_freed(view, object);
}

bool Reinstatement::is_whole(const pb::Segment& segment) const {
  const SegmentInfo stored = from_record(segment);
  if (!is_usable(object_of(stored))) return false;
  progress_("checking the writes that have turned up");
  adopt({object_of(stored)});
  return std::ranges::all_of(read_packs(context_.reader, stored) | std::views::keys,
                             std::bind_front(&Reinstatement::is_usable, this));
}

// They may be gone from the disks. The recovery ends by writing one that replaces them.
void Reinstatement::drop_notes(VersionId id) const {
  while (!some_run_notes(context_.catalog.view(), id).empty()) {
    transact([&](Transaction& transaction) {
      drop_run_notes(transaction, id, some_run_notes(transaction.unguarded(), id));
    });
  }
}

void Reinstatement::put_parts(const std::string& dataset, std::span<const Part> parts) {
  Contents added;
  for (const Part& part : parts) {
    for (const pb::Segment& segment : part.swap.in) added[part.run->id].push_back(from_record(segment));
  }
  adopt_contents(added);
  Commits commits(*this, context_.options.keys_in_recovery_commit);
  for (const Part& part : parts) {
    drop_notes(part.run->id);
    const size_t keys = 2 * part.swap.out.size() + part.swap.in.size() + kKeysBesides;
    commits.add(keys, part.is_last ? part.run->version.ByteSizeLong() : 0, [&](Transaction& transaction) {
      const RunState& run = *part.run;
      put_swap(transaction, run, part.swap);
      if (watermark_of(run.version) || !part.swap.out.empty()) note_moved_rows(transaction, dataset);
      if (watermark_of(run.version) && (part.is_last || transaction.get<pb::Version>(key::version(run.id))))
        claim_compaction(transaction, dataset, run.id, context_.options.self);
      if (!part.is_last) return;
      if (run.version.has_live()) return put_once_live(transaction, dataset, run.id, run.version);
      transaction.put(key::version(run.id), run.version);
    });
  }
  commits.flush();
}

// It commits after each round of reads. No later try reads a segment that is in the catalog.
void Reinstatement::put_runs(const std::string& dataset, std::span<const RunState> runs) {
  const uint64_t full = context_.options.segment_rows;
  std::vector<Part> parts;
  uint64_t rows = 0;
  for (const RunState& run : runs) {
    if (is_in_place(context_.catalog.view(), run, context_.options.self)) continue;
    std::vector<pb::Segment> saved;
    context_.catalog.view().scan<pb::Segment>(
        key::segments(run.id), [&](const std::string&, const auto& segment) { saved.push_back(*segment); });
    std::vector<Swap> swaps = plan_swaps(saved, run.segments, context_.options.keys_in_recovery_commit, full);
    for (Swap& swap : swaps) {
      rows += swap.rows_in;
      const bool is_last = &swap == &swaps.back();
      parts.push_back({&run, std::move(swap), is_last});
      if (rows < parallel_reads() * full && parts.size() < kSwapsAtOnce) continue;
      put_parts(dataset, std::exchange(parts, {}));
      rows = 0;
    }
  }
  put_parts(dataset, parts);
}

void Reinstatement::put_copy(const std::string& dataset, const RunState& run) const {
  transact([&](Transaction& transaction) {
    if (transaction.get<pb::Version>(key::version(run.id))) return;
    put_swap(transaction, run, {.in = run.segments});
    put_once_live(transaction, dataset, run.id, run.version);
  });
}

void Reinstatement::put_freed(const std::map<VersionId, pb::Version>& versions) const {
  Commits commits(*this, context_.options.keys_in_recovery_commit);
  for (const auto& [id, version] : versions)
    commits.add(1, version.ByteSizeLong(),
                [&](Transaction& transaction) { transaction.put(key::version(id), version); });
  commits.flush();
}

void Reinstatement::put_steps(const std::string& dataset, std::span<const pb::Note::Step* const> steps,
                              const std::multimap<uint64_t, RunState>& freed_live) const {
  Commits commits(*this, context_.options.keys_in_recovery_commit);
  for (const pb::Note::Step* step : steps) {
    const pb::Imported& imported = step->change().imported();
    const size_t tags = imported.tags_size() + 2 * imported.untagged_size();
    commits.add(kKeysBesides + tags, step->ByteSizeLong(), [&, step](Transaction& transaction) {
      for (auto [at, end] = freed_live.equal_range(step->revision()); at != end; ++at)
        transaction.put(key::version(at->second.id), at->second.version);
      put_step(transaction, dataset, *step);
    });
  }
  commits.flush();
}

void Reinstatement::put_tags(std::span<const pb::Note::NamedTag> tags) const {
  for (const pb::Note::NamedTag& named : tags) {
    const std::string key = key::tags(named.dataset()) + named.name();
    const std::string untagged = key::untagged(named.dataset(), named.name());
    if (is_removed_unseen(context_.catalog.view(), named))
      transact([&](Transaction& transaction) { transaction.put(untagged, tag_of(named)); });
    if (is_settled(context_.catalog.view(), named)) continue;
    progress_(std::format("replaying the tag '{}' of dataset '{}'", named.name(), named.dataset()));
    const SnapshotId id = SnapshotId::parse(named.snapshot()).value();
    transact([&](Transaction& transaction) {
      const CatalogView& view = transaction.unguarded();
      if (transaction.get<pb::Tag>(key) || transaction.get<pb::Tag>(untagged) ||
          id.revision > latest_revision(view, named.dataset()) ||
          has_expired(view, named.dataset(), id.revision))
        return;
      const RunTable table = replay(view, named.dataset(), {}, id.revision);
      if (!holds_snapshot(view, table, id)) return;
      put_tag(transaction, named, table);
    });
  }
  for (const pb::Note::NamedTag& named : tags) {
    if (named.holds_until() > 0) transact([&](Transaction& transaction) { extend_hold(transaction, named); });
  }
}

void Reinstatement::owe_all_notes(const std::set<std::string>& datasets) const {
  Commits commits(*this, context_.options.keys_in_recovery_commit);
  for (const std::string& dataset : datasets)
    commits.add(1, 0, [&](Transaction& transaction) { transaction.erase(key::noted(dataset)); });
  commits.flush();
}

void Reinstatement::note_all(const std::set<std::string>& datasets) const {
  note_all_changes(context_, datasets, [&](size_t done) {
    progress_(std::format("writing new notes: {} of {} datasets", done, datasets.size()));
  });
}

void Reinstatement::forget_lost_notes(std::set<ObjectId> notes, const std::set<std::string>& datasets) const {
  std::erase_if(notes, [&](ObjectId note) { return findings_.has(note); });
  if (notes.empty()) return;
  owe_all_notes(datasets);
  Commits commits(*this, context_.options.keys_in_recovery_commit);
  for (const ObjectId& note : notes)
    commits.add(1, 0, [&](Transaction& transaction) { forget_object(transaction, note); });
  commits.flush();
}

}  // namespace corrow::dataset
