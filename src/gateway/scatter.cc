#include "gateway/scatter.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/plain.h"
#include "worker/slice_job.h"

namespace corrow {
namespace {

// How often a search looks for nodes in trouble, once it is old enough that moving work could pay.
constexpr Duration kReviewPeriod = kWorthAMove / 4;
// A call that has had no work for this long is given up. One that is being worked on may take far longer: a
// page can't be handed over half done.
constexpr Duration kLost = 15s;
// Between questions about a call that does not stand out.
constexpr Duration kFirstEffortPeriod = 3 * kWorthAMove;
constexpr Duration kEffortPeriod = 1s;
constexpr Duration kCallTimeout = kLongestPage + 2 * kLost;
// When all holders of a slice have been silent this long, it is more likely this node that is cut off.
constexpr Duration kOutOfReach = 400ms;
// A slice that is dense with pairs goes out in pieces of about this many bytes, so that several nodes and
// cores work on the rows that are wanted next.
constexpr size_t kPieceBytes = 1 << 20;
// With more bytes of results than this for each row, making them is the work, and any holder does as well.
constexpr double kCrowdDensity = 16;
constexpr size_t kLeastCallBytes = 64 << 10;
// Rows far ahead may fill the window. Those wanted sooner may then take this many windows in all.
constexpr size_t kMostWindows = 3;

}  // namespace

Scatter::Scatter(Query query, std::shared_ptr<const Timeline> timeline, Schema schema, Ledger ledger,
                 Peers& peers, ObjectReader& reader, Counter& hedged, OnBacklog on_backlog)
    : query_(std::move(query)),
      timeline_(std::move(timeline)),
      peers_(peers),
      hedged_(hedged),
      on_backlog_(std::move(on_backlog)),
      ledger_(std::move(ledger)) {
  inbox_->schema = std::move(schema);
  std::vector<uint64_t> volumes;
  auto segment = timeline_->segments.begin();
  for (const Ledger::Entry& entry : ledger_) {
    while (segment->first_row + segment->rows <= entry.slice.from.prompt) ++segment;
    volumes.push_back(segment->stored.footer.volume);
    patience_ = std::max(patience_, worth_a_move(segment->rows));
  }
  holders_ = reader.holders(volumes);
}

Scatter::~Scatter() {
  for (auto& [id, call] : calls_) call.cancel.request_stop();
}

void Scatter::advance(size_t window_bytes, Clock::time_point until, const std::function<bool()>& gone) {
  receive({});
  while (true) {
    if (gone()) fail(Fault::kRetry, "the client has gone");
    review();
    dispatch(window_bytes);
    if (ledger_.has_rows() || ledger_.complete() || Clock::now() >= until) return;
    receive(std::min(until, next_review_));
  }
}

bool Scatter::is_stalled() const { return Clock::now() - last_work_ > 2 * kEffortPeriod; }

void Scatter::dispatch(size_t window_bytes) {
  const uint32_t first_call = next_call_;
  size_t held_before = 0;
  Part counted = ledger_.begin();
  while (!waiting_.empty() || unsent_ != ledger_.end()) {
    const Part part = waiting_.empty() ? unsent_ : waiting_.begin()->second;
    const bool idle = part->calls.empty();
    if (idle && ledger_.held_bytes() + expected_bytes_ >= window_bytes && part != ledger_.begin()) {
      for (; counted != part && held_before + expected_bytes_ < window_bytes; ++counted)
        held_before += counted->bytes;
      if (held_before + expected_bytes_ >= window_bytes ||
          ledger_.held_bytes() + expected_bytes_ >= kMostWindows * window_bytes) {
        break;
      }
    }
    if (part == unsent_) {
      ++unsent_;
    } else {
      waiting_.erase(waiting_.begin());
    }

    const Slice& slice = part->slice;
    const double density = ledger_.density(part);
    const bool whole = !idle || density * (slice.end - slice.from.prompt - 1) < 2 * kPieceBytes;
    if (!whole) wait_again(ledger_.split(part, std::max(1.0, kPieceBytes / density)));

    const std::optional<Choice> choice = choose(part, /*by_rank=*/whole || density < kCrowdDensity);
    if (!choice) continue;
    Worker& chosen = worker(choice->node);
    std::optional<uint32_t>& forming = chosen.forming[choice->most_slowness < kAnySlowness];
    if (!forming) forming = next_call_++;
    Call& call = calls_[*forming];
    const uint64_t rows = slice.end - slice.from.prompt;
    const size_t bytes = density * rows;
    call.node = choice->node;
    call.most_slowness = std::min(call.most_slowness, choice->most_slowness);
    call.parts.push_back(part);
    call.rows += rows;
    call.expected_bytes += bytes;
    part->calls.push_back(*forming);
    chosen.rows += rows;
    expected_bytes_ += bytes;
  }
  if (first_call == 0) first_round_ = next_call_;
  const size_t share = window_bytes / std::max<size_t>(first_round_, 1);
  for (uint32_t id = first_call; id < next_call_; ++id) send(id, std::max(share, kLeastCallBytes));
}

Scatter::Worker& Scatter::worker(NodeId node) {
  auto [entry, added] = workers_.try_emplace(node);
  if (added) look_up_health(node, entry->second);
  return entry->second;
}

void Scatter::look_up_health(NodeId node, Worker& worker) const {
  const Standing standing = peers_.health().standing(node, Work::kSearch, patience_);
  worker.stalled = standing.silent;
  worker.lagging = standing.lag > 0s;
}

// Of the sound holders that have not failed the part and are not at work on it, the first. That is the
// segment's home on every gateway, so just one node need keep its sketch in memory. Otherwise the least busy.
//
// Work leaves a node that answers only for a disk that is quick enough. If all are slow, a spare would be
// later still, and its reads would hold up its own slices until those moved too. See
// journal/bug-k19-cold-spares.md.
std::optional<Scatter::Choice> Scatter::choose(Part part, bool by_rank) {
  std::optional<Choice> best;
  std::tuple<bool, bool, bool, uint64_t> least;
  auto answers = [&](uint32_t call) { return !worker(calls_.at(call).node).stalled; };
  const bool is_attended = std::ranges::any_of(part->calls, answers);
  float most_slowness = slowest_relief(part);
  for (NodeId node : holders_[part->origin]) {
    auto goes_there = [&](uint32_t call) { return calls_.at(call).node == node; };
    if (std::ranges::contains(part->tried, node) || std::ranges::any_of(part->calls, goes_there)) continue;
    const Worker& holder = worker(node);
    if (holder.slowness.value_or(1) > most_slowness) continue;
    const std::tuple cost(holder.stalled, holder.slow(), holder.warming, by_rank ? 0 : holder.rows);
    if (!best || cost < least) std::tie(best, least) = std::tuple(Choice{node, most_slowness}, cost);
    if (!is_attended && holder.slow() && !holder.stalled) most_slowness = 1;
  }
  // A slow node is no help to one that at least answers, and a cold read would slow it further.
  if (best && worker(best->node).slow() && is_attended) return std::nullopt;
  if (!part->calls.empty()) return best;
  // Any node can read any segment, and this one will look up afresh where it lies.
  return best.value_or(Choice{peers_.self()});
}

float Scatter::slowest_relief(Part part) {
  float most = kAnySlowness;
  for (const uint32_t id : part->calls) {
    const Call& call = calls_.at(id);
    if (!worker(call.node).stalled) most = std::min(most, call.known.slowest_relief(patience_));
  }
  return most;
}

void Scatter::send(uint32_t id, size_t least_bytes) {
  Call& call = calls_.at(id);
  Worker& callee = worker(call.node);
  callee.forming = {};
  callee.called = true;
  call.sent = Clock::now();
  SliceCall request{.query = query_,
                    .id = first_id_ + id,
                    .began = started_,
                    .long_running = callee.work > kShortWork || callee.out_of_time,
                    .may_decline = !callee.warming,
                    .byte_budget = std::max(2 * call.expected_bytes, least_bytes),
                    .most_slowness = call.most_slowness};
  request.slices.reserve(call.parts.size());
  for (const Part part : call.parts) request.slices.push_back(part->slice);
  if (query_.request_for) request.query.request = query_.request_for(request.slices);
  peers_.call(call.node, kSliceMethod, encode(request), kCallTimeout, call.cancel.get_token(),
              [inbox = inbox_, id](Reply reply) {
                std::expected<SliceReply, Error> decoded;
                try {
                  if (!reply) throw Error(reply.error());
                  decoded = decode_reply(*reply, inbox->schema);
                } catch (const Error& error) {
                  decoded = std::unexpected(Error(error.fault(), error.what()));
                }
                const bool urgent =
                    !decoded || reply->size() >= kLeastCallBytes ||
                    std::ranges::any_of(decoded->spans, [](const Span& span) { return !span.rows; });
                std::unique_lock lock(inbox->mutex);
                inbox->replies.emplace_back(id, std::move(decoded));
                inbox->urgent |= urgent;
                if (!inbox->is_due()) return;
                lock.unlock();
                inbox->arrived.notify_one();
              });
}

// Waking for each of hundreds of small replies would cost more than taking them in, and send the client many
// small batches. Any reply may make room for a part that is not sent yet, or end a race.
size_t Scatter::replies_to_await() {
  return waiting_.empty() && unsent_ == ledger_.end() && !has_hedged_ ? std::max<size_t>(calls_.size(), 1)
                                                                      : 1;
}

void Scatter::receive(Clock::time_point until) {
  std::unique_lock lock(inbox_->mutex);
  inbox_->enough = replies_to_await();
  if (until > Clock::now()) inbox_->arrived.wait_until(lock, until, [this] { return inbox_->is_due(); });
  inbox_->urgent = false;
  auto replies = std::exchange(inbox_->replies, {});
  const auto efforts = std::exchange(inbox_->efforts, {});
  lock.unlock();
  for (auto& [id, reply, arrived] : replies) {
    if (!calls_.contains(id)) continue;  // Withdrawn.
    if (reply)
      judge(calls_.at(id).node,
            {arrived - calls_.at(id).sent, reply->work, reply->busy, reply->backlog, reply->disk});
    reply ? accept(id, *std::move(reply)) : give_up(id, reply.error());
  }
  for (const auto& [id, known] : efforts) {
    if (!calls_.contains(id)) continue;
    Call& call = calls_.at(id);
    // Any call takes a little work to get to its first read.
    if (known.busy || (call.known.took > 0s && known.work > call.last_worked.work)) last_work_ = Clock::now();
    call.known = known;
    worker(call.node).slowness = known.disk.slowness;
    pass_on_backlog(call.node, known);
    if (known.work > call.last_worked.work) call.last_worked = known;
    call.asking = false;
    call.told = true;
    if (call.idle() > kLost) {
      call.cancel.request_stop();
      give_up(id, Error(Fault::kRetry, std::format("node {} has stopped working on it", call.node)));
    }
  }
}

// The queue of a node that is not busy comes from a fault, and searches go round it.
void Scatter::pass_on_backlog(NodeId node, const Attention& attention) const {
  if (on_backlog_) on_backlog_(node, attention.busy ? attention.backlog : 0);
}

// A node with a slow disk still answers in time, but has done next to nothing. It must not get the rest.
void Scatter::judge(NodeId node, Attention attention) {
  pass_on_backlog(node, attention);
  Worker& judged = worker(node);
  judged.share = attention.standard();
  judged.work += attention.work;
  judged.slowness = attention.disk.slowness;
  judged.suspect = false;
  const Norm norm = attention.may_be_poor() ? norm_of_replies() : Norm();
  if (attention.is_poor(norm)) return blame(node, attention.took, norm);
  peers_.health().answered(node, Work::kSearch, attention.took, /*usual=*/attention.took);
}

// Later searches avoid the node too, unless a cold disk alone could explain it.
void Scatter::blame(NodeId node, Duration took, const Norm& norm) {
  if (norm.presumed) {
    worker(node).suspect = true;
    return;
  }
  peers_.health().overdue(node, Work::kSearch, took);
  worker(node).lagging = true;
}

Norm Scatter::norm_among(std::vector<double> shares, size_t nodes) const {
  Norm norm = norm_of(std::move(shares), nodes, patience_);
  std::vector<float> slownesses;
  for (const Worker& each : workers_ | std::views::values) {
    if (each.slowness) slownesses.push_back(*each.slowness);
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

// A reply has one tally for all its parts, so it counts whole, and every other call for one of them not at
// all.
void Scatter::accept(uint32_t id, SliceReply reply) {
  worker(calls_.at(id).node).warming |= reply.declined;
  const bool worked =
      std::ranges::any_of(reply.spans, [](const Span& span) { return span.rows.has_value(); });
  if (worked || reply.busy) last_work_ = Clock::now();
  // A node that has done nothing must not end the work of another.
  if (!worked && std::ranges::any_of(calls_.at(id).parts, [](Part part) { return part->calls.size() > 1; }))
    return withdraw(id);
  const Call call = end_call(id);
  for (const Part part : call.parts) {
    while (!part->calls.empty()) withdraw(part->calls.back());
  }
  for (const Part part : call.parts) waiting_.erase(part->slice.from);
  const std::vector<Part> left = ledger_.settle(call.parts, std::move(reply));
  if (worked && !left.empty() && Clock::now() - call.sent > kSliceWorkTime)
    worker(call.node).out_of_time = true;
  for (const Part part : left) wait_again(part);
}

void Scatter::give_up(uint32_t id, const Error& error) {
  if (error.fault() != Fault::kRetry && error.fault() != Fault::kMissing) throw error;
  const Call call = end_call(id);
  std::set<uint32_t> lost_runs;
  for (const Part part : call.parts) {
    part->tried.push_back(call.node);
    if (wants_call(part)) wait_again(part);
    if (!part->calls.empty()) continue;
    auto tried = [&](NodeId holder) { return std::ranges::contains(part->tried, holder); };
    if (call.node == peers_.self() && std::ranges::all_of(holders_[part->origin], tried)) {
      lost_runs.insert(run_of(part));
    }
  }
  if (!lost_runs.empty()) refuse(lost_runs, error.what());
}

void Scatter::refuse(const std::set<uint32_t>& runs, std::string_view why) {
  fail(Fault::kRetry, "data needed to search run(s) {:n} is out of reach: {}", runs, why);
}

uint32_t Scatter::run_of(Part part) const {
  return timeline_->runs[timeline_->segments[timeline_->segment_of(part->slice.from.prompt)].run].number;
}

Scatter::Call Scatter::end_call(uint32_t id) {
  Call call = std::move(calls_.extract(id).mapped());
  worker(call.node).rows -= call.rows;
  expected_bytes_ -= call.expected_bytes;
  for (const Part part : call.parts) part->calls.erase(std::ranges::find(part->calls, id));
  return call;
}

// A call that has been hedged may never be answered.
bool Scatter::wants_call(Part part) const {
  return std::ranges::all_of(part->calls, [this](uint32_t call) { return calls_.at(call).hedged; });
}

void Scatter::withdraw(uint32_t id) {
  Call call = end_call(id);
  call.cancel.request_stop();
  requeue(call);
}

void Scatter::requeue(const Call& call) {
  for (const Part part : call.parts) {
    if (wants_call(part)) wait_again(part);
  }
}

void Scatter::review() {
  const auto now = Clock::now();
  if (now < next_review_) return;
  next_review_ = now + kReviewPeriod;
  for (auto& [node, worker] : workers_) look_up_health(node, worker);
  refuse_if_cut_off();
  auto in_doubt = [&](const Call& call) { return call.at_least(now).may_be_poor(); };
  const Norm norm = std::ranges::any_of(calls_ | std::views::values, in_doubt) ? norm_at(now) : Norm();
  for (auto& [id, call] : calls_) {
    if (!call.asking &&
        now - call.sent - call.known.took > std::clamp(call.known.took, kFirstEffortPeriod, kEffortPeriod))
      ask_effort(id);
    if (call.hedged) {
      // Its other holders may have been slow then, or their disks too slow to relieve a node that answered.
      if (std::exchange(call.told, false) || worker(call.node).stalled) requeue(call);
      continue;
    }
    const bool neglected = call.known.is_poor(norm);
    const bool overdue =
        call.idle() > kOverdue && !call.known.busy && norm.slowness <= call.known.slowest_relief(patience_);
    if (worker(call.node).stalled || overdue || neglected) {
      if (!worker(call.node).stalled) blame(call.node, now - call.sent, norm);
      hedge(call);
    } else if (!call.asking && call.at_least(now).is_poor(norm) && call.word_is_old(now)) {
      ask_effort(id);
    }
  }
}

// Calls under way count too, so that none stands out while all nodes keep theirs waiting.
Norm Scatter::norm_at(Clock::time_point now) const {
  std::unordered_map<NodeId, double> shares;
  for (const auto& [node, worker] : workers_) {
    if (worker.called) shares[node] = worker.share.value_or(1);
  }
  for (const Call& call : calls_ | std::views::values)
    shares[call.node] = std::min(shares[call.node], call.known.busy ? 1 : call.at_least(now).share());
  return norm_among(shares | std::views::values | std::ranges::to<std::vector>(), shares.size());
}

void Scatter::ask_effort(uint32_t id) {
  Call& call = calls_.at(id);
  call.asking = true;
  const uint64_t name = first_id_ + id;
  // No answer counts as no work.
  peers_.call(call.node, kEffortMethod, Bytes(bytes_of(std::span(&name, 1))), kSliceWorkTime,
              call.cancel.get_token(), [inbox = inbox_, id, sent = call.sent](const Reply& reply) {
                const EffortReply effort = reply ? decode_effort(*reply) : EffortReply();
                const Attention known{Clock::now() - sent, effort.work, effort.busy, effort.backlog,
                                      effort.disk};
                std::lock_guard lock(inbox->mutex);
                inbox->efforts.emplace_back(id, known);
              });
}

// The call's parts go to other holders as well. The first reply wins.
void Scatter::hedge(Call& call) {
  call.hedged = has_hedged_ = true;
  ++hedged_;
  for (const Part part : call.parts) wait_again(part);
}

// The client hears from this node all the while, so only a refusal sends it to another.
void Scatter::refuse_if_cut_off() const {
  std::set<NodeId> silent;
  for (const auto& [node, worker] : workers_) {
    if (worker.stalled && peers_.stalled(node, kOutOfReach)) silent.insert(node);
  }
  std::set<uint32_t> lost_runs;
  for (const Call& call : calls_ | std::views::values) {
    if (!call.hedged || !silent.contains(call.node)) continue;
    for (const Part part : call.parts) {
      auto is_lost = [&](NodeId node) {
        return silent.contains(node) || std::ranges::contains(part->tried, node);
      };
      if (std::ranges::all_of(holders_[part->origin], is_lost)) lost_runs.insert(run_of(part));
    }
  }
  if (!lost_runs.empty())
    refuse(lost_runs, std::format("node {} hears from none of their holders", peers_.self()));
}

}  // namespace corrow
