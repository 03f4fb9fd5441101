#include "index/layers.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <memory>
#include <mutex>
#include <ranges>

#include "base/parallel.h"
#include "index/encode_kernels.h"
#include "index/floats.h"

namespace corrow {
namespace {

using Rows = std::vector<uint32_t>;
using Marks = std::vector<uint8_t>;

constexpr size_t kHighBandShare = 10;
constexpr size_t kWidestHighBandShare = 3;
constexpr double kBelowUsualThresholds = 0.69;  // MeV. Published selections start at 0.7 or higher.
constexpr size_t kFloorSamples = 4096;
constexpr size_t kSkimsShare = 8;
constexpr size_t kFlaggedShare = 40;
constexpr size_t kCoreShareOfHighBand = 5;
constexpr size_t kShareAboveCeiling = 200;
constexpr size_t kRowsInTask = 1 << 17;

// One row in `share`; in a small segment more, since a few dozen rows cost little.
size_t allowance(size_t rows, size_t share) { return std::max(rows / share, std::min<size_t>(rows / 2, 64)); }

// An integer in 64-bit two's complement.
uint64_t bits_of(std::integral auto value) { return static_cast<uint64_t>(+value); }

size_t tasks_for(size_t rows) { return (rows + kRowsInTask - 1) / kRowsInTask; }

// Calls work(first, end) for ranges that tile [0, count), on the free threads of `helpers`.
template <class Work>
void for_each_range(ThreadPool* helpers, size_t count, Work work) {
  for_each_index(helpers, tasks_for(count),
                 [&](size_t task) { work(task * kRowsInTask, std::min((task + 1) * kRowsInTask, count)); });
}

// The same, with the rows that the calls return joined in order.
template <class Select>
Rows select_in_ranges(ThreadPool* helpers, size_t count, Select select) {
  std::vector<Rows> parts(tasks_for(count));
  for_each_range(helpers, count,
                 [&](size_t first, size_t end) { parts[first / kRowsInTask] = select(first, end); });
  Rows rows;
  for (const Rows& part : parts) rows.append_range(part);
  return rows;
}

// Counted from the first of `marks`.
Rows rows_marked(std::span<const uint8_t> marks, uint8_t mark) {
  Rows rows(std::ranges::count(marks, mark) + 1);
  size_t count = 0;
  for (uint32_t row = 0; row < marks.size(); ++row) {
    rows[count] = row;
    count += marks[row] == mark;
  }
  rows.resize(count);
  return rows;
}

// Fills in the summaries of the bands, and that of the rows which the flagged skim leaves out.
void summarise(const Table& table, const Marks& in_high_band, const Marks& is_flagged,
               std::vector<LayerRows>& layers, ThreadPool* helpers) {
  std::vector<LayerRows*> summarised;
  std::vector<EncodeKernels::Subset> subsets;
  for (LayerRows& layer : layers) {
    if (!is_band(layer.kind) && layer.kind != LayerKind::kFlagged) continue;
    layer.summary.resize(table.columns.size());
    summarised.push_back(&layer);
    subsets.push_back({is_band(layer.kind) ? in_high_band : is_flagged, layer.kind == LayerKind::kHighBand});
  }
  for_each_index(helpers, table.columns.size(), [&](size_t column) {
    const std::vector<ColumnSummary> found = EncodeKernels::best().summarise(table.columns[column], subsets);
    for (size_t i = 0; i < found.size(); ++i) summarised[i]->summary[column] = found[i];
  });
}

// Above it lie the most energetic tenth of the rows, or up to a third if the usual thresholds need it. The
// floor comes from events taken evenly in time, not by row, so that a calibration burst does not lift it
// above the thresholds that the rest of the segment is searched with.
double high_band_floor(const Table& table) {
  const Floats energy(table, "energy");
  if (energy.empty()) return INFINITY;
  std::span<const Nanos> times = table.columns[kTimeColumn].values<Nanos>();
  size_t count = std::min(kFloorSamples, table.rows);
  uint64_t step = time_between(times.front(), times.back()) / count;
  std::vector<double> sample;
  for (size_t i = 0, row = 0; i < count && row < table.rows; ++i, ++row) {
    auto time = static_cast<Nanos>(static_cast<uint64_t>(times.front()) + i * step);
    row = std::ranges::lower_bound(times.subspan(row), time) - times.begin();
    if (!std::isnan(energy[row])) sample.push_back(energy[row]);
  }
  if (sample.empty()) return INFINITY;
  std::ranges::sort(sample, std::greater());
  return std::clamp(kBelowUsualThresholds, sample[sample.size() / kWidestHighBandShare],
                    sample[sample.size() / kHighBandShare]);
}

Marks mark_above(const Table& table, double floor, ThreadPool* helpers) {
  Marks high(table.rows);
  const Floats energy(table, "energy");
  if (energy.empty()) return high;
  for_each_range(helpers, table.rows, [energy, floor, marks = high.data()](size_t first, size_t end) {
    for (size_t row = first; row < end; ++row) marks[row] = energy[row] > floor;
  });
  return high;
}

class NeighbourFinder {
 public:
  explicit NeighbourFinder(const Table& table)
      : times_(table.columns[kTimeColumn].values<Nanos>()), x_(table, "x"), y_(table, "y"), z_(table, "z") {}

