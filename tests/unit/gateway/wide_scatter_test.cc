// Searches of hundreds of nodes, from a gateway that has lines only to its neighbours in the grid.
#include <gmock/gmock.h>

#include "gateway/grid.h"
#include "gateway/scatter.h"
#include "support/errors.h"
#include "support/eventually.h"
#include "support/lossy_network.h"
#include "worker/slice_job.h"

namespace corrow {
namespace {

constexpr NodeId kNodes = 400;
constexpr uint32_t kSlicesOfEach = 20;
constexpr uint32_t kSegments = kSlicesOfEach * kNodes;
// The allowance, and the spares of the few nodes that may overdraw it.
constexpr int kMostRepeats = Allowance::kMostSaved + 8 * kSlicesOfEach;
const Schema kSchema = {{"row", Type::kUInt64}};

// Each volume of a node has other spares. Its holders are never all multiples of ten.
struct Spread : ObjectReader {
  void read(const Address&, std::span<char>) override { FAIL(); }
  void read_many(std::span<const Address>, std::span<const std::span<char>>, const ReadManner&) override {
    FAIL();
  }
  std::vector<Holders> holders(std::span<const uint64_t> volumes) override {
    std::vector<Holders> all;
    for (const NodeId volume : volumes) {
      const NodeId step = 1 + 9 * (volume / kNodes);
      all.push_back({volume % kNodes, (volume + step) % kNodes, (volume + 2 * step + 1) % kNodes});
    }
    return all;
  }
  std::vector<bool> are_written_off(std::span<const Address> addresses) override {
    return std::vector<bool>(addresses.size());
  }
  bool is_written_off(ObjectId) override { return false; }
};

// Node 0's. Messages to a node outside its row and column wait until `opening` after the first.
class NewLines : public Transport {
 public:
  explicit NewLines(Transport& open) : open_(open) {}

  void serve(std::string method, Handler handler) override {
    open_.serve(std::move(method), std::move(handler));
  }
  void call(NodeId to, std::string_view method, Bytes request, Duration timeout, std::stop_token cancel,
            OnReply done) override {
    const Grid grid(0, kNodes);
    const bool is_neighbour = grid.branch_of(to) == 0 || grid.rank_as_head(to) == 0;
    std::unique_lock lock(mutex_);
    const auto opens = opens_.try_emplace(to, Clock::now() + (is_neighbour ? 0s : opening)).first->second;
    if (opens <= Clock::now() || closed_.stop_requested()) {
      lock.unlock();
      return open_.call(to, method, std::move(request), timeout, std::move(cancel), std::move(done));
    }
    waiting_.emplace_back([=, this, method = std::string(method), done = std::move(done)]() mutable {
      sleep_for(opens - Clock::now(), closed_.get_token());
      open_.call(to, method, request, timeout, cancel, std::move(done));
    });
  }
  void call_after(const SharedBytes& start, NodeId to, std::string_view method, Bytes rest, Duration timeout,
                  std::stop_token cancel, OnReply done) override {
    if (std::lock_guard lock(mutex_); start && starts_.insert(start).second) request_bytes += start->size();
    request_bytes += rest.size();
    Transport::call_after(start, to, method, std::move(rest), timeout, std::move(cancel), std::move(done));
  }
  void close() override {
    closed_.request_stop();
    std::unique_lock lock(mutex_);
    auto waiting = std::exchange(waiting_, {});
    lock.unlock();
    waiting.clear();
    open_.close();
  }

  Duration opening{};
  std::atomic<size_t> request_bytes = 0;  // That would be in memory if none could be sent.

