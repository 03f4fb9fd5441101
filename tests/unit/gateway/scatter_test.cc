#include "gateway/scatter.h"

#include <gmock/gmock.h>

#include "base/plain.h"
#include "support/errors.h"
#include "support/eventually.h"
#include "support/lossy_network.h"
#include "worker/homes.h"
#include "worker/slice_job.h"

namespace corrow {
namespace {

constexpr NodeId kNodes = 12;
constexpr uint32_t kSegments = 240;
const Schema kSchema = {{"row", Type::kUInt64}};

// Volume N lies on three nodes in a row, from node N on.
struct Ring : ObjectReader {
  void read(const Address&, std::span<char>) override { FAIL(); }
  void read_many(std::span<const Address>, std::span<const std::span<char>>, const ReadManner&) override {
    FAIL();
  }
  std::vector<Holders> holders(std::span<const uint64_t> volumes) override {
    std::vector<Holders> all;
    for (const NodeId first : volumes) {
      all.push_back({first % kNodes, (first + 1) % kNodes, (first + 2) % kNodes});
      all.back().resize(copies);
    }
    return all;
  }
  std::vector<bool> are_written_off(std::span<const Address> addresses) override {
    return std::vector<bool>(addresses.size());
  }
  bool is_written_off(ObjectId) override { return false; }
  std::atomic<size_t> copies = 3;
};

// Nodes that find one pair in each segment of one row.
class ScatterTest : public testing::Test {
 protected:
  ScatterTest() {
    for (NodeId node = 0; node < kNodes; ++node) roster->nodes[node] = {.up = true, .cores = 1};
    set_homes(std::identity());
    for (uint32_t row = 0; row < kSegments; ++row) slices.push_back({{row}, row + 1});
    timeline->add({.number = 7, .rows = kSegments});
    for (NodeId node = 0; node < kNodes; ++node) {
      peers.emplace_back(node, *transports.emplace_back(network.attach(node)))
          .serve(std::string(kSliceMethod), std::bind_front(&ScatterTest::work, this, node));
      branches.emplace_back(node, peers.back().unjudged(), counters);
      probations.emplace_back(peers.back(), [this] { return roster; }, counters);
      peers.back().serve(std::string(kEffortMethod), [this, node](const Bytes&, const std::stop_token&) {
        return encode(EffortReply{effort + (effort > 0s ? Clock::now() - started : 0s), says_busy,
                                  disk_of(node), pace_of(node)});
      });
    }
  }

  ~ScatterTest() override {
    for (Peers& each : peers) each.close();
  }

  Scatter::Context context() {
    return {.peers = peers.front(),
            .reader = ring,
            .roster = [this] { return roster; },
            .paces = paces,
            .probation = probations.front(),
            .forecast = forecast,
            .branches = branches.front(),
            .allowance = allowance,
            .counts = counts,
            .most_direct = most_direct,
            .stretch = [this] { return stretch; }};
  }

  // The holders of each are in the order of their slots.
  void set_homes(const std::function<uint32_t(uint32_t row)>& home) {
    timeline->segments = {};
    for (uint32_t row = 0; row < kSegments; ++row) {
      Address footer{.volume = home(row)};
      const Holders holders = ring.holders({&footer.volume, 1}).front();
      while (home_first(footer, holders, *roster) != holders) ++footer.object;
      timeline->segments.push_back({.first_row = row, .rows = 1, .stored = {.rows = 1, .footer = footer}});
    }
  }

  int slices_of(NodeId node) const {
    return std::ranges::count_if(asked, [&](const auto& nodes) { return nodes[node] > 0; });
  }
  void forget_calls() {
    for (std::atomic<int>& calls : asked | std::views::join) calls = 0;
  }
  bool all_hold(NodeId node) const {
    return std::ranges::all_of(probations, [&](const Probation& each) { return each.holds(node); });
  }

