#include "gateway/clocks.h"

#include <algorithm>
#include <condition_variable>
#include <set>

#include "base/broadcast.h"
#include "base/text.h"
#include "membership/machines.h"
#include "snapshots/options.h"
#include "snapshots/write_limits.h"

namespace corrow {
namespace {

constexpr std::string_view kClock = "clock";
constexpr size_t kFewestClocks = 3;
constexpr size_t kWitnesses = 2 * kFewestClocks - 1;
constexpr Duration kPatience = 1s;

struct Answers {
  std::mutex mutex;
  std::condition_variable arrived;
  size_t ended = 0;
  std::vector<Nanos> leads;  // Over this node's monotonic clock, ascending.
};

Nanos monotonic_clock() { return Clock::now().time_since_epoch() / 1ns; }

// Each of another machine. Those that are known to be silent come last.
std::vector<NodeId> witnesses(const Peers& peers, const Directory& directory) {
  std::vector<NodeAddress> nodes = directory.all();
  const cluster::Machines machines(nodes);
  std::ranges::rotate(nodes, std::ranges::find(nodes, peers.self(), &NodeAddress::id));
  std::ranges::stable_partition(nodes, [&](const NodeAddress& node) { return !peers.stalled(node.id); });
  std::set<NodeId> taken;
  std::vector<NodeId> chosen;
  for (const NodeAddress& node : nodes) {
    if (chosen.size() < kWitnesses && taken.insert(machines.of(node.id)).second) chosen.push_back(node.id);
  }
  return chosen;
}

// The middle one of three that are close. Even if two clocks are wrong, one of those is right.
std::optional<Nanos> agreement(std::span<const Nanos> clocks, Nanos tolerance = kPatience / 1ns) {
  for (const auto some : clocks | std::views::slide(kFewestClocks)) {
    if (some.back() - some.front() <= tolerance) return some[kFewestClocks / 2];
  }
  return std::nullopt;
}

// Of all machines that answer, ascending.
std::vector<Nanos> all_clocks(Peers& peers, const Directory& directory) {
  const cluster::Machines machines(directory.all());
  std::map<NodeId, Nanos> by_machine;
  for (const auto& [node, reply] : broadcast(peers, directory, kClock, {}))
    by_machine[machines.of(node)] = leading_number<Nanos>(reply);
  if (by_machine.size() < kFewestClocks) fail(Fault::kRetry, "too few nodes answer to tell the time");
  std::vector clocks(std::from_range, by_machine | std::views::values);
  std::ranges::sort(clocks);
  return clocks;
}

}  // namespace

void serve_clock(Peers& peers) {
  peers.serve(std::string(kClock),
              [](const Bytes&, const std::stop_token&) { return std::to_string(wall_clock()); });
}

Nanos median_clock(Peers& peers, const Directory& directory) {
  const std::vector<Nanos> clocks = all_clocks(peers, directory);
  return clocks[clocks.size() / 2];
}

Nanos agreed_clock(Peers& peers, const Directory& directory) {
  const std::vector<NodeId> asked = witnesses(peers, directory);
  const auto answers = std::make_shared<Answers>();
  for (const NodeId node : asked) {
    peers.call(node, kClock, {}, kPatience, {}, [answers](const Reply& reply) {
      const std::lock_guard lock(answers->mutex);
      ++answers->ended;
      if (reply) answers->leads.push_back(leading_number<Nanos>(*reply) - monotonic_clock());
      std::ranges::sort(answers->leads);
      answers->arrived.notify_one();
    });
  }
  std::unique_lock lock(answers->mutex);
  const std::vector<Nanos>& leads = answers->leads;
  answers->arrived.wait(lock, [&] { return answers->ended == asked.size() || agreement(leads); });
  if (const auto lead = agreement(leads)) return monotonic_clock() + *lead;
  if (leads.size() == kWitnesses) return monotonic_clock() + leads[kWitnesses / 2];
  if (const auto lead = agreement(leads, dataset::kLongestLead)) return monotonic_clock() + *lead;
  lock.unlock();
  if (directory.all().size() > asked.size()) {
    const std::vector<Nanos> clocks = all_clocks(peers, directory);
    if (clocks.size() >= kWitnesses) return clocks[clocks.size() / 2];
  }
  fail(Fault::kRetry,
       "fewer than five machines answer, and no three of them agree on the time; set their clocks");
}

}  // namespace corrow
