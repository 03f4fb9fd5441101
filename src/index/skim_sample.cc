#include "index/skim_sample.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <utility>

#include "index/footer.h"

namespace corrow {
namespace {

constexpr size_t kRowsPerSample = 64;
constexpr size_t kLeastSample = 1024;
// In a burst, each piece of so many rows passes this many times as fast as usual. The few hundred neutrons
// after a muon are none.
constexpr size_t kPacedRows = 512;
constexpr uint64_t kBurstPace = 5;
constexpr size_t kLeastBurstRows = 4096;
constexpr double kHastyGap = 1.0 / 16;  // Of the mean.
constexpr double kWildDistance = 8;     // Times the median one.

// A size has a long tail: from its upper quartile, one value in 1,024 is this many times as far as the
// median. A normal distribution has 3.6, and an exponential one 8.
constexpr double kLongTail = 6;
constexpr size_t kLeastSizeValues = 32;
constexpr size_t kLeastRowsInLevel = 8;  // Of the sample.
constexpr size_t kMostSizes = 6;         // In a ladder.
constexpr double kAlike = 1.6;           // One more size may lengthen a ladder's levels so much.
constexpr double kLeastHugeShare = 1.0 / 100;
constexpr double kMostRows = 0.6;
constexpr double kWideRange = 10;
constexpr size_t kMostKeyValues = 256;
constexpr size_t kKeyPairs = 8192;
constexpr uint64_t kOneTrigger =
    1000;  // Rows that are closer in time may be one event, seen by several parts.

template <class Out>
std::vector<Out> sampled(const Column& column, std::span<const uint32_t> rows) {
  std::vector<Out> values(rows.size());
  visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T> && (std::is_integral_v<T> || std::is_floating_point_v<Out>))
      std::ranges::transform(rows, values.begin(), [all = column.values<T>()](uint32_t row) {
        return static_cast<Out>(+all[row]);
      });
  });
  return values;
}

std::vector<uint32_t> varying_columns(const RowSample& sample, std::span<const ValueLimits> bounds) {
  std::vector<uint32_t> columns;
  for (uint32_t column = kFirstSelectionColumn; column < bounds.size(); ++column) {
    const Column& values = sample.segment.columns[column];
    const ValueLimits& all = bounds[column];
    if (values.field.type != Type::kAddress && !sample.positions.has_column(values) &&
        (is_float(values.field.type) ? all.low < all.high : ~(all.ones | all.zeros) != 0))
      columns.push_back(column);
  }
  return columns;
}

// A column's values in the calm rows, the largest first.
struct Spectrum {
  Spectrum(const RowSample& sample, uint32_t its_column)
      : column(its_column), values(sample.values(column, sample.calm)) {
    hwy::VQSort(values.data(), values.size(), hwy::SortDescending());
  }

  double at(double share) const {
    return values[static_cast<size_t>(share * static_cast<double>(values.size()))];
  }
  size_t above(double limit) const {
    return std::ranges::lower_bound(values, limit, std::greater()) - values.begin();
  }

  bool is_size(Type type) const {
    size_t distinct = 1, run = 1, longest = 1;
    for (size_t at = 1; at < values.size(); ++at) {
      run = values[at] == values[at - 1] ? run + 1 : 1;
      distinct += run == 1, longest = std::max(longest, run);
    }
    if (!is_float(type) && (distinct < kLeastSizeValues || 2 * longest > values.size())) return false;
    const auto numbers = static_cast<double>(above(-INFINITY)) / static_cast<double>(values.size());
    const double quartile = at(numbers / 4), tail = at(numbers / 1024);
    return tail > 0 && tail - quartile > kLongTail * (quartile - at(numbers / 2));
  }

  // The share of a second population, far above the first and beyond a valley. A few of its rows are left
  // out, so that its limit lies well above the first.
  double huge_share() const {
    std::vector<size_t> tails;  // By octaves.
    const double first = at(1.0 / 8);
    for (int octave = 0; first > 0 && std::ldexp(first, octave) < values[0]; ++octave)
      tails.push_back(above(std::ldexp(first, octave)));
    tails.push_back(0);
    size_t valley = 0;
    double deepest = 4;
    for (size_t octave = 1; octave + 2 < tails.size(); ++octave) {
      const double depth = static_cast<double>(tails[octave + 1]) /
                           static_cast<double>(tails[octave] - tails[octave + 1] + kLeastRowsInLevel);
      if (depth > deepest) deepest = depth, valley = octave;
    }
    if (valley == 0) return 0;
    return static_cast<double>(std::min(tails[valley + 2], tails[valley + 1] * 19 / 20)) /
           static_cast<double>(values.size());
  }