  bool has_positions() const { return !x_.empty() && !y_.empty() && !z_.empty(); }

  // Those of `rows` that have a neighbour among them or lie near an end of the segment. In a crowd it keeps
  // everything untested, so that its work stays linear.
  template <class Range>
  Rows among(const Range& rows, double distance, ThreadPool* helpers) const {
    return select_in_ranges(helpers, rows.size(), [&](size_t first, size_t end) {
      // No row further away than this decides whether one is kept.
      const size_t from = first - std::min(first, kCrowd);
      const Rows around(rows.begin() + from, rows.begin() + std::min<size_t>(end + kCrowd, rows.size()));
      const Marks keep = mark(around, distance);
      Rows kept = rows_marked(std::span(keep).subspan(first - from, end - first), 1);
      for (uint32_t& index : kept) index = rows[first + index];
      return kept;
    });
  }

 private:
  using Points = EncodeKernels::Points;
  static constexpr size_t kCrowd = Points::kMostLag;
  static constexpr size_t kPoints = Points::kLeading + Points::kMostLag;

  static bool within_time(Nanos earlier, Nanos later) {
    return time_between(earlier, later) <= kNeighbourTime;
  }

  Marks mark(const Rows& rows, double distance) const {
    Marks keep(rows.size() + kPoints);
    const auto points = std::make_unique<Points>();
    for (size_t first = 0; first < rows.size(); first += Points::kLeading) {
      gather(std::span(rows).subspan(first), *points);
      // The margin covers sums whose square root rounds down to the limit.
      EncodeKernels::best().mark_pairs(*points, kNeighbourTime, distance * distance * (1 + 1e-9),
                                       std::span(keep).subspan(first).first<kPoints>());
    }
    mark_crowds_and_ends(rows, keep);
    return keep;
  }

  // The first of `rows`, and after the last a position that is close to nothing.
  void gather(std::span<const uint32_t> rows, Points& points) const {
    rows = rows.first(std::min(rows.size(), kPoints));
    for (size_t i = 0; i < rows.size(); ++i) {
      points.time[i] = times_[rows[i]];
      points.x[i] = x_[rows[i]];
      points.y[i] = y_[rows[i]];
      points.z[i] = z_[rows[i]];
    }
    for (size_t i = rows.size(); i < kPoints; ++i) {
      points.time[i] = points.time[i - 1] + kNeighbourTime + 1;
      points.x[i] = std::numeric_limits<double>::quiet_NaN();
    }
  }

  void mark_crowds_and_ends(const Rows& rows, Marks& keep) const {
    const auto time = [&](size_t i) { return times_[rows[i]]; };
    for (size_t i = 0; i < rows.size() && within_time(times_.front(), time(i)); ++i) keep[i] = 1;
    for (size_t i = rows.size(); i > 0 && within_time(time(i - 1), times_.back()); --i) keep[i - 1] = 1;
    for (size_t i = 0, end = 0; i + kCrowd < rows.size(); ++i) {
      if (!within_time(time(i), time(i + kCrowd))) continue;
      for (end = std::max(end, i); end < rows.size() && within_time(time(i), time(end)); ++end) keep[end] = 1;
    }
  }

