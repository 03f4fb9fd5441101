#include "relay/caller.h"

#include <deque>

#include "base/no_room.h"
#include "base/threads.h"
#include "catalog/urgent.h"

namespace corrow::relay {
namespace {

constexpr Duration kLeastPatience = 250ms;
constexpr Duration kLeastHeadStart = 40ms;
constexpr int kPausesBetweenTrials = 20;
constexpr Duration kMostPatience = 2s;
constexpr Duration kTimePerByte = 200ns;
constexpr Duration kCallTimeout = 4500ms;  // A relay that has no quorum says why just before.
constexpr Duration kForgivenAfter = 5s;
constexpr size_t kMayFail = 3;  // If more are slow, it is the store, and further tries only add to its load.

}  // namespace

std::optional<wire::Answer> RelayCaller::ask(wire::Request request, const std::stop_token& stop) {
  const History history = guide_.history();
  request.set_origin(history.origin);
  request.mutable_known_breaks()->Assign(history.known_breaks.begin(), history.known_breaks.end());
  request.mutable_shown_breaks()->Assign(history.shown_breaks.begin(), history.shown_breaks.end());
  request.set_urgent(Urgent::applies());

  const bool is_sync = request.kind() == wire::Request::SYNC;
  // It waits in no queue, so its time tells how the relays are.
  const bool is_quick = request.urgent() || is_sync;
  Call call{.request = request.SerializeAsString(),
            .stop = stop,
            .vouches = request.kind() != wire::Request::FOLLOW};
  const Duration extra = std::ssize(call.request) * kTimePerByte + (is_quick ? 0s : kLongestHold);
  call.patience = std::clamp(4 * usual_latency_.load(), kLeastPatience, kMostPatience) + extra;
  call.head_start = is_sync ? std::min(head_start_of_sync(), call.patience) : call.patience;
  call.give_up = Clock::now() + kCallTimeout + extra;
  while (true) {
    // Calls that can afford it try the preferred relay again, or all nodes would end up with the same one.
    const std::vector<NodeId> relays =
        ranked(!request.urgent() && call.vouches && request.kind() != wire::Request::COMMIT);
    if (relays.empty()) return std::nullopt;
    const auto start = Clock::now();
    const Reply reply = race(relays, call);
    if (reply) {
      const Duration took = std::min(Clock::now() - start, call.patience);
      if (is_quick) usual_latency_ = (7 * usual_latency_.load() + took) / 8;
      if (is_sync) usual_sync_ = (7 * usual_sync_.load() + std::min(took, 2 * call.head_start)) / 8;
      wire::Answer answer;
      check(answer.ParseFromString(*reply), "a relay's answer parses");
      return answer;
    }
    if (reply.error().fault() != Fault::kRetry || stop.stop_requested()) throw Error(reply.error());
    guide_.doubt();
    if (Clock::now() + pause_ > call.give_up || !sleep_for(pause_, stop))
      fail(Fault::kRetry, "no voter of the catalog serves this node ({})", reply.error().what());
  }
}

// A node gets used to a relay that is always slow. So now and then it expects a quick answer regardless.
Duration RelayCaller::head_start_of_sync() {
  if (Clock::now() < next_trial_.load()) return std::max(4 * usual_sync_.load(), kLeastHeadStart);
  next_trial_ = Clock::now() + kPausesBetweenTrials * pause_;
  return kLeastHeadStart;
}

std::vector<NodeId> RelayCaller::ranked(bool forgiving) {
  std::vector<NodeId> relays = guide_.relays();
  const Clock::time_point forgiven = forgiving ? Clock::now() - kForgivenAfter : Clock::time_point();
  std::lock_guard lock(mutex_);
  std::ranges::stable_sort(relays, {}, [&](NodeId relay) { return std::max(failed_at_[relay], forgiven); });
  return relays;
}

// Other calls that wait for it then move on too. Needs the lock.
void RelayCaller::blame(NodeId relay) {
  failed_at_[relay] = Clock::now();
  news_.notify_all();
}

// Asks each relay once at most.
Reply RelayCaller::race(const std::vector<NodeId>& relays, Call call) {
  const auto replies = std::make_shared<std::deque<std::pair<NodeId, Reply>>>();
  std::stop_source losers;
  const std::shared_ptr<void> cancel(nullptr, [&](void*) { losers.request_stop(); });
  Error failure(Fault::kRetry, "none has answered in time, so there may be no quorum");
  size_t asked = 0;
  size_t failed = 0;
  for (const NodeId relay : relays) {
    const auto asked_at = Clock::now();
    if (asked_at >= call.give_up || call.stop.stop_requested()) break;
    transport_.call(relay, kMethod, call.request, call.give_up - asked_at, losers.get_token(),
                    [this, replies, relay](Reply reply) {
                      std::lock_guard lock(mutex_);
                      replies->emplace_back(relay, std::move(reply));
                      news_.notify_all();
                    });
    if (++asked - failed > kMayFail) call.patience *= 2;
    const Duration wait =
        asked - failed < kMayFail ? std::min(call.head_start, call.patience) : call.patience;

    std::unique_lock lock(mutex_);
    const auto is_last_hope = [&] { return asked == relays.size() && failure.fault() != Fault::kMissing; };
    const auto is_over = [&] { return is_last_hope() ? failed == asked : failed_at_[relay] >= asked_at; };
    while (!replies->empty() || !is_over()) {
      const auto until = is_last_hope() ? call.give_up : std::min(asked_at + wait, call.give_up);
      if (!news_.wait_until(lock, call.stop, until, [&] { return !replies->empty() || is_over(); })) {
        if (!call.stop.stop_requested() && wait == call.patience) blame(relay);
        break;
      }
      if (replies->empty()) break;
      auto [from, reply] = std::move(replies->front());
      replies->pop_front();
      if (reply) {
        if (!call.vouches) return reply;
        failed_at_[from] = {};
        for (const NodeId outrun : std::span(relays.begin(), std::ranges::find(relays, from))) blame(outrun);
        return reply;
      }
      ++failed;
      blame(from);
      const Error error = is_no_room(reply.error()) ? Error(Fault::kRetry, no_room().what()) : reply.error();
      if (error.fault() != Fault::kRetry && error.fault() != Fault::kMissing) return reply;
      // There is news, so a relay that has it answers at once.
      if (error.fault() == Fault::kMissing) call.patience = kLeastPatience;
      if (failure.fault() != Fault::kMissing) failure = error;
    }
  }
  return std::unexpected(failure);
}

}  // namespace corrow::relay
