#include "index/coder.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <queue>
#include <ranges>
#include <set>
#include <unordered_map>

#include "index/encode_kernels.h"

namespace corrow {
namespace {

constexpr size_t kSampleRows = 1 << 15;
constexpr size_t kRowsPerCode = 16;
constexpr size_t kFewestCodes = 8;
// A value that one row in so many has gets a code of its own, and no say in the others.
constexpr size_t kCommonShare = 64;
// Cuts lie in the tails, so edges are even in the log-odds of the rank, from and to these.
constexpr double kLowestOdds = -6;
constexpr double kHighestOdds = 10;
// An integer column holds flags if its values differ from the commonest by at most this many bits on average.
constexpr double kMostFlagBits = 2.5;
// A grid leaves out one row in so many at each end.
constexpr size_t kOutlierShare = 1024;

constexpr size_t kBatch = 1024;
constexpr size_t kStretch = 64;

// Even in time, so that a burst does not choose the codes for the rest of its segment.
std::vector<uint32_t> sample_rows(std::span<const Nanos> times) {
  const size_t count = std::min(kSampleRows, times.size());
  const uint64_t step = time_between(times.front(), times.back()) / count;
  std::vector<uint32_t> rows;
  for (size_t i = 0, row = 0; i < count; ++i, ++row) {
    const auto time = static_cast<Nanos>(static_cast<uint64_t>(times.front()) + i * step);
    while (row + count - i < times.size() && times[row] < time) ++row;
    rows.push_back(row);
  }
  return rows;
}

// The numbers of a sample, ascending.
struct Sample {
  std::vector<double> common;  // Each once.
  std::vector<double> others;
  bool is_whole;  // All are integers that a float32 holds.

  explicit Sample(std::vector<double> values) {
    std::erase_if(values, [](double value) { return std::isnan(value); });
    is_whole = std::ranges::all_of(values, [](double value) {
      return std::abs(value) < 0x1p24 && value == static_cast<int32_t>(value);
    });
    hwy::VQSort(values.data(), values.size(), hwy::SortAscending());
    for (const auto equal : values | std::views::chunk_by(std::equal_to())) {
      const bool is_common = equal.size() > 1 && equal.size() * kCommonShare > values.size();
      is_common ? common.push_back(equal.front()) : others.append_range(equal);
    }
  }
  double at(double share) const {
    return others[std::min<size_t>(static_cast<double>(others.size()) * share, others.size() - 1)];
  }
};

Sample sample_of(std::span<const uint32_t> rows, auto value_of) {
  return Sample(
      {std::from_range, rows | std::views::transform([&](uint32_t row) -> double { return value_of(row); })});
}

// Halves one code after another, wherever that saves the most doubt: in a peak, or in the gap between
// radioactivity and muons. A limit falls in a code as often as that is wide, and then leaves its rows in
// doubt. They count by their root, since a search that keeps few rows minds each of them more. Width goes by
// ratio, but by difference within the usual size, so that 0 is no special place.
void split_codes(std::set<double>& edges, size_t wanted, const Sample& sample) {
  struct Split {
    double doubt, low, middle, high;
    bool operator<(const Split& other) const { return doubt < other.doubt; }
  };
  const double usual = std::max(std::abs(sample.at(0.25)), std::abs(sample.at(0.75)));
  std::priority_queue<Split> splits;
  auto offer = [&](double low, double high) {
    const double from = std::asinh(low / usual), to = std::asinh(high / usual);
    const double half = usual * std::sinh((from + to) / 2),
                 middle = sample.is_whole ? std::round(half) : half;
    const auto rows =
        std::ranges::lower_bound(sample.others, high) - std::ranges::lower_bound(sample.others, low);
    if (low < middle && middle < high)
      splits.emplace((to - from) * std::sqrt(static_cast<double>(rows) + 0.5), low, middle, high);
  };
  for (const auto [low, high] : edges | std::views::pairwise) offer(low, high);
  while (edges.size() < wanted && !splits.empty()) {
    const Split best = splits.top();
    splits.pop();
    edges.insert(best.middle);
    offer(best.low, best.middle), offer(best.middle, best.high);
  }
}

// A number's code is 1, plus the edges that are not above it. Half of them go by rank.
std::vector<double> rank_edges(const Sample& sample, size_t codes) {
  std::set<double> edges;
  for (const double value : sample.common | std::views::take(codes / 2 - 1))
    edges.insert({value, sample.is_whole ? value + 1 : std::nextafter(value, INFINITY)});
  const size_t count = sample.others.empty() ? 0 : (codes - 2 - edges.size()) / 2;
  for (size_t edge = 0; edge < count; ++edge) {
    const double odds =
        std::lerp(kLowestOdds, kHighestOdds, (static_cast<double>(edge) + 0.5) / static_cast<double>(count));
    edges.insert(sample.at(1 / (1 + std::exp(-odds))));
  }
  if (count > 0) split_codes(edges, codes - 2, sample);
  return {std::from_range, edges};
}

// Keeps each code's entry as rows go by.
template <class T>
class Tally {
 public:
  Tally() {
    using Limits = std::numeric_limits<T>;
    seen_.fill({.least = Limits::has_infinity ? Limits::infinity() : Limits::max(),
                .greatest = Limits::has_infinity ? static_cast<T>(-Limits::infinity()) : Limits::min()});
  }

