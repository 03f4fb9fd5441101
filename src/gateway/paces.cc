#include "gateway/paces.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace corrow {
namespace {

using Seconds = std::chrono::duration<float>;

constexpr Seconds kMemoryOfQueue = 1s;
constexpr Duration kMemoryOfStretch = 10s;
// Nodes are compared by their time for so much work, or for a dozen calls of the lane if that is more. Far
// shorter queues come and go by chance.
Seconds yardstick(size_t lane) { return std::max(250ms, 8ms * (1 << lane)); }

constexpr float kClearlySlower = 1.5;

// Less work than this is mostly that of any call, whatever its share.
constexpr Duration kTellingWork = 8ms;
constexpr Duration kBetweenComparisons = 1s;
constexpr float kWeightOfComparison = 0.25;
// So each node keeps a share by which to be judged again.
constexpr float kMostCost = 4;

template <class T>
T median(std::vector<T> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

void Paces::compare(std::span<const Showing> showings, Clock::time_point now) {
  auto usual = [&](auto measure) {
    return median(std::vector(std::from_range, showings | std::views::transform(measure)));
  };
  if (showings.empty() || usual(&Showing::work) < kTellingWork) return;
  std::unique_lock lock(mutex_);
  if (now - kBetweenComparisons < compared_) return;
  compared_ = now;
  costs_.resize(std::max<size_t>(costs_.size(), std::ranges::max(showings, {}, &Showing::node).node + 1), 1);
  // The nodes of a search of few runs need not be usual ones.
  auto seen = [](const Showing& its) { return its.work / 1.0s * its.stretch / its.weight; };
  const double unit = usual(seen) / usual([this](const Showing& its) { return costs_[its.node]; });
  for (const Showing& its : showings) {
    const float cost = std::clamp(static_cast<float>(seen(its) / unit), 1 / kMostCost, kMostCost);
    costs_[its.node] *= std::pow(cost / costs_[its.node], kWeightOfComparison);
  }
  const Costs costs = costs_;
  lock.unlock();
  tell_all_(costs);
}

void Paces::adopt(Costs costs, Clock::time_point now) {
  std::lock_guard lock(mutex_);
  costs_ = std::move(costs);
  compared_ = now;
}

void Paces::hear(std::span<const Word> words, Clock::time_point now) {
  if (words.empty()) return;
  const Pace own = own_();
  std::lock_guard lock(mutex_);
  for (auto [node, pace] : words) {
    for (auto&& [wait, own_wait] : std::views::zip(pace.waits, own.waits)) wait -= own_wait;
    known_.resize(std::max<size_t>(known_.size(), node + 1));
    known_[node] = {pace, now};
  }
}

std::shared_ptr<void> Paces::note_waiting(const std::string& user, size_t lane, Clock::time_point since) {
  std::lock_guard lock(mutex_);
  return {this, [this, entry = waiting_.emplace(since, std::pair(user, lane))](void*) {
            std::lock_guard ended(mutex_);
            waiting_.erase(entry);
          }};
}

Duration Paces::least_wait(const std::string& user, size_t lane, Clock::time_point now) const {
  std::lock_guard lock(mutex_);
  const std::string* first = nullptr;
  for (const auto& [since, search] : waiting_) {
    const auto& [its_user, its_lane] = search;
    if (its_lane > lane) continue;
    if (its_user == user || (first && *first != its_user)) return now - since;
    first = &its_user;
  }
  return {};
}

std::vector<Paces::Outlook> Paces::outlook_of_new(const std::string& user, size_t lane,
                                                  const cluster::Roster& roster,
                                                  Clock::time_point now) const {
  const Duration least = least_wait(user, lane, now);
  std::vector<Outlook> outlooks = outlook(lane, roster, now);
  for (Outlook& each : outlooks) each.wait = std::max(each.wait, least);
  return outlooks;
}

std::vector<Paces::Outlook> Paces::outlook(size_t lane, const cluster::Roster& roster,
                                           Clock::time_point now) const {
  const Pace own = own_();
  const Duration own_wait = own.waits[lane];
  std::vector<Outlook> outlooks;
  std::vector<std::pair<float, NodeId>> times;
  std::vector<std::pair<float, NodeId>> stretches;
  std::unique_lock lock(mutex_);
  for (const NodeId node : roster.nodes | std::views::keys) {
    outlooks.resize(std::max<size_t>(outlooks.size(), node + 1));
    if (node < costs_.size()) outlooks[node].cost = costs_[node];
    Duration& wait = outlooks[node].wait = own_wait;
    if (node >= known_.size() || known_[node].heard < now - kMemoryOfStretch) continue;
    const auto& [pace, heard] = known_[node];
    wait += duration_cast<Duration>(pace.waits[lane] * std::exp((heard - now) / kMemoryOfQueue));
    wait = std::max<Duration>(wait, 0s);
    times.emplace_back(pace.stretch + wait / yardstick(lane), node);
    stretches.emplace_back(pace.stretch, node);
  }
  lock.unlock();
  if (times.empty()) return outlooks;
  auto note = [&](float Outlook::* measure, const auto& values, float least) {
    const float usual = std::max(median(values).first, least);
    for (const auto& [value, node] : values) {
      if (value > kClearlySlower * usual) outlooks[node].*measure = value / usual;
    }
  };
  note(&Outlook::slowness, times, 1);
  note(&Outlook::starvation, stretches, own.stretch);
  return outlooks;
}

}  // namespace corrow
