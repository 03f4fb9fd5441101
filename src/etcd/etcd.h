#pragma once

#include <memory>
#include <set>

#include "base/api.h"
#include "base/directory.h"
#include "base/transport.h"
#include "catalog/kv.h"
#include "etcd/options.h"
#include "relay/guide.h"
#include "relay/store.h"

namespace corrow {

// One node's part in running etcd: a client of it, and, on the nodes that vote, the supervisor of a member.
// Close `transport` before destroying it.
class Etcd : public relay::Guide {
 public:
  // Returns at once; kv() throws kRetry until there is a quorum.
  Etcd(EtcdOptions options, Transport& transport, const Directory& directory);
  ~Etcd() override;

  relay::Store& kv();
  // Of kv(). Throws kRetry.
  Kv::Lineage lineage();

  // The voters' nodes are the relays.
  std::vector<NodeId> relays() override;
  void doubt() override;
  relay::History history() override;
  void outdate(std::string_view why) override;
  // For a node whose transport is about to close, so that its last calls need not time out.
  void forget_relays();

  // True from when this node has its vote (back), or the catalog has no need of it. Until then, stopping
  // other nodes risks the quorum, so the node should not call itself ready.
  bool settled() const;
  bool runs_member() const;
  // As last known. It asks no one.
  std::vector<NodeId> voters() const;
  // A node that is leaving passes its seat on, and takes one only if the catalog is short of voters.
  void set_leaving(bool leaving);
  // Their members are stopped, and lose their seats as those of dead nodes do.
  void set_retired(std::set<NodeId> nodes);
  // Call it once a key has been revoked. Those who may connect to this node's member do so again.
  void end_connections();
  // The member of a node that is down, and does not answer, loses the lead.
  void set_down(NodeId node, bool down);
  // Seats move to the larger machines. 0 if the node has not said.
  void set_cores(NodeId node, unsigned cores);

  // Adds the operators' actions. They work without a quorum where that makes sense.
  void add_operations(Api& api);
  // The key "catalog" of the status in docs/protocol.md, but for `tolerates`. Needs no quorum.
  Json status();
  // Asks `nodes`, and returns those that do not say that they run a member.
  std::set<NodeId> without_member(std::set<NodeId> nodes);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace corrow