  // A code's limits soon settle, so the branch is predicted, and a run of one code waits for no store.
  // `repeats` more rows are like the first.
  void add(std::span<const T> values, const uint8_t* codes, size_t repeats) {
    rows_[0][codes[0]] += repeats;
    for (size_t row = 0; row < values.size(); ++row) {
      Seen& seen = seen_[codes[row]];
      const T value = values[row];
      ++rows_[row % rows_.size()][codes[row]];
      if (value < seen.least) [[unlikely]]
        seen.least = value;
      if (value > seen.greatest) [[unlikely]]
        seen.greatest = value;
      if constexpr (std::is_integral_v<T>) {
        if (const auto bits = static_cast<uint64_t>(+value); (bits & ~seen.bits) | (~bits & seen.ones))
            [[unlikely]]
          seen.bits |= bits, seen.ones &= bits;
      }
    }
  }

  Bytes book(double step) const {
    std::vector entries(Book::kCodes, Book::Entry::of_no_rows());
    for (size_t code = 0; code < entries.size(); ++code) {
      uint32_t rows = 0;
      for (const auto& part : rows_) rows += part[code];
      const auto& [least, greatest, bits, ones] = seen_[code];
      if (rows > 0)
        entries[code] = {outward(least, -INFINITY), outward(greatest, INFINITY), bits, ones, rows,
                         code == 0 ? rows : 0};
    }
    return Book::encode(entries, step);
  }

 private:
  struct Seen {
    T least;
    T greatest;
    uint64_t bits = std::is_integral_v<T> ? 0 : ~uint64_t{0};
    uint64_t ones = ~bits;
  };

  static double outward(T value, double toward) {
    const auto nearest = static_cast<double>(value);
    return std::is_integral_v<T> && std::abs(nearest) >= 0x1p53 ? std::nextafter(nearest, toward) : nearest;
  }

