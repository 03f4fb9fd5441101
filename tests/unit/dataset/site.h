#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "catalog/restore.h"
#include "cluster/storage.h"
#include "dataset/datasets.h"
#include "index/segment_rows.h"
#include "support/eventually.h"
#include "support/lossy_network.h"
#include "support/memory_kv.h"
#include "support/mounted_disks.h"
#include "volumes/volume.h"

// A cluster in one process, with real storage on disks in memory, and what the tests send to it.
namespace corrow::dataset {

// The objects that a change of the run table adds.
inline constexpr size_t kNote = 1;

inline constexpr Nanos kEpoch = 1'700'000'000'000'000'000;

struct Event {
  Nanos time = 0;
  uint32_t run = 0;
  uint64_t event = 0;
  float energy = 0;
  std::optional<std::string> raw;
  auto operator<=>(const Event&) const = default;
};
using Events = std::vector<Event>;

inline void PrintTo(const Event& event, std::ostream* out) {
  *out << std::format("({} {} {} {} {})", event.time, event.run, event.event, event.energy,
                      event.raw.value_or("-"));
}

// Run N starts N seconds after kEpoch. Its events come in pairs with equal times, and every fifth has no
// record.
inline Events make_run(uint32_t run, size_t count, float energy = 1) {
  Events events;
  for (size_t i = 0; i < count; ++i) {
    events.push_back({kEpoch + run * Nanos{1'000'000'000} + static_cast<Nanos>(i / 2 * 10), run, i,
                      energy + static_cast<float>(i % 7),
                      i % 5 == 4 ? std::nullopt : std::optional(std::format("raw {} {}", run, i))});
  }
  return events;
}

// Event numbers that have nothing to do with time.
inline Events with_hashed_numbers(Events events) {
  for (Event& event : events) event.event *= 0x9E3779B97F4A7C15;
  std::ranges::sort(events);
  return events;
}

inline Events operator+(Events a, const Events& b) {
  a.append_range(b);
  return a;
}

inline Events part(const Events& events, size_t first, size_t end) {
  return {events.begin() + first, events.begin() + end};
}

template <class T>
Column make_column(std::string name, Type type, const std::vector<T>& values) {
  return {{std::move(name), type},
          Bytes(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T))};
}

inline Batch make_batch(const Events& events, bool with_raw = true) {
  const auto column = [&](const char* name, Type type, auto member) {
    return make_column(name, type, events | std::views::transform(member) | std::ranges::to<std::vector>());
  };
  Batch batch{{events.size(),
               {column("energy", Type::kFloat32, &Event::energy), column("run", Type::kUInt32, &Event::run),
                column("time", Type::kInt64, &Event::time), column("event", Type::kUInt64, &Event::event)}}};
  batch.timestamps = {"time"};
  if (!with_raw) return batch;
  const auto owner = std::make_shared<Events>(events);
  batch.raw = RawColumn{{}, owner};
  for (const Event& event : *owner) batch.raw->records.emplace_back(event.raw);
  return batch;
}

inline std::vector<Batch> make_batches(const Events& events, size_t rows = 64, bool with_raw = true) {
  std::vector<Batch> batches;
  for (size_t first = 0; first < events.size(); first += rows) {
    batches.push_back(make_batch(part(events, first, std::min(first + rows, events.size())), with_raw));
  }
  return batches;
}

// `at_end` runs when the gateway has taken the last batch, and before it learns that there are no more.
inline Upload upload_of(std::vector<Batch> batches, std::function<void()> at_end = [] {}) {
  return [batches = std::move(batches), at_end = std::move(at_end), next = size_t{0}]() mutable {
    if (next == batches.size()) at_end();
    return next < batches.size() ? std::optional(std::move(batches[next++])) : std::nullopt;
  };
}

inline std::string id_of(const Json& answer) { return answer.at("snapshot").at("id"); }

inline auto Fails(Fault fault, const std::string& text) {
  return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::fault, fault),
                                               testing::Property(&Error::what, testing::HasSubstr(text))));
}

// Lets a test act between a write and its commit, and remembers what was written.
class WatchedWriter : public ObjectWriter {
 public:
  explicit WatchedWriter(ObjectWriter& writer) : writer_(writer) {}

