#include "gateway/door.h"

#include <algorithm>
#include <ranges>

#include "base/overloaded.h"

namespace corrow {
namespace {

// The searches that one user may have under way.
constexpr size_t kShare = 16;
// Through one gateway. They may all come before any wait can show.
constexpr size_t kMostUnanswered = 100;
// For a search whose user has others under way. For the rest it is twice that.
constexpr Duration kLongestWait = 500ms;
constexpr Duration kLongestPause = 20s;  // Between a client's tries.
// A search may also wait so many times as long as it takes, since such queues come by chance at half the
// capacity. But it may not wait until it would go ahead of far cheaper ones.
constexpr int kWaitForWork = 16;
constexpr Duration kLongestWaitForWork = 4s;
// A waiting search holds a thread on each node. Some places beyond these are kept for users who have none.
constexpr size_t kShareOfLine = 64;
constexpr size_t kLongestLine = 128;

}  // namespace

size_t Door::join_line(const std::string& user) {
  const size_t own = line_.count(user);
  const size_t all = line_.count();
  if (own < kShareOfLine && all < kLongestLine + (own == 0 ? kShareOfLine : 0)) return own;
  ++refused_;
  throw Overloaded(
      std::format("the cluster is overloaded: {} long searches wait their turn, {} of them for user '{}'",
                  all, own, user));
}

Admission::Ticket Door::let_in(const std::string& user, Duration takes,
                               std::span<const Paces::Outlook> outlooks,
                               const std::function<std::vector<Holders>()>& holders) {
  const size_t own = std::max(backlog_.count(user), unanswered_.count(user));
  if (own >= kShare) {
    ++refused_;
    fail(Fault::kRetry, "user '{}' already has {} searches under way", user, own);
  }
  const Duration longest = std::max(longest_wait(user, own > 0),
                                    std::min(kWaitForWork * takes / (own > 0 ? 2 : 1), kLongestWaitForWork));
  auto is_full = [&](NodeId node) { return node < outlooks.size() && outlooks[node].wait >= longest; };
  auto are_full = [&](const Holders& some) { return !some.empty() && std::ranges::all_of(some, is_full); };
  const size_t full = std::ranges::count_if(std::views::iota(NodeId{0}, NodeId(outlooks.size())), is_full);
  if (2 * full > outlooks.size() || (full > 0 && std::ranges::any_of(holders(), are_full))) {
    ++refused_;
    // Under overload a sound node may be silent for longer than the usual wait.
    std::vector<Duration> waits(std::from_range, outlooks | std::views::transform(&Paces::Outlook::wait));
    std::ranges::sort(waits);
    health_.excuse_silence(2 * std::max(waits[waits.size() / 2], 2 * kLongestWait));
    throw Overloaded(
        std::format("the cluster is overloaded: a search would wait {:.1f} s or more", longest / 1.0s));
  }
  std::lock_guard lock(mutex_);
  if (unanswered_.count() >= kMostUnanswered) {
    ++refused_;
    throw Overloaded(std::format("the cluster is overloaded, with {} searches under way", kMostUnanswered));
  }
  refusals_.erase(user);
  return unanswered_.admit(user);
}

// A user who has had only refusals may join a longer queue. Those who ask again as soon as they have an
// answer would else keep all places for ever.
Duration Door::longest_wait(const std::string& user, bool has_searches) {
  const auto now = Clock::now();
  std::lock_guard lock(mutex_);
  Refusals& refusals = refusals_.try_emplace(user, now, now).first->second;
  if (now - std::exchange(refusals.last, now) > kLongestPause || unanswered_.count(user) > 0)
    refusals.first = now;
  return (has_searches ? 1 : 2) * kLongestWait + std::min((now - refusals.first) / 3, kLongestWait);
}

}  // namespace corrow
