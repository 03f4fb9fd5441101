#include "worker/forecast.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/mix.h"

namespace corrow {
namespace {

// Each call counts as at least so long a wait, which bounds their number, and so a node's threads.
constexpr Duration kLeastWait = 5ms;
constexpr size_t kMostShapes = 1 << 16;
constexpr size_t kTellingBytes = 8 << 10;  // Beyond that a request is mostly lists.
// Of the calls over which a mean is taken, roughly.
constexpr int kMemoryOfShape = 4;
constexpr int kMemoryOfAll = 32;
constexpr float kNearlyAll = 0.8;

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

Forecast::Ticket Forecast::take(Clock::time_point came, std::function<Progress()> progress,
                                std::string user) {
  std::lock_guard lock(mutex_);
  return {this,
          [this, call = calls_.emplace(calls_.end(), came, std::move(progress), std::move(user))](void*) {
            std::lock_guard ended(mutex_);
            calls_.erase(call);
          }};
}

void Forecast::learn(const std::string& user, uint64_t shape, Duration size, bool is_whole) {
  if (!is_whole && size < this->size(user, shape)) return;
  const float dear = is_dear(size) ? 1 : 0;
  std::lock_guard lock(mutex_);
  if (shapes_.size() >= kMostShapes) shapes_.clear();
  // What a user's searches of a shape cost starts from what everybody's do.
  const Shape common = shapes_.try_emplace(shape, std::nullopt, dear).first->second;
  for (const uint64_t key : keys_of(user, shape)) {
    Shape& known = shapes_.try_emplace(key, std::nullopt, common.dear_share).first->second;
    known.dear_share += (dear - known.dear_share) / kMemoryOfShape;
    if (!is_dear(size)) known.size = known.size ? *known.size + (size - *known.size) / kMemoryOfShape : size;
  }
  if (is_whole && !is_dear(size)) mean_size_ += (size - mean_size_) / kMemoryOfAll;
}

Duration Forecast::size(const std::string& user, uint64_t shape) const {
  std::lock_guard lock(mutex_);
  const auto [own, common] = keys_of(user, shape);
  auto size_by = [this](uint64_t key, Duration otherwise) {
    const auto found = shapes_.find(key);
    if (found == shapes_.end()) return otherwise;
    return found->second.dear_share > kNearlyAll ? kDear : found->second.size.value_or(otherwise);
  };
  // Like searches must have like sizes, or some would keep overtaking the others.
  const Duration commons = size_by(common, mean_size_);
  const Duration users = size_by(own, commons);
  const bool is_unlike = is_dear(users) != is_dear(commons) || users > 2 * commons || commons > 2 * users;
  return is_unlike ? users : commons;
}

Pace Forecast::pace(float stretch, const std::function<bool(const std::string&)>& floods) const {
  const auto now = Clock::now();
  Pace pace{stretch};
  std::array<Duration, kLanes> unserved{};
  std::array<Clock::time_point, kLanes> dues;  // Of the dearest new call of each lane.
  for (size_t lane = 0; lane < kLanes; ++lane) dues[lane] = due({1ms * (1 << lane), now, {}});
  std::map<std::string_view, bool> flooding;
  std::lock_guard lock(mutex_);
  for (const Call& call : calls_) {
    const auto [user, is_new] = flooding.try_emplace(call.user);
    if (is_new) user->second = floods && floods(call.user);
    const auto [size, had] = call.progress();
    if (is_dear(std::max(size, had)) || user->second) continue;
    const size_t place =
        std::ranges::lower_bound(dues, due({size, std::min(call.came, now), {}})) - dues.begin();
    pace.waits[std::min(place, kLanes - 1)] +=
        std::max(duration_cast<Duration>(std::max(size - had, had / 4) * stretch), kLeastWait);
    if (had == 0s) unserved[lane_of(size)] = std::max(unserved[lane_of(size)], now - call.came);
  }
  for (Duration work{}, longest{}; auto&& [wait, least] : std::views::zip(pace.waits, unserved))
    wait = std::max(work += wait, longest = std::max(longest, least));
  return pace;
}

}  // namespace corrow