  Bytes work(NodeId node, const Bytes& request, const std::stop_token& abandoned) {
    const SliceCall call = decode_call(request);
    ++slice_calls;
    if (disk_of(node).slowness > call.most_slowness) return encode(handed_back(call, disk_of(node)));
    if (call.may_decline && cold.contains(node)) {
      SliceReply reply = handed_back(call);
      reply.declined = true;
      return encode(std::move(reply));
    }
    for (const Slice& slice : call.slices) ++asked[slice.from.prompt][node];
    long_calls += is_dear(call.rank.size);
    trouble(node, abandoned);
    const size_t done = node == crawler ? 1 : call.slices.size();
    SliceReply reply{.tally = {{0, done}},
                     .rows = Table::zeros(kSchema, done),
                     .work = node == crawler ? crawler_work : work_of_others,
                     .busy = busy,
                     .disk = disk_of(node),
                     .pace = pace_of(node),
                     .size = size_of(node)};
    for (const auto& [slice, row] : std::views::zip(call.slices, reply.rows.columns[0].values<uint64_t>())) {
      reply.spans.push_back({slice.from, 1});
      row = slice.from.prompt;
    }
    for (const Slice& slice : call.slices | std::views::drop(done)) reply.spans.push_back({slice.from});
    return encode(std::move(reply));
  }

  void expect_each_pair_once() {
    Scatter scatter({}, timeline, kSchema, slices, Ledger(kSegments), context());
    std::vector<uint64_t> rows;
    while (!scatter.ledger().complete()) {
      scatter.advance(1 << 20, Clock::now() + 1s, [] { return false; });
      rows.append_range(scatter.ledger().take(kSchema, 1 << 20).columns[0].values<uint64_t>());
    }
    EXPECT_EQ(rows, std::views::iota(uint64_t{0}, kSegments) | std::ranges::to<std::vector>());
    EXPECT_EQ(scatter.ledger().tally().at(0), kSegments);
  }

  std::function<void(NodeId, const std::stop_token&)> trouble;
  std::function<DiskWork(NodeId)> disk_of = [](NodeId) { return DiskWork(); };
  std::function<Pace(NodeId)> pace_of = [](NodeId) { return Pace(); };
  std::function<Duration(NodeId)> size_of = [](NodeId) { return 1us; };
  Paces paces{[] { return Pace(); }};
  Forecast forecast;
  std::array<std::array<std::atomic<int>, kNodes>, kSegments> asked{};
  std::atomic<int> long_calls = 0;
  std::optional<NodeId> crawler;  // It does one slice a call, and hardly computes.
  Duration crawler_work{};
  Duration work_of_others = 1h;
  bool busy = false;
  bool says_busy = false;  // When asked about a call.
  float stretch = 1;
  std::set<NodeId> cold;
  Duration effort{};  // What nodes say of their calls under way. Unless 0, it grows.
  const Clock::time_point started = Clock::now();
  std::shared_ptr<Timeline> timeline = std::make_shared<Timeline>();
  std::vector<Slice> slices;
  Ring ring;
  std::shared_ptr<cluster::Roster> roster = std::make_shared<cluster::Roster>();
  Allowance allowance;
  size_t most_direct = kNodes;
  std::atomic<int> slice_calls = 0;
  Counters counters;
  Scatter::Counts counts{counters};
  Counter& hedged = counts.hedged;
  LossyNetwork network;
  std::vector<std::unique_ptr<Transport>> transports;
  std::list<Peers> peers;
  std::list<Branches> branches;
  std::list<Probation> probations;
};

TEST_F(ScatterTest, ANodeThatAnswersPingsButNotItsCallIsGoneAround) {
  trouble = [](NodeId node, const std::stop_token& abandoned) {
    if (node == 5) sleep_for(1h, abandoned);
  };
  expect_each_pair_once();
  EXPECT_GT(hedged, 0);
}

// Nodes that say that they work are left to it, however busy this machine is.
class DealTest : public ScatterTest {
 protected:
  DealTest() {
    trouble = [](NodeId, const std::stop_token&) {};
    effort = 1h;
  }

