// Whatever a sweep's searches share, each gets the answer or the refusal of its single call.

#include "outcomes.h"
#include "support/dice.h"

namespace corrow {
namespace {

// Searches of one `form` differ in a few of their values.
class DrawnVariant {
 public:
  DrawnVariant(uint64_t form, uint64_t variant, const std::vector<TestEvent>& events)
      : form_(form), own_(form * 1000 + variant), events_(events) {}

  Json search() {
    Json search = {
        {"define", {{"e", std::format("energy * {}", value({1.0, 0.5, 1.25}))}}},
        {"classes", {{"inside", std::format("x < {} m", value({12, 8, 5}))}, {"muon", "flags == 1"}}},
        {"prompt", std::format("e > {}{}", value({0.1, 0.3, 1.0}), also())},
        {"delayed", std::format("energy > {}{}", value({0.1, 0.3, 1.0}), also())},
        {"window", {0, value({2, 1, 40}) * 1'000'000}},
        {"where", std::format(form_.one_in(5) ? std::format_string<int>("max(prompt.x, delayed.x) < {} m")
                                              : "distance < {} m",
                              value({20, 9, 0}))}};
    search["define"][value({"radius", "size", "flags"})] = "1 m";
    search["define"]["edge"] = std::format("{} m", value({11, 6, 4}));
    if (form_.one_in(3)) search["shifts"] = {"100 ms", "101 ms", "400 ms"};
    if (form_.one_in(3))
      search["classes"]["muon"] = {{"with", "flags == 1"}, {"window", {value({-1, -2}) * 1'000'000, 0}}};
    if (!form_.one_in(4))
      search["vetoes"] = {{{"events", "muon"},
                           {"around", "prompt"},
                           {"window", {value({-30, -90, -1}) * 1'000'000, 0}},
                           {"where", std::format("distance(prompt) < {} m", value({4, 6, 8}))}}};
    if (form_.one_in(2)) add_table(search);
    return search;
  }

  Json options(std::string_view output) {
    if (output == "histogram")
      return {{"axes", {{{"of", "delayed.e"}, {"edges", {0, 1, 2}}}}}, {"weight", "prompt.e"}};
    if (output != "live_time") return Json::object();
    return {{"probes", 500},
            {"dt", 0},
            {"volume", std::format("0 <= x <= 11 m and 0 <= y <= 11 m and 0 <= z <= 11 m and {}",
                                   form_.pick({"true", "inside", "y < edge"}))}};
  }

 private:
  template <class T>
  T value(std::initializer_list<T> choices) {
    return form_.one_in(5) ? own_.pick(choices) : *choices.begin();
  }

  std::string also() {
    const Nanos time = events_[value({1500, 900, 1900})].time;
    return form_.pick<std::string>({"", " and inside", std::format(" and time < {} ns", time),
                                    std::format(" and (time < {} ns or energy > 1)", time)});
  }

  // Some lack a key, or a run that only the widest window reaches.
  void add_table(Json& search) {
    search["define"]["key"] = std::format("flags + {}", value({0, 0, 1}));
    search["tables"]["scale"] = form_.pick<Json>({{{"by", "key"}, {"values", {{"0", 1.1}, {"1", 0.9}}}},
                                                  {{"by", "run"}, {"values", {{"1", 1.1}}}},
                                                  {{"by", "e"}, {"edges", {0, 1, 9}}, {"values", {1.5, 1}}}});
    Json& cut = search[form_.pick({"prompt", "delayed"})];
    cut = std::format("{} and energy * scale > {}", cut.get<std::string>(), value({0.2, 0.4}));
  }

  Dice form_;
  Dice own_;
  const std::vector<TestEvent>& events_;
};

class SweepSharing : public testing::Test {
 protected:
  static std::vector<TestEvent> two_runs() {
    std::vector<TestEvent> events = random_events({2000, 1e6, 12000}, 3);
    for (TestEvent& event : events) event.run = 1 + (event.time > events[1200].time);
    return events;
  }

