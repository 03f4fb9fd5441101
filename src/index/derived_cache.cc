#include "index/derived_cache.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace corrow {
namespace {

// Each search looks through all the entries of a segment.
constexpr size_t kMostEntries = 512;
// Room is made an eighth at a time, since that means ranking everything.
constexpr size_t kFreedShare = 8;
// A remnant is kept only if it is this many times smaller.
constexpr size_t kRemnantShare = 16;

}  // namespace

std::shared_ptr<const DerivedCache::Entries> DerivedCache::beside(const SegmentInfo& segment) {
  static const auto kNone = std::make_shared<const Entries>();
  const std::lock_guard lock(mutex_);
  const auto found = segments_.find(segment.footer);
  return found == segments_.end() ? kNone : found->second;
}

void DerivedCache::keep(const SegmentInfo& segment, const std::shared_ptr<const Derived>& derived,
                        Duration cost) {
  {
    const std::lock_guard lock(mutex_);
    std::shared_ptr<const Entries>& known = segments_[segment.footer];
    Entries entries = known ? *known : Entries();
    if (entries.size() == kMostEntries) {
      const auto least =
          std::ranges::min_element(entries, {}, [](const auto& each) { return each->worth_.load(); });
      held_ -= static_cast<int64_t>((*least)->bytes_);
      ++evicted_;
      entries.erase(least);
    }
    entries.push_back(derived);
    known = std::make_shared<const Entries>(std::move(entries));
  }
  charge(*derived, cost);
}

void DerivedCache::drop(const SegmentInfo& segment, const Derived& derived) {
  const std::lock_guard lock(mutex_);
  const auto found = segments_.find(segment.footer);
  if (found == segments_.end()) return;
  Entries left = *found->second;
  if (std::erase_if(left, [&](const auto& each) { return each.get() == &derived; }) > 0)
    held_ -= static_cast<int64_t>(derived.bytes_);
  found->second = std::make_shared<const Entries>(std::move(left));
}

void DerivedCache::charge(const Derived& derived, Duration cost) {
  const size_t grown = derived.bytes();
  held_ += static_cast<int64_t>(grown - derived.bytes_.exchange(grown));
  derived.cost_ += std::chrono::nanoseconds(cost).count();
  note_use(derived);
  if (bytes() > capacity_) make_room();
  grown_();
}

void DerivedCache::note_use(const Derived& derived) const {
  const double saved = static_cast<double>(derived.cost_) * std::bit_width(++derived.uses_);
  derived.worth_ = floor_ + saved / static_cast<double>(derived.bytes_ + 1);
}

void DerivedCache::make_room() {
  const std::lock_guard lock(mutex_);
  struct Ranked {
    double worth;
    size_t bytes;
    std::shared_ptr<const Entries>* among;
    const Derived* derived;
  };
  std::vector<Ranked> all;
  size_t total = 0;
  for (auto& entries : segments_ | std::views::values)
    for (const auto& each : *entries)
      total += all.emplace_back(each->worth_, each->bytes_, &entries, each.get()).bytes;
  std::ranges::sort(all, {}, &Ranked::worth);
  for (const Ranked& least : all) {
    if (total <= capacity_ - capacity_ / kFreedShare) break;
    Entries left = **least.among;
    if (const auto remnant = least.derived->remnant();
        remnant && remnant->bytes() * kRemnantShare < least.bytes) {
      total += remnant->bytes_ = remnant->bytes();
      remnant->cost_ = least.derived->cost_.load();
      note_use(*left.emplace_back(remnant));
    }
    std::erase_if(left, [&](const auto& each) { return each.get() == least.derived; });
    *least.among = std::make_shared<const Entries>(std::move(left));
    floor_ = std::max<double>(floor_, least.worth);
    total -= least.bytes;
    ++evicted_;
  }
  std::erase_if(segments_, [](const auto& segment) { return segment.second->empty(); });
  held_ = static_cast<int64_t>(total);
}

}  // namespace corrow