  std::array<Seen, Book::kCodes> seen_;
  std::array<std::array<uint32_t, Book::kCodes>, 4> rows_{};
};

// `values(first, count)` gives a batch, and `code(batch, out)` its codes.
template <class T>
Bytes encode_batches(size_t rows, auto values, const auto& code, uint8_t* codes, double step = 0) {
  Tally<T> tally;
  for (size_t first = 0; first < rows; first += kBatch) {
    const std::span<const T> batch = values(first, std::min(kBatch, rows - first));
    // Many columns seldom change, and one row then stands for a stretch.
    for (size_t at = 0; at < batch.size(); at += kStretch) {
      const std::span<const T> some = batch.subspan(at, std::min(kStretch, batch.size() - at));
      uint8_t* const out = codes + first + at;
      const bool is_constant = std::memcmp(some.data(), some.data() + 1, some.size_bytes() - sizeof(T)) == 0;
      const size_t count = is_constant ? 1 : some.size();
      code(some.first(count), out);
      tally.add(some.first(count), out, some.size() - count);
      std::fill(out + count, out + some.size(), *out);
    }
  }
  return tally.book(step);
}

// Codes need only keep the order, so values are compared as float32.
auto by_rank(const std::vector<double>& edges) {
  std::array<float, Book::kCodes> narrow;
  narrow.fill(NAN);
  for (size_t edge = 0; edge < edges.size(); ++edge) {
    narrow[edge] = static_cast<float>(edges[edge]);
    if (edge > 0 && edges[edge] == std::nextafter(edges[edge - 1], INFINITY))
      narrow[edge] = std::nextafter(narrow[edge - 1], INFINITY);
  }
  std::sort(narrow.begin(), narrow.begin() + edges.size());
  return [narrow]<class T>(std::span<const T> values, uint8_t* out) {
    std::array<float, kStretch> keys;
    std::ranges::transform(values, keys.begin(), [](T value) { return static_cast<float>(value); });
    EncodeKernels::best().rank(std::span(keys).first(values.size()), narrow, out);
  };
}

template <class T>
bool holds_flags(std::span<const T> values, std::span<const uint32_t> sample) {
  std::unordered_map<uint64_t, uint32_t> counts;
  for (const uint32_t row : sample) ++counts[+values[row]];
  const auto [usual, rows] =
      *std::ranges::max_element(counts, {}, [](auto& each) { return std::pair(each.second, each.first); });
  size_t bits = 0;
  for (const auto& [value, count] : counts) bits += std::popcount(value ^ usual) * count;
  // By rank, most rows would share a code with other words, and no test of their low bits would be sure.
  auto key_of = [](uint64_t word) { return static_cast<float>(static_cast<T>(word)); };
  if (2 * rows > sample.size() && std::ranges::count(counts | std::views::keys, key_of(usual), key_of) > 1)
    return true;
  return rows * kCommonShare > sample.size() &&
         static_cast<double>(bits) <= kMostFlagBits * static_cast<double>(sample.size() - rows);
}

// The commonest value first, so that rare flags have high codes. Those that get no code of their own share
// one with all that have the same rarest flag. So a veto on a rare flag, whose window is long, meets few
// maybes.
template <class T>
auto by_frequency(std::span<const T> values, size_t codes) {
  std::unordered_map<T, uint32_t> counts;
  for (const auto equal : values | std::views::chunk_by(std::equal_to()))
    counts[equal.front()] += equal.size();
  std::vector<std::pair<uint32_t, T>> order;
  for (const auto& [value, count] : counts) order.emplace_back(count, value);
  std::ranges::sort(order, std::greater());
  auto flags_of = [&](T value) { return static_cast<uint64_t>(+value ^ +order.front().second); };
  std::array<uint64_t, 64> rows_with{};
  for (const auto& [count, value] : order)
    for (uint64_t bits = flags_of(value); bits != 0; bits &= bits - 1)
      rows_with[std::countr_zero(bits)] += count;
  std::vector<int> flags(std::from_range, std::views::iota(0, 64) | std::views::filter([&](int bit) {
                                            return rows_with[bit] > 0;
                                          }));
  std::ranges::stable_sort(flags, std::greater(), [&](int bit) { return rows_with[bit]; });
  const size_t shared = order.size() < codes ? 0 : std::min(flags.size(), codes / 4);
  for (size_t rank = 0; rank < order.size(); ++rank) {
    size_t code = rank + 1;
    if (code >= codes - shared) {
      const auto rarest = std::ranges::find_if(
          flags | std::views::reverse, [&](int bit) { return flags_of(order[rank].second) >> bit & 1; });
      code = codes - 1 - std::min<size_t>(rarest - flags.rbegin(), shared - 1);
    }
    counts[order[rank].second] = code;
  }
  return [counts = std::move(counts), usual = order.front().second](std::span<const T> some, uint8_t* out) {
    for (const T value : some) *out++ = value == usual ? 1 : counts.find(value)->second;
  };
}

template <class T>
auto on_grid(double origin, double step, double last) {
  return [=, per_step = 1 / step](std::span<const T> values, uint8_t* __restrict out) {
    for (size_t row = 0; row < values.size(); ++row) {
      const double steps = (values[row] - origin) * per_step;
      out[row] = static_cast<int32_t>(steps > last ? last
                                      : steps >= 1 ? steps
                                      : steps < 1  ? 1
                                                   : 0);  // NaN is 0.
    }
  };
}

void widen(const Column& column, size_t first, std::span<double> out) {
  visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_floating_point_v<T>)
      std::ranges::copy(column.values<T>().subspan(first, out.size()), out.begin());
  });
}

}  // namespace

