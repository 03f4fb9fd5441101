#include "gateway/probation.h"

#include <algorithm>

#include "branch.pb.h"
#include "gateway/attention.h"

namespace corrow {
namespace {

constexpr Duration kFirstTerm = 500ms;
constexpr Duration kLongestTerm = 32 * kFirstTerm;
constexpr size_t kNodesForEachPlace = 12;

}  // namespace

Probation::Probation(Peers& peers, RosterNow roster, Counters& counters)
    : peers_(peers),
      roster_(std::move(roster)),
      begun_(counters["probations"]),
      news_(peers, roster_, "probation", [this](const Bytes& bytes) {
        proto::Probation news;
        check(news.ParseFromString(bytes), "the news of a probation parses");
        return begin(news.node(), news.lag_ns() * 1ns, news.time_ns() * 1ns);
      }) {}

std::optional<NodeId> Probation::in_the_way(size_t nodes) const {
  std::vector<std::pair<Clock::time_point, NodeId>> held;
  for (const auto& [node, term] : terms_) {
    if (holds(node)) held.emplace_back(term.began, node);
  }
  if (held.size() < kMostInTrouble + nodes / kNodesForEachPlace) return std::nullopt;
  return std::ranges::min(held).second;
}

void Probation::accuse(NodeId node, Duration lag) {
  if (holds(node) || holds(peers_.self())) return;
  const auto now = Clock::now();
  // Under overload news is slow, and all gateways would accuse at once. Together they have a turn in each
  // term.
  const bool is_overloaded = peers_.health().excused_silence() > 2 * kFirstTerm;
  const Duration between_turns = kFirstTerm * std::ssize(roster_()->nodes);
  std::unique_lock lock(mutex_);
  if (is_overloaded && now < last_accused_ + between_turns) return;
  last_accused_ = now;
  const Term last = terms_[node];
  const bool is_relapse = now < last.began + last.time + kLongestTerm / 2;
  lock.unlock();
  const Duration time = is_relapse ? std::clamp(4 * last.time, kFirstTerm, kLongestTerm) : kFirstTerm;
  if (!begin(node, lag, time)) return;
  ++begun_;
  proto::Probation news;
  news.set_node(node);
  news.set_lag_ns(lag / 1ns);
  news.set_time_ns(time / 1ns);
  news_.tell_all(news.SerializeAsString());
}

bool Probation::begin(NodeId node, Duration lag, Duration time) {
  const auto roster = roster_();
  std::lock_guard lock(mutex_);
  if (const auto other = in_the_way(roster->nodes.size()); other && !holds(node)) {
    if (Clock::now() - terms_[*other].began < 2 * kFirstTerm) return false;
    peers_.health().put_on_probation(*other, {}, {});
  }
  terms_[node] = {Clock::now(), time};
  peers_.health().put_on_probation(node, lag, time);
  return true;
}

}  // namespace corrow
