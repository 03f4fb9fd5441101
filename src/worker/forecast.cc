#include "worker/forecast.h"

#include <algorithm>
#include <numeric>

#include "base/mix.h"
#include "worker/scheduler.h"

namespace corrow {
namespace {

constexpr Duration kProvedLong = 2s;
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

Forecast::Ticket Forecast::take(Duration work, Clock::time_point began, std::function<Duration()> had) {
  std::lock_guard lock(mutex_);
  return {this, [this, call = calls_.emplace(calls_.end(), work, began, std::move(had))](void*) {
            std::lock_guard ended(mutex_);
            calls_.erase(call);
          }};
}

void Forecast::learn(const std::string& user, uint64_t shape, Duration work) {
  std::lock_guard lock(mutex_);
  if (work_.size() >= kMostShapes) work_.clear();
  for (const uint64_t key : keys_of(user, shape)) {
    Duration& known = work_.try_emplace(key, work).first->second;
    known += (work - known) / kMemoryOfShape;
  }
  mean_work_ += (work - mean_work_) / kMemoryOfAll;
}

Duration Forecast::work(const std::string& user, uint64_t shape) const {
  std::lock_guard lock(mutex_);
  for (const uint64_t key : keys_of(user, shape)) {
    if (const auto found = work_.find(key); found != work_.end()) return found->second;
  }
  return mean_work_;
}

Pace Forecast::pace(float stretch) const {
  const auto now = Clock::now();
  Pace pace{stretch};
  std::lock_guard lock(mutex_);
  for (const Call& call : calls_) {
    const Duration ahead =
        now - call.began < kProvedLong ? call.work : std::min(kShortWork - call.had(), call.work);
    if (ahead >= 0s)
      pace.waits[lane_of(call.work)] +=
          std::max(duration_cast<Duration>(ahead * stretch / cores_), kLeastWait);
  }
  std::partial_sum(pace.waits.begin(), pace.waits.end(), pace.waits.begin());
  return pace;
}

}  // namespace corrow
