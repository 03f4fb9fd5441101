#include "gateway/door.h"

#include "base/overloaded.h"
#include "base/plain.h"

namespace corrow {
namespace {

constexpr std::string_view kLoadMethod = "backlog";
constexpr Duration kTimeout = 250ms;
// The calls for slices that a node may have in hand before new searches are refused.
constexpr size_t kBacklog = 48;
constexpr size_t kBacklogForEachCore = 2;
// The users that it takes to fill that. What one has beyond a share does not count against the others.
constexpr size_t kShares = 4;
// A node with fewer calls than this is not worth the round trip.
constexpr size_t kWorthAsking = kBacklog / kShares;

}  // namespace

Door::Door(Transport& transport, const Admission& backlog, unsigned cores, Counter& refused)
    : transport_(transport),
      backlog_(backlog),
      limit_(kBacklog + kBacklogForEachCore * cores),
      refused_(refused) {
  transport.serve(std::string(kLoadMethod), [this](const Bytes& user, const std::stop_token&) {
    const Load load = load_of(backlog_, user);
    return Bytes(bytes_of(std::span(&load, 1)));
  });
}

Admission::Ticket Door::let_in(const std::string& user) {
  refuse_if_full(load_of(backlog_, user), user);
  if (const auto load = ask_busiest(user)) refuse_if_full(*load, user);
  std::lock_guard lock(mutex_);
  refuse_if_full(load_of(unanswered_, user), user);
  return unanswered_.admit(user);
}

void Door::note_backlog(NodeId node, size_t calls) {
  std::lock_guard lock(mutex_);
  if (node == busiest_ || calls > its_backlog_) std::tie(busiest_, its_backlog_) = std::tie(node, calls);
}

Door::Load Door::load_of(const Admission& calls, const std::string& user) const {
  return {calls.count(user), calls.count_up_to(limit_ / kShares), limit_};
}

// A node that does not answer is forgotten. Searches go round it.
std::optional<Door::Load> Door::ask_busiest(const std::string& user) {
  std::unique_lock lock(mutex_);
  if (its_backlog_ < kWorthAsking) return std::nullopt;
  const NodeId node = busiest_;
  lock.unlock();
  const Reply reply = transport_.start_call(node, kLoadMethod, user, kTimeout).get();
  Load load;
  if (reply) reply->copy(room_in(std::span(&load, 1)).data(), sizeof load);
  note_backlog(node, load.all);
  return reply ? std::optional(load) : std::nullopt;
}

// Users who have nothing running come first.
void Door::refuse_if_full(const Load& load, const std::string& user) {
  const bool has_share = load.own >= load.limit / kShares;
  if (!has_share && load.all < (load.own > 0 ? load.limit : 2 * load.limit)) return;
  ++refused_;
  if (has_share) fail(Fault::kRetry, "user '{}' already has {} searches under way", user, load.own);
  throw Overloaded(std::format("the cluster is overloaded, with {} searches under way", load.all));
}

}  // namespace corrow
