#include "etcd/change_plan.h"

#include <ranges>

namespace corrow::etcd {
namespace {

using State = SeatHealth::State;
using Kind = MemberChange::Kind;

bool is_dead(const SeatHealth& health, Duration catch_up_time) {
  return health.ailing_for > (health.state == State::kStarting ? catch_up_time : kDeadAfter);
}

std::optional<MemberChange> advance_learner(const SeatHealth& learner, Duration catch_up_time) {
  // A vacant learner is never started again under the same id: a promotion of it may still be on its way.
  if (learner.state == State::kVacant || is_dead(learner, catch_up_time))
    return MemberChange{Kind::kRemove, learner.seat.node()};
  if (learner.state == State::kFollowing || learner.state == State::kStarting)
    return MemberChange{Kind::kPromote, learner.seat.node()};
  return std::nullopt;
}

}  // namespace

std::optional<MemberChange> next_change(const std::vector<SeatHealth>& seats,
                                        const std::vector<NodeId>& spares, size_t wanted,
                                        Duration catch_up_time, std::optional<NodeId> spreader) {
  auto voters = seats | std::views::filter([](const SeatHealth& s) { return !s.seat.learner(); }) |
                std::ranges::to<std::vector>();
  const size_t following = std::ranges::count(voters, State::kFollowing, &SeatHealth::state);
  // Otherwise the leader's quorum rests on a member that looks dead from here, and must not be removed.
  if (following < quorum(voters.size())) return std::nullopt;

  const size_t full_strength = fewest_voters(wanted);
  auto vacant = std::ranges::find(voters, State::kVacant, &SeatHealth::state);
  auto dead = std::ranges::find_if(voters, [&](const SeatHealth& s) {
    return is_dead(s, catch_up_time) && (s.state != State::kVacant || wanted < kMostSeats);
  });
  if (dead != voters.end() && voters.size() > full_strength)
    return MemberChange{Kind::kRemove, dead->seat.node()};
  auto learner = std::ranges::find_if(seats, [](const SeatHealth& s) { return s.seat.learner(); });
  if (learner != seats.end()) return advance_learner(*learner, catch_up_time);

  auto leaving =
      following == voters.size() ? std::ranges::find_if(voters, &SeatHealth::leaving) : voters.end();
  if (leaving != voters.end() && voters.size() > full_strength)
    return MemberChange{Kind::kRemove, leaving->seat.node()};

  const bool needs_replacing = vacant != voters.end() || dead != voters.end() || leaving != voters.end();
  if (!spares.empty() && (voters.size() < wanted || (needs_replacing && voters.size() <= full_strength))) {
    // A new member's start waits 10 s for each member that hangs, so those go first.
    auto silent = std::ranges::find(voters, State::kSilent, &SeatHealth::state);
    if (silent != voters.end() && voters.size() > full_strength)
      return MemberChange{Kind::kRemove, silent->seat.node()};
    return MemberChange{Kind::kAdmit, spares.front()};
  }
  if (following == voters.size()) {
    const auto [least, most] = std::ranges::minmax(voters, {}, &SeatHealth::crowding);
    if (voters.size() > wanted && least.crowding < most.crowding)
      return MemberChange{Kind::kRemove, most.seat.node()};
    if (spreader) return MemberChange{Kind::kAdmit, *spreader};
  }
  if (voters.size() < full_strength) return std::nullopt;
  if (vacant != voters.end()) return MemberChange{Kind::kRemove, vacant->seat.node()};
  // A member that is stuck on a node that works is replaced by a new one on that node.
  if (dead != voters.end() && dead->state != State::kSilent)
    return MemberChange{Kind::kRemove, dead->seat.node()};
  return std::nullopt;
}

}  // namespace corrow::etcd