  // Runs once, after the next segment is written.
  void after_next_segment(std::function<void()> act) {
    std::lock_guard lock(mutex_);
    after_segment_ = std::move(act);
  }
  void after_next_pack(std::function<void()> act) {
    std::lock_guard lock(mutex_);
    after_pack_ = std::move(act);
  }
  std::vector<ObjectId> written() {
    std::lock_guard lock(mutex_);
    return written_;
  }

  ObjectId write_segment(std::string_view bytes, const Persistence& persistence) override {
    const ObjectId object = writer_.write_segment(bytes, persistence);
    note(object, after_segment_);
    return object;
  }
  Pack write_pack(std::span<const std::string_view> records, std::string_view label,
                  const Persistence& persistence) override {
    Pack pack = writer_.write_pack(records, label, persistence);
    note(pack.object, after_pack_);
    return pack;
  }
  uint32_t data_fragments() const override { return writer_.data_fragments(); }

 private:
  void note(ObjectId object, std::function<void()>& next_act) {
    std::unique_lock lock(mutex_);
    written_.push_back(object);
    const auto act = std::exchange(next_act, nullptr);
    lock.unlock();
    if (act) act();
  }

  ObjectWriter& writer_;
  std::mutex mutex_;
  std::function<void()> after_segment_;
  std::function<void()> after_pack_;
  std::vector<ObjectId> written_;
};

// A machine's own disk, and its further ones.
struct Mounts : MountedDisks {
  Mounts(MemoryFileSystem& own, std::span<const std::shared_ptr<FaultyDisk>> further) : MountedDisks(own) {
    for (const auto& disk : further) {
      const std::string folder = std::format("/disk{}", folders.size());
      mount(folder, disk);
      folders.push_back(folder + "/objects");
    }
  }
  void rename(const std::string& from, const std::string& to) override {
    if (refuses_memos && to.ends_with("/memo")) fail(Fault::kRetry, "input/output error");
    MountedDisks::rename(from, to);
  }

  std::vector<std::string> folders;
  std::atomic<bool> refuses_memos = false;
};

class Gateway {
 public:
  Gateway(NodeId id, Kv& kv, LossyNetwork& network, MemoryFileSystem& disk,
          std::span<const std::shared_ptr<FaultyDisk>> further, const std::vector<NodeAddress>& nodes,
          DatasetOptions options, Duration sweep_grace, Kv::Lineage lineage)
      : link(kv, id),
        catalog(link),
        review(catalog, lineage),
        options_(std::move(options)),
        mounts_(disk, further),
        directory_(nodes),
        transport_(network.attach(id)),
        peers_(id, *transport_),
        storage_({.cluster_id = "test",
                  .self = {.id = id},
                  .directory = "objects",
                  .disks = [this] { return mounts_.folders; },
                  .sweep_grace = sweep_grace},
                 mounts_, catalog, peers_, directory_, counters) {
    review.add_operations(api_);
    storage_.add_operations(api_);
    options_.self = id;
    options_.require_room = [this] { storage_.require_room_for_loads(); };
  }
  ~Gateway() {
    datasets.reset();
    peers_.close();
  }

  void restart() {
    datasets.emplace(options_, catalog, writer, storage_.reader(), storage_.salvage(), counters);
    datasets->add_operations(api_);
  }

  Json act(const std::string& name, const Json& request = Json::object()) {
    return api_.actions.at(name).run({}, request);
  }
  Json send(const std::string& name, const Upload& upload, const Json& request = Json::object(),
            const Caller& caller = {}) {
    return api_.uploads.at(name).run(caller, request, upload);
  }
  Json load(const Events& events, const Json& request = Json::object()) {
    return send("load", upload_of(make_batches(events)), request);
  }
  // It trusts the numbers by default, since a new energy leaves nothing to tell tied events apart.
  Json reprocess(const Events& events, Json request = Json::object(), bool with_raw = true) {
    if (!with_raw) request.emplace("trust_numbers", true);
    return send("reprocess", upload_of(make_batches(events, 64, with_raw)), request);
  }
  std::string latest() { return act("snapshot").at("id"); }
  std::shared_ptr<const Timeline> timeline(const std::string& snapshot = "latest") {
    return datasets->resolve("main", snapshot);
  }

