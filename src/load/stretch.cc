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
// The evidence that shows a slip to one of all the rivals, and to the one that would end a jump.
constexpr double kShows = 40;
constexpr double kShowsExpected = 8;
// A correction is not taken for a slip if that would need one so many times larger.
constexpr double kFarLarger = 16;
// So many events of a stretch suggest far rivals, since the stored rows may lack some.
constexpr size_t kGuides = 4;

std::string_view value_at(const Column& column, size_t row) {
  const size_t size = width(column.field.type);
  return {column.data.data() + row * size, size};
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
  const auto found = std::ranges::lower_bound(order_, number, {}, [this](uint32_t row) { return numbers_[row]; });
  if (found == order_.end() || numbers_[*found] != number) return std::nullopt;
  return *found;
}

bool SharedColumn::keeps(Match match) const {
  return given_->field.type == stored_->field.type &&
         value_at(*given_, match.row) == value_at(*stored_, match.at);
}

bool SharedColumn::keeps(Stretch stretch) const {
  return std::ranges::all_of(stretch, [this](Match match) { return keeps(match); });
}

SharedColumn::Fit SharedColumn::fit(Stretch stretch) const {
  if (stretch.size() < 2) return {};
  const std::vector<uint8_t> given = steps_of(*given_, stretch, &Match::row);
  const std::vector<uint8_t> stored = steps_of(*stored_, stretch, &Match::at);
  std::array<size_t, 3> given_kinds{};
  std::array<size_t, 3> stored_kinds{};
  size_t hits = 0;
  for (const auto [ours, theirs] : std::views::zip(given, stored)) {
    ++given_kinds[ours];
    ++stored_kinds[theirs];
    hits += ours == theirs;
  }
  const auto steps = static_cast<double>(given.size());
  const double share = static_cast<double>(hits) / steps;
  const double chance =
      std::inner_product(given_kinds.begin(), given_kinds.end(), stored_kinds.begin(), 0.0) / (steps * steps);
  if (share <= chance) return {1 - share, 0};
  return {1 - share, steps * (surprise(share, chance) + surprise(1 - share, 1 - chance))};
}

bool SharedColumn::varies(Stretch stretch) const {
  std::set<std::string_view> values;
  for (const Match match : stretch) values.insert(value_at(*given_, match.row));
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
  if (given_->field.type != stored_->field.type) return std::nullopt;
  const std::string_view value = value_at(*given_, row);
  const std::string_view all = stored_->data;
  for (size_t at = all.find(value); at != all.npos; at = all.find(value, at + 1))
    if (at % value.size() == 0) return at / value.size();
  return std::nullopt;
}

// One stretch, against one rival after another.
class StretchJudge::Trial {
 public:
  Trial(const StretchJudge& judge, Stretch stretch) : judge_(judge), stretch_(stretch), misfit_(misfit(stretch)) {
    for (const SharedColumn& column : judge.columns_) {
      const bool kept = column.keeps(stretch);
      own_.push_back({column, column.fit(stretch), kept, kept && !column.rises_around(stretch)});
    }
    for (const Match match : stretch) largest_correction_ = std::max(largest_correction_, correction(match));
  }

  // The rival's numbers are higher by `offset`, which wraps around. `enough` evidence shows a slip to it.
  void hear(uint64_t offset, double enough) {
    if (offset == 0 || (verdict_ && !verdict_->column.empty())) return;
    if (!match_rival(offset) || std::ranges::any_of(own_, [this](const Own& own) { return rules_out(own); }))
      return;
    Slip slip{"", numbers_of(judge_.events_)[rival_[0].row], numbers_of(judge_.stored_)[rival_[0].at]};
    const auto shown = std::ranges::find_if(own_, [&](const Own& own) { return shows(own, enough); });
    if (shown != own_.end()) {
      slip.column = shown->column.name();
      verdict_ = slip;
    } else if (!verdict_ && kFarLarger * largest_correction_ > correction(rival_[0])) {
      verdict_ = slip;
    }
  }

