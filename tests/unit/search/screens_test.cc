// Dear cuts that get screens in the middle of a search, against the same cuts evaluated whole.
#include "search/pipeline/screens.h"

#include <gmock/gmock.h>

#include <regex>

#include "random_events.h"
#include "support/dice.h"

namespace corrow {
namespace {

// Each is compared with the values that it has for some events, so those lie on its limits.
constexpr auto kQuantities = std::to_array<const char*>({
    "energy**1.0022",
    "energy**2 / 3",
    "log10(abs(energy)) * (1 + flags % 2)",
    "exp(-energy) / 7",
    "3 / energy",
    "energy / (1 + min(abs(x / 1 m), 20) / 100)",
    "energy / (1 - (x / 19 m)**3)",
    "sqrt(energy) + sin(y / 1 m) / 100",
    "flags**1.0022",
    "log(flags + 1) * 3 + min(abs(x / 1 m), 20) / 100",
    "(2 - flags)**3.0",
});
constexpr auto kForms = std::to_array<const char*>({
    "{0} <= {2} <= {1}",
    "not {2} < {0} and not {2} > {1}",
    "{0} < {2} and not {2} >= {1}",
    "{2} == {0} or isnan({2})",
    "{2} >= {1}",
    "not {2} > {0}",
});

TEST(Screens, PassWhateverTheirCutsDo) {
  int screened = 0;
  for (const uint64_t seed : seeds(2)) {
    Dice dice(seed);
    std::vector<TestEvent> events = random_events({300'000, 1e6, 20000}, seed);
    for (TestEvent& event : events) {
      event.run = 1;
      event.energy = dice.one_in(100) ? dice.pick({NAN, INFINITY, -INFINITY, -0.0F, 1e-42F, 3e38F, -99999.0F})
                                      : 0.125F * static_cast<float>(dice.below(200)) - 2;
      if (dice.one_in(4)) event.energy = std::nextafter(event.energy, dice.pick({-INFINITY, INFINITY}));
    }
    const Table table = runs_of(events).front();
    TestSnapshot snapshot({table}, [&] { return table.rows; });
    auto evaluate = [&](const expr::Expression& expression) {
      const Schema schema = table.schema();
      const expr::Program program(expression, expr::Layout::of(schema));
      std::vector<expr::Values> inputs;
      for (const expr::Input& input : program.inputs())
        inputs.push_back({table.find(input.name)->data.data()});
      std::vector<double> values(table.rows);
      program.evaluate(inputs, values);
      return values;
    };
    for (const char* const each : kQuantities) {
      const std::string quantity =
          std::format("({} + 0)", std::regex_replace(each, std::regex("energy"), "(energy / 1 MeV)"));
      std::vector<double> limits = evaluate(expr::parse_value({"quantity", quantity}, {}));
      limits.resize(40);
      std::erase_if(limits, [](double limit) { return !std::isfinite(limit); });
      std::ranges::sort(limits);
      for (const char* const form : kForms) {
        const size_t low = dice.below(limits.size() - 3);
        const std::string cut =
            std::vformat(form, std::make_format_args(limits[low], limits[low + 3], quantity));
        SCOPED_TRACE(cut);
        const Json request = {{"search", {{"prompt", cut}}}, {"output", "count"}, {"skims", false}};
        const Plan plan(request, snapshot.timeline());
        const std::vector<double> passes = evaluate(plan.roles[0].cut);
        for (const expr::Expression& screen : screens_of(plan.roles[0].cut, plan)) {
          EXPECT_TRUE(std::ranges::equal(passes, evaluate(screen), std::less_equal()));
          ++screened;
        }
        EXPECT_EQ(snapshot.search(request).report["count"], std::ranges::count(passes, 1));
      }
    }
  }
  EXPECT_GT(screened, 20);
}

TEST(Screens, SpareTheOtherColumnsOfACalibration) {
  constexpr int64_t kRows = 1'500'000;
  std::vector<TestEvent> events = random_events({kRows, 1e6, 20000}, 1);
  for (TestEvent& event : events) event.run = 1, event.energy = event.event % 20'000 == 0 ? 50 : event.energy;
  TestSnapshot snapshot(runs_of(events), [] { return kRows; });
  const Json search = {{"prompt", "20 < (energy / 1 MeV)**1.01 / (1 + min(r / 1 m, 20) / 100) < 99"}};
  EXPECT_GT(snapshot.search({{"search", search}, {"output", "count"}, {"skims", false}}).report["count"], 0);
  EXPECT_LT(snapshot.counters["index_bytes_searched"], 8 * kRows);
}

TEST(Screens, LimitAColumnOfIntegersToo) {
  TestSnapshot snapshot(runs_of(random_events({100, 1e6, 20000}, 1)), [] { return 100; });
  const Plan plan({{"search", {{"prompt", "3 < flags**1.01 < 9"}}}, {"output", "count"}},
                  snapshot.timeline());
  EXPECT_EQ(screens_of(plan.roles[0].cut, plan).size(), 1);
}

}  // namespace
}  // namespace corrow
