#include "membership/hold.h"

#include "hold.pb.h"
#include "membership/node_state.h"

namespace corrow::cluster {
namespace {

constexpr const char* kHoldKey = "held/node";

Nanos now_since_1970() { return std::chrono::system_clock::now().time_since_epoch() / 1ns; }

}  // namespace

std::optional<HeldNode> held_node(const CatalogView& view) {
  const auto hold = view.get<Hold>(kHoldKey);
  if (!hold || now_since_1970() >= hold->until()) return std::nullopt;
  return HeldNode{hold->node(), hold->until(), hold->length() * 1ns};
}

void hold_node(Transaction& transaction, NodeId node, Duration length) {
  const auto other = held_node(transaction.unguarded());
  if (other && other->node != node && !state_of(transaction, other->node).up) {
    fail(Fault::kConflict,
         "node {0} is held and still down, and only one may be; wait for it, or run `corrow hold {0} --undo`",
         other->node);
  }
  Hold hold;
  hold.set_node(node);
  hold.set_length(length / 1ns);
  hold.set_until(now_since_1970() + hold.length());
  transaction.put(kHoldKey, std::move(hold));
}

void release_node(Transaction& transaction, NodeId node) {
  if (const auto hold = transaction.get<Hold>(kHoldKey); hold && hold->node() == node)
    transaction.erase(kHoldKey);
}

void end_hold_unless_of(Transaction& transaction, NodeId failed) {
  if (const auto hold = transaction.get<Hold>(kHoldKey); hold && hold->node() != failed)
    transaction.erase(kHoldKey);
}

}  // namespace corrow::cluster
