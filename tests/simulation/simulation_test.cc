// Runs whole clusters in one process under seeded faults, and holds every answer against the model.
// A seed fixes the data and the draws, but not how threads interleave.
// CORROW_SEEDS=FIRST-LAST chooses other seeds; GTEST_TOTAL_SHARDS spreads them over processes.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <future>

#include "cluster.pb.h"
#include "simulation/client.h"
#include "simulation/disk_faults.h"
#include "simulation/late_tries.h"
#include "simulation/model.h"
#include "simulation/seeds.h"
#include "store/extent.h"
#include "support/errors.h"

namespace corrow {
namespace {

constexpr int kFaults = 10;

std::vector<model::Event> members(const Table& rows, const std::string& role) {
  std::vector<model::Event> events;
  for (size_t row = 0; row < rows.rows; ++row) {
    events.push_back({rows.find(role + "_time")->values<Nanos>()[row],
                      rows.find(role + "_run")->values<uint32_t>()[row],
                      rows.find(role + "_event")->values<uint64_t>()[row],
                      rows.find(role + "_energy")->values<double>()[row]});
  }
  return events;
}

class Simulation : public testing::TestWithParam<uint64_t> {
 protected:
  explicit Simulation(bool several_disks = false) : several_disks_(several_disks) {
    spdlog::set_level(spdlog::level::off);
  }

  void keep_the_promises(const std::function<void()>& fault);
  void destroy_holders_during_a_pause(bool they_return_empty);
  void recode_copies();

  void swap(SimulatedClient& client, uint32_t version) {
    // Every other version keeps the raw records of the one before.
    const Batch rows = model::to_batch(model::swapped_run(seed_, version), version % 2 == 1);
    const Json answer =
        client.upload(version == 1 ? "load" : "reprocess",
                      {{"request", std::format("swap-{}", version)}, {"trust_numbers", true}}, rows);
    EXPECT_EQ(answer["runs"][0]["version"], version);
    saved_version_ = version;
  }

  void send(SimulatedClient& client, int batch, Json request) const {
    request.update({{"run", model::kLiveRun}, {"writer", "daq"}, {"until", model::until(batch)}});
    client.upload("append", request, model::to_batch(model::live_batch(seed_, batch), true));
  }

  // Sends `count` batches at once, the last one first. Each must wait for the one before.
  void append(SimulatedClient& client, int first, int count = 1) {
    std::vector<std::future<void>> ahead;
    for (int batch = first + count - 1; batch > first; --batch) {
      ahead.push_back(std::async(std::launch::async, [this, batch] {
        SimulatedClient lane(machines_, seed_ + batch);
        send(lane, batch, {{"after", model::until(batch - 1)}});
        EXPECT_GE(latest(lane)["watermark"], model::until(batch)) << "acknowledged before its turn";
      }));
    }
    send(client, first, Json::object());
    saved_until_ = model::until(first);
    for (std::future<void>& each : ahead) each.get();
    saved_until_ = model::until(first + count - 1);
  }

  Json latest(SimulatedClient& client) {
    const uint32_t version = saved_version_;
    const Nanos until = saved_until_;
    Json snapshot = client.action("snapshot", Json::object());
    EXPECT_GE(snapshot["runs"]["1"], version) << "an acknowledged swap is missing";
    EXPECT_GE(snapshot["watermark"], until) << "an acknowledged batch is missing";
    return snapshot;
  }

  void verify(SimulatedClient& client, const Json& snapshot, const Json& search) {
    const Table rows = client.search({{"snapshot", snapshot["id"]}, {"search", search}});
    const std::vector<model::Event> prompts = members(rows, "prompt");
    if (search.contains("window")) {
      const auto found =
          std::views::zip(prompts, members(rows, "delayed")) | std::ranges::to<std::vector<model::Pair>>();
      EXPECT_TRUE(found == model::pairs(seed_, snapshot["runs"]["1"], snapshot["watermark"])) << snapshot;
    } else {
      EXPECT_EQ(snapshot["rows"], rows.rows);
    }
    EXPECT_TRUE(std::ranges::equal(client.fetch(rows.find("prompt_address")->values<Address>()), prompts, {},
                                   {}, model::raw_record));
  }

