#include "etcd/etcd.h"

#include "base/threads.h"
#include "etcd/backup.h"
#include "etcd/eraser.h"
#include "etcd/etcd_kv.h"
#include "etcd/member.h"
#include "etcd/names.h"
#include "etcd/orders.h"
#include "etcd/parking.h"
#include "etcd/starter.h"
#include "etcd/steward.h"
#include "etcd/version.h"

namespace corrow {
namespace {

using namespace etcd;

constexpr Duration kBusyPeriod = 50ms;  // While members start or change.
constexpr Duration kCalmPeriod = 250ms;
constexpr Duration kDiskProbePeriod = 500ms;
constexpr Duration kDiscoveryPeriod = 10s;
constexpr Duration kSettlingPause = 2ms;    // For each node of the cluster, since all may ask together.
constexpr Duration kLongestSettling = 30s;  // A node with a full disk, say, never gets its vote.
constexpr Duration kStatusTimeout = 500ms;
constexpr Duration kLongestStatus = 5s;
constexpr Duration kScrubPeriod = 5s;
constexpr int kPausesPerScrub = 2000;  // Each as long as its processor time.
constexpr Duration kErasingPeriod = 1s;
constexpr std::string_view kDeadlocked =
    "too few voters agree, so their databases are damaged; start any that are down, and if this lasts, "
    "restore a backup";

bool leads(const Report& report) { return report.leader() != 0 && report.leader() == report.member(); }

}  // namespace

struct Etcd::State {
  State(EtcdOptions given, Transport& transport, const Directory& directory)
      : options(std::move(given)),
        supervisors(transport, options.cluster_id),
        settling_pause(std::ssize(directory.all()) * kSettlingPause),
        client(options, directory),
        kv(client),
        member(options, directory, client, kv),
        starter(options, directory, supervisors),
        steward(options, directory, supervisors, client, starter),
        eraser(options.self, directory, supervisors, client) {}

  // Most nodes never run a member, and so never need these threads.
  void start_supervising() {
    std::call_once(supervising, [this] {
      poller = run_periodically("catalog member", kBusyPeriod, std::bind_front(&State::poll, this));
      prober = run_periodically("catalog disk", kBusyPeriod, [this](const std::stop_token& stop) {
        sleep_for(kDiskProbePeriod - member.probe_disk(), stop);
      });
      supervisor = run_periodically("catalog", kBusyPeriod, std::bind_front(&State::supervise, this));
      scrubber = run_periodically("catalog log", kScrubPeriod, std::bind_front(&State::scrub, this));
      erasing = run_periodically("catalog strays", kBusyPeriod, std::bind_front(&State::erase_strays, this));
    });
  }

  void erase_strays(const std::stop_token& stop) {
    const auto due = Clock::now() + kErasingPeriod;
    const Report own = member.report();
    leads(own) ? eraser.step(own, std::bind_front(&Steward::is_retired, &steward)) : eraser.rest();
    sleep_for(due - Clock::now(), stop);
  }

  void scrub(const std::stop_token& stop) {
    const Duration before = thread_time();
    member.scrub_log();
    sleep_for(std::min((thread_time() - before) * kPausesPerScrub, options.comparison_period), stop);
  }

  // The report of the leader that `follower` names. Its own stands in if all is as it should be, or
  // this node's list lacks the leader.
  Report leader_of(const Report& follower, const std::vector<Seat>& seats) {
    const auto seat = std::ranges::find(seats, follower.leader(), &Seat::member);
    if (seat == seats.end()) fail(Fault::kRetry, "the catalog has no leader");
    const auto is_untold = [&](const Seat& other) {
      return other.has_declaration() && other.declaration() != follower.declaration();
    };
    const bool is_doubtful =
        std::ranges::any_of(seats, is_untold) || keeps_apart(member.report(), follower, seats);
    if (!is_doubtful || seat->node() == kUnknownNode) return follower;
    Report leader = supervisors.survey({seat->node()})[seat->node()];
    if (!leads(leader)) fail(Fault::kRetry, "node {} does not say that it leads the catalog", seat->node());
    return leader;
  }

  // Throws kRetry unless this node may serve under that leader.
  void enter_history(const Report& leader, const std::vector<Seat>& seats) {
    apart = keeps_apart(member.report(), leader, seats);
    if (apart) fail(Fault::kRetry, "{}", kApart);
    if (leader.has_fenced() && !leader.fenced())
      fail(Fault::kRetry, "the voters that were declared lost are being shut out");
    member.mark_served(leader);
  }

  bool has_a_part(const Report& own) const {
    return own.running() || own.has_log() || std::ranges::contains(options.founders, options.self);
  }

  void supervise(const std::stop_token& stop) {
    const Report own = member.report();
    bool calm = true;
    if (leads(own)) {
      calm = !steward.step(own);
    } else if (own.leader() != 0) {
      starter.rest();
      steward.follow(own);
    } else {
      steward.rest();
      if (has_a_part(own)) calm = starter.step();
    }
    if (calm) sleep_for(kCalmPeriod, stop);
  }

