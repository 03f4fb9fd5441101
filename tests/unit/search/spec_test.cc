#include "search/spec/spec.h"

#include <gmock/gmock.h>

#include <random>

#include "base/error.h"
#include "support/errors.h"

namespace corrow {
namespace {

using expr::Subject;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Json kFull = Json::parse(R"j({
  "prompt": "0.7 <= energy <= 12 and r < 17.2 m and not muon", "delayed": "1.9 <= energy <= 2.5",
  "window": [0, "1 ms"], "where": "distance <= 1.5 m and not mu_gap < 1 ms and not delayed.follower",
  "classes": {"follower": {"with": "neutron", "window": ["-1 s", 0], "where": "distance < 3 m and not other.muon"},
              "neutron": {"events": "1.5 <= energy <= 20", "with": "muon", "window": ["-2 ms", "-20 us"]},
              "muon": {"events": "flags & 1"}},
  "vetoes": [{"name": "after muon", "events": "muon", "around": "either", "window": ["-1 ms", "0 ns"]},
             {"events": "neutron", "window": ["prompt - 1.2 s", "delayed+1ms"], "where": "distance(prompt) <= 3 m"},
             {"around": "delayed", "window": ["member - 1 us", 5], "where": "member.x > 0"}],
  "near": {"mu": {"events": "muon", "window": ["prompt - 10 s", "prompt"], "pick": "first", "columns": {"gap": "dt(prompt)"}}},
  "runs": [4100, "4200-4250"], "times": [["2026-01-01", "2026-02-01T00:00:00.000000001Z"]],
  "events": [[2, 5], [1, 7], [2, 5]], "gap_margin": "1 s"})j");

SearchSpec parse_search(const Json& search) { return parse_search_request({{"search", search}}).search; }

std::string refusal(const Json& request) {
  return corrow::refusal([&] { parse_search_request(request); });
}

TEST(Spec, ReadsEveryKey) {
  SearchSpec spec = parse_search(kFull);
  EXPECT_EQ(spec.window->high, 1'000'000);
  ASSERT_EQ(spec.classes.size(), 2);
  EXPECT_EQ(spec.classes[0].name, "neutron");
  EXPECT_EQ(spec.classes[0].window.high, -20'000);
  EXPECT_THAT(spec.prompt.inputs(), testing::Contains(expr::Input::column("flags")));
  EXPECT_EQ(spec.vetoes[0].around, Around::kEither);
  EXPECT_EQ(spec.vetoes[1].name, "veto 2");
  EXPECT_EQ(spec.vetoes[1].from.offset, -1'200'000'000);
  EXPECT_EQ(spec.vetoes[1].to.anchor, Subject::kDelayed);
  EXPECT_EQ(spec.vetoes[2].from.anchor, Subject::kDelayed);
  EXPECT_THAT(spec.vetoes[2].where.inputs(), ElementsAre(expr::Input::column("x", Subject::kDelayed)));
  EXPECT_EQ(spec.near[0].pick, NearSpec::Pick::kFirst);
  EXPECT_THAT(*spec.times, ElementsAre(Interval{1767225600'000000000, 1769904000'000000001}));
  EXPECT_THAT(*spec.events, ElementsAre(EventId{1, 7}, EventId{2, 5}));
  EXPECT_THAT(spec.warnings, IsEmpty());
}

TEST(Spec, RefusalsGiveThePlaceAndTheFix) {
  for (auto [patch, message] : {
           std::pair{R"({"veto": []})", "unknown key `veto`. Did you mean `vetoes`?"},
           {R"({"window": ["-1 us", "1 ms"]})", "window: this is negative"},
           {R"({"window": ["2 ms", "1 ms"]})", "window: this is reversed"},
           {R"({"vetoes": [{"around": "prompt", "window": [0, -9]}]})", "vetoes[0].window: this is reversed"},
           {R"({"near": {"mu": {"window": ["prompt", "prompt - 1 s"]}}})",
            "near.mu.window: this is reversed"},
           {R"({"window": [0, 9], "vetoes": [{"window": ["delayed", "prompt"]}]})",
            "window: this is reversed"},
           {R"({"classes": {"late": {"with": "true", "window": ["0 ns", "-1 s"]}}})",
            "classes.late.window: this is reversed"},
           {R"({"window": [0, "1000"]})", "window[1], column 1: `1000` is a bare number"},
           {R"({"window": [0, 0.001]})", "with its unit"},
           {R"({"window": [0, "1 m"]})", "is a length"},
           {R"({"window": [0, "0.5 ns"]})", "whole number"},
           {R"({"window": null})", "`delayed` needs a `window`"},
           {R"({"where": "mu_gap > 5"})", "`5 ms`"},
           {R"({"where": "mu_gpa > 5 s"})", "Did you mean `mu_gap`?"},
           {R"({"classes": {"muon": "follower"}})", "cycle: follower -> neutron -> muon -> follower"},
           {R"({"classes": {"energy": "x > 0"}})", "can't name a class"},
           {R"({"classes": {"muon": {"window": [0, 1]}}})", "classes.muon.window: this needs `with`"},
           {R"({"vetoes": [{"window": ["-1 ms", 0]}]})",
            "vetoes[0].window[0]: say what this is measured from"},
           {R"({"vetoes": [{"window": ["promt", "prompt"]}]})", "Did you mean `prompt`?"},
           {R"({"vetoes": [{"window": ["prompt - 5", "prompt"]}]})", "bare number"},
           {R"({"vetoes": [{"window": ["prompt", "prompt"], "around": "both"}]})", "remove `around`"},
           {R"({"near": {"mu": {"columns": {"count": "1"}}}})", "already has a column `mu_count`"},
           {R"({"runs": ["9-3"]})", "Write \"3-9\""},
           {R"({"times": [["2026-02-30", "2026-03-01"]]})", "times[0][0]"},
           {R"({"times": [[1.7e18, 1.8e18]]})", "integer of nanoseconds"},
           {R"({"events": [[1, 2], [1, -2]]})", "events[1]"},
       }) {
    Json search = kFull;
    search.merge_patch(Json::parse(patch));
    EXPECT_THAT(refusal({{"search", search}}), HasSubstr(message)) << patch;
  }
}

TEST(Spec, WarnsOfAVetoAcrossAnOffTimePair) {
  Json search = kFull;
  search["window"] = {"2 s", "4 s"};
  EXPECT_THAT(parse_search(search).warnings, ElementsAre(HasSubstr("`veto 2` spans both members")));
}

TEST(Spec, ClassesCannotBlowUp) {
  Json doubling = {{"c0", "a"}}, chain = doubling;
  for (int i = 1; i < 100; ++i) {
    doubling[std::format("c{}", i)] = std::format("c{0} and c{0}", i - 1);
    chain[std::format("c{}", i)] = std::format("c{}", i - 1);
  }
  for (const Json& classes : {doubling, chain})
    EXPECT_THAT(refusal({{"search", {{"classes", classes}}}}), HasSubstr("limit"));
}

TEST(Spec, ScopeAppliesRunsTimesAndGapMargin) {
  Timeline timeline{.runs = {{.number = 9, .recorded = {{0, 100}, {200, 203}}},
                             {.number = 2, .recorded = {{203, 300}}},
                             {.number = 3, .recorded = {{300, 400}}}}};
  auto scope = [&](const char* text) {
    return prompt_scope(parse_search(Json::parse(text)), timeline).by_run(timeline);
  };
  EXPECT_THAT(scope(R"({"gap_margin": 10})"),
              ElementsAre(ElementsAre(Interval{10, 200}), ElementsAre(Interval{210, 300}),
                          ElementsAre(Interval{300, 400})));
  EXPECT_THAT(scope(R"({"runs": ["3-20"], "times": [[50, 60], [55, 310]]})"),
              ElementsAre(ElementsAre(Interval{50, 203}), IsEmpty(), ElementsAre(Interval{300, 310})));
  EXPECT_THAT(scope(R"({"runs": []})"), testing::Each(IsEmpty()));
  EXPECT_THAT([&] { scope(R"({"runs": [4]})"); },
              testing::ThrowsMessage<Error>(HasSubstr("run 4 is not in")));
}

void list_parts(Json& json, std::vector<Json*>& parts) {
  if (!json.is_structured()) return;
  for (Json& part : json) {
    parts.push_back(&part);
    list_parts(part, parts);
  }
}

TEST(Spec, ADamagedRequestIsReadOrRefused) {
  const Json whole = {{"search", kFull},
                      {"output", "histogram"},
                      {"options", Json::parse(R"({"axes": [{"of": "dt", "bins": 5, "range": [0, "1 ms"]},
                                                           {"of": "mu_count", "edges": [0, 1]}], "dt": 5})")}};
  const Json oddities = Json::parse(
      R"([null, true, -1, 0, 1e300, 18446744073709551615, -9223372036854775808, "", " ", [], {}, [[]], "1e300 s"])");
  std::mt19937 random(4);
  int accepted = 0;
  for (int round = 0; round < 3000; ++round) {
    Json request = whole;
    std::vector<Json*> parts;
    list_parts(request, parts);
    Json& part = *parts[random() % parts.size()];
    if (auto* text = part.get_ptr<std::string*>(); text && random() % 2 == 0)
      text->replace(random() % text->size(), random() % 4, random() % 2, static_cast<char>(random()));
    else
      part = Json(random() % 2 == 0 ? *parts[random() % parts.size()] : oddities[random() % oddities.size()]);
    std::string outcome = refusal(request);
    ASSERT_NE(outcome, "(another fault)") << "round " << round;
    accepted += outcome == "(accepted)";
  }
  EXPECT_GT(accepted, 100);
  EXPECT_LT(accepted, 2000);
}

}  // namespace
}  // namespace corrow