  // Repeats `step` on a thread of its own.
  std::jthread repeat(uint64_t client_number, std::function<void(SimulatedClient&)> step) {
    return std::jthread([this, client_number, step = std::move(step)](const std::stop_token& stop) {
      SimulatedClient client(machines_, seed_ * 10 + client_number);
      try {
        do step(client);
        while (sleep_for(10ms, stop));
      } catch (const std::exception& error) {
        ADD_FAILURE() << "client " << client_number << ": " << error.what();
      }
    });
  }

  // Any machine may lose power or be cut off. Only the two victims lose what they had synced.
  void inject_fault() {
    const NodeId any = random_() % Machines::kCount;
    const size_t which = random_() % victims_.size();
    const NodeId victim = victims_[which];
    auto pause = [&] { machines_.wait(std::chrono::milliseconds(random_() % 150)); };
    switch (random_() % 7) {
      case 0:
        machines_.cut_power(any);
        break;
      case 1:
        machines_.isolate(any, true);
        pause();
        break;
      case 2:
        machines_.cut_power(victim);
        machines_.disk(victim) = nullptr;
        break;
      case 3:
        machines_.cut_power(victim);
        std::swap(machines_.disk(victim), old_disks_[which]);
        if (!machines_.disk(victim)) machines_.disk(victim) = old_disks_[which];
        break;
      case 4:
        if (auto life = machines_.life(victim)) life->disk.fail_syncs(true);
        break;
      case 5:
        for (NodeId id : victims_) machines_.cut_power(id);
        break;
      default:
        for (NodeId id = 0; id < Machines::kCount; ++id) machines_.cut_power(id);
    }
    pause();
    machines_.isolate(any, false);
    for (NodeId id = 0; id < Machines::kCount; ++id) machines_.start(id);
    pause();
  }

