#include "gateway/scatter.h"

#include <algorithm>
#include <ranges>

#include "gateway/slice_job.h"

namespace corrow {
namespace {

// How often a search looks for stalled nodes: seldom once it is old, since many old searches may be waiting.
constexpr Duration kLeastReviewPeriod = 4ms;
constexpr Duration kMostReviewPeriod = 50ms;
// A node that answers pings, yet holds a call this long, may have a hung disk.
constexpr Duration kOverdue = kSliceQueueTime + 4 * kSliceWorkTime;
constexpr Duration kCallTimeout = 15s;
// A slice that is dense with pairs goes out in pieces of about this many bytes, so that several nodes and
// cores work on the rows that are wanted next.
constexpr size_t kPieceBytes = 1 << 20;
constexpr size_t kLeastCallBytes = 64 << 10;
// Rows far ahead may fill the window. Those wanted sooner may then take this many windows in all.
constexpr size_t kMostWindows = 3;

}  // namespace

Scatter::Scatter(Query query, std::shared_ptr<const Timeline> timeline, Schema schema,
                 const std::vector<Slice>& slices, Peers& peers, Pace& pace, ObjectReader& reader)
    : query_(std::move(query)),
      timeline_(std::move(timeline)),
      peers_(peers),
      pace_(pace),
      ledger_(slices, timeline_->rows()) {
  inbox_->schema = std::move(schema);
  std::vector<size_t> segments;
  std::vector<uint64_t> volumes;
  for (const Slice& slice : slices) {
    waiting_.insert(waiting_.end(), slice.from);
    const size_t segment = timeline_->segment_of(slice.from.prompt);
    if (!segments.empty() && segments.back() == segment) continue;
    segments.push_back(segment);
    volumes.push_back(timeline_->segments[segment].stored.footer.volume);
  }
  std::vector<std::vector<NodeId>> holders = reader.holders(volumes);
  for (size_t i = 0; i < segments.size(); ++i) {
    for (NodeId node : holders[i]) workers_.try_emplace(node);
    holders_[segments[i]] = std::move(holders[i]);
  }
  for (const auto& [node, weight] : pace.weights()) {
    if (auto worker = workers_.find(node); worker != workers_.end()) worker->second.weight = weight;
  }
}

Scatter::~Scatter() {
  for (auto& [id, call] : calls_) call.cancel.request_stop();
  pace_.observe(std::move(latencies_));
}

void Scatter::advance(size_t window_bytes, Clock::time_point until, const std::function<bool()>& gone) {
  receive({});
  while (true) {
    if (gone()) fail(Fault::kRetry, "the client has gone");
    hedge();
    dispatch(window_bytes);
    if (ledger_.has_rows() || ledger_.complete() || Clock::now() >= until) return;
    receive(std::min(until, next_review_));
  }
}

void Scatter::dispatch(size_t window_bytes) {
  std::map<NodeId, uint64_t> fresh;  // The calls being put together.
  size_t held_before = 0;
  Cursor counted;
  while (!waiting_.empty()) {
    const Cursor from = *waiting_.begin();
    Ledger::Part& part = ledger_.part(from);
    const bool idle = part.calls.empty();
    if (idle && ledger_.held_bytes() + expected_bytes_ >= window_bytes) {
      held_before += ledger_.held_bytes(std::exchange(counted, from), from);
      const bool next_wanted = from == ledger_.cursor();
      if (!next_wanted && (held_before + expected_bytes_ >= window_bytes ||
                           ledger_.held_bytes() + expected_bytes_ >= kMostWindows * window_bytes)) {
        break;
      }
    }
    waiting_.erase(waiting_.begin());

    const double density = ledger_.density(from);
    const bool whole = !idle || density * (part.end - from.prompt - 1) < 2 * kPieceBytes;
    if (!whole) waiting_.insert(ledger_.split(from, std::max(1.0, kPieceBytes / density)));

    const std::optional<NodeId> node = choose(from, whole);
    if (!node) continue;
    auto [entry, added] = fresh.try_emplace(*node, next_call_);
    next_call_ += added;
    Call& call = calls_[entry->second];
    const uint64_t rows = part.end - from.prompt;
    const size_t bytes = density * rows;
    call.node = *node;
    call.parts.push_back(from);
    call.rows += rows;
    call.expected_bytes += bytes;
    part.calls.push_back(entry->second);
    workers_[*node].rows += rows;
    expected_bytes_ += bytes;
  }
  const size_t share = window_bytes / std::max<size_t>(workers_.size(), 1);
  for (const auto& [node, id] : fresh) send(id, std::max(share, kLeastCallBytes));
}

// Of the holders that have not failed the part, the least busy. A part that was handed back stays with its
// node unless another has run out of work, which keeps the number of calls near the number of nodes.
std::optional<NodeId> Scatter::choose(Cursor from, bool whole) {
  const Ledger::Part& part = ledger_.part(from);
  auto cost = [&](NodeId node) {
    const Worker& worker = workers_[node];
    const bool moves = whole && part.last && node != part.last;
    return std::tuple(worker.stalled, worker.rows > 0, moves, worker.rows * worker.weight);
  };
  std::optional<NodeId> best;
  for (NodeId node : holders_.at(timeline_->segment_of(from.prompt))) {
    if (!std::ranges::contains(part.tried, node) && (!best || cost(node) < cost(*best))) best = node;
  }
  if (!part.calls.empty()) return best;
  // Any node can read any segment, and this one will look up afresh where it lies.
  return best.value_or(peers_.self());
}

void Scatter::send(uint64_t id, size_t least_bytes) {
  Call& call = calls_.at(id);
  call.sent = Clock::now();
  SliceCall request{.query = query_,
                    .long_running = long_running_,
                    .byte_budget = std::max(2 * call.expected_bytes, least_bytes)};
  for (Cursor from : call.parts) request.slices.push_back({from, ledger_.part(from).end});
  peers_.call(call.node, kSliceMethod, encode(request), kCallTimeout, call.cancel.get_token(),
              [inbox = inbox_, id](Reply reply) {
                std::expected<SliceReply, Error> decoded;
                try {
                  if (!reply) throw Error(reply.error());
                  decoded = decode_reply(*reply, inbox->schema);
                } catch (const Error& error) {
                  decoded = std::unexpected(Error(error.fault(), error.what()));
                }
                std::lock_guard lock(inbox->mutex);
                inbox->replies.emplace_back(id, std::move(decoded));
                inbox->arrived.notify_one();
              });
}

void Scatter::receive(Clock::time_point until) {
  std::unique_lock lock(inbox_->mutex);
  inbox_->arrived.wait_until(lock, until, [this] { return !inbox_->replies.empty(); });
  auto replies = std::exchange(inbox_->replies, {});
  lock.unlock();
  for (auto& [id, reply, arrived] : replies) {
    if (!calls_.contains(id)) continue;  // Withdrawn.
    const Call& call = calls_.at(id);
    if (reply && !std::exchange(workers_[call.node].timed, true))
      latencies_.emplace_back(call.node, arrived - call.sent);
    reply ? accept(id, *std::move(reply)) : give_up(id, reply.error());
  }
}

// A reply has one tally for all its parts, so it counts whole, and every other call for one of them not at
// all.
void Scatter::accept(uint64_t id, SliceReply reply) {
  const NodeId node = calls_.at(id).node;
  const std::vector<Cursor> parts = calls_.at(id).parts;
  for (Cursor from : parts) {
    for (const Ledger::Part& part = ledger_.part(from); !part.calls.empty();) withdraw(part.calls.back());
  }
  for (Cursor from : parts) waiting_.erase(from);
  const bool worked =
      std::ranges::any_of(reply.spans, [](const Span& span) { return span.rows.has_value(); });
  const std::vector<Cursor> left = ledger_.settle(parts, std::move(reply), node);
  long_running_ = long_running_ || (worked && !left.empty());
  waiting_.insert_range(left);
}

void Scatter::give_up(uint64_t id, const Error& error) {
  if (error.fault() != Fault::kRetry && error.fault() != Fault::kMissing) throw error;
  const NodeId node = calls_.at(id).node;
  const std::vector<Cursor> parts = calls_.at(id).parts;
  withdraw(id);
  std::set<uint32_t> lost_runs;
  for (Cursor from : parts) {
    Ledger::Part& part = ledger_.part(from);
    part.tried.push_back(node);
    const size_t segment = timeline_->segment_of(from.prompt);
    auto tried = [&](NodeId holder) { return std::ranges::contains(part.tried, holder); };
    if (part.calls.empty() && node == peers_.self() && std::ranges::all_of(holders_.at(segment), tried)) {
      lost_runs.insert(timeline_->runs[timeline_->segments[segment].run].number);
    }
  }
  if (!lost_runs.empty()) {
    fail(Fault::kRetry, "data needed to search run(s) {:n} is out of reach: {}", lost_runs, error.what());
  }
}

void Scatter::withdraw(uint64_t id) {
  Call call = std::move(calls_.extract(id).mapped());
  call.cancel.request_stop();
  workers_[call.node].rows -= call.rows;
  expected_bytes_ -= call.expected_bytes;
  for (Cursor from : call.parts) {
    std::vector<uint64_t>& calls = ledger_.part(from).calls;
    std::erase(calls, id);
    if (calls.empty()) waiting_.insert(from);
  }
}

// The parts of a call to a stalled node go to other holders as well. The first reply wins.
void Scatter::hedge() {
  const auto now = Clock::now();
  if (now < next_review_) return;
  next_review_ = now + std::clamp((now - started_) / 8, kLeastReviewPeriod, kMostReviewPeriod);
  for (auto& [node, worker] : workers_) worker.stalled = peers_.stalled(node);
  for (auto& [id, call] : calls_) {
    if (call.hedged || !(workers_[call.node].stalled || now - call.sent > kOverdue)) continue;
    call.hedged = true;
    for (Cursor from : call.parts) {
      ledger_.part(from).tried.push_back(call.node);
      waiting_.insert(from);
    }
  }
}

}  // namespace corrow
