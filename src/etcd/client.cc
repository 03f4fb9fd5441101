#include "etcd/client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/error.h"
#include "base/read_file.h"
#include "base/text.h"
#include "etcd/forks.h"
#include "etcd/names.h"
#include "etcd/quorum.h"

namespace corrow::etcd {
namespace {

// A request that was forwarded to a dead leader is never answered, so a try must be short.
constexpr Duration kShortestTry = 250ms;
constexpr Duration kLongestTry = 2s;
constexpr int kShortTimeouts = 5;  // Enough for an election and two paused members. More mean slow disks.
constexpr Duration kCallTimeout = 4s;
constexpr Duration kTimePerByte = 200ns;
constexpr Duration kPauseGrowth = 10ms;  // With each round of all voters.
constexpr Duration kLongestPause = 250ms;
constexpr Duration kOutagePause = 50ms;  // For each try, once the catalog has been away for a call's time.
constexpr Duration kLongestOutagePause = 1500ms;
constexpr Duration kLocalProbation = 2s;
constexpr Duration kLate = 50ms;
constexpr int kMostTimesLate = 3;
constexpr Duration kPassOverPause =
    5s;  // All members of a busy cluster may be late, and each move costs them.
constexpr Duration kAskStrangersAfter = 2s;
constexpr size_t kStrangersPerDiscovery = 8;
constexpr Duration kStrangersPause = 200ms;
constexpr int kMostStrangersPauses = 25;  // Unless the crowd is larger still.
constexpr int kWindowBytes = 1 << 20;
constexpr size_t kNodesInSmallCluster = 10;
constexpr std::string_view kStartingAfresh = "this node is starting afresh";
constexpr std::string_view kNoSpace = "database space exceeded";  // Its status code has other uses too.

std::shared_ptr<grpc::Channel> connect(const std::string& address,
                                       const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                                       int crowd) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  // gRPC would size its window by pings, which double the packets of a watch.
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kWindowBytes);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 200 * std::min(crowd * crowd, 10));
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 3000);  // Despite its name, the time to connect in.
  // Without this, gRPC would dial every former voter for ever. In a crowd it outlasts a round of slow voters,
  // or each try would begin with a handshake.
  arguments.SetInt(GRPC_ARG_CLIENT_IDLE_TIMEOUT_MS, 1000 + 10'000 * (crowd - 1));
  // After a partition, a fresh connection is quicker than TCP's next retransmission.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 10'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 5000);
  return grpc::CreateCustomChannel(address, credentials, arguments);
}

std::string client_address(const NodeAddress& node) {
  return host_and_port(node.host, node.etcd_client_port);
}

// One that has never run advertises nothing.
bool may_relay(const api::Member& member) {
  return member.client_urls().empty() || std::ranges::contains(member.client_urls(), kRelayUrl);
}

// Erasing a key that does not exist needs a quorum, and makes no revision.
api::ResponseHeader write_nothing(Link& member, Context& context) {
  api::TxnRequest request;
  request.add_success()->mutable_erase()->set_key(kAllKeys);
  api::TxnResponse response;
  expect_ok(member.kv.Txn(&context, request, &response));
  return response.header();
}

// Puts `self` first. Other nodes start at different voters, which spreads the load.
std::vector<NodeId> in_order_of_preference(std::vector<NodeId> voters, NodeId self) {
  check(!voters.empty(), "the catalog has a voter");
  std::ranges::sort(voters);
  auto own = std::ranges::find(voters, self);
  std::ranges::rotate(voters, own != voters.end() ? own : voters.begin() + self % voters.size());
  return voters;
}

}  // namespace

Context::Context(Duration timeout) : Context() { set_deadline(deadline_in(timeout)); }

gpr_timespec deadline_in(Duration timeout) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_nanos(timeout / 1ns, GPR_TIMESPAN));
}

void expect_ok(const grpc::Status& status) {
  if (!status.ok()) throw Error(Fault::kRetry, status.error_message());
}

bool is_compacted(const grpc::Status& status) {
  return status.error_code() == grpc::OUT_OF_RANGE && status.error_message().contains("compacted");
}

Client::Client(const EtcdOptions& options, const Directory& directory)
    : options_(options),
      directory_(directory),
      crowd_(static_cast<int>(std::max<size_t>(directory.all().size() / kNodesInSmallCluster, 1))),
      credentials_(
          grpc::SslCredentials({.pem_root_certs = read_file(options.tls.authority, Fault::kInput),
                                .pem_private_key = read_file(options.tls.key, Fault::kInput),
                                .pem_cert_chain = read_file(options.tls.certificate, Fault::kInput)})),
      voters_(in_order_of_preference(options.founders, options.self)) {}

