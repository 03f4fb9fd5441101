#include "worker/homes.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/mix.h"

namespace corrow {
namespace {

constexpr Duration kDealAgainAfter = 30s;  // Holders may have changed.
constexpr uint32_t kDearestSpare = 1 << 20;
// A node may have this much more than the mean, or one segment.
constexpr double kSlack = 0.02;
// Nodes that share their volumes only with each other may be unable to shed enough.
constexpr uint32_t kHighestPrice = 2 * kDearestSpare;
constexpr uint32_t kLeastRise = kDearestSpare / 256;

struct Offer {
  NodeId node = 0;
  uint32_t cost = UINT32_MAX;
};

uint32_t price_of(NodeId node, const Homes::Prices& prices) {
  const auto found = prices.find(node);
  return found == prices.end() ? 0 : found->second;
}

uint32_t cost_at(NodeId node, const Address& footer, NodeId first, const Homes::Prices& prices) {
  const uint64_t drawn = mix(mix(footer.volume) ^ (uint64_t{footer.object} << 32 | node));
  return price_of(node, prices) + (node == first ? 0 : 1 + drawn % kDearestSpare);
}

Offer cheapest(const Address& footer, std::span<const NodeId> holders, const Homes::Prices& prices,
               std::optional<NodeId> but = {}) {
  Offer best;
  for (const NodeId node : holders) {
    const uint32_t cost = cost_at(node, footer, holders.front(), prices);
    if (node != but && cost < best.cost) best = {node, cost};
    if (best.cost == 0) break;
  }
  return best;
}

}  // namespace

NodeId Homes::home(const Address& footer, std::span<const NodeId> holders, const Prices& prices) {
  return cheapest(footer, holders, prices).node;
}

Holders Homes::home_first(const Address& footer, Holders holders, const Prices& prices) {
  if (holders.empty()) return holders;
  const auto first = std::ranges::find(holders, home(footer, holders, prices));
  std::rotate(holders.begin(), first, first + 1);
  return holders;
}

std::shared_ptr<const Homes::Prices> Homes::prices(std::span<const uint8_t> tolls) const {
  std::lock_guard lock(mutex_);
  if (tolls.empty()) return prices_;
  auto sums = std::make_shared<Prices>(*prices_);
  for (const auto [node, toll] : tolls | std::views::enumerate) (*sums)[node] += kDearestSpare / 256 * toll;
  return sums;
}

std::shared_ptr<const Bursts> Homes::bursts() const {
  std::lock_guard lock(mutex_);
  return bursts_;
}

std::vector<NodeId> Homes::nodes() const {
  std::lock_guard lock(mutex_);
  return nodes_;
}

void Homes::follow(std::span<const std::shared_ptr<const Timeline>> snapshots, const HoldersOf& holders_of) {
  auto closed_segments = [](const Timeline& timeline) {
    const bool has_live =
        !timeline.runs.empty() && timeline.runs.back().live && timeline.runs.back().rows > 0;
    const size_t closed =
        has_live ? timeline.segment_of(timeline.runs.back().first_row) : timeline.segments.size();
    return timeline.segments | std::views::take(closed);
  };
  size_t count = 0;
  for (const auto& timeline : snapshots) count += closed_segments(*timeline).size();
  if (std::exchange(dealt_segments_, count) == count && Clock::now() < deal_again_) return;
  deal_again_ = Clock::now() + kDealAgainAfter;

  std::vector<Held> segments;
  std::vector<uint64_t> volumes;
  for (const auto& timeline : snapshots) {
    for (const Timeline::Segment& segment : closed_segments(*timeline)) {
      segments.emplace_back(segment.stored.footer, segment.rows).event_hz = segment.stored.event_hz;
      volumes.push_back(segment.stored.footer.volume);
    }
  }
  uint64_t digest = 0;
  for (auto&& [segment, holders] : std::views::zip(segments, holders_of(volumes))) {
    segment.holders = holders;
    digest = mix(digest ^ segment.footer.checksum);
    for (const NodeId node : holders) digest = mix(digest + node);
  }
  if (std::exchange(dealt_digest_, digest) != digest) deal(std::move(segments));
}

void Homes::deal(std::vector<Held> segments) {
  auto bursts = std::make_shared<Bursts>(segments);
  struct Share {
    uint64_t held_rows = 0;
    uint64_t rows = 0;
    std::vector<const Held*> segments;
  };
  std::map<NodeId, Share> shares;
  double all_rows = 0;
  uint32_t largest = 0;
  for (const Held& segment : segments) {
    if (segment.holders.empty()) continue;
    for (const NodeId node : segment.holders) shares[node].held_rows += segment.rows;
    Share& first = shares[segment.holders.front()];
    first.rows += segment.rows;
    first.segments.push_back(&segment);
    all_rows += segment.rows;
    largest = std::max(largest, segment.rows);
  }
  auto held =
      shares | std::views::values | std::views::transform(&Share::held_rows) | std::ranges::to<std::vector>();
  std::ranges::sort(held, std::greater());
  // A node that holds less than the mean can take no more than it holds.
  for (; held.size() > 1 && held.back() < all_rows / held.size(); held.pop_back()) all_rows -= held.back();
  const double mean = all_rows / std::max<size_t>(held.size(), 1);
  const double most_rows = mean + std::max<double>(kSlack * mean, largest);

  auto prices = std::make_shared<Prices>();
  for (bool has_risen = true; std::exchange(has_risen, false);) {
    for (auto& [node, share] : shares) {
      if (share.rows <= most_rows || price_of(node, *prices) >= kHighestPrice) continue;
      // By how much the price must rise for each segment to leave.
      std::vector<std::pair<uint32_t, uint32_t>> rises;
      for (const Held* each : share.segments) {
        rises.emplace_back(cheapest(each->footer, each->holders, *prices, node).cost -
                               cost_at(node, each->footer, each->holders.front(), *prices),
                           each->rows);
      }
      std::ranges::sort(rises);
      auto last = rises.begin();
      for (uint64_t rows = share.rows; (rows -= last->second) > most_rows;) ++last;
      uint32_t& price = (*prices)[node];
      price = std::min(price + std::min(last->first, kHighestPrice) / kLeastRise * kLeastRise + kLeastRise,
                       kHighestPrice);
      has_risen = true;
      std::erase_if(share.segments, [&](const Held* each) {
        const NodeId next = home(each->footer, each->holders, *prices);
        if (next == node) return false;
        share.rows -= each->rows;
        shares.at(next).rows += each->rows;
        shares.at(next).segments.push_back(each);
        return true;
      });
    }
  }
  std::lock_guard lock(mutex_);
  prices_ = std::move(prices);
  bursts_ = std::move(bursts);
  nodes_.assign_range(shares | std::views::keys);
}

}  // namespace corrow
