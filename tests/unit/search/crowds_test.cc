// In bursts the join thins its members, skips dead time and starts from either member. A plain loop agrees.

#include "outcomes.h"
#include "support/dice.h"

namespace corrow {
namespace {

constexpr Nanos kTick = 2500;

// 1 kHz, with a burst of 100 kHz in the middle. `flags` is one of three modules.
std::vector<TestEvent> events_with_burst(size_t count, uint64_t seed) {
  std::vector<TestEvent> events = random_events({count, 4 * kTick, 6000}, seed);
  for (Nanos before = events[0].time, time = before; auto [index, event] : std::views::enumerate(events)) {
    const bool is_quiet = index < std::ssize(events) / 4 || index > std::ssize(events) * 3 / 4;
    time += (event.time - std::exchange(before, event.time)) * (is_quiet ? 100 : 1);
    event.time = time, event.run = 1, event.flags = index * index / 7 % 3;
  }
  return events;
}

// What two events must have in common.
struct Relation {
  double mm = 0;
  bool same_module = false;

  bool holds(const TestEvent& one, const TestEvent& other) const {
    const double dx = one.x - other.x, dy = one.y - other.y, dz = one.z - other.z;
    return (!same_module || one.flags == other.flags) && (mm == 0 || dx * dx + dy * dy + dz * dz <= mm * mm);
  }
  std::string text(std::string_view distance, std::string_view modules) const {
    return std::format("{} and {}", mm == 0 ? "true" : std::format("{} <= {} mm", distance, mm),
                       same_module ? modules : "true");
  }
};

struct PlainVeto {
  double least_energy;
  std::vector<std::array<int, 3>>
      sides;  // The members from which the ends are measured, and the one related.
  Offsets window;
  Relation relation;
};

class PlainSearch {
 public:
  explicit PlainSearch(Dice& dice) {
    auto relation = [&] {
      return Relation{dice.one_in(2) ? 0.0 : 1001 + 500.0 * dice.below(4), dice.one_in(3)};
    };
    auto ticks = [&](uint64_t most) { return kTick * static_cast<Nanos>(dice.below(most)); };
    least_ = {dice.pick({0.3, 0.7, 3.0}), dice.pick({0.3, 0.7, 3.0})};
    window_.low = dice.pick({Nanos{0}, Nanos{1}, ticks(50), ticks(4000)});
    window_.high = window_.low + ticks(dice.pick({20, 300, 1000}));
    relation_ = relation();
    if (dice.one_in(4)) shifts_ = {ticks(100), 100 * kTick + ticks(dice.pick({100, 100'000}))};
    json = {{"prompt", std::format("energy > {}", least_[0])},
            {"delayed", std::format("energy > {}", least_[1])},
            {"window", {window_.low, window_.high}},
            {"where", relation_.text("distance", "prompt.flags == delayed.flags")},
            {"columns", {"prompt_event", "delayed_event"}}};
    if (shifts_.size() > 1) json["shifts"] = shifts_;
    for (uint64_t left = dice.below(4); left > 0; --left) {
      const uint64_t length = dice.pick({10, 100, 2000});
      PlainVeto veto{
          dice.pick({0.7, 2.0, 3.4}), {}, {-ticks(length), dice.one_in(2) ? 0 : ticks(length)}, relation()};
      Json& own =
          json["vetoes"].emplace_back(Json{{"events", std::format("energy > {}", veto.least_energy)}});
      const int from = dice.below(2), to = from + dice.below(2 - from), related = dice.below(2);
      std::string member = kMembers[related];
      veto.sides = {{from, to, related}};
      own["window"] = {std::format("{} - {} ns", kMembers[from], -veto.window.low),
                       std::format("{} + {} ns", kMembers[to], veto.window.high)};
      if (dice.one_in(3)) {
        own.update({{"around", "either"}, {"window", {veto.window.low, veto.window.high}}});
        veto.sides = {{0, 0, 0}, {1, 1, 1}}, member = "member";
      }
      own["where"] = veto.relation.text("distance(" + member + ")", "flags == " + member + ".flags");
      vetoes_.push_back(veto);
    }
  }

  // Gives the pairs' numbers, and the steps of the cut flow.
  std::pair<std::array<std::vector<uint64_t>, 2>, std::vector<int64_t>> run(
      std::span<const TestEvent> all) const {
    std::array<std::vector<uint64_t>, 2> pairs;
    std::vector<int64_t> steps(2 + vetoes_.size());
    std::vector<std::vector<TestEvent>> vetoing;
    for (const PlainVeto& veto : vetoes_) vetoing.push_back(above(all, veto.least_energy));
    const std::vector<TestEvent> later = above(all, least_[1]);
    for (const TestEvent& prompt : above(all, least_[0])) {
      std::vector<uint64_t> own;
      for (const Nanos shift : shifts_)
        for (const TestEvent& delayed :
             between(later, prompt.time + shift + window_.low, prompt.time + shift + window_.high)) {
          if (delayed.event <= prompt.event) continue;
          size_t passed = 1 + relation_.holds(prompt, delayed);
          while (passed > 1 && passed < steps.size() &&
                 !drops(vetoes_[passed - 2], vetoing[passed - 2], {&prompt, &delayed}, shift))
            ++passed;
          for (size_t step = 0; step < passed; ++step) ++steps[step];
          if (passed == steps.size()) own.push_back(delayed.event);
        }
      std::ranges::sort(own);
      pairs[0].insert(pairs[0].end(), own.size(), prompt.event), pairs[1].append_range(own);
    }
    return {pairs, steps};
  }

  Json json;

 private:
  static constexpr std::array kMembers{"prompt", "delayed"};

  static std::vector<TestEvent> above(std::span<const TestEvent> all, double least) {
    return {std::from_range,
            all | std::views::filter([&](const TestEvent& each) { return each.energy > least; })};
  }
  static std::span<const TestEvent> between(std::span<const TestEvent> all, Nanos first, Nanos last) {
    const auto from = std::ranges::lower_bound(all, first, {}, &TestEvent::time);
    return {from, std::ranges::upper_bound(from, all.end(), last, {}, &TestEvent::time)};
  }
  static bool drops(const PlainVeto& veto, std::span<const TestEvent> events,
                    std::array<const TestEvent*, 2> pair, Nanos shift) {
    for (const Nanos place : {Nanos{0}, shift}) {
      const std::array times{pair[0]->time + place, pair[1]->time - shift + place};
      for (const auto [from, to, related] : veto.sides)
        for (const TestEvent& event :
             between(events, times[from] + veto.window.low, times[to] + veto.window.high))
          if (event.event != pair[0]->event && event.event != pair[1]->event &&
              veto.relation.holds(*pair[related], event))
            return true;
    }
    return false;
  }

  std::array<double, 2> least_{};
  Offsets window_;
  Relation relation_;
  std::vector<Nanos> shifts_{0};
  std::vector<PlainVeto> vetoes_;
};

TEST(Crowds, AgreeWithAPlainLoop) {
  int with_pairs = 0;
  for (const uint64_t seed : seeds(4)) {
    const std::vector<TestEvent> events = events_with_burst(50'000, seed);
    Dice dice(seed);
    TestSnapshot snapshot(runs_of(events), [&] { return 9000 + dice.below(40'000); });
    for (int turn = 0; turn < 50 && !HasFailure(); ++turn) {
      const PlainSearch search(dice);
      SCOPED_TRACE(std::format("seed {}: {}", seed, search.json.dump()));
      const auto [pairs, steps] = search.run(events);
      const Driving driving{.page_bytes = dice.pick<size_t>({30'000, 1 << 20}), .hurried = dice.one_in(3)};
      auto ask = [&](const char* output) {
        return snapshot.search({{"search", search.json}, {"output", output}, {"skims", turn % 4 > 0}},
                               driving);
      };
      EXPECT_EQ(ask("count").report["count"], steps.back());
      const Json flow = ask("cut_flow").report["cut_flow"];
      for (const auto [step, count] : std::views::zip(flow, steps)) EXPECT_EQ(step["count"], count) << step;
      const Table rows = ask("rows").rows;
      for (const auto [column, numbers] : std::views::zip(rows.columns, pairs))
        EXPECT_TRUE(std::ranges::equal(column.values<uint64_t>(), numbers));
      with_pairs += steps.back() > 10;
    }
  }
  EXPECT_GT(with_pairs, 100);
}

}  // namespace
}  // namespace corrow