  void poll(const std::stop_token& stop) {
    if (member.poll()) sleep_for(kCalmPeriod, stop);
  }

  void discover(const std::stop_token& stop) {
    const Report report = member.report();
    in_doubt = false;
    const std::vector<Seat> seats = client.discover();
    if (!seats.empty()) {
      member.mark_founded();
      if (!found_at) found_at = Clock::now();
      settled = settled || has_settled(seats, report) || gives_up_settling(seats);
    }
    if (seats.empty()) {
      sleep_for(std::max(kCalmPeriod, client.outage_pause()), stop);
    } else if (settled) {
      const auto due = Clock::now() + kDiscoveryPeriod;
      const auto awaits_vote = [this] { return member.runs() && !client.votes(); };
      while (sleep_for(kCalmPeriod, stop) && !in_doubt && !awaits_vote() && Clock::now() < due) {
      }
    } else if (!report.running()) {
      sleep_for(settling_pause, stop);
    }
  }

  // Throws if the fault is the operator's, who would otherwise go on to the next node.
  bool gives_up_settling(const std::vector<Seat>& seats) {
    if (Clock::now() - *found_at < kLongestSettling) return false;
    found_at = Clock::now();
    const uint32_t own = series_of(member.report());
    const uint32_t theirs = oldest_series(seats, supervisors.survey({std::from_range, client.voters()}));
    if (own < theirs)
      fail(Fault::kRetry, "this node's etcd 3.{0} can't join members of 3.{1}; install 3.{1} here", own,
           theirs);
    return true;
  }

  bool has_settled(const std::vector<Seat>& seats, const Report& report) const {
    auto own = std::ranges::find(seats, options.self, &Seat::node);
    if (own != seats.end()) {
      // The status counts the votes that the leader's node has seen, and must not lag behind "ready".
      auto leader = std::ranges::find(seats, report.leader(), &Seat::member);
      return !own->learner() && leader != seats.end() &&
             std::ranges::contains(voters_following(leader->node()), options.self);
    }
    return report.leaving() || are_filled(seats);
  }

  bool are_filled(const std::vector<Seat>& seats) const {
    const std::set<NodeId> voters(std::from_range, seats | std::views::filter(std::not_fn(&Seat::learner)) |
                                                       std::views::transform(&Seat::node));
    if (voters.size() < options.founders.size()) return false;
    const auto is_content_leader = [&](const auto& voter) {
      const Report& report = voter.second;
      return leads(report) && report.seats_wanted() <= voters.size();
    };
    return voters.size() >= steward.wanted() ||
           std::ranges::any_of(supervisors.survey(voters), is_content_leader);
  }

  google::protobuf::RepeatedField<NodeId> voters_following(NodeId leader) const {
    return supervisors.survey({leader})[leader].voters_following();
  }

  // Throws kRetry unless `voter` is part of a quorum.
  Json describe(Link& voter) {
    const Kv::Revision revision = client.read_current(voter, Context(kStatusTimeout)).revision();
    const std::vector<Seat> seats = client.read_seats(voter, kStatusTimeout);
    Context context(kStatusTimeout);
    api::StatusResponse status;
    expect_ok(voter.maintenance.Status(&context, {}, &status));
    Json json = {
        {"quorum", true}, {"voters", Json::array()}, {"learners", Json::array()}, {"leader", nullptr}};
    for (const Seat& seat : seats) {
      json[seat.learner() ? "learners" : "voters"].push_back(seat.node());
      if (seat.member() == status.leader()) json["leader"] = seat.node();
    }
    json["revision"] = revision;
    json["bytes"] = status.bytes();
    json["following"] = Json::array();
    if (!json["leader"].is_null()) {
      for (const NodeId node : voters_following(json["leader"])) {
        if (std::ranges::contains(json["voters"], Json(node))) json["following"].push_back(node);
      }
    }
    return json;
  }

  std::optional<Json> ask_voters() {
    const auto give_up = Clock::now() + 3 * kStatusTimeout;
    for (size_t tries = 0; tries < options.founders.size() && Clock::now() < give_up; ++tries) {
      Link& voter = client.best();
      try {
        return describe(voter);
      } catch (const Error&) {
        client.blame(voter);
      }
    }
    return std::nullopt;
  }

  // And have had a leader lately.
  bool most_members_run() {
    const std::vector<NodeId> voters = client.voters();
    const auto runs = [](const Report& report) {
      return report.running() && report.starts() == 0 && report.leaderless_ms() * 1ms < kLongestStatus;
    };
    const Reports reports = supervisors.survey({voters.begin(), voters.end()});
    return std::cmp_greater_equal(std::ranges::count_if(reports | std::views::values, runs),
                                  quorum(voters.size()));
  }

