#include "search/exact/look_steps.h"

#include "search/coarse/pass.h"
#include "search/exact/roster.h"
#include "search/look_room.h"

namespace corrow {

bool are_few_in(Interval hull, Reader& reader, size_t role, size_t windows) {
  // With fewer windows, the answer would not be worth reading the sketch for.
  constexpr size_t kLeastWindows = 256, kEventsPerWindow = 2;
  coarse::Pass* const pass = windows < kLeastWindows ? nullptr : reader.coarse(reader.home());
  return pass && pass->expected(role, hull) < static_cast<double>(kEventsPerWindow * windows);
}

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
  std::vector<Interval> times =
      are_few_in(hull, reader, look.role, windows.start.size()) ? std::vector{hull} : windows.united();
  auto take = [&](const Events& events) { return events.size() == 0 || visit(events); };
  auto take_all = [&](Scan scan) {
    while (!scan.done()) {
      const Reader::Scope scope(reader);
      if (!take(scan.next(kWindowChunk, room_for_look(reader.held_events())))) return false;
    }
    return true;
  };
  uint64_t row = 0;
  for (const RowRange piece : pieces_to_list(reader, times, look.to.offset - look.from.offset)) {
    reader.pause_point();
    const std::shared_ptr<const Roster> roster = Roster::of(reader, look.role, piece);
    if (roster->size().value_or(SIZE_MAX) > room_for_look(reader.held_events())) continue;
    if (row < piece.first && !take_all(Scan(reader, look.role, times, {row, piece.first}))) return;
    const Reader::Scope scope(reader);
    if (!take(roster->open(reader, look.role, piece))) return;
    row = piece.end;
  }
  take_all(Scan(reader, look.role, std::move(times), {row}));
}

}  // namespace corrow
