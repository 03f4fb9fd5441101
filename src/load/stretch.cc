#include "load/stretch.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <numeric>
#include <ranges>
#include <set>

#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

constexpr size_t kFirstField = 3;
// The evidence that shows a slip. Some of the many rivals reach less by chance.
constexpr double kShows = 40;
// A correction is not taken for a slip if that would need one so many times larger.
constexpr double kFarLarger = 16;
// So many events of a stretch suggest far rivals, since the stored rows may lack some.
constexpr size_t kGuides = 4;

std::string_view value_at(const Column& column, size_t row) {
  const size_t size = width(column.field.type);
  return {column.data.data() + row * size, size};
}

double number_at(const Column& column, size_t row) {
  constexpr double kLargest = 1e300;  // Differences stay finite too.
  return visit_type(column.field.type, [&]<class T>(T) -> double {
    if constexpr (std::is_arithmetic_v<T>)
      return std::clamp(static_cast<double>(column.values<T>()[row]), -kLargest, kLargest);
    else
      return NAN;
  });
}

template <class To>
Column converted(const Column& column, Type type) {
  Column result{{column.field.name, type}, {}, {}};
  visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T>) {
      result.data.resize(column.values<T>().size() * sizeof(To));
      std::ranges::transform(column.values<T>(), result.values<To>().begin(),
                             [](T value) { return static_cast<To>(value); });
    }
  });
  return result;
}

// 0, 1 or 2 for each value that is below, at or above the one before.
std::vector<uint8_t> steps_of(const Column& column, Stretch stretch, uint32_t Match::* side) {
  std::vector<uint8_t> steps(stretch.size() - 1, 1);
  visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T>) {
      const std::span<const T> values = column.values<T>();
      for (size_t step = 0; step < steps.size(); ++step) {
        const T from = values[stretch[step].*side];
        const T to = values[stretch[step + 1].*side];
        steps[step] = 1 + static_cast<int>(from < to) - static_cast<int>(to < from);
      }
    }
  });
  return steps;
}

double surprise(double share, double expected) { return share > 0 ? share * std::log(share / expected) : 0; }

}  // namespace

RowsByNumber::RowsByNumber(const Table& events)
    : numbers_(numbers_of(events)),
      order_(std::from_range, std::views::iota(uint32_t{0}, static_cast<uint32_t>(events.rows))) {
  if (!std::ranges::is_sorted(numbers_))
    std::ranges::sort(order_, {}, [this](uint32_t row) { return numbers_[row]; });
}

std::optional<uint32_t> RowsByNumber::find(uint64_t number, size_t guess) const {
  if (guess < numbers_.size() && numbers_[guess] == number) return guess;
  const auto found =
      std::ranges::lower_bound(order_, number, {}, [this](uint32_t row) { return numbers_[row]; });
  if (found == order_.end() || numbers_[*found] != number) return std::nullopt;
  return *found;
}

SharedColumn::SharedColumn(const Column& given, const Column& stored) : given_(&given), stored_(&stored) {
  if (given.field.type == stored.field.type) return;
  const auto either_is = [&](Type type) { return given.field.type == type || stored.field.type == type; };
  for (const Column** side : {&given_, &stored_}) {
    converted_.push_back(std::make_shared<const Column>(
        either_is(Type::kFloat32)   ? converted<float>(**side, Type::kFloat32)
        : either_is(Type::kFloat64) ? converted<double>(**side, Type::kFloat64)
                                    : converted<int64_t>(**side, Type::kInt64)));
    *side = converted_.back().get();
  }
}

double SharedColumn::given_number(uint32_t row) const { return number_at(*given_, row); }
double SharedColumn::stored_number(uint32_t at) const { return number_at(*stored_, at); }

std::string_view SharedColumn::given(uint32_t row) const { return value_at(*given_, row); }
std::string_view SharedColumn::stored(uint32_t at) const { return value_at(*stored_, at); }

bool SharedColumn::keeps(Match match) const { return given(match.row) == stored(match.at); }

bool SharedColumn::keeps(Stretch stretch) const {
  return std::ranges::all_of(stretch, [this](Match match) { return keeps(match); });
}

