// What a short request expands to is bounded.

#include "outcomes.h"
#include "search/sweep/families.h"

namespace corrow {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;

size_t nodes_in(const expr::NodePtr& node) {
  return std::ranges::fold_left(node->operands | std::views::transform(nodes_in), 1, std::plus());
}

// Of 4 terms for each test.
std::string long_cut(size_t tests, size_t first = 0) {
  std::string cut = "energy > 0";
  for (size_t test = 1; test < tests; ++test) cut += std::format(" and -x != {} mm", first + test);
  return cut;
}

// Two keys of 1,000 values each, of which it lists a diagonal.
Json vast_table() {
  Json table = {{"by", {"flags", "event"}}};
  for (int key = 0; key < 1000; ++key) {
    for (int end = 0; end < 4; ++end) table["keys"].push_back(key);
    table["values"].push_back(1);
  }
  return table;
}

std::string refusal_to_plan(const Json& request) {
  return refusal([&] { plan_search(request, std::make_shared<Timeline>()); });
}

TEST(Expansion, TablesByClassesGrowOnlyAsTheyAreWritten) {
  Json search = {{"prompt", "c8"}, {"classes", {{"c0", "energy > 1"}}}};
  for (int level = 1; level <= 8; ++level) {
    search["tables"][std::format("t{}", level)] = {
        {"by", std::format("c{}", level - 1)}, {"edges", {0, 1, 2}}, {"values", {1.0, 1.01}}};
    search["classes"][std::format("c{}", level)] = std::format("energy * t{} > 1", level);
  }
  const expr::Expression prompt = parse_search_request({{"search", search}}).search.prompt;
  EXPECT_LT(nodes_in(prompt.shared_root()), 4 * prompt.root().size);
  const std::vector<TestEvent> events = random_events({500, 1e6, 12000}, 1);
  TestSnapshot snapshot(runs_of(events), [] { return 500; });
  EXPECT_EQ(snapshot.search({{"search", search}}).rows.rows,
            std::ranges::count_if(events, [](const TestEvent& event) { return event.energy > 1; }));
}

TEST(Expansion, OneSearchHasLimitsOnItsTermsAndCells) {
  Json vetoed, tabled;
  for (int veto = 0; veto < 13; ++veto)
    vetoed["vetoes"].push_back({{"events", long_cut(2000)}, {"window", {0, 1}}});
  EXPECT_THAT(refusal_to_plan({{"search", vetoed}}),
              HasSubstr("limit of 100000 numbers, names and operators"));
  for (int table = 0; table < 17; ++table) tabled["tables"][std::format("t{}", table)] = vast_table();
  EXPECT_THAT(refusal_to_plan({{"search", tabled}}), HasSubstr("limit of 16777216 cells"));
}

TEST(Expansion, ASweepOverAClassReadsATableOnce) {
  Json request = {{"output", "count"}, {"search", {{"prompt", "big"}, {"tables", {{"map", vast_table()}}}}}};
  for (int limit = 0; limit < 20; ++limit)
    request["sweep"].push_back({{"classes", {{"big", std::format("energy * map > {}", limit)}}}});
  std::set<const expr::Lookup*> tables;
  const std::vector<Family> families = read_families(request, {});
  for (const Family& family : families)
    for (const SearchSpec& variant : family.variants) tables.insert(variant.tables.at(0).root().table.get());
  EXPECT_EQ(tables.size(), 1);
}

TEST(Expansion, ASweepThatGrowsTooLargeIsToBeSplit) {
  auto expect_split = [](Json request, int searches, const std::function<Json(int)>& changes,
                         const char* limit) {
    request.emplace("output", "count");
    for (int place = 0; place < searches; ++place) request["sweep"].push_back(changes(place));
    EXPECT_THAT(refusal_to_plan(request), AllOf(HasSubstr(limit), EndsWith(kSplitTheSweep)));
    request["sweep"] = {changes(0)};
    EXPECT_EQ(refusal_to_plan(request), "(accepted)");
  };
  auto own_run = [](int place) { return Json{{"runs", {std::format("{0}-{0}", place)}}}; };
  expect_split(
      {{"search", {{"classes", {{"c", long_cut(2000)}}}}}}, 100,
      [](int place) { return Json{{"prompt", std::format("c and energy > {}", place)}}; }, "400000 terms");
  expect_split({{"search", {{"prompt", long_cut(2000)}}}}, 100, own_run, "400000 terms");
  expect_split({{"search", {{"window", {0, 1}}, {"shifts", {{"from", 0}, {"step", 9}, {"count", 100'000}}}}}},
               50, own_run, "4000000 entries");
  expect_split(
      Json::object(), 6,
      [](int place) { return Json{{"tables", {{std::format("t{}", place), vast_table()}}}}; },
      "4000000 entries");
  expect_split(
      Json::object(), 40, [](int place) { return Json{{"prompt", long_cut(2000, 2000 * place)}}; }, "steps");
  // These share nothing, and a few steps show it. But each comparison also asks whether a long limit can
  // pass.
  std::string sum = "energy";
  for (int term = 0; term < 60; ++term) sum += " + energy";
  expect_split(
      {{"output", "live_time"}}, 1000,
      [&](int place) { return Json{{"prompt", std::format("{0} < {1} and energy != {0}", place, sum)}}; },
      "steps");
}

}  // namespace
}  // namespace corrow