Duration Client::patience() const { return std::clamp(4 * usual_latency_.load(), kShortestTry, kLongestTry); }

Duration Client::pause_after(int tries) const {
  const auto [rounds, rest] = std::div(tries, static_cast<int>(options_.founders.size()));
  const Duration after_round =
      std::min(kPauseGrowth * rounds * crowd_ * crowd_, kLongestPause * std::min(crowd_, 5));
  return std::max(rest == 0 ? after_round : Duration(), outage_pause());
}

Duration Client::outage_pause() const {
  if (failing_since_.load() > Clock::now() - kCallTimeout) return {};
  return std::min(kOutagePause * (crowd_ * crowd_ - 1), kLongestOutagePause);
}

void Client::call(const Try& attempt, size_t bytes, const std::vector<Link*>& except) {
  const Duration transfer = static_cast<int64_t>(bytes) * kTimePerByte;
  auto give_up = Clock::now() + kCallTimeout;
  Duration patience = this->patience();
  bool full = false;
  for (int tries = 1, timeouts = 0;; ++tries) {
    Link& member = best(except);
    const auto start = Clock::now();
    try {
      identify(member, patience);
      Context context(patience + transfer);
      attempt(member, context);
      usual_latency_ = (7 * usual_latency_.load() + std::min(Clock::now() - start, patience)) / 8;
      return;
    } catch (const Error& error) {
      if (error.fault() != Fault::kRetry || outdated_) throw;
      blame(member);
      // Time that a try may have spent moving bytes does not count, up to a point.
      if (tries <= 2) give_up += std::min(transfer, Clock::now() - start);
      full |= std::string_view(error.what()).contains(kNoSpace);
      if (Clock::now() > give_up) {
        if (full) fail(Fault::kRetry, "the catalog is full: it may hold {} MiB", options_.quota_bytes >> 20);
        fail(Fault::kRetry, "the catalog has no quorum in reach ({})", error.what());
      }
    }
    if (Clock::now() - start >= patience && ++timeouts >= kShortTimeouts) {
      patience = std::min(2 * patience, kLongestTry);
      usual_latency_ = std::max(usual_latency_.load(), patience / 4);
    }
    std::this_thread::sleep_for(pause_after(tries));
  }
}

void Client::call_witnesses(const Try& attempt, const Confirmation& confirm, size_t bytes) {
  const auto began = Clock::now();
  do {
    std::vector<Link*> asked;
    Duration first_took{};
    bool agreed = true;
    const auto ask = [&](Link& member, Context& context) {
      const auto start = Clock::now();
      if (asked.empty()) {
        attempt(member, context);
        first_took = Clock::now() - start;
      } else {
        agreed = confirm(member, context);
        note_delay(member, Clock::now() - start - first_took);
      }
      asked.push_back(&member);
    };
    while (agreed && asked.size() < witnesses_needed()) call(ask, bytes, asked);
    if (agreed) return;
    note_dispute(asked);
  } while (!gives_up_disputing(began));
  fail(Fault::kRetry, "too few members of the catalog agree, so their databases are damaged");
}

size_t Client::witnesses_needed() const { return failures_tolerated(options_.founders.size()) + 1; }

std::vector<Link*> Client::best_few(size_t most) {
  std::multimap<Clock::time_point, Link*> ranked;
  for (const NodeId voter : voters()) ranked.emplace(link(voter).failed_at.load(), &link(voter));
  return {std::from_range, ranked | std::views::values | std::views::take(most)};
}

void Client::note_delay(Link& witness, Duration delay) {
  if (delay < std::max(kLate, 2 * usual_latency_.load())) {
    witness.times_late = 0;
  } else if (++witness.times_late >= kMostTimesLate &&
             Clock::now() > passed_over_at_.load() + crowd_ * kPassOverPause) {
    witness.times_late = 0;
    passed_over_at_ = witness.failed_at = Clock::now();
  }
}

// Nothing tells who is wrong. Taken in a fixed order, any three of five might include a damaged one.
void Client::note_dispute(std::vector<Link*> witnesses) {
  std::ranges::shuffle(witnesses, std::mt19937_64(random_id()));
  for (Link* witness : witnesses) blame(*witness);
}

bool Client::gives_up_disputing(Clock::time_point start) {
  if (Clock::now() < start + kCallTimeout) return false;
  deadlocked_until_ = Clock::now() + 2 * kCallTimeout;  // By when the next call has given up too.
  return true;
}

bool Client::is_deadlocked() const { return Clock::now() < deadlocked_until_.load(); }

std::vector<NodeId> Client::voters() {
  std::lock_guard lock(mutex_);
  return voters_;
}

std::vector<NodeId> Client::relays() {
  std::lock_guard lock(mutex_);
  return voters_relay_ && voters_.front() != options_.self ? voters_ : std::vector<NodeId>();
}