SharedColumn::Fit SharedColumn::fit(Stretch stretch) const {
  if (stretch.size() < 2) return {};
  const std::vector<uint8_t> given_steps = steps_of(*given_, stretch, &Match::row);
  const std::vector<uint8_t> stored_steps = steps_of(*stored_, stretch, &Match::at);
  std::array<size_t, 3> given_kinds{};
  std::array<size_t, 3> stored_kinds{};
  size_t hits = 0;
  for (const auto [ours, theirs] : std::views::zip(given_steps, stored_steps)) {
    ++given_kinds[ours];
    ++stored_kinds[theirs];
    hits += ours == theirs;
  }
  const auto steps = static_cast<double>(given_steps.size());
  const double share = static_cast<double>(hits) / steps;
  const double chance =
      std::inner_product(given_kinds.begin(), given_kinds.end(), stored_kinds.begin(), 0.0) / (steps * steps);
  if (share <= chance) return {1 - share, 0};
  return {1 - share, steps * (surprise(share, chance) + surprise(1 - share, 1 - chance))};
}

bool SharedColumn::varies(Stretch stretch) const {
  std::set<std::string_view> values;
  for (const Match match : stretch) values.insert(given(match.row));
  return values.size() >= std::max(StretchJudge::kLeastValues, stretch.size() / 2);
}

bool SharedColumn::rises_around(Stretch stretch) const {
  constexpr size_t kAround = 8;
  const auto [least, most] = std::ranges::minmax(stretch | std::views::transform(&Match::row));
  return visit_type(given_->field.type, [&]<class T>(T) {
    auto values = given_->values<T>() | std::views::take(most + kAround + 1) |
                  std::views::drop(least - std::min<size_t>(least, kAround));
    return std::ranges::adjacent_find(values, std::greater_equal<T>()) == values.end();
  });
}

std::optional<uint32_t> SharedColumn::find(uint32_t row) const {
  const std::string_view value = given(row);
  const std::string_view all = stored_->data;
  for (size_t at = all.find(value); at != all.npos; at = all.find(value, at + 1))
    if (at % value.size() == 0) return at / value.size();
  return std::nullopt;
}

// One stretch, against one rival after another.
class StretchJudge::Trial {
 public:
  Trial(const StretchJudge& judge, Stretch stretch)
      : judge_(judge), stretch_(stretch), misfit_(misfit(stretch)) {
    for (const SharedColumn& column : judge.columns_) {
      const bool kept = column.keeps(stretch);
      own_.push_back({column, column.fit(stretch), kept, kept && !column.rises_around(stretch)});
    }
    for (const Match match : stretch) largest_correction_ = std::max(largest_correction_, correction(match));
  }

  // The rival whose numbers are higher by `offset`, which wraps around, unless it is ruled out.
  // One that is `expected` needs fewer events, being no pick among many.
  std::optional<Slip> rival(uint64_t offset, bool expected) {
    // The times can rule out no fewer than two.
    const size_t least_events = expected ? 1 : std::min<size_t>(stretch_.size(), 2);
    if (offset == 0 || !match_rival(offset) || rival_.size() < least_events ||
        std::ranges::any_of(own_, [this](const Own& own) { return rules_out(own); }))
      return std::nullopt;
    const auto shown = std::ranges::find_if(own_, [&](const Own& own) { return shows(own, expected); });
    return Slip{shown == own_.end() ? "" : shown->column.name(), numbers_of(judge_.events_)[rival_[0].row],
                numbers_of(judge_.stored_)[rival_[0].at]};
  }

  // Of the rival in which the uploaded event of `match` is the stored row `at`.
  uint64_t offset_to(Match match, size_t at) const {
    return numbers_of(judge_.stored_)[at] - numbers_of(judge_.stored_)[match.at];
  }

  void hear(uint64_t offset) {
    if (verdict_ && !verdict_->column.empty()) return;
    const std::optional<Slip> slip = rival(offset, false);
    if (slip &&
        (!slip->column.empty() || (!verdict_ && kFarLarger * largest_correction_ > correction(rival_[0]))))
      verdict_ = slip;
  }

  // Those in which the event would keep the value of a column that has changed.
  void hear_kept(Match match) {
    for (const Own& own : own_) {
      if (const auto at = own.kept ? std::nullopt : own.column.find(match.row)) hear(offset_to(match, *at));
    }
  }

  const std::optional<Slip>& verdict() const { return verdict_; }

 private:
  // A column at the stretch's own place.
  struct Own {
    const SharedColumn& column;
    SharedColumn::Fit fit;
    bool kept;
    bool vouches;  // It is kept, and is no count of the rows.
  };

  double correction(Match match) const { return static_cast<double>(std::abs(judge_.correction(match))); }

