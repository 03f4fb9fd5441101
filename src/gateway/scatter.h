#pragma once

#include <condition_variable>
#include <set>
#include <unordered_map>

#include "cluster/objects.h"
#include "cluster/peers.h"
#include "gateway/ledger.h"
#include "gateway/pace.h"

namespace corrow {

// Runs one search across the cluster: one call to each node carries all its slices, and what comes back
// unfinished goes out again. It asks only for as many rows as it may hold, and only while advance() is being
// called, so a slow reader occupies no worker. For one thread.
class Scatter {
 public:
  Scatter(Query query, std::shared_ptr<const Timeline> timeline, Schema schema,
          const std::vector<Slice>& slices, Peers& peers, Pace& pace, ObjectReader& reader);
  ~Scatter();

  // Sends what fits a window of `window_bytes`, and takes replies, until the ledger has rows or is complete,
  // or `until` has passed. Throws kRetry, naming the runs, if no node can do some slice; and once `gone` says
  // so.
  void advance(size_t window_bytes, Clock::time_point until, const std::function<bool()>& gone);

  Ledger& ledger() { return ledger_; }

 private:
  struct Call {
    NodeId node = 0;
    std::vector<Cursor> parts;
    uint64_t rows = 0;
    size_t expected_bytes = 0;
    Clock::time_point sent;
    bool hedged = false;
    std::stop_source cancel;
  };
  struct Answer {
    uint64_t call = 0;
    std::expected<SliceReply, Error> reply;
    Clock::time_point arrived = Clock::now();
  };
  struct Inbox {
    std::mutex mutex;
    std::condition_variable arrived;
    std::vector<Answer> replies;
    Schema schema;
  };
  struct Worker {
    uint64_t rows = 0;  // Of this search, in calls to it now.
    double weight = 1;
    bool stalled = false;
    bool timed = false;  // Its first reply is in `latencies_`.
  };

  void dispatch(size_t window_bytes);
  std::optional<NodeId> choose(Cursor from, bool whole);
  void send(uint64_t id, size_t least_bytes);
  void receive(Clock::time_point until);
  void accept(uint64_t id, SliceReply reply);
  void give_up(uint64_t id, const Error& error);
  void withdraw(uint64_t id);
  void hedge();

  const Query query_;
  const std::shared_ptr<const Timeline> timeline_;
  Peers& peers_;
  Pace& pace_;
  const Clock::time_point started_ = Clock::now();

  Ledger ledger_;
  std::unordered_map<size_t, std::vector<NodeId>> holders_;  // By segment.
  std::unordered_map<NodeId, Worker> workers_;
  Pace::Latencies latencies_;
  std::set<Cursor> waiting_;  // Parts that want a call.
  std::map<uint64_t, Call> calls_;
  uint64_t next_call_ = 0;
  bool long_running_ = false;  // Some node has needed more than one call.
  size_t expected_bytes_ = 0;  // From all calls.
  Clock::time_point next_review_;
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
};

}  // namespace corrow
