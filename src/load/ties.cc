#include "load/ties.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "base/mix.h"
#include "index/segment_rows.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

// The values in `rows`, as bits that are equal where they equal those of a column of the type `other`. Floats
// are compared in the coarser type, so that a new type alone changes no value.
std::vector<uint64_t> comparable(const Column& column, std::span<const uint32_t> rows, Type other) {
  const auto either_is = [&](Type type) { return column.field.type == type || other == type; };
  const auto bits_of = [](double value) {
    return std::isnan(value) ? UINT64_MAX : std::bit_cast<uint64_t>(value + 0.0);
  };
  std::vector<uint64_t> bits(rows.size());
  visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T>) {
      std::ranges::transform(rows, bits.begin(), [&, values = column.values<T>()](uint32_t row) {
        if (either_is(Type::kFloat32)) return bits_of(static_cast<float>(values[row]));
        return either_is(Type::kFloat64) ? bits_of(static_cast<double>(values[row]))
                                         : static_cast<uint64_t>(+values[row]);
      });
    }
  });
  return bits;
}

// Integers that rise and fall with `event`, or a float copy of it.
bool numbers_events(const Column& column, std::span<const uint64_t> numbers) {
  return visit_type(column.field.type, [&]<class T>(T) {
    const std::span<const T> values = column.values<T>();
    return std::ranges::all_of(std::views::iota(size_t{0}, numbers.size()), [&](size_t row) {
      if constexpr (std::integral<T>)
        return row == 0 || (values[row - 1] <=> values[row]) == (numbers[row - 1] <=> numbers[row]);
      else if constexpr (std::floating_point<T>)
        return values[row] == static_cast<T>(numbers[row]);
      else
        return false;
    });
  });
}

// The `given` values by stored row. NaN for all events of a time if one of them is not among `same`.
Values by_stored_row(const Values& given, std::span<const Nanos> times, const SameEvents& same) {
  std::vector<std::optional<uint32_t>> rows(times.size());
  for (const auto [row, at] : std::views::zip(same.rows, same.stored_rows)) rows[at] = row;
  Values values(times.size(), NAN);
  for (const auto tie : std::views::iota(size_t{0}, times.size()) |
                            std::views::chunk_by([&](size_t a, size_t b) { return times[a] == times[b]; })) {
    if (std::ranges::all_of(tie, [&](size_t at) { return rows[at].has_value(); }))
      for (const size_t at : tie) values[at] = given[*rows[at]];
  }
  return values;
}

}  // namespace

// The claims and stored rows of each time that has more than one number.
class Ties::Contest {
 public:
  // `claims` are in order of time.
  Contest(const Table& events, std::span<const Claim> claims, const Table& stored)
      : events_(events), stored_(stored) {
    const std::span<const Nanos> times = times_of(stored);
    auto claim = std::ranges::lower_bound(claims, times.front(), {}, &Claim::time);
    for (uint32_t first = 0, end = 0; first < stored.rows; first = end) {
      const Nanos time = times[first];
      while (end < stored.rows && times[end] == time) ++end;
      const auto from = std::find_if(claim, claims.end(), [&](Claim each) { return each.time >= time; });
      claim = std::find_if(from, claims.end(), [&](Claim each) { return each.time > time; });
      if (from == claim || (from + 1 == claim && first + 1 == end &&
                            numbers_of(events)[from->row] == numbers_of(stored)[first]))
        continue;
      rows_.append_range(std::ranges::subrange(from, claim) | std::views::transform(&Claim::row));
      times_.resize(rows_.size(), time);
      stored_rows_.append_range(std::views::iota(first, end));
    }
  }

  bool empty() const { return rows_.empty(); }

