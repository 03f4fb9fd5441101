#pragma once

// The loop that a good analyst would write by hand: one pass over events in memory, on several threads.
// harness/loop_source.py writes out each search's cuts as lambdas, which are compiled with this.

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <limits>
#include <memory>
#include <thread>
#include <tuple>
#include <vector>

namespace loop {

using Clock = std::chrono::steady_clock;
using Nanos = int64_t;
using Row = uint32_t;
using Rows = std::vector<Row>;

enum class Way {
  kLists,      // Lists both members, and joins the lists.
  kWalk,       // Lists the delayed events, and walks back over the rows from each.
  kWalkFirst,  // The same, but finishes a delayed event's cut only once it has a partner.
};

struct Job {
  const void* const* columns;
  const uint64_t* values;  // The bits of the cuts' limits.
  const Nanos* time;
  size_t rows;
  Nanos from;  // Prompts lie in [from, to].
  Nanos to;
  int threads;
  Way way;
  void (*take)(const Row* pairs, size_t size);  // Null to count only.
  double patience;                              // Seconds, after which it gives up.
};

// The first row at or after `time`, looking outwards from `near`.
inline size_t first_at(const Job& job, size_t near, Nanos time) {
  size_t low = near;
  size_t high = near;
  for (size_t step = 1; low > 0 && job.time[low - 1] >= time; step *= 2) {
    high = low - 1;
    low -= std::min(low, step);
  }
  for (size_t step = 1; high < job.rows && job.time[high] < time; step *= 2) {
    low = high + 1;
    high = std::min(job.rows, high + step);
  }
  return std::lower_bound(job.time + low, job.time + high, time) - job.time;
}

// `lead` reads one column, and is tried on many rows at once. `rest` sees only the rows that pass, in order.
template <class Lead, class Rest>
struct Cut {
  Lead lead;
  Rest rest;

  void select(size_t first, size_t last, Rows& out) {
    constexpr size_t kBlock = 2048;
    while (first < last) {
      std::array<Row, kBlock> found;
      size_t size = 0;
      const size_t end = std::min(last, first + kBlock);
      for (; first + 64 <= end; first += 64)
        for (uint64_t bits = lead_bits(first); bits != 0; bits &= bits - 1)
          found[size++] = first + std::countr_zero(bits);
      for (; first < end; ++first) {
        found[size] = first;
        size += lead(first);
      }
      size_t kept = 0;
      for (size_t i = 0; i < size; ++i) {
        const Row row = found[kept] = found[i];
        kept += rest(row);
      }
      out.insert(out.end(), found.begin(), found.begin() + kept);
    }
  }

  uint64_t lead_bits(size_t first) const {
    std::array<uint8_t, 64> passes;
    for (size_t i = 0; i < 64; ++i) passes[i] = lead(first + i);
    uint64_t bits = 0;
    for (size_t i = 0; i < 64; i += 8) {
      uint64_t bytes = 0;
      std::memcpy(&bytes, &passes[i], 8);
      bits |= (bytes * 0x0102040810204080 >> 56) << i;
    }
    return bits;
  }
};

// The events that pass a cut, in a window that mostly moves on. It skips the rows between windows.
template <class Events>
class Cursor {
 public:
  Cursor(const Job& job, Events events) : job_(job), events_(events) {}

  // Whether an event in [from, to], which is near `row`, `hits`. Later windows may begin `slack` earlier at
  // no cost.
  bool any(size_t row, Nanos from, Nanos to, Nanos slack, auto hits) {
    if (from < since_ || (next_ < job_.rows && job_.time[next_] < from - slack)) {
      since_ = from - slack;
      next_ = first_at(job_, row, since_);
      found_.clear();
    }
    if (next_ < job_.rows && job_.time[next_] <= to) {
      const size_t end = first_at(job_, next_, to + 1);
      events_.select(next_, end, found_);
      next_ = end;
    }
    const auto in_time = [&](Row event) { return job_.time[event] <= to; };
    auto event = found_.empty() || in_time(found_.back()) ? found_.end()
                                                          : std::ranges::partition_point(found_, in_time);
    while (event != found_.begin() && job_.time[*--event] >= from)
      if (hits(*event)) return true;
    return false;
  }

  // Whether another event lies from `start` to `end` after `row`.
  bool beside(size_t row, Nanos start, Nanos end) {
    return any(row, job_.time[row] + start, job_.time[row] + end, 0, [&](Row other) { return other != row; });
  }

