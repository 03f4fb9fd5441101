// Where members have many pairs, counts and cut flows come without forming them. These are held against a
// loop that forms every pair.

#include <hwy/highway.h>
#include <hwy/targets.h>

#include "outcomes.h"

namespace corrow {
namespace {

constexpr Nanos kMs = 1'000'000;

struct Event : TestEvent {
  int64_t module;
  std::array<float, 3> along;
};

double distance(const Event& a, const Event& b) {
  const double x = double{a.x} - b.x, y = double{a.y} - b.y, z = double{a.z} - b.z;
  return std::sqrt(x * x + y * y + z * z);
}

double line_distance(const Event& a, const Event& line) {
  const double x = double{a.x} - line.x, y = double{a.y} - line.y, z = double{a.z} - line.z;
  const double ux = line.along[0], uy = line.along[1], uz = line.along[2];
  const double cx = y * uz - z * uy, cy = z * ux - x * uz, cz = x * uy - y * ux;
  return std::sqrt(cx * cx + cy * cy + cz * cz) / std::sqrt(ux * ux + uy * uy + uz * uz);
}

// Of a pair, and of a member with another event.
struct Closeness {
  const char* of_pair;
  const char* of_member;
  bool (*holds)(const Event&, const Event&);
};

const std::array<Closeness, 6> kClosenesses{{
    {"true", "true", [](const Event&, const Event&) { return true; }},
    {"distance <= 2.5 m", "distance(member) <= 2.5 m",
     [](auto& a, auto& b) { return distance(a, b) <= 2500; }},
    {"(prompt.x - delayed.x)**2 + (prompt.y - delayed.y)**2 + (prompt.z - delayed.z)**2 < (1.5 m)**2",
     "sqrt((x - member.x)**2 + (y - member.y)**2 + (z - member.z)**2) < 1.5 m",
     [](auto& a, auto& b) { return distance(a, b) < 1500; }},
    {"prompt.module == delayed.module", "module == member.module",
     [](auto& a, auto& b) { return a.module == b.module; }},
    {"prompt.module == delayed.module and distance < 3 m",
     "module == member.module and distance(member) < 3 m",
     [](auto& a, auto& b) { return a.module == b.module && distance(a, b) < 3000; }},
    {nullptr, "line_distance(member, x, y, z, ux, uy, uz) < 0.5 m",
     [](auto& a, auto& b) { return line_distance(a, b) < 500; }},
}};

struct Veto {
  float least_energy;
  Nanos before;
  Nanos after;
  std::string around;  // Empty from the prompt to the delayed event.
  Closeness close;
};

class Accidentals : public testing::Test {
 protected:
  // 10 kHz, on a grid of 25 us and 0.5 m.
  void SetUp() override {
    std::vector<TestEvent> plain = random_events({1500, 1e5, 6000}, 5);
    for (auto [index, event] : std::views::enumerate(plain)) {
      event.run = 1;
      if (index % 301 == 0) event.y = pick({INFINITY, -1e30F});
      auto part = [&] {
        return random_() % 60 == 0 ? pick({NAN, INFINITY, 1e-30F}) : pick({-1.0F, 0.0F, 0.0F, 2.0F});
      };
      // A float64 can't tell the modules apart.
      events_.push_back({event, (int64_t{1} << 60) + pick({0, 1, 2}), {part(), part(), part()}});
    }
    std::vector<Table> runs = runs_of(plain);
    set_column<int64_t>(runs[0], {"module", Type::kInt64}, [&](size_t row) { return events_[row].module; });
    for (const size_t axis : {0, 1, 2})
      set_column<float>(runs[0], {std::string{'u', "xyz"[axis]}, Type::kFloat32},
                        [&](size_t row) { return events_[row].along[axis]; });
    snapshot_ = std::make_unique<TestSnapshot>(runs, [] { return 1200; });
  }

  template <class T>
  T pick(std::initializer_list<T> all) {
    return all.begin()[random_() % all.size()];
  }

