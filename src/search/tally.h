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
  // A key with this bit shares none, and takes the memory of kBinsPerSparseKey bins.
  static constexpr uint64_t kSparse = uint64_t{1} << 63;
  static constexpr size_t kBinsPerSparseKey = 12;

  // Visits the counts that are not 0, in no order.
  class Iterator {
   public:
    Iterator(Groups::const_iterator group, Groups::const_iterator end) : group_(group), end_(end) {
      settle();
    }

    Increment operator*() const { return {group_->first + index_, group_->second[index_]}; }
    Iterator& operator++() {
      ++index_;
      settle();
      return *this;
    }
    bool operator==(const Iterator&) const = default;

   private:
    void settle() {
      for (; group_ != end_; ++group_, index_ = 0)
        for (; index_ < group_->second.size(); ++index_)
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
    const uint64_t first = first_in_group(key);
    return groups_.try_emplace(first, key & kSparse ? 1 : kGroupKeys).first->second[key - first];
  }
  // 0 for a key that was never counted.
  int64_t at(uint64_t key) const {
    auto group = groups_.find(first_in_group(key));
    return group == groups_.end() ? 0 : group->second[key - group->first];
  }

  Iterator begin() const { return {groups_.begin(), groups_.end()}; }
  Iterator end() const { return {groups_.end(), groups_.end()}; }

 private:
  static uint64_t first_in_group(uint64_t key) { return key & kSparse ? key : key - key % kGroupKeys; }

  Groups groups_;  // By their first keys.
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
