#include "cluster/liveness.h"

#include <spdlog/spdlog.h>

#include "catalog/node_keys.h"
#include "catalog/urgent.h"
#include "cluster/address_check.h"
#include "membership/calls.h"
#include "membership/hold.h"
#include "membership/node_state.h"

namespace corrow::cluster {
namespace {

constexpr std::string_view kMethod = "liveness";
constexpr Duration kLongestRound = 1s;  // However long a node may be silent, it is soon up again.

}  // namespace

Liveness::Liveness(Context context)
    : context_(context),
      round_(std::clamp<Duration>(context.options.down_after / Vigil::kFewestRounds, 1ms, kLongestRound)),
      vigil_(std::make_shared<Vigil>(Process{context.self, context.incarnation},
                                     std::max(context.options.down_after / round_, Vigil::kFewestRounds))) {
  context_.peers.serve(std::string(kMethod), [vigil = vigil_](const Bytes& request, const std::stop_token&) {
    Ping ping;
    check(ping.ParseFromString(request), "a ping parses");
    return vigil->answer(ping).SerializeAsString();
  });
  pinger_ = run_periodically("pings", round_, std::bind_front(&Liveness::ping, this));
}

void Liveness::come_up() {
  mark_up();
  judge_ = run_periodically("liveness", round_ / 2, std::bind_front(&Liveness::judge, this));
}

std::shared_ptr<const Ring> Liveness::ring() {
  std::lock_guard lock(ring_mutex_);
  if (std::exchange(roster_, context_.map.roster()) != roster_)
    ring_ = std::make_shared<Ring>(roster_->nodes);
  return ring_;
}

void Liveness::ping(const std::stop_token& stop) {
  for (const auto& [node, ping] : vigil_->round(*ring(), voters_of(context_))) {
    context_.peers.unjudged().call(node, kMethod, ping.SerializeAsString(), Vigil::kFewestRounds * round_,
                                   stop, [vigil = vigil_, node](const Reply& reply) {
                                     if (Pong pong; reply && pong.ParseFromString(*reply))
                                       vigil->hear(node, pong);
                                   });
  }
}

void Liveness::judge(const std::stop_token& stop) {
  const Kv::Revision before = context_.catalog.view().revision();
  const Ping motion = vigil_->motion(*ring());
  if (motion.doubted().empty()) return;
  const Verdict verdict = put_to_voters(motion, stop);
  if (std::ranges::contains(verdict.reached, Process{context_.self, context_.incarnation})) mark_up();
  if (!verdict.lost.empty()) mark_down(context_.catalog, verdict.lost, before);
  if (std::ranges::contains(verdict.lost, context_.self, &Process::node))
    fail(Fault::kRetry, "{}", unreached(context_.options.self));
}

// Once most have answered, the rest get what is left of a round.
Verdict Liveness::put_to_voters(const Ping& motion, const std::stop_token& stop) {
  const auto start = Clock::now();
  const std::vector<NodeId> voters = voters_of(context_);
  Calls calls(context_.peers.unjudged());
  for (const NodeId voter : voters)
    calls.start(voter, voter, kMethod, motion.SerializeAsString(), Vigil::kFewestRounds / 2 * round_);
  std::vector<Pong> pongs;
  for (size_t ended = 0;;) {
    for (const Calls::Answer& answer : calls.wait(round_ / 10)) {
      ++ended;
      if (Pong pong; answer.reply && pong.ParseFromString(*answer.reply)) pongs.push_back(std::move(pong));
    }
    Verdict verdict(motion, pongs, voters.size());
    const bool is_settled = verdict.lost.size() + verdict.reached.size() == motion.doubted().size();
    const bool is_late = is_majority(pongs.size(), voters.size()) && Clock::now() - start >= round_;
    if (is_settled || is_late || ended == voters.size() || stop.stop_requested()) return verdict;
  }
}

void Liveness::mark_up() {
  const Urgent urgent;
  context_.catalog.transact([this](Transaction& transaction) {
    require_not_retired(transaction, context_.self);
    if (!state_of(transaction, context_.self).up)
      transaction.put(alive_key(context_.self), heartbeat_of(context_.incarnation));
  });
}

std::vector<NodeId> voters_of(Context context) {
  if (context.options.voters) return context.options.voters();
  return {std::from_range, context.map.roster()->nodes | std::views::keys};
}

void mark_down(Catalog& catalog, std::span<const Process> processes, Kv::Revision evidence_from) {
  const auto still_up = [&](const CatalogView& view) {
    std::set<NodeId> nodes;
    for (const auto& [node, incarnation] : processes) {
      const Record* record = view.find(alive_key(node));
      if (record && record->changed() <= evidence_from &&
          record->as<Heartbeat>()->incarnation() == incarnation)
        nodes.insert(node);
    }
    return nodes;
  };
  std::set<NodeId> nodes = still_up(catalog.view());
  if (nodes.empty()) return;  // Without asking etcd.
  const Urgent urgent;
  catalog.transact([&](Transaction& transaction) {
    nodes = still_up(transaction.unguarded());
    for (const NodeId node : nodes) {
      transaction.erase(alive_key(node));
      end_hold_unless_of(transaction, node);
    }
  });
  if (!nodes.empty()) spdlog::warn("{}", std::format("nodes {} do not answer, and are now down", nodes));
}

}  // namespace corrow::cluster
