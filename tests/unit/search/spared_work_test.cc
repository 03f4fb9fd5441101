// Work that a search is spared, by what it reads and tests.

#include "random_events.h"
#include "snapshot.h"

namespace corrow {
namespace {

TEST(SparedWork, APageReadsNothingThatThePageBeforeItHas) {
  const std::vector<TestEvent> events = random_events({600'000, 1e6, 20000}, 1);
  TestSnapshot snapshot(runs_of(events), [] { return 1 << 20; }, kAllTime.end, 0);
  const Json request = {
      {"search", {{"prompt", "energy > 0.1"}, {"delayed", "energy > 0.2"}, {"window", {0, 3'000'000}}}},
      {"output", "count"},
      {"skims", false}};
  Counter& bytes = snapshot.counters["index_bytes_searched"];
  const Json count = snapshot.search(request).report["count"];
  const int64_t in_one_page = bytes.exchange(0);
  EXPECT_EQ(snapshot.search(request, {.hurried = true}).report["count"], count);
  EXPECT_LE(bytes, in_one_page * 101 / 100);
}

TEST(SparedWork, AListThatLacksATestedColumnIsTheLastResort) {
  Table rows = runs_of(random_events({900'000, 1e6, 20000}, 2))[0];
  Column shape{{"shape", Type::kFloat32}, Bytes(4 * rows.rows, 0)};
  for (size_t row = 0; row < rows.rows; row += 15) shape.values<float>()[row] = static_cast<float>(row % 97);
  rows.columns.insert(rows.columns.end() - 1, std::move(shape));
  TestSnapshot snapshot({rows}, [] { return SIZE_MAX; });
  auto rows_for = [&](const char* prompt) {
    return snapshot.search({{"search", {{"prompt", prompt}}}, {"output", "explain"}})
        .report["explain"]["rows"]
        .get<double>();
  };
  ASSERT_LT(rows_for("shape > 0.5"), rows_for("energy > 0.7"));
  EXPECT_EQ(rows_for("shape > 0.5 and energy > 0.7"), rows_for("energy > 0.7"));
  EXPECT_EQ(rows_for("shape > 0.5 and energy >= 0 and z < 5 m"), rows_for("shape > 0.5"));
}

}  // namespace
}  // namespace corrow