 private:
  Transport& open_;
  std::mutex mutex_;
  std::map<NodeId, Clock::time_point> opens_;
  std::set<SharedBytes> starts_;
  std::stop_source closed_;
  std::vector<std::jthread> waiting_;
};

class WideScatterTest : public testing::Test {
 protected:
  WideScatterTest() {
    for (uint32_t row = 0; row < kSegments; ++row) {
      timeline->segments.push_back(
          {.first_row = row, .rows = 1, .stored = {.rows = 1, .footer = {.volume = row}}});
      slices.push_back({{row}, row + 1});
    }
    timeline->add({.number = 7, .rows = kSegments});
    for (NodeId node = 0; node < kNodes; ++node) {
      roster->nodes[node] = {.up = true, .cores = 1};
      Transport& transport = *transports.emplace_back(network.attach(node));
      branches.emplace_back(node, node == 0 ? lines.emplace(transport) : transport, counters);
      transport.serve(std::string(kSliceMethod), std::bind_front(&WideScatterTest::work, this, node));
      transport.serve(std::string(Peers::kPingMethod),
                      [](const Bytes&, const std::stop_token&) { return Bytes(); });
      transport.serve(std::string(kEffortMethod), [this](const Bytes&, const std::stop_token&) {
        return encode(EffortReply{.work = Clock::now() - started});
      });
    }
    peers.emplace(0, *lines);
    probation.emplace(*peers, [this] { return roster; }, counters);
  }

  ~WideScatterTest() override {
    peers->close();
    for (const auto& transport : transports) transport->close();
  }

  // One pair in each segment.
  Bytes work(NodeId node, const Bytes& bytes, const std::stop_token& abandoned) {
    const SliceCall call = decode_call(bytes);
    EXPECT_TRUE(call.query.request == request);
    const auto began = Clock::now();
    if (call.slices.size() > kSlicesOfEach / 2) at_own_slices(node, abandoned);
    SliceReply reply{.tally = {{0, call.slices.size()}},
                     .rows = Table::zeros(kSchema, call.slices.size()),
                     .work = Clock::now() - began + work_for(node, call.slices.size())};
    for (const auto& [slice, row] : std::views::zip(call.slices, reply.rows.columns[0].values<uint64_t>())) {
      reply.spans.push_back({slice.from, 1});
      row = slice.from.prompt;
    }
    return encode(std::move(reply));
  }

  void search() {
    ++searches;
    Scatter scatter({.request = request}, timeline, kSchema, slices, Ledger(kSegments),
                    {.peers = *peers,
                     .reader = spread,
                     .roster = [this] { return roster; },
                     .paces = paces,
                     .probation = *probation,
                     .forecast = forecast,
                     .branches = branches.front(),
                     .allowance = allowance,
                     .counts = counts,
                     .most_direct = 24});
    std::vector<uint64_t> rows;
    while (!scatter.ledger().complete()) {
      scatter.advance(32 << 20, Clock::now() + 1s, [] { return false; });
      rows.append_range(scatter.ledger().take(kSchema, 1 << 20).columns[0].values<uint64_t>());
    }
    EXPECT_EQ(rows, std::views::iota(uint64_t{0}, kSegments) | std::ranges::to<std::vector>());
    EXPECT_EQ(scatter.ledger().tally().at(0), kSegments);
  }

  // As a client does, it starts again if the gateway takes itself to be cut off.
  void expect_each_pair_once() {
    started = Clock::now();
    for (int tries = 0; const auto error = error_of([this] { search(); }); ++tries)
      ASSERT_TRUE(!was_in_time() && tries < 10) << error->what();
  }

  // After that any number of nodes may rightly be lost, as on a machine that holds the test up.
  bool was_in_time() const { return Clock::now() - started < kOverdue; }

