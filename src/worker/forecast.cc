#include "worker/forecast.h"

#include <algorithm>

#include "base/mix.h"
#include "worker/scheduler.h"

namespace corrow {
namespace {

constexpr Duration kProvedLong = 2s;
constexpr Duration kLongestExpected = 1s;  // The search may have nothing for this node.
constexpr size_t kMostShapes = 4096;
constexpr size_t kTellingBytes = 8 << 10;  // Beyond that a request is mostly lists.
// Of the calls over which a mean is taken, roughly.
constexpr int kMemoryOfShape = 4;
constexpr int kMemoryOfAll = 32;

}  // namespace

uint64_t shape_of_text(std::string_view request) {
  uint64_t shape = 0;
  for (const unsigned char letter : request.substr(0, kTellingBytes)) {
    if ((letter < '0' || letter > '9') && letter != '.') shape = 31 * shape + letter;
  }
  return mix(shape) | 1;
}

Forecast::Ticket Forecast::take(uint64_t shape, Clock::time_point began, std::function<Duration()> had) {
  std::lock_guard lock(mutex_);
  if (const auto found = std::ranges::find(expected_, shape, &Call::shape); found != expected_.end())
    expected_.erase(found);
  return {this, [this, call = calls_.emplace(calls_.end(), shape, began, std::move(had))](void*) {
            std::lock_guard ended(mutex_);
            calls_.erase(call);
          }};
}

void Forecast::expect(uint64_t shape) {
  const auto now = Clock::now();
  std::lock_guard lock(mutex_);
  while (!expected_.empty() && now - expected_.front().began >= kLongestExpected) expected_.pop_front();
  expected_.emplace_back(shape, now);
}

void Forecast::learn(uint64_t shape, Duration work) {
  std::lock_guard lock(mutex_);
  if (work_.size() >= kMostShapes) work_.clear();
  Duration& known = work_.try_emplace(shape, work).first->second;
  known += (work - known) / kMemoryOfShape;
  mean_work_ += (work - mean_work_) / kMemoryOfAll;
}

Duration Forecast::known_work(uint64_t shape) const {
  const auto found = work_.find(shape);
  return found == work_.end() ? mean_work_ : found->second;
}

Duration Forecast::work(uint64_t shape) const {
  std::lock_guard lock(mutex_);
  return known_work(shape);
}

Duration Forecast::wait(uint64_t shape) const {
  const auto now = Clock::now();
  const double stretch = stretch_();
  std::lock_guard lock(mutex_);
  const Duration own = known_work(shape);
  Duration ahead{};
  for (const Call& call : calls_) {
    const Duration most = std::min(known_work(call.shape), own);
    ahead += now - call.began < kProvedLong ? most : std::clamp<Duration>(kShortWork - call.had(), 0s, most);
  }
  for (const Call& call : expected_) {
    if (now - call.began < kLongestExpected) ahead += std::min(known_work(call.shape), own);
  }
  return duration_cast<Duration>(ahead * stretch / cores_);
}

}  // namespace corrow
