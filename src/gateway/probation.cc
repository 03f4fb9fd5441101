#include "gateway/probation.h"

#include <algorithm>

#include "branch.pb.h"
#include "gateway/attention.h"
#include "gateway/grid.h"

namespace corrow {
namespace {

constexpr std::string_view kProbationMethod = "probation";
constexpr Duration kFirstTerm = 500ms;
constexpr Duration kLongestTerm = 32 * kFirstTerm;
constexpr size_t kNodesForEachPlace = 12;

}  // namespace

Probation::Probation(Peers& peers, RosterNow roster, Counters& counters)
    : peers_(peers), roster_(std::move(roster)), begun_(counters["probations"]) {
  peers.serve(std::string(kProbationMethod), [this](const Bytes& request, const std::stop_token&) {
    proto::Probation news;
    check(news.ParseFromString(request), "the news of a probation parses");
    begin(news.node(), news.lag_ns() * 1ns, news.time_ns() * 1ns, /*tells_heads=*/false,
          news.is_for_branch());
    return Bytes();
  });
}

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
  begin(node, lag, is_relapse ? std::clamp(4 * last.time, kFirstTerm, kLongestTerm) : kFirstTerm,
        /*tells_heads=*/true, /*tells_branch=*/true);
}

void Probation::begin(NodeId node, Duration lag, Duration time, bool tells_heads, bool tells_branch) {
  const auto roster = roster_();
  std::unique_lock lock(mutex_);
  if (const auto other = in_the_way(roster->nodes.size()); other && !holds(node)) {
    if (Clock::now() - terms_[*other].began < 2 * kFirstTerm) return;
    peers_.health().put_on_probation(*other, {}, {});
  }
  begun_ += tells_heads;
  terms_[node] = {Clock::now(), time};
  peers_.health().put_on_probation(node, lag, time);
  lock.unlock();
  if (!tells_branch) return;

  proto::Probation news;
  news.set_node(node);
  news.set_lag_ns(lag / 1ns);
  news.set_time_ns(time / 1ns);
  const Grid grid(peers_.self(), roster->nodes.size());
  auto is_in_branch = [&](NodeId other) { return grid.branch_of(other) == grid.branch_of(peers_.self()); };
  std::vector<NodeId> others = roster->others_up(peers_.self());
  std::erase_if(others, [&](NodeId other) { return !is_in_branch(other) && (!tells_heads || holds(other)); });
  std::ranges::sort(others);
  for (const NodeId other : grid.neighbours(others)) {
    news.set_is_for_branch(!is_in_branch(other));
    peers_.unjudged().call(other, kProbationMethod, news.SerializeAsString(), kLongestTerm, {},
                           [](const Reply&) {});
  }
}

}  // namespace corrow