  void search_without_hedges() {
    EXPECT_TRUE(eventually([this] {
      forget_calls();
      const bool was_calm = std::ranges::none_of(
          roster->nodes | std::views::keys, [this](NodeId node) { return probations.front().holds(node); });
      hedged = 0;
      expect_each_pair_once();
      return was_calm && hedged == 0;
    }));
  }
};

TEST_F(DealTest, EachSegmentGoesToItsHomeWhereThatIsEven) {
  search_without_hedges();
  for (uint32_t row = 0; row < kSegments; ++row) EXPECT_EQ(asked[row][row % kNodes], 1);
}

TEST_F(DealTest, AndOtherwiseToItsSpareButNoFurther) {
  set_homes([](uint32_t) { return 5; });
  search_without_hedges();
  EXPECT_EQ(slices_of(5), kSegments / 2);
  EXPECT_EQ(slices_of(6), kSegments / 2);
}

TEST_F(DealTest, LaterSearchesGiveLessToANodeThatGetsHalfACore) {
  pace_of = [](NodeId node) { return Pace{node == 5 ? 2.0F : 1.0F}; };
  expect_each_pair_once();
  search_without_hedges();
  EXPECT_LT(slices_of(5), 0.8 * kSegments / kNodes);
}

TEST_F(DealTest, AHeavyBurstIsCutUpForAllItsHolders) {
  constexpr uint32_t kRows = 3;
  auto segments = std::exchange(timeline->segments, {});
  timeline->segments.push_back({.rows = kRows, .stored = {.rows = kRows, .event_hz = 1e9}});
  for (Timeline::Segment segment : segments | std::views::drop(kRows)) {
    segment.stored.event_hz = 1;
    timeline->segments.push_back(segment);
  }
  slices.erase(slices.begin() + 1, slices.begin() + kRows);
  slices.front().end = kRows;
  search_without_hedges();
  for (NodeId holder = 0; holder < 3; ++holder)
    EXPECT_EQ(asked[0][holder] + asked[1][holder] + asked[2][holder], 1);
}

// Its call would never end, so each of these searches shows that the node was gone round.
class ProbationTest : public ScatterTest {
 protected:
  ProbationTest() {
    trouble = [](NodeId node, const std::stop_token& abandoned) {
      if (node == 5) sleep_for(1h, abandoned);
    };
  }

  void expect_all_to_leave_it_out() {
    EXPECT_TRUE(eventually([this] { return expect_each_pair_once(), all_hold(5); }));
    EXPECT_TRUE(eventually([this] { return forget_calls(), expect_each_pair_once(), slices_of(5) == 0; }));
  }
};

TEST_F(ProbationTest, ANodeThatIsBusyForWantOfACoreIsLeftOut) {
  says_busy = true;
  pace_of = [](NodeId node) { return Pace{node == 5 ? 16.0F : 1.0F}; };
  expect_all_to_leave_it_out();
}

TEST_F(ProbationTest, SoIsOneWithALongQueueThoughItWorksOnTheCall) {
  effort = 1h;
  pace_of = [](NodeId node) { return Pace{.waits = {node == 5 ? 3s : 0s}}; };
  expect_all_to_leave_it_out();
}

TEST_F(ProbationTest, SoIsOneWithASlowDisk) {
  disk_of = [](NodeId node) { return DiskWork{.slowness = node == 5 ? 50.0F : 1.0F}; };
  expect_all_to_leave_it_out();
}

TEST_F(ProbationTest, SoIsOneWithASlowLinkUntilThatIsWellAgain) {
  trouble = [](NodeId, const std::stop_token&) {};
  network.slow_link(5, 100ms);
  expect_all_to_leave_it_out();
  network.slow_link(5, 0s);
  EXPECT_TRUE(eventually([this] { return expect_each_pair_once(), slices_of(5) > 0; }));
}

TEST_F(ProbationTest, ItsCallsMoveWithoutAnyAllowanceOnceAnotherGatewaySaysSo) {
  allowance.note_calls(0, 2 * Allowance::kBurst);
  trouble = [this](NodeId node, const std::stop_token& abandoned) {
    while (node == 5 && sleep_for(10ms, abandoned)) probations.back().accuse(5, 1s);
  };
  expect_each_pair_once();
  EXPECT_EQ(counts.lost, 0);
}

TEST_F(ProbationTest, OnlyAFewAreLeftOutAtATime) {
  for (NodeId node = 1; node < kNodes; ++node) probations.front().accuse(node, 1s);
  for (const Probation& each : probations) {
    EXPECT_LE(std::ranges::count_if(roster->nodes | std::views::keys,
                                    [&](NodeId node) { return each.holds(node); }),
              3);
  }
}

TEST_F(ScatterTest, WhatANodeThatIsWarmingDeclinesGoesToItsSpare) {
  trouble = [](NodeId, const std::stop_token&) {};
  cold = {5};
  expect_each_pair_once();
  for (uint32_t row = 5; row < kSegments && hedged == 0; row += kNodes) {
    EXPECT_EQ(asked[row][5], 0);
    EXPECT_EQ(asked[row][6], 1);
  }
}

TEST_F(ScatterTest, WhereAllAreWarmingEachSegmentIsReadOnlyAtHome) {
  trouble = [](NodeId, const std::stop_token&) {};
  cold.insert_range(std::views::iota(NodeId{0}, kNodes));
  expect_each_pair_once();
  for (uint32_t row = 0; row < kSegments && hedged == 0; ++row) {
    for (NodeId node = 0; node < kNodes; ++node) EXPECT_EQ(asked[row][node], node == row % kNodes);
  }
}

TEST_F(ScatterTest, AThirdSlowNodeIsGoneAroundToo) {
  trouble = [](NodeId node, const std::stop_token& abandoned) {
    if (node == 2 || node == 5 || node == 8) sleep_for(1h, abandoned);
  };
  const auto start = Clock::now();
  expect_each_pair_once();
  EXPECT_LT(Clock::now() - start, 4s);  // When any call that has had no work is moved.
}

TEST_F(ScatterTest, BusyNodesDoNotHideOneThatIsHung) {
  busy = true;
  work_of_others = 0s;
  trouble = [](NodeId node, const std::stop_token& abandoned) {
    sleep_for(node == 5 ? 1h : 600ms, abandoned);
  };
  const auto start = Clock::now();
  expect_each_pair_once();
  EXPECT_LT(Clock::now() - start, 4s);
}

// Node 0 is the gateway, so it never seems silent, and the home of all slices. All disks are slow, and at
// work.
class SlowDisksTest : public ScatterTest {
 protected:
  static constexpr int kSlowness = 50;

