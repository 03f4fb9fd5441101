#include "etcd/starter.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "etcd/fence.h"
#include "etcd/names.h"

namespace corrow::etcd {
namespace {

constexpr Duration kTurn = 500ms;            // Nodes try in order of id, this far apart.
constexpr Duration kWaitForAbsent = 1s;      // One that starts with the others need not rejoin.
constexpr Duration kWaitForOrders = 1500ms;  // Another node's orders may still be arriving.
constexpr Duration kLongestHeadStart = kWaitForOrders / 2;
constexpr Duration kWaitForElection = 10s;
constexpr uint32_t kMostDoublings = 6;
constexpr Duration kQuietAtFirst = 3s;
constexpr Duration kOrderTimeout = 10s;
constexpr Duration kLeaderPoll = 25ms;
constexpr std::string_view kLed = "a member has a leader, but this node has not reached it yet";
constexpr std::string_view kUnfounded =
    "no node that answers has ever had a catalog. If the cluster is new, run `corrow catalog found`. If not, "
    "start the other nodes, or restore a backup";

bool has_leader(const Reports& reports) {
  return std::ranges::any_of(reports | std::views::values, &Report::leader);
}

// A busy machine or a large catalog makes a member slow to start, so each start gets twice as long as the
// last. The member does the counting, or the node that has tried least would cut short the others' tries.
bool may_yet_elect(const Report& report, const StartPlan& plan) {
  const Duration first = plan.under_way ? kWaitForElection : kWaitForOrders;
  const uint32_t doublings = std::min(std::max(report.starts(), 1U) - 1, kMostDoublings);
  return report.running() && report.leaderless_ms() * 1ms < first * (1 << doublings);
}

bool may_yet_elect(const Reports& reports, const StartPlan& plan) {
  return std::ranges::any_of(reports | std::views::values,
                             [&](const Report& report) { return may_yet_elect(report, plan); });
}

std::set<NodeId> parked_among(const std::set<NodeId>& nodes, const Reports& reports) {
  std::set<NodeId> parked;
  for (const NodeId node : nodes) {
    for (const Voters& voters : reports.at(node).log().voters()) {
      for (const Seat& seat : voters.seats())
        if (seat.parked() && nodes.contains(seat.node())) parked.insert(seat.node());
    }
  }
  return parked;
}

bool is_any(NodeId) { return true; }

// `order` for each of the nodes that `wanted` picks, with that node's ticket.
std::map<NodeId, Order> addressed(const Order& order, const Reports& reports,
                                  const std::function<bool(NodeId)>& wanted) {
  std::map<NodeId, Order> orders;
  for (const auto& [node, report] : reports) {
    if (wanted(node)) orders.emplace(node, order).first->second.set_ticket(report.ticket());
  }
  return orders;
}

}  // namespace

bool Starter::step() {
  Reports reports = look_around();
  if (has_leader(reports)) {
    rest();
    return true;
  }
  Plan plan = plan_for(reports);
  if (plan && plan->kind == Order::FOUND) plan = std::unexpected(kUnfounded);
  // All nodes are asked only when a start is due, and not at each election.
  if (plan && !may_yet_elect(reports, *plan)) plan = plan_with_all(reports);
  if (!plan) {
    possible_since_.reset();
    if (has_waited_long() && std::exchange(logged_obstacle_, plan.error()) != plan.error())
      spdlog::warn("catalog: no quorum: {}", plan.error());
    return has_waited_long();
  }
  if (may_yet_elect(reports, *plan)) {
    possible_since_.reset();
    return has_waited_long();
  }
  if (!possible_since_) possible_since_ = Clock::now();
  if (is_due(*plan)) {
    possible_since_.reset();
    start(plan->kind, reports, {});
  }
  return false;
}

void Starter::rest() {
  possible_since_.reset();
  logged_obstacle_.clear();
  led_at_ = Clock::now();
}

void Starter::found() {
  Reports reports = look_around();
  const Plan plan = plan_with_all(reports);
  if (has_leader(reports) || has_a_past(reports))
    fail(Fault::kConflict, "this cluster already has a catalog, or has had one; nothing was changed");
  if (!plan) throw Error(Fault::kRetry, plan.error());
  if (may_yet_elect(reports, *plan)) fail(Fault::kRetry, "the members are starting");
  start(Order::FOUND, reports, {});
  for (const auto give_up = Clock::now() + kWaitForElection; !has_leader(supervisors_.survey(plan->nodes));) {
    if (Clock::now() > give_up) fail(Fault::kRetry, "the members have elected no leader");
    std::this_thread::sleep_for(kLeaderPoll);
  }
}

void Starter::declare_lost(const std::set<NodeId>& lost) {
  if (lost.empty()) fail(Fault::kInput, "name the nodes that are lost");
  for (NodeId node : lost) {
    if (!directory_.find(node)) fail(Fault::kInput, "node {} is not in the cluster", node);
  }
  if (const Reports alive = supervisors_.survey(lost); !alive.empty())
    fail(Fault::kConflict, "node {} answers, so it is not lost", alive.begin()->first);
  start_now(lost);
}

void Starter::start_now(const std::set<NodeId>& lost) {
  Reports reports = look_around();
  const Plan plan = plan_with_all(reports, lost);
  if (has_leader(reports))
    fail(Fault::kConflict,
         "the catalog has a leader, which replaces dead voters by itself; nothing was declared");
  if (!plan) throw Error(Fault::kConflict, plan.error());
  if (plan->kind == Order::FOUND) throw Error(Fault::kConflict, std::string(kUnfounded));
  if (!lost.empty()) spdlog::warn("catalog: {}", std::format("an operator has declared nodes {} lost", lost));
  start(plan->kind, reports, lost);
}

void Starter::start_widely(const Reports& reports) { start(Order::RESUME, reports, {}, /*widely=*/true); }

std::string Starter::obstacle() {
  Reports reports = look_around();
  Plan plan = has_leader(reports) ? Plan(std::unexpected(kLed)) : plan_for(reports);
  if (plan) plan = plan_with_all(reports);
  if (!plan) return plan.error();
  if (plan->kind == Order::FOUND && !plan->under_way) return std::string(kUnfounded);
  if (const std::set<NodeId> parked = parked_among(plan->nodes, reports); !parked.empty()) {
    return std::format(
        "the members are starting, but nodes {} were away and may be unable to catch up; if this lasts, "
        "restore a backup",
        parked);
  }
  std::set<NodeId> slow = plan->nodes;
  std::erase_if(slow, [&](NodeId node) { return reports.at(node).disk() != Report::SLOW; });
  if (slow.empty()) return "the members are starting";
  return std::format(
      "the members are starting, but nodes {} have slow disks; if this lasts, stop those nodes", slow);
}

Starter::Plan Starter::plan_for(const Reports& reports, const std::set<NodeId>& lost) const {
  Plan plan = plan_start(options_.founders, reports, lost);
  if (plan && plan->kind == Order::RESTORE && !std::ranges::contains(options_.founders, options_.self))
    return std::unexpected(
        "the founders are about to restore the catalog, unless all of them have been retired");
  return plan;
}

// Adds the reports of all other listed nodes.
Starter::Plan Starter::plan_with_all(Reports& reports, const std::set<NodeId>& lost) {
  const auto [nodes, slip] = listed();
  std::set<NodeId> unheard(std::from_range, nodes | std::views::transform(&NodeAddress::id));
  const auto drop_heard = [&] {
    std::erase_if(unheard, [&](NodeId node) { return reports.contains(node); });
  };
  drop_heard();
  reports.merge(supervisors_.survey(unheard));
  drop_heard();
  if (has_leader(reports)) return std::unexpected(std::string(kLed));
  Plan plan = plan_for(reports, lost);
  if (!plan) return plan;
  if (const auto lack = too_few(nodes, reports)) {
    if (!any_refuses_key(supervisors_.transport, unheard, kWaitForAbsent))
      return std::unexpected(*lack + slip);
    return std::unexpected(
        "this node has been retired, so its key is refused; stop it, and before a restore name another under "
        "`founders` in nodes.toml");
  }
  if (plan->kind == Order::RESTORE) plan->hears_all = unheard.empty();
  return plan;
}

Starter::Listed Starter::listed() const {
  std::vector<NodeAddress> nodes = directory_.all();
  std::string slip;
  try {
    if (options_.listed_nodes) nodes = options_.listed_nodes();
  } catch (const Error& error) {
    slip = std::format(". Node {}'s nodes.toml can't be read, so none is unlisted: {}", options_.self,
                       error.what());
  }
  const std::set<NodeId> retired = options_.retired_nodes();
  std::erase_if(
      nodes, [&](const NodeAddress& node) { return retired.contains(node.id) || !directory_.find(node.id); });
  return {nodes, slip};
}

void Starter::require_enough(const Reports& reports) const {
  if (const auto lack = too_few(listed().nodes, reports)) throw Error(Fault::kRetry, *lack);
}

bool Starter::has_waited_long() const { return Clock::now() - led_at_.load() > kQuietAtFirst; }

// Asks the founders, then whoever votes according to their logs; and everyone, if they have no logs.
Reports Starter::look_around() {
  std::set<NodeId> asked;
  std::set<NodeId> next(options_.founders.begin(), options_.founders.end());
  next.insert(options_.self);
  Reports reports;
  while (!next.empty() && !has_leader(reports)) {
    reports.merge(supervisors_.survey(next));
    asked.merge(next);
    next.clear();
    for (const Report& report : reports | std::views::values) {
      for (const Voters& voters : report.log().voters())
        next.insert_range(voters.seats() | std::views::transform(&Seat::node));
    }
    auto wants_restore = std::ranges::any_of(reports | std::views::values, &Report::has_backup);
    auto has_answered = [&](NodeId node) { return reports.contains(node); };
    if ((next.empty() || wants_restore) &&
        (std::ranges::all_of(options_.founders, has_answered) || has_waited_long()))
      next.insert_range(directory_.all() | std::views::transform(&NodeAddress::id));
    std::erase_if(next, [&](NodeId node) { return asked.contains(node) || !directory_.find(node); });
  }
  return reports;
}

bool Starter::is_due(const StartPlan& plan) const {
  const auto turn = std::distance(plan.nodes.begin(), plan.nodes.lower_bound(options_.self)) +
                    (plan.nodes.contains(options_.self) ? 0 : std::ssize(plan.nodes));
  return Clock::now() - *possible_since_ >= turn * kTurn + (plan.hears_all ? 0s : kWaitForAbsent);
}

void Starter::start(Order::Kind kind, const Reports& reports, const std::set<NodeId>& lost, bool widely) {
  Order order;
  order.set_kind(Order::STOP);
  Reports stopped = supervisors_.send(addressed(order, reports, is_any), kOrderTimeout);
  for (Report& report : stopped | std::views::values) {
    if (widely) report.set_starts(1);  // As after a try that failed.
  }
  const auto plan = plan_start(options_.founders, stopped, lost);
  if (!plan || plan->kind != kind)
    fail(Fault::kRetry, "the nodes changed while the catalog was being started");
  // A wider start goes on with a history that had a leader just now.
  if (!widely) require_enough(stopped);
  if (plan->mark) stopped = spread_mark(*plan, std::move(stopped));
  spdlog::info("catalog: {}",
               std::format("no leader; ordering nodes {} to {}", plan->nodes, Order::Kind_Name(kind)));

  auto is_chosen = [&](NodeId node) { return plan->nodes.contains(node); };
  order.set_generation(plan->generation);
  if (kind == Order::RESTORE) {
    order.set_kind(Order::ERASE);
    supervisors_.send(addressed(order, stopped, std::not_fn(is_chosen)), kOrderTimeout);
  }
  order.set_kind(kind);
  order.set_token(random_id());
  order.set_declaration(plan->mark && kind == Order::RESUME ? random_id() : plan->declaration);
  *order.mutable_forks() = to_message(plan->forks);
  // A member that resumes has the others in its log, even those that its node's list lacks.
  if (kind != Order::RESUME) {
    for (NodeId node : plan->nodes) order.add_seats()->set_node(node);
  }
  auto orders = addressed(order, stopped, is_chosen);
  if (kind == Order::FOUND) give_head_start(orders);
  if (supervisors_.send(orders, kOrderTimeout).size() < orders.size())
    fail(Fault::kRetry, "not every member of the catalog has started");
}

// Its number is reserved first. So the mark of a start that is cut short is below that of every later one.
Reports Starter::spread_mark(const StartPlan& plan, Reports stopped) {
  const auto send_to_all = [&](const Order& order) {
    stopped = supervisors_.send(addressed(order, stopped, is_any), kOrderTimeout);
    require_enough(stopped);
    if (!std::ranges::includes(stopped | std::views::keys, plan.nodes))
      fail(Fault::kRetry, "not every member of the catalog could sync its mark");
  };
  Order order;
  order.set_kind(Order::STOP);
  order.set_generation(plan.mark->number());
  send_to_all(order);
  *order.mutable_mark() = *plan.mark;
  send_to_all(order);
  return stopped;
}

// A new member first asks the others, in order of URL, until one answers; and each that is itself still
// asking costs it a second. So the first in that order gets its order alone, and is waited for, unless
// it is so slow that those seconds hardly count.
void Starter::give_head_start(std::map<NodeId, Order>& orders) {
  const NodeId first = std::ranges::min(orders | std::views::keys, {},
                                        [this](NodeId node) { return peer_url(directory_, node); });
  Reports report = supervisors_.send({{first, orders.extract(first).mapped()}}, kOrderTimeout);
  const auto give_up = Clock::now() + kLongestHeadStart;
  while (Clock::now() < give_up && !report[first].has_log() && report[first].leader() == 0) {
    if (!report[first].running()) fail(Fault::kRetry, "node {}'s member did not start", first);
    std::this_thread::sleep_for(10ms);
    report = supervisors_.survey({first});
  }
}

}  // namespace corrow::etcd
