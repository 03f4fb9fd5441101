#pragma once

#include "search/pipeline/kernels.h"

// The inner loops of sight.h, compiled for several instruction sets. All give the same results.
namespace corrow::kernels {

// The anchors of a look. Eight readable values follow each array but the first two.
struct Watchers {
  const int64_t* start;  // Of the window, which is half-open.
  const int64_t* end;
  std::array<const int64_t*, 2> own;  // Rows that never count.
  bool only_later = false;            // Nor does any row before the first of those.
  Positions centres{};                // Null without a sphere or a tube.
  const int64_t* keys = nullptr;
  const int64_t* phases = nullptr;  // See Sights.
};

// The events that they look for, in order of time.
struct Sights {
  const int64_t* times;
  const int64_t* rows;
  Positions places{};
  Positions directions{};  // Null unless each has a tube.
  const int64_t* keys = nullptr;
  // Squared distances: one within which an event is surely seen, and one beyond which it is not.
  double sure = 0;
  double most = 0;
  // If there are phases, from 0 to below `period`, an event's lies at most `width` after the watcher's.
  const int64_t* phases = nullptr;
  int64_t period = 0;
  int64_t width = 0;
};

inline constexpr int64_t kUnsure = -1;

// For each watcher from `first` to before `end`, how many events it sees, up to `enough`; or kUnsure. The
// events are the first `count`, or if there is a list, so many of that. Returns the steps that it took.
size_t count_seen(const Watchers& watchers, size_t first, size_t end, const Sights& sights,
                  const int64_t* list, size_t count, int64_t enough, int64_t* counts);

// Some of the sights, side by side. Each array has room for eight more values.
struct Shortlist {
  int64_t* indices;
  std::array<double*, 6> columns;  // The places, and then any directions.
  size_t size = 0;
};

struct Box {
  std::array<double, 3> low;
  std::array<double, 3> high;
};

// Fills `out` with those of `all` that may be seen from within the box. `most` is as in Sights.
void keep_near(const Box& box, double most, const Shortlist& all, Shortlist& out);

}  // namespace corrow::kernels