  // The rival in which the uploaded event of `match` is the stored row `at`.
  void hear(Match match, size_t at, double enough) {
    const std::span<const uint64_t> numbers = numbers_of(judge_.stored_);
    if (at < numbers.size()) hear(numbers[at] - numbers[match.at], enough);
  }

  // Those in which it would have about that correction of its time.
  void hear_corrected(Match match, long double correction, double enough) {
    const std::span<const Nanos> times = times_of(judge_.stored_);
    const size_t later =
        std::ranges::lower_bound(times, times_of(judge_.events_)[match.row] - correction, std::less<long double>()) -
        times.begin();
    hear(match, later, enough);
    hear(match, later - 1, enough);
  }

  // Those in which it would keep the value of a column that has changed.
  void hear_kept(Match match) {
    for (const Own& own : own_) {
      if (const auto at = own.kept ? std::nullopt : own.column.find(match.row)) hear(match, *at, kShows);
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

  double correction(Match match) const {
    return static_cast<double>(std::abs(static_cast<long double>(times_of(judge_.events_)[match.row]) -
                                        times_of(judge_.stored_)[match.at]));
  }

  // How much the gaps between the times differ from the stored ones.
  double misfit(Stretch stretch) const {
    double sum = 0;
    for (const auto [from, to] : stretch | std::views::pairwise) sum += std::abs(judge_.correction_between(from, to));
    return sum;
  }

  // False if there is no such rival, or the times rule it out.
  bool match_rival(uint64_t offset) {
    const auto far_worse = [](double rival, double own, size_t rows) {
      return rival > 2 * own + static_cast<double>(rows);
    };
    rival_.clear();
    shared_.clear();
    double sum = 0;
    for (const Match match : stretch_) {
      const uint64_t number = numbers_of(judge_.stored_)[match.at] + offset;
      const auto at = judge_.stored_rows_.find(number, rival_.empty() ? match.at + offset : rival_.back().at + 1);
      if (!at) continue;
      if (!rival_.empty()) sum += std::abs(judge_.correction_between(rival_.back(), {match.row, *at}));
      if (far_worse(sum, misfit_, stretch_.size())) return false;
      rival_.push_back({match.row, *at});
      shared_.push_back(match);
    }
    return rival_.size() >= std::min<size_t>(stretch_.size(), 2) && !far_worse(sum, misfit(shared_), rival_.size());
  }

  // A column that repeats itself follows some rivals too.
  bool rules_out(const Own& own) const {
    if (own.vouches && !own.column.keeps(rival_)) return true;
    if (own.fit.evidence < kFollows) return false;
    const SharedColumn::Fit fit = own.column.fit(rival_);
    return fit.evidence < kFollows || fit.misses > 2 * own.fit.misses + 0.1;
  }

  bool shows(const Own& own, double enough) const {
    if (own.kept) return false;
    if (own.column.keeps(rival_) && own.column.varies(rival_) && !own.column.keeps(shared_)) return true;
    const SharedColumn::Fit fit = own.column.fit(rival_);
    return fit.evidence >= enough && own.column.fit(shared_).misses > 2 * fit.misses + 0.2;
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

double StretchJudge::correction_between(Match from, Match to) const {
  const auto gap = [](std::span<const Nanos> times, size_t first, size_t second) {
    return static_cast<long double>(times[second]) - times[first];
  };
  return static_cast<double>(gap(times_of(events_), from.row, to.row) - gap(times_of(stored_), from.at, to.at));
}

std::optional<Slip> StretchJudge::judge(Stretch stretch, std::optional<Match> before) const {
  Trial trial(*this, stretch);
  for (int64_t steps = 1; steps <= kNearRivals; ++steps) {
    trial.hear(steps * number_step_, kShows);
    trial.hear(-steps * number_step_, kShows);
  }
  for (const Match match : stretch | std::views::take(kGuides)) {
    trial.hear_kept(match);
    trial.hear_corrected(match, 0, kShows);
    if (before) {
      trial.hear_corrected(match, static_cast<long double>(times_of(events_)[before->row]) - times_of(stored_)[before->at],
                           kShowsExpected);
    }
  }
  return trial.verdict();
}

}  // namespace corrow::dataset
