#pragma once

#include <gtest/gtest.h>

#include "simulation/client.h"
#include "simulation/model.h"

namespace corrow {

// A client with a dataset of its own. The first try of each of its writes is held up, so it repeats the call
// and goes on. Those tries arrive at random later, and must undo nothing. For one thread.
class LateTries {
 public:
  LateTries(const Machines& machines, uint64_t seed) : machines_(machines), seed_(seed) {}

  void step(SimulatedClient& client) {
    if (versions_ == 0) {
      swap(client, "load");
      open_run(client);
    }
    const uint64_t choice = random_() % 3;
    choice == 0 ? swap(client, "reprocess") : choice == 1 ? revert(client) : open_run(client);
    while (!held_.empty() && random_() % 3 != 0) deliver_one();
    EXPECT_EQ(client.action("snapshot", request({}))["runs"]["1"], version_) << "a late try undid a swap";
    const Json batch =
        request({{"run", model::kLiveRun}, {"writer", writer_}, {"until", model::until(batches_)}});
    client.upload("append", batch, model::to_batch(model::live_batch(seed_, batches_++), true));
  }

  size_t delivered() const { return delivered_; }

 private:
  struct Try {
    std::string name;
    Json request;
    std::optional<Batch> rows;
  };

  Json request(Json keys) {
    keys["dataset"] = "late";
    keys["request"] = std::to_string(++requests_);
    return keys;
  }

  void hold(SimulatedClient& client, const std::string& name, Json keys, std::optional<Batch> rows = {}) {
    keys.update(client.action("revision", Json::object()));
    held_.push_back({name, request(std::move(keys)), std::move(rows)});
  }

  void swap(SimulatedClient& client, const std::string& name) {
    const Batch rows = model::to_batch(model::swapped_run(seed_, version_ = ++versions_), true);
    hold(client, name, Json::object(), rows);
    EXPECT_EQ(client.upload(name, request({}), rows)["runs"][0]["version"], version_);
  }

  void revert(SimulatedClient& client) {
    const Json keys = {{"run", model::kSwappedRun}, {"version", version_ = 1 + random_() % versions_}};
    hold(client, "revert", keys);
    client.action("revert", request(keys));
  }

  void open_run(SimulatedClient& client) {
    hold(client, "open_run", {{"run", model::kLiveRun}, {"writer", std::format("late {}", requests_)}});
    writer_ = std::format("repeat {}", requests_);
    client.action("open_run", request({{"run", model::kLiveRun}, {"writer", writer_}}));
  }

  void deliver_one() {
    const auto life = machines_.life(random_() % Machines::kCount);
    if (!life) return;
    std::swap(held_[random_() % held_.size()], held_.back());
    Try late = std::move(held_.back());
    held_.pop_back();
    ++delivered_;
    const Caller caller{.role = Role::kWrite};
    try {
      if (late.rows) {
        life->api.uploads.at(late.name).run(caller, late.request,
                                            [&] { return std::exchange(late.rows, std::nullopt); });
      } else {
        life->api.actions.at(late.name).run(caller, late.request);
      }
    } catch (const Error& error) {
      EXPECT_TRUE(error.fault() != Fault::kInternal || life->dead) << error.what();
    }
  }

  const Machines& machines_;
  const uint64_t seed_;
  std::mt19937_64 random_{seed_};
  std::vector<Try> held_;
  uint64_t requests_ = 0;
  uint32_t versions_ = 0;
  uint32_t version_ = 0;
  std::string writer_;
  int batches_ = 0;
  std::atomic<size_t> delivered_ = 0;
};

}  // namespace corrow
