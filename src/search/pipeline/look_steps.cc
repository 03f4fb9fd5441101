#include "search/pipeline/look_steps.h"

#include "search/look_room.h"

namespace corrow {

void for_each_chunk(const Tuples& anchors, const Look& look,
                    absl::FunctionRef<bool(const Events&, Spans)> visit) {
  const Windows windows = Windows::of(anchors, look.from, look.to);
  for_each_chunk(anchors[look.from.anchor].reader(), look, windows,
                 [&](const Events& events) { return visit(events, locate(events, windows)); });
}

void for_each_chunk(Reader& reader, const Look& look, const Windows& windows,
                    absl::FunctionRef<bool(const Events&)> visit) {
  const Interval hull = windows.hull();
  if (hull.start >= hull.end) return;
  std::vector<Interval> times = windows.united();
  auto take = [&](const Events& events) { return events.size() == 0 || visit(events); };
  auto take_all = [&](Scan scan) {
    while (!scan.done()) {
      const Reader::Scope scope(reader);
      if (!take(scan.next(kWindowChunk, room_for_look(reader.held_events())))) return false;
    }
    return true;
  };
  take_all(Scan(reader, look.role, std::move(times)));
}

}  // namespace corrow