  uint32_t column;
  std::vector<double> values;
};

// A ladder, and the shares of rows by which each of its sizes has its limits.
struct Family {
  Family(const RowSample& sample, const Spectrum& first) {
    const double least = kLeastRowsInLevel / static_cast<double>(first.values.size());
    double huge = first.huge_share();
    if (huge < kLeastHugeShare) huge = 0;
    double share = 0.6 * (1 - huge), last = 0;
    while (share > std::max(least, huge / 64)) {
      const double limit = first.at(huge + share),
                   fall = steps.empty() ? INFINITY : (steps.back() - huge) / share;
      if (fall > 4 || (fall > 1.3 && limit > 1.25 * last)) steps.push_back(huge + share), last = limit;
      share *= 0.9;
    }
    ladder.scale = first.at(huge + (1 - huge) / 64);
    if (huge > 0) ladder.huge = steps.size() + 1;
    while (huge > least) steps.push_back(std::exchange(huge, huge / 4));
    if (ladder.huge > steps.size()) ladder.huge.reset();
    ladder = with(sample, first);
    alone = ladder.band_shares;
  }

  SizeLadder with(const RowSample& sample, const Spectrum& spectrum) const {
    SizeLadder wider = ladder;
    wider.sizes.emplace_back(spectrum.column);
    for (const double share : steps) wider.sizes.back().limits.push_back(spectrum.at(share));
    wider.is_in_most_rows |= spectrum.at(kMostRows) > 0;
    wider.nan_share +=
        1 - static_cast<double>(spectrum.above(-INFINITY)) / static_cast<double>(spectrum.values.size());
    wider.count_levels(sample, sample.calm);
    return wider;
  }

  // By a few rows, whether the two columns have their largest values together.
  bool may_take(const RowSample& sample, const Spectrum& spectrum) const {
    const std::span rows = std::span(sample.calm).first(std::min(sample.calm.size(), kLeastSample));
    const size_t level = ladder.level_with(1.0 / 12);
    size_t large = 0, both = 0;
    for (const auto [rank, value] :
         std::views::zip(ladder.ranks(sample, rows), sample.values(spectrum.column, rows)))
      if (rank.level >= level) ++large, both += value > spectrum.at(steps[level - 1]);
    return ladder.sizes.size() < kMostSizes && 3 * both > large;
  }

  bool take(const RowSample& sample, const Spectrum& spectrum) {
    if (!may_take(sample, spectrum)) return false;
    SizeLadder wider = with(sample, spectrum);
    const size_t levels = std::min<size_t>(ladder.huge.value_or(ladder.levels()), 9);
    double growth = 0;
    for (size_t level = 1; level < levels; ++level)
      growth += (wider.band_shares[level] + 1e-4) / (alone[level] + 1e-4);
    if (growth > kAlike * static_cast<double>(levels - 1)) return false;
    ladder = std::move(wider);
    return true;
  }

  SizeLadder ladder;
  std::vector<double> steps;
  std::vector<double> alone;  // The first size's `band_shares`.
};

bool is_eventful(const RowSample& sample, const SizeLadder& ladder) {
  SizeLadder usually = ladder, hasty = ladder;
  usually.count_levels(sample, sample.tame);
  for (const uint32_t back : {0, 1}) {
    std::vector<uint32_t> members;
    for (const uint32_t row : sample.hasty)
      if (!sample.is_wild(row - back)) members.push_back(row - back);
    if (members.empty()) continue;
    hasty.count_levels(sample, members);
    const double rows = static_cast<double>(std::min(members.size(), sample.tame.size()));
    for (size_t level = 1; level < ladder.levels(); ++level) {
      const double usual = usually.shares[level] * rows, seen = hasty.shares[level] * rows;
      if (seen - usual > 5 * std::sqrt(seen + usual)) return true;
    }
  }
  return false;
}