  Json draw() {
    least_ = {pick({0.2F, 0.4F}), pick({0.2F, 0.45F})};
    close_ = kClosenesses[random_() % (kClosenesses.size() - 1)];
    const bool is_shifted = random_() % 2 == 0;
    window_.low = is_shifted ? pick<Nanos>({0, 50'000}) : pick<Nanos>({0, 20 * kMs});
    window_.high = window_.low + (is_shifted ? kMs / 2 : pick({2 * kMs, 40 * kMs}));
    Json search = {{"prompt", std::format("energy > {}", least_[0])},
                   {"delayed", std::format("energy > {}", least_[1])},
                   {"window", {window_.low, window_.high}},
                   {"where", close_.of_pair}};
    shifts_ = {is_shifted ? pick<Nanos>({0, 30 * kMs}) : 0};
    const Nanos step = pick({kMs / 4, kMs / 2, kMs / 2 + 25'000, kMs});
    for (int more = is_shifted ? pick({4, 60}) : 0; more > 0; --more)
      shifts_.push_back(shifts_.back() + step);
    if (is_shifted) search["shifts"] = shifts_;
    vetoes_.resize(random_() % 4);
    for (Veto& veto : vetoes_) {
      veto = pick<Veto>(
          {{0.7F, kMs / 10, kMs / 10}, {3.3F, 2 * kMs, 0}, {3.3F, 25 * kMs, 25'000}, {0.2F, 30 * kMs, 0}});
      veto.around = pick({"prompt", "delayed", "either", veto.before < kMs ? "" : "either"});
      const size_t first = veto.least_energy < 0.5 ? 5 : veto.before > 10 * kMs;
      veto.close = kClosenesses[veto.around.empty() ? 0 : first + random_() % (kClosenesses.size() - first)];
      Json& written = search["vetoes"].emplace_back();
      written = {{"events", std::format("energy > {}", veto.least_energy)},
                 {"window", Json::array({std::format("prompt - {} ns", veto.before),
                                         std::format("delayed + {} ns", veto.after)})}};
      if (!veto.around.empty())
        written.update({{"around", veto.around},
                        {"window", {-veto.before, veto.after}},
                        {"where", veto.close.of_member}});
    }
    return search;
  }

  std::span<const Event> between(Nanos first, Nanos last) const {
    return {std::ranges::lower_bound(events_, first, {}, &Event::time),
            std::ranges::upper_bound(events_, last, {}, &Event::time)};
  }

  // As if the members lay at these times.
  bool drops(const Veto& veto, const Event& prompt, const Event& delayed, Nanos first, Nanos second) const {
    auto sees = [&](const Event& member, Nanos from, Nanos to) {
      return std::ranges::any_of(between(from - veto.before, to + veto.after), [&](const Event& event) {
        return event.energy > veto.least_energy && &event != &prompt && &event != &delayed &&
               veto.close.holds(member, event);
      });
    };
    if (veto.around.empty()) return sees(prompt, first, second);
    return (veto.around != "delayed" && sees(prompt, first, first)) ||
           (veto.around != "prompt" && sees(delayed, second, second));
  }

  // The window, `where`, and each veto.
  std::vector<int64_t> steps_by_loop() const {
    std::vector<int64_t> steps(2 + vetoes_.size());
    for (const Event& prompt : events_) {
      if (!(prompt.energy > least_[0])) continue;
      for (const Nanos shift : shifts_)
        for (const Event& delayed :
             between(prompt.time + shift + window_.low, prompt.time + shift + window_.high)) {
          if (&delayed <= &prompt || !(delayed.energy > least_[1])) continue;
          ++steps[0];
          if (!close_.holds(prompt, delayed)) continue;
          ++steps[1];
          for (size_t step = 2; const Veto& veto : vetoes_) {
            if (drops(veto, prompt, delayed, prompt.time, delayed.time - shift) ||
                (shift > 0 && drops(veto, prompt, delayed, prompt.time + shift, delayed.time)))
              break;
            ++steps[step++];
          }
        }
    }
    return steps;
  }

  // Returns its count.
  int64_t check_one() {
    const Json search = draw();
    SCOPED_TRACE(search.dump());
    std::vector<int64_t> want = steps_by_loop();
    const int64_t count = want.back();
    if (close_.holds == kClosenesses[0].holds) want.erase(want.begin() + 1);
    for (const bool skims : {true, false}) {
      const Driving driving{.hurried = random_() % 2 == 0, .slice_rows = pick<uint64_t>({0, 500})};
      Json request = {{"search", search}, {"output", "count"}, {"skims", skims}};
      EXPECT_EQ(snapshot_->search(request, driving).report["count"], count);
      request["output"] = "cut_flow";
      const Json flow = snapshot_->search(request, driving).report["cut_flow"];
      std::vector<int64_t> got;
      for (const Json& step : flow) got.push_back(step["count"]);
      EXPECT_EQ(got, want);
      request["output"] = "rows";
      if (count < 20'000) {
        EXPECT_EQ(snapshot_->search(request, driving).rows.rows, count);
      }
    }
    return count;
  }

 private:
  std::mt19937_64 random_{1};
  std::vector<Event> events_;
  std::unique_ptr<TestSnapshot> snapshot_;
  std::array<float, 2> least_{};
  Closeness close_{};
  Offsets window_;
  std::vector<Nanos> shifts_;
  std::vector<Veto> vetoes_;
};

TEST_F(Accidentals, AgreeWithALoopOnEveryInstructionSet) {
  constexpr size_t kSearches = 75;
  const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  size_t with_many = 0;
  for (size_t number = 0; number < kSearches && !HasFailure(); ++number) {
    hwy::SetSupportedTargetsForTest(targets[number % targets.size()]);
    with_many += check_one() > 500;
  }
  hwy::SetSupportedTargetsForTest(0);
  EXPECT_GT(with_many, kSearches / 3);
}

}  // namespace
}  // namespace corrow