  std::span<const Nanos> times_;
  Floats x_, y_, z_;
};

// Calls `visitor(column, values)` for each integer or bool selection column.
template <class Visitor>
void visit_flag_columns(const Table& table, Visitor visitor) {
  for (size_t c = kFirstSelectionColumn; c < table.columns.size(); ++c)
    visit_type(table.columns[c].field.type, [&]<class T>(T) {
      if constexpr (std::is_integral_v<T>) visitor(c, table.columns[c].values<T>());
    });
}

// Marks the rows that have one of the segment's rarest bits set, taking bits while they fit the allowance.
Marks mark_flagged(const Table& table, ThreadPool* helpers) {
  struct Bit {
    size_t rows, column, bit;
    auto operator<=>(const Bit&) const = default;
  };
  std::vector<Bit> bits;
  visit_flag_columns(table, [&](size_t column, auto values) {
    std::array<size_t, 64> counts{};
    std::mutex mutex;
    for_each_range(helpers, table.rows, [&](size_t first, size_t end) {
      std::array<size_t, 64> here{};
      for (auto value : values.subspan(first, end - first))
        for (uint64_t rest = bits_of(value); rest != 0; rest &= rest - 1) ++here[std::countr_zero(rest)];
      const std::lock_guard lock(mutex);
      std::ranges::transform(counts, here, counts.begin(), std::plus());
    });
    for (size_t bit = 0; bit < counts.size(); ++bit)
      if (counts[bit] > 0) bits.push_back({counts[bit], column, bit});
  });
  std::ranges::sort(bits);
  std::vector<uint64_t> masks(table.columns.size());
  size_t room = allowance(table.rows, kFlaggedShare);
  for (const Bit& bit : bits) {
    if (bit.rows > room) break;
    room -= bit.rows;
    masks[bit.column] |= uint64_t{1} << bit.bit;
  }
  Marks flagged(table.rows);
  visit_flag_columns(table, [&](size_t column, auto values) {
    if (masks[column] == 0) return;
    for_each_range(helpers, table.rows,
                   [values, mask = masks[column], marks = flagged.data()](size_t first, size_t end) {
                     for (size_t row = first; row < end; ++row)
                       marks[row] |= (bits_of(values[row]) & mask) != 0;
                   });
  });
  return flagged;
}

// A detector's background comes mostly from its walls and is mostly low in energy, so searches keep away from
// one or the other. Nothing outside `high_band` exceeds `floor`.
LayerRows find_core(const Table& table, const Rows& high_band, double floor) {
  const Floats energy(table, "energy"), x(table, "x"), y(table, "y"), z(table, "z");
  auto r = [&](uint32_t row) { return std::sqrt(x[row] * x[row] + y[row] * y[row] + z[row] * z[row]); };
  LayerRows core{.kind = LayerKind::kCore, .core = {.floor = floor, .ceiling = floor, .radius = INFINITY}};
  CoreLimits& limits = core.core;

  // The limits need only be about right, so a sample chooses them.
  const size_t step = high_band.size() / kFloorSamples + 1;
  std::vector<std::pair<double, double>> sample;
  for (size_t i = 0; i < high_band.size(); i += step)
    if (uint32_t row = high_band[i]; energy[row] > floor)
      sample.emplace_back(energy[row], std::fmin(r(row), INFINITY));
  std::ranges::sort(sample, std::greater());
  const size_t room = high_band.size() / kCoreShareOfHighBand / step;
  const size_t above = std::min(table.rows / kShareAboveCeiling / step, room);
  if (above < sample.size()) limits.ceiling = sample[above].first;
  if (room < sample.size()) {
    std::ranges::nth_element(sample.begin() + above, sample.begin() + room, sample.end(), {},
                             &std::pair<double, double>::second);
    limits.radius = std::nextafter(sample[room].second, -INFINITY);
  }

  core.rows.resize(high_band.size());
  size_t count = 0;
  for (uint32_t row : high_band) {
    core.rows[count] = row;
    count += (energy[row] > floor) & ((energy[row] > limits.ceiling) | (r(row) <= limits.radius));
  }
  core.rows.resize(count);
  return core;
}

// The rows of each kind of layer, found side by side. A skim that can't be made stays absent.
class Candidates {
 public:
  Candidates(const Table& table, ThreadPool* helpers) : table_(table), helpers_(helpers), finder_(table) {
    run_all(helpers, {[this] { find_bands(); }, [this] { find_flagged(); }, [this] { find_neighbours(); }});
  }

