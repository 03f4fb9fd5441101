// While nodes of release 0.5.0 may still round a number, the search is refused.

#include "outcomes.h"

namespace corrow {
namespace {

TEST(ExactNumbers, WaitUntilAnUpgradeIsFinalised) {
  TestSnapshot snapshot(runs_of({{.time = 1'700'000'000'000'000'000}}), [] { return 1; });
  auto histogram = [](const char* of, const char* edges) {
    return std::format(R"({{"output": "histogram", "options": {{"axes": [{{"of": "{}", "edges": {}}}]}}}})",
                       of, edges);
  };
  auto table = [](const char* cut, const char* rest) {
    return std::format(R"({{"search": {{"prompt": "{}", "tables": {{"k": {{"by": "run", {}}}}}}}}})", cut,
                       rest);
  };
  for (const auto& [text, waits] : std::vector<std::pair<std::string, bool>>{
           {histogram("prompt.event", "[0, 1152921504606846977]"), true},
           {histogram("prompt.time", "[1699999999999999999, 1e30]"), true},
           {histogram("prompt.event", "[0, 1, 1e30]"), false},
           {table("energy > k", R"("values": {"1": 700}, "unit": "keV")"), true},
           {table("energy > k", R"("values": {"1": 500}, "unit": "keV")"), false},
           {table("time > k", R"("values": {"1": 1700000000000000001}, "unit": "ns")"), true},
           {table("time + k > 0", R"("values": {"1": 15}, "unit": "ns")"), true},
           {table("time > k", R"("values": {"1": 15}, "unit": "ns")"), false}}) {
    Json request = Json::parse(text);
    request.emplace("search", Json::object());
    EXPECT_EQ(refusal_of(snapshot, request), "(accepted)") << text;
    request[kLevelKey] = kLevel5;
    EXPECT_THAT(refusal_of(snapshot, request), testing::HasSubstr(waits ? "upgrade" : "(accepted)")) << text;
  }
}

}  // namespace
}  // namespace corrow
