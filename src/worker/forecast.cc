#include "worker/forecast.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/mix.h"

namespace corrow {
namespace {

// A search is long once it has had so many times the usual work.
constexpr int kUnusual = 16;
// So a core takes on the long searches of about a dozen users.
constexpr Duration kWaitForLongUser = 80ms;
// Each call counts as at least so long a wait, which bounds their number, and so a node's threads.
constexpr Duration kLeastWait = 5ms;
constexpr size_t kMostShapes = 1 << 16;
constexpr size_t kTellingBytes = 8 << 10;  // Beyond that a request is mostly lists.
// Of the calls over which a mean is taken, roughly.
constexpr int kMemoryOfShape = 4;
constexpr int kMemoryOfAll = 32;

std::array<uint64_t, 2> keys_of(const std::string& user, uint64_t shape) {
  return {shape ^ std::hash<std::string>()(user), shape};
}

}  // namespace

uint64_t shape_of_text(std::string_view request) {
  uint64_t shape = 0;
  for (const unsigned char letter : request.substr(0, kTellingBytes)) {
    if ((letter < '0' || letter > '9') && letter != '.' && letter != ',' && letter != ' ')
      shape = 31 * shape + letter;
  }
  return mix(shape) | 1;
}

Forecast::Ticket Forecast::take(Duration work, Clock::time_point came, std::function<Duration()> had,
                                std::string user, Duration short_work) {
  std::lock_guard lock(mutex_);
  return {this, [this, call = calls_.emplace(calls_.end(), work, came, std::move(had), std::move(user),
                                             short_work)](void*) {
            std::lock_guard ended(mutex_);
            calls_.erase(call);
          }};
}

void Forecast::learn(const std::string& user, uint64_t shape, Duration work, bool is_whole) {
  if (!is_whole && work < this->work(user, shape) && work < kLongWork) return;
  // How long a long search is matters to nobody, and cheap ones of its shape must soon outweigh it.
  if (work >= kLongWork) work = 2 * kLongWork;
  std::lock_guard lock(mutex_);
  if (work_.size() >= kMostShapes) work_.clear();
  for (const uint64_t key : keys_of(user, shape)) {
    Duration& known = work_.try_emplace(key, work).first->second;
    known += (work - known) / kMemoryOfShape;
  }
  if (is_whole && work < kLongWork) mean_work_ += (work - mean_work_) / kMemoryOfAll;
}

Duration Forecast::work(const std::string& user, uint64_t shape) const {
  std::lock_guard lock(mutex_);
  for (const uint64_t key : keys_of(user, shape)) {
    if (const auto found = work_.find(key); found != work_.end()) return found->second;
  }
  return mean_work_;
}

Duration Forecast::short_work(Duration expected) const {
  if (expected >= kLongWork) return kShortWork;
  std::lock_guard lock(mutex_);
  return std::clamp(kUnusual * std::max(expected, mean_work_), kShortWork, kLongWork);
}

Pace Forecast::pace(float stretch, const std::function<bool(const std::string&)>& floods) const {
  const auto now = Clock::now();
  Pace pace{stretch};
  std::array<Duration, kLanes> unserved{};
  std::set<std::pair<size_t, std::string_view>> long_users;
  std::map<std::string_view, bool> flooding;
  std::lock_guard lock(mutex_);
  for (const Call& call : calls_) {
    const auto [user, is_new] = flooding.try_emplace(call.user);
    if (is_new) user->second = floods && floods(call.user);
    const Duration had = call.had();
    const size_t lane = lane_of(std::max(call.work, had));
    if (had >= call.short_work || call.work >= kLongWork || user->second) {
      if (long_users.emplace(lane, call.user).second) pace.waits[lane] += kWaitForLongUser / cores_;
      continue;
    }
    const Duration ahead = std::max(call.work - had, had / 4);
    pace.waits[lane] += std::max(duration_cast<Duration>(ahead * stretch / cores_), kLeastWait);
    if (had == 0s) unserved[lane] = std::max(unserved[lane], now - call.came);
  }
  for (Duration before{}; auto&& [wait, least] : std::views::zip(pace.waits, unserved))
    before = wait = std::max(before + wait, least);
  return pace;
}

}  // namespace corrow
