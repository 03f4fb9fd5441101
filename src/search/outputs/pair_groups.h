#pragma once

#include <unordered_map>

#include "search/outputs/output.h"

namespace corrow {

// Parts a histogram's pairs by the options `per` and `by`. Each group has a stretch of a tally's keys to
// itself, so only those with pairs cost anything.
class PairGroups {
 public:
  // A group has `keys` keys, from kFirstOutputKey on, for its `cells`. Throws kInput.
  PairGroups(const Plan& plan, uint64_t keys, size_t cells);

  // Otherwise all pairs are in group 0.
  bool are_several() const { return plan_.request.per_run || plan_.request.per || by_; }
  // The group of the pairs that lie in no interval of `per`, and its first key.
  static constexpr uint64_t kNone = UINT64_MAX;
  // The groups that a page has met, in that order.
  struct Numbers {
    std::vector<uint64_t> all;
    std::unordered_map<uint64_t, uint32_t> of_group;
  };
  // Gives each pair its group's number. `numbers` are 0 beforehand. Throws kInput.
  void number(const Tuples& pairs, Numbers& met, std::span<uint32_t> numbers) const;
  // Less kFirstOutputKey.
  uint64_t first_key(uint64_t group) const { return group == kNone ? kNone : group * keys_; }

  // Throws kInput if the answer would be too large.
  void check_size(const Tally& total) const;
  void check_size(size_t groups) const;
  // A tally for each row of `per` and value of `by`, the last moving fastest. Lists those in `groups`.
  std::vector<Tally> split(const Tally& total, Json& groups) const;

 private:
  // A run or an interval of `per`, and the slots that make it up.
  struct Row {
    Json label;
    uint64_t first_slot = 0;
    uint64_t end_slot = 1;
  };

  // Its slot, or kNone, and the times or runs that share that.
  std::pair<uint64_t, Interval> slot_at(Nanos time_or_run) const;
  std::vector<Row> rows() const;

  const Plan& plan_;
  const uint64_t keys_;
  const size_t cells_;
  std::optional<expr::Program> by_;
  std::vector<Nanos> ends_;  // Of the listed intervals; or the run numbers. Ascending.
  Nanos first_step_ = 0;
  uint64_t values_ = 1;  // Of `by`, in each slot. Half of them are negative.
};

}  // namespace corrow