// The column that says which of this one's checks were tried, or 0. A check that was not tried can't have
// been passed, so it would hide the few that failed.
uint16_t find_gate(const RowSample& sample, std::span<const ValueLimits> bounds, uint32_t column,
                   std::span<const uint32_t> others) {
  const std::span rows = std::span(sample.all).first(std::min(sample.all.size(), kLeastSample));
  const std::vector<uint64_t> passed = sample.words(column, rows);
  const uint64_t checks = std::ranges::fold_left(passed, uint64_t{0}, std::bit_or());
  for (const uint32_t other : others) {
    if (other == column || other > UINT16_MAX || bounds[column].low < 0 || bounds[other].low < 0 ||
        sample.segment.columns[other].field.type != sample.segment.columns[column].field.type)
      continue;
    size_t seen = 0, untried = 0, failed = 0;
    for (const auto [own, tried] : std::views::zip(passed, sample.words(other, rows))) {
      if ((own & ~tried) != 0) break;
      ++seen, untried += (checks & ~tried) != 0, failed += (checks & tried & ~own) != 0;
    }
    if (seen == rows.size() && untried > seen / 128 && failed < seen / 2) return other;
  }
  return 0;
}

// Of a few rows, the one from which half of them lie least far.
void find_centre(RowSample& sample) {
  constexpr size_t kFewRows = 32;
  const std::vector few(std::from_range, sample.calm | std::views::stride(sample.calm.size() / kFewRows + 1));
  for (const uint32_t row : few) {
    std::vector<double> squares;
    for (const uint32_t other : few)
      if (const double square = sample.positions.squared_distance(row, other); square > 0)
        squares.push_back(square * kWildDistance * kWildDistance);
    std::ranges::sort(squares);
    if (!squares.empty() && squares[squares.size() / 2] < sample.widest_square)
      sample.widest_square = squares[squares.size() / 2], sample.central_row = row;
  }
}

}  // namespace

