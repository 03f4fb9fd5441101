#include "gateway/broadcast.h"

#include <algorithm>

#include "branch.pb.h"
#include "gateway/grid.h"

namespace corrow {
namespace {

constexpr Duration kNewsLasts = 16s;

}  // namespace

Broadcast::Broadcast(Peers& peers, RosterNow roster, std::string method, Hear hear)
    : peers_(peers), roster_(std::move(roster)), method_(std::move(method)) {
  peers.serve(method_, [this, hear = std::move(hear)](const Bytes& request, const std::stop_token&) {
    proto::Broadcast message;
    check(message.ParseFromString(request), "a broadcast parses");
    if (hear(message.news()) && message.is_for_branch()) tell(message.news(), /*tells_heads=*/false);
    return Bytes();
  });
}

void Broadcast::tell(const Bytes& news, bool tells_heads) const {
  const auto roster = roster_();
  const Grid grid(peers_.self(), roster->nodes.size());
  auto is_in_branch = [&](NodeId other) { return grid.branch_of(other) == grid.branch_of(peers_.self()); };
  auto lags = [this](NodeId other) { return peers_.health().standing(other, Work::kSearch).lag > 0s; };
  std::vector<NodeId> others = roster->others_up(peers_.self());
  std::erase_if(others, [&](NodeId other) { return !is_in_branch(other) && (!tells_heads || lags(other)); });
  std::ranges::sort(others);
  proto::Broadcast message;
  message.set_news(news);
  for (const NodeId other : grid.neighbours(others)) {
    message.set_is_for_branch(!is_in_branch(other));
    peers_.unjudged().call(other, method_, message.SerializeAsString(), kNewsLasts, {}, [](const Reply&) {});
  }
}

}  // namespace corrow