  // Calls found(row, tie) for each claim that equals a saved event of another number, in its time and
  // `columns`. Hashes stand for the values, so chance can only add a doubt.
  void find_alike(const std::vector<size_t>& columns, const auto& found) const {
    std::vector<uint64_t> keys(std::from_range, times_);
    std::vector<std::pair<uint64_t, uint64_t>> saved;  // Keys and numbers.
    saved.reserve(stored_rows_.size());
    for (const uint32_t at : stored_rows_) saved.emplace_back(times_of(stored_)[at], numbers_of(stored_)[at]);
    for (const size_t index : columns) {
      const Column& given = events_.columns[index];
      const Column* old = stored_.find(given.field.name);
      if (old == nullptr) continue;
      mix_in(keys, comparable(given, rows_, old->field.type));
      mix_in(saved | std::views::keys, comparable(*old, stored_rows_, given.field.type));
    }
    std::ranges::sort(saved);
    for (const auto [row, time, key] : std::views::zip(rows_, times_, keys)) {
      const uint64_t number = numbers_of(events_)[row];
      auto other = std::ranges::lower_bound(saved, std::pair(key, uint64_t{0}));
      if (other != saved.end() && other->second == number) ++other;
      if (other != saved.end() && other->first == key) found(row, Tie{number, other->second, time});
    }
  }

 private:
  static void mix_in(auto&& keys, const std::vector<uint64_t>& values) {
    for (auto&& [key, value] : std::views::zip(keys, values)) key = mix(mix(key) + value);
  }

  const Table& events_;
  const Table& stored_;
  std::vector<uint32_t> rows_;  // These two are of the claims.
  std::vector<Nanos> times_;
  std::vector<uint32_t> stored_rows_;
};

void Ties::begin(const Table& events) {
  events_ = &events;
  for (size_t column = kFirstField + witnesses_.size(); column + 1 < events.columns.size(); ++column)
    witnesses_.push_back({column});
  for (Witness& witness : witnesses_) {
    witness.numbers_events &= numbers_events(events.columns[witness.column], numbers_of(events));
    witness.unexplained.assign(events.rows, false);
  }
}

void Ties::compare(const Table& stored, const SameEvents& same) {
  for (Witness& witness : witnesses_) {
    const Column& given = events_->columns[witness.column];
    const Column* old = stored.find(given.field.name);
    if (old == nullptr) witness.changed = witness.has_new_value = true;
    if (witness.has_new_value) continue;
    for (const auto [row, now, before] :
         std::views::zip(same.rows, comparable(given, same.rows, old->field.type),
                         comparable(*old, same.stored_rows, given.field.type))) {
      if (now != before) witness.unexplained[row] = witness.changed = true;
    }
  }
  if (std::ranges::adjacent_find(times_of(stored)) != times_of(stored).end()) look_for_trades(stored, same);
}

void Ties::look_for_trades(const Table& stored, const SameEvents& same) {
  const auto saved = [&](const Witness& each) {
    return stored.find(events_->columns[each.column].field.name);
  };
  for (Witness& witness : witnesses_)
    if (witness.counts()) witness.order.add(stored, *saved(witness));
  const bool has_suspect = std::ranges::any_of(witnesses_, &Witness::is_suspect);
  const std::span<const Nanos> times = times_of(stored);
  for (Witness& witness : witnesses_) {
    const Column &given = events_->columns[witness.column], *old = saved(witness);
    if (old == nullptr || (!has_suspect && (!witness.changed || witness.trades.is_noisy()))) continue;
    if (has_suspect && !witness.counts()) witness.order.add(stored, *old);
    const auto pair = witness.trades.compare(times, values_of(*old),
                                             by_stored_row(values_of(given), times, same), has_suspect);
    if (!pair) continue;
    const auto [one, other] = *pair;
    Trade& trade = trades_.emplace_back(
        Tie{numbers_of(stored)[one], numbers_of(stored)[other], times[one], given.field.name},
        witness.column - kFirstField);
    for (const auto& [index, each] : std::views::enumerate(witnesses_)) {
      const Column* column = saved(each);
      if (column == nullptr) continue;
      const std::vector values = comparable(*column, std::array{one, other}, column->field.type);
      if (values[0] != values[1]) trade.differ_in.push_back(index);
    }
  }
}

