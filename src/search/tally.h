#pragma once

#include <array>
#include <cstdint>
#include <ranges>
#include <span>
#include <unordered_map>
#include <vector>

namespace corrow {

// A key, and a number to add to its count. Search gives the keys meaning.
using Increment = std::pair<uint64_t, int64_t>;

// Counts that add up over slices: pairs, steps of a cut flow, bins of a histogram. Neighbouring keys share an
// array, so a million bins cost about what a plain array would, and a few of them next to nothing.
class Tally {
  using Groups = std::unordered_map<uint64_t, std::vector<int64_t>>;

 public:
  static constexpr size_t kGroupKeys = 128;  // Share one array.

  // Visits the counts that are not 0, in no order.
  class Iterator {
   public:
    Iterator(Groups::const_iterator group, Groups::const_iterator end) : group_(group), end_(end) {
      settle();
    }

    Increment operator*() const { return {group_->first * kGroupKeys + index_, group_->second[index_]}; }
    Iterator& operator++() {
      ++index_;
      settle();
      return *this;
    }
    bool operator==(const Iterator&) const = default;

   private:
    void settle() {
      for (; group_ != end_; ++group_, index_ = 0)
        for (; index_ < kGroupKeys; ++index_)
          if (group_->second[index_] != 0) return;
    }

    Groups::const_iterator group_;
    Groups::const_iterator end_;
    size_t index_ = 0;
  };

  Tally() = default;
  Tally(std::initializer_list<Increment> counts) : Tally(counts.begin(), counts.end()) {}
  template <std::input_iterator Pairs>
  Tally(Pairs first, Pairs end) {
    for (; first != end; ++first) (*this)[first->first] += first->second;
  }

  // Stays valid while other keys are added.
  int64_t& operator[](uint64_t key) {
    return groups_.try_emplace(key / kGroupKeys, kGroupKeys).first->second[key % kGroupKeys];
  }
  // 0 for a key that was never counted.
  int64_t at(uint64_t key) const {
    auto group = groups_.find(key / kGroupKeys);
    return group == groups_.end() ? 0 : group->second[key % kGroupKeys];
  }

  Iterator begin() const { return {groups_.begin(), groups_.end()}; }
  Iterator end() const { return {groups_.end(), groups_.end()}; }

 private:
  Groups groups_;
};

// Finds many counts before it adds to any, so that the processor overlaps their cache misses.
inline void add(Tally& total, std::span<const Increment> increments) {
  std::array<int64_t*, 64> counts;
  for (const auto some : increments | std::views::chunk(counts.size())) {
    for (size_t i = 0; i < some.size(); ++i) __builtin_prefetch(counts[i] = &total[some[i].first]);
    for (size_t i = 0; i < some.size(); ++i) *counts[i] += some[i].second;
  }
}

}  // namespace corrow