  std::optional<LayerRows>& operator[](LayerKind kind) { return layers_[std::to_underlying(kind)]; }
  const Marks& in_high_band() const { return in_high_band_; }
  const Marks& is_flagged() const { return is_flagged_; }

 private:
  const Rows& add(LayerKind kind, Rows rows) { return (*this)[kind].emplace(kind, std::move(rows)).rows; }
  void add_unless_empty(LayerKind kind, Rows rows) {
    if (!rows.empty()) add(kind, std::move(rows));
  }

  void find_bands() {
    const double floor = high_band_floor(table_);
    in_high_band_ = mark_above(table_, floor, helpers_);
    run_all(helpers_, {[&] { find_high_band(floor); },
                       [&] { add_unless_empty(LayerKind::kLowBand, rows_marked(in_high_band_, 0)); }});
  }

  // With the skims that lie within it.
  void find_high_band(double floor) {
    add_unless_empty(LayerKind::kHighBand, rows_marked(in_high_band_, 1));
    const std::optional<LayerRows>& band = (*this)[LayerKind::kHighBand];
    if (!band || !finder_.has_positions()) return;
    run_all(helpers_,
            {[&] {
               const Rows& neighbours =
                   add(LayerKind::kHighNeighbours, finder_.among(band->rows, kNeighbourDistance, helpers_));
               add(LayerKind::kCloseNeighbours, finder_.among(neighbours, kCloseDistance, helpers_));
             },
             [&] {
               (*this)[LayerKind::kCore] =
                   find_core(table_, band->rows, std::max(floor, kBelowUsualThresholds));
             }});
  }

  void find_flagged() {
    is_flagged_ = mark_flagged(table_, helpers_);
    add_unless_empty(LayerKind::kFlagged, rows_marked(is_flagged_, 1));
  }

  void find_neighbours() {
    if (!finder_.has_positions()) return;
    const auto all = std::views::iota(uint32_t{0}, static_cast<uint32_t>(table_.rows));
    add(LayerKind::kNeighbours, finder_.among(all, kNeighbourDistance, helpers_));
  }

  const Table& table_;
  ThreadPool* const helpers_;
  const NeighbourFinder finder_;
  std::array<std::optional<LayerRows>, kLayerKinds> layers_;
  Marks in_high_band_;
  Marks is_flagged_;
};

}  // namespace

size_t most_layer_rows(size_t rows) { return rows + allowance(rows, kSkimsShare); }

std::vector<LayerRows> choose_layers(const Table& rows, ThreadPool* helpers) {
  Candidates candidates(rows, helpers);
  std::vector<LayerRows> layers;
  for (const LayerKind kind : kBands)
    if (std::optional<LayerRows>& band = candidates[kind]) layers.push_back(*std::move(band));

  // The skims share one allowance, in order of what they save for each row that they hold.
  size_t room = allowance(rows.rows, kSkimsShare);
  for (const LayerKind kind : {LayerKind::kFlagged, LayerKind::kCloseNeighbours, LayerKind::kHighNeighbours,
                               LayerKind::kNeighbours, LayerKind::kCore}) {
    std::optional<LayerRows>& skim = candidates[kind];
    if (!skim || skim->rows.size() > room) continue;
    room -= skim->rows.size();
    layers.push_back(*std::move(skim));
  }
  std::ranges::sort(layers, {}, &LayerRows::kind);
  summarise(rows, candidates.in_high_band(), candidates.is_flagged(), layers, helpers);
  return layers;
}

}  // namespace corrow
