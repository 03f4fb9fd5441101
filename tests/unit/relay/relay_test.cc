#include "relay/relay.h"

#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>

#include "catalog/urgent.h"
#include "relay/relayed_kv.h"
#include "support/errors.h"
#include "support/eventually.h"
#include "support/lossy_network.h"
#include "support/memory_kv.h"

namespace corrow::relay {
namespace {

using google::protobuf::Int64Value;

constexpr NodeId kRelays = 3;

void wait_while(const std::atomic<bool>& held, const std::stop_token& stop = {}) {
  while (held && sleep_for(1ms, stop)) {
  }
}

// Counts a node's requests to the store, and holds them up on demand.
class Tap : public Store {
 public:
  explicit Tap(MemoryKv& store) : link(store), store_(store) {}

  Revision revision() override {
    const Revision revision = link.revision();
    ++reads_made;
    wait_while(holds_reads);
    std::this_thread::sleep_for(read_time.load());
    return revision;
  }
  Listing list() override {
    ++others;
    return link.list();
  }
  // It finds the guards that hold, and commits under just those until none has changed meanwhile.
  std::vector<std::optional<Revision>> commit_each(std::span<const Commit> each) override {
    ++commits;
    if (!Urgent::applies()) wait_while(holds_bulk);
    while (true) {
      std::map<std::string, Revision> changed;
      for (const Entry& entry : store_.list().entries) changed[entry.key] = entry.changed;
      const auto holds = [&](const Commit& commit) {
        return std::ranges::all_of(commit.guards,
                                   [&](const Guard& it) { return changed[it.key] == it.changed; });
      };
      std::vector<Guard> guards;
      std::vector<Change> changes;
      for (const Commit& commit : each | std::views::filter(holds)) {
        guards.append_range(commit.guards);
        changes.append_range(commit.changes);
      }
      const std::optional<Revision> revision = changes.empty() ? std::nullopt : link.commit(guards, changes);
      const auto outcome = [&](const Commit& commit) { return holds(commit) ? revision : std::nullopt; };
      if (revision || changes.empty()) return {std::from_range, each | std::views::transform(outcome)};
    }
  }
  void watch(Revision after, const std::stop_token& stop, const Upstream::Apply& apply) override {
    ++others;
    link.watch(after, stop, [&](Revision revision, std::vector<Change> changes) {
      wait_while(lags, stop);
      apply(revision, std::move(changes));
    });
  }
  size_t requests() const { return link.reads() + commits + others; }

  KvLink link;
  std::atomic<size_t> reads_made = 0;
  std::atomic<size_t> commits = 0;
  std::atomic<size_t> others = 0;
  std::atomic<Duration> read_time{};
  std::atomic<bool> holds_reads = false;
  std::atomic<bool> holds_bulk = false;
  std::atomic<bool> lags = false;

 private:
  MemoryKv& store_;
};

// Calls `before` ahead of each call that a node makes.
class Hooked : public Transport {
 public:
  explicit Hooked(std::unique_ptr<Transport> inner) : inner_(std::move(inner)) {}
  void serve(std::string method, Handler handler) override {
    inner_->serve(std::move(method), std::move(handler));
  }
  void call(NodeId to, std::string_view method, Bytes request, Duration timeout, std::stop_token cancel,
            OnReply done) override {
    before();
    inner_->call(to, method, std::move(request), timeout, std::move(cancel), std::move(done));
  }
  void close() override { inner_->close(); }

  std::function<void()> before = [] {};

 private:
  std::unique_ptr<Transport> inner_;
};

struct TestNode : Guide {
  TestNode(NodeId id, MemoryKv& store, LossyNetwork& network, size_t log_bytes)
      : votes(id < kRelays),
        tap(store),
        transport(network.attach(id)),
        kv(tap, *this, transport, 1, log_bytes) {}
  ~TestNode() override {
    transport.close();
    catalog.reset();
  }

  TestNode& join() {
    relay.emplace(kv.upstream(), catalog.emplace(kv), *this, transport);
    if (votes) eventually([this] { return tap.others == 2; });  // Its watch has begun.
    return *this;
  }

  std::vector<NodeId> relays() override {
    return votes ? std::vector<NodeId>() : std::vector<NodeId>{0, 1, 2};
  }
  void doubt() override {}
  History history() override {
    std::lock_guard lock(mutex);
    return own;
  }
  void set_history(History history) {
    std::lock_guard lock(mutex);
    own = std::move(history);
  }
  void outdate(std::string_view why) override {
    outdated = true;
    fail(Fault::kRetry, "{}", why);
  }

