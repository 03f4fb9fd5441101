#include "load/slips.h"

#include <algorithm>
#include <ranges>

#include "load/own_records.h"
#include "load/row_order.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

// By a sample, so that a run whose records tell all its events apart need not be read.
bool lacks_own_records(ObjectReader& reader, const SegmentInfo& segment) {
  constexpr uint32_t kPlaces = 8, kRows = 1024;
  const uint32_t rows = std::min(kRows, segment.rows);
  return std::ranges::any_of(std::views::iota(uint64_t{0}, uint64_t{kPlaces}), [&](uint64_t place) {
    const Table some =
        read_rows_in_bulk(reader, segment, (segment.rows - rows) * place / (kPlaces - 1), rows);
    return std::ranges::any_of(std::views::iota(0U, rows), [&](uint32_t row) {
      return print_of(some, row) == 0 || (row > 0 && print_of(some, row) == print_of(some, row - 1));
    });
  });
}

// The rows of one time.
struct Moment {
  Moment(std::span<const Nanos> times, Nanos time) {
    const auto rows = std::ranges::equal_range(times, time);
    first = rows.begin() - times.begin();
    events = rows.size();
    if (first > 0) gap = static_cast<uint64_t>(time) - static_cast<uint64_t>(times[first - 1]);
  }

  uint32_t first;
  uint32_t events;
  std::optional<uint64_t> gap;  // Since the time before.
};

// An event that lies where another was saved. `own` and `other` are stored rows.
struct Stray {
  uint32_t row;
  uint32_t own;
  uint32_t other;
  bool has_own_values = true;
  bool has_others_values = true;
};

uint64_t count_copies(const Table& events, const Table& stored, std::vector<Stray> strays) {
  for (const Column& column :
       std::span(events.columns).first(events.columns.size() - 1).subspan(kFirstField)) {
    const Column* old = stored.find(column.field.name);
    if (old == nullptr || strays.empty()) continue;
    const Values now = values_of(column), before = values_of(*old);
    for (Stray& stray : strays) {
      stray.has_own_values &= are_same(now[stray.row], before[stray.own]);
      stray.has_others_values &= are_same(now[stray.row], before[stray.other]);
    }
  }
  return std::ranges::count_if(
      strays, [](const Stray& each) { return each.has_others_values && !each.has_own_values; });
}

// Counts how many of the events that have left their times are others.
class Strays {
 public:
  void add(const Table& events, const Table& stored, const SameEvents& same);
  bool are_others() const { return others_.is_rule(); }

 private:
  OwnRecords records_;
  uint64_t shift_ = 0;  // Of the last event that its record shows, modulo 2^64.
  Share others_;
};

void Strays::add(const Table& events, const Table& stored, const SameEvents& same) {
  const std::span<const Nanos> now = times_of(events), before = times_of(stored);
  const std::vector verdicts = records_.judge(events, stored, same);
  const auto shift_of = [&](size_t at) {
    return static_cast<uint64_t>(now[same.rows[at]]) - static_cast<uint64_t>(before[same.stored_rows[at]]);
  };
  if (const auto first = std::ranges::find(verdicts, OwnRecords::Verdict::kSame); first != verdicts.end())
    shift_ = shift_of(first - verdicts.begin());
  std::vector<Stray> in_step;  // As in a pulser's run, their gaps fit either event.
  for (size_t at = 0; at < verdicts.size(); ++at) {
    if (verdicts[at] == OwnRecords::Verdict::kSame) shift_ = shift_of(at);
    if (shift_of(at) == shift_) continue;
    const uint32_t row = same.rows[at], own = same.stored_rows[at];
    const Moment given(now, now[row]), taken(before, static_cast<Nanos>(now[row] - shift_));
    const bool keeps_order = at == 0 || (same.rows[at - 1] < row) == (same.stored_rows[at - 1] < own);
    if (given.events > taken.events || given.gap != taken.gap || !keeps_order) {
      others_.add(false);
    } else if (given.gap != Moment(before, before[own]).gap) {
      others_.add(true);
    } else {
      in_step.push_back({row, own, taken.first + row - given.first});
    }
  }
  const uint64_t copies = count_copies(events, stored, in_step);
  others_.held += copies;
  others_.failed += in_step.size() - copies;
}

}  // namespace

bool have_slipped(ObjectReader& reader, std::span<const SegmentInfo> earlier,
                  std::span<const SegmentInfo> later, const std::function<void()>& step) {
  Strays strays;
  for (const SegmentInfo& segment : later) {
    step();
    if (!lacks_own_records(reader, segment)) continue;
    const uint32_t rows = rows_to_read(reader, segment);
    for (uint32_t first = 0; first < segment.rows; first += rows) {
      const Table events = read_rows_in_bulk(reader, segment, first, std::min(rows, segment.rows - first));
      EventNumbers(events).take_each(reader, earlier, events.rows,
                                     [&](const Table& stored, const SameEvents& same) {
                                       step();
                                       strays.add(events, stored, same);
                                     });
    }
  }
  return strays.are_others();
}

}  // namespace corrow::dataset
