// A search that skims serve gives what all rows give, and tests few.

#include <gmock/gmock.h>

#include <thread>

#include "index/read_ahead.h"
#include "snapshot.h"
#include "support/detector_events.h"

namespace corrow {
namespace {

// The limits of the writer's rules in a large detector.
constexpr std::array<Nanos, 7> kSpansOfRules = {8'000,   64'000,    160'000,  400'000,
                                                720'000, 1'500'000, 3'000'000};
constexpr std::array<Nanos, 6> kAroundsOfRules = {0, 600'000, 1'080'000, 1'500'000, 2'250'000, 3'000'000};
constexpr std::array<float, 7> kReachesOfRules = {375, 630, 975, 1350, 1800, 2250, 3150};

// Two runs whose pairs, and the events around those, lie on such limits or a step beyond. The second has
// other types, and a scale of its own.
class EdgyEvents {
 public:
  static constexpr size_t kSegmentRows = 30'000;

  explicit EdgyEvents(uint64_t seed)
      : dice_(seed), has_many_muons_(seed % 2 == 1), fails_often_(seed % 4 >= 2) {
    for (double time = 1.8e12; events_.size() < 4 * kSegmentRows; time += dice_.exponential() * 4e6) {
      events_.push_back(drawn(static_cast<Nanos>(time)));
      if (dice_.one_in(has_many_muons_ ? 25 : 300)) add_muon(events_.back());
      if (dice_.one_in(120)) add_pair(drawn(events_.back().time + 1));
    }
    // A crowd, and two bursts, of which the longer spans the end of a segment.
    for (const auto& [row, count] : {std::pair(20'000, 200), {8000, 7000}, {34'000, 16'000}}) {
      for (Nanos added = 0, start = events_[row].time; added < count; ++added) {
        events_.push_back(drawn(start + 40'000 * added));
        if (dice_.one_in(count > 200 ? 100 : 1)) add_pair(Event(events_.back()));
      }
    }
    std::ranges::stable_sort(events_, {}, &Event::time);
    // Each segment ends within a pair.
    for (size_t row = 0, last = 0; row < events_.size(); ++row)
      if (row >= last + kSegmentRows / 2 && events_[row].is_delayed && events_[row].energy > 2)
        ends.push_back(row - std::exchange(last, row));
  }

  std::vector<Table> runs() const {
    const size_t first = ends[0] + ends[1] + ends[2];
    return {run<float, uint16_t>(1, std::span(events_).first(first)),
            run<double, int32_t>(2, std::span(events_).subspan(first))};
  }

  std::vector<size_t> ends;  // The rows of each segment.

 private:
  struct Event {
    Nanos time;
    float energy;
    std::array<float, 3> place;
    uint64_t checks;  // A set bit means passed, but for the lowest, which marks a muon.
    uint8_t module;
    bool is_delayed = false;
  };

  template <class T, size_t kSize>
  T any_of(const std::array<T, kSize>& values) {
    return values[dice_.below(kSize)];
  }
  Nanos or_beyond(Nanos limit) { return limit + dice_.pick({0, 0, 1}); }

  Event drawn(Nanos time) {
    Event event{
        .time = time,
        .energy = static_cast<float>(std::round(std::pow(dice_.exponential(), 2) * 4 + 1) / 16),
        .checks = 0x8000'0000'0000'0106 - (dice_.one_in(90) ? 2 : 0) - (dice_.one_in(900) ? 0x100 : 0),
        .module = static_cast<uint8_t>(dice_.below(6))};
    for (float& axis : event.place) axis = static_cast<float>(std::round(dice_.between(-8000, 8000)));
    if (dice_.one_in(300)) event.energy = NAN;
    if (dice_.one_in(fails_often_ ? 15 : 2000)) event.place[dice_.below(3)] = NAN;
    return event;
  }
  Event notable(Nanos time) {
    Event event = drawn(time);
    if (!dice_.one_in(30)) event.energy = static_cast<float>(dice_.below(dice_.pick({16, 48, 128}))) / 16;
    return event;
  }

  void add_pair(const Event& place) {
    Event prompt = notable(place.time),
          delayed = notable(place.time + (dice_.one_in(20) ? 0 : or_beyond(any_of(kSpansOfRules))));
    delayed.place = prompt.place, delayed.is_delayed = true;
    delayed.place[dice_.below(3)] +=
        dice_.one_in(30) ? NAN : any_of(kReachesOfRules) + dice_.pick({0.F, 0.F, 1.F});
    if (!dice_.one_in(6)) delayed.module = prompt.module;
    events_.insert(events_.end(), {prompt, delayed});
    if (dice_.one_in(3)) events_.push_back(notable(prompt.time - or_beyond(any_of(kAroundsOfRules))));
    if (dice_.one_in(3)) events_.push_back(notable(delayed.time + or_beyond(any_of(kAroundsOfRules))));
  }

  void add_muon(Event muon) {
    muon.time += 1000, muon.checks |= 1;
    if (!dice_.one_in(10)) muon.energy = static_cast<float>(64 << dice_.below(6));
    if (dice_.one_in(4)) events_.push_back(notable(muon.time));  // It comes first, at the same time.
    events_.push_back(muon);
    for (uint64_t left = dice_.below(3); left > 0; --left) {
      events_.push_back(notable(muon.time + or_beyond(dice_.pick<Nanos>({20'000, 3'000'000}))));
      events_.back().module = muon.module;
    }
  }

  template <class Real, class Whole>
  static Table run(uint32_t number, std::span<const Event> events) {
    Table table(events.size());
    auto add = [&](const char* name, Type type, auto value_of) {
      using T = decltype(value_of(events[0]));
      Column& column = table.columns.emplace_back(Field{name, type}, Bytes(table.rows * sizeof(T), '\0'));
      std::ranges::transform(events, column.values<T>().begin(), value_of);
    };
    const Type real = number == 1 ? Type::kFloat32 : Type::kFloat64;
    add("time", Type::kInt64, [](const Event& event) { return event.time; });
    add("run", Type::kUInt32, [&](const Event&) { return number; });
    add("event", Type::kUInt64, [&](const Event& event) -> uint64_t { return &event - events.data(); });
    if (number == 2) add("module", Type::kUInt8, [](const Event& event) { return event.module; });
    add("energy", real, [](const Event& event) -> Real { return event.energy; });
    add("hits", number == 1 ? Type::kUInt16 : Type::kInt32, [](const Event& event) {
      return static_cast<Whole>(
          std::isnan(event.energy) ? 3 : event.energy * 16 + static_cast<float>(event.time % 2));
    });
    add("checks", Type::kUInt64, [](const Event& event) { return event.checks; });
    // A set bit means passed. Some checks were not tried, and a few of the others failed.
    auto tried = [](const Event& event) -> uint16_t {
      return event.time % 7 == 0 ? event.time / 7 % 16 : 15;
    };
    add("fits", Type::kUInt16, [&](const Event& event) -> uint16_t {
      return tried(event) &
             ~((event.time % 29 == 0) | (event.time % 211 == 0) << 1 | (event.time % 997 == 0) << 3);
    });
    add("fits_tried", Type::kUInt16, tried);
    for (size_t axis = 0; axis < 3; ++axis)
      add(std::array{"x", "y", "z"}[axis], real,
          [&](const Event& event) -> Real { return event.place[axis]; });
    if (number == 1) add("module", Type::kUInt8, [](const Event& event) { return event.module; });
    add("address", Type::kAddress, [](const Event&) { return Address(); });
    return table;
  }

  Dice dice_;
  const bool has_many_muons_;
  const bool fails_often_;
  std::vector<Event> events_;
};

// Writes searches that just fit one of a segment's rules, and often miss it by a step in one respect.
class RuleTester {
 public:
  RuleTester(uint64_t seed, const SegmentIndex& index) : dice_(seed), index_(index) {}

  Json search(const SkimRule& rule) {
    Json search = {{"tables", {{"scale", {{"by", "run"}, {"values", {{"1", 2}, {"2", 0.5}}}}}}}};
    if (!rule.is_of_pairs()) {
      search["prompt"] = cut_in(rule.rows);
      return search;
    }
    if (rule.reach == INFINITY && rule.key == SkimRule::kNoKey && dice_.one_in(2)) {
      search["classes"]["follower"] = {{"events", cut_in(rule.delayed)},
                                       {"with", cut_in(rule.prompts)},
                                       {"window", {-rule.span - misses(), dice_.pick({-1, -1, 0})}}};
      search["prompt"] = misses() ? "follower or " + cut_in(rule.delayed) : "follower";
      return search;
    }
    const Nanos around = std::max<Nanos>(rule.around, 0), least = dice_.pick<Nanos>({0, 0, 8000}),
                before = around + misses(), after = around + misses();
    search.update({{"prompt", cut_in(rule.prompts)},
                   {"delayed", cut_in(rule.delayed)},
                   {"window", {least, rule.span + misses()}},
                   {"where", closeness(rule)}});
    auto end = [](const char* member, Nanos offset) {
      return std::format("{} {} {} ns", member, offset < 0 ? '-' : '+', std::abs(offset));
    };
    const uint64_t form = dice_.below(4);
    const Json look = {{"events", cut_in(rule.rows)},
                       {"window",
                        {form == 0 ? end("delayed", -before - least) : end("prompt", -before),
                         form == 1 ? end("prompt", after + least) : end("delayed", after)}}};
    if (dice_.one_in(3))
      search["near"]["other"] = look;
    else if (!dice_.one_in(4))
      search["vetoes"].push_back(look);
    if (dice_.one_in(4))
      search["vetoes"].push_back(
          {{"events", dice_.pick({"checks & 1", "(~checks & 2) != 0", "not checks & 0x100"})},
           {"around", "either"},
           {"window", {-dice_.pick<Nanos>({around, 30'000'000}), 0}}});
    if (dice_.one_in(6)) {
      search["classes"]["crowded"] = {{"with", "energy > 1"}, {"window", {-4'000'000, 4'000'000}}};
      search["delayed"] = search["delayed"].get<std::string>() + " and not crowded";
    }
    if (!search.contains("near") && dice_.one_in(12)) search["shifts"] = {"0 s", "10 ms"};
    return search;
  }

 private:
  Nanos misses() { return dice_.one_in(12) ? 1 : 0; }

  std::string closeness(const SkimRule& rule) {
    constexpr const char* kByHand =
        "(prompt.x - delayed.x)**2 + (prompt.y - delayed.y)**2 + (prompt.z - delayed.z)**2 < ({0} mm)**2";
    std::string where = "true";
    const double reach = rule.reach + static_cast<double>(misses());
    if (rule.reach < INFINITY)
      where = std::vformat(dice_.pick({"distance < {0} mm", "distance <= {0} mm", "distance <= {0} mm",
                                       "not distance > {0} mm", kByHand}),
                           std::make_format_args(reach));
    if (rule.key != SkimRule::kNoKey)
      where += std::vformat(
          misses() ? dice_.pick({" and prompt.{0} <= delayed.{0}", " and not prompt.{0} == delayed.{0}",
                                 " and prompt.hits == delayed.hits"})
                   : dice_.pick({" and prompt.{0} == delayed.{0}", " and not prompt.{0} != delayed.{0}"}),
          std::make_format_args(index_.schema[rule.key].name));
    return where;
  }

  std::string cut_in(const RowSet& set) {
    std::string cut = "true";
    for (const uint16_t number : set.without) {
      if (number == RowSet::kNoBox) continue;
      const Box& box = index_.skims.boxes[number];
      cut += " and " + beyond(box[dice_.below(box.size())]);
    }
    return cut;
  }

  std::string beyond(const ValueLimits& limits) {
    const std::string& name = index_.schema[limits.column].name;
    if (limits.gate != 0) {
      const uint64_t asked =
          misses() ? dice_.below(15) + 1 : limits.ones & (dice_.one_in(2) ? -limits.ones : ~0);
      const char* form =
          misses() ? dice_.pick({"(~{0} & {2}) != 0", "(~{1} & ~{0} & {2}) != 0", "({1} & {0} & {2}) != {2}"})
                   : dice_.pick({"({1} & ~{0} & {2}) != 0", "({1} & {0} & {2}) != ({1} & {2})"});
      return std::vformat(form, std::make_format_args(name, index_.schema[limits.gate].name, asked));
    }
    if (const uint64_t bits = limits.ones | limits.zeros; bits != 0) {
      const uint64_t asked = bits | (misses() ? 3 : 0);
      return std::format("({} & {}) != {}", name, asked, limits.ones | (asked & ~bits & 2));
    }
    if (limits.high == INFINITY) return std::format("{} <{} {}", name, misses() ? "=" : "", limits.low);
    if (misses()) return std::format("{} >= {}", name, limits.high);
    // The first run's limit for the scale of the second, or the other way round.
    const double scaled = limits.high * dice_.pick({2.0, 0.5});
    return std::vformat(dice_.pick({"{0} > {1}", "{0} > {1}", "{0} > {1}", "{0} > {1}", "not {0} <= {1}",
                                    "{0} * scale > {2}", "{0} / (1 - r / 24 m) > {2} and r < 12 m"}),
                        std::make_format_args(name, limits.high, scaled));
  }

  Dice dice_;
  const SegmentIndex& index_;
};

Json answer(TestSnapshot& snapshot, const Json& search, const char* output, bool skims,
            const Json& sweep = {}) {
  Json request = {{"search", search}, {"output", output}, {"skims", skims}};
  if (!sweep.is_null()) request["sweep"] = sweep;
  return snapshot.search(request).report;
}

TEST(Skims, ChangeNoAnswerAtTheLimitsOfTheirRules) {
  int by_pairs = 0, by_list = 0;
  for (const uint64_t seed : seeds(4)) {
    const EdgyEvents events(seed);
    size_t made = 0;
    TestSnapshot snapshot(events.runs(),
                          [&] { return made < events.ends.size() ? events.ends[made++] : SIZE_MAX; });
    Dice dice(seed);
    for (int turn = 0; turn < 400 && !HasFailure(); ++turn) {
      const Timeline::Segment& segment = snapshot.timeline()->segments[dice.below(events.ends.size())];
      const auto index = snapshot.cache().index(segment.stored);
      const std::vector<SkimRule>& rules = index->skims.all;
      const SkimRule* rule = &rules[dice.below(rules.size())];
      if (!rule->is_of_pairs()) rule = &rules[dice.below(rules.size())];
      Json search = RuleTester(dice.bits(), *index).search(*rule);
      // Pairs in a burst are so many that only its ends are searched for them.
      Nanos from = segment.stored.first_time - 5'000'000;
      for (const auto& [place, edge] : std::views::enumerate(index->skims.edges)) {
        if (!search.contains("window")) break;
        if (place % 2 == 0) search["times"].push_back({from, edge.time + 1'000'000});
        from = place % 2 == 0 ? kAllTime.end : edge.time - 1'000'000;
      }
      if (from < kAllTime.end) search["times"].push_back({from, segment.stored.last_time + 5'000'000});
      SCOPED_TRACE(std::format("seed {}: {}", seed, search.dump()));

      const Table want = snapshot.search({{"search", search}, {"skims", false}}).rows;
      const Driving driving = turn % 8 == 0 ? Driving{.page_bytes = 20'000, .slice_rows = 7001} : Driving{};
      expect_same_rows(snapshot.search({{"search", search}}, driving).rows, want);
      EXPECT_EQ(answer(snapshot, search, "count", true)["count"], want.rows);
      const std::string why = answer(snapshot, search, "explain", true)["explain"]["roles"][0]["why"];
      by_pairs += want.rows > 0 && why.contains("a skim holds"),
          by_list += want.rows > 0 && why.contains("large or flagged");
      if (turn % 4 == 0) {
        EXPECT_EQ(answer(snapshot, search, "cut_flow", true), answer(snapshot, search, "cut_flow", false));
      } else if (turn % 4 == 1 && search.contains("window")) {
        const Json sweep = {Json::object(), {{"where", "distance < 1 m"}}, {{"window", {8000, 64'000}}}};
        EXPECT_EQ(answer(snapshot, search, "count", true, sweep),
                  answer(snapshot, search, "count", false, sweep));
      }
    }
  }
  EXPECT_GT(by_pairs, 250);
  EXPECT_GT(by_list, 150);
}

const Json kStandard = Json::parse(R"json({
    "prompt": "0.7 <= energy <= 12 and (flags & 3) == 0", "delayed": "1.9 <= energy <= 2.5",
    "window": ["1 us", "1 ms"], "where": "distance <= 1 m",
    "classes": {"neutron": {"events": "energy > 1.5", "with": "(flags & 1) != 0", "window": ["-2 ms", "-20 us"]}},
    "vetoes": [{"events": "(flags & 1) != 0", "around": "either", "window": ["-1.5 ms", "0 ns"]},
               {"events": "energy > 0.7", "window": ["prompt - 1 ms", "delayed + 1 ms"]},
               {"events": "neutron", "around": "prompt", "window": ["-300 ms", "0 ns"], "where": "distance(member) < 3 m"}]})json");

constexpr size_t kQuietRows = 300'000;
Table quiet_events() { return DetectorEvents(1, kQuietRows, true).table(); }

TEST(Skims, HoldTheChecksThatWereTriedAndFailed) {
  TestSnapshot snapshot(EdgyEvents(0).runs(), [] { return SIZE_MAX; });
  for (uint64_t mask = 1; mask < 16; ++mask) {
    for (const auto& [form, is_failure] : {std::pair("(fits_tried & ~fits & {0}) != 0", true),
                                           {"(fits_tried & fits & {0}) != (fits_tried & {0})", true},
                                           {"(~fits & {0}) != 0", false},
                                           {"(~fits_tried & {0}) != 0 and (~fits & {0}) != 0", false},
                                           {"(fits_tried & fits & {0}) != {0}", false}}) {
      const Json search = {{"prompt", std::vformat(form, std::make_format_args(mask))}};
      const int64_t before = snapshot.counters["exact_rows_searched"];
      const Json got = answer(snapshot, search, "count", true);
      if (is_failure && (mask == 2 || mask == 8 || mask == 10)) {
        EXPECT_EQ(snapshot.counters["exact_rows_searched"], before) << search;
      }
      EXPECT_EQ(got, answer(snapshot, search, "count", false)) << search;
    }
  }
}

// Followers lie on the ends of the class's window, and a step beyond. No skim holds all of its events.
TEST(Skims, LookForAClassOnlyAroundWhatCausesIt) {
  for (const uint64_t seed : seeds(2)) {
    const EdgyEvents events(2 * seed);
    TestSnapshot snapshot(events.runs(), [] { return EdgyEvents::kSegmentRows; });
    Dice dice(seed);
    for (int turn = 0; turn < 24; ++turn) {
      const Nanos far = 3'000'000 + dice.pick({-1, 0, 0, 1}), close = dice.pick({0, 20'000, 20'001});
      const Json window = dice.one_in(5) ? Json{-close, dice.pick({0, 1000})} : Json{-far, -close};
      const Json search = {
          {"prompt", "energy > 1"},
          {"classes", {{"follower", {{"events", "hits != 7"}, {"with", "checks & 1"}, {"window", window}}}}},
          {"vetoes",
           {{{"events", dice.pick({"follower", "follower and z > 0", "follower or z > 7900 mm"})},
             {"window", {-dice.pick<Nanos>({4'000'000, 200'000'000}), dice.pick({0, 5'000'000})}}}}}};
      EXPECT_EQ(answer(snapshot, search, "count", true)["count"],
                answer(snapshot, search, "count", false)["count"])
          << "seed " << seed << ": " << search;
    }
  }
}

TEST(Skims, SpareAStandardSearchMostRows) {
  TestSnapshot snapshot({quiet_events()}, [] { return kQuietRows / 2; });
  EXPECT_GT(snapshot.search({{"search", kStandard}}).rows.rows, 10);
  EXPECT_EQ(snapshot.counters["exact_rows_searched"], 0);
  EXPECT_LT(snapshot.counters["skim_rows_searched"], kQuietRows / 8);
}

// The limits on the members show only through `max` and `min`.
TEST(Skims, ServeLimitsOnTheLargerOrSmallerOfTwo) {
  TestSnapshot snapshot({quiet_events()}, [] { return SIZE_MAX; });
  auto tests_all_rows = [&](const std::string& where) {
    const Json search = {{"window", {1000, 1'000'000}},
                         {"define", {{"e", "energy / (1 - (r / 20 m)**2 / 2)"}}},
                         {"where", "distance < 1 m and " + where}};
    const int64_t before = snapshot.counters["exact_rows_searched"];
    const Json got = answer(snapshot, search, "count", true);
    const bool did = snapshot.counters["exact_rows_searched"] > before;
    // A cut flow's members are never narrowed.
    EXPECT_EQ(got["count"], answer(snapshot, search, "cut_flow", false)["count"]) << where;
    EXPECT_GT(got["count"], 0) << where;
    return did;
  };
  EXPECT_FALSE(tests_all_rows("min(prompt.e, delayed.e) > 2 and max(prompt.r, delayed.r) <= 15 m"));
  tests_all_rows("max(prompt.e, delayed.e) > 2 and min(prompt.r, delayed.r) <= 15 m");
}

TEST(Skims, OfPairsAreNotMisledByTracksOrWildFits) {
  Table rows = quiet_events();
  Column track{{"track", Type::kFloat32}, Bytes(4 * rows.rows, '\0')};
  const std::span energies = rows.find("energy")->values<float>(), xs = rows.find("x")->values<float>();
  Dice dice(0);
  for (size_t row = 0; row < rows.rows; ++row) {
    // Only rows that closely follow another have one, so it looks eventful.
    if (row > 0 && dice.one_in(40) &&
        rows.columns[0].values<Nanos>()[row] - rows.columns[0].values<Nanos>()[row - 1] < 300'000)
      track.values<float>()[row] = static_cast<float>(dice.exponential());
    if (dice.one_in(30)) energies[row] = xs[row] = static_cast<float>(dice.between(1e6, 1e9));
  }
  rows.columns.insert(rows.columns.begin() + kFirstSelectionColumn, std::move(track));
  TestSnapshot snapshot({rows}, [] { return SIZE_MAX; });
  const Json search = {{"prompt", "0.7 < e < 12"},
                       {"delayed", "1.9 < e < 2.5"},
                       {"window", {1000, 1'000'000}},
                       {"where", "distance < 1 m"},
                       {"define", {{"e", "energy / (1 + (r / 100 m)**2)"}}}};
  const Json prompt = answer(snapshot, search, "explain", true)["explain"]["roles"][0];
  EXPECT_THAT(prompt["why"].get<std::string>(), testing::HasSubstr("a skim holds"));
  EXPECT_EQ(answer(snapshot, search, "count", true), answer(snapshot, search, "count", false));
}

// A failed fit spoils the energy, but not the hits.
TEST(Skims, OfPairsAreNotMisledByWildFitsInOneOfTwoSizes) {
  Table rows = quiet_events();
  Column hits{{"light", Type::kFloat32}, rows.find("energy")->data};
  const std::span energies = rows.find("energy")->values<float>(), xs = rows.find("x")->values<float>();
  Dice dice(0);
  for (size_t row = 0; row < rows.rows; ++row)
    if (dice.one_in(70)) energies[row] = xs[row] = static_cast<float>(dice.between(1e6, 1e9));
  rows.columns.insert(rows.columns.end() - 1, std::move(hits));
  TestSnapshot snapshot({rows}, [] { return SIZE_MAX; });
  const Json search = {{"prompt", "0.7 < light < 12"},
                       {"delayed", "1.9 < light < 6"},
                       {"window", {1000, 1'000'000}},
                       {"where", "distance < 1 m"}};
  const Json prompt = answer(snapshot, search, "explain", true)["explain"]["roles"][0];
  EXPECT_THAT(prompt["why"].get<std::string>(), testing::HasSubstr("a skim holds"));
  EXPECT_EQ(answer(snapshot, search, "count", true), answer(snapshot, search, "count", false));
}

TEST(Skims, ThatWereReadAheadSpareAStandardSearchMostReads) {
  std::array<int64_t, 2> read{};
  for (const bool ahead : {false, true}) {
    TestSnapshot snapshot({quiet_events()}, [] { return SIZE_MAX; });
    size_t bytes = 0;
    for (const Depth depth : {Depth::kRules, Depth::kShortSkims, Depth::kLongSkims})
      bytes += ahead ? read_ahead(snapshot.cache(), snapshot.timeline()->segments[0].stored, depth) : 0;
    EXPECT_NEAR(snapshot.counters["index_cache_bytes"], bytes, 0.25 * bytes);
    read[ahead] = -snapshot.counters["index_bytes_searched"];
    answer(snapshot, kStandard, "count", true);
    read[ahead] += snapshot.counters["index_bytes_searched"];
  }
  EXPECT_LT(read[true], read[false] / 2);
}

TEST(Skims, OfASegmentWithABurstStillSpareItsOtherRows) {
  DetectorEvents events(1, kQuietRows, true);
  events.add_shower(20'000);
  TestSnapshot snapshot({events.table()}, [] { return SIZE_MAX; });
  const Json prompt = answer(snapshot, kStandard, "explain", true)["explain"]["roles"][0];
  EXPECT_LT(prompt["rows"], 20'000 + kQuietRows / 20);
  EXPECT_EQ(answer(snapshot, kStandard, "count", true), answer(snapshot, kStandard, "count", false));
}

TEST(Skims, SpareASearchThatRejectsItsFlagTheBurst) {
  DetectorEvents events(1, kQuietRows, true);
  events.add_shower(60'000);
  Table rows = events.table();
  const std::span<const Nanos> times = rows.columns[kTimeColumn].values<Nanos>();
  for (size_t row = 100; row < rows.rows; ++row)
    if (times[row] - times[row - 100] < 30'000'000 && row % 20 > 0)
      rows.find("flags")->values<uint32_t>()[row] |= 16;
  TestSnapshot snapshot({rows}, [] { return SIZE_MAX; });
  for (const char* cut : {"energy > 0.1 and not flags & 16", "energy > 0.1 and not flags & 2"}) {
    const Json search = {{"prompt", cut},
                         {"times", {{times[kQuietRows / 2 + 2000], times[kQuietRows / 2 + 50'000]}}}};
    const int64_t before = snapshot.counters["exact_rows_searched"];
    const Json got = answer(snapshot, search, "count", true);
    EXPECT_EQ(snapshot.counters["exact_rows_searched"] == before, std::string_view(cut).ends_with("16"));
    EXPECT_EQ(got, answer(snapshot, search, "count", false));
  }
}

TEST(Skims, AreNoLongerForColumnsThatNoSearchReads) {
  Table wide = quiet_events();
  Dice dice(0);
  for (int added = 0; added < 60; ++added) {
    Column column{{std::format("unused{}", added), added % 2 ? Type::kFloat32 : Type::kUInt32},
                  Bytes(4 * wide.rows, '\0')};
    for (size_t row = 0; row < wide.rows; ++row) {
      if (added % 2)
        column.values<float>()[row] = static_cast<float>(std::pow(dice.exponential(), 2));
      else
        column.values<uint32_t>()[row] = added % 4         ? dice.below(5)
                                         : dice.one_in(20) ? 1 << dice.below(32)
                                                           : 0;
    }
    wide.columns.insert(wide.columns.begin() + kFirstSelectionColumn, std::move(column));
  }
  auto tested = [](const Table& rows) {
    TestSnapshot snapshot({rows}, [] { return SIZE_MAX; });
    answer(snapshot, kStandard, "count", true);
    return snapshot.counters["skim_rows_searched"] + snapshot.counters["exact_rows_searched"];
  };
  EXPECT_LT(tested(wide), tested(quiet_events()) * 6 / 5);
}

TEST(Skims, ExplainSaysWhatEachRoleTests) {
  TestSnapshot snapshot({quiet_events()}, [] { return SIZE_MAX; });
  for (const auto& [cut, layer] :
       {std::pair("energy > 3", "skim"), {"energy < 0.1", "exact"}, {"energy < 0", "skim"}}) {
    const Json search = {{"prompt", cut}},
               role = answer(snapshot, search, "explain", true)["explain"]["roles"][0];
    const Counter& tested = snapshot.counters[std::format("{}_rows_searched", layer)];
    const int64_t before = tested;
    EXPECT_LE(answer(snapshot, search, "count", true)["count"], role["leaves"]);
    EXPECT_EQ(role["layers"], Json({{layer, tested - before}})) << cut;
  }
  EXPECT_EQ(answer(snapshot, {{"prompt", "energy > 3"}}, "explain", false)["explain"]["roles"][0]["layers"],
            Json({{"exact", kQuietRows}}));
  EXPECT_EQ(snapshot.counters["sketch_rows_searched"], kQuietRows);
}

TEST(Skims, GiveLiveTimeAllEventsOfItsVetoes) {
  TestSnapshot snapshot({quiet_events()}, [] { return kQuietRows / 2; });
  Json search = kStandard;
  search["vetoes"].erase(2);
  const Json got = answer(snapshot, search, "live_time", true);
  EXPECT_GT(snapshot.counters["skim_rows_searched"], 0);
  EXPECT_EQ(got, answer(snapshot, search, "live_time", false));
}

TEST(Skims, HoldWhateverANeighbourOrTheWatermarkIs) {
  const Table all = DetectorEvents(2, 24'000).table();
  const std::span<const Nanos> times = all.columns[kTimeColumn].values<Nanos>();
  const auto rows = [] { return 6000; };
  TestSnapshot snapshot({all}, rows, times[15'000]);
  auto expect_right = [&] {
    expect_same_rows(snapshot.search({{"search", kStandard}}).rows,
                     snapshot.search({{"search", kStandard}, {"skims", false}}).rows);
  };
  expect_right();
  // The second segment alone changes, and now starts with a partner for each of the first one's last events.
  Table other = all;
  for (size_t row = 6000; row < 6004; ++row)
    for (Column& column : other.columns | std::views::drop(kFirstSelectionColumn))
      if (is_float(column.field.type))
        column.values<float>()[row] = column.field.name == "energy" ? 2 : column.values<float>()[row - 4];
  snapshot.replace_runs({other}, rows);
  expect_right();
}

TEST(Skims, ThatAreDamagedLeaveTheAnswerToAllRows) {
  TestSnapshot snapshot({quiet_events()}, [] { return SIZE_MAX; });
  const Json want = answer(snapshot, kStandard, "count", false);
  const Footer footer = read_footer(snapshot.store(), snapshot.timeline()->segments[0].stored);
  for (const Footer::Layer& skim : footer.layers | std::views::drop(1))
    snapshot.store().objects[footer.address.object][skim.columns[kTimeColumn].offset] ^= 1;
  SegmentCache cold(snapshot.store(), 1 << 28, snapshot.counters);
  const Search search = plan_search({{"search", kStandard}, {"output", "count"}}, snapshot.timeline());
  Tally total;
  add(total, search.run(search.slices()[0], {1 << 20, Clock::time_point::max()}, cold).tally);
  EXPECT_GT(want["count"], 0);
  EXPECT_EQ(search.report(total)["count"], want["count"]);
}

TEST(Skims, AreRightWhileThreadsEvictEachOthers) {
  const Table rows = DetectorEvents(4, 40'000).table();
  for (const size_t cache_bytes : {0, 200'000}) {
    TestSnapshot snapshot({rows}, [] { return 9000; }, kAllTime.end, cache_bytes);
    const Table want = snapshot.search({{"search", kStandard}, {"skims", false}}).rows;
    std::vector<std::jthread> threads;
    while (threads.size() < 4)
      threads.emplace_back([&] {
        expect_same_rows(snapshot.search({{"search", kStandard}}, {.page_bytes = 4000}).rows, want);
      });
    threads.clear();
    EXPECT_LE(snapshot.counters["index_cache_bytes"], cache_bytes);
  }
}

}  // namespace
}  // namespace corrow
