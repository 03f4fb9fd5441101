#include "simulation/machines.h"

#include <print>

namespace corrow {
namespace {

constexpr double kCommitLoss = 0.1;
constexpr double kMessageLoss = 0.01;

// With several disks, each call on a file changes threads twice. Under TSan the upkeep alone then
// fills the cores, and no write or search ends within its limit. So the nodes' times are stretched, by less
// than the code is slowed.
#if defined(__SANITIZE_THREAD__)
constexpr int kStretchOnSeveralDisks = 4;
#else
constexpr int kStretchOnSeveralDisks = 1;
#endif
constexpr int kMostStretch = 8;

// Under a sanitizer the nodes' times need three cores. This is how many times less the test gets now, rounded
// down.
int shortage_of_cores() {
#if !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)
  return 1;
#else
  constexpr Duration kWork = 50ms;
  const auto work = [&] {
    for (const Duration begun = thread_time(); thread_time() < begun + kWork;) continue;
  };
  const auto start = Clock::now();
  {
    const std::array threads{std::jthread(work), std::jthread(work), std::jthread(work)};
  }
  return static_cast<int>((Clock::now() - start) / kWork);
#endif
}

}  // namespace

Machines::Machines(uint64_t seed, uint32_t segment_rows, bool coded, bool several_disks)
    : seed_(seed),
      stretch_(
          std::clamp(shortage_of_cores() * (several_disks ? kStretchOnSeveralDisks : 1), 1, kMostStretch)),
      network_(seed) {
  if (stretch_ > 1) std::println("the nodes' times are stretched {} times", stretch_);
  options_.cores = 2;
  options_.cache_bytes = 16 << 10;
  options_.datasets.segment_rows = segment_rows;
  StorageOptions& storage = options_.storage;
  storage.cluster_id = "simulated";
  storage.directory = "/data";
  if (several_disks) storage.disks = [] { return kBays; };
  set_coded(coded);
  storage.raw_parity_fragments = 2;
  // So short that repair, sweeping and scrubbing race with the clients.
  storage.down_after = 200ms * stretch_;
  if (several_disks) storage.disk_timeout = 1s;
  storage.repair_delay = 100ms * stretch_;
  storage.sweep_grace = 300ms * stretch_;
  storage.scrub_pause = 200ms * stretch_;
  storage.rebalance_pause = 200ms * stretch_;
  for (NodeId id = 0; id < kCount; ++id)
    addresses_.push_back({.id = id, .host = std::format("machine-{}", id)});
  for (NodeId id = 0; id < kCount; ++id) start(id);
}

Machines::~Machines() {
  for (NodeId id = 0; id < kCount; ++id) cut_power(id);
}

void Machines::start(NodeId id) {
  if (life(id)) return;
  auto fresh = std::make_shared<Life>(id, store_, network_, addresses_, seed_ * kCount + id, held_commit_);
  if (disks_[id]) fresh->disk.restore(disks_[id]);
  for (size_t bay = 0; bay < options_.storage.disks().size(); ++bay) {
    const auto mounted = std::make_shared<FaultyDisk>();
    if (const auto& image = disk(id, bay)) mounted->restore(image);
    fresh->mount(bay, mounted);
  }
  fresh->link.lose_commits(noisy_ ? kCommitLoss : 0);
  network_.isolate(id, false);
  NodeOptions options = options_;
  options.storage.self = addresses_[id];
  options.datasets.self = id;
  try {
    fresh->node = std::make_unique<Node>(options, fresh->files, fresh->catalog.emplace(fresh->link),
                                         fresh->peers, fresh->directory, fresh->counters);
  } catch (const Error& error) {
    if (error.fault() != Fault::kRetry) throw;
    return keep_disks(id, *fresh);
  }
  fresh->node->add_operations(fresh->api);
  std::lock_guard lock(mutex_);
  lives_[id] = std::move(fresh);
}

void Machines::cut_power(NodeId id) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<Life> ended = std::move(lives_[id]);
  lock.unlock();
  if (!ended) return;
  // The world stops hearing from the node before its disk is frozen, so it promises nothing that the disk
  // lacks.
  ended->dead = true;
  network_.unplug(id);
  ended->link.sever();
  keep_disks(id, *ended);
  ended->peers.close();
}

void Machines::keep_disks(NodeId id, const Life& life) {
  disks_[id] = life.disk.image();
  for (const auto& [bay, mounted] : life.bays) disk(id, bay) = mounted->image();
}

void Machines::isolate(NodeId id, bool isolated) {
  if (auto running = life(id)) {
    network_.isolate(id, isolated);
    running->link.cut(isolated);
  }
}

void Machines::set_noisy(bool noisy) {
  noisy_ = noisy;
  network_.set_faults(noisy ? kMessageLoss : 0, noisy ? 5ms : 0ms);
  network_.cap_timeouts(noisy ? 100ms * stretch_ : Duration::max());
  for (NodeId id = 0; id < kCount; ++id) {
    if (auto running = life(id)) running->link.lose_commits(noisy ? kCommitLoss : 0);
  }
}

std::shared_ptr<Life> Machines::life(NodeId id) const {
  std::lock_guard lock(mutex_);
  return lives_[id];
}

}  // namespace corrow
