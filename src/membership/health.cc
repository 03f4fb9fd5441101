#include "membership/health.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <ranges>
#include <utility>

namespace corrow {
namespace {

// A call is late after `factor` times the usual, but never before `least`: about what it costs to turn to
// another node.
struct Lateness {
  std::string_view name;
  int factor;
  Duration least;
};
constexpr std::array<Lateness, 4> kLateness = {
    {{"read", 4, 3ms}, {"bulk_read", 4, 3ms}, {"write", 4, 300ms}, {"search", 2, 10ms}}};
constexpr Duration kUsualAtFirst = 10ms;
constexpr int kHoldFactor = 4;
constexpr Duration kLongestHold = 30s;

constexpr Duration kTick = 4ms;
constexpr Duration kLeastPingPatience = 12ms;
constexpr Duration kMostPingPatience = 300ms;
constexpr Duration kMostExcusedSilence = 10s;
constexpr std::chrono::duration<double> kMemoryOfPings = 4s;
constexpr Duration kLongestUsualCall = 50ms;
// Between pings to a node that is alive but slow, and to one that is silent.
constexpr Duration kBusyGap = 50ms;
constexpr Duration kSilentGap = 200ms;

size_t index(Work work) { return std::to_underlying(work); }

// Calls under 64 KiB are alike, and so are those within each factor of four above.
size_t size_class(size_t bytes) { return std::min<size_t>((std::bit_width(bytes >> 16) + 1) / 2, 7); }

}  // namespace

Standing Health::standing(NodeId node, Work work, Duration least_silence) const {
  const auto now = Clock::now();
  std::lock_guard lock(mutex_);
  Standing standing;
  if (const auto found = contacts_.find(node); found != contacts_.end())
    standing.silent =
        found->second.silent && (least_silence == 0s || now - found->second.quiet_since >= least_silence);
  const auto& lapses = lapses_[index(work)];
  if (const auto found = lapses.find(node); found != lapses.end() && now < found->second.until()) {
    standing.failing = found->second.failing;
    standing.lag = found->second.lag;
  }
  return standing;
}

Duration Health::excused_silence() const {
  std::lock_guard lock(mutex_);
  return excused_at(Clock::now());
}

Duration Health::excused_at(Clock::time_point now) const { return duration_cast<Duration>(excused_.at(now)); }

void Health::excuse_silence(Duration time) {
  std::lock_guard lock(mutex_);
  const auto now = Clock::now();
  excused_.set(std::clamp(time, excused_at(now), kMostExcusedSilence), now);
}

Json Health::report() const {
  const auto now = Clock::now();
  Json report = Json::array();
  const auto add = [&](NodeId node, std::string_view work, std::string_view state, Duration time) {
    report.push_back({{"node", node}, {"work", work}, {"state", state}, {"seconds", time / 1.0s}});
  };
  std::lock_guard lock(mutex_);
  for (const auto& [node, contact] : contacts_) {
    if (contact.silent) add(node, "ping", "silent", now - contact.quiet_since);
  }
  for (size_t work = 0; work < kKindsOfWork; ++work) {
    for (const auto& [node, lapse] : lapses_[work]) {
      if (now < lapse.until()) add(node, kLateness[work].name, lapse.failing ? "failing" : "slow", lapse.lag);
    }
  }
  return report;
}

Json sum_up_health(const Json& reports, std::span<const NodeId> nodes_to_show) {
  std::map<std::tuple<NodeId, std::string, std::string>, Json> troubles;
  for (const Json& report : reports) {
    const NodeId node = report["node"];
    if (!std::ranges::contains(nodes_to_show, node)) continue;
    Json& trouble = troubles.try_emplace({node, report["work"], report["state"]}, report).first->second;
    trouble["seconds"] = std::max(trouble["seconds"], report["seconds"]);
    trouble["seen_by"] = trouble.value("seen_by", 0) + 1;
  }
  return std::vector(std::from_range, troubles | std::views::values);
}

Duration Health::usual(Work work, size_t bytes) const {
  std::unique_lock lock(mutex_);
  auto [took, count] = times_[index(work)][size_class(bytes)];
  lock.unlock();
  if (count == 0) return kUsualAtFirst;
  count = std::min(count, took.size());
  std::nth_element(took.begin(), took.begin() + count / 2, took.begin() + count);
  return took[count / 2];
}

void Health::learn(Work work, Duration took, size_t bytes) {
  std::lock_guard lock(mutex_);
  Times& times = times_[index(work)][size_class(bytes)];
  times.latest[times.count++ % times.latest.size()] = took;
}

Duration Health::late_after(Work work, Duration usual) {
  const Lateness& lateness = kLateness[index(work)];
  return std::max(lateness.least, lateness.factor * usual);
}

// Calls that were under way together are one lapse. A relapse is a call made once the last was served out.
Health::Lapse& Health::note_lapse(NodeId node, Work work, Duration waited) {
  const auto now = Clock::now();
  Lapse& lapse = lapses_[index(work)][node];
  if (now - waited > lapse.until()) {
    lapse.failing = false;
    lapse.held_for *= kHoldFactor;
  }
  const Duration cost = std::max(waited, kLateness[index(work)].least);
  lapse.held_for = std::min(std::max(lapse.held_for, kHoldFactor * cost), kLongestHold);
  lapse.noted = now;
  return lapse;
}

void Health::answered(NodeId node, Work work, Duration took, Duration usual) {
  std::lock_guard lock(mutex_);
  auto& lapses = lapses_[index(work)];
  if (took > late_after(work, usual)) {
    Lapse& lapse = note_lapse(node, work, took);
    lapse.lag = took;
    lapse.failing = false;
  } else if (const auto found = lapses.find(node);
             found != lapses.end() && Clock::now() - took > found->second.noted) {
    lapses.erase(found);
  }
}

// The call would have taken longer still, so it can't show the node to be quicker than was thought.
void Health::overdue(NodeId node, Work work, Duration waited) {
  std::lock_guard lock(mutex_);
  Lapse& lapse = note_lapse(node, work, waited);
  lapse.lag = std::max(lapse.lag, waited);
  Contact& contact = contacts_[node];
  contact.doubted = !contact.pinged;
}

void Health::failed(NodeId node, Work work, Duration waited) {
  std::lock_guard lock(mutex_);
  Lapse& lapse = note_lapse(node, work, waited);
  lapse.lag = waited;
  lapse.failing = true;
}

void Health::put_on_probation(NodeId node, Duration lag, Duration time) {
  std::lock_guard lock(mutex_);
  for (const Work work : {Work::kSearch, Work::kRead})
    lapses_[index(work)][node] = {.lag = lag, .noted = Clock::now(), .held_for = time};
}

void Health::call_started(NodeId node) {
  std::lock_guard lock(mutex_);
  Contact& contact = contacts_[node];
  if (contact.calls++ == 0 && !contact.pinged && !contact.silent) contact.quiet_since = Clock::now();
  if (asleep_) wake_.notify_one();
}

void Health::call_ended(NodeId node, Duration took, bool answered, bool cancelled) {
  std::lock_guard lock(mutex_);
  Contact& contact = contacts_[node];
  --contact.calls;
  if (answered) {
    contact.quiet_since = Clock::now();
    usual_call_ += took > usual_call_ ? usual_call_ * 3 / 256 : -usual_call_ / 256;
    usual_call_ = std::clamp(usual_call_, kTick, kLongestUsualCall);
  }
  if (answered || !cancelled) contact.silent = !answered;
}

void Health::ping_ended(NodeId node, bool answered) {
  std::lock_guard lock(mutex_);
  const auto now = Clock::now();
  Contact& contact = contacts_[node];
  if (answered) {
    // The end of a pause says nothing of how long pings take.
    if (!contact.missed_ping) learn_round_trip(*contact.pinged, now);
    contact.quiet_since = now;
  }
  contact.silent = contact.missed_ping = !answered;
  contact.pinged.reset();
  contact.next_ping = now + (answered ? kBusyGap : kSilentGap);
}

// A node that alone was late has most likely been paused. If that built on the patience, each pause would
// take twice as long to notice as the last.
void Health::learn_round_trip(Clock::time_point pinged, Clock::time_point now) {
  const Duration patience = ping_patience();
  const bool alone_late = now - pinged > patience && std::exchange(last_late_answer_, now) < pinged;
  const Duration most = alone_late ? std::max(round_trip_, 2 * kLeastPingPatience) : 2 * patience;
  round_trip_ += (std::min(now - pinged, most) - round_trip_) / 8;
}

// It grows when pings are slow, as they are when this node or the whole cluster is short of processor time.
Duration Health::ping_patience() const {
  return std::clamp(4 * round_trip_, kLeastPingPatience, kMostPingPatience);
}

// Marks the nodes that have left a ping unanswered, and returns those that are due one.
std::vector<NodeId> Health::review() {
  const auto now = Clock::now();
  const Duration patience = std::max(ping_patience(), excused_at(now));
  std::vector<NodeId> due;
  // Silence that most calls have is no reason to ask. A search of hundreds of nodes would ping them all.
  const Duration usual_silence = std::max({ping_patience(), patience / 2, 2 * usual_call_});
  std::erase_if(contacts_, [](const auto& entry) {
    return entry.second.calls == 0 && !entry.second.silent && !entry.second.doubted && !entry.second.pinged;
  });
  for (auto& [node, contact] : contacts_) {
    if (contact.pinged) {
      if (now - std::max(*contact.pinged, contact.quiet_since) > patience) contact.silent = true;
    } else if (now >= contact.next_ping &&
               (contact.silent || contact.doubted || now - contact.quiet_since > usual_silence)) {
      contact.pinged = now;
      contact.doubted = false;
      due.push_back(node);
    }
  }
  return due;
}

std::vector<NodeId> Health::next_pings(const std::stop_token& stop) {
  const auto calling = [this] {
    return std::ranges::any_of(contacts_, [](const auto& entry) {
      return entry.second.calls > 0 || entry.second.doubted || (entry.second.pinged && !entry.second.silent);
    });
  };
  const auto start = Clock::now();
  std::unique_lock lock(mutex_);
  asleep_ = true;
  // A call may have failed before this thread sees it, and its node must still be pinged.
  wake_.wait(lock, stop, [this] { return !contacts_.empty(); });
  wake_.wait_for(lock, stop, kSilentGap, calling);
  asleep_ = false;
  wake_.wait_for(lock, stop, std::max(kTick, excused_at(Clock::now()) / 16), [] { return false; });
  // Only trouble brings pings, so good times must lower it by themselves.
  round_trip_ = duration_cast<Duration>(round_trip_ * std::exp((start - Clock::now()) / kMemoryOfPings));
  return review();
}

}  // namespace corrow