relay::History Client::history() {
  if (outdated_) fail(Fault::kRetry, "{}", kStartingAfresh);
  std::lock_guard lock(mutex_);
  if (!declarations_) fail(Fault::kRetry, "this node has not reached the catalog yet");
  return {etcd_cluster_, *declarations_, last_declarations_};
}

Link& Client::best(const std::vector<Link*>& except) {
  std::vector<NodeId> voters = this->voters();
  for (const Link* link : except) std::erase(voters, link->node);
  if (voters.empty())
    fail(Fault::kRetry, "this node's nodes.toml lists too few of the catalog's voters; give it the new list");
  return link(std::ranges::min(voters, {}, [this](NodeId node) { return link(node).failed_at.load(); }));
}

Link& Client::link(NodeId node) {
  std::lock_guard lock(mutex_);
  if (auto found = links_.find(node); found != links_.end()) return found->second;
  auto address = directory_.find(node);
  if (!address) fail(Fault::kInput, "node {} is not in the list of nodes", node);
  return links_.try_emplace(node, node, connect(client_address(*address), credentials_, crowd_))
      .first->second;
}

// The directory learns of later nodes from the catalog, and reading that may need them as witnesses.
std::optional<NodeId> Client::link_to_unlisted(const api::Member& member) {
  const std::optional<NodeId> node = node_named(options_.cluster_id, member.name());
  const auto url =
      std::ranges::find_if(member.client_urls(), [](const auto& each) { return each.starts_with("https"); });
  if (!node || directory_.find(*node) || url == member.client_urls().end()) return std::nullopt;
  std::lock_guard lock(mutex_);
  if (!links_.contains(*node))
    links_.try_emplace(*node, *node, connect(address_in(*url), credentials_, crowd_));
  return node;
}

void Client::identify(Link& link, Duration timeout) {
  if (!link.identified || outdated_) read_seats(link, timeout);
}

// A start after a declaration keeps the cluster's id, and gRPC reconnects without a word. But it takes an
// election.
void Client::check_answer(Link& link, const api::ResponseHeader& header) {
  check_origin(header);
  if (header.term() != link.term) read_seats(link, kLongestTry);
}

void Client::outdate(std::string_view why) {
  if (!outdated_.exchange(true)) {
    spdlog::warn("catalog: {}, so this node starts afresh", why);
    options_.outdated();
  }
  fail(Fault::kRetry, "{}", kStartingAfresh);
}

void Client::check_declarations(const api::MemberListResponse& list) {
  std::set<std::string> declarations;
  for (const api::Member& member : list.members())
    declarations.insert_range(member.client_urls() | std::views::filter(is_declaration_url));
  std::unique_lock lock(mutex_);
  if (!declarations_) declarations_ = declarations;
  if (!std::ranges::includes(*declarations_, declarations)) {
    lock.unlock();
    outdate("voters have been declared lost, and the last commits may be gone with them");
  }
  // A declaration leaves the list only for a later one. Those who never heard of it may have a quorum too.
  const auto is_listed = [&](const std::string& known) { return declarations.contains(known); };
  if (!last_declarations_.empty() && std::ranges::none_of(last_declarations_, is_listed) &&
      !last_members_.contains(list.header().member_id()))
    fail(Fault::kRetry, "{}", kApart);
  last_declarations_ = declarations;
  last_members_ = {std::from_range, list.members() | std::views::transform(&api::Member::id)};
}

void Client::check_origin(const api::ResponseHeader& header) {
  if (outdated_) fail(Fault::kRetry, "{}", kStartingAfresh);
  uint64_t known = 0;
  if (!etcd_cluster_.compare_exchange_strong(known, header.cluster_id()) && known != header.cluster_id())
    fail(Fault::kRetry, "this is not the catalog that the node started with");
  failing_since_ = Clock::time_point::max();
}

void Client::blame(Link& link) {
  link.identified = false;
  link.failed_at = Clock::now();
  auto none = Clock::time_point::max();
  failing_since_.compare_exchange_strong(none, Clock::now());
}

void Client::favour_local() {
  Link& local = link(options_.self);
  if (Clock::now() - local.failed_at.load() > kLocalProbation) local.failed_at = Clock::time_point();
}

// etcd 3.4 drops a read that reaches a leader before its first commit, and then holds up every read on the
// member that asked for some 6 s.
api::ResponseHeader Client::read_current(Link& member, Context&& context) {
  if (Clock::now() < reads_stuck_until_.load()) return write_nothing(member, context);
  api::RangeRequest request;
  request.set_key(kAllKeys);
  api::RangeResponse response;
  const grpc::Status status = member.kv.Range(&context, request, &response);
  if (status.error_code() == grpc::DEADLINE_EXCEEDED)
    reads_stuck_until_ = Clock::now() + 5s + 2 * options_.election_timeout;
  expect_ok(status);
  return response.header();
}