  // The second run's energies are float64s, if `retyped`.
  void load(bool retyped) {
    std::vector<Table> runs = runs_of(events);
    if (retyped)
      set_column<double>(runs[1], {"energy", Type::kFloat64},
                         [&](size_t row) { return events[runs[0].rows + row].energy; });
    snapshot.replace_runs(runs, [] { return 700; });
  }

  // Halves the sweep when it is told to, as the client does. Returns how many of the answers it compared.
  size_t expect_singles(Json request, std::span<const Json> searches) {
    auto single = [&](size_t place) {
      Json own = request;
      own["search"] = searches[place];
      return outcome(snapshot, own);
    };
    Json whole = request;
    whole["search"] = Json::object();
    for (const auto& [key, value] : searches.front().items())
      if (std::ranges::all_of(searches, [&](const Json& search) { return search[key] == value; }))
        whole["search"][key] = value;
    for (Json changes : searches) {
      for (const auto& [key, value] : whole["search"].items()) changes.erase(key);
      whole["sweep"].push_back(changes);
    }
    SCOPED_TRACE(whole.dump());
    const Json found = outcome(snapshot, whole);
    if (found.is_string()) {
      const std::string message = found;
      if (message.ends_with(kSplitTheSweep) && searches.size() > 1)
        return expect_singles(request, searches.first(searches.size() / 2)) +
               expect_singles(request, searches.subspan(searches.size() / 2));
      EXPECT_TRUE(message.starts_with("sweep[")) << message;
      EXPECT_TRUE(single(std::stoul(message.substr(6))).is_string()) << message;
      return 0;
    }
    for (size_t place = 0; place < searches.size(); ++place) {
      const Json alone = single(place);
      for (const auto& [key, value] : found["sweep"][place].items())
        EXPECT_EQ(value, alone.is_string() ? alone : alone[key]) << place << " " << key;
    }
    return searches.size();
  }

  void expect_drawn_sweeps_to_agree(std::string_view output, uint64_t count) {
    size_t compared = 0;
    for (const uint64_t seed : seeds(count)) {
      if (HasFailure()) return;
      load(seed % 4 == 0);
      Json request = {{"output", output}, {"skims", seed % 3 > 0}};
      request["options"] = DrawnVariant(seed, 0, events).options(output);
      std::vector<Json> searches;
      for (uint64_t variant = 0; variant < 4; ++variant) {
        Json& search = searches.emplace_back(DrawnVariant(seed, variant, events).search());
        if (seed % 7 < 3) search["times"] = Json::array({{events[0].time, events[1190].time}});
        search["scope_of"] = "prompt";
      }
      compared += expect_singles(request, searches);
    }
    EXPECT_GT(compared, count);
  }

  const std::vector<TestEvent> events = two_runs();
  TestSnapshot snapshot{runs_of(events), [] { return 700; }};
};

TEST_F(SweepSharing, Counts) { expect_drawn_sweeps_to_agree("count", 200); }

TEST_F(SweepSharing, CutFlows) { expect_drawn_sweeps_to_agree("cut_flow", 100); }

TEST_F(SweepSharing, Histograms) { expect_drawn_sweeps_to_agree("histogram", 100); }

TEST_F(SweepSharing, CountsOfRates) { expect_drawn_sweeps_to_agree("rates", 60); }

TEST_F(SweepSharing, LiveTimes) { expect_drawn_sweeps_to_agree("live_time", 150); }

TEST_F(SweepSharing, ATableOnThePromptNeedsOnlyTheRunsInScope) {
  const Json request = Json::parse(R"({"output": "count",
      "search": {"runs": [1], "window": [0, "9 ms"], "tables": {"scale": {"by": "run", "values": {"1": 1.1}}}},
      "sweep": [{"prompt": "energy * scale > 1"}, {"prompt": "energy * scale > 2"}]})");
  EXPECT_EQ(refusal_of(snapshot, request), "(accepted)");
}

}  // namespace
}  // namespace corrow