  const bool several_disks_;
  const uint64_t seed_ = GetParam();
  std::mt19937_64 random_{seed_};
  const std::array<NodeId, 2> victims_{static_cast<NodeId>(seed_ % 7),
                                       static_cast<NodeId>((seed_ + 1 + seed_ / 7 % 6) % 7)};
  std::array<MemoryFileSystem::Image, 2> old_disks_;
  Machines machines_{seed_, static_cast<uint32_t>(4 + random_() % 40), random_() % 2 == 0, several_disks_};
  std::atomic<uint32_t> saved_version_ = 0;
  std::atomic<Nanos> saved_until_ = 0;
};

void Simulation::keep_the_promises(const std::function<void()>& fault) {
  SimulatedClient client(machines_, seed_);
  swap(client, 1);
  client.action("open_run", {{"run", model::kLiveRun}, {"writer", "daq"}});
  append(client, 0);
  const Json first = latest(client);
  std::vector<Json> snapshots = {first};

  machines_.set_noisy(true);
  {
    std::array clients = {
        repeat(1,
               [&, batch = 1](SimulatedClient& daq) mutable {
                 const int count = batch % 7 < 4 ? 1 : 3;
                 append(daq, batch, count);
                 batch += count;
               }),
        repeat(2, [&, version = 1U](SimulatedClient& reprocessor) mutable { swap(reprocessor, ++version); }),
        repeat(3,
               [&](SimulatedClient& analyst) {
                 verify(analyst, snapshots.emplace_back(latest(analyst)), model::search());
               }),
        repeat(4, [&](SimulatedClient& analyst) { verify(analyst, first, model::search()); })};
    for (int i = 0; i < kFaults; ++i) fault();
    machines_.set_noisy(false);
    for (NodeId id = 0; id < Machines::kCount; ++id) machines_.start(id);
    for (std::jthread& thread : clients) thread.request_stop();
  }

  EXPECT_GT(saved_version_, 1);
  EXPECT_FALSE(model::pairs(seed_, saved_version_, saved_until_).empty());

  // A last power cut, from which the victims never return.
  for (NodeId id = 0; id < Machines::kCount; ++id) machines_.cut_power(id);
  for (NodeId id = 0; id < Machines::kCount; ++id) {
    if (!std::ranges::contains(victims_, id)) machines_.start(id);
  }
  verify(client, latest(client), Json::object());
  verify(client, latest(client), model::search());
  for (int i = 0; i < 3; ++i) verify(client, snapshots[random_() % snapshots.size()], model::search());
}

TEST_P(Simulation, KeepsThePromises) {
  keep_the_promises([this] { inject_fault(); });
}

TEST_P(Simulation, LateTriesUndoNothing) {
  LateTries late(machines_, seed_);
  machines_.set_noisy(true);
  const std::jthread writer = repeat(1, std::bind_front(&LateTries::step, &late));
  while (late.delivered() < 12 && !HasFailure()) inject_fault();
  machines_.set_noisy(false);
  for (NodeId id = 0; id < Machines::kCount; ++id) machines_.start(id);
}

// It writes copies at first. Later faults strike while those are recoded, and read by their old addresses.
void Simulation::recode_copies() {
  const auto restart = [this](bool coded) {
    machines_.set_coded(coded);
    for (NodeId id = 0; id < Machines::kCount; ++id) machines_.cut_power(id);
    for (NodeId id = 0; id < Machines::kCount; ++id) machines_.start(id);
  };
  Catalog catalog(machines_.catalog());
  const auto has_begun = [&] {
    for (NodeId id = 0; id < Machines::kCount; ++id) machines_.start(id);
    bool begun = false;
    for (const char* prefix : {"volume/", "recoded/"})
      catalog.view().scan<cluster::Volume>(
          prefix, [&](auto&, const auto& volume) { begun |= volume->has_recoding(); });
    return begun;
  };
  restart(false);
  keep_the_promises([&, faults = 0]() mutable {
    if (++faults == 5) restart(true);
    EXPECT_TRUE(faults < 5 || eventually(has_begun));
    // Long enough for a record to have stood for the grace period.
    if (faults > 5) machines_.wait(std::chrono::milliseconds(random_() % 600));
    inject_fault();
  });
}

TEST_P(Simulation, KeepsThePromisesWhileCopiesAreRecoded) { recode_copies(); }

// Its packs lie in the same volumes and stripes as the others'. Every other version inherits its records.
TEST_P(Simulation, KeepsThePromisesWhileAnotherDatasetIsExpired) {
  const auto own = [](Json request) {
    request["dataset"] = "own";
    return request;
  };
  uint32_t version = 0;
  const auto verify_own = [&](SimulatedClient& client) {
    const Table rows = client.search(own({{"search", Json::object()}}));
    const std::vector<model::Event> events = members(rows, "prompt");
    EXPECT_TRUE(std::ranges::is_permutation(events, model::swapped_run(seed_, version)));
    EXPECT_TRUE(std::ranges::equal(client.fetch(rows.find("prompt_address")->values<Address>()), events, {},
                                   {}, model::raw_record));
  };
  std::jthread owner = repeat(5, [&](SimulatedClient& client) {
    const Json request = own({{"request", std::format("own-{}", ++version)}, {"trust_numbers", true}});
    client.upload(version == 1 ? "load" : "reprocess", request,
                  model::to_batch(model::swapped_run(seed_, version), version % 2 == 1));
    client.action("expire",
                  own({{"older_than", 0}, {"yes", true}, {"request", std::format("expire-{}", version)}}));
    verify_own(client);
  });
  recode_copies();
  owner = {};
  SimulatedClient client(machines_, seed_);
  EXPECT_TRUE(eventually([&] { return client.action("usage", own({}))["to_free"] == 0; }));
  EXPECT_GT(version, 2);
  verify_own(client);
}

// A rebuild takes its shares unchecked, so one victim's records rot while the other's must be rebuilt.
TEST_P(Simulation, KeepsThePromisesWhileSharesRot) {
  machines_.set_coded(true);
  for (NodeId id = 0; id < Machines::kCount; ++id) machines_.cut_power(id);
  for (NodeId id = 0; id < Machines::kCount; ++id) machines_.start(id);
  const auto rot = [this](Bytes& file) {
    for (size_t at = random_() % 50; at < file.size(); at += 50) file[at] ^= 1;
  };
  keep_the_promises([&] {
    const size_t which = random_() % victims_.size();
    machines_.cut_power(victims_[which]);
    if (const auto life = machines_.life(victims_[1 - which])) {
      for (const std::string& path : life->disk.files() | std::views::keys) {
        if (path.ends_with(Extent::kSuffix)) fault_of([&] { life->disk.damage(path, rot); });
      }
    }
    machines_.wait(std::chrono::milliseconds(random_() % 150));
    inject_fault();
  });
}

// A writer is paused before a commit, while the holders of what it wrote are destroyed one by one, each once
// the status says that two machines can fail.
void Simulation::destroy_holders_during_a_pause(bool they_return_empty) {
  const auto restart = [this] {
    for (NodeId id = 0; id < Machines::kCount; ++id) machines_.cut_power(id);
    for (NodeId id = 0; id < Machines::kCount; ++id) machines_.start(id);
  };
  const auto is_safe_without = [this](const std::vector<NodeId>& gone) {
    std::shared_ptr<Life> witness;
    for (NodeId id = 0; id < Machines::kCount; ++id) {
      if (std::ranges::contains(gone, id)) continue;
      machines_.start(id);
      witness = machines_.life(id);
      if (!witness) return false;
    }
    if (fault_of([&] { witness->node->catch_up(machines_.catalog().revision()); })) return false;
    const Json redundancy = witness->node->redundancy({std::from_range, gone});
    return redundancy["degraded_volumes"] == 0 && redundancy["tolerates"] >= 2;
  };
  machines_.set_coded(false);
  machines_.set_sweep_grace(1h);  // The sweep would seal the volume first.
  restart();
  HeldCommit& held = machines_.held_commit();
  keep_the_promises([&, faults = 0, turn = static_cast<int>(random_() % kFaults)]() mutable {
    if (faults++ != turn) return machines_.wait(std::chrono::milliseconds(random_() % 150));
    restart();  // So that the writers open new volumes.
    held.arm(random_() % 2 ? cluster::kRaw : cluster::kIndex);
    EXPECT_TRUE(eventually([&] { return !held.holders().empty(); }));
    std::vector<NodeId> gone;
    // A machine ends only once its paused call has returned.
    std::vector<std::shared_ptr<Life>> ended;
    for (const NodeId holder : held.holders()) {
      EXPECT_TRUE(eventually([&] { return is_safe_without(gone); }));
      ended.push_back(machines_.life(holder));
      machines_.cut_power(holder);
      machines_.disk(holder) = nullptr;
      they_return_empty ? machines_.start(holder) : gone.push_back(holder);
    }
    EXPECT_TRUE(eventually([&] { return is_safe_without(gone); }));
    held.release();
    const uint32_t version = saved_version_;
    const Nanos until = saved_until_;
    EXPECT_TRUE(eventually([&] { return saved_version_ > version && saved_until_ > until; }));
    EXPECT_TRUE(eventually([&] { return is_safe_without(gone); }));
  });
}

TEST_P(Simulation, KeepsThePromisesWhileHoldersLeaveDuringAPause) { destroy_holders_during_a_pause(false); }

// They are back before they count as down, so only the fence stops the commit.
TEST_P(Simulation, KeepsThePromisesWhileHoldersAreEmptiedDuringAPause) {
  destroy_holders_during_a_pause(true);
}

class SimulationOnSeveralDisks : public Simulation {
 protected:
  SimulationOnSeveralDisks() : Simulation(true) {}
};

TEST_P(SimulationOnSeveralDisks, KeepsThePromises) {
  DiskFaults faults(machines_, seed_);
  keep_the_promises([&] { EXPECT_TRUE(faults.strike_and_recover()); });
}

INSTANTIATE_TEST_SUITE_P(Seed, Simulation, seeds(), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, SimulationOnSeveralDisks, seeds(), testing::PrintToStringParamName());

}  // namespace
}  // namespace corrow
