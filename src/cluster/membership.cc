#include "cluster/membership.h"

#include "base/threads.h"
#include "catalog/restore.h"

namespace corrow::cluster {
namespace {

// Up to here each node has the configured lifetime. Beyond, the cluster's heartbeats a second stay the same.
constexpr int64_t kNodesAtFullRate = 250;
constexpr size_t kVolumesAtOnce = 256;
constexpr Duration kProbePause = 3s;

}  // namespace

Membership::Membership(Context context, Kv& kv) : context_(context), kv_(kv) {
  enrol();
  fence_volumes();
}

void Membership::enrol() {
  const NodeAddress& self = context_.options.self;
  const bool holds_data = !context_.store.volumes().empty();
  context_.catalog.transact([&](Transaction& transaction) {
    const auto before = transaction.get<Member>(member_key(self.id));
    // After a restore it may have joined since the backup. Its files then wait for the review.
    if (!before && holds_data && !disk_awaits_review(transaction.unguarded(), self.id)) {
      // A catalog made anew would have all of it swept.
      fail(Fault::kInput,
           "{} holds data, but the catalog has never heard of node {}; restore the catalog, or empty the "
           "directory to give the data up",
           context_.options.directory, self.id);
    }
    if (before && before->incarnation() == incarnation_) return;
    Member member;
    member.set_host(self.host);
    member.set_rack(self.rack);
    member.set_client_port(self.client_port);
    member.set_peer_port(self.peer_port);
    member.set_etcd_client_port(self.etcd_client_port);
    member.set_etcd_peer_port(self.etcd_peer_port);
    member.set_incarnation(incarnation_);
    member.set_unwritable(!context_.store.writable());
    member.set_draining(before && before->draining() && !before->removed());
    transaction.put(member_key(self.id), std::move(member));
  });
}

// Also gives up the slots that an earlier incarnation was inheriting, so that its last word can't land late.
void Membership::fence_volumes() {
  const auto fence = [self = context_.self](Volume& volume) {
    const auto inherited = slot_inherited_by(volume, self);
    if (inherited) volume.mutable_slots(*inherited)->clear_heir();
    const bool was_open = !volume.sealed();
    volume.set_sealed(true);
    return inherited || was_open;
  };
  for (const auto& some : context_.map.holdings() | std::views::chunk(kVolumesAtOnce) |
                              std::ranges::to<std::vector<std::vector<uint64_t>>>()) {
    context_.catalog.transact([&](Transaction& transaction) {
      for (const uint64_t id : some) edit_volume(transaction, id, fence);
    });
  }
}

void Membership::come_up() {
  beat();
  context_.catalog.sync();
  heartbeat_ = run_periodically("heartbeat", context_.options.down_after / 8, [this](const std::stop_token&) {
    context_.options.note_draining((*context_.map.roster())[context_.self].draining);
    beat();
    report_disk();
  });
}

Duration Membership::lifetime() {
  const auto nodes = static_cast<int64_t>(context_.map.roster()->nodes.size());
  return context_.options.down_after * std::max(nodes, kNodesAtFullRate) / kNodesAtFullRate;
}

// A beat that fails is tried again at the next tick.
void Membership::beat() {
  const auto now = Clock::now();
  if (now < next_beat_) return;
  Heartbeat heartbeat;
  heartbeat.set_incarnation(incarnation_);
  kv_.keep_alive(alive_key(context_.self), heartbeat.SerializeAsString(), lifetime());
  next_beat_ = now + lifetime() / 4;
}

void Membership::report_disk() {
  if (context_.store.writable()) {
    next_probe_ = Clock::now() + kProbePause;
  } else if (Clock::now() > next_probe_) {
    context_.store.probe();
    next_probe_ = Clock::now() + kProbePause;
  }
  context_.counters["disk_free_bytes"] = static_cast<int64_t>(context_.store.free_bytes());
  const bool unwritable = !context_.store.writable();
  if ((*context_.map.roster())[context_.self].unwritable == unwritable) return;
  context_.catalog.transact([&](Transaction& transaction) {
    const auto stored = transaction.get<Member>(member_key(context_.self));
    if (!stored || stored->incarnation() != incarnation_ || stored->unwritable() == unwritable) return;
    Member member = *stored;
    member.set_unwritable(unwritable);
    transaction.put(member_key(context_.self), std::move(member));
  });
}

}  // namespace corrow::cluster