  SlowDisksTest() {
    set_homes([](uint32_t) { return 0; });
    roster->nodes[0].cores = 1000;
    disk_of = [this](NodeId) { return DiskWork{(Clock::now() - started) / kSlowness, kSlowness}; };
  }

  void home_takes(Duration time) {
    trouble = [time](NodeId node, const std::stop_token& abandoned) {
      if (node == 0) sleep_for(time, abandoned);
    };
  }
};

TEST_F(SlowDisksTest, NothingMovesToSparesThatAreAsSlow) {
  home_takes(1s);
  expect_each_pair_once();
  EXPECT_EQ(slices_of(1) + slices_of(2), 0);
}

TEST_F(SlowDisksTest, NorDoLaterSearchesStartThere) {
  set_homes([](uint32_t row) { return row % kNodes; });
  roster->nodes[0].cores = 1;
  trouble = [](NodeId node, const std::stop_token& abandoned) { sleep_for(node == 0 ? 1s : 0s, abandoned); };
  expect_each_pair_once();
  EXPECT_FALSE(probations.front().holds(0));
}

TEST_F(SlowDisksTest, ASpareWithASoundDiskStillHelps) {
  disk_of = [slow = disk_of](NodeId node) { return node == 2 ? DiskWork() : slow(node); };
  home_takes(1h);
  expect_each_pair_once();
  EXPECT_EQ(slices_of(2), kSegments);
}

TEST_F(SlowDisksTest, ADiskThatHangsIsStillGoneAround) {
  disk_of = [slow = disk_of](NodeId node) { return node == 0 ? DiskWork() : slow(node); };
  home_takes(1h);
  expect_each_pair_once();
  EXPECT_LT(Clock::now() - started, 14s);  // It was not given up.
}

TEST_F(SlowDisksTest, AndSoIsANodeThatIsSilent) {
  set_homes([](uint32_t) { return 5; });
  disk_of = [](NodeId) { return DiskWork{.slowness = 1000}; };
  home_takes(0s);
  network.isolate(5, true);
  expect_each_pair_once();
  EXPECT_LT(Clock::now() - started, kOverdue);
}

TEST_F(ScatterTest, WhatASlowDiskHandsBackGoesElsewhere) {
  crawler = 5;
  effort = 1h;  // Rules hedges out.
  std::atomic<int> calls = 0;
  trouble = [&](NodeId node, const std::stop_token& abandoned) {
    if (node != crawler) return;
    ++calls;
    sleep_for(200ms, abandoned);
  };
  expect_each_pair_once();
  EXPECT_LE(calls, 3);  // One, unless this machine is so busy that it is the first to answer.
}

TEST_F(ScatterTest, WhatABusyNodeHandsBackStaysAtHome) {
  crawler = 5;
  busy = true;
  effort = 1h;
  trouble = [&](NodeId node, const std::stop_token& abandoned) {
    if (node == crawler) sleep_for(60ms, abandoned);
  };
  expect_each_pair_once();
  EXPECT_EQ(peers.front().health().standing(5, Work::kSearch).lag, 0s);
  // A machine so busy that a ping is late may still move some.
  if (hedged == 0) {
    EXPECT_GT(asked[kSegments - kNodes + 5][5], 1);
  }
}

TEST_F(DealTest, HoldersThatHaveFinishedTakeWhatALongSearchHasLeft) {
  crawler = 5;
  crawler_work = 1s;
  work_of_others = 1ms;
  busy = true;
  trouble = [&](NodeId node, const std::stop_token& abandoned) {
    if (node == crawler) sleep_for(kSliceWorkTime, abandoned);
  };
  search_without_hedges();
  int done_at_home = 0;
  for (uint32_t row = 5; row < kSegments; row += kNodes) done_at_home += asked[row][6] + asked[row][7] == 0;
  EXPECT_LT(done_at_home, kSegments / kNodes / 2);
}

TEST_F(ScatterTest, AFurtherCallIsLongOnlyAfterMuchWork) {
  crawler = 5;
  effort = 1h;
  std::atomic<int> calls = 0;
  trouble = [&](NodeId node, const std::stop_token&) { calls += node == crawler; };
  // Only the crawler has slices, and no other holder.
  ring.copies = 1;
  std::erase_if(slices, [](const Slice& slice) { return slice.from.prompt % kNodes != 5; });
  for (const Duration work : {1ms, 600ms}) {
    crawler_work = work;
    calls = long_calls = 0;
    Scatter scatter({}, timeline, kSchema, slices, Ledger(kSegments), context());
    const auto start = Clock::now();
    while (!scatter.ledger().complete()) {
      scatter.advance(1 << 20, Clock::now() + 1s, [] { return false; });
      scatter.ledger().take(kSchema, 1 << 20);
    }
    ASSERT_EQ(calls, 20);
    if (Clock::now() - start < kSliceWorkTime) {
      EXPECT_EQ(long_calls, work == 1ms ? 0 : 18);
    }
  }
}

TEST_F(ScatterTest, NorAfterALongWaitForACore) {
  crawler = 5;
  busy = true;
  ring.copies = 1;
  std::atomic_flag waited;
  trouble = [&](NodeId node, const std::stop_token& abandoned) {
    if (node == crawler && !waited.test_and_set()) sleep_for(kSliceWorkTime, abandoned);
  };
  stretch = 100;
  work_of_others = 100ms;
  expect_each_pair_once();
  EXPECT_EQ(long_calls, 0);
}

TEST_F(DealTest, ASearchIsDearByItsMedianNodeAndNotByABurstOnOne) {
  crawler = 5;
  crawler_work = 1ms;
  work_of_others = 1ms;
  size_of = [](NodeId node) { return node == 5 ? Duration(1h) : 1ms; };
  expect_each_pair_once();
  EXPECT_EQ(long_calls, 0);
  trouble = [](NodeId node, const std::stop_token& abandoned) {
    sleep_for(node == 5 ? 20ms : 0ms, abandoned);
  };
  size_of = [](NodeId) { return 1h; };
  EXPECT_TRUE(eventually([this] { return expect_each_pair_once(), long_calls > 0; }));
}

TEST_F(ProbationTest, ADearSearchGoesRoundANodeButAccusesNone) {
  forecast.learn("", 0, 1h);
  size_of = [](NodeId) { return 1h; };
  expect_each_pair_once();
  EXPECT_GT(hedged, 0);
  EXPECT_EQ(counters["probations"], 0);
}

TEST_F(ScatterTest, HoldersThatComeUpDuringASearchTakeTheirSlices) {
  ring.copies = 0;
  crawler = 0;
  busy = true;
  trouble = [&](NodeId, const std::stop_token& abandoned) {
    if (ring.copies.exchange(3) == 0) sleep_for(kSliceWorkTime, abandoned);
  };
  expect_each_pair_once();
  auto left_the_gateway = [](const auto& nodes) {
    return std::ranges::any_of(nodes | std::views::drop(1), [](int calls) { return calls > 0; });
  };
  EXPECT_GT(std::ranges::count_if(asked, left_the_gateway), kSegments / 2);
}

TEST_F(ScatterTest, ANodeThatComputesIsLeftToIt) {
  effort = 1h;
  trouble = [](NodeId node, const std::stop_token& abandoned) {
    if (node == 5) sleep_for(300ms, abandoned);
  };
  // A ping that is late on a busy machine rightly starts a hedge.
  for (int search = 0; search == 0 || (hedged > 0 && search < 50); ++search) {
    hedged = 0;
    expect_each_pair_once();
  }
  EXPECT_EQ(hedged, 0);
}

TEST_F(ScatterTest, APageThatTakesLongOnEveryHolderIsNeverStartedAgain) {
  effort = 1h;
  trouble = [until = Clock::now() + 17s](NodeId, const std::stop_token& abandoned) {
    sleep_for(until - Clock::now(), abandoned);
    EXPECT_GE(Clock::now(), until);
  };
  expect_each_pair_once();
}

TEST_F(ScatterTest, TheSlowestNodeMayBeOneThatNeverAnswered) {
  slices.resize(1);
  std::atomic<NodeId> hung = kNodes;
  trouble = [&](NodeId node, const std::stop_token& abandoned) {
    if (NodeId none = kNodes; hung.compare_exchange_strong(none, node)) sleep_for(1h, abandoned);
  };
  Scatter scatter({}, timeline, kSchema, slices, Ledger(kSegments), context());
  while (!scatter.ledger().has_rows()) scatter.advance(1 << 20, Clock::now() + 1s, [] { return false; });
  EXPECT_EQ(scatter.cost().slowest_node, hung);
}

TEST_F(ScatterTest, CallsThatNoNodeWorksOnAreGivenUp) {
  slices.resize(1);
  trouble = [](NodeId, const std::stop_token& abandoned) { sleep_for(1h, abandoned); };
  Scatter scatter({}, timeline, kSchema, slices, Ledger(kSegments), context());
  EXPECT_THAT([&] { scatter.advance(1 << 20, Clock::now() + 2min, [] { return false; }); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("out of reach")));
}

class StallTest : public ScatterTest {
 protected:
  // No call is ever answered.
  bool stalls_within(Duration time) {
    trouble = [](NodeId, const std::stop_token& abandoned) { sleep_for(1h, abandoned); };
    Scatter scatter({}, timeline, kSchema, slices, Ledger(kSegments), context());
    for (const auto end = Clock::now() + time; Clock::now() < end;) {
      scatter.advance(1 << 20, Clock::now() + 50ms, [] { return false; });
      if (scatter.is_stalled()) return true;
    }
    return false;
  }
};

TEST_F(StallTest, ASearchThatNoNodeWorksOnHasStalled) { EXPECT_TRUE(stalls_within(10s)); }

TEST_F(StallTest, OneWhosePagesTakeLongHasNot) {
  effort = 1h;
  EXPECT_FALSE(stalls_within(4s));
}

TEST_F(ScatterTest, AGatewayThatIsCutOffRefusesBeforeItsCallsTimeOut) {
  trouble = [](NodeId, const std::stop_token&) {};
  for (NodeId node = 1; node < kNodes; ++node) network.isolate(node, true);
  try {
    expect_each_pair_once();
    FAIL();
  } catch (const Error& error) {
    EXPECT_EQ(error.fault(), Fault::kRetry);
    EXPECT_THAT(error.what(), testing::ContainsRegex("run.s. 7 .* hears from none"));
  }
}

TEST_F(ScatterTest, RacingHedgesAndFailuresCountNothingTwice) {
  trouble = [](NodeId node, const std::stop_token& abandoned) {
    const uint64_t luck = random_id() >> 8;
    if (luck % 8 == 0) sleep_for(luck / 8 % 30 * 1ms, abandoned);
    if (node != 0 && luck % 8 == 1) fail(Fault::kRetry, "not now");
  };
  for (int search = 0; search < 50; ++search) expect_each_pair_once();
}

TEST_F(ScatterTest, TheOneHolderLeftIsAskedAgainAfterItWasSlow) {
  // Call timeouts would end the wait at last, and the clock shows that none was needed.
  network.isolate(5, true);
  network.isolate(6, true);
  trouble = [](NodeId node, const std::stop_token& abandoned) {
    if (node == 4 || node == 7) sleep_for(60ms, abandoned);
  };
  for (int search = 0; search < 5; ++search) {
    const auto start = Clock::now();
    expect_each_pair_once();
    ASSERT_LT(Clock::now() - start, 14s);
  }
}

// The parameter is the most calls that the gateway makes itself. With fewer than nodes, it uses branches.
class BudgetTest : public ScatterTest, public testing::WithParamInterface<size_t> {
 protected:
  static constexpr int kSearches = 240;
  static constexpr int kAtOnce = 16;
  static constexpr int kFirstCalls = kSearches * kNodes;

