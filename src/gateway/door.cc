#include "gateway/door.h"

#include "base/overloaded.h"
#include "base/plain.h"
#include "base/text.h"

namespace corrow {
namespace {

constexpr std::string_view kLoadMethod = "backlog";
constexpr Duration kTimeout = 250ms;
// The calls for slices that a node may have in hand before new searches are refused.
constexpr size_t kBacklog = 48;
constexpr size_t kBacklogForEachCore = 2;
// The users that it takes to fill that. What one has beyond a share does not count against the others.
constexpr size_t kShares = 4;
// The work that may be ahead of a search whose user has others under way. For the rest it is twice that.
constexpr Duration kLongestWait = 500ms;
// A node with fewer calls than this is not worth the round trip.
constexpr size_t kWorthAsking = 3;
constexpr Duration kLeastBelief = 5ms;
constexpr Duration kLongestBelief = 500ms;

}  // namespace

Door::Door(Transport& transport, const Admission& backlog, const Forecast& forecast, unsigned cores,
           Counter& refused)
    : transport_(transport),
      backlog_(backlog),
      forecast_(forecast),
      limit_(kBacklog + kBacklogForEachCore * cores),
      refused_(refused) {
  transport.serve(std::string(kLoadMethod), [this](const Bytes& request, const std::stop_token&) {
    const size_t end = std::min(request.find('\0'), request.size());
    const uint64_t shape = end < request.size() ? leading_number<uint64_t>(request.substr(end + 1)) : 0;
    const Load load = load_here(request.substr(0, end), shape);
    return Bytes(bytes_of(std::span(&load, 1)));
  });
}

Admission::Ticket Door::let_in(const std::string& user, uint64_t shape) {
  refuse_if_full(load_here(user, shape), user);
  if (const auto load = ask_busiest(user, shape)) refuse_if_full(*load, user);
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

Door::Load Door::load_here(const std::string& user, uint64_t shape) const {
  Load load = load_of(backlog_, user);
  load.wait = forecast_.wait(shape);
  return load;
}

// A node that does not answer is forgotten. Searches go round it.
std::optional<Door::Load> Door::ask_busiest(const std::string& user, uint64_t shape) {
  std::unique_lock lock(mutex_);
  if (Clock::now() < believed_until_) return believed_;
  if (its_backlog_ < kWorthAsking) return std::nullopt;
  const NodeId node = busiest_;
  lock.unlock();
  const Bytes request = shape == 0 ? user : user + '\0' + std::to_string(shape);
  const Reply reply = transport_.start_call(node, kLoadMethod, request, kTimeout).get();
  Load load;
  if (reply) reply->copy(room_in(std::span(&load, 1)).data(), sizeof load);
  note_backlog(node, load.all);
  if (!reply) return std::nullopt;
  lock.lock();
  believed_for_ = std::clamp(load.is_full_for_all() ? 2 * believed_for_ : believed_for_ / 2, kLeastBelief,
                             kLongestBelief);
  if (load.is_full_for_all()) {
    believed_ = {.all = load.all, .limit = load.limit};
    believed_until_ = Clock::now() + believed_for_;
  }
  return load;
}

// Users who have nothing running come first.
void Door::refuse_if_full(const Load& load, const std::string& user) {
  const bool has_share = load.own >= load.limit / kShares;
  const int slack = load.own > 0 ? 1 : 2;
  if (!has_share && load.all < slack * load.limit && load.wait < slack * kLongestWait) return;
  ++refused_;
  if (has_share) fail(Fault::kRetry, "user '{}' already has {} searches under way", user, load.own);
  throw Overloaded(std::format("the cluster is overloaded, with {} searches under way", load.all));
}

}  // namespace corrow
