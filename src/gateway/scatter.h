#pragma once

#include <condition_variable>
#include <map>
#include <set>
#include <unordered_map>

#include "base/counters.h"
#include "gateway/attention.h"
#include "gateway/ledger.h"
#include "membership/peers.h"
#include "volumes/objects.h"

namespace corrow {

// Runs one search across the cluster: one call to each node carries all its slices, and what comes back
// unfinished goes out again. It asks only for as many rows as it may hold, and only while advance() is being
// called, so a slow reader occupies no worker. For one thread.
class Scatter {
 public:
  // Told of each busy node's number of calls in hand.
  using OnBacklog = std::function<void(NodeId, size_t)>;

  Scatter(Query query, std::shared_ptr<const Timeline> timeline, Schema schema, Ledger ledger, Peers& peers,
          ObjectReader& reader, Counter& hedged, OnBacklog on_backlog = {});
  ~Scatter();

  // Sends what fits a window of `window_bytes`, and takes replies, until the ledger has rows or is complete,
  // or `until` has passed. Throws kRetry, naming the runs, if no node in reach can do some slice; and once
  // `gone` says so.
  void advance(size_t window_bytes, Clock::time_point until, const std::function<bool()>& gone);

  Ledger& ledger() { return ledger_; }
  // Whether no node has lately worked on the search, or kept it waiting for other work.
  bool is_stalled() const;

 private:
  using Part = Ledger::Part;
  struct Call {
    NodeId node = 0;
    std::vector<Part> parts;
    uint64_t rows = 0;
    size_t expected_bytes = 0;
    float most_slowness = kAnySlowness;
    Clock::time_point sent;
    Attention known;        // By the node's last word on it.
    Attention last_worked;  // Its last word that showed more work.
    bool asking = false;    // For a newer word.
    bool told = false;      // That has come since the last review.
    bool hedged = false;
    std::stop_source cancel;

    Attention at_least(Clock::time_point now) const {
      return {.took = now - sent, .work = known.work, .disk = known.disk};
    }
    // Asking only as a call's age doubles keeps a long queue from being asked about without end.
    bool word_is_old(Clock::time_point now) const { return now - sent >= 2 * known.took; }
    Duration idle() const { return known.took - last_worked.took; }
  };
  struct Answer {
    uint32_t call = 0;
    std::expected<SliceReply, Error> reply;
    Clock::time_point arrived = Clock::now();
  };
  struct Inbox {
    std::mutex mutex;
    std::condition_variable arrived;
    std::vector<Answer> replies;
    size_t enough = 1;                                    // Replies to wake the search for.
    bool urgent = false;                                  // One of them is reason enough.
    std::vector<std::pair<uint32_t, Attention>> efforts;  // By call.
    Schema schema;

    bool is_due() const { return urgent || replies.size() >= enough; }
  };
  struct Worker {
    uint64_t rows = 0;  // Of this search, in calls to it now.
    bool called = false;
    bool stalled = false;
    bool lagging = false;         // In searches, by this node's record of its health.
    bool suspect = false;         // It gave poor attention, and there were too few others to compare it with.
    bool warming = false;         // It has declined slices.
    std::optional<double> share;  // Of a core, in its last reply.
    Duration work{};              // In all its replies.
    bool out_of_time = false;     // In one of them.
    std::optional<float> slowness;  // Of its disk, by its last word.
    // The calls to it that dispatch() is putting together: of what it must do, and of what it may hand back.
    std::array<std::optional<uint32_t>, 2> forming;

    bool slow() const { return lagging || suspect; }
  };
  struct Choice {
    NodeId node = 0;
    float most_slowness = kAnySlowness;
  };

  void dispatch(size_t window_bytes);
  std::optional<Choice> choose(Part part, bool by_rank);
  float slowest_relief(Part part);
  Worker& worker(NodeId node);
  void look_up_health(NodeId node, Worker& worker) const;
  void send(uint32_t id, size_t least_bytes);
  size_t replies_to_await();
  void receive(Clock::time_point until);
  void accept(uint32_t id, SliceReply reply);
  void give_up(uint32_t id, const Error& error);
  Call end_call(uint32_t id);
  bool wants_call(Part part) const;
  void withdraw(uint32_t id);
  void requeue(const Call& call);
  void wait_again(Part part) { waiting_.emplace(part->slice.from, part); }
  [[noreturn]] static void refuse(const std::set<uint32_t>& runs, std::string_view why);
  uint32_t run_of(Part part) const;
  void judge(NodeId node, Attention attention);
  void pass_on_backlog(NodeId node, const Attention& attention) const;
  void review();
  Norm norm_among(std::vector<double> shares, size_t nodes) const;
  Norm norm_of_replies() const;
  Norm norm_at(Clock::time_point now) const;
  void ask_effort(uint32_t id);
  void hedge(Call& call);
  void blame(NodeId node, Duration took, const Norm& norm);
  void refuse_if_cut_off() const;

  const Query query_;
  const std::shared_ptr<const Timeline> timeline_;
  Peers& peers_;
  Counter& hedged_;
  const OnBacklog on_backlog_;
  const Clock::time_point started_ = Clock::now();
  const uint64_t first_id_ = random_id();  // Nodes know a call by this plus its number.

  Ledger ledger_;
  std::vector<Holders> holders_;  // By the parts' origin.
  std::unordered_map<NodeId, Worker> workers_;
  // The parts that want a call: those that have had one, and after them all from `unsent_` on.
  std::map<Cursor, Part> waiting_;
  Part unsent_ = ledger_.begin();
  std::map<uint32_t, Call> calls_;
  uint32_t next_call_ = 0;
  uint32_t first_round_ = 0;   // Its number of calls.
  size_t expected_bytes_ = 0;  // From all calls.
  bool has_hedged_ = false;
  Clock::time_point last_work_ = started_;
  Duration patience_ = kWorthAMove;  // For its largest segment.
  Clock::time_point next_review_ = started_ + kWorthAMove;
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
};

}  // namespace corrow
