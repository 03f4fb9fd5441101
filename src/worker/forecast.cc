#include "worker/forecast.h"

#include <algorithm>

#include "base/mix.h"

namespace corrow {
namespace {

constexpr Duration kProvedLong = 2s;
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

Forecast::Ticket Forecast::take(uint64_t shape, Clock::time_point began) {
  std::lock_guard lock(mutex_);
  return {this, [this, call = calls_.emplace(calls_.end(), shape, began)](void*) {
            std::lock_guard ended(mutex_);
            calls_.erase(call);
          }};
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
  std::lock_guard lock(mutex_);
  const Duration own = known_work(shape);
  Duration ahead{};
  for (const Call& call : calls_) {
    if (now - call.began < kProvedLong) ahead += std::min(known_work(call.shape), own);
  }
  return ahead / cores_;
}

}  // namespace corrow