  int64_t add(const std::string& key) {
    std::optional<int64_t> wanted;
    catalog->transact([&](Transaction& transaction) {
      const auto before = transaction.get<Int64Value>(key);
      Int64Value next;
      next.set_value(before ? before->value() + 1 : 1);
      if (!wanted) wanted = next.value();
      if (next.value() == wanted) transaction.put(key, next);
    });
    return *wanted;
  }
  int64_t seen(const std::string& key) const {
    const auto value = catalog->view().get<Int64Value>(key);
    return value ? value->value() : 0;
  }

  std::mutex mutex;
  History own;
  std::atomic<bool> votes;
  std::atomic<bool> outdated = false;
  Tap tap;
  Hooked transport;
  RelayedKv kv;
  std::optional<Catalog> catalog;
  std::optional<Relay> relay;
};

class Relays : public testing::Test {
 protected:
  explicit Relays(size_t log_bytes = 32 << 20) : log_bytes_(log_bytes) {
    for (NodeId id = 0; id < kRelays; ++id) add().join();
  }

  TestNode& add() { return nodes.emplace_back(nodes.size(), store, network, log_bytes_); }
  void put(const std::string& key, size_t bytes = 1) { store.commit({}, {{key, Bytes(bytes, 'v')}}); }

  MemoryKv store;
  LossyNetwork network;
  std::deque<TestNode> nodes;

 private:
  const size_t log_bytes_;
};

class ForgetfulRelays : public Relays {
 protected:
  ForgetfulRelays() : Relays(1000) {}
};

auto content_of(const Kv::Listing& listing) {
  std::vector<std::tuple<std::string, size_t, Kv::Revision>> content;
  for (const auto& [key, value, changed] : listing.entries) content.emplace_back(key, value.size(), changed);
  return content;
}

TEST_F(Relays, OtherNodesAskNothingOfTheStore) {
  nodes[0].add("a");
  TestNode& writer = add().join();
  TestNode& reader = add().join();
  EXPECT_EQ(writer.add("a"), 2);
  EXPECT_TRUE(eventually([&] { return reader.seen("a") == 2; }));
  reader.catalog->sync();
  EXPECT_EQ(writer.tap.requests() + reader.tap.requests(), 0);
  EXPECT_EQ(nodes[0].tap.others, 2) << "its own listing and watch";
}

TEST_F(Relays, AListingIsOfOneRevisionThoughCommitsLandAndRelaysDieBetweenItsPages) {
  for (int key = 10; key < 90; ++key) put(std::to_string(key), kAnswerBytes / 10);
  std::map<Kv::Revision, decltype(content_of({}))> truth;
  TestNode& node = add();
  int calls = 0;
  node.transport.before = [&] {
    ++calls;
    if (calls == 3 || calls == 6) network.unplug(calls / 6);
    for (const int tens : {10, 50, 70}) {
      const std::string key = std::to_string(tens + calls);
      store.commit({}, {{key, std::nullopt}, {key + "+", "new"}, {std::to_string(tens), Bytes(calls, 'v')}});
    }
    truth[store.revision()] = content_of(store.list());
    for (NodeId id = 0; id < kRelays; ++id) nodes[id].catalog->sync();
  };
  const Kv::Listing listing = node.kv.list();
  EXPECT_GT(calls, 7);
  EXPECT_EQ(content_of(listing), truth.at(listing.revision));
}

TEST_F(Relays, ReadsThatWaitTogetherShareOneButNeverOneThatHadBegun) {
  constexpr int kReaders = 50;
  TestNode& relay = nodes[0];
  relay.tap.holds_reads = true;
  std::atomic<int> begun = 0;
  std::vector<std::jthread> readers;
  readers.emplace_back([&] { relay.kv.revision(); });
  EXPECT_TRUE(eventually([&] { return relay.tap.reads_made == 1; }));
  put("a");
  for (int i = 0; i < kReaders; ++i) {
    readers.emplace_back([&] {
      ++begun;
      EXPECT_EQ(relay.kv.revision(), 1);
    });
  }
  EXPECT_TRUE(eventually([&] { return begun == kReaders; }));
  std::this_thread::sleep_for(100ms);
  relay.tap.holds_reads = false;
  readers.clear();
  EXPECT_LT(relay.tap.link.reads(), kReaders / 2);
}

TEST_F(Relays, BulkCommitsQueueWhileAnUrgentOnePasses) {
  constexpr size_t kLoads = 40;
  TestNode& node = add().join();
  for (const NodeId other : {1, 2}) network.unplug(other);
  nodes[0].tap.holds_bulk = true;
  std::vector<std::jthread> loads;
  for (size_t i = 0; i < kLoads; ++i) loads.emplace_back([&, i] { node.add(std::to_string(i)); });
  EXPECT_TRUE(eventually([&] { return nodes[0].tap.commits >= Upstream::kMostBulk; }));
  {
    const Urgent urgent;
    EXPECT_EQ(node.add("append"), 1);
  }
  EXPECT_EQ(store.revision(), 1);
  EXPECT_EQ(nodes[0].tap.commits, Upstream::kMostBulk + 1);
  nodes[0].tap.holds_bulk = false;
  loads.clear();
  EXPECT_EQ(store.list().entries.size(), kLoads + 1);
  for (size_t i = 0; i < kLoads; ++i) EXPECT_EQ(node.seen(std::to_string(i)), 1);
}

// Commits that wait together behind one that the store holds up.
class WaitingCommits : public Relays {
 protected:
  using Commit = std::pair<std::vector<Kv::Guard>, std::vector<Kv::Change>>;