  const EtcdOptions options;
  const Supervisors supervisors;
  const Duration settling_pause;
  Client client;
  EtcdKv kv;
  Member member;
  Starter starter;
  Steward steward;
  Eraser eraser;
  std::optional<Clock::time_point> found_at;
  std::atomic<bool> settled = false;
  std::atomic<bool> in_doubt = false;  // About the voters.
  std::atomic<bool> apart = false;
  std::atomic<bool> stopping = false;
  std::once_flag supervising;
  std::jthread poller;
  std::jthread prober;
  std::jthread supervisor;
  std::jthread scrubber;
  std::jthread erasing;
  std::jthread discoverer;
};

Etcd::Etcd(EtcdOptions options, Transport& transport, const Directory& directory)
    : state_(std::make_unique<State>(std::move(options), transport, directory)) {
  State* state = state_.get();
  transport.serve(std::string(kOrderMethod), [state](const Bytes& request, const std::stop_token&) {
    Order order;
    check(order.ParseFromString(request), "an order parses");
    Report report = state->member.obey(order);
    for (const NodeId voter : state->steward.voters_following()) report.add_voters_following(voter);
    report.set_seats_wanted(state->steward.wanted());
    if (leads(report)) report.set_fenced(state->steward.has_fenced());
    if (report.running()) state->start_supervising();
    return report.SerializeAsString();
  });
  serve_name_checks(transport, directory);
  if (state->has_a_part(state->member.report())) state->start_supervising();
  state->discoverer =
      run_periodically("catalog discovery", kBusyPeriod, std::bind_front(&State::discover, state));
}

Etcd::~Etcd() {
  state_->supervisor = {};
  const Report own = state_->member.report();
  if (leads(own)) state_->steward.hand_over(own.member());
}

relay::Store& Etcd::kv() { return state_->kv; }

Kv::Lineage Etcd::lineage() {
  Client& client = state_->client;
  Report report;
  std::vector<Seat> seats;  // Only if there has been a declaration.
  client.call([&](Link& member, Context&) {
    report = state_->supervisors.survey({member.node})[member.node];
    if (!report.running()) fail(Fault::kRetry, "node {} does not say that it runs a member", member.node);
    if (report.declaration() != 0 || state_->member.report().served().declaration() != 0)
      seats = client.read_seats(member, kStatusTimeout);
  });
  if (!seats.empty()) state_->enter_history(state_->leader_of(report, seats), seats);
  if (seats.empty() && report.generation() > 0) state_->member.mark_served(report);
  return {.id = client.history().origin,
          .restored = report.generation() > 0,
          .declaration = report.declaration()};
}

// A learner's node is a relay already, so that it is one as soon as others hear that it votes.
std::vector<NodeId> Etcd::relays() {
  return state_->stopping || runs_member() ? std::vector<NodeId>() : state_->client.relays();
}

void Etcd::doubt() { state_->in_doubt = true; }

relay::History Etcd::history() { return state_->client.history(); }

void Etcd::outdate(std::string_view why) { state_->client.outdate(why); }

void Etcd::forget_relays() { state_->stopping = true; }

bool Etcd::settled() const { return state_->settled; }

bool Etcd::runs_member() const { return state_->member.runs(); }

std::vector<NodeId> Etcd::voters() const { return state_->client.voters(); }

void Etcd::set_leaving(bool leaving) { state_->member.set_leaving(leaving); }

void Etcd::set_retired(std::set<NodeId> nodes) { state_->steward.set_retired(std::move(nodes)); }

void Etcd::end_connections() { state_->member.end_connections(); }

void Etcd::set_down(NodeId node, bool down) { state_->steward.set_down(node, down); }

void Etcd::set_cores(NodeId node, unsigned cores) { state_->steward.set_cores(node, cores); }

void Etcd::add_operations(Api& api) {
  api.actions["found"] = {Role::kAdmin, [this](const Caller&, const Json&) {
                            state_->starter.found();
                            return Json::object();
                          }};
  api.actions["declare_lost"] = {Role::kAdmin, [this](const Caller&, const Json& request) {
                                   state_->starter.declare_lost(request.at("nodes").get<std::set<NodeId>>());
                                   return Json::object();
                                 }};
  api.downloads["backup"] = {Role::kAdmin,
                             [this](const Caller&, const Json&) { return download_backup(state_->client); }};
}

std::set<NodeId> Etcd::without_member(std::set<NodeId> nodes) {
  for (const auto& [node, report] : state_->supervisors.survey(nodes)) {
    if (report.running()) nodes.erase(node);
  }
  return nodes;
}

Json Etcd::status() {
  // A slow disk or an election is no loss of the quorum.
  const auto give_up = Clock::now() + kLongestStatus;
  std::optional<Json> known;
  do {
    known = state_->ask_voters();
    if (known && !(*known)["following"].empty()) break;  // A new leader's node takes a moment to count them.
  } while (Clock::now() < give_up && state_->most_members_run() && sleep_for(kBusyPeriod, {}));
  if (known && (state_->apart || state_->client.is_deadlocked())) {
    (*known)["quorum"] = false;
    (*known)["following"].clear();
    (*known)["waiting"] = state_->apart ? kApart : kDeadlocked;
  }
  if (known) return *known;
  return {{"quorum", false},
          {"voters", Json::array()},
          {"learners", Json::array()},
          {"leader", nullptr},
          {"revision", 0},
          {"bytes", 0},
          {"following", Json::array()},
          {"waiting", state_->starter.obstacle()}};
}

}  // namespace corrow