// A voter that hung before a restore may still list its members, but has no quorum.
api::ResponseHeader Client::prove_quorum(Link& member, Duration timeout) try {
  Context context(timeout);
  return write_nothing(member, context);
} catch (const Error& error) {
  if (!std::string_view(error.what()).contains(kNoSpace)) throw;
  return read_current(member, Context(timeout));  // A full catalog refuses even that write.
}

std::vector<Seat> Client::read_seats(Link& link, Duration timeout) {
  Context context(timeout);
  api::MemberListResponse list;
  expect_ok(link.cluster.MemberList(&context, {}, &list));
  auto answering = std::ranges::find(list.members(), list.header().member_id(), &api::Member::id);
  if (answering == list.members().end() || answering->name() != member_name(options_.cluster_id, link.node))
    fail(Fault::kRetry, "the etcd at node {}'s port is not a member of this cluster", link.node);
  if (const uint64_t known = etcd_cluster_; known != list.header().cluster_id()) {
    const api::ResponseHeader header = prove_quorum(link, timeout);
    if (known != 0 && known != header.cluster_id()) outdate("it has been restored");
    check_origin(header);
  }
  check_origin(list.header());
  check_declarations(list);
  link.term = list.header().term();
  link.identified = true;

  std::vector<Seat> seats = seats_of(list.members());
  std::vector<NodeId> voters;
  for (const Seat& seat : seats) {
    if (!seat.learner() && seat.node() != kUnknownNode) voters.push_back(seat.node());
  }
  for (const api::Member& member : list.members()) {
    if (const auto node = member.is_learner() ? std::nullopt : link_to_unlisted(member))
      voters.push_back(*node);
  }
  std::lock_guard lock(mutex_);
  // The directory may be out of date, say from a restored catalog, and only the catalog can mend it.
  const bool has_strangers = std::ranges::contains(seats, kUnknownNode, &Seat::node);
  voters_relay_ = !has_strangers && std::ranges::all_of(list.members(), may_relay);
  if (has_strangers)
    voters = std::views::join(std::array{voters, voters_}) | std::ranges::to<std::set>() |
             std::ranges::to<std::vector>();
  if (!voters.empty()) voters_ = in_order_of_preference(std::move(voters), options_.self);
  return seats;
}

std::vector<Seat> Client::discover() {
  const auto ask = [this](Link& member) -> std::vector<Seat> {
    try {
      std::vector<Seat> seats = read_seats(member, 2 * kShortestTry);
      ask_strangers_at_.reset();
      next_stranger_ = 0;  // Seats go to the lowest ids first.
      return seats;
    } catch (const Error&) {
      blame(member);
      return {};
    }
  };
  std::vector<Seat> seats = ask(best());
  if (!seats.empty()) return seats;
  if (!ask_strangers_at_) ask_strangers_at_ = Clock::now() + kAskStrangersAfter;
  if (Clock::now() < *ask_strangers_at_) return seats;
  ask_strangers_at_ =
      Clock::now() + std::max(crowd_, std::min(crowd_ * crowd_, kMostStrangersPauses)) * kStrangersPause;
  std::vector<NodeAddress> nodes = directory_.all();
  std::erase_if(
      nodes, [known = voters()](const NodeAddress& node) { return std::ranges::contains(known, node.id); });
  for (size_t tries = 0; tries < std::min(nodes.size(), kStrangersPerDiscovery) && seats.empty(); ++tries) {
    // Not kept, so that gRPC stops dialling it.
    const NodeAddress& node = nodes[next_stranger_++ % nodes.size()];
    Link stranger(node.id, connect(client_address(node), credentials_, crowd_));
    seats = ask(stranger);
  }
  return seats;
}

std::vector<Seat> Client::seats_of(const google::protobuf::RepeatedPtrField<api::Member>& members) const {
  std::vector<Seat> seats;
  for (const api::Member& member : members) {
    Seat& seat = seats.emplace_back();
    seat.set_member(member.id());
    seat.set_node(node_at(directory_, member.peer_urls(0)));
    seat.set_learner(member.is_learner());
    seat.set_parked(member.peer_urls(0) == parking_url(seat.node()));
    const auto told = std::ranges::find_if(member.client_urls(), is_declaration_url);
    if (!member.client_urls().empty())
      seat.set_declaration(told == member.client_urls().end() ? 0 : declaration_in(*told));
  }
  std::ranges::sort(seats, {}, &Seat::node);
  return seats;
}

}  // namespace corrow::etcd
