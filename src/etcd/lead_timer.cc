#include "etcd/lead_timer.h"

#include <algorithm>

namespace corrow::etcd {
namespace {

constexpr int kTimers = 2;  // One of them may have failed.
constexpr int kTimesSlower = 4;
constexpr int kLateAnswers = 3;  // Before as many that are not.
constexpr Duration kShortestGrace = 500ms;
constexpr Duration kLongestGrace = 60s;

}  // namespace

Duration LeadTimer::time_answer(NodeId node) {
  const auto start = Clock::now();
  Context context(client_.election_timeout());
  api::StatusResponse status;
  std::ignore = client_.link(node).maintenance.Status(&context, {}, &status);
  return Clock::now() - start;
}

bool LeadTimer::finds_slow(NodeId self, NodeId leader, std::vector<NodeId> voters) {
  if (std::exchange(leader_, leader) != leader) {
    const bool was_lasting = Clock::now() - std::exchange(leading_since_, Clock::now()) > 2 * kLongestGrace;
    grace_ = was_lasting ? kShortestGrace : std::clamp(4 * grace_, kShortestGrace, kLongestGrace);
    late_ = early_ = 0;
  }
  std::erase(voters, leader);
  std::ranges::sort(voters, {}, [&](NodeId node) { return std::pair(node < leader, node); });
  const bool is_timer = std::ranges::contains(voters | std::views::take(kTimers), self);
  std::erase(voters, self);
  if (!is_timer || voters.empty() || Clock::now() < leading_since_ + grace_) return false;

  const Duration harmless = client_.election_timeout() / 20;
  const Duration took = time_answer(leader);
  // One that is cut off is left to an election. A request for its lead would land on its return, and cost the
  // writes that are under way.
  const bool is_cut_off = took >= client_.election_timeout();
  // Another voter is as far away, so a slow link or core of this node's own shows in both.
  if (!is_cut_off && took > harmless &&
      took > kTimesSlower * time_answer(voters[comparisons_++ % voters.size()])) {
    ++late_;
  } else if (late_ > 0) {
    ++early_;
  }
  const bool is_slow = late_ == kLateAnswers;
  if (is_slow || is_cut_off || early_ == kLateAnswers) late_ = early_ = 0;
  return is_slow;
}

}  // namespace corrow::etcd
