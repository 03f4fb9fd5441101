#pragma once

#include "search/pipeline/sight_kernels.h"
#include "search/pipeline/window.h"

namespace corrow {

// Counts the events that each anchor of a look sees, without forming a match. Its condition must be plain.
//
// Neighbours in time see much the same events, so several at once meet each of those. Where windows hold
// hundreds, the anchors are put in boxes within boxes, and each box hands on only the events that come near
// it.
class Sight {
 public:
  // Of each window only the first `width` counts, both ends included, and again after each `period`.
  struct Comb {
    Nanos period;
    Nanos width;  // It is less.
  };

  // Keeps references to its arguments. A look for delayed events sees only those after the prompt.
  Sight(const Tuples& anchors, const Condition& condition, const Windows& windows,
        std::optional<Comb> comb = {});

  // For each anchor, how many of `events` it sees, up to `enough`; or kernels::kUnsure, if that turns on the
  // rounding of some distance.
  std::vector<int64_t> count(const Events& events, int64_t enough);

 private:
  // The anchors in some order.
  struct Lineup {
    Indices order;  // Empty if it is their own.
    std::vector<Buffer> columns;
    kernels::Watchers watchers;
  };
  // Of a tree, whose nodes each come before those within them.
  struct Node {
    uint32_t first;  // Of the lineup by place.
    uint32_t end;
    uint32_t next;  // The first node that is not within it.
    kernels::Box box;
    Interval times;
  };
  class Descent;

  Lineup lined_up(Indices order) const;
  const Lineup& by_time();
  const Lineup& by_place();
  // `keys` are those of the lineup.
  void add_node(std::span<const uint64_t> keys, uint32_t first, uint32_t end);
  bool is_crowded(const Events& events) const;

  const Reader* reader_ = nullptr;
  const Condition& condition_;
  const Windows& windows_;
  const std::optional<Comb> comb_;
  std::optional<Buffer> phases_;
  kernels::Watchers watchers_;
  std::optional<Lineup> by_time_;
  std::optional<Lineup> by_place_;
  std::vector<Node> nodes_;
};

}  // namespace corrow