  BudgetTest() { most_direct = GetParam(); }

  // As a client does, it starts again if the gateway takes itself to be cut off.
  void search_until_answered() {
    while (const auto error = error_of([this] { expect_each_pair_once(); })) {
      ASSERT_THAT(error->what(), testing::HasSubstr("hears from none"));
      ASSERT_LT(++refusals, kSearches);
    }
  }

  // Each search may be in the middle of a hedge as the allowance runs out. A machine that holds a node up
  // for long makes it lost, and its slices rightly move. One that holds up all pings rightly gets a refusal.
  void expect_calls_within_the_budget() {
    Duration slowest_ping{};
    std::jthread pings =
        run_periodically("pings", 10ms, [&, last = Clock::now()](const std::stop_token&) mutable {
          transports.front()->start_call(1, Peers::kPingMethod, {}, 1min).wait();
          const auto before = std::exchange(last, Clock::now());
          slowest_ping = std::max(slowest_ping, last - before);
        });
    std::vector<std::jthread> analysts;
    for (int analyst = 0; analyst < kAtOnce; ++analyst) {
      analysts.emplace_back([this] {
        for (int search = 0; search < kSearches / kAtOnce; ++search) search_until_answered();
      });
    }
    analysts.clear();
    pings = {};
    EXPECT_TRUE(refusals == 0 || slowest_ping > 100ms) << refusals;
    EXPECT_LE(slice_calls - kNodes * (counts.lost + refusals), kFirstCalls * (1 + Allowance::kShare) +
                                                                   Allowance::kBurst + 4 * kAtOnce +
                                                                   (Clock::now() - started) / 1s);
  }