 private:
  const Job& job_;
  Events events_;
  Rows found_;  // All from the time `since_` to before the row `next_`.
  Nanos since_ = std::numeric_limits<Nanos>::max();
  size_t next_ = 0;
};

// For a window of hours: each cell of a grid lists the events that come near it. Made once, before the pass.
template <class Place>
class Atlas {
 public:
  // The grid spans `half` either way. `direction` gives an event's track, or zeros if it is a point.
  Atlas(const Job& job, auto events, Place place, auto direction, double distance, double half, Nanos before)
      : place_(place),
        half_(half),
        side_(std::clamp<int>(half / distance, 1, 64)),
        cells_(std::make_shared<Cells>(side_ * side_ * side_ + 1)) {
    Rows rows;
    events.select(first_at(job, 0, job.from - before), job.rows, rows);
    for (const Row row : rows) {
      const Entry entry{job.time[row], row};
      cells_->back().push_back(entry);
      const Point at = place(row);
      const Point along = direction(row);
      if (along == Point{}) {
        enter(entry, at, 1.001 * distance);
        continue;
      }
      // Cubes of this size at each step hold the cylinder.
      const double length = std::hypot(at[0], at[1], at[2]) + 1.74 * half + distance;
      for (double s = -length; s <= length; s += distance)
        enter(entry, {at[0] + s * along[0], at[1] + s * along[1], at[2] + s * along[2]}, 1.12 * distance);
    }
  }

  // As a Cursor's, but it passes over most events that are far from `row`.
  bool any(size_t row, Nanos from, Nanos to, Nanos /*slack*/, auto hits) const {
    const Point at = place_(row);
    const auto& cell = inside(at, 0) ? (*cells_)[(index(at[0]) * side_ + index(at[1])) * side_ + index(at[2])]
                                     : cells_->back();
    for (auto entry = std::ranges::upper_bound(cell, to, {}, &Entry::time);
         entry != cell.begin() && (--entry)->time >= from;)
      if (hits(entry->row)) return true;
    return false;
  }

 private:
  struct Entry {
    Nanos time;
    Row row;
  };
  using Point = std::array<double, 3>;
  using Cells = std::vector<std::vector<Entry>>;  // The last has all, for a member outside the grid.

  bool inside(const Point& at, double margin) const {
    return std::ranges::all_of(at, [&](double value) { return std::abs(value) <= half_ + margin; });
  }

  int index(double value) const {
    return std::clamp<int>((value + half_) * side_ / (2 * half_), 0, side_ - 1);
  }

  void enter(Entry entry, const Point& at, double reach) {
    if (!inside(at, reach)) return;
    for (int x = index(at[0] - reach); x <= index(at[0] + reach); ++x)
      for (int y = index(at[1] - reach); y <= index(at[1] + reach); ++y)
        for (int z = index(at[2] - reach); z <= index(at[2] + reach); ++z)
          if (auto& cell = (*cells_)[(x * side_ + y) * side_ + z];
              cell.empty() || cell.back().row != entry.row)
            cell.push_back(entry);
  }

  Place place_;
  double half_;
  int side_;
  std::shared_ptr<Cells> cells_;
};

// As a veto sees it. With shifts it is seen twice, each time with one member's time moved to the other's.
struct Pair {
  Row prompt;
  Row delayed;
  Nanos prompt_time;
  Nanos delayed_time;
  Nanos disorder = 0;  // Prompts come out of order by up to this.
  bool far = false;    // It has been moved to the delayed event.
};

enum class Around { kPrompt, kDelayed, kEither, kSpan };

template <class Finder, class Where>
struct Veto {
  bool on;
  Finder cursor;  // Or an atlas.
  Where where;    // Of a member and an event.
  Around around;
  Nanos start;
  Nanos end;
  Finder far_cursor = cursor;  // For a delayed event whose window is apart from its prompt's.

  bool drops(const Pair& pair) {
    if (!on) return false;
    const auto hit = [&](bool far, Row member, Nanos from, Nanos to, Nanos slack) {
      return (far ? far_cursor : cursor).any(member, from + start, to + end, slack, [&](Row row) {
        return row != pair.prompt && row != pair.delayed && where(member, row);
      });
    };
    const Nanos last = around == Around::kSpan ? pair.delayed_time : pair.prompt_time;
    if (around != Around::kDelayed &&
        hit(pair.far, pair.prompt, pair.prompt_time, last, std::min(pair.disorder, end - start)))
      return true;
    const bool apart = pair.far || pair.delayed_time - pair.prompt_time > end - start;
    return (around == Around::kEither || around == Around::kDelayed) &&
           hit(apart, pair.delayed, pair.delayed_time, pair.delayed_time, 0);
  }
};

// Keeps just what the veto would drop.
template <class Inner>
struct Wanted {
  Inner veto;

