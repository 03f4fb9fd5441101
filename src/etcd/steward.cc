#include "etcd/steward.h"

#include <spdlog/spdlog.h>

#include "etcd/forks.h"
#include "etcd/names.h"
#include "etcd/parking.h"
#include "etcd/version.h"
#include "membership/machines.h"

namespace corrow::etcd {
namespace {

using State = SeatHealth::State;

constexpr Duration kChangeTimeout = 2s;
constexpr Duration kShunnedFor = 3s;
constexpr Duration kSpreadingPause = 5s;
constexpr Duration kShortestSlowDiskPause = 1s;
constexpr Duration kLongestSlowDiskPause = 60s;
constexpr size_t kCandidatesPerStep = 8;
constexpr Duration kSeatsHoldFor = 2s;
constexpr Duration kComparisonPause = 2s;  // While some member has not been checked.
constexpr Duration kLeastUsualComparisonPause = 5s;
// Commits wait while the databases are hashed, which takes some 3 ns for each byte.
constexpr Duration kComparisonPausePerByte = 1500ns;
constexpr int kFailedComparisonsToWarn = 30;
constexpr int kMostWiderStarts = 2;
// Then two members that agree outvote a third.
constexpr Duration kWaitForWitnesses = 30s;

// etcd's start waits 10 s for each paused member, and then the database must cross the network.
Duration catch_up_time(int64_t bytes) { return 30s + bytes * 200ns; }

State state_of(const Seat& seat, const Reports& reports) {
  auto found = reports.find(seat.node());
  if (found == reports.end()) return State::kSilent;
  const Report& report = found->second;
  if (!report.running()) return State::kVacant;
  if (report.starting()) return State::kStarting;
  return report.member() == seat.member() && report.leader() != 0 ? State::kFollowing : State::kStruggling;
}

bool awaits_unparking(const Seat& seat) { return seat.parked() && seat.has_declaration(); }

api::IdRequest naming(uint64_t member) {
  api::IdRequest request;
  request.set_id(member);
  return request;
}

}  // namespace

Steward::Steward(const EtcdOptions& options, const Directory& directory, const Supervisors& supervisors,
                 Client& client, Starter& starter)
    : options_(options),
      directory_(directory),
      supervisors_(supervisors),
      client_(client),
      starter_(starter),
      compactor_(options.history),
      eligible_(directory.all()),
      wanted_(seats_wanted(options.founders.size(), eligible_)) {}

bool Steward::step(const Report& own) {
  if (following_at_.empty()) {
    seats_ = read_seats();
    leading_since_ = Clock::now();
  }
  const bool wants_spares = !all_staying_ || seats_.size() < wanted_;
  std::vector<NodeId> spares = candidates(wants_spares);
  const Reports reports = hear_from(spares);

  // The membership must be no older than the reports, or a member that has just joined could be erased. But
  // nothing is changed while all follow and none wants a seat, and each reading costs all members.
  const auto follows = [&](const Seat& seat) {
    return state_of(seat, reports) == State::kFollowing && !reports.at(seat.node()).leaving();
  };
  auto hold_until = std::exchange(seats_hold_until_, {});
  if (Clock::now() > hold_until || !spares.empty() || !std::ranges::all_of(seats_, follows)) {
    hold_until = Clock::now() + kSeatsHoldFor;
    const std::vector<Seat> before = std::exchange(seats_, read_seats());
    if (!std::ranges::equal(before, seats_, {}, &Seat::member, &Seat::member)) return true;
  }

  const std::vector<SeatHealth> health = assess(seats_, reports);
  Reports following;
  for (const SeatHealth& each : health) {
    if (each.state == State::kFollowing) following[each.seat.node()] = reports.at(each.seat.node());
  }
  const bool all_following = following.size() == seats_.size();
  all_staying_ = all_following && std::ranges::none_of(health, &SeatHealth::leaving);
  note_voters(health);
  if (fence(own, reports)) return true;
  if (stop_unfit(following,
                 [&](NodeId node, uint64_t) { return is_retired(node) || reports.at(node).log_damaged(); }))
    return true;
  if (leave_slow_disk(own, following)) return true;
  compactor_.step(client_.link(options_.self), own.revision());
  if (!all_staying_ && !wants_spares) return true;  // Look for spares before deciding.
  drop_spares(spares, [&](NodeId node) { return keeps_apart(reports.at(node), own, seats_); });
  if (voters_following().size() >= fewest_voters(options_.founders.size()))
    drop_spares(spares, [&](NodeId node) { return reports.at(node).leaving(); });
  // Or nodes that can't join would take turns for ever, ahead of a voter that has only restarted.
  if (std::ranges::contains(health, State::kVacant, &SeatHealth::state) &&
      seats_.size() > fewest_voters(options_.founders.size()))
    std::erase_if(spares, [this](NodeId node) { return shunned_until_[node] != Clock::time_point(); });

  wanted_now_ = wants_spares ? seats_for_now(spares) : wanted_;
  const auto spreader = wants_spares || spares.empty() ? std::nullopt : std::optional(spares.front());
  const auto change = next_change(health, spares, wanted_now_, catch_up_time(own.bytes()), spreader);
  if (change && awaits_witnesses(own, following, reports)) return false;
  const bool admitting = change && change->kind == MemberChange::Kind::kAdmit;
  // A learner copies the leader's database.
  const bool seeding = change && change->kind != MemberChange::Kind::kRemove;
  const auto is_sound = [&] { return compared_.sound.contains(own.member()); };
  if (seeding ? admitting || !is_sound() : !change) compare_voters(own, following, seeding);
  if (stop_unfit(following, [this](NodeId, uint64_t member) { return compared_.diverged.contains(member); }))
    return true;
  const bool needs_renewing = own.log_damaged() && !change && following.size() > quorum(seats_.size());
  if (compared_.diverged.contains(own.member())) {
    step_down(own, reports);
  } else if (change == MemberChange{MemberChange::Kind::kRemove, options_.self} || needs_renewing) {
    hand_over(own.member());
  } else if (seeding && !is_sound()) {
    return false;
  } else if (admitting) {
    park_for(change->node, reports);
    admit(change->node, reports.at(change->node), own);
  } else if (change) {
    carry_out(*change, *std::ranges::find(seats_, change->node, &Seat::node), reports);
  } else if (const auto parked = std::ranges::find_if(seats_, awaits_unparking); parked != seats_.end()) {
    if (std::ranges::none_of(seats_, &Seat::learner)) unpark(*parked);
  } else if (all_following) {
    free_space(own, following);
    seats_hold_until_ = hold_until;
  }
  if (change) seats_ = read_seats();
  return change || std::ranges::any_of(seats_, &Seat::learner);
}

// A member that missed a declaration may still run, with other entries under the same terms and indexes. etcd
// shuts out only one that has been removed. True if the seats have changed.
bool Steward::fence(const Report& own, const Reports& reports) {
  const auto is_untold = [&](const Seat& seat) {
    if (own.declaration() == 0 || !seat.has_declaration() || seat.declaration() == own.declaration())
      return false;
    const auto report = reports.find(seat.node());
    return report == reports.end() ||
           (report->second.running() && report->second.declaration() != own.declaration());
  };
  const std::vector<Seat> untold(std::from_range, seats_ | std::views::filter(is_untold));
  size_t voters = std::ranges::count(seats_, false, &Seat::learner);
  std::set<NodeId> others = voters_following();
  for (const Seat& seat : untold) others.erase(seat.node());
  // If the quorum needs some of them, release 0.7.0 has started them beside the others.
  const bool are_needed = others.size() < quorum(voters);
  has_fenced_ = !unseated_ && (untold.empty() || (are_needed && voters_following().size() >= quorum(voters)));
  if (has_fenced_ || are_needed) return false;

  keep_seat();
  for (const Seat& seat : untold) {
    if (!seat.learner() && voters > fewest_voters(options_.founders.size())) {
      --voters;
    } else if (!seat.learner() && seat.node() != kUnknownNode) {
      unseated_ = seat.node();
    }
    carry_out({MemberChange::Kind::kRemove, seat.node()}, seat, reports);
    keep_seat();
  }
  seats_ = read_seats();
  return true;
}

// The seat goes to a member that never runs, so that a quorum stays as large as it was. It stays parked,
// since a member ends if one that it dials has removed it, in whatever history.
void Steward::keep_seat() {
  if (unseated_ && !std::ranges::contains(read_seats(), *unseated_, &Seat::node)) {
    api::MemberAddRequest request;
    request.add_peer_urls(parking_url(*unseated_));
    api::MemberAddResponse response;
    Context context(kChangeTimeout);
    expect_ok(client_.link(options_.self).cluster.MemberAdd(&context, request, &response));
    record_change();
  }
  unseated_.reset();
}

// A log shows that an entry was committed only once it has another. Until then, a cold start would need a
// quorum of the earlier voters too.
void Steward::record_change() { client_.prove_quorum(client_.link(options_.self), kChangeTimeout); }

// A member may go on voting, and even be elected, though its node can't look after any other: the node hangs,
// or is retired, and a key is checked only on the calls that a node makes. One that is down but answers is
// starting. Nor would a slow one be quick to give up the lead.
void Steward::follow(const Report& own) {
  rest();
  const std::vector<NodeId> voters = client_.voters();
  if (!std::ranges::contains(voters, options_.self)) return;
  if (!std::ranges::contains(seats_, own.leader(), &Seat::member))
    seats_ = client_.read_seats(client_.link(options_.self), kChangeTimeout);
  const auto leader = std::ranges::find(seats_, own.leader(), &Seat::member);
  if (leader == seats_.end() || leader->node() == kUnknownNode) return;
  const NodeId node = leader->node();
  const auto ask_for_lead = [&](std::string_view why) {
    spdlog::warn("catalog: node {} leads though it is {}, so this node asks for the lead", node, why);
    move_lead(node, own.member());
  };
  if (is_retired(node)) return ask_for_lead("retired");
  if (is_down(node) && supervisors_.survey({node}).empty()) return ask_for_lead("down");
  const bool is_fit = own.disk() == Report::QUICK && !own.leaving() && !own.log_damaged();
  if (is_fit && lead_timer_.finds_slow(options_.self, node, voters)) ask_for_lead("slow");
}

void Steward::set_cores(NodeId node, unsigned cores) {
  std::lock_guard lock(mutex_);
  cores_[node] = cores;
}

// None while a node of an earlier release runs, which may have any number.
Cores Steward::cores() const {
  std::lock_guard lock(mutex_);
  const auto is_untold = [this](const auto& node) { return node.second == 0 && !down_.contains(node.first); };
  return std::ranges::any_of(cores_, is_untold) ? Cores() : cores_;
}

void Steward::set_down(NodeId node, bool down) {
  std::lock_guard lock(mutex_);
  down ? void(down_.insert(node)) : void(down_.erase(node));
}

bool Steward::is_down(NodeId node) const {
  std::lock_guard lock(mutex_);
  return down_.contains(node);
}

void Steward::set_retired(std::set<NodeId> nodes) {
  std::lock_guard lock(mutex_);
  retired_ = std::move(nodes);
}

bool Steward::is_retired(NodeId node) const {
  std::lock_guard lock(mutex_);
  return retired_.contains(node);
}

// Asks the seated nodes and `spares`, and drops from `spares` those that do not answer or could not join. A
// retired node counts as dead unless it runs a member.
Reports Steward::hear_from(std::vector<NodeId>& spares) {
  std::set<NodeId> nodes(spares.begin(), spares.end());
  nodes.insert_range(seats_ | std::views::transform(&Seat::node));
  nodes.erase(kUnknownNode);
  Reports reports = supervisors_.survey(nodes);
  std::erase_if(reports,
                [this](const auto& entry) { return !entry.second.running() && is_retired(entry.first); });
  drop_spares(spares, [&](NodeId node) {
    return !reports.contains(node) || is_retired(node) ||
           series_of(reports.at(node)) < oldest_series(seats_, reports);
  });
  return reports;
}

// Puts the spares first whose machines have no seat. Only they get one beyond the founders' number, or two
// machines might come to hold most.
size_t Steward::seats_for_now(std::vector<NodeId>& spares) const {
  const cluster::Machines machines(eligible_);
  const auto is_alone = [&](NodeId node) {
    return std::ranges::none_of(
        seats_, [&](const Seat& seat) { return machines.of(seat.node()) == machines.of(node); });
  };
  std::ranges::stable_partition(spares, is_alone);
  if (spares.empty() || is_alone(spares.front())) return wanted_;
  return std::clamp<size_t>(seats_.size(), options_.founders.size(), wanted_);
}

// Other nodes are then asked before these.
void Steward::drop_spares(std::vector<NodeId>& spares, const std::function<bool(NodeId)>& unfit) {
  for (const NodeId node : spares | std::views::filter(unfit)) failed_at_[node] = Clock::now();
  std::erase_if(spares, unfit);
}

// Linearizable, which etcd 3.4's list of members alone is not.
std::vector<Seat> Steward::read_seats() {
  Link& local = client_.link(options_.self);
  client_.read_current(local, Context(options_.election_timeout));
  return client_.read_seats(local, kChangeTimeout);
}

std::vector<SeatHealth> Steward::assess(const std::vector<Seat>& seats, const Reports& reports) {
  const auto now = Clock::now();
  std::map<uint64_t, Clock::time_point> following_at;
  std::vector<SeatHealth> health;
  const Cores cores = this->cores();
  for (const Seat& seat : seats) {
    const State state = state_of(seat, reports);
    const bool starts_afresh = state == State::kFollowing || !following_at_.contains(seat.member());
    const auto since = following_at[seat.member()] = starts_afresh ? now : following_at_[seat.member()];
    health.push_back({seat, state, now - since,
                      state == State::kFollowing && reports.at(seat.node()).leaving(),
                      crowding_of(seat.node(), seats, directory_, cores)});
  }
  following_at_ = std::move(following_at);
  return health;
}

void Steward::note_voters(const std::vector<SeatHealth>& health) {
  std::lock_guard lock(mutex_);
  voters_following_.clear();
  for (const SeatHealth& each : health) {
    if (!each.seat.learner() && (each.state == State::kFollowing || each.state == State::kStarting))
      voters_following_.insert(each.seat.node());
  }
}

std::set<NodeId> Steward::voters_following() const {
  std::lock_guard lock(mutex_);
  return voters_following_;
}

// Ever more seldom, since a try holds up commits, and the lead may come straight back for another reason.
bool Steward::leave_slow_disk(const Report& own, const Reports& following) {
  if (own.disk() == Report::QUICK) slow_disk_pause_ = {};
  if (own.disk() != Report::SLOW || Clock::now() < left_slow_disk_at_ + slow_disk_pause_) return false;
  std::vector<Seat> heirs = seats_;
  std::erase_if(heirs, [&](const Seat& seat) {
    const auto report = following.find(seat.node());
    return seat.learner() || report == following.end() || report->second.disk() != Report::QUICK ||
           report->second.leaving();
  });
  if (heirs.empty()) return false;
  spdlog::warn("catalog: this node's disk is slow, so it gives up the lead");
  hand_over_among(heirs, own.member());
  left_slow_disk_at_ = Clock::now();
  slow_disk_pause_ = std::clamp(2 * slow_disk_pause_, kShortestSlowDiskPause, kLongestSlowDiskPause);
  return true;
}

void Steward::refresh_eligible() {
  if (!options_.listed_nodes) return;
  try {
    eligible_ = options_.listed_nodes();
  } catch (const Error&) {
    return;  // Someone may be writing the list. The last good one holds.
  }
  std::erase_if(eligible_,
                [this](const NodeAddress& node) { return !directory_.find(node.id) || is_retired(node.id); });
  wanted_ = seats_wanted(options_.founders.size(), eligible_);
}

// A few nodes without a seat: those that failed longest ago, then the least crowded. Unless `any`, only
// those that would spread the seats.
std::vector<NodeId> Steward::candidates(bool any) {
  if (!any && Clock::now() < next_spreading_) return {};
  if (!any) next_spreading_ = Clock::now() + kSpreadingPause;
  refresh_eligible();
  const Cores cores = this->cores();
  std::vector<NodeId> free(std::from_range, eligible_ | std::views::transform(&NodeAddress::id));
  std::erase_if(free, [&](NodeId node) {
    return std::ranges::contains(seats_, node, &Seat::node) || Clock::now() <= shunned_until_[node] ||
           (!any && (is_down(node) || is_retired(node) || !would_spread(node, seats_, directory_, cores)));
  });
  std::ranges::sort(free, {}, [&](NodeId node) {
    return std::tuple(failed_at_[node], crowding_of(node, seats_, directory_, cores), node);
  });
  free.resize(std::min(free.size(), kCandidatesPerStep));
  return free;
}

void Steward::park_for(NodeId joiner, const Reports& reports) {
  std::vector<Seat> silent = seats_;
  std::erase_if(silent, [&](const Seat& seat) { return seat.parked() || reports.contains(seat.node()); });
  for (Seat seat : unresolved_by(joiner, silent, supervisors_.transport)) {
    spdlog::warn("catalog: the name of node {} does not resolve, so node {} joins without it", seat.node(),
                 joiner);
    seat.set_parked(true);
    set_address(client_.link(options_.self), seat, directory_);
  }
}

// As soon as may be, since a parked member that comes back can't be sent a database.
void Steward::unpark(Seat seat) {
  seat.set_parked(false);
  set_address(client_.link(options_.self), seat, directory_);
}

void Steward::admit(NodeId node, const Report& report, const Report& own) {
  api::MemberAddRequest request;
  request.add_peer_urls(peer_url(directory_, node));
  request.set_is_learner(true);
  api::MemberAddResponse response;
  Context context(kChangeTimeout);
  expect_ok(client_.link(options_.self).cluster.MemberAdd(&context, request, &response));
  spdlog::info("catalog: node {} joins as a learner", node);

  Order order;
  order.set_kind(Order::JOIN);
  order.set_ticket(report.ticket());
  order.set_generation(own.generation());
  order.set_declaration(own.declaration());
  *order.mutable_forks() = own.forks();
  for (const Seat& seat : client_.seats_of(response.members())) *order.add_seats() = seat;
  supervisors_.send({{node, order}}, kChangeTimeout);
}

bool Steward::stop_member(NodeId node, const Report& report) {
  Order order;
  order.set_kind(Order::STOP);
  order.set_ticket(report.ticket());
  return !supervisors_.send({{node, order}}, kChangeTimeout).empty();
}

// A Roll that lacks a new witness must find that out. So as many members as it may leave out, and one more,
// must list the learner first.
void Steward::introduce(const Seat& learner) {
  if (introduced_ == learner.member()) return;
  const auto lists_it = [&](Link& member, Context&) {
    if (!std::ranges::contains(client_.read_seats(member, client_.patience()), learner.member(),
                               &Seat::member))
      fail(Fault::kRetry, "node {}'s member has not heard of the learner", member.node);
    return true;
  };
  client_.call_witnesses(lists_it, lists_it);
  introduced_ = learner.member();
}

void Steward::carry_out(const MemberChange& change, const Seat& seat, const Reports& reports) {
  // A member runs on for a moment after its own removal, and panics if it is then asked for its status.
  if (const auto report = reports.find(seat.node());
      change.kind == MemberChange::Kind::kRemove && report != reports.end() && report->second.running())
    stop_member(seat.node(), report->second);
  if (change.kind == MemberChange::Kind::kPromote) {
    introduce(seat);
    Order order;
    order.set_sync(true);
    if (supervisors_.send({{seat.node(), order}}, kChangeTimeout).empty()) return;
  }
  auto& cluster = client_.link(options_.self).cluster;
  Context context(kChangeTimeout);
  api::Nothing response;
  if (change.kind == MemberChange::Kind::kPromote) {
    const grpc::Status status = cluster.MemberPromote(&context, naming(seat.member()), &response);
    if (status.error_code() == grpc::FAILED_PRECONDITION) return;  // It has not caught up yet.
    expect_ok(status);
    spdlog::info("catalog: node {} votes", seat.node());
    shunned_until_.erase(seat.node());
    record_change();
    std::lock_guard lock(mutex_);
    voters_following_.insert(seat.node());  // Its node waits for this, and the next step may be slow.
    return;
  }
  expect_ok(cluster.MemberRemove(&context, naming(seat.member()), &response));
  if (seat.learner()) {
    failed_at_[seat.node()] = Clock::now();
    shunned_until_[seat.node()] = Clock::now() + kShunnedFor;
  }
  record_change();
  spdlog::info("catalog: node {} gives up its seat", seat.node());
}

// Unless `at_once`: soon after a member is first seen, and as often as the catalog's size allows.
void Steward::compare_voters(const Report& own, const Reports& following, bool at_once) {
  std::set<NodeId> voters;
  for (const Seat& seat : seats_) {
    if (!seat.learner() && following.contains(seat.node())) voters.insert(seat.node());
  }
  const auto all_checked = [&] {
    return std::ranges::all_of(voters, [&](NodeId node) {
      const uint64_t member = following.at(node).member();
      return compared_.sound.contains(member) || compared_.diverged.contains(member);
    });
  };
  const Duration usual = std::min(options_.comparison_period,
                                  kLeastUsualComparisonPause + own.bytes() * kComparisonPausePerByte);
  if (!at_once && Clock::now() < compared_at_ + (all_checked() ? usual : kComparisonPause)) return;
  compared_ = compare_databases(client_, voters, own.bytes());
  compared_at_ = Clock::now();
  failed_comparisons_ = all_checked() ? 0 : failed_comparisons_ + 1;
  if (failed_comparisons_ % kFailedComparisonsToWarn == kFailedComparisonsToWarn - 1)
    spdlog::warn("catalog: the members' databases can't all be compared, so a damaged one may keep its seat");
}

// A cold start runs a bare quorum, of which two may be damaged. Then only the other voters' databases can
// tell who is right, so they are started too before any of them loses its seat. True while that holds up
// changes.
bool Steward::awaits_witnesses(const Report& own, const Reports& following, const Reports& reports) {
  const auto is_settled = [this] { return compared_.sound.size() >= client_.witnesses_needed(); };
  size_t voters = 0, absent = 0, gone = 0, could_resume = 0;
  for (const Seat& seat : seats_ | std::views::filter(std::not_fn(&Seat::learner))) {
    ++voters;
    if (const auto report = reports.find(seat.node()); report == reports.end()) {
      ++absent;
    } else if (!report->second.running()) {
      ++(report->second.log().member() == seat.member() ? could_resume : gone);
    }
  }
  if (is_settled() || absent < absent_at_wider_start_) wider_starts_ = 0;
  if (is_settled() || could_resume == 0) return false;
  compare_voters(own, following, /*at_once=*/true);
  if (is_settled()) return false;
  if (!compared_.disputed || wider_starts_ >= kMostWiderStarts) return compared_.sound.empty();
  if (needs_absent(voters, absent, gone, failures_tolerated(options_.founders.size())))
    return compared_.sound.empty() || Clock::now() < leading_since_ + kWaitForWitnesses;
  spdlog::warn("catalog: the members that run disagree, so it starts again with more of them");
  ++wider_starts_;
  absent_at_wider_start_ = absent;
  starter_.start_widely(reports);
  rest();
  return true;
}

// It then loses its seat. But its log is sound, so it stays while the quorum needs it.
bool Steward::stop_unfit(const Reports& following, const std::function<bool(NodeId, uint64_t)>& is_unfit) {
  const auto votes = [&](const Seat& seat) { return !seat.learner() && following.contains(seat.node()); };
  const size_t voters = std::ranges::count(seats_, false, &Seat::learner);
  if (std::cmp_less_equal(std::ranges::count_if(seats_, votes), quorum(voters))) return false;
  for (const auto& [node, report] : following) {
    if (node != options_.self && is_unfit(node, report.member())) return stop_member(node, report);
  }
  return false;
}

// This member's database is damaged, and a learner may have copied it.
void Steward::step_down(const Report& own, const Reports& reports) {
  const auto learner = std::ranges::find_if(seats_, &Seat::learner);
  if (learner != seats_.end()) carry_out({MemberChange::Kind::kRemove, learner->node()}, *learner, reports);
  hand_over(own.member());
}

// etcd counts pages as free only as it goes on writing. So under an alarm, only trying tells if there are
// any.
void Steward::free_space(const Report& own, const Reports& following) {
  const auto is_crowded = [&](const Report& report) {
    return own.alarmed() ? is_full(report, options_.quota_bytes) : is_bloated(report);
  };
  if (own.alarmed() && std::ranges::none_of(following | std::views::values, is_crowded))
    return lift_alarms(client_.link(options_.self));
  for (const auto& [node, report] : following) {
    if (!is_crowded(report) || !report.can_defragment()) continue;
    if (node == options_.self && following.size() > 1) return hand_over(own.member());
    if (Clock::now() < next_defragment_[node]) return;
    defragment(supervisors_, node, report);
    next_defragment_[node] = Clock::now() + time_to_read(report.bytes());
    return;
  }
}

void Steward::rest() {
  following_at_.clear();
  seats_hold_until_ = {};
  compared_ = {};
  unseated_.reset();
  has_fenced_ = false;
  note_voters({});
}

void Steward::hand_over_among(const std::vector<Seat>& seats, uint64_t own_member) {
  auto others = seats | std::views::filter([&](const Seat& seat) {
                  return !seat.learner() && seat.member() != own_member &&
                         !compared_.diverged.contains(seat.member()) && !is_retired(seat.node());
                });
  // Among equals the next in turn, so that two unfit members can't pass the lead back and forth.
  auto heir = std::ranges::max_element(others, {}, [&](const Seat& seat) {
    return std::pair(following_at_[seat.member()], seat.node() > options_.self);
  });
  if (heir != others.end()) move_lead(options_.self, heir->member());
}

void Steward::move_lead(NodeId leader, uint64_t heir) {
  Context context(options_.election_timeout);
  api::Nothing response;
  // If this fails, the cost is an election, or another try.
  std::ignore = client_.link(leader).maintenance.MoveLeader(&context, naming(heir), &response);
}

}  // namespace corrow::etcd