  std::atomic<int> refusals = 0;
};

TEST_P(BudgetTest, NodesThatAreSlowByTurnsAddAtMostTheBudget) {
  trouble = [](NodeId, const std::stop_token& abandoned) {
    if ((random_id() >> 8) % 4 == 0) sleep_for(300ms, abandoned);
  };
  expect_calls_within_the_budget();
  EXPECT_GT(hedged, 0);
}

TEST_P(BudgetTest, SoDoesOverload) {
  busy = true;
  effort = 1h;
  std::array<std::mutex, kNodes> cores;
  trouble = [&](NodeId node, const std::stop_token& abandoned) {
    std::lock_guard turn(cores[node]);
    sleep_for(node < 2 ? 20ms : 10ms, abandoned);
  };
  expect_calls_within_the_budget();
  for (Peers& each : peers) each.close();
}

TEST_P(BudgetTest, NodesThatAreLostAreLeftWithoutAnyAllowance) {
  trouble = [](NodeId, const std::stop_token&) {};
  allowance.note_calls(0, 2 * Allowance::kBurst);
  for (NodeId node = 1; node < kNodes; ++node) {
    if (node % 4 == 3) network.unplug(node);
    if (node % 4 == 1) network.isolate(node, true);
  }
  expect_each_pair_once();
  EXPECT_FALSE(allowance.has_room());
}

TEST_P(BudgetTest, NodesThatAreTooBusyToSpeakAreNotTakenForLost) {
  stretch = 100;
  const auto until = Clock::now() + 1500ms;
  trouble = [until](NodeId node, const std::stop_token& abandoned) {
    if (node % 2 == 1) sleep_for(until - Clock::now(), abandoned);
  };
  for (Peers& each : peers) {
    for (const std::string_view method : {Peers::kPingMethod, kEffortMethod}) {
      each.serve(std::string(method), [this, node = each.self()](const Bytes&, const std::stop_token& stop) {
        trouble(node, stop);
        return encode(EffortReply{.busy = true});
      });
    }
  }
  allowance.note_calls(0, 2 * Allowance::kBurst);
  expect_each_pair_once();
  // Any number may be lost by then.
  if (Clock::now() - started < kOverdue) {
    EXPECT_EQ(counts.lost, 0);
  }
}

TEST_P(BudgetTest, ButOneThatIsLostUnderLoadIsStillLeft) {
  stretch = 20;
  trouble = [](NodeId, const std::stop_token&) {};
  allowance.note_calls(0, 2 * Allowance::kBurst);
  network.isolate(5, true);
  expect_each_pair_once();
  EXPECT_LT(Clock::now() - started, kLost);
}

TEST_P(BudgetTest, AndSoonIfAllOthersHaveLongAnswered) {
  stretch = 1000;
  trouble = [](NodeId, const std::stop_token&) {};
  network.isolate(1, true);
  expect_each_pair_once();
  EXPECT_LT(Clock::now() - started, kLost);  // This load excuses two silences of 10 s.
  EXPECT_EQ(counts.lost, 0);
}

TEST_P(BudgetTest, RacesAndFailuresCountNothingTwice) {
  network.set_faults(0, 5ms);
  trouble = [](NodeId node, const std::stop_token& abandoned) {
    const uint64_t luck = random_id() >> 8;
    if (luck % 8 == 0) sleep_for(luck / 8 % 150 * 1ms, abandoned);
    if (node != 0 && luck % 8 == 1) fail(Fault::kRetry, "not now");
  };
  for (int search = 0; search < 20; ++search) expect_each_pair_once();
}

INSTANTIATE_TEST_SUITE_P(DirectAndByBranches, BudgetTest, testing::Values(kNodes, 1));

class BranchesTest : public ScatterTest {
 protected:
  BranchesTest() {
    most_direct = 1;
    trouble = [](NodeId, const std::stop_token&) {};
  }
};

TEST_F(BranchesTest, TheGatewayCallsOneNodeOfEachBranch) {
  expect_each_pair_once();
  EXPECT_EQ(counters["branch_calls"], 3);
  if (counts.repeated == 0) {
    EXPECT_EQ(slice_calls, kNodes);
  }
}

TEST_F(BranchesTest, ANodeThatHangsDoesNotHoldUpItsBranch) {
  trouble = [](NodeId node, const std::stop_token& abandoned) {
    if (node == 5) sleep_for(1h, abandoned);
  };
  expect_each_pair_once();
  if (counts.bypassed == 0) {
    EXPECT_EQ(asked[4][4], 1);
  }
}

TEST_F(BranchesTest, AnyNodeMayBeCutOff) {
  for (NodeId lost = 1; lost < kNodes; ++lost) {
    network.isolate(lost, true);
    expect_each_pair_once();
    network.isolate(lost, false);
  }
}

TEST_F(BranchesTest, AGatewayThatIsCutOffRefuses) {
  for (NodeId node = 1; node < kNodes; ++node) network.isolate(node, true);
  EXPECT_THAT([&] { expect_each_pair_once(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("hears from none")));
}

TEST_F(BranchesTest, ANodesRefusalOfTheSearchReachesTheClient) {
  trouble = [](NodeId node, const std::stop_token&) {
    if (node == 5) fail(Fault::kInput, "too heavy");
  };
  EXPECT_THAT([&] { expect_each_pair_once(); }, testing::ThrowsMessage<Error>(testing::StrEq("too heavy")));
}

}  // namespace
}  // namespace corrow