  // Every event of the snapshot, with its raw record.
  Events read(const std::string& snapshot = "latest", const std::string& dataset = "main") {
    Events events;
    const auto resolved = datasets->resolve(dataset, snapshot);
    for (const Timeline::Segment& segment : resolved->segments) {
      EXPECT_EQ(segment.first_row, events.size());
      const Table rows = read_rows(storage_.reader(), segment.stored, 0, segment.rows);
      EXPECT_EQ(rows.schema(), *resolved->runs[segment.run].schema);
      events.append_range(events_in(rows));
    }
    return events;
  }
  Events read(const SegmentInfo& segment) { return events_in(read_rows(reader(), segment, 0, segment.rows)); }

  void refuse_memos() { mounts_.refuses_memos = true; }
  ObjectReader& reader() { return storage_.reader(); }
  const cluster::Salvage& salvage() const { return storage_.salvage(); }
  Json redundancy() const { return storage_.status()["redundancy"]; }

  size_t count_keys(std::string_view prefix) {
    return std::ranges::count_if(link.list().entries,
                                 [&](const Kv::Entry& entry) { return entry.key.starts_with(prefix); });
  }

  KvLink link;
  Catalog catalog;
  RestoreReview review;
  Counters counters;

 private:
  Events events_in(const Table& rows) {
    Events events;
    for (size_t row = 0; row < rows.rows; ++row) {
      events.push_back({rows.find("time")->values<Nanos>()[row], rows.find("run")->values<uint32_t>()[row],
                        rows.find("event")->values<uint64_t>()[row],
                        rows.find("energy")->values<float>()[row],
                        fetch(rows.find("address")->values<Address>()[row])});
    }
    return events;
  }
  std::optional<std::string> fetch(const Address& address) {
    if (address.volume == 0) return std::nullopt;
    std::string raw(address.length, '\0');
    storage_.reader().read(address, raw);
    return raw;
  }

  DatasetOptions options_;
  Mounts mounts_;
  Directory directory_;
  std::unique_ptr<Transport> transport_;
  Peers peers_;
  Storage storage_;
  Api api_;

 public:
  WatchedWriter writer{storage_.writer()};
  std::optional<Datasets> datasets;
};

// Remembers every commit, so that a test can deliver each again, late.
class RecordingKv : public MemoryKv {
 public:
  std::optional<Revision> commit(const std::vector<Guard>& guards,
                                 const std::vector<Change>& changes) override {
    std::lock_guard lock(mutex_);
    if (commits_left-- <= 0) fail(Fault::kInternal, "the test has stopped the catalog");
    std::this_thread::sleep_for(commit_time.load());
    commits_.emplace_back(guards, changes);
    const auto revision = MemoryKv::commit(guards, changes);
    refused += !revision;
    return revision;
  }
  void repeat_commits() {
    std::lock_guard lock(mutex_);
    for (const auto& [guards, changes] : commits_) MemoryKv::commit(guards, changes);
  }

  void forget_commits() {
    std::lock_guard lock(mutex_);
    commits_.clear();
  }
  size_t most_guards() {
    std::lock_guard lock(mutex_);
    return std::ranges::max(commits_ | std::views::keys | std::views::transform(std::ranges::size));
  }

  // In bytes of values, without the lists of missed and released objects, which depend on the machine's pace.
  size_t largest_commit() {
    std::lock_guard lock(mutex_);
    size_t largest = 0;
    for (const auto& [guards, changes] : commits_) {
      size_t bytes = 0;
      for (const Change& change : changes) {
        if (!change.value) continue;
        if (change.key.starts_with(cluster::kVolumePrefix)) {
          cluster::Volume volume;
          EXPECT_TRUE(volume.ParseFromString(*change.value));
          for (cluster::Slot& slot : *volume.mutable_slots()) slot.clear_missing();
          volume.clear_released();
          bytes += volume.ByteSizeLong();
        } else {
          bytes += change.value->size();
        }
      }
      largest = std::max(largest, bytes);
    }
    return largest;
  }