  bool drops(const Pair& pair) { return !veto.drops(pair); }
};

// Keeps a pair only if an event comes up to `before` ahead of its prompt, and the last such passes `where`.
template <class Events, class Where>
struct Last {
  bool on;
  Cursor<Events> cursor;
  Where where;
  Nanos before;

  bool drops(const Pair& pair) {
    if (!on) return false;
    bool kept = false;
    cursor.any(pair.prompt, pair.prompt_time - before, pair.prompt_time, pair.disorder, [&](Row row) {
      if (row == pair.prompt || row == pair.delayed) return false;
      kept = where(pair.prompt, row);
      return true;
    });
    return !kept;
  }
};

// A further cut on the pair.
template <class Passes>
struct Filter {
  Passes passes;

  bool drops(const Pair& pair) {
    return !passes(pair.prompt, pair.delayed, pair.delayed_time - pair.prompt_time);
  }
};

// Their windows don't overlap.
struct Shifts {
  Nanos first;
  Nanos step;  // 0 without shifts.
  Nanos end;   // Of the window, unshifted.
};

// A thread keeps them from one chunk to the next.
struct Buffers {
  Rows delayed;
  Rows prompts;
  std::vector<Nanos> times;
  std::array<std::vector<double>, 3> axes;
};

// Each chunk of the events works on a copy. `Early` vetoes can judge one member without the other, before
// pairing.
template <class Prompt, class Delayed, class Place, class Early, class Late>
struct Search {
  const Job& job;
  Prompt is_prompt;
  Delayed is_delayed;
  bool singles;
  Nanos start;  // With shifts, of the first window.
  Nanos end;    // With shifts, of the last.
  Shifts shifts;
  Place place;  // An array of coordinates, perhaps empty.
  double most_squared;
  Early early;
  Late late;
  bool early_done = false;
  uint64_t count = 0;
  Rows pairs = {};
  Clock::time_point begun = Clock::now();

  bool overdue() const { return std::chrono::duration<double>(Clock::now() - begun).count() > job.patience; }

  static constexpr size_t kAxes = std::tuple_size_v<decltype(place(0))>;

  // Finds the pairs whose delayed event is in [first, last).
  void run(size_t first, size_t last, Buffers& buffers) {
    Rows& delayed = buffers.delayed;
    delayed.clear();
    const bool crowded = job.time[last - 1] - job.time[first] < static_cast<Nanos>(last - first) / 16 * end;
    if (!singles && job.way != Way::kLists && !crowded) {
      if (job.way == Way::kWalk)
        is_delayed.select(first, last, delayed);
      else
        Cut{is_delayed.lead, [](size_t) { return true; }}.select(first, last, delayed);
      return walk_back(delayed);
    }
    is_delayed.select(first, last, delayed);
    if (!singles) return join_lists(buffers);
    for (const Row row : delayed) add(row, row);
  }

  void drop_early(Rows& members, bool prompts) const {
    const auto apply = [&](auto veto) {
      if (veto.around == (prompts ? Around::kDelayed : Around::kPrompt)) return;
      veto.around = Around::kPrompt;
      std::erase_if(members, [&](Row row) { return veto.drops({row, row, job.time[row], job.time[row]}); });
    };
    std::apply([&](const auto&... vetoes) { (apply(vetoes), ...); }, early);
  }

  bool dropped(const Pair& pair) {
    const auto any = [&](auto&... vetoes) { return (vetoes.drops(pair) || ...); };
    return (!early_done && std::apply(any, early)) || std::apply(any, late);
  }

  void add(Row prompt, Row delayed) {
    const Nanos from = job.time[prompt];
    const Nanos to = job.time[delayed];
    if (shifts.step == 0) {
      if (dropped({prompt, delayed, from, to, end - start})) return;
    } else {
      const Nanos shift = shifts.first + (to - from - start) / shifts.step * shifts.step;
      if (to - from - shift > shifts.end || dropped({prompt, delayed, from + shift, to, shifts.end, true}) ||
          dropped({prompt, delayed, from, to - shift, end - start}))
        return;
    }
    ++count;
    if (job.take != nullptr) pairs.insert(pairs.end(), {prompt, delayed});
  }

  bool close(const std::array<double, kAxes>& at, auto other) const {
    double squared = 0;
    for (size_t axis = 0; axis < kAxes; ++axis)
      squared += (at[axis] - other(axis)) * (at[axis] - other(axis));
    return squared <= most_squared;
  }

