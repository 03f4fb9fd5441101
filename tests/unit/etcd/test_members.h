#pragma once

#include "etcd/client.h"
#include "etcd/etcd.h"
#include "etcd/process.h"
#include "support/errors.h"
#include "support/eventually.h"
#include "support/loopback.h"
#include "support/lossy_network.h"

namespace corrow::etcd {

// Repeats `call` while it is told to try again, as it is if a large commit outlasts its deadline on a busy
// machine, or the only member is being defragmented.
inline void persist(const std::function<void()>& call) {
  std::optional<Error> error;
  eventually([&] { return !(error = error_of(call)) || error->fault() != Fault::kRetry; });
  if (error) throw Error(*error);
}

// Supervisors in this process, with real members of etcd on loopback.
class TestMembers : public Loopback {
 public:
  TestMembers(NodeId founders, NodeId nodes, EtcdOptions given = {})
      : options(std::move(given)), nodes_(nodes) {
    options.cluster_id = "test";
    options.tls = tls;
    for (NodeId node = 0; node < nodes; ++node) {
      if (node < founders) options.founders.push_back(node);
      directory.add({.id = node,
                     .host = "127.0.0.1",
                     .etcd_client_port = claim_port(),
                     .etcd_peer_port = claim_port()});
    }
    for (NodeId node = 0; node < nodes; ++node) start(node);
    Api api;
    (*this)[0].add_operations(api);
    eventually([&] { return fault_of([&] { api.actions.at("found").run({}, {}); }) != Fault::kRetry; });
  }
  ~TestMembers() {
    for (NodeId node = 0; node < nodes_.size(); ++node) stop(node);
  }

  void start(NodeId node) {
    EtcdOptions own = options;
    own.self = node;
    own.directory = folder_of(node);
    nodes_[node].transport = network.attach(node);
    nodes_[node].etcd.emplace(own, *nodes_[node].transport, directory);
  }
  void stop(NodeId node) {
    if (nodes_[node].transport) nodes_[node].transport->close();
    nodes_[node].etcd.reset();
  }
  Etcd& operator[](NodeId node) { return *nodes_[node].etcd; }
  std::filesystem::path folder_of(NodeId node) const { return folder / std::to_string(node); }
  // Runs etcd's own client on node 0's member.
  bool etcdctl(const std::vector<std::string>& arguments) {
    std::vector<std::string> command = {
        "etcdctl", std::format("--endpoints=https://127.0.0.1:{}", directory.find(0)->etcd_client_port),
        "--cacert=" + options.tls.authority, "--cert=" + options.tls.certificate, "--key=" + options.tls.key};
    command.append_range(arguments);
    return Process(command, {}).wait();
  }
  // The member may be stopped for defragmenting at any moment, even between the compaction and its answer.
  bool compact(Kv::Revision revision) {
    return eventually([&] {
      return etcdctl({"compact", "--physical", std::to_string(revision)}) || has_lost(revision - 1);
    });
  }
  // Whether node 0's member has dropped that revision from its history.
  bool has_lost(Kv::Revision revision) {
    api::RangeRequest request;
    request.set_key("any");
    request.set_revision(revision);
    api::RangeResponse response;
    Context context(1s);
    return is_compacted(Client(options, directory).link(0).kv.Range(&context, request, &response));
  }
  bool settles_on(NodeId asked, const std::vector<NodeId>& voters) {
    return eventually([&] { return (*this)[asked].status()["voters"] == Json(voters); });
  }

  EtcdOptions options;
  Directory directory;
  LossyNetwork network;

 private:
  struct Node {
    std::unique_ptr<Transport> transport;
    std::optional<Etcd> etcd;
  };

  std::vector<Node> nodes_;
};

}  // namespace corrow::etcd
