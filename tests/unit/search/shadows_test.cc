// Skims that lack the pairs after a muon serve only the searches that veto all of those.

#include <gtest/gtest.h>

#include <cmath>

#include "snapshot.h"
#include "support/dice.h"

namespace corrow {
namespace {

// A clean detector. Pairs follow its muons at one place, often on an end of the shadow or a step beyond.
// With an even seed it has no positions, so its skims of pairs can serve a cut flow.
Table events_with_showers(uint64_t seed) {
  struct Event {
    Nanos time;
    float energy;
    uint32_t flags;
    std::array<float, 3> place;
  };
  Dice dice(seed);
  auto anywhere = [&] {
    std::array<float, 3> place{};
    for (float& axis : place) axis = static_cast<float>(dice.between(-12'000, 12'000));
    return place;
  };
  std::vector<Event> events;
  for (double clock = 0; events.size() < 200'000; clock += dice.exponential() * 2e8) {
    const auto time = static_cast<Nanos>(clock);
    events.emplace_back(time, std::pow(dice.exponential(), 2) / 8, 0, anywhere());
    if (!dice.one_in(180)) continue;
    const std::array place = anywhere();
    auto add_muon = [&](Nanos at) { events.emplace_back(at, dice.pick({100, 200, 400}), 1, place); };
    add_muon(time);
    if (!dice.one_in(6)) continue;
    const Nanos shadow = dice.pick({300'000, 1'000'000});  // The writer's.
    if (dice.one_in(10)) add_muon(time + shadow / 2);
    for (uint64_t left = dice.one_in(100) ? 60 : 2; left > 0; --left) {
      const Nanos delay = dice.pick<Nanos>(
          {0, 1, 2, 20'000, 20'000, 25'000, shadow - 1, shadow, shadow + 1, shadow + 400'000});
      events.emplace_back(time + (left > 2 ? shadow - 1000 * Nanos(left) : delay), dice.between(4, 4.4), 0,
                          place);
    }
  }
  std::ranges::stable_sort(events, {}, &Event::time);
  Schema schema{
      {"time", Type::kInt64}, {"run", Type::kUInt32}, {"event", Type::kUInt64}, {"flags", Type::kUInt32}};
  for (const char* name : {"energy", "x", seed % 2 ? "y" : "other", "z"})
    schema.emplace_back(name, Type::kFloat32);
  schema.emplace_back("address", Type::kAddress);
  Table table = Table::zeros(schema, events.size());
  for (const auto& [row, event] : std::views::enumerate(events)) {
    table.columns[0].values<Nanos>()[row] = event.time;
    table.columns[1].values<uint32_t>()[row] = 1;
    table.columns[2].values<uint64_t>()[row] = row;
    table.columns[3].values<uint32_t>()[row] = event.flags;
    table.columns[4].values<float>()[row] = event.energy;
    for (size_t axis = 0; axis < 3; ++axis) table.columns[5 + axis].values<float>()[row] = event.place[axis];
  }
  return table;
}

// Its veto just covers the shadows, or misses in one respect.
Json drawn_search(Dice& dice, Nanos shadow) {
  auto misses = [&] { return dice.one_in(10); };
  const Nanos before = shadow - misses(), after = misses() ? -2 : dice.pick({-1, 0});
  const std::string muon = misses() ? dice.pick({"energy > 100", "(flags & 1) != 0 and z > 0"})
                                    : dice.pick({"flags & 1", "energy >= 100"});
  Json search = {{"prompt", misses() ? "energy > 3" : "3 < energy < 20"},
                 {"delayed", "3 < energy < 20"},
                 {"window", {0, dice.pick({150'000, 1'000'000})}}};
  Json veto = {{"events", muon}, {"window", {-before, after}}};
  if (dice.one_in(4)) {
    Json& tagged = search["classes"]["tagged"] = {{"with", muon}, {"window", {-before, after}}};
    if (misses()) tagged["events"] = "z > 0";
    if (dice.one_in(4)) tagged["at_least"] = 2;
    Json& member = search[dice.pick({"prompt", "delayed"})];
    member = member.get<std::string>() + (misses() ? " and (not tagged or x > 0)" : " and not tagged");
  } else {
    if (dice.one_in(2)) {
      veto["around"] = dice.pick({"prompt", "delayed", "either", "both"});
    } else {
      for (Json& end : veto["window"])
        end = std::format("{} - {} ns", dice.pick({"prompt", "delayed"}), -end.get<Nanos>());
    }
    if (misses()) veto["where"] = "x > 0 or prompt.z > 0";
    search["vetoes"].push_back(veto);
  }
  if (dice.one_in(3))
    search["vetoes"].push_back({{"events", "3 < energy < 20"}, {"window", {"prompt", "delayed"}}});
  return search;
}

TEST(Shadows, ChangeNoAnswerAndSpareMostRows) {
  int spared = 0;
  for (const uint64_t seed : seeds(2)) {
    TestSnapshot snapshot({events_with_showers(seed)}, [] { return SIZE_MAX; });
    auto prompts_tested = [&](const Json& search) {
      return snapshot.search({{"search", search}, {"output", "explain"}})
          .report["explain"]["roles"][0]["rows"]
          .get<int>();
    };
    const Nanos shadow = snapshot.cache().index(snapshot.timeline()->segments[0].stored)->skims.shadow.length;
    if (shadow == 0) continue;
    // The event that puts a prompt in its class may lie in a shadow.
    Json of_class = {{"output", "count"}};
    of_class["search"] = {
        {"classes", {{"follower", {{"with", "3 < energy < 20"}, {"window", {-150'000, -1}}}}}},
        {"prompt", "3 < energy < 20 and follower"},
        {"window", {0, 1'000'000'000}},
        {"vetoes", {{{"events", "flags & 1"}, {"around", "prompt"}, {"window", {-shadow, 0}}}}}};
    const Json with_skims = snapshot.search(of_class).report;
    of_class["skims"] = false;
    EXPECT_EQ(with_skims, snapshot.search(of_class).report);
    Dice dice(seed);
    for (int turn = 0; turn < 300 && !HasFailure(); ++turn) {
      Json search = drawn_search(dice, shadow);
      if (seed % 2) search["where"] = "distance < 1 m";
      SCOPED_TRACE(std::format("seed {}: {}", seed, search.dump()));
      Json request = {{"search", search}, {"output", turn % 4 == 1 ? "cut_flow" : "count"}};
      if (turn % 2 == 0 && search.contains("vetoes") && search["vetoes"][0].contains("around")) {
        request["sweep"] = {Json::object(), {{"vetoes", search["vetoes"]}}};
        request["sweep"][1]["vetoes"][0]["window"][0] = -shadow / 2;
      }
      const Json got = snapshot.search(request).report;
      request["skims"] = false;
      EXPECT_EQ(got, snapshot.search(request).report);
      const int with_vetoes = prompts_tested(search);
      search.erase("vetoes");
      spared += 3 * with_vetoes < 2 * prompts_tested(search);
    }
  }
  EXPECT_GT(spared, 50);
}

}  // namespace
}  // namespace corrow
