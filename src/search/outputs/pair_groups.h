#pragma once

#include <map>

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
  // The indices of each group's pairs. A pair that lies in no interval of `per` is in none. Throws kInput.
  std::map<uint64_t, Indices> part(const Tuples& pairs) const;
  uint64_t key_in(uint64_t group, uint64_t key) const { return key + group * keys_; }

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

  std::optional<uint64_t> slot_at(Nanos time, uint32_t run) const;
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