RowSample::RowSample(const Table& its_segment) : segment(its_segment), positions(segment) {
  const std::span<const Nanos> times = this->times();
  std::vector<uint64_t> lengths(times.size() / kPacedRows);
  for (size_t at = 0; at < lengths.size(); ++at)
    lengths[at] = time_between(times[at * kPacedRows], times[(at + 1) * kPacedRows - 1]);
  // Most of a segment's rows may lie in a burst, and few pieces span a pause.
  std::vector<uint64_t> sorted = lengths;
  const auto usual = sorted.begin() + (std::ssize(sorted) - 1) * 15 / 16;
  std::ranges::nth_element(sorted, usual);
  gap = static_cast<double>(*usual) / kPacedRows;
  for (size_t first = 0, end = 0; first < lengths.size(); first = end + 1) {
    for (end = first; end < lengths.size() && lengths[end] < *usual / kBurstPace;) ++end;
    if (end - first < kLeastBurstRows / kPacedRows) continue;
    edges.emplace_back(first * kPacedRows, times[first * kPacedRows]);
    if (end < lengths.size()) edges.emplace_back(end * kPacedRows, times[end * kPacedRows]);
  }

  const size_t step = std::clamp<size_t>(times.size() / kLeastSample, 1, kRowsPerSample);
  for (size_t first = 0, stretch = 0; first + step <= times.size(); first += step) {
    // Not evenly spaced, since a column may have a period.
    const auto row = static_cast<uint32_t>(first + (first * 0x9E37'79B9'7F4A'7C15 >> 40) % step);
    all.push_back(row);
    while (stretch < edges.size() && edges[stretch].row <= row) ++stretch;
    if (stretch % 2 == 1) {
      in_bursts.push_back(row);
      continue;
    }
    calm.push_back(row);
    for (size_t next = std::max<size_t>(first, 1); next < first + step; ++next) {
      if (static_cast<double>(time_between(times[next - 1], times[next])) > kHastyGap * gap) continue;
      hasty.push_back(next);
      break;
    }
  }
  if (positions.exist()) find_centre(*this);
  std::ranges::copy_if(calm, std::back_inserter(tame), [&](uint32_t row) { return !is_wild(row); });
}

std::span<const Nanos> RowSample::times() const { return segment.columns[kTimeColumn].values<Nanos>(); }

std::vector<double> RowSample::values(uint32_t column, std::span<const uint32_t> rows) const {
  std::vector<double> values = sampled<double>(segment.columns[column], rows);
  for (double& value : values) value = std::isnan(value) ? -INFINITY : value;
  return values;
}

std::vector<uint64_t> RowSample::words(uint32_t column, std::span<const uint32_t> rows) const {
  return sampled<uint64_t>(segment.columns[column], rows);
}

std::vector<SizeLadder::Rank> SizeLadder::ranks(const RowSample& sample,
                                                std::span<const uint32_t> rows) const {
  std::vector<Rank> ranks(rows.size(), {.is_huge = huge.has_value()});
  for (const auto& [column, limits] : sizes) {
    for (auto [rank, value] : std::views::zip(ranks, sample.values(column, rows))) {
      uint8_t level = 0;
      for (const double limit : limits) level += value > limit;
      rank.level = std::max(rank.level, level);
      rank.is_huge = rank.is_huge && level >= huge;
    }
  }
  return ranks;
}

void SizeLadder::count_levels(const RowSample& sample, std::span<const uint32_t> rows) {
  const size_t levels = sizes[0].limits.size() + 1;
  shares = band_shares = std::vector<double>(levels);
  const double each = 1 / static_cast<double>(rows.size());
  for (const auto [level, is_huge] : ranks(sample, rows))
    shares[level] += each, band_shares[level] += is_huge ? 0 : each;
  for (std::vector<double>* each_level : {&shares, &band_shares})
    std::partial_sum(each_level->rbegin(), each_level->rend(), each_level->rbegin());
}

size_t SizeLadder::level_with(double share) const {
  const auto found = std::ranges::find_if(band_shares, [&](double own) { return own <= share; });
  return std::min<size_t>(found - band_shares.begin(), levels() - 1);
}

Box SizeLadder::below(size_t level) const {
  Box box;
  for (const auto& [column, limits] : sizes) box.push_back({.high = limits[level - 1], .column = column});
  return box;
}

Box SizeLadder::huge_rows() const {
  Box box;
  for (const auto& [column, limits] : sizes)
    box.push_back({.low = limits[huge.value() - 1], .column = column, .has_nan = 0});
  return box;
}

std::vector<SizeLadder> find_ladders(const RowSample& sample, std::span<const ValueLimits> bounds) {
  std::vector<Family> families;
  for (const uint32_t column : varying_columns(sample, bounds)) {
    const Spectrum spectrum(sample, column);
    if (spectrum.is_size(sample.segment.columns[column].field.type) &&
        std::ranges::none_of(families, [&](Family& family) { return family.take(sample, spectrum); }))
      families.emplace_back(sample, spectrum);
  }
  std::vector<SizeLadder> ladders;
  for (Family& family : families) {
    family.ladder.is_eventful = is_eventful(sample, family.ladder);
    ladders.push_back(std::move(family.ladder));
  }
  // An energy spans decades, and a pulse's shape does not.
  std::ranges::stable_partition(ladders, [](const SizeLadder& ladder) {
    const std::vector<double>& limits = ladder.sizes[0].limits;
    return !limits.empty() && limits.back() > kWideRange * limits.front();
  });
  std::ranges::stable_partition(ladders, &SizeLadder::is_eventful);
  // A size that many rows lack, as of a muon's track or an outer detector's hits, is not what members are cut
  // on.
  std::ranges::stable_partition(ladders, &SizeLadder::is_in_most_rows);
  // No sample can tell for sure, so the name decides where there is one.
  std::ranges::stable_partition(ladders, [&](const SizeLadder& ladder) {
    return std::ranges::any_of(ladder.sizes, [&](const SizeLadder::Size& size) {
      return sample.segment.columns[size.column].field.name == "energy";
    });
  });
  return ladders;
}

std::vector<uint64_t> RareBits::words(const RowSample& sample, std::span<const uint32_t> rows) const {
  std::vector<uint64_t> all = sample.words(column, rows);
  if (gate != 0)
    for (auto [word, tried] : std::views::zip(all, sample.words(gate, rows))) word |= ~tried;
  return all;
}

std::vector<RareBits> find_rare_bits(const RowSample& sample, std::span<const ValueLimits> bounds,
                                     std::span<const SizeLadder> ladders) {
  std::vector<uint32_t> columns = varying_columns(sample, bounds);
  std::erase_if(columns, [&](uint32_t column) {
    auto has_column = [&](const SizeLadder& ladder) {
      return std::ranges::contains(ladder.sizes, column, &SizeLadder::Size::column);
    };
    return is_float(sample.segment.columns[column].field.type) || std::ranges::any_of(ladders, has_column);
  });
  std::vector<uint16_t> gates;
  for (const uint32_t column : columns) gates.push_back(find_gate(sample, bounds, column, columns));

  std::vector<RareBits> found;
  for (const auto [column, gate] : std::views::zip(columns, gates)) {
    if (gate == 0 && std::ranges::contains(gates, column)) continue;
    const size_t bits = 8 * width(sample.segment.columns[column].field.type) - (bounds[column].low < 0);
    RareBits rare{column, gate};
    std::vector<uint64_t> words = rare.words(sample, sample.all);
    std::vector<std::pair<size_t, uint64_t>> counts;
    for (size_t place = 0; place < bits; ++place) {
      const uint64_t bit = uint64_t{1} << place;
      if (((bounds[column].ones | bounds[column].zeros) & bit) != 0) continue;
      const size_t set = std::ranges::count_if(words, [&](uint64_t word) { return (word & bit) != 0; });
      if (2 * set > words.size()) rare.usual |= bit;
      counts.emplace_back(std::min(set, words.size() - set), bit);
    }
    std::ranges::sort(counts);
    for (uint64_t so_far = 0; const auto& [count, bit] : counts) {
      if (count > sample.all.size() / 4) break;
      so_far |= bit;
      std::erase_if(words, [&](uint64_t word) { return ((word ^ rare.usual) & bit) != 0; });
      rare.steps.emplace_back(so_far,
                              1 - static_cast<double>(words.size()) / static_cast<double>(sample.all.size()));
    }
    if (!rare.steps.empty()) found.push_back(std::move(rare));
  }
  return found;
}

std::vector<SparseColumns> find_sparse_columns(const RowSample& sample, std::span<const ValueLimits> bounds,
                                               double most_share) {
  std::map<std::vector<uint32_t>, Box> by_rows;
  const auto sampled = static_cast<double>(sample.all.size());
  for (const uint32_t column : varying_columns(sample, bounds)) {
    if (!is_float(sample.segment.columns[column].field.type)) continue;
    std::vector<uint32_t> rows;
    for (const auto [row, value] : std::views::zip(sample.all, sample.values(column, sample.all)))
      if (value != 0 && value != -INFINITY) rows.push_back(row);
    if (static_cast<double>(rows.size()) <= most_share * sampled)
      by_rows[std::move(rows)].push_back({.low = 0, .high = 0, .column = column});
  }
  std::vector<SparseColumns> found;
  for (auto& [rows, blank] : by_rows)
    found.emplace_back(std::move(blank), static_cast<double>(rows.size()) / sampled);
  return found;
}

uint32_t find_key(const RowSample& sample, const SizeLadder& ladder) {
  std::vector<uint32_t> earlier, later;
  std::vector<uint8_t> levels;  // Of the later.
  for (const uint32_t row : sample.hasty) earlier.push_back(row - 1);
  const auto firsts = ladder.ranks(sample, earlier), seconds = ladder.ranks(sample, sample.hasty);
  earlier.clear();
  const size_t least = ladder.level_with(1.0 / 4);
  for (const auto [row, first, second] : std::views::zip(sample.hasty, firsts, seconds)) {
    if (std::min(first.level, second.level) < least || first.is_huge || second.is_huge ||
        later.size() == kKeyPairs || time_between(sample.times()[row - 1], sample.times()[row]) < kOneTrigger)
      continue;
    earlier.push_back(row - 1), later.push_back(row), levels.push_back(second.level);
  }
  if (later.empty()) return SkimRule::kNoKey;
  std::vector<double> in_level(ladder.levels());
  for (const uint8_t level : levels) ++in_level[level];

  const auto pairs = static_cast<double>(later.size());
  double best = 0;
  uint32_t key = SkimRule::kNoKey;
  for (uint32_t column = kFirstSelectionColumn; column < sample.segment.columns.size(); ++column) {
    const Type type = sample.segment.columns[column].field.type;
    if (is_float(type) || type == Type::kAddress) continue;
    const std::vector<uint64_t> before = sample.words(column, earlier), after = sample.words(column, later);
    // Chance is taken level by level, since a trigger's type, say, follows from the size.
    std::map<uint64_t, std::vector<double>> shares;
    for (size_t at = 0; at < after.size() && shares.size() <= kMostKeyValues; ++at)
      shares.try_emplace(after[at], ladder.levels()).first->second[levels[at]] += 1 / in_level[levels[at]];
    if (shares.size() > kMostKeyValues) continue;
    double equal = 0, by_chance = 0;
    for (const auto [first, second, level] : std::views::zip(before, after, levels)) {
      equal += first == second ? 1 / pairs : 0;
      if (const auto found = shares.find(first); found != shares.end())
        by_chance += found->second[level] / pairs;
    }
    // The one that leaves the fewest pairs. Without positions nothing else can make pairs rare, so any will
    // do.
    const bool is_evident = equal - by_chance > 4 * std::sqrt((by_chance + 1 / pairs) / pairs);
    const double merit = is_evident ? 2 - by_chance : sample.positions.exist() ? 0 : 0.5 + equal - by_chance;
    if (by_chance < 0.6 && merit > best) best = merit, key = column;
  }
  return key;
}

}  // namespace corrow
