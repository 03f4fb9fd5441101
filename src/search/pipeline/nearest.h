#pragma once

#include <array>
#include <cmath>
#include <span>
#include <vector>

#include "expr/number.h"
#include "search/pipeline/kernels.h"

namespace corrow {

// A candidate for the closest event.
struct Closeness {
  double distance = INFINITY;  // Never NaN: that counts as infinite.
  int64_t order = -1;
  expr::Wide whole =
      0;  // The closeness if it is an integer, which a float could round. `distance` is then 0.

  static Closeness of(double distance, int64_t order) {
    return {std::isnan(distance) ? INFINITY : distance, order};
  }
  // Of two that are equally close, the later wins.
  bool beats(const Closeness& other) const {
    if (distance != other.distance) return distance < other.distance;
    return whole != other.whole ? whole < other.whole : order > other.order;
  }
};

// Finds the closest of a span of events without trying them all. It is a k-d tree whose first splits are by
// event order, down to about the length of a span.
class NearestTree {
 public:
  using Point = std::array<double, 3>;

  NearestTree(const kernels::Positions& positions, size_t count, size_t usual_span);

  struct Query {
    Point point;
    uint32_t first;  // The span, as indices of the events.
    uint32_t end;
    std::span<const uint32_t> left_out;
  };
  // Replaces `best`, whose order is an index, with any event that beats it at a finite distance.
  void improve(const Query& query, Closeness& best) const;

 private:
  struct Entry {
    Point point;
    uint32_t index;
  };
  // Holds some entries. The two halves of box `n` are boxes `2n` and `2n + 1`.
  struct Box {
    Point low;
    Point high;
    uint32_t first;  // The least and greatest index.
    uint32_t last;
  };

  void build(size_t box, std::span<Entry> entries, size_t usual_span);
  // No entry of the box in the query's span beats this.
  Closeness at_best(size_t box, const Query& query) const;
  void search(size_t box, std::span<const Entry> entries, const Query& query, Closeness& best) const;

  std::vector<Entry> entries_;
  std::vector<Box> boxes_;
};

}  // namespace corrow