void Ties::end(std::vector<Claim> claims) {
  if (!std::ranges::is_sorted(claims, {}, &Claim::time)) std::ranges::sort(claims, {}, &Claim::time);
  for (const SegmentInfo& segment : version_) {
    const std::span within(std::ranges::lower_bound(claims, segment.first_time, {}, &Claim::time),
                           std::ranges::upper_bound(claims, segment.last_time, {}, &Claim::time));
    if (within.empty()) continue;
    const uint32_t end = rows_before(reader_, segment, within.back().time + 1);
    const uint32_t step = rows_to_read(reader_, segment);
    for (uint32_t first = rows_before(reader_, segment, within.front().time); first < end; first += step) {
      const Table stored = read_rows_in_bulk(reader_, segment, first, std::min(step, end - first));
      if (const Contest contest(*events_, within, stored); !contest.empty()) judge(contest);
    }
  }
  for (Witness& witness : witnesses_) {
    const std::vector<bool> unexplained = std::move(witness.unexplained);
    witness.has_new_value =
        witness.has_new_value || (witness.changed && std::ranges::contains(unexplained, true));
  }
}

void Ties::judge(const Contest& contest) {
  if (!first_) contest.find_alike({}, [&](uint32_t, const Tie& tie) { first_ = first_.value_or(tie); });
  std::vector<size_t> asked;
  for (Witness& witness : witnesses_) {
    witness.was_asked |= witness.counts();
    if (witness.counts()) asked.push_back(witness.column);
    if (!witness.changed && witness.settles_all)
      contest.find_alike({witness.column}, [&](uint32_t, const Tie&) { witness.settles_all = false; });
    if (!witness.changed || witness.has_new_value) continue;
    contest.find_alike({witness.column}, [&](uint32_t row, const Tie& tie) {
      if (witness.unexplained[row] && !witness.move)
        witness.move.emplace(tie).moved = events_->columns[witness.column].field.name;
      witness.unexplained[row] = false;
    });
  }
  if (!alike_) contest.find_alike(asked, [&](uint32_t, const Tie& tie) { alike_ = alike_.value_or(tie); });
}

std::optional<Tie> Ties::hidden_by_row_order() const {
  if (!first_) return std::nullopt;
  for (const Trade& trade : trades_)
    if (!witnesses_[trade.witness].trades.is_noisy()) return trade.tie;
  if (std::ranges::none_of(witnesses_, &Witness::is_suspect)) return std::nullopt;
  const auto would_have_shown = [&](size_t index) {
    const Witness& each = witnesses_[index];
    return !each.numbers_events && !each.order.may_be_followed() && each.trades.keeps_all_order();
  };
  for (const Trade& trade : trades_)
    if (std::ranges::none_of(trade.differ_in, would_have_shown)) return trade.tie;
  const auto is_blind = [](const Witness& each) {
    return each.counts() && each.follows_order() && each.trades.keeps_ties();
  };
  const auto vouches = [](const Witness& each) { return !each.follows_order() && each.trades.keeps_ties(); };
  return std::ranges::any_of(witnesses_, is_blind) && std::ranges::none_of(witnesses_, vouches)
             ? first_
             : std::nullopt;
}

std::optional<Tie> Ties::unsettled() const {
  for (const Witness& witness : witnesses_) {
    if (witness.move && !witness.has_new_value) return witness.move;
  }
  if (std::optional<Tie> hidden = hidden_by_row_order()) return hidden;
  if (std::ranges::any_of(witnesses_, [](const Witness& each) { return each.counts() && each.settles_all; }))
    return std::nullopt;
  // What the columns settled together is void if one of them changed later in the run.
  const bool is_void =
      std::ranges::any_of(witnesses_, [](const Witness& each) { return each.was_asked && each.changed; });
  return is_void && !alike_ ? first_ : alike_;
}

}  // namespace corrow::dataset