  std::function<void(NodeId, const std::stop_token&)> at_own_slices = [](NodeId, const std::stop_token&) {};
  std::function<Duration(NodeId, size_t slices)> work_for = [](NodeId, size_t) { return 20ms; };
  std::string request;
  size_t searches = 0;
  Clock::time_point started;
  std::shared_ptr<Timeline> timeline = std::make_shared<Timeline>();
  std::vector<Slice> slices;
  Spread spread;
  std::shared_ptr<cluster::Roster> roster = std::make_shared<cluster::Roster>();
  std::vector<Paces::Costs> told;
  Paces paces{[] { return Pace(); }, [this](const Paces::Costs& costs) { told.push_back(costs); }};
  Forecast forecast;
  Allowance allowance;
  Counters counters;
  Scatter::Counts counts{counters};
  LossyNetwork network;
  std::vector<std::unique_ptr<Transport>> transports;
  std::optional<NewLines> lines;
  std::list<Branches> branches;
  std::optional<Peers> peers;
  std::optional<Probation> probation;
};

TEST_F(WideScatterTest, LinesThatAreSlowToOpenStartNoStorm) {
  lines->opening = 1500ms;
  at_own_slices = [](NodeId node, const std::stop_token& abandoned) {
    if (node % 10 == 5) sleep_for(2s, abandoned);
  };
  expect_each_pair_once();
  if (!was_in_time()) return;
  EXPECT_LE(counts.repeated, kMostRepeats);
  // Each of the two may relapse, after 0.5 s and after 2 s more.
  EXPECT_LE(counters["probations"], 3 * kMostInTrouble);
}

TEST_F(WideScatterTest, NorDoManyProbationsByOtherGateways) {
  at_own_slices = [this](NodeId node, const std::stop_token& abandoned) {
    if (node % 10 != 5) return;
    peers->health().put_on_probation(node, 1s, 1h);
    sleep_for(1s, abandoned);
  };
  expect_each_pair_once();
  if (!was_in_time()) return;
  EXPECT_LE(counts.repeated, kMostRepeats);
}

TEST_F(WideScatterTest, ManyNodesThatAreReallyLostAreStillLeft) {
  for (NodeId node = 10; node < kNodes; node += 30) network.isolate(node, true);
  expect_each_pair_once();
}

TEST_F(WideScatterTest, AllCallsShareALongRequest) {
  request.assign(200'000, 'x');
  for (NodeId node = 10; node < kNodes; node += 200) network.isolate(node, true);
  expect_each_pair_once();
  EXPECT_GT(counts.repeated, 10);
  EXPECT_GT(lines->request_bytes, request.size());
  EXPECT_LT(lines->request_bytes, (2 * searches + 2) * request.size());
}

TEST(Allowance, GatewaysThatSeldomSearchRepeatLittleMoreThanOthers) {
  constexpr size_t kSearches = 100;
  constexpr size_t kHedge = 40;
  Allowance allowance;
  size_t repeated = 0;
  auto now = Clock::now();
  for (size_t search = 0; search < kSearches; ++search, now += 100s) {
    allowance.note_calls(kNodes, 0, now);
    for (; allowance.has_room(now); repeated += kHedge) allowance.note_calls(0, kHedge, now);
  }
  EXPECT_NEAR(repeated, 0.07 * kSearches * kNodes, 0.01 * kSearches * kNodes);
}

// They never wait for a core and have no queue, so nothing in their own Pace shows it.
TEST_F(WideScatterTest, MachinesThatAreTwiceAsSlowGetHalfTheWork) {
  std::array<std::atomic<int>, kNodes> spent{};
  work_for = [&](NodeId node, size_t count) {
    const int work = static_cast<int>(count) * (node % 10 == 5 ? 6 : 3);
    spent[node] += work;
    return work * 1ms;
  };
  auto busiest = [&] {
    for (std::atomic<int>& work : spent) work = 0;
    expect_each_pair_once();
    return std::ranges::max(spent | std::views::transform([](const auto& work) { return work.load(); }));
  };
  constexpr int kEven = 3 * kSlicesOfEach;
  EXPECT_GE(busiest(), 1.9 * kEven);
  ASSERT_EQ(told.size(), 1);
  for (int search = 0; search < 8; ++search) {
    paces.adopt(told.back(), Clock::now() - 1min);
    expect_each_pair_once();
  }
  for (NodeId node = 0; node < kNodes; ++node) EXPECT_NEAR(told.back()[node], node % 10 == 5 ? 2 : 1, 0.3);
  EXPECT_TRUE(eventually([&] { return busiest() < 1.25 * kEven; }));
}

}  // namespace
}  // namespace corrow