  std::atomic<Duration> commit_time{};  // They take it one after another.
  std::atomic<size_t> refused = 0;
  std::atomic<int64_t> commits_left = INT64_MAX;

 private:
  std::mutex mutex_;
  std::vector<std::pair<std::vector<Guard>, std::vector<Change>>> commits_;
};

class Site {
 public:
  explicit Site(const DatasetOptions& options = {.segment_rows = 50, .sort_rows = 200, .upkeep_period = 5ms},
                NodeId nodes = 3, Duration sweep_grace = 10min)
      : disks(nodes), options_(options), sweep_grace_(sweep_grace) {
    start();
  }
  ~Site() { stop(); }

  // Starts all nodes but those `away`, and runs `before_datasets` once their storage is up.
  void start(const std::set<NodeId>& away = {}, const std::function<void()>& before_datasets = [] {}) {
    std::vector<NodeAddress> nodes;
    for (NodeId id = 0; id < disks.size(); ++id) nodes.push_back({.id = id});
    for (NodeId id = 0; id < disks.size(); ++id) {
      if (away.contains(id)) continue;
      const std::vector own(std::from_range,
                            nodes | std::views::take(listed.contains(id) ? listed[id] : nodes.size()));
      gateways_.emplace_back(id, kv, network, disks[id], further[id], own, options_, sweep_grace_, lineage_);
    }
    for (Gateway& gateway : gateways_) gateway.catalog.sync();
    before_datasets();
    for (Gateway& gateway : gateways_) gateway.restart();
  }

  void stop() {
    for (Gateway& gateway : gateways_) gateway.datasets.reset();
    gateways_.clear();
  }

  // From the next start.
  void set_sweep_grace(Duration grace) { sweep_grace_ = grace; }
  void add_disk(NodeId node, const MemoryFileSystem::Image& image) {
    further[node].emplace_back(std::make_shared<FaultyDisk>())->restore(image);
  }

  // Stops the nodes, and replaces the catalog.
  void restore(const Kv::Listing& backup) {
    stop();
    for (const Kv::Entry& entry : kv.list().entries) kv.MemoryKv::commit({}, {{entry.key, std::nullopt}});
    for (const Kv::Entry& entry : backup.entries) {
      if (!entry.key.starts_with("alive/")) kv.MemoryKv::commit({}, {{entry.key, entry.value}});
    }
    lineage_ = {.id = lineage_.id + 1, .restored = true};
    if (!loses_memos) return;
    for (MemoryFileSystem& disk : disks) disk.remove("objects/memo");
  }

  // The same for a catalog that has lost its last commits, and starts because voters were declared lost.
  void roll_back(const Kv::Listing& earlier) {
    const Kv::Lineage before = lineage_;
    restore(earlier);
    lineage_ = {.id = before.id, .restored = before.restored, .declaration = random_id()};
  }

  Gateway& operator[](size_t node) { return gateways_[node % gateways_.size()]; }

  int64_t total(const std::string& counter) {
    int64_t sum = 0;
    for (Gateway& gateway : gateways_) sum += gateway.counters[counter];
    return sum;
  }

  // Waits until every load's leftovers are reclaimed.
  bool settle() {
    return eventually([&] { return gateways_[0].count_keys("staging/") == 0; });
  }

  // Waits until each node has had a whole round of conversion and of freeing, on the catalog as it is now.
  bool has_a_round() {
    return std::ranges::all_of(gateways_, [](Gateway& gateway) {
      gateway.catalog.sync();
      const auto before = gateway.datasets->rounds();
      return eventually([&] {
        const auto [conversions, freeings] = gateway.datasets->rounds();
        return conversions > before.first + 1 && freeings > before.second + 1;
      });
    });
  }

  RecordingKv kv;
  std::deque<MemoryFileSystem> disks;
  std::map<NodeId, std::vector<std::shared_ptr<FaultyDisk>>> further;
  LossyNetwork network;
  std::map<NodeId, size_t> listed;  // By node: how many its list has at its next start, if not all.
  bool loses_memos = false;         // With each restore.

 private:
  const DatasetOptions options_;
  Duration sweep_grace_;
  Kv::Lineage lineage_{.id = 1};
  std::deque<Gateway> gateways_;
};

}  // namespace corrow::dataset
