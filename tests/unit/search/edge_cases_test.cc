#include <gmock/gmock.h>

#include <cmath>
#include <filesystem>
#include <fstream>

#include "snapshot.h"

namespace corrow {
namespace {

Json edge_cases() {
  std::ifstream file(std::filesystem::path(CORROW_TESTS_FOLDER) / "reference/edge_cases.json");
  return Json::parse(file);
}

std::vector<TestEvent> events_of(const Json& listed) {
  auto real = [](const Json& value) { return value.is_null() ? NAN : value.get<float>(); };
  std::vector<TestEvent> events;
  for (const Json& e : listed)
    events.push_back({e["time"], e["run"], e["event"], real(e["energy"]), real(e["x"]), real(e["y"]),
                      real(e["z"]), e["flags"]});
  std::ranges::sort(events, {}, [](const TestEvent& e) { return std::tie(e.time, e.run, e.event); });
  return events;
}

Json values_of(const Column& column) {
  Json values = Json::array();
  visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T>)
      for (T value : column.values<T>())
        values.push_back(column.valid.empty() || column.valid[values.size()] ? Json(value) : Json());
  });
  return values;
}

TEST(EdgeCases, HoldAtEverySegmentSize) {
  for (const Json& edge : edge_cases()) {
    std::map<uint64_t, std::string> names;
    for (const Json& event : edge["events"]) names[event["event"]] = event["name"];
    for (size_t segment_rows = 1; segment_rows <= edge["events"].size(); ++segment_rows) {
      SCOPED_TRACE(std::format("{}, in segments of {}", edge["why"].dump(), segment_rows));
      TestSnapshot snapshot(runs_of(events_of(edge["events"])), [=] { return segment_rows; });
      Table rows = snapshot.search({{"search", edge["search"]}}).rows;
      Json pairs = Json::array();
      for (size_t row = 0; row < rows.rows; ++row)
        pairs.push_back(Json::array({names[rows.find("prompt_event")->values<uint64_t>()[row]],
                                     names[rows.find("delayed_event")->values<uint64_t>()[row]]}));
      EXPECT_EQ(pairs, edge["pairs"]);
      Json columns = edge.value("columns", Json::object());
      for (const auto& [name, expected] : columns.items())
        EXPECT_EQ(values_of(*rows.find(name)), expected) << name;
    }
  }
}

TEST(EdgeCases, ATieAtTheFirstNanosecondSpansSegments) {
  constexpr Nanos kFirst = std::numeric_limits<Nanos>::min();
  TestSnapshot snapshot(runs_of({{kFirst, 1, 0}, {kFirst, 1, 1}}), [] { return 1; });
  EXPECT_EQ(snapshot.search({{"search", {{"window", {0, 0}}}}}).rows.rows, 1);
}

TEST(EdgeCases, WindowsHoldAtTheEndsOfTime) {
  constexpr Nanos kFirst = std::numeric_limits<Nanos>::min();
  constexpr Nanos kLast = std::numeric_limits<Nanos>::max() - 1;
  TestSnapshot snapshot(runs_of({{kFirst, 1, 0}, {kFirst + 5, 1, 1}, {kLast - 5, 1, 2}, {kLast, 1, 3}}),
                        [] { return 3; });
  Json search = Json::parse(
      R"({"window": ["0 ns", "1 s"], "vetoes": [{"window": ["prompt - 1 s", "delayed + 1 s"]}]})");
  EXPECT_EQ(values_of(*snapshot.search({{"search", search}}).rows.find("prompt_event")), Json({0, 2}));
}

TEST(EdgeCases, FinalUntilAddsTheForwardReaches) {
  TestSnapshot snapshot(runs_of({{0}}), [] { return 1; }, 1'000'000);
  Json search = Json::parse(R"({"window": [0, 1000],
      "classes": {"early": {"with": "energy > 1", "window": [-5, 30]}},
      "vetoes": [{"events": "early", "window": ["prompt - 1 s", "delayed + 200 ns"]}]})");
  EXPECT_EQ(snapshot.search({{"search", search}}).report["final_until"], 1'000'000 - 1230);
}

TEST(EdgeCases, AnEmptySnapshotHasNoPairs) {
  TestSnapshot snapshot({}, [] { return 1; });
  Json search = {
      {"prompt", "energy > 1 and (flags & 1) == 0"}, {"window", {0, 10}}, {"where", "distance < 1 m"}};
  EXPECT_EQ(snapshot.search({{"search", search}}).report["count"], 0);
}

class MixedSchemas : public testing::Test {
 protected:
  // Run 2 has float64 energies, and no flags.
  static std::vector<Table> runs() {
    std::vector<Table> tables = runs_of({{.time = 0, .energy = 0.7F, .flags = 4}, {.time = 1000, .run = 2}});
    std::vector<Column>& columns = tables[1].columns;
    columns[3] = {{"energy", Type::kFloat64}, Bytes(sizeof(double), '\0')};
    columns[3].values<double>()[0] = 0.7;
    columns.erase(columns.begin() + 7);
    return tables;
  }
  TestSnapshot snapshot{runs(), [] { return 1; }};
};

TEST_F(MixedSchemas, TypesWidenAndAbsentColumnsAreNull) {
  Table rows = snapshot.search({{"search", Json::object()}}).rows;
  EXPECT_EQ(values_of(*rows.find("prompt_energy")), Json({double{0.7F}, 0.7}));
  EXPECT_EQ(values_of(*rows.find("prompt_flags")), Json({4, nullptr}));
}

TEST(MixedIntegers, AValueThatNoCommonTypeHoldsIsRefused) {
  std::vector<Table> runs = runs_of({{.time = 0}, {.time = 1, .run = 2, .flags = 0xffffffff}});
  runs[0].columns[7] = {{"flags", Type::kUInt64}, Bytes(sizeof(uint64_t), '\0')};
  runs[1].columns[7].field.type = Type::kInt32;
  TestSnapshot snapshot(runs, [] { return 1; });
  EXPECT_THAT([&] { snapshot.search({{"search", Json::object()}}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("can't hold -1")));
}

TEST_F(MixedSchemas, ACutNeedsItsColumnInEveryRunThatItMayBePutTo) {
  Json search = {{"delayed", "flags == 4"}, {"window", {0, 999}}, {"runs", {1}}};
  EXPECT_NO_THROW(snapshot.search({{"search", search}}));
  search["window"] = {0, 1000};
  EXPECT_THAT([&] { snapshot.search({{"search", search}}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("run 2")));
  search = {{"prompt", "flags == 4"}, {"window", {0, 1000}}, {"runs", {1}}};
  EXPECT_EQ(snapshot.search({{"search", search}}).report["count"], 1);
  search["runs"] = {1, 2};
  EXPECT_THAT([&] { snapshot.search({{"search", search}}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("run 2")));
}

}  // namespace
}  // namespace corrow
