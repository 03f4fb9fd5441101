#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/plain.h"
#include "cluster/storage.h"
#include "support/errors.h"
#include "support/eventually.h"
#include "support/lossy_network.h"
#include "support/memory_kv.h"
#include "support/mounted_disks.h"
#include "volumes/roster.h"

namespace corrow::cluster {

inline Bytes random_bytes(size_t size, uint64_t seed = random_id()) {
  std::mt19937_64 random(seed);
  Bytes bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

// Bytes that were written, and where.
struct Saved {
  Address address;
  Bytes bytes;
  ObjectId object() const { return {address.volume, address.object}; }
};

// The storage of several nodes in one process. For one thread at a time.
class TestCluster {
 public:
  struct Process {
    Process(Kv& store, LossyNetwork& network, const StorageOptions& options, FileSystem& disk)
        : kv(store),
          transport(network.attach(options.self.id)),
          peers(options.self.id, *transport),
          storage(options, disk, catalog, peers, directory, counters) {}
    ~Process() { peers.close(); }

    KvLink kv;
    Catalog catalog{kv};
    std::unique_ptr<Transport> transport;
    Peers peers;
    Directory directory;
    Counters counters;
    Storage storage;
  };

  // Nothing is repaired, swept, scrubbed or moved unless a test asks for it.
  static StorageOptions quiet() {
    return {.cluster_id = "test",
            .directory = "data",
            .down_after = 1s,
            .repair_delay = 1h,
            .sweep_grace = 1h,
            .scrub_pause = 1h,
            .rebalance_pause = 1h};
  }

  explicit TestCluster(NodeId count, StorageOptions options = quiet(), NodeId racks = 0)
      : options(std::move(options)), racks_(racks) {
    // This also makes the logger before any thread does, in prebuilt code that ThreadSanitizer can't follow.
    spdlog::set_level(spdlog::level::err);
    for (NodeId node = 0; node < count; ++node) start(node);
  }

  StorageOptions options_of(NodeId node) {
    StorageOptions own = options;
    own.self = {.id = node, .host = host_of(node), .rack = racks_ ? std::to_string(node % racks_) : ""};
    own.replaced = [this, node] { replaced = node; };
    own.voters = [this] {
      std::lock_guard lock(voters_mutex_);
      return voters_;
    };
    own.disks = [&list = listed[node]] {
      const auto folders = list.load();
      return folders ? *folders : std::vector<std::string>();
    };
    return own;
  }
  MountedDisks& mounts(NodeId node) { return mounts_.try_emplace(node, disks[node]).first->second; }
  void start(NodeId node) {
    processes_[node] = std::make_unique<Process>(kv, network, options_of(node), mounts(node));
    seat_voters();
    sync();
  }
  void crash(NodeId node) {
    processes_.erase(node);
    seat_voters();
    disks[node].cut_power();
  }
  // A process takes time to end. Meanwhile no repair may copy from those whose turn has not come.
  void crash_together(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) network.unplug(node);
    for (const NodeId node : nodes) crash(node);
  }
  void destroy(NodeId node) {
    crash(node);
    disks[node].wipe();
  }
  void sync() {
    for (auto& [node, process] : processes_) fault_of([&] { process->catalog.sync(); });
  }

  Process& operator[](NodeId node) { return *processes_.at(node); }
  NodeId any() const { return processes_.begin()->first; }
  std::vector<NodeId> running() const { return {std::from_range, processes_ | std::views::keys}; }

  Saved write_segment(NodeId via, size_t size, const Persistence& persistence = {}) {
    Bytes bytes = random_bytes(size);
    const ObjectId object = (*this)[via].storage.writer().write_segment(bytes, persistence);
    return {{object.volume, object.number, 0, 0, static_cast<uint32_t>(size), checksum(bytes)}, bytes};
  }
  std::vector<Saved> write_pack(NodeId via, size_t count, size_t largest) {
    std::vector<Bytes> records;
    for (size_t i = 0; i < count; ++i) records.push_back(random_bytes(random_id() % (largest + 1)));
    const auto pack = (*this)[via].storage.writer().write_pack(
        std::vector<std::string_view>(std::from_range, records), {}, {});
    std::vector<Saved> written;
    for (size_t i = 0; i < count; ++i) written.push_back({pack.addresses[i], records[i]});
    return written;
  }
  Commit commit(ObjectId object) {
    Commit outcome{};
    catalog.transact([&](Transaction& transaction) { outcome = commit_object(transaction, object); });
    return outcome;
  }
  void release(ObjectId object) {
    catalog.transact([&](Transaction& transaction) { release_object(transaction, object); });
  }

  // Writes and commits this many segments and packs, which read_back() then expects.
  void fill(NodeId via, int count) {
    for (int i = 0; i < 2 * count;) {
      const auto written = i % 2 ? write_pack(via, 14, 9000) : std::vector{write_segment(via, 20'000)};
      if (commit(written.front().object()) == Commit::kSealed) continue;
      saved.append_range(written);
      ++i;
    }
  }
  // Whether all that was saved reads as it was written. Throws what the reader throws.
  bool read_back(NodeId via) { return read_back(via, saved); }
  bool read_back(NodeId via, const std::vector<Saved>& wanted) {
    std::vector<Address> addresses;
    std::vector<Bytes> got;
    for (const Saved& one : wanted) {
      addresses.push_back(one.address);
      got.emplace_back(one.bytes.size(), '?');
    }
    (*this)[via].storage.reader().read_many(addresses, std::vector<std::span<char>>(std::from_range, got),
                                            {});
    return std::ranges::equal(got, wanted, {}, {}, &Saved::bytes);
  }

  VolumePtr volume(uint64_t id) {
    catalog.sync();
    return catalog.view().get<Volume>(volume_key(id));
  }
  std::vector<NodeId> nodes_of(uint64_t id) {
    const VolumePtr record = volume(id);
    return {std::from_range, record->slots() | std::views::transform(&Slot::node)};
  }
  Json status() {
    (*this)[any()].catalog.sync();
    return (*this)[any()].storage.status();
  }
  bool is_down(NodeId node) {
    return std::ranges::none_of(
        status()["nodes"], [&](const Json& each) { return each["id"] == node && each["state"] != "down"; });
  }
  // Every stopped node shows as down, and all data is whole again.
  bool healed() {
    const Json now = status();
    return now["redundancy"]["degraded_volumes"] == 0 &&
           std::ranges::all_of(now["nodes"], [&](const Json& node) {
             return (node["state"] != "down") == processes_.contains(node["id"]);
           });
  }
  int64_t total(const std::string& counter) {
    int64_t sum = 0;
    for (auto& [node, process] : processes_) sum += process->counters[counter];
    return sum;
  }
  // Has `change` alter each frame of the object on the node's disk, and returns how many there are.
  int alter(NodeId node, ObjectId object, const std::function<void(std::span<char>)>& change) {
    const Bytes name = Bytes("CRWF\1\0\0\0", 8) + Bytes(bytes_of(std::span(&object.volume, 1))) +
                       Bytes(bytes_of(std::span(&object.number, 1)));
    int frames = 0;
    const auto search = [&](Bytes& file) {
      for (size_t at = 0; at < file.size(); at += FragmentFile::kBlock) {
        if (file.compare(at, name.size(), name) != 0) continue;
        uint32_t length = 0;
        file.copy(room_in(std::span(&length, 1)).data(), sizeof(length), at + 24);
        change(std::span(file).subspan(at, std::min(FragmentFile::size_for(length), file.size() - at)));
        ++frames;
      }
    };
    for (const auto& [path, size] : disks[node].files()) {
      if (path.contains(std::format("{:016x}.", object.volume)))
        fault_of([&] { disks[node].damage(path, search); });
    }
    return frames;
  }
  void flip(NodeId node, ObjectId object, size_t byte) {
    ASSERT_EQ(alter(node, object, [&](std::span<char> frame) { frame[byte] ^= 1; }), 1);
  }
  void blank(NodeId node, ObjectId object) {
    ASSERT_EQ(alter(node, object, [](std::span<char> frame) { std::ranges::fill(frame, 0); }), 1);
  }
  bool holds(NodeId node, ObjectId object) {
    return alter(node, object, [](std::span<char>) {}) > 0;
  }
  int copies_of(ObjectId object) {
    return std::ranges::count_if(disks, [&](auto& disk) { return holds(disk.first, object); });
  }
  // The size of each extent on the node's disk, by path.
  std::map<std::string, uint64_t> extents(NodeId node) {
    auto files = disks[node].files();
    std::erase_if(files, [](const auto& file) { return !file.first.ends_with(Extent::kSuffix); });
    return files;
  }

  StorageOptions options;
  std::function<std::string(NodeId)> host_of = [](NodeId) { return "memory"; };
  MemoryKv kv;
  Catalog catalog{kv};  // The test's own.
  LossyNetwork network;
  std::map<NodeId, MemoryFileSystem> disks;  // The root disks.
  std::map<NodeId, std::atomic<std::shared_ptr<std::vector<std::string>>>>
      listed;  // As StorageOptions::disks.
  std::vector<Saved> saved;
  std::atomic<std::optional<NodeId>> replaced;  // The last node that had a process told to end.

 private:
  // The store never loses its quorum, as if seats passed on at once.
  void seat_voters() {
    std::lock_guard lock(voters_mutex_);
    voters_.assign_range(running() | std::views::take(7));
  }

  NodeId racks_;
  std::mutex voters_mutex_;
  std::vector<NodeId> voters_;
  std::map<NodeId, MountedDisks> mounts_;
  std::map<NodeId, std::unique_ptr<Process>> processes_;
};

inline Json act(TestCluster& cluster, const std::string& action, const Json& request) {
  Api api;
  cluster[cluster.any()].storage.add_operations(api);
  return api.actions.at(action).run({}, request);
}

}  // namespace corrow::cluster