  std::vector<std::optional<Kv::Revision>> outcomes_of(const std::vector<Commit>& commits) {
    TestNode& relay = nodes[0];
    relay.tap.holds_bulk = true;
    std::vector<std::optional<Kv::Revision>> outcomes(commits.size());
    std::vector<std::jthread> threads;
    threads.emplace_back([&] { relay.kv.commit({}, {{"first", ""}}); });
    EXPECT_TRUE(eventually([&] { return relay.tap.commits == 1; }));
    for (size_t i = 0; i < commits.size(); ++i)
      threads.emplace_back([&, i] { outcomes[i] = relay.kv.commit(commits[i].first, commits[i].second); });
    std::this_thread::sleep_for(500ms);
    relay.tap.holds_bulk = false;
    threads.clear();
    return outcomes;
  }
};

TEST_F(WaitingCommits, ShareARevisionAndFailEachByItself) {
  std::vector<Commit> commits;
  for (int i = 0; i < 40; ++i) {
    const std::string key = std::to_string(i);
    commits.push_back({{{"read by all", 0}, {key, i == 7 ? 99 : 0}}, {{key, ""}}});
  }
  const auto outcomes = outcomes_of(commits);
  for (int i = 0; i < 40; ++i) EXPECT_EQ(outcomes[i].has_value(), i != 7) << i;
  EXPECT_LT(nodes[0].tap.commits, 10);
}

TEST_F(WaitingCommits, ThatReadWhatTheOtherChangesNeverBothLand) {
  const auto outcomes = outcomes_of({{{{"a", 0}}, {{"b", ""}}}, {{{"b", 0}}, {{"a", ""}}}});
  EXPECT_EQ(outcomes[0].has_value() + outcomes[1].has_value(), 1);
}

TEST_F(WaitingCommits, ThatChangeOneKeyShareNoRevision) {
  const auto outcomes = outcomes_of({{{}, {{"a", ""}}}, {{}, {{"a", ""}}}});
  EXPECT_NE(outcomes[0], outcomes[1]);
}

TEST_F(Relays, ACommitThatMustFailIsNotSentToTheStore) {
  TestNode& node = add().join();
  node.add("a");
  const size_t before = nodes[0].tap.commits;
  for (NodeId id = 0; id < kRelays; ++id) nodes[id].catalog->sync();
  EXPECT_EQ(node.kv.commit({{"a", 0}}, {{"a", "late"}}), std::nullopt);
  EXPECT_EQ(nodes[0].tap.commits, before);
}

TEST_F(Relays, ANodeThatOnlyListensLeavesRelaysThatLagOrAreCutOff) {
  TestNode& node = add().join();
  nodes[0].tap.lags = true;
  nodes[1].tap.link.cut(true);
  nodes[2].add("a");
  EXPECT_TRUE(eventually([&] { return node.seen("a") == 1; }));
}

TEST_F(Relays, ANodesCommitsLeaveARelayThatIsAlwaysALittleSlow) {
  TestNode& node = add().join();
  nodes[0].tap.read_time = 120ms;
  EXPECT_TRUE(eventually([&] {
    node.catalog->sync();
    node.add("a");
    return nodes[1].tap.commits + nodes[2].tap.commits > 0;
  }));
}

TEST_F(Relays, NoSyncSucceedsWhileAllAreCutOff) {
  TestNode& node = add().join();
  for (NodeId id = 0; id < kRelays; ++id) nodes[id].tap.link.cut(true);
  EXPECT_EQ(fault_of([&] { node.catalog->sync(); }), Fault::kRetry);
}

TEST_F(Relays, ASyncShowsEveryEarlierCommitWhileAnyTwoFailAndNodesChangeRoles) {
  const std::vector<std::function<void(NodeId, bool)>> faults = {
      [&](NodeId id, bool on) { network.isolate(id, on); },
      [&](NodeId id, bool on) { nodes[id].tap.link.cut(on); },
      [&](NodeId id, bool on) { nodes[id].tap.lags = on; },
      [&](NodeId id, bool on) { nodes[id].tap.link.lose_commits(on); }};
  TestNode& writer = add().join();
  TestNode& reader = add().join();
  network.set_faults(0, 2ms);
  std::atomic<int64_t> saved = 0;
  std::atomic<int64_t> read = 0;
  const std::jthread writing([&](const std::stop_token& stop) {
    const Urgent urgent;
    while (!stop.stop_requested()) {
      EXPECT_EQ(writer.add("a"), saved + 1);
      ++saved;
    }
  });
  const std::jthread reading([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const int64_t least = saved;
      reader.catalog->sync();
      read = reader.seen("a");
      EXPECT_GE(read, least);
    }
  });
  const auto gets_on = [&] { return eventually([&, goal = saved + 5] { return read >= goal; }); };
  for (size_t round = 0; round < faults.size() * faults.size(); ++round) {
    for (const bool on : {true, false}) {
      faults[round % faults.size()](round % kRelays, on);
      faults[round / faults.size()]((round + 1) % kRelays, on);
      (round % 2 ? writer : reader).votes = !on;
      ASSERT_TRUE(gets_on()) << round;
    }
    writer.votes = reader.votes = false;
  }
  EXPECT_FALSE(writer.outdated || reader.outdated);
}

TEST_F(Relays, OnlyARelayOfTheSameHistoryServes) {
  nodes[0].set_history({.origin = 1, .known_breaks = {"second"}, .shown_breaks = {"second"}});
  nodes[1].set_history({.origin = 2, .known_breaks = {"first"}, .shown_breaks = {"first"}});
  nodes[2].set_history({.origin = 2, .known_breaks = {"second"}, .shown_breaks = {"second"}});
  TestNode& node = add();
  node.set_history({.origin = 2, .known_breaks = {"first", "second"}, .shown_breaks = {"second"}});
  node.join().add("a");
  EXPECT_EQ(nodes[0].tap.requests() + nodes[1].tap.requests(), 4) << "their own listings and watches";

  node.set_history({.origin = 2});
  EXPECT_EQ(fault_of([&] { node.kv.commit({}, {{"a", "from before the breaks"}}); }), Fault::kRetry);
  EXPECT_EQ(store.revision(), 1);
}

TEST_F(Relays, ANodeStartsAfreshIfWhatItHasSeenIsUndone) {
  TestNode& node = add().join();
  node.add("a");
  MemoryKv old;
  for (NodeId id = 0; id < kRelays; ++id) network.unplug(id);
  TestNode relay(0, old, network, 1000);
  relay.join();
  EXPECT_EQ(fault_of([&] { node.catalog->sync(); }), Fault::kRetry);
  EXPECT_TRUE(node.outdated.exchange(false));

  relay.add("b");
  relay.add("b");
  EXPECT_EQ(fault_of([&] { node.catalog->sync(); }), Fault::kRetry);
  EXPECT_TRUE(node.outdated);
  EXPECT_EQ(node.seen("b"), 0);
}

TEST_F(ForgetfulRelays, ANodeThatIsTooFarBehindListsAgainThoughARelayIsSilent) {
  TestNode& node = add().join();
  node.add("a");
  network.isolate(kRelays, true);
  network.isolate(1, true);
  store.commit({}, {{"a", std::nullopt}});
  for (int i = 0; i < 5; ++i) put("filler", 400);
  nodes[0].add("b");
  nodes[2].catalog->sync();
  network.isolate(kRelays, false);
  EXPECT_TRUE(eventually([&] { return node.seen("b") == 1; }));
  EXPECT_EQ(node.seen("a"), 0);
  EXPECT_EQ(node.tap.requests(), 0);
}

}  // namespace
}  // namespace corrow::relay
