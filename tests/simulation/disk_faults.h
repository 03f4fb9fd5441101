#pragma once

#include <random>

#include "simulation/machines.h"
#include "support/eventually.h"

namespace corrow {

// Faults of single disks, on any machine. Each round takes the status at its word that the last is repaired.
class DiskFaults {
 public:
  DiskFaults(Machines& machines, uint64_t seed) : machines_(machines), random_(seed) {}

  // Strikes a disk of each of two machines. False if the cluster does not recover.
  bool strike_and_recover() {
    const NodeId first = random_() % Machines::kCount;
    const NodeId second = (first + 1 + random_() % (Machines::kCount - 1)) % Machines::kCount;
    return strike(first) && strike(second) && eventually([&] { return is_whole(first) && is_whole(second); });
  }

 private:
  std::shared_ptr<Life> running(NodeId id) {
    while (!machines_.life(id)) machines_.start(id);
    return machines_.life(id);
  }

  bool is_whole(NodeId id) {
    Node& node = *running(id)->node;
    const Json disks = node.disks();
    const Json redundancy = node.redundancy({});
    return std::ranges::all_of(disks, [](const Json& disk) { return disk["state"] == "up"; }) &&
           redundancy["degraded_volumes"] == 0;
  }

  static std::shared_ptr<FaultyDisk> disk_with(const MemoryFileSystem::Image& image) {
    const auto disk = std::make_shared<FaultyDisk>();
    if (image) disk->restore(image);
    return disk;
  }

  bool strike(NodeId id) {
    const size_t bay = random_() % kBays.size();
    const std::shared_ptr<Life> life = running(id);
    const std::shared_ptr<FaultyDisk> disk = life->bays.at(bay);
    const MemoryFileSystem::Image old = std::exchange(old_[{id, bay}], disk->image());
    const auto is_out = [&] {
      const Json state = life->node->disks()[bay + 1]["state"];
      return state == "failed" || state == "absent";
    };
    switch (random_() % 6) {
      case 0:
        machines_.cut_power(id);
        machines_.disk(id, bay) = old;
        std::swap(machines_.disk(id, 0), machines_.disk(id, 1));
        return running(id) != nullptr;
      case 1:
        disk->set_state(FaultyDisk::kHanging);
        break;
      case 2:
        life->mount(bay, nullptr);
        break;
      default:
        disk->set_state(FaultyDisk::kDead);
    }
    const bool noticed = eventually(is_out);
    machines_.wait(std::chrono::milliseconds(random_() % 400));
    const std::array successors = {disk, disk_with(old), disk_with(nullptr), disk_with(nullptr)};
    life->mount(bay, successors[random_() % successors.size()]);
    disk->set_state(FaultyDisk::kSound);
    return noticed;
  }

  Machines& machines_;
  std::mt19937_64 random_;
  std::map<std::pair<NodeId, size_t>, MemoryFileSystem::Image> old_;  // As at the bay's last fault.
};

}  // namespace corrow