  // Best for a short window, since most events then have no partner.
  void walk_back(const Rows& delayed) {
    constexpr size_t kAhead = 8;
    for (size_t i = 0; i < delayed.size(); ++i) {
      if (i + kAhead < delayed.size()) __builtin_prefetch(job.time + delayed[i + kAhead]);
      const Row row = delayed[i];
      const Nanos earliest = std::max(job.from, job.time[row] - end);
      const Nanos latest = std::min(job.to, job.time[row] - start);
      for (Row prompt = row; prompt-- > 0 && job.time[prompt] >= earliest;) {
        if (!is_prompt.lead(prompt) || job.time[prompt] > latest) continue;
        if (!close(place(row), [&](size_t axis) { return place(prompt)[axis]; })) continue;
        if (is_delayed.rest(row) && is_prompt.rest(prompt)) add(prompt, row);
      }
    }
  }

  void join_lists(Buffers& buffers) {
    auto& [delayed, prompts, times, axes] = buffers;
    if (delayed.empty()) return;
    prompts.clear();
    is_prompt.select(first_at(job, delayed.front(), std::max(job.from, job.time[delayed.front()] - end)),
                     first_at(job, delayed.back(), std::min(job.to, job.time[delayed.back()] - start) + 1),
                     prompts);
    gather(buffers);
    if (std::tuple_size_v<Early> > 0 && pairs_outnumber_members(buffers)) {
      drop_early(delayed, false);
      if (delayed.empty()) return;
      drop_early(prompts, true);
      gather(buffers);
      early_done = shifts.step == 0;
    }

    const size_t size = prompts.size();
    const bool no_vetoes_left =
        shifts.step == 0 && std::tuple_size_v<Late> == 0 && (std::tuple_size_v<Early> == 0 || early_done);
    size_t low = 0;
    size_t high = 0;
    for (const Row row : delayed) {
      while (low < size && times[low] < job.time[row] - end) ++low;
      while (high < size && times[high] <= job.time[row] - start && prompts[high] < row) ++high;
      if (high - low > 1000 && overdue()) return;
      const uint64_t found = count_close(buffers, row, low, high);
      if (no_vetoes_left && job.take == nullptr)
        count += found;
      else if (found > 0)
        for (size_t i = low; i < high; ++i)
          if (close(place(row), [&](size_t axis) { return axes[axis][i]; })) add(prompts[i], row);
    }
  }

  void gather(Buffers& buffers) const {
    auto& [delayed, prompts, times, axes] = buffers;
    times.resize(prompts.size());
    for (size_t axis = 0; axis < kAxes; ++axis) axes[axis].resize(prompts.size());
    for (size_t i = 0; i < prompts.size(); ++i) {
      times[i] = job.time[prompts[i]];
      for (size_t axis = 0; axis < kAxes; ++axis) axes[axis][i] = place(prompts[i])[axis];
    }
  }

  uint64_t count_close(const Buffers& buffers, Row row, size_t low, size_t high) const {
    const auto at = place(row);
    uint64_t found = 0;
    for (size_t i = low; i < high; ++i)
      found += close(at, [&](size_t axis) { return buffers.axes[axis][i]; });
    return found;
  }

  // Judged from a few of the delayed events.
  bool pairs_outnumber_members(const Buffers& buffers) const {
    const auto& [delayed, prompts, times, axes] = buffers;
    const auto from = [&](Nanos time) { return std::ranges::lower_bound(times, time) - times.begin(); };
    uint64_t found = 0;
    const size_t step = 1 + delayed.size() / 16;
    for (size_t i = step / 2; i < delayed.size(); i += step)
      found += step * count_close(buffers, delayed[i], from(job.time[delayed[i]] - end),
                                  from(job.time[delayed[i]] - start));
    return found > prompts.size() + delayed.size();
  }
};

// The count, or -1 if it gave up.
int64_t run(const auto& search) {
  constexpr size_t kChunkRows = 1 << 16;
  const Job& job = search.job;
  const size_t last = first_at(job, 0, job.to + search.end + 1);
  std::atomic<size_t> next = first_at(job, 0, job.from + search.start);
  std::atomic<uint64_t> count = 0;
  const auto work = [&] {
    Buffers buffers;
    for (size_t first = 0; (first = next.fetch_add(kChunkRows)) < last && !search.overdue();) {
      auto chunk = search;
      chunk.run(first, std::min(last, first + kChunkRows), buffers);
      count += chunk.count;
      if (!chunk.pairs.empty()) job.take(chunk.pairs.data(), chunk.pairs.size());
    }
  };
  std::vector<std::jthread> workers;
  for (int i = 0; i < job.threads; ++i) workers.emplace_back(work);
  workers.clear();
  return search.overdue() ? -1 : static_cast<int64_t>(count);
}

}  // namespace loop
