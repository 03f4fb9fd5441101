// A role that takes several layers gives what all rows give, and tests few.

#include <bit>
#include <cmath>

#include "snapshot.h"
#include "support/dice.h"

namespace corrow {
namespace {

constexpr size_t kRowsOfWalledRun = 150'000;

// A sphere of 6 m, whose larger events crowd at the wall. Sizes and radii are coarse, so many lie on any
// limit. Muons have a `flags` of 1, or a large `charge`, or both.
Table events_at_wall(uint64_t seed, bool has_hits = false) {
  Dice dice(seed);
  std::vector<TestEvent> events;
  Column charge{{"charge", Type::kFloat32}}, hits{{"hits", Type::kInt32}};
  for (Nanos time = 0; events.size() < kRowsOfWalledRun;
       time += dice.one_in(20) ? 0 : dice.below(2'000'000)) {
    TestEvent& event = events.emplace_back(time, 1, events.size());
    event.energy =
        dice.one_in(500) ? NAN : static_cast<float>(std::round(std::pow(dice.exponential(), 2) * 16) / 64);
    const double radius = event.energy > 0.5 && !dice.one_in(8) ? 6000 - 200 * dice.exponential()
                                                                : 6000 * std::cbrt(dice.between(0, 1));
    const float fifth = 4 * std::round(static_cast<float>(radius) / 20);
    event.x = 3 * fifth, (dice.one_in(2) ? event.y : event.z) = dice.one_in(200) ? NAN : -4 * fifth;
    const bool is_muon = dice.one_in(200);
    event.flags = is_muon && !dice.one_in(3);
    const auto light = static_cast<float>(is_muon && !dice.one_in(3) ? 9000 : 100 * dice.exponential());
    put(charge.data, std::bit_cast<uint32_t>(light));
    put(hits.data,
        static_cast<int32_t>(std::isnan(event.energy) ? 40 : event.energy * dice.between(95, 105)));
  }
  Table rows = runs_of(events)[0];
  rows.columns.insert(rows.columns.end() - 1, std::move(charge));
  if (has_hits) rows.columns.insert(rows.columns.end() - 1, std::move(hits));
  return rows;
}

struct Tested {
  int64_t count, in_skims, in_all_rows;
};

Tested tested_by(TestSnapshot& snapshot, const std::string& prompt) {
  Counter &in_skims = snapshot.counters["skim_rows_searched"],
          &in_all = snapshot.counters["exact_rows_searched"];
  in_skims = 0, in_all = 0;
  Json request = {{"search", {{"prompt", prompt}}}, {"output", "count"}};
  const Tested tested{snapshot.search(request).report["count"], in_skims, in_all};
  request["skims"] = false;
  EXPECT_EQ(tested.count, snapshot.search(request).report["count"]) << prompt;
  return tested;
}

// A test that just shuts out some band, or misses that by a step.
std::string beside_some_band(Dice& dice, const SegmentIndex& index) {
  const Box& box = index.skims.boxes[index.skims.all[0].rows.without[0]];
  std::vector<ValueLimits> all = box;
  for (const SkimRule& rule : index.skims.all)
    if (rule.is_band() && rule.box() != RowSet::kNoBox) all.append_range(index.skims.boxes[rule.box()]);
  const ValueLimits& limits = all[box.size() + dice.below(all.size() - box.size())];
  const char* or_equal = dice.pick({"", "="});
  if (limits.column == ValueLimits::kRadius) {
    const double radius = limits.low + dice.pick({-0.5, 0.0, 20.0}), rho = radius * 0.6, z = radius * 0.8;
    return std::vformat(
        dice.pick({"r <{0} {1} mm", "not r >{0} {1} mm", "x*x + y*y + z*z <{0} ({1} mm)**2",
                   "sqrt((x - 12 mm)**2 + y**2 + z**2) <{0} {1} mm - 12 mm",
                   "rho <{0} {2} mm and abs(z) <= {3} mm", "rho <{0} {2} mm and not abs(z) > {3} mm",
                   "rho <{0} {2} mm and z < 0 mm"}),
        std::make_format_args(or_equal, radius, rho, z));
  }
  const std::string& name = index.schema[limits.column].name;
  return limits.high < INFINITY ? std::format("{} >{} {}", name, or_equal, limits.high)
                                : std::format("{} <{} {}", name, or_equal, limits.low);
}

TEST(Bands, ChangeNoAnswerAtTheirLimits) {
  for (const uint64_t seed : seeds(2)) {
    TestSnapshot snapshot(
        {events_at_wall(seed, seed % 2 == 1)}, [] { return kRowsOfWalledRun / 2; }, kAllTime.end,
        seed % 2 == 1 ? 100'000 : 1 << 28);
    const auto index = snapshot.cache().index(snapshot.timeline()->segments[0].stored);
    Dice dice(seed);
    auto cut = [&] {
      const std::string own = std::format("energy > {} and {} and {}", dice.pick({0.4, 0.6, 1.0}),
                                          beside_some_band(dice, *index), beside_some_band(dice, *index));
      return dice.one_in(3) ? std::format("({}) or {}", own, dice.pick({"flags & 1", "charge > 7000"})) : own;
    };
    for (int turn = 0; turn < 60 && !HasFailure(); ++turn) {
      Json search = {{"prompt", cut()}};
      if (turn % 3 > 0) search["vetoes"] = {{{"events", cut()}, {"window", {-dice.pick({0, 3'000'000}), 1}}}};
      if (turn % 3 > 1) {
        search.update({{"delayed", cut()}, {"window", {dice.pick({0, 8'000'000}), 10'000'000}}});
        search["vetoes"][0]["around"] = "either";
      }
      SCOPED_TRACE(std::format("seed {}: {}", seed, search.dump()));
      const Driving driving = turn % 4 == 0 ? Driving{.page_bytes = 20'000, .slice_rows = 30'001}
                                            : Driving{.hurried = turn % 4 == 1};
      expect_same_rows(snapshot.search({{"search", search}}, driving).rows,
                       snapshot.search({{"search", search}, {"skims", false}}).rows);
    }
  }
}

TEST(Bands, BoundTheRowsThatAThresholdTestsHoweverWideTheRows) {
  Table rows = events_at_wall(0);
  Dice dice(0);
  for (int added = 0; added < 12; ++added) {
    Column shape{{std::format("shape{}", added), Type::kFloat64}, Bytes(8 * rows.rows, 0)};
    for (double& value : shape.values<double>()) value = dice.between(0, 1);
    rows.columns.insert(rows.columns.end() - 1, std::move(shape));
  }
  TestSnapshot snapshot({rows}, [] { return SIZE_MAX; });
  for (const double threshold : {0.45, 0.5, 0.55, 0.6, 0.7, 0.8, 0.9, 1.0, 1.2, 1.4, 1.55}) {
    const Tested tested = tested_by(snapshot, std::format("energy > {}", threshold));
    EXPECT_EQ(tested.in_all_rows, 0) << threshold;
    EXPECT_LE(tested.in_skims, 1.8 * tested.count) << threshold;
  }
  const auto index = snapshot.cache().index(snapshot.timeline()->segments[0].stored);
  const size_t band = std::ranges::find_if(index->skims.all, &SkimRule::is_band) - index->skims.all.begin();
  EXPECT_EQ(index->layers.at(band + 1).columns[rows.columns.size() - 2].length, 0) << "It has the last shape";
  const Json search = {{"prompt", "energy > 0.5 and shape11 < 0.5"}};
  expect_same_rows(snapshot.search({{"search", search}}).rows,
                   snapshot.search({{"search", search}, {"skims", false}}).rows);
}

TEST(Bands, AreSparedByAnUpperLimitOrAVolume) {
  TestSnapshot snapshot({events_at_wall(0)}, [] { return SIZE_MAX; });
  const int64_t all = tested_by(snapshot, "energy > 0.75").in_skims;
  for (const char* limit : {"energy < 1.1", "r < 5.5 m", "rho < 3.3 m and abs(z) < 4.4 m"})
    EXPECT_LT(tested_by(snapshot, std::format("energy > 0.75 and {}", limit)).in_skims, 0.65 * all) << limit;
}

TEST(Bands, AreSparedByAVolumeForTheMidpoint) {
  TestSnapshot snapshot({events_at_wall(0)}, [] { return SIZE_MAX; });
  auto tested = [&](const std::string& volume) {
    const Json search = {{"prompt", "energy > 0.75"},
                         {"delayed", "energy > 0.75"},
                         {"window", {"1 s", "2 s"}},
                         {"where", "distance < 400 mm" + volume}};
    // A cut flow's members are never narrowed.
    EXPECT_EQ(
        snapshot.search({{"search", search}, {"output", "count"}}).report["count"],
        snapshot.search({{"search", search}, {"output", "cut_flow"}, {"skims", false}}).report["count"]);
    return snapshot.search({{"search", search}, {"output", "explain"}})
        .report["explain"]["rows"]
        .get<double>();
  };
  EXPECT_LT(tested(" and sqrt(((prompt.x + delayed.x) / 2)**2 + ((prompt.y + delayed.y) / 2)**2 + "
                   "((prompt.z + delayed.z) / 2)**2) < 5.4 m"),
            0.65 * tested(""));
}

TEST(Skims, HoldTheFewRowsThatHaveAValue) {
  Table rows = events_at_wall(0);
  Column direction{{"uz", Type::kFloat32}, Bytes(4 * rows.rows, 0)};
  for (size_t row = 0; row < rows.rows; row += 211)
    direction.values<float>()[row] = -static_cast<float>(row % 10) / 10;
  rows.columns.insert(rows.columns.end() - 1, std::move(direction));
  TestSnapshot snapshot({rows}, [] { return SIZE_MAX; });
  const Tested tested = tested_by(snapshot, "uz < -0.15");
  EXPECT_LT(tested.in_skims + tested.in_all_rows, 2 * tested.count);
}

TEST(Skims, ServeEachSideOfAnOr) {
  TestSnapshot snapshot({events_at_wall(0)}, [] { return SIZE_MAX; });
  for (const char* muon : {"flags > 0 or charge > 7000", "z < 1 m and not (flags == 0 and charge <= 7000)"}) {
    const Tested tested = tested_by(snapshot, muon);
    EXPECT_GT(tested.count, 300);
    EXPECT_LT(tested.in_skims + tested.in_all_rows, kRowsOfWalledRun / 50) << muon;
  }
}

}  // namespace
}  // namespace corrow
