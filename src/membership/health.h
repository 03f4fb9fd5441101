#pragma once

#include <array>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/fading.h"
#include "base/json.h"
#include "base/types.h"

namespace corrow {

// What nodes ask of each other. Each is judged apart: a node whose disk syncs slowly may still search
// quickly, and bulk reads queue behind one another.
enum class Work { kRead, kBulkRead, kWrite, kSearch };

// How well a node does one kind of work. Less is better, and the default is a sound node.
struct Standing {
  bool silent = false;   // It has not answered since a call or a ping went unanswered.
  bool failing = false;  // It answers, but let this work fail.
  Duration lag{};        // How long a call that was late has taken.
  auto operator<=>(const Standing&) const = default;
};

// All that this node believes of how its peers are doing. It is only a hint: prefer the better nodes, but use
// any when there is no other. Safe to use from many threads.
//
// A node that was late or failed is held to that for four times what it cost the caller, and four times as
// long again at each relapse. Then it is tried anew. So a hiccup is soon forgotten, and a lasting fault costs
// little.
class Health {
 public:
  // A caller for whom going round a node is costly may have silence count only after `least_silence`.
  Standing standing(NodeId node, Work work, Duration least_silence = {}) const;
  // Load, here or there, may now keep a sound node silent for this long. That fades within seconds. Late
  // pings can't tell it, since faults make them too.
  void excuse_silence(Duration time);
  Duration excused_silence() const;
  // What is held against any peer, for sum_up_health().
  Json report() const;

  // The median of the latest calls of about this size, to any node. It follows a cluster that is busy
  // throughout, but not two slow nodes.
  Duration usual(Work work, size_t bytes = 0) const;
  void learn(Work work, Duration took, size_t bytes = 0);
  // When a call is late, if its like take `usual`.
  static Duration late_after(Work work, Duration usual);

  // A late answer gives the node a lag, and one on time clears its record.
  void answered(NodeId node, Work work, Duration took, Duration usual);
  // A call is late and still unanswered. The node is pinged too, since the call may be withdrawn.
  void overdue(NodeId node, Work work, Duration waited);
  void failed(NodeId node, Work work, Duration waited);
  // Some gateway has found the node to be far slower than its fellows. It has this `lag` in searches and in
  // small reads, for so long. Nothing else gives a lag in searches.
  void put_on_probation(NodeId node, Duration lag, Duration time);

  // For Peers, which reports every call and sends the pings.
  void call_started(NodeId node);
  void call_ended(NodeId node, Duration took, bool answered, bool cancelled);
  void ping_ended(NodeId node, bool answered);
  // Waits a little, or longer while there is nothing to watch. Returns the nodes to ping now.
  std::vector<NodeId> next_pings(const std::stop_token& stop);

 private:
  static constexpr size_t kKindsOfWork = 4;

  // Whether a node answers at all.
  struct Contact {
    int calls = 0;                            // Under way, pings aside.
    Clock::time_point quiet_since;            // Its last answer, or the start of the first call since then.
    Clock::time_point next_ping;              // No sooner.
    std::optional<Clock::time_point> pinged;  // Set while a ping is under way.
    bool silent = false;
    bool doubted = false;
    bool missed_ping = false;  // The last one timed out.
  };
  // What is held against a node in one kind of work, since its last answer on time.
  struct Lapse {
    bool failing = false;
    Duration lag{};
    Clock::time_point noted;
    Duration held_for{};

    Clock::time_point until() const { return noted + held_for; }
  };
  struct Times {
    std::array<Duration, 31> latest{};
    size_t count = 0;
  };

  Lapse& note_lapse(NodeId node, Work work, Duration waited);
  Duration excused_at(Clock::time_point now) const;
  void learn_round_trip(Clock::time_point pinged, Clock::time_point now);
  Duration ping_patience() const;
  std::vector<NodeId> review();

  mutable std::mutex mutex_;
  std::condition_variable_any wake_;
  bool asleep_ = false;
  std::unordered_map<NodeId, Contact> contacts_;  // Those with a call under way, and the silent.
  Duration round_trip_ = 1ms;                     // Of pings, smoothed.
  Duration usual_call_ = 4ms;                     // Three in four, of any kind, are answered sooner.
  Clock::time_point last_late_answer_;            // To a ping.
  Fading excused_{2s};
  std::array<std::unordered_map<NodeId, Lapse>, kKindsOfWork> lapses_;
  std::array<std::array<Times, 8>, kKindsOfWork> times_;  // By work, and by size.
};

// The key "health" of the status in docs/protocol.md, from all nodes' reports end to end.
Json sum_up_health(const Json& reports, std::span<const NodeId> nodes_to_show);

}  // namespace corrow