  // How much the gaps between the times differ from the stored ones.
  double misfit(Stretch stretch) const {
    double sum = 0;
    for (const auto [from, to] : stretch | std::views::pairwise)
      sum += std::abs(judge_.correction_between(from, to));
    return sum;
  }

  // False if the times rule it out.
  bool match_rival(uint64_t offset) {
    const auto far_worse = [](double rival, double own, size_t rows) {
      return rival > 2 * own + static_cast<double>(rows);
    };
    rival_.clear();
    shared_.clear();
    double sum = 0;
    for (const Match match : stretch_) {
      const uint64_t number = numbers_of(judge_.stored_)[match.at] + offset;
      const auto at =
          judge_.stored_rows_.find(number, rival_.empty() ? match.at + offset : rival_.back().at + 1);
      if (!at) continue;
      if (!rival_.empty()) sum += std::abs(judge_.correction_between(rival_.back(), {match.row, *at}));
      if (far_worse(sum, misfit_, stretch_.size())) return false;
      rival_.push_back({match.row, *at});
      shared_.push_back(match);
    }
    return !far_worse(sum, misfit(shared_), rival_.size());
  }

  // A column that repeats itself follows some rivals too.
  bool rules_out(const Own& own) const {
    if (own.vouches && !own.column.keeps(rival_)) return true;
    if (own.fit.evidence < kFollows) return false;
    const SharedColumn::Fit fit = own.column.fit(rival_);
    return fit.evidence < kFollows || fit.misses > 2 * own.fit.misses + 0.1;
  }

  bool shows(const Own& own, bool expected) const {
    if (own.kept) return false;
    if (own.column.keeps(rival_) && (expected || own.column.varies(rival_)) && !own.column.keeps(shared_))
      return true;
    const SharedColumn::Fit fit = own.column.fit(rival_);
    return fit.evidence >= kShows && own.column.fit(shared_).misses > 2 * fit.misses + 0.2;
  }

  const StretchJudge& judge_;
  Stretch stretch_;
  double misfit_;
  double largest_correction_ = 0;
  std::vector<Own> own_;
  std::vector<Match> rival_;
  std::vector<Match> shared_;  // The same events at their own place.
  std::optional<Slip> verdict_;
};

StretchJudge::StretchJudge(const Table& events, const Table& stored)
    : events_(events), stored_(stored), stored_rows_(stored) {
  for (const auto [a, b] : numbers_of(stored) | std::views::take(kNearRivals) | std::views::pairwise)
    number_step_ = std::gcd(number_step_, std::max(a, b) - std::min(a, b));
  for (const Column& given : events.columns | std::views::drop(kFirstField)) {
    if (const Column* old = stored.find(given.field.name); old != nullptr && given.field.name != kAddress)
      columns_.emplace_back(given, *old);
  }
}

long double StretchJudge::correction(Match match) const {
  return static_cast<long double>(times_of(events_)[match.row]) - times_of(stored_)[match.at];
}

double StretchJudge::correction_between(Match from, Match to) const {
  return static_cast<double>(correction(to) - correction(from));
}

uint32_t StretchJudge::nearest(uint32_t row, long double correction) const {
  const std::span<const Nanos> times = times_of(stored_);
  const long double wanted = times_of(events_)[row] - correction;
  const size_t later = std::ranges::lower_bound(times, wanted, std::less<long double>()) - times.begin();
  return later == times.size() || (later > 0 && wanted - times[later - 1] < times[later] - wanted) ? later - 1
                                                                                                   : later;
}

std::optional<Slip> StretchJudge::judge(Stretch stretch, std::optional<Match> before) const {
  Trial trial(*this, stretch);
  for (int64_t steps = 1; steps <= kNearRivals; ++steps) {
    trial.hear(steps * number_step_);
    trial.hear(-steps * number_step_);
  }
  for (const Match match : stretch | std::views::take(kGuides)) {
    trial.hear_kept(match);
    trial.hear(trial.offset_to(match, nearest(match.row, 0)));
    if (before) trial.hear(trial.offset_to(match, nearest(match.row, correction(*before))));
  }
  return trial.verdict();
}

std::optional<Slip> StretchJudge::rival_like(Stretch stretch, Match beside, double tolerance) const {
  for (const Match match : stretch) {
    const uint32_t at = nearest(match.row, correction(beside));
    if (std::abs(correction_between(beside, {match.row, at})) > tolerance) continue;
    Trial trial(*this, stretch);
    return trial.rival(trial.offset_to(match, at), true);
  }
  return std::nullopt;
}

}  // namespace corrow::dataset
