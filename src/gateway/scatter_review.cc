// The one policy for calls that are late. Slowness never makes more work than the allowance has room for:
//
// 1. A search asks about a few calls at a time: those that stand out from its others, then the oldest.
// 2. If a node is silent, or gives its call far less than the others give theirs, the slices go to their
//    other holders as well, if there is room. The first reply counts. The node is put on probation.
// 3. If a node is lost, they go whether there is room or not. So they do if it is on probation, but for
//    overload.
// 4. A search by branches accuses only a few nodes, and moves the calls of only a few without room. Any other
//    is lost only after kOverdue.
// 5. A dear search accuses nobody. Nor does any search under load, for a node's queue or its silence.
#include <algorithm>
#include <ranges>
#include <utility>

#include "base/plain.h"
#include "gateway/scatter.h"
#include "worker/core_pace.h"
#include "worker/slice_job.h"

namespace corrow {
namespace {

// Between questions about a call that does not stand out.
constexpr Duration kFirstEffortPeriod = 300ms;
constexpr Duration kEffortPeriod = 1s;
// A search has one question for so many of its calls, and a few more, each time that its age grows by half.
constexpr size_t kCallsForEachQuestion = 50;
constexpr Duration kLongestBetweenQuestions = 500ms;
// A node that has been silent this long is lost. If all holders of a slice are, it is more likely this node
// that is cut off.
constexpr Duration kOutOfReach = 400ms;
// What a node's network thread may have to do before it answers: a few dozen handshakes.
constexpr Duration kWorkAheadOfAnswer = 40ms;
// A sudden load has no stretch yet. But this thread's wait for a core shows it, and a question on a new
// connection has many such waits.
constexpr int kWaitsInAnswer = 16;
// Bytes come from a disk about this many times slower than they are searched in memory.
constexpr int kColdToWarm = 100;
// A node with this slowness is put on probation, whatever it does for this search.
constexpr float kOutlier = 2.5;
// A head speaks by twice the time that half its leaves took.
constexpr int kLateBranch = 3;

}  // namespace

bool Scatter::is_stalled() const { return Clock::now() - last_work_ > 2 * (kEffortPeriod + excused_); }

std::string Scatter::account() const {
  if (workers_.empty()) return "no calls";
  auto most = [this](Duration Worker::* measure) {
    const auto& [node, its] =
        *std::ranges::max_element(workers_, {}, [&](const auto& each) { return each.second.*measure; });
    return std::format("node {} (took {:.1f}, worked {:.1f})", node, its.took / 1.0ms, its.work / 1.0ms);
  };
  std::vector<std::pair<Duration, Duration>> quicker;  // What nine tenths of the nodes took, and worked.
  for (const auto& [node, its] : workers_) quicker.emplace_back(its.took, its.work);
  std::ranges::sort(quicker);
  quicker.resize(quicker.size() - quicker.size() / 10);
  const auto mean = [&](auto times) {
    return std::ranges::fold_left(times, Duration{}, std::plus()) / 1.0ms / quicker.size();
  };
  return std::format(
      "{} first calls, {} more, work {:.1f}, half answered in {:.1f}, nine tenths in {:.1f} (took {:.1f}, "
      "worked {:.1f}), slowest {}, busiest {}",
      first_round_, next_call_ - first_round_, work_done_ / 1.0ms, half_answered_after_ / 1.0ms,
      quicker.back().first / 1.0ms, mean(quicker | std::views::keys), mean(quicker | std::views::values),
      most(&Worker::took), most(&Worker::work));
}

// What a move costs, if the spare has to read what the search looks at. That is little if it looks at little.
// Under load a move also costs handshakes that the cluster can't afford.
Duration Scatter::patience() const {
  const Duration cold =
      slices_done_ == 0 ? cold_patience_ : Duration(kColdToWarm * work_done_ / slices_done_);
  return std::max(std::clamp(cold, kWorthAMove, cold_patience_), excused_ / 2);
}

bool Scatter::is_under_load() const {
  return std::max(excused_, peers_.health().excused_silence()) >= kOutOfReach;
}

Duration Scatter::time_for_answer() const { return kSliceWorkTime + 2 * excused_; }

void Scatter::allow_for_load() {
  stretch_ = context_.stretch();
  peers_.health().excuse_silence(duration_cast<Duration>((stretch_ - 1) * kWorkAheadOfAnswer));
  if (is_waiting_) peers_.health().excuse_silence(latest_.back().first);
  excused_ = peers_.health().excused_silence();
}

// If more nodes than may be in trouble have answered so late, then it is load, and the rest are not lost.
void Scatter::note_delay(NodeId node, Duration delay) {
  const auto its =
      std::ranges::find(latest_.begin(), latest_.end() - 1, node, &std::pair<Duration, NodeId>::second);
  if (!is_waiting_ || delay <= its->first) return;
  *its = {delay, node};
  std::ranges::sort(latest_, std::greater());
}

// A search by branches has no line to most nodes, and a new one can be silent for seconds. Each move opens
// dozens more, so it must not act on every silence. See journal/bugs/wide-searches.md.
bool Scatter::is_among(Few& few, NodeId node) const {
  return first_round_ <= context_.most_direct || few.admits(node);
}

// The first few that fall silent are late, and put on probation. So this need not be quick under load.
bool Scatter::is_lost(NodeId node) {
  return worker(node).stalled &&
         peers_.stalled(node, std::max(kOutOfReach, 3 * std::max(excused_, half_answered_after_))) &&
         (peers_.stalled(node, kOverdue) || is_among(soon_lost_, node));
}

// By its node's word, or by the lack of one for as long as most took over all their work.
bool Scatter::is_late(const Call& call, const Norm& norm, Clock::time_point now) {
  const bool gives_no_word =
      worker(call.node).stalled ||
      (call.asked && now - *call.asked > std::max(norm.patience / 2, half_answered_after_));
  return (gives_no_word ? call.at_least(now) : call.known).is_poor(norm);
}

// A node with a slow disk still answers in time, but has done next to nothing. It must not get the rest.
void Scatter::judge(std::span<const Answer> answers, std::span<const Word> words) {
  std::vector<Paces::Word> paces;
  auto note = [&](const auto& word) {
    if (word.reply && calls_.contains(word.call))
      paces.emplace_back(calls_.at(word.call).node, word.reply->pace);
  };
  std::ranges::for_each(words, note);
  std::ranges::for_each(answers, note);
  context_.paces.hear(paces);
  auto size_by = [this](NodeId node, const auto& reply) {
    if (reply.size > 0s) return reply.size;
    return (worker(node).work + reply.work) / std::max((*roster_)[node].cores, 1U);
  };
  std::vector<Paces::Outlook> outlooks;
  auto attention_in = [&](const auto& reply, Duration took, NodeId node) {
    Attention attention{.took = took, .work = reply.work, .disk = reply.disk};
    attention.busy = reply.busy;
    note_lane(size_by(node, reply));
    if (took < kWorthAMove || is_dear()) return attention;
    if (outlooks.empty()) outlooks = context_.paces.outlook(lane_, *roster_);
    // Under load queues come and go. The deal evens them out, and to leave one node out would swamp its
    // spares.
    const Paces::Outlook outlook = node < outlooks.size() ? outlooks[node] : Paces::Outlook();
    float slowness = outlook.slowness;
    if (is_under_load()) slowness = outlook.starvation >= 2 * kOutlier ? outlook.starvation : 1;
    attention.busy &= slowness == 1;
    // Where few nodes have a search's data, their queues may be its own doing.
    if (slowness >= kOutlier && first_round_ > 2 * kMostInTrouble) accuse(node, took);
    return attention;
  };

  std::vector<std::pair<NodeId, Attention>> in_doubt;
  for (const auto& [id, reply, took] : answers) {
    if (!reply || !calls_.contains(id)) continue;
    const Call& call = calls_.at(id);
    // A node that has handed all back has learnt nothing.
    if (reply->work > 0s) worker(call.node).size = size_by(call.node, *reply);
    const Attention attention = attention_in(*reply, took, call.node);
    // A head that is slow makes its leaves seem so.
    if (attention.may_be_poor() && !call.branch) in_doubt.emplace_back(call.node, attention);
    note_delay(call.node, took - reply->work);
    Worker& judged = worker(call.node);
    judged.share = attention.share();
    judged.work += attention.work;
    judged.took += took;
    judged.stretch = reply->pace.stretch;
    judged.disk_slowness = attention.disk.slowness;
    judged.suspect = false;
    if (2 * ++replies_ <= first_round_ + 1) half_answered_after_ = std::max(half_answered_after_, took);
    // This node's forecast must also know the searches that have nothing for it.
    if (id == 0 && !(workers_.contains(peers_.self()) && worker(peers_.self()).called) && !reply->declined)
      context_.forecast.learn(query_.user, query_.shape, judged.size.value_or(0s), is_finished(*reply));
  }
  const Norm norm = in_doubt.empty() ? Norm() : norm_of_replies();
  for (const auto& [node, attention] : in_doubt) {
    if (attention.is_poor(norm) && context_.allowance.has_room()) blame(node, attention.took, norm);
  }
  for (const auto& [id, reply, took] : words) {
    if (!calls_.contains(id)) continue;
    Call& call = calls_.at(id);
    if (reply && reply->is_in_line) call.last_worked.took = took;
    if (reply)
      note_delay(call.node, took - (reply->busy ? reply->work : call.asked.value_or(call.sent) - call.sent));
    take_word(id, attention_in(reply.value_or(EffortReply()), took, call.node));
  }
}

// The door must not take this search's wait for that of cheaper ones.
void Scatter::note_lane(Duration size) {
  if (corrow::is_dear(size)) is_waiting_.reset();
  if (!is_waiting_ || lane_of(size) < lane_ + 2) return;
  lane_ = lane_of(size);
  is_waiting_ = context_.paces.note_waiting(query_.user, lane_, started_);
}

void Scatter::take_word(uint32_t id, const Attention& known) {
  Call& call = calls_.at(id);
  // Any call takes a little work to get to its first read.
  const Duration least = call.known.took > 0s ? call.last_worked.work : kShortWork;
  if (known.busy || known.work > least) last_work_ = Clock::now();
  call.known = known;
  worker(call.node).disk_slowness = known.disk.slowness;
  if (known.work > call.last_worked.work) call.last_worked = known;
  call.asked.reset();
  call.told = true;
  // On a busy node a call may wait that long for a turn, and would do so at a spare too.
  if (call.idle() > (known.busy ? 4 : 1) * kLost + 2 * excused_) {
    call.cancel.request_stop();
    give_up(id, Error(Fault::kRetry, std::format("node {} has stopped working on it", call.node)));
  }
}

// All nodes are told, and all searches move that node's calls. A dear search waits for all other work, so its
// waits prove nothing.
void Scatter::accuse(NodeId node, Duration took) {
  if (!is_dear() && !context_.probation.holds(node) && is_among(accused_, node))
    context_.probation.accuse(node, took);
}

// Later searches avoid the node too, unless a cold disk alone could explain it.
void Scatter::blame(NodeId node, Duration took, const Norm& norm) {
  if (norm.presumed || is_dear()) {
    worker(node).suspect = true;
    return;
  }
  accuse(node, took);
  look_up_health(node, worker(node));
}

Norm Scatter::norm_among(std::vector<double> shares, size_t nodes) const {
  Norm norm = norm_of(std::move(shares), nodes, patience());
  std::vector<float> slownesses;
  for (const Worker& each : workers_ | std::views::values) {
    if (each.disk_slowness) slownesses.push_back(*each.disk_slowness);
  }
  norm.slowness = usual_slowness(std::move(slownesses));
  return norm;
}

Norm Scatter::norm_of_replies() const {
  std::vector<double> shares;
  size_t called = 0;
  for (const Worker& each : workers_ | std::views::values) {
    called += each.called;
    if (each.share) shares.push_back(*each.share);
  }
  return norm_among(std::move(shares), called);
}

// Calls under way count too, so that none stands out while all nodes keep theirs waiting.
Norm Scatter::norm_at(Clock::time_point now) const {
  std::unordered_map<NodeId, double> shares;
  for (const auto& [node, worker] : workers_) {
    if (worker.called) shares[node] = worker.share.value_or(1);
  }
  for (const Call& call : calls_ | std::views::values)
    shares[call.node] = std::min(shares[call.node], call.at_least(now).share());
  return norm_among(shares | std::views::values | std::ranges::to<std::vector>(), shares.size());
}

void Scatter::review() {
  const auto now = Clock::now();
  if (now < next_review_) return;
  // The thread's count is older than the search, but it can't have waited for longer than that has run.
  const Duration explained =
      std::min(kWaitsInAnswer * std::min(take_wait_for_core(), now - started_), kOverdue / 2);
  const Duration period = patience() / 4;
  least_silence_ = std::max(least_silence_ - period / 4, explained);
  allow_for_load();
  next_review_ = now + period;
  for (auto& [node, worker] : workers_) look_up_health(node, worker);
  refuse_if_cut_off();
  review_branches(now);
  auto in_doubt = [&](const Call& call) { return call.at_least(now).may_be_poor(); };
  const Norm norm = std::ranges::any_of(calls_ | std::views::values, in_doubt) ? norm_at(now) : Norm();
  for (const uint32_t id : std::vector(std::from_range, calls_ | std::views::keys))
    review_call(id, norm, now);
  ask_questions(norm, now);
}

// To pass over a head takes a handshake with each of its leaves. If many are late, that would add to the
// cause.
void Scatter::review_branches(Clock::time_point now) {
  const size_t unheard = std::ranges::count(branches_ | std::views::values, false, &Branch::heard);
  for (const uint32_t number : std::vector(std::from_range, branches_ | std::views::keys)) {
    const NodeId head = branches_.at(number).head;
    const Duration waited = now - started_;
    const bool is_late = !branches_.at(number).heard && unheard <= kMostInTrouble &&
                         2 * replies_ >= first_round_ &&
                         waited > patience() + kLateBranch * half_answered_after_;
    if (is_late && !std::exchange(branches_.at(number).doubted, true)) ping(head);
    const bool has_failed =
        is_lost(head) || (!branches_.at(number).heard && waited > kOverdue + 2 * excused_);
    const bool has_room = context_.allowance.has_room();
    if (is_late && has_room && !is_under_load()) accuse(head, waited);
    if (!has_failed && !((is_late || worker(head).stalled) && has_room)) continue;
    context_.counts.lost += has_failed;
    bypass(number);
    dispatch();
  }
}

// Each hedge goes out by itself. If it also had the slices of another call, either reply would cancel it.
void Scatter::review_call(uint32_t id, const Norm& norm, Clock::time_point now) {
  Call& call = calls_.at(id);
  if (!is_heard(call)) return;
  const bool is_silent = worker(call.node).stalled;
  const bool is_overdue = call.idle() > kOverdue + 2 * excused_ && !call.known.busy &&
                          norm.slowness <= call.known.slowest_relief(patience());
  // After a hedge, its other holders may have been slow, or their disks too slow to relieve a node that
  // answered.
  const bool is_slow = is_late(call, norm, now);
  const bool is_left_out = worker(call.node).lagging && !call.known.busy;
  if (!is_silent && (call.hedged ? !call.told : !is_overdue && !is_slow && !is_left_out)) return;
  const bool has_room = context_.allowance.has_room();
  const bool is_free = !has_room && is_left_out && excused_ < kOutOfReach && is_among(left_out_, call.node);
  const bool is_gone = is_overdue || is_lost(call.node);
  if (!has_room && !is_gone && !is_free) return;
  call.told = false;
  if (!std::exchange(call.hedged, true)) {
    has_hedged_ = true;
    ++context_.counts.hedged;
    context_.counts.lost += !has_room && !is_free;
    // Under load a sound node may give no word.
    if (is_overdue || (is_slow && (!is_under_load() || call.known.is_poor(norm))))
      blame(call.node, now - call.sent, norm);
  }
  requeue(call);
  dispatch();
}

void Scatter::ask_questions(Norm norm, Clock::time_point now) {
  if (now >= next_questions_) {
    next_questions_ = now + std::max(std::min((now - started_) / 2, kLongestBetweenQuestions), excused_ / 2);
    questions_left_ = kMostInTrouble + 1 + first_round_ / kCallsForEachQuestion;
  }
  norm.patience /= 2;
  std::vector<std::tuple<bool, Clock::time_point, uint32_t>> due;
  for (const auto& [id, call] : calls_) {
    const bool may_be_news = call.word_is_old(now) || !call.known.is_poor(norm);
    const bool stands_out =
        is_heard(call) && !call.hedged && !call.known.busy && call.at_least(now).is_poor(norm) && may_be_news;
    const Clock::time_point last_word = call.sent + call.known.took;
    const Duration period = is_heard(call) ? std::clamp(call.known.took, kFirstEffortPeriod, kEffortPeriod)
                                           : Branches::kLongestSilence;
    const bool is_excused = now - last_word <= excused_ / 2;
    if (!call.asked && (stands_out || (now - last_word > period && !is_excused)))
      due.emplace_back(!stands_out, last_word, id);
  }
  std::ranges::sort(due);
  for (const uint32_t id : due | std::views::elements<2>) {
    if (questions_left_ == 0) return;
    if (is_heard(calls_.at(id))) {
      ask_effort(id);
    } else if (Branch& branch = branches_.at(*calls_.at(id).branch); !std::exchange(branch.doubted, true)) {
      ping(branch.head);
    } else {
      continue;
    }
    --questions_left_;
  }
}

// If no answer comes soon, the record of health takes the node for silent. So it does after a ping.
void Scatter::ask_effort(uint32_t id) {
  ++context_.counts.questions;
  Call& call = calls_.at(id);
  call.asked = Clock::now();
  const uint64_t name = first_id_ + id;
  // No answer counts as no work.
  peers_.call(call.node, kEffortMethod, Bytes(bytes_of(std::span(&name, 1))), time_for_answer(),
              call.cancel.get_token(), [inbox = inbox_, id, sent = call.sent](const Reply& reply) {
                Word word{.call = id, .took = Clock::now() - sent};
                if (reply) word.reply = decode_effort(*reply);
                std::lock_guard lock(inbox->mutex);
                inbox->words.push_back(word);
              });
}

void Scatter::ping(NodeId node) {
  ++context_.counts.questions;
  peers_.call(node, Peers::kPingMethod, {}, time_for_answer(), {}, [](const Reply&) {});
}

// The client hears from this node all the while, so only a refusal sends it to another.
void Scatter::refuse_if_cut_off() {
  std::set<uint32_t> lost_runs;
  for (const Call& call : calls_ | std::views::values) {
    if (!call.hedged || !is_lost(call.node)) continue;
    for (const Part part : call.parts) {
      auto is_gone = [&](NodeId node) { return is_lost(node) || std::ranges::contains(part->tried, node); };
      if (std::ranges::all_of(holders_of(part), is_gone)) lost_runs.insert(run_of(part));
    }
  }
  if (!lost_runs.empty())
    refuse(lost_runs, std::format("node {} hears from none of their holders", peers_.self()));
}

}  // namespace corrow
