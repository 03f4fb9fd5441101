#include "cluster/power_cut.h"

#include <bit>

#include "cluster/address_check.h"
#include "cluster/liveness.h"
#include "membership/calls.h"

namespace corrow::cluster {
namespace {

constexpr size_t kAskedFirst = 8;
constexpr Duration kLongestPatience = 1s;

// Calls the nodes, and returns whether `needed` of their replies count.
bool enough_reply(Context context, std::span<const NodeId> nodes, std::string_view method, Duration patience,
                  size_t needed, const std::function<bool(NodeId, const Bytes&)>& counts) {
  Calls calls(context.peers.unjudged());
  for (const NodeId node : nodes) calls.start(node, node, method, {}, patience);
  for (size_t ended = 0; ended < nodes.size();) {
    for (const Calls::Answer& answer : calls.wait(patience)) {
      ++ended;
      if (answer.reply && counts(answer.tag, *answer.reply) && --needed == 0) return true;
    }
  }
  return false;
}

}  // namespace

void notice_power_cut(Context context) {
  const Duration patience = std::min(context.options.down_after / 2, kLongestPatience);
  const Kv::Revision before = context.catalog.view().revision();
  const auto roster = context.map.roster();
  const std::vector<NodeId> up = roster->others_up(context.self);
  const auto has_survivor = [&](size_t asked) {
    return enough_reply(context, std::span(up).first(std::min(asked, up.size())), kIncarnationMethod,
                        patience, 1, [&](NodeId node, const Bytes& reply) {
                          return reply == std::to_string((*roster)[node].incarnation);
                        });
  };
  if (up.empty() || has_survivor(kAskedFirst)) return;

  // All nodes may be here at once, and must not all call all. Ever larger groups take turns.
  const size_t rank = std::ranges::count_if(up, [&](NodeId node) { return node < context.self; });
  const auto turn = Clock::now() + std::bit_width(rank) * patience / 2;
  for (Kv::Revision seen = before; Clock::now() < turn && context.catalog.wait_past(seen, turn);) {
    const CatalogView view = context.catalog.view();
    seen = view.revision();
    const auto is_as_before = [&](NodeId node) {
      const Record* record = view.find(alive_key(node));
      return record && record->changed() <= before;
    };
    if (std::ranges::none_of(up, is_as_before)) return;
  }
  if (has_survivor(up.size())) return;

  // The catalog works, so most voters run. If they seem silent too, the fault is this node's.
  const std::vector<NodeId> voters = voters_of(context);
  if (!enough_reply(context, voters, Peers::kPingMethod, patience, majority_of(voters.size()),
                    [](NodeId, const Bytes&) { return true; }))
    return;
  const auto process_of = [&](NodeId node) { return Process{node, (*roster)[node].incarnation}; };
  mark_down(context.catalog, std::vector(std::from_range, up | std::views::transform(process_of)), before);
}

}  // namespace corrow::cluster
