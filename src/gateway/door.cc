#include "gateway/door.h"

#include <ranges>

#include "base/overloaded.h"
#include "base/plain.h"
#include "base/text.h"

namespace corrow {
namespace {

constexpr std::string_view kLoadMethod = "backlog";
// A node's id, and a question to put to it. It would else spend its core on handshakes with all gateways.
constexpr std::string_view kPassOnMethod = "backlog_of";
constexpr Duration kTimeout = 250ms;
// The calls for slices that a node may have in hand before new searches are refused.
constexpr size_t kBacklog = 48;
constexpr size_t kBacklogForEachCore = 2;
// The users that it takes to fill that. What one has beyond a share does not count against the others.
constexpr size_t kShares = 4;
// The work that may be ahead of a search whose user has others under way. For the rest it is twice that.
constexpr Duration kLongestWait = 500ms;
constexpr Duration kLongestTimeout = 2 * kLongestWait;
// Under overload a sound node may be silent for so many times the wait.
constexpr int kSilenceToWait = 2;
// The times that a search waits for a node to take up a message, by way of a head and back.
constexpr int kHops = 4;
// A node with fewer calls than this is not worth the round trip.
constexpr size_t kWorthAsking = 3;
constexpr int kWaitToLead = 3;
constexpr Duration kMostLead = 2s;
constexpr Duration kLongestPause = 20s;  // Between a client's tries.
constexpr Duration kLeastBelief = 5ms;
constexpr Duration kLongestBelief = 500ms;

}  // namespace

Door::Door(Transport& transport, Health& health, const Admission& backlog, Forecast& forecast,
           LongestQueue& longest, std::function<Duration()> lag, unsigned cores, Counter& refused)
    : transport_(transport),
      health_(health),
      backlog_(backlog),
      forecast_(forecast),
      longest_(longest),
      lag_(std::move(lag)),
      limit_(kBacklog + kBacklogForEachCore * cores),
      refused_(refused) {
  transport.serve(std::string(kLoadMethod), [this](const Bytes& request, const std::stop_token&) {
    // The user, the shape and the lead.
    const auto fields = request | std::views::split('\0') | std::ranges::to<std::vector<std::string>>();
    check(fields.size() == 3, "a question about the load parses");
    const auto shape = leading_number<uint64_t>(fields[1]);
    const Load load = load_here(fields[0], shape);
    if (!load.is_full(leading_number<int64_t>(fields[2]) * 1ms)) forecast_.expect(shape);
    return Bytes(bytes_of(std::span(&load, 1)));
  });
  transport.serve(std::string(kPassOnMethod), [this](const Bytes& request, const std::stop_token&) {
    NodeId node = 0;
    const size_t length = request.copy(room_in(std::span(&node, 1)).data(), sizeof node);
    Reply reply = transport_.start_call(node, kLoadMethod, request.substr(length), kLongestTimeout).get();
    if (!reply) throw Error(reply.error());
    return *std::move(reply);
  });
}

Admission::Ticket Door::let_in(const std::string& user, uint64_t shape) {
  const Duration lead = knock(user);
  refuse_if_full(load_here(user, shape), user, lead);
  if (const auto load = ask_busiest(user, shape, lead)) refuse_if_full(*load, user, lead);
  std::lock_guard lock(mutex_);
  refuse_if_full(load_of(unanswered_, user), user, lead);
  refusals_.erase(user);
  return unanswered_.admit(user);
}

// Returns the user's lead: how much longer a queue they may join for having waited. Those who ask again as
// soon as they have an answer would else keep all places for ever.
Duration Door::knock(const std::string& user) {
  const auto now = Clock::now();
  std::lock_guard lock(mutex_);
  Refusals& refusals = refusals_.try_emplace(user, now, now).first->second;
  if (now - std::exchange(refusals.last, now) > kLongestPause || unanswered_.count(user) > 0)
    refusals.first = now;
  return std::min((now - refusals.first) / kWaitToLead, kMostLead);
}

void Door::watch(bool is_busy) {
  if (is_busy) longest_.note_own(load_here({}, 0).wait);
  if (const auto news = longest_.news(); news && news->wait >= 2 * kLongestWait)
    health_.excuse_silence(kSilenceToWait * news->wait);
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
  load.wait = forecast_.wait(shape) + kHops * lag_();
  return load;
}

// A node that does not answer is forgotten, since searches go round it. But where load explains it, an answer
// that is late shows a queue that the node itself can't see.
std::optional<Door::Load> Door::ask_busiest(const std::string& user, uint64_t shape, Duration lead) {
  const auto asked = Clock::now();
  const Duration excused = health_.excused_silence();
  std::unique_lock lock(mutex_);
  Load believed = believed_;
  if (shape != believed_shape_) believed.wait = 0s;
  if (asked < believed_until_ && believed.is_full(lead)) return believed;
  const std::optional<LongestQueue::News> news = longest_.news();
  if (!news && its_backlog_ < kWorthAsking) return std::nullopt;
  const LongestQueue::News busiest = news.value_or(LongestQueue::News{busiest_, busiest_});
  lock.unlock();
  const Bytes request = user + '\0' + std::to_string(shape) + '\0' + std::to_string(lead / 1ms);
  const Duration time = std::clamp(excused, kTimeout, kLongestTimeout);
  const Reply reply =
      (busiest.head == busiest.node
           ? transport_.start_call(busiest.node, kLoadMethod, request, time)
           : transport_.start_call(busiest.head, kPassOnMethod,
                                   Bytes(bytes_of(std::span(&busiest.node, 1))) + request, time))
          .get();
  Load load{.limit = limit_, .wait = reply ? 0s : busiest.wait};
  if (reply) reply->copy(room_in(std::span(&load, 1)).data(), sizeof load);
  note_backlog(busiest.node, load.all);
  load.wait = std::max(load.wait, std::min(Clock::now() - asked, excused));
  lock.lock();
  believed_for_ = std::clamp(load.is_full_for_all() ? 2 * believed_for_ : believed_for_ / 2, kLeastBelief,
                             kLongestBelief);
  if (load.is_full_for_all()) {
    believed_ = {.all = load.all, .limit = load.limit, .wait = load.wait};
    believed_shape_ = shape;
    believed_until_ = Clock::now() + std::clamp(load.wait - 2 * kLongestWait, believed_for_, kLongestBelief);
  }
  if (!reply && load.is_full()) load.wait += lead;  // Its queue may have any length.
  return load;
}

bool Door::Load::has_share() const { return own >= limit / kShares; }

// Users who have nothing running come first.
bool Door::Load::is_full(Duration lead) const {
  const int slack = own > 0 ? 1 : 2;
  return has_share() || all >= slack * limit || wait >= slack * kLongestWait + lead;
}

void Door::refuse_if_full(const Load& load, const std::string& user, Duration lead) {
  if (!load.is_full(lead)) return;
  ++refused_;
  if (load.has_share()) fail(Fault::kRetry, "user '{}' already has {} searches under way", user, load.own);
  health_.excuse_silence(kSilenceToWait * std::max(load.wait, 2 * kLongestWait));
  throw Overloaded(std::format("the cluster is overloaded, with {} searches under way", load.all));
}

}  // namespace corrow
