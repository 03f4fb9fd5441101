#include "load/staging.h"

#include <algorithm>
#include <climits>
#include <ranges>

#include "base/text.h"
#include "catalog/restore.h"
#include "load/offers.h"
#include "snapshots/events.h"
#include "snapshots/usage.h"
#include "volumes/label.h"
#include "writing/digest.h"
#include "writing/receipts.h"

namespace corrow::dataset {
namespace {

// Well within what the catalog takes in one commit.
constexpr size_t kKeysInCommit = Kv::kMaxOperations / 4;
constexpr size_t kBytesInCommit = Kv::kMaxCommitBytes / 4;
// A failed write would cost the whole upload, so a load sits out a stall of the catalog or of many nodes.
constexpr Duration kRetryWritesFor = 20s;

// Removes some of what the load left behind, and returns false if that was all.
bool remove_leftovers(Transaction& transaction, uint64_t write, const pb::Staging& staging) {
  const auto is_published = [&](uint32_t run) {
    return std::ranges::binary_search(staging.published(), run);
  };
  size_t removed = 0;
  const auto erase_unless_published = [&](const std::string& key, const std::string& prefix) {
    if (is_published(leading_number<uint32_t>(key.substr(prefix.size())))) return false;
    if (removed++ < kKeysInCommit) transaction.erase(key);
    return true;
  };
  const CatalogView& view = transaction.unguarded();
  const std::string versions = key::versions(write);
  view.scan<pb::Version>(versions,
                         [&](const std::string& key, const auto&) { erase_unless_published(key, versions); });
  const std::string segments = key::segments(write);
  std::set<ObjectId> in_use;
  view.scan<pb::Segment>(segments, [&](const std::string& key, const auto& segment) {
    if (!erase_unless_published(key, segments)) in_use.insert(object_of(from_record(*segment)));
  });
  view.scan<pb::Staged>(key::staged(write), [&](const std::string& key, const auto& staged) {
    if (removed++ >= kKeysInCommit) return;
    transaction.erase(key);
    if (std::ranges::any_of(staged->raw_of_runs(), is_published)) return;
    for (const pb::Object& record : staged->objects()) {
      const ObjectId object = from_record(record);
      if (in_use.contains(object)) continue;
      release_object(transaction, object);
      ++removed;
    }
  });
  view.scan<pb::Use>(key::uses(write), [&](const std::string& key, const auto& use) {
    if (std::ranges::all_of(use->runs(), is_published) || removed++ >= kKeysInCommit) return;
    pb::Use rest;
    for (const uint32_t run : use->runs() | std::views::filter(is_published)) rest.add_runs(run);
    rest.runs().empty() ? transaction.erase(key) : transaction.put(key, std::move(rest));
  });
  return removed > 0;
}

// A load that was under way at a backup may have been acknowledged, and a disk may yet show that. What is
// released can't come back.
bool may_turn_up(const CatalogView& view, uint64_t write, NodeId self) {
  const auto lineage = last_restore(view);
  const Record* staging = view.find(key::staging(write));
  if (!lineage || !staging || staging->changed() > lineage->restore().revision()) return false;
  return disk_awaits_review(view, self) ||
         (lineage->restore().lacked_many() && !lineage->restore().unheard().empty());
}

}  // namespace

void Stagings::upkeep() {
  std::map<uint64_t, std::shared_ptr<const pb::Staging>> stagings;
  context_.catalog.view().scan<pb::Staging>(key::kStagings, [&](const std::string& key, const auto& staging) {
    stagings[leading_number<uint64_t>(key.substr(key::kStagings.size()), 16)] = staging;
  });
  std::erase_if(sightings_, [&](const auto& sighting) { return !stagings.contains(sighting.first); });
  const DatasetOptions& options = context_.options;
  for (const auto& [write, staging] : stagings) {
    const Sighting now{staging->heartbeat(), Clock::now()};
    Sighting& seen = sightings_.try_emplace(write, now).first->second;
    if (seen.heartbeat != now.heartbeat) seen = now;
    const Duration silence = now.since - seen.since;
    if (!is_running(write)) {
      if (staging->state() == pb::Staging::OPEN && may_turn_up(context_.catalog.view(), write, options.self))
        continue;
      if (staging->node() == options.self || silence > context_.patience()) reclaim(write, now.heartbeat);
    } else if (silence > options.abandon_after / 10) {
      beat(write, now.heartbeat);
    }
  }
}

bool Stagings::is_running(uint64_t write) {
  std::lock_guard lock(mutex_);
  return running_.contains(write);
}

void Stagings::beat(uint64_t write, uint64_t heartbeat) {
  context_.catalog.transact([&](Transaction& transaction) {
    const auto staging = transaction.get<pb::Staging>(key::staging(write));
    if (!staging || staging->heartbeat() != heartbeat) return;
    pb::Staging next = *staging;
    next.set_heartbeat(heartbeat + 1);
    transaction.put(key::staging(write), std::move(next));
  });
}

void Stagings::reclaim(uint64_t write, uint64_t heartbeat) {
  for (bool more = true; more;) {
    context_.catalog.transact([&](Transaction& transaction) {
      const auto staging = transaction.get<pb::Staging>(key::staging(write));
      more = staging && staging->heartbeat() == heartbeat;
      if (!more) return;
      if (staging->state() == pb::Staging::OPEN) {
        // From here on the load can neither add to its staging nor publish it.
        pb::Staging aborted = *staging;
        aborted.set_state(pb::Staging::ABORTED);
        transaction.put(key::staging(write), std::move(aborted));
      } else if (!remove_leftovers(transaction, write, *staging)) {
        withdraw_offer(transaction, write);
        transaction.erase(key::staging(write));
        more = false;
      }
    });
  }
}

Staging::Staging(Stagings& stagings, const Caller& caller, std::string dataset, std::string receipt)
    : stagings_(stagings),
      context_(stagings.context_),
      caller_(caller),
      persistence_{.most_tries = INT_MAX, .retry_for = kRetryWritesFor, .gone = caller.gone, .urgent = false},
      dataset_(std::move(dataset)),
      receipt_(std::move(receipt)) {
  std::lock_guard lock(stagings_.mutex_);
  stagings_.running_.insert(write_);
}

Staging::~Staging() {
  std::lock_guard lock(stagings_.mutex_);
  stagings_.running_.erase(write_);
}

pb::Staging Staging::require_open(Transaction& transaction) const {
  // Without this guard, a first commit that timed out could land after the load was published and its staging
  // record erased. The published runs would then look abandoned.
  is_done(transaction, receipt_);
  const auto staging = transaction.get<pb::Staging>(key::staging(write_));
  if (!staging || staging->state() != pb::Staging::OPEN) {
    fail(Fault::kRetry, "the load was silent for so long that its data was reclaimed");
  }
  return *staging;
}

// Objects that one worker has written.
struct Staging::Delivery {
  std::vector<ObjectId> objects;
  const std::set<uint32_t>& raw_of_runs;
  std::string key;
  std::optional<bool> whole;  // Once it is decided: none of their volumes was sealed first.
};

void Staging::commit(Transaction& transaction, Delivery& delivery) const {
  if (!transaction.get<pb::Staged>(delivery.key)) {
    pb::Staged staged;
    staged.mutable_raw_of_runs()->Add(delivery.raw_of_runs.begin(), delivery.raw_of_runs.end());
    for (const ObjectId& object : delivery.objects) {
      // One that is committed but not listed has been reclaimed since an earlier try.
      if (commit_object(transaction, object) != Commit::kDone) continue;
      *staged.add_objects() = to_record(object);
      if (!delivery.raw_of_runs.empty()) put_use(transaction, write_, object.volume, delivery.raw_of_runs);
    }
    transaction.put(delivery.key, std::move(staged));
  }
  delivery.whole =
      std::cmp_equal(transaction.get<pb::Staged>(delivery.key)->objects_size(), delivery.objects.size());
}

// The workers' objects share volumes, so separate transactions would collide. Whoever has the turn commits
// for all who wait.
bool Staging::deliver(Delivery delivery) {
  std::unique_lock queue(queue_mutex_);
  waiting_.push_back(&delivery);
  queue.unlock();
  std::lock_guard turn(turn_mutex_);
  if (!failure_ && !delivery.whole) {
    queue.lock();
    const std::vector<Delivery*> group = std::exchange(waiting_, {});
    queue.unlock();

    try {
      context_.catalog.transact([&](Transaction& transaction) {
        if (!opened_ && !transaction.get<pb::Staging>(key::staging(write_))) {
          pb::Staging staging;
          staging.set_node(context_.options.self);
          transaction.put(key::staging(write_), std::move(staging));
        }
        require_open(transaction);
        for (Delivery* member : group) commit(transaction, *member);
      });
      opened_ = true;
    } catch (const std::exception&) {
      failure_ = current_error();
    }
  }
  if (failure_) throw Error(*failure_);
  return *delivery.whole;
}

void Staging::store(const std::function<std::vector<ObjectId>()>& write,
                    const std::set<uint32_t>& raw_of_runs) {
  until_unsealed([&] {
    std::vector<ObjectId> objects = write();
    return objects.empty() || deliver({std::move(objects), raw_of_runs,
                                       std::format("{}{:016x}", key::staged(write_), random_id())});
  });
  caller_.working();
}

// What the user has already counts only at the end, since this may turn out to be the same again.
void Staging::take_room(uint64_t bytes) {
  if (!may_use_reserve_) context_.options.require_room();
  require_quota(caller_, stored_bytes_ += bytes);
}

void Staging::give_back_room(std::span<const SegmentInfo> segments) {
  for (const SegmentInfo& segment : segments) stored_bytes_ -= index_bytes(segment);
}

void Staging::store_pack(RawRecords records, Table& events, size_t first_row) {
  take_room(raw_bytes(records));
  const auto write = [&] {
    const std::optional<ObjectId> pack =
        write_pack(context_, {dataset_, write_}, events, first_row, records, persistence_);
    return pack ? std::vector{*pack} : std::vector<ObjectId>();
  };
  // A pack is freed through the addresses that lead to it, so a run without a record in it must not keep it.
  std::set<uint32_t> runs;
  for (const auto [run, record] : std::views::zip(runs_of(events).subspan(first_row), records))
    if (record) runs.insert(runs.end(), run);
  store(write, runs);
}

// Each pack has a commit of its own, or the first could outlast its grace period while the others are
// written.
void Staging::store_held(const HeldRecords& records, Table& events) {
  records.for_each_pack(addresses_of(events),
                        [&](size_t first_row, RawRecords some) { store_pack(some, events, first_row); });
}

std::vector<SegmentInfo> Staging::store_segments(std::span<const EncodedSegment> encoded) {
  for (const EncodedSegment& segment : encoded) take_room(segment.bytes.size());
  std::vector<SegmentInfo> segments;
  store([&] { return objects_of(segments = write_segments(context_, encoded, persistence_)); }, {});
  return segments;
}

ObjectId Staging::store_scratch(Bytes bytes) {
  cluster::append_label(bytes, {});  // Or a user's bytes might pass for a label.
  ObjectId object;
  store([&] { return std::vector{object = context_.writer.write_segment(bytes, persistence_)}; }, {});
  return object;
}

Duration Staging::record(std::span<const Run> runs, const std::function<void(Transaction&)>& also) {
  std::vector<std::pair<std::string, const pb::Version*>> versions;
  std::vector<std::pair<std::string, pb::Segment>> segments;
  size_t version_bytes = 0;
  const auto commit = [&](bool is_last) {
    if (caller_.gone()) fail(Fault::kRetry, "the load was cancelled");
    context_.catalog.transact([&](Transaction& transaction) {
      if (is_done(transaction, receipt_)) return;
      require_open(transaction);
      for (const auto& [key, version] : versions) transaction.put(key, *version);
      for (const auto& [key, segment] : segments) transaction.put(key, segment);
      if (is_last) also(transaction);
    });
    versions.clear();
    segments.clear();
    version_bytes = 0;
  };
  for (const Run& run : runs) {
    const VersionId id{write_, run.number};
    versions.emplace_back(key::version(id), run.version);
    version_bytes += run.version->ByteSizeLong();
    uint64_t first_row = 0;
    for (const SegmentInfo& segment : run.segments) {
      if (versions.size() + segments.size() >= kKeysInCommit || version_bytes >= kBytesInCommit)
        commit(false);
      segments.emplace_back(key::segment(id, first_row), to_record(segment, first_row));
      first_row += segment.rows;
    }
  }
  const auto start = Clock::now();
  commit(true);
  return Clock::now() - start;
}

void Staging::publish(Transaction& transaction, std::span<const pb::Change::Run> runs) const {
  transaction.put(key::staging(write_), published(require_open(transaction), runs));
  if (!runs.empty()) charge(context_, transaction, caller_, dataset_, write_, runs);
}

}  // namespace corrow::dataset
