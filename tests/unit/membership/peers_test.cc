#include "membership/peers.h"

#include <gtest/gtest.h>

#include <deque>
#include <mutex>

#include "base/threads.h"
#include "support/eventually.h"

namespace corrow {
namespace {

// Leaves each call unanswered until the test ends it.
class HeldCalls : public Transport {
 public:
  void serve(std::string, Handler) override {}
  void call(NodeId, std::string_view method, Bytes, Duration, std::stop_token, OnReply done) override {
    std::lock_guard lock(mutex_);
    held_[std::string(method)].push_back(std::move(done));
  }
  void close() override {}

  bool holds(const std::string& method) {
    std::lock_guard lock(mutex_);
    return !held_[method].empty();
  }
  void end(const std::string& method, const Reply& reply) {
    std::unique_lock lock(mutex_);
    auto calls = std::exchange(held_[method], {});
    lock.unlock();
    for (OnReply& done : calls) done(reply);
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::deque<OnReply>> held_;
};

TEST(Peers, EarlierPausesDoNotDelayNoticingTheNext) {
  constexpr NodeId kPaused = 1;
  HeldCalls network;
  Peers peers(0, network);
  std::vector<Duration> noticed;
  for (int pause = 0; pause < 9; ++pause) {
    const auto start = Clock::now();
    peers.call(kPaused, "read", {}, 1h, {}, [](const Reply&) {});
    ASSERT_TRUE(eventually([&] { return peers.stalled(kPaused); }));
    noticed.push_back(Clock::now() - start);

    network.end("ping", std::unexpected(Error(Fault::kRetry, "timed out")));
    ASSERT_TRUE(eventually([&] { return network.holds("ping"); }));
    sleep_for(std::min<Duration>(noticed.back(), 600ms), {});
    network.end("read", Bytes());
    network.end("ping", Bytes());
    ASSERT_FALSE(peers.stalled(kPaused));
  }
  // A patience that doubled with each pause would have reached twice 300 ms.
  EXPECT_LT(std::ranges::min(std::span(noticed).last(3)), 200ms);
}

TEST(Peers, SlowPingsAreForgottenWhileNoCallIsMade) {
  constexpr NodeId kSlow = 60;
  HeldCalls network;
  Peers peers(0, network);
  for (NodeId node = 1; node <= kSlow; ++node) peers.call(node, "read", {}, 1h, {}, [](const Reply&) {});
  ASSERT_TRUE(eventually([&] { return peers.stalled(kSlow); }));
  sleep_for(200ms, {});
  network.end("read", Bytes());
  network.end("ping", Bytes());
  sleep_for(15s, {});

  Duration soonest = 1h;
  for (NodeId paused = kSlow + 1; paused < kSlow + 5; ++paused) {
    const auto start = Clock::now();
    peers.call(paused, "read", {}, 1h, {}, [](const Reply&) {});
    ASSERT_TRUE(eventually([&] { return peers.stalled(paused); }));
    soonest = std::min<Duration>(soonest, Clock::now() - start);
  }
  EXPECT_LT(soonest, 500ms);  // Twice the longest patience is 600.
}

TEST(Peers, ADoubtedNodeIsPingedThoughItsCallWasWithdrawn) {
  constexpr NodeId kPaused = 1;
  HeldCalls network;
  Peers peers(0, network);
  std::stop_source withdrawn;
  peers.call(kPaused, "read", {}, 1h, withdrawn.get_token(), [](const Reply&) {});
  peers.health().overdue(kPaused, Work::kRead, 5ms);
  withdrawn.request_stop();
  network.end("read", std::unexpected(Error(Fault::kRetry, "cancelled")));
  EXPECT_TRUE(eventually([&] { return peers.stalled(kPaused); }));
  EXPECT_FALSE(peers.stalled(kPaused, 1h));
  EXPECT_TRUE(eventually([&] { return peers.stalled(kPaused, 100ms); }));
}

}  // namespace
}  // namespace corrow
