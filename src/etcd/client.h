#pragma once

#include <grpcpp/grpcpp.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "etcd.grpc.pb.h"
#include "etcd/options.h"
#include "etcd_supervisor.pb.h"
#include "relay/guide.h"

namespace corrow::etcd {

namespace api = etcdserverpb;

// As both ends of a range, this covers all keys. Alone, it is one key that does not exist.
inline const std::string kAllKeys(1, '\0');

// The connection to the member on one node, whether or not one runs there now.
struct Link {
  Link(NodeId node, const std::shared_ptr<grpc::Channel>& channel)
      : node(node), kv(channel), watch(channel), cluster(channel), maintenance(channel) {}

  const NodeId node;
  api::KV::Stub kv;
  api::Watch::Stub watch;
  api::Cluster::Stub cluster;
  api::Maintenance::Stub maintenance;

  std::atomic<Clock::time_point> failed_at{};
  std::atomic<bool> identified = false;  // It has proved to be ours since it last failed.
  std::atomic<uint64_t> term = 0;        // In which it did so.
  std::atomic<int> times_late = 0;       // In a row, as a further witness.
};

// For one call, which a member that knows no leader refuses at once.
struct Context : grpc::ClientContext {
  Context() { AddMetadata("hasleader", "true"); }
  explicit Context(Duration timeout);
};

gpr_timespec deadline_in(Duration timeout);
// Throws kRetry unless `status` is OK.
void expect_ok(const grpc::Status& status);
// The request named a revision whose history is gone.
bool is_compacted(const grpc::Status& status);

// Finds the members of this cluster's etcd, and sends each call to one that works. Safe to use from many
// threads.
//
// Each member decides for itself, from a database without checksums, whether a commit's guards hold. One
// flipped bit thus gives it a history of its own. So what a node acts on must come from *witnesses*: one more
// than may be damaged, since two can err alike.
class Client {
 public:
  // One try on one member. Throws kRetry to move on to the next.
  using Try = std::function<void(Link&, Context&)>;
  // The same for each further witness. False if its answer contradicts the earlier ones.
  using Confirmation = std::function<bool(Link&, Context&)>;

  Client(const EtcdOptions& options, const Directory& directory);

  // Makes short tries until one works; throws kRetry after a few seconds. `bytes` is how much a try may move.
  void call(const Try& attempt, size_t bytes = 0, const std::vector<Link*>& except = {});
  // Goes on to other members until enough agree, or throws kRetry.
  void call_witnesses(const Try& attempt, const Confirmation& confirm, size_t bytes = 0);

  // The voter to ask first: the one that failed longest ago, and among equals the local one.
  Link& best(const std::vector<Link*>& except = {});
  // The best voters, up to so many.
  std::vector<Link*> best_few(size_t most);
  std::vector<NodeId> voters();
  // The same, but none unless all are relays that the directory leads to, and this node is not among them.
  std::vector<NodeId> relays();
  bool votes() { return voters().front() == options_.self; }
  // Three, or fewer if the catalog was founded with so few that it survives fewer failures.
  size_t witnesses_needed() const;
  // A further witness has taken this much longer than the first. One that keeps doing so is passed over.
  void note_delay(Link& witness, Duration delay);
  // These contradict each other, so other witnesses are tried next.
  void note_dispute(std::vector<Link*> witnesses);
  // No witnesses have agreed since `start`. Returns whether that has lasted for a call's time, and notes it
  // if so.
  bool gives_up_disputing(Clock::time_point start);
  // That has happened lately, so more databases are damaged than the others can outvote.
  bool is_deadlocked() const;
  Link& link(NodeId node);
  // Throws kRetry unless the member behind `link` belongs to this cluster.
  void identify(Link& link, Duration timeout);
  // Throws kRetry if the answer came from another etcd than the first that had a quorum, or from one that has
  // since been started without voters that were declared lost.
  void check_answer(Link& link, const api::ResponseHeader& header);
  // Commits that this node may have seen are no longer the catalog's. Throws kRetry, as all calls do from now
  // on.
  [[noreturn]] void outdate(std::string_view why);
  // That etcd's id, and its declarations. Throws kRetry until one is identified, and once outdated.
  relay::History history();
  // How long to wait for one member. It grows while all of them are slow, since each move adds to their load.
  Duration patience() const;
  // After so many tries in a row have failed. All nodes lose the catalog together, and their tries must not
  // keep it from coming back.
  Duration pause_after(int tries) const;
  // The least pause after any try, while no member has answered for some seconds. A crowd that waits must ask
  // less of its machines than one that works, or it would never come back on them.
  Duration outage_pause() const;
  Duration election_timeout() const { return options_.election_timeout; }
  void blame(Link& link);
  // Calls prefer other members from now on, though none has failed.
  static void pass_over(Link& link) { link.failed_at = Clock::now(); }
  // The local member works, so calls may return to it.
  void favour_local();

  // A linearizable read of nothing, after which `member` has applied every commit so far. Throws kRetry.
  api::ResponseHeader read_current(Link& member, Context&& context);
  // A commit of nothing. Throws kRetry.
  api::ResponseHeader prove_quorum(Link& member, Duration timeout);

  // The membership as `link` knows it, which calls then follow. Throws kRetry.
  std::vector<Seat> read_seats(Link& link, Duration timeout);
  // Reads the membership from a known voter, or else from a few of the other nodes in turn. Empty if none
  // of them has a leader. Call from one thread.
  std::vector<Seat> discover();

  std::vector<Seat> seats_of(const google::protobuf::RepeatedPtrField<api::Member>& members) const;

 private:
  std::optional<NodeId> link_to_unlisted(const api::Member& member);
  void check_origin(const api::ResponseHeader& header);
  void check_declarations(const api::MemberListResponse& list);

  const EtcdOptions& options_;
  const Directory& directory_;
  // How many times rarer a node dials than in a small cluster. All nodes lose the catalog together, and their
  // handshakes must not keep it from coming back.
  const int crowd_;
  const std::shared_ptr<grpc::ChannelCredentials> credentials_;
  std::atomic<uint64_t> etcd_cluster_ = 0;
  std::atomic<bool> outdated_ = false;
  std::atomic<Clock::time_point> passed_over_at_{};
  std::atomic<Clock::time_point> failing_since_ = Clock::time_point::max();
  std::atomic<Clock::time_point> deadlocked_until_{};
  std::atomic<Duration> usual_latency_{};
  std::atomic<Clock::time_point> reads_stuck_until_{};
  std::optional<Clock::time_point> ask_strangers_at_;  // Set while the known voters fail.
  size_t next_stranger_ = 0;

  std::mutex mutex_;
  std::map<NodeId, Link> links_;
  std::vector<NodeId> voters_;                         // In order of preference.
  std::optional<std::set<std::string>> declarations_;  // Those of the first list of members.
  std::set<std::string> last_declarations_;
  std::set<uint64_t> last_members_;
  bool voters_relay_ = false;
};

}  // namespace corrow::etcd