Coder::Coder(const Table& rows)
    : rows_(rows),
      sample_(sample_rows(rows.columns[kTimeColumn].values<Nanos>())),
      codes_(std::clamp(rows.rows / kRowsPerCode, kFewestCodes, Book::kCodes)),
      axes_(position_columns(rows.schema())) {}

// One step for all three axes, so that a distance can be bounded from differences of codes.
Coder::Grid Coder::choose_grid() const {
  Grid grid{.step = 0};
  for (size_t axis = 0; axis < 3; ++axis) {
    const Sample sample = sample_of(sample_, [&](uint32_t row) {
      double value = 0;
      widen(rows_.columns[(*axes_)[axis]], row, {&value, 1});
      return std::isinf(value) ? NAN : value;
    });
    if (sample.others.empty()) continue;
    const double low = sample.at(0.1), high = sample.at(0.9);
    grid.origins[axis] = std::max(sample.at(1.0 / kOutlierShare), low - (high - low));
    const double end = std::min(sample.at(1 - 1.0 / kOutlierShare), high + (high - low));
    grid.step = std::max(grid.step, (end - grid.origins[axis]) / static_cast<double>(codes_ - 3));
  }
  if (!std::isnormal(grid.step) || !std::isnormal(1 / grid.step)) grid.step = 1;
  for (double& origin : grid.origins)
    origin = std::isfinite(origin - 2 * grid.step) ? origin - 2 * grid.step : 0;
  return grid;
}

void encode_time_byte(const Table& rows, size_t byte, char* __restrict out) {
  const char* bytes = rows.columns[kTimeColumn].data.data() + byte;
  for (size_t row = 0; row < rows.rows; ++row) out[row] = bytes[row * sizeof(Nanos)];
}

Bytes Coder::encode(size_t column, uint8_t* codes) const {
  if (column >= rows_.columns.size()) {
    // To the bit as a search works them out.
    std::array<double, kBatch> sums, axis;
    auto lengths = [&, axes = column == rows_.columns.size() ? 3 : 2](size_t first, size_t count) {
      std::fill_n(sums.begin(), count, 0);
      for (const size_t each : *axes_ | std::views::take(axes)) {
        widen(rows_.columns[each], first, std::span(axis).first(count));
        for (size_t i = 0; i < count; ++i) sums[i] += axis[i] * axis[i];
      }
      for (size_t i = 0; i < count; ++i) sums[i] = std::sqrt(sums[i]);
      return std::span<const double>(sums).first(count);
    };
    const Sample sample = sample_of(sample_, [&](uint32_t row) { return lengths(row, 1).front(); });
    return encode_batches<double>(rows_.rows, lengths, by_rank(rank_edges(sample, codes_)), codes);
  }
  return visit_type(rows_.columns[column].field.type, [&]<class T>(T) -> Bytes {
    if constexpr (std::is_arithmetic_v<T>) {
      const std::span<const T> values = rows_.columns[column].values<T>();
      auto with = [&](const auto& code, double step = 0) {
        return encode_batches<T>(
            values.size(), [&](size_t first, size_t count) { return values.subspan(first, count); }, code,
            codes, step);
      };
      if constexpr (std::is_integral_v<T>) {
        if (holds_flags(values, sample_)) return with(by_frequency(values, codes_));
      } else if (axes_ && std::ranges::contains(*axes_, column)) {
        const size_t axis = std::ranges::find(*axes_, column) - axes_->begin();
        const Grid grid = choose_grid();
        return with(on_grid<T>(grid.origins[axis], grid.step, static_cast<double>(codes_ - 1)), grid.step);
      }
      return with(by_rank(rank_edges(sample_of(sample_, [&](uint32_t row) { return values[row]; }), codes_)));
    }
    return {};
  });
}

}  // namespace corrow
