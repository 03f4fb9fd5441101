#include "index/bands.h"

#include <algorithm>
#include <cmath>

#include "base/parallel.h"
#include "index/encode_kernels.h"
#include "index/floats.h"

namespace corrow {
namespace {

enum Kind : uint8_t { kBulk, kFlagged, kMiddle, kHigh, kKinds };
using Kinds = std::vector<uint8_t>;  // By row.

// One row in so many lies in the high band, and in that and the middle one together.
constexpr size_t kHighShare = 8;
constexpr size_t kMiddleShare = 3;
// A column holds flags if it is 0 in all but one row in so many.
constexpr size_t kFlagsShare = 4;
constexpr size_t kSamples = 4096;
constexpr size_t kRowsInTask = 1 << 17;

// Rows taken evenly in time, so that a burst does not decide the bands for the rest of its segment.
std::vector<size_t> sample_rows(const Table& table) {
  std::span<const Nanos> times = table.columns[kTimeColumn].values<Nanos>();
  const size_t count = std::min(kSamples, table.rows);
  const uint64_t step = time_between(times.front(), times.back()) / count;
  std::vector<size_t> rows;
  for (size_t i = 0, row = 0; i < count && row < table.rows; ++i, ++row) {
    auto time = static_cast<Nanos>(static_cast<uint64_t>(times.front()) + i * step);
    rows.push_back(row = std::ranges::lower_bound(times.subspan(row), time) - times.begin());
  }
  return rows;
}

// Calls work(first, end) for ranges that tile the rows, on the free threads of `helpers`.
template <class Work>
void for_each_range(ThreadPool* helpers, size_t rows, Work work) {
  for_each_index(helpers, (rows + kRowsInTask - 1) / kRowsInTask,
                 [&](size_t task) { work(task * kRowsInTask, std::min((task + 1) * kRowsInTask, rows)); });
}

void mark_flagged(const Table& table, std::span<const size_t> sample, Kinds& kinds, ThreadPool* helpers) {
  for (const Column& column : std::span(table.columns).subspan(kFirstSelectionColumn)) {
    visit_type(column.field.type, [&]<class T>(T) {
      if constexpr (std::is_integral_v<T>) {
        const std::span<const T> values = column.values<T>();
        const size_t set = std::ranges::count_if(sample, [&](size_t row) { return values[row] != 0; });
        if (set * kFlagsShare > sample.size()) return;
        for_each_range(helpers, table.rows, [values, out = kinds.data()](size_t first, size_t end) {
          for (size_t row = first; row < end; ++row) out[row] |= values[row] != 0 ? kFlagged : kBulk;
        });
      }
    });
  }
}

void mark_energetic(const Table& table, std::span<const size_t> sample, Kinds& kinds, ThreadPool* helpers) {
  const Floats energy(table, "energy");
  if (energy.empty()) return;
  std::vector<double> energies;
  for (size_t row : sample) energies.push_back(std::fmax(energy[row], -INFINITY));
  std::ranges::sort(energies, std::greater());
  const double high = energies[energies.size() / kHighShare];
  const double middle = energies[energies.size() / kMiddleShare];
  for_each_range(helpers, table.rows, [=, out = kinds.data()](size_t first, size_t end) {
    for (size_t row = first; row < end; ++row)
      out[row] = energy[row] > high                          ? uint8_t{kHigh}
                 : energy[row] > middle && out[row] == kBulk ? uint8_t{kMiddle}
                                                             : out[row];
  });
}

std::vector<uint32_t> rows_of(const Kinds& kinds, uint8_t kind) {
  std::vector<uint32_t> rows(std::ranges::count(kinds, kind) + 1);
  size_t count = 0;
  for (uint32_t row = 0; row < kinds.size(); ++row) {
    rows[count] = row;
    count += kinds[row] == kind;
  }
  rows.resize(count);
  return rows;
}

}  // namespace

std::vector<BandRows> choose_bands(const Table& table, ThreadPool* helpers) {
  const std::vector<size_t> sample = sample_rows(table);
  Kinds kinds(table.rows, kBulk);
  mark_flagged(table, sample, kinds, helpers);
  mark_energetic(table, sample, kinds, helpers);

  std::vector<BandRows> bands(kKinds, {.summary = std::vector<ColumnSummary>(table.columns.size())});
  for_each_index(helpers, kKinds, [&](size_t kind) { bands[kind].rows = rows_of(kinds, kind); });
  for_each_index(helpers, table.columns.size(), [&](size_t column) {
    const auto found = EncodeKernels::best().summarise(table.columns[column], kinds, kKinds);
    for (size_t kind = 0; kind < kKinds; ++kind) bands[kind].summary[column] = found[kind];
  });
  std::erase_if(bands, [](const BandRows& band) { return band.rows.empty(); });
  return bands;
}

}  // namespace corrow
