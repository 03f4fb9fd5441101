#pragma once

#include "corrowd/config.h"
#include "corrowd/recent.h"
#include "corrowd/request_watch.h"
#include "corrowd/revocation_list.h"
#include "gateway/roll_call.h"
#include "net/flight_server.h"
#include "relay/relay.h"
#include "relay/relayed_kv.h"
#include "store/local_file_system.h"

namespace corrow {

// A node on a real disk and real sockets. From the start it listens, supervises its catalog member and
// answers `status`; everything else waits for join().
class Daemon {
 public:
  explicit Daemon(Config config);
  ~Daemon();

  // Throws kRetry while the catalog is out of reach. `replaced` is as in StorageOptions.
  void join(std::function<void()> replaced);
  // Ends all calls with other nodes. True if this node's member was running then.
  bool close();
  std::vector<NodeAddress> known_nodes() const { return directory_.all(); }

 private:
  // What the metrics need from other nodes.
  struct Survey {
    Json catalog;
    std::set<NodeId> silent;
  };

  void load_catalog();
  KeyOptions key_options();
  bool refuses_key(NodeId node, Duration timeout);
  void require_admitted();
  bool is_shut_out();
  Service service();
  Json status(Node* node, bool activity);
  std::set<NodeId> retired() const;
  Json status_for_metrics();

  const Config config_;
  const Credentials credentials_;
  const std::filesystem::path key_file_ = config_.node.storage.directory + "/keys";
  RevocationList revoked_;
  LocalFileSystem files_;
  Counters counters_;
  Directory directory_;
  std::unique_ptr<Transport> transport_;
  Peers peers_;
  RequestLog request_log_{config_.node.storage.directory + "/requests", *transport_, directory_};
  RequestMetrics request_metrics_;
  RequestWatch request_watch_{config_.etcd.self, request_log_, request_metrics_};
  Etcd etcd_;
  relay::RelayedKv kv_{etcd_.kv(), etcd_, *transport_, config_.nodes.size()};
  std::optional<Catalog> catalog_;  // It outlasts failed tries to join, and other nodes may depend on it.
  std::optional<relay::Relay> relay_;
  std::shared_ptr<void> liveness_watch_;
  std::optional<std::string> kept_out_;  // Why, while this release can't join.
  std::exception_ptr refusal_;           // Which stands until `next_try_`.
  Clock::time_point next_try_;
  std::unique_ptr<Node> node_;
  std::unique_ptr<RollCall> roll_call_;
  Recent<Survey> survey_;
  std::shared_ptr<void> metrics_;
  std::unique_ptr<FlightServer> server_;
  std::jthread admission_check_;
};

}  // namespace corrow
