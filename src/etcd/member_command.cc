#include "etcd/member_command.h"

#include <algorithm>
#include <format>

#include "catalog/kv.h"
#include "etcd/names.h"

namespace corrow::etcd {
namespace {

std::vector<std::string> identity_flags(const EtcdOptions& options, const Directory& directory,
                                        const std::filesystem::path& data, const Order& order) {
  std::string members;
  for (const Seat& seat : order.seats()) {
    members += std::format("{}{}={}", members.empty() ? "" : ",",
                           member_name(options.cluster_id, seat.node()), peer_url(directory, seat));
  }
  std::vector<std::string> flags = {
      "--name=" + member_name(options.cluster_id, options.self),
      "--data-dir=" + data.string(),
      "--initial-advertise-peer-urls=" + peer_url(directory, options.self),
      std::format("--initial-cluster-token={}-{:x}", options.cluster_id, order.token()),
  };
  if (!members.empty()) flags.push_back("--initial-cluster=" + members);
  return flags;
}

}  // namespace

std::vector<std::string> member_command(const EtcdOptions& options, const Directory& directory,
                                        const std::filesystem::path& data, const Order& order) {
  const NodeAddress self = directory.find(options.self).value();
  const std::string& listen = options.listen.empty() ? self.host : options.listen;
  std::vector<std::string> command = {
      options.program,
      // Only a founder says "new", so no other start can make a second catalog out of an empty folder.
      std::format("--initial-cluster-state={}", order.kind() == Order::FOUND ? "new" : "existing"),
      "--listen-peer-urls=" + url(listen, self.etcd_peer_port),
      "--listen-client-urls=" + url(listen, self.etcd_client_port),
      std::format("--advertise-client-urls={},{}", url(self.host, self.etcd_client_port), kRelayUrl) +
          (order.declaration() != 0 ? "," + declaration_url(order.declaration()) : ""),
      "--enable-grpc-gateway=false",
      "--pre-vote",
      std::format("--election-timeout={}", options.election_timeout / 1ms),
      std::format("--heartbeat-interval={}", options.election_timeout / 10ms),
      // etcd's own check refuses a learner while any voter is down. next_change() has the rules instead.
      "--strict-reconfig-check=false",
      std::format("--max-txn-ops={}", Kv::kMaxOperations),
      std::format("--max-request-bytes={}", 2 * Kv::kMaxCommitBytes),
      std::format("--quota-backend-bytes={}", options.quota_bytes),
      "--snapshot-count=2000",
      // The log alone makes a commit safe. Saving the database every 100 ms too costs two more syncs each
      // time. Five seconds of large commits take so long to save that calls time out.
      "--backend-batch-interval=1s",
      "--backend-batch-limit=1000",
      "--logger=zap",
      "--log-level=error",
  };
  for (std::string_view side : {"--", "--peer-"}) {
    command.push_back(std::format("{}client-cert-auth", side));
    command.push_back(std::format("{}trusted-ca-file={}", side, options.tls.authority));
    command.push_back(std::format("{}cert-file={}", side, options.tls.certificate));
    command.push_back(std::format("{}key-file={}", side, options.tls.key));
  }
  if (!options.revoked.empty())
    command.append_range(
        std::array{"--client-crl-file=" + options.revoked, "--peer-crl-file=" + options.revoked});
  command.append_range(identity_flags(options, directory, data, order));
  return command;
}

std::vector<std::string> member_environment(const EtcdOptions& options) {
  return {
      // With more, each message wakes threads that find nothing to do.
      std::format("GOMAXPROCS={}", std::clamp(options.cores / 4, 1U, 4U)),
      "GODEBUG=madvdontneed=1",  // Or memory that it has freed still counts as its own.
      // A peer's certificate must come from the authority, but need not name the address that it dials from.
      // This is no flag because its name changes between releases, and only an unknown flag is an error.
      "ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION=true",
  };
}

std::vector<std::string> defragment_command(const EtcdOptions& options, const std::filesystem::path& data) {
  return {options.program + "ctl", "defrag", "--data-dir=" + data.string()};
}

std::vector<std::string> restore_command(const EtcdOptions& options, const Directory& directory,
                                         const std::filesystem::path& data, const Order& order,
                                         const std::filesystem::path& backup) {
  std::vector<std::string> command = {options.program + "ctl", "snapshot", "restore", backup.string()};
  command.append_range(identity_flags(options, directory, data, order));
  return command;
}

}  // namespace corrow::etcd
