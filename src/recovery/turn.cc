#include "recovery/turn.h"

#include <algorithm>

#include "catalog/restore.h"

namespace corrow::dataset {
namespace {

using Restore = proto::Lineage::Restore;

// nullopt if all have passed.
std::optional<NodeId> first_willing(const Restore& restore, std::span<const NodeId> up) {
  const auto node =
      std::ranges::find_if(up, [&](NodeId each) { return !std::ranges::contains(restore.passed(), each); });
  return node == up.end() ? std::nullopt : std::optional(*node);
}

bool falls_to(NodeId self, const Restore& restore, std::span<const NodeId> up) {
  return !up.empty() && self == first_willing(restore, up).value_or(up.front());
}

void end_turn(Restore& restore, std::span<const NodeId> up) {
  restore.add_passed(restore.recoverer_node());
  if (!first_willing(restore, up)) restore.clear_passed();
  restore.clear_recoverer();
  restore.clear_recoverer_node();
}

}  // namespace

bool Turn::take() const {
  const NodeId self = context_.options.self;
  const std::vector<NodeId> up = salvage_.nodes_up();
  if (!falls_to(self, last_restore(context_.catalog.view())->restore(), up)) return false;
  bool taken = false;
  context_.catalog.transact([&](Transaction& transaction) {
    proto::Lineage lineage = get_recovery(transaction);
    Restore& restore = *lineage.mutable_restore();
    taken = falls_to(self, restore, up);
    if (!taken || restore.recoverer() == process_) return;
    // That node is down, or is this one and has restarted.
    if (restore.recoverer() != 0 && restore.has_recoverer_node() && restore.recoverer_node() <= self)
      end_turn(restore, up);
    taken = falls_to(self, restore, up);
    if (taken) {
      restore.set_recoverer(process_);
      restore.set_recoverer_node(self);
    }
    put_recovery(transaction, std::move(lineage));
  });
  return taken;
}

void Turn::pass() const {
  const std::vector<NodeId> up = salvage_.nodes_up();
  context_.catalog.transact([&](Transaction& transaction) {
    proto::Lineage lineage = get_recovery(transaction);
    if (lineage.restore().recoverer() != process_) return;
    end_turn(*lineage.mutable_restore(), up);
    put_recovery(transaction, std::move(lineage));
  });
}

void Turn::check(Transaction& transaction) const {
  if (get_recovery(transaction).restore().recoverer() != process_)
    fail(Fault::kRetry, "another node has taken the recovery over");
}

void Turn::take_late() const {
  context_.catalog.transact([&](Transaction& transaction) {
    require_recovered(transaction);
    edit_restore(transaction, [&](Restore& restore) {
      const bool is_news = restore.recoverer() != process_;
      restore.set_recoverer(process_);
      return is_news;
    });
  });
}

void Turn::check_late(Transaction& transaction) const {
  require_recovered(transaction);
  if (last_restore(transaction.unguarded())->restore().recoverer() != process_)
    fail(Fault::kRetry, "another node is reading the disks that have turned up");
}

}  // namespace corrow::dataset
