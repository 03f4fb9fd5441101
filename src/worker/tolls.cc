#include "worker/tolls.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace corrow {
namespace {

// Several times as long as a toll takes to get round, or the work would swing to and fro.
constexpr std::chrono::duration<double> kMemory = 2s;
// Below this share of the time, hardly any call waits for another.
constexpr double kFreeShare = 0.25;
// A queue shows a sudden load sooner.
constexpr double kForEachWaiting = 1.0 / 64;
constexpr Duration kLongestBelief = 4s;
constexpr Duration kAgeUnit = 20ms;

}  // namespace

double Tolls::busy_share(Clock::time_point now) const {
  return std::lerp(calls_ > 0 ? 1.0 : 0.0, busy_share_, std::exp((counted_ - now) / kMemory));
}

void Tolls::count(int change) {
  std::lock_guard lock(mutex_);
  const auto now = Clock::now();
  busy_share_ = busy_share(now);
  counted_ = now;
  calls_ += change;
}

std::shared_ptr<void> Tolls::occupy() {
  count(1);
  return {this, [this](void*) { count(-1); }};
}

uint8_t Tolls::own() const {
  std::lock_guard lock(mutex_);
  const double busy = std::max(busy_share(Clock::now()) - kFreeShare, 0.0);
  return static_cast<uint8_t>(255 * std::min(busy + kForEachWaiting * std::max(calls_ - 1, 0), 1.0));
}

void Tolls::hear(NodeId node, uint8_t toll) {
  std::lock_guard lock(mutex_);
  known_.resize(std::max<size_t>(known_.size(), node + 1));
  known_[node] = {toll, Clock::now()};
}

std::vector<uint8_t> Tolls::all() const {
  const auto oldest = Clock::now() - kLongestBelief;
  std::lock_guard lock(mutex_);
  auto toll = [&](const Known& known) { return known.heard > oldest ? known.toll : uint8_t{0}; };
  return {std::from_range, known_ | std::views::transform(toll)};
}

// Ages are rounded up, so that passing one on never makes it newer.
Bytes Tolls::list() const {
  std::lock_guard lock(mutex_);
  const auto now = Clock::now();
  Bytes list;
  for (const auto& [toll, heard] : known_)
    list +=
        {static_cast<char>(toll), static_cast<char>(std::min<int64_t>((now - heard) / kAgeUnit + 2, 255))};
  return list;
}

void Tolls::merge(std::string_view list) {
  const auto now = Clock::now();
  std::lock_guard lock(mutex_);
  known_.resize(std::max(known_.size(), list.size() / 2));
  for (size_t node = 0; node < list.size() / 2; ++node) {
    const auto heard = now - static_cast<uint8_t>(list[2 * node + 1]) * kAgeUnit;
    if (heard > known_[node].heard) known_[node] = {static_cast<uint8_t>(list[2 * node]), heard};
  }
}

}  // namespace corrow
