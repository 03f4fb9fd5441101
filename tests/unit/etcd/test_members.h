#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <filesystem>

#include "etcd/etcd.h"
#include "etcd/process.h"
#include "support/eventually.h"
#include "support/lossy_network.h"

namespace corrow::etcd {

// Supervisors in this process, with real members of etcd on loopback.
class TestMembers {
 public:
  TestMembers(NodeId founders, NodeId nodes) : nodes_(nodes) {
    std::filesystem::create_directories(folder);
    options.tls = {
        .authority = folder / "node.pem", .certificate = folder / "node.pem", .key = folder / "node.key"};
    check(Process({"openssl",
                   "req",
                   "-x509",
                   "-quiet",
                   "-noenc",
                   "-newkey",
                   "ec",
                   "-pkeyopt",
                   "ec_paramgen_curve:P-256",
                   "-config",
                   "/dev/null",
                   "-subj",
                   "/CN=test",
                   "-addext",
                   "subjectAltName=IP:127.0.0.1",
                   "-addext",
                   "basicConstraints=CA:TRUE",
                   "-keyout",
                   options.tls.key,
                   "-out",
                   options.tls.certificate},
                  {})
              .wait(),
          "openssl makes a certificate");
    for (NodeId node = 0; node < nodes; ++node) {
      if (node < founders) options.founders.push_back(node);
      directory.add({.id = node,
                     .host = "127.0.0.1",
                     .etcd_client_port = claim_port(),
                     .etcd_peer_port = claim_port()});
    }
    for (NodeId node = 0; node < nodes; ++node) start(node);
  }
  ~TestMembers() {
    for (NodeId node = 0; node < nodes_.size(); ++node) stop(node);
    std::ranges::for_each(sockets_, close);
    std::filesystem::remove_all(folder);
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
  bool settles_on(NodeId asked, const std::vector<NodeId>& voters) {
    return eventually([&] { return (*this)[asked].status()["voters"] == Json(voters); });
  }

  const std::filesystem::path folder =
      std::filesystem::temp_directory_path() / std::format("corrow-{:x}", random_id());
  EtcdOptions options{.cluster_id = "test"};
  Directory directory;
  LossyNetwork network;

 private:
  struct Node {
    std::unique_ptr<Transport> transport;
    std::optional<Etcd> etcd;
  };

  // A bound socket that does not listen keeps the port from others, but not from etcd.
  uint16_t claim_port() {
    const int claim = sockets_.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int yes = 1;
    setsockopt(claim, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof(yes));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    check(bind(claim, reinterpret_cast<sockaddr*>(&address), size) == 0, "a port is free");
    getsockname(claim, reinterpret_cast<sockaddr*>(&address), &size);
    return ntohs(address.sin_port);
  }

  std::vector<int> sockets_;
  std::vector<Node> nodes_;
};

}  // namespace corrow::etcd
