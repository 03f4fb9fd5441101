#include "membership/vigil.h"

#include <algorithm>

namespace corrow::cluster {
namespace {

constexpr size_t kSuccessors = 3;  // Any two observers may be at fault.
// These count rounds.
constexpr int64_t kDoubtAfter = 2;
constexpr int64_t kLately = Vigil::kFewestRounds / 2;

}  // namespace

Vigil::Watch& Vigil::watch(Process process, int64_t rounds) {
  Watch& watch = watches_.try_emplace(process, round_).first->second;
  watch.wanted_until = std::max(watch.wanted_until, round_ + rounds);
  return watch;
}

// A silent node's own successors may have no observer left, so each makes room for as many more.
void Vigil::watch_successors(const Ring& ring) {
  const std::optional<size_t> own = ring.place_of(self_);
  if (!own) return;
  const std::vector<Process>& all = ring.all();
  for (size_t step = 1, reach = kSuccessors; step <= reach && step < all.size(); ++step) {
    const Process next = all[(*own + step) % all.size()];
    if (missed(watch(next, 0)) > 0 && !was_just_heard(next.node) && !is_cut_off()) reach += kSuccessors;
  }
}

void Vigil::note_touch(std::span<const NodeId> voters) {
  std::erase_if(heard_in_, [this](const auto& heard) { return round_ - heard.second >= kLately; });
  const auto answers = [this](NodeId voter) { return voter == self_.node || heard_in_.contains(voter); };
  const bool in_touch = std::ranges::contains(voters, self_.node) &&
                        is_majority(std::ranges::count_if(voters, answers), voters.size());
  rounds_in_touch_ = in_touch ? rounds_in_touch_ + 1 : 0;
  const bool hears_voter =
      in_touch || std::ranges::any_of(voters, std::bind_front(&Vigil::was_just_heard, this));
  rounds_without_voter_ = hears_voter ? 0 : rounds_without_voter_ + 1;
}

bool Vigil::was_just_heard(NodeId node) const {
  const auto heard = heard_in_.find(node);
  return heard != heard_in_.end() && heard->second == round_ - 1;
}

// While the voters could not hear each other, silence said nothing.
bool Vigil::is_lost(const Watch& watch) const {
  return std::min(missed(watch), rounds_in_touch_) >= rounds_to_down_;
}

// The second leaves time to try each voter.
bool Vigil::is_cut_off() const {
  return rounds_unanswered_ > kDoubtAfter || rounds_without_voter_ > kLately + kFewestRounds;
}

std::map<NodeId, Ping> Vigil::round(const Ring& ring, std::span<const NodeId> voters) {
  std::lock_guard lock(mutex_);
  ++round_;
  note_touch(voters);
  watch_successors(ring);
  const bool votes = std::ranges::contains(voters, self_.node);
  const auto is_doubted = [&](Process process, const Watch& watch) {
    return missed(watch) >= kDoubtAfter && ring.place_of(process);
  };
  std::erase_if(watches_, [&](const auto& each) {
    return each.second.wanted_until < round_ && !(votes && is_doubted(each.first, each.second));
  });

  std::map<NodeId, Ping> pings;
  Ping report;
  // If no successor answers, the voters' answers show that the fault is not this node's.
  bool calls_voters = votes || rounds_unanswered_ > 0;
  for (const auto& [process, watch] : watches_) {
    pings.try_emplace(process.node);
    if (!is_doubted(process, watch)) continue;
    (*report.mutable_doubted())[process.node] = process.incarnation;
    calls_voters |= (missed(watch) - kDoubtAfter) % kLately == 0;
  }
  for (const NodeId voter : voters) {
    if (calls_voters && voter != self_.node) pings[voter] = report;
  }
  if (rounds_without_voter_ >= kLately && !voters.empty())
    pings.try_emplace(voters[(self_.node + rounds_without_voter_) % voters.size()]);
  rounds_unanswered_ = pings.size() > pings.count(self_.node) ? rounds_unanswered_ + 1 : 0;
  return pings;
}

void Vigil::hear(NodeId node, const Pong& pong) {
  std::lock_guard lock(mutex_);
  if (node != self_.node) {
    heard_in_[node] = round_;
    rounds_unanswered_ = 0;
  }
  const auto found = watches_.find({node, pong.incarnation()});
  if (found == watches_.end() || pong.cut_off()) return;
  found->second.silent_from = round_ + 1;
  found->second.has_answered = true;
}

Pong Vigil::answer(const Ping& ping) {
  std::lock_guard lock(mutex_);
  Pong pong;
  pong.set_incarnation(self_.incarnation);
  pong.set_cut_off(is_cut_off());
  for (const auto& [node, incarnation] : ping.doubted()) {
    // The caller has counted the first rounds, and the next is this node's own first.
    watches_.try_emplace({node, incarnation}, round_ + 1 - kDoubtAfter);
    const Watch& known = watch({node, incarnation}, kLately);
    if (is_lost(known)) pong.add_lost(node);
    if (known.has_answered && missed(known) < kDoubtAfter) pong.add_reached(node);
  }
  return pong;
}

Ping Vigil::motion(const Ring& ring) const {
  Ping motion;
  auto& doubted = *motion.mutable_doubted();
  if (!ring.place_of(self_)) doubted[self_.node] = self_.incarnation;
  std::lock_guard lock(mutex_);
  for (const auto& [process, watch] : watches_) {
    if (is_lost(watch) && ring.place_of(process)) doubted[process.node] = process.incarnation;
  }
  return motion;
}

Verdict::Verdict(const Ping& motion, std::span<const Pong> answers, size_t voters) {
  std::multiset<NodeId> lost_by;
  std::multiset<NodeId> reached_by;
  for (const Pong& answer : answers) {
    lost_by.insert_range(answer.lost());
    reached_by.insert_range(answer.reached());
  }
  for (const auto& [node, incarnation] : motion.doubted()) {
    if (is_majority(lost_by.count(node), voters)) lost.push_back({node, incarnation});
    if (is_majority(reached_by.count(node), voters)) reached.push_back({node, incarnation});
  }
}

}  // namespace corrow::cluster
