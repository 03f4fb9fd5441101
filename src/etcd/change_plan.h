#pragma once

#include <optional>
#include <set>

#include "etcd/spread.h"

namespace corrow::etcd {

// A voter that has not followed the leader for this long gives up its seat.
constexpr Duration kDeadAfter = 5s;

// What the leader's node knows about one seat.
struct SeatHealth {
  enum class State {
    kFollowing,   // Its member runs and knows the leader.
    kVacant,      // Its node answers but runs no member: it has restarted, so its disk is not trusted.
    kStarting,    // Its member runs but has never answered, which it does only some time after it takes part.
    kStruggling,  // Its member runs but knows no leader.
    kSilent,      // Its node does not answer.
  };
  Seat seat;
  State state = State::kFollowing;
  Duration ailing_for{};  // Since it was last following.
  bool leaving = false;   // Its node is draining.
  Crowding crowding;
};

struct MemberChange {
  enum class Kind { kAdmit, kPromote, kRemove };
  Kind kind;
  NodeId node;
  bool operator==(const MemberChange&) const = default;
};

// The next single step towards `wanted` working voters, if there is one. `spares` are nodes that answer and
// have no seat, the best first. A member that is starting gets `catch_up_time` to follow.
// etcd refuses a promotion until the learner has caught up.
//
// Every quorum keeps more members than the failures tolerated, so a commit always survives them. Where two
// are tolerated, a dead voter is dropped only while five remain, and a fifth only to be replaced at once.
// A voter that is leaving goes the same way, but only while all voters follow. So does the most crowded one,
// once a `spreader` has joined: a spare with which the seats are better spread.
// Of kMostSeats, the vacant are renewed one by one however long that takes, since a cold start can use their
// logs.
std::optional<MemberChange> next_change(const std::vector<SeatHealth>& seats,
                                        const std::vector<NodeId>& spares, size_t wanted,
                                        Duration catch_up_time, std::optional<NodeId> spreader = {});

}  // namespace corrow::etcd
