#include "index/skim_rows.h"

#include <bit>
#include <cmath>
#include <map>
#include <numeric>
#include <optional>
#include <ranges>

#include "base/parallel.h"
#include "index/footer.h"
#include "index/skim_kernels.h"
#include "index/times.h"

namespace corrow {
namespace {

// A bit for each row.
using RowBits = std::vector<uint64_t>;
constexpr size_t kRowsInWord = SkimKernels::kRowsInWord;
constexpr size_t kWordsInPiece = 256;  // Its columns stay in the processor's cache.

// A prompt with so many rows within a rule's span is taken to pair with them all, which bounds the work.
constexpr size_t kCrowdedRows = 48;
// A search's `distance` and `r` are rounded, but by far less.
constexpr double kReachMargin = 1 + 1e-9;

bool is_marked(const RowBits& marks, uint32_t row) {
  return (marks[row / kRowsInWord] >> row % kRowsInWord & 1) != 0;
}

void unmark(RowBits& marks, size_t first, size_t end) {
  for (size_t count = 0; first < end; first += count) {
    count = std::min(end - first, kRowsInWord - first % kRowsInWord);
    marks[first / kRowsInWord] &= ~(~uint64_t{0} >> (kRowsInWord - count) << first % kRowsInWord);
  }
}

void for_marked(const RowBits& marks, auto visit) {
  for (size_t word = 0; word < marks.size(); ++word)
    for (uint64_t left = marks[word]; left != 0; left &= left - 1)
      visit(static_cast<uint32_t>(word * kRowsInWord + std::countr_zero(left)));
}

// A piece's values and a word more, with zeros beyond the segment's end.
template <class Out>
std::vector<Out> piece_of(const Column& column, size_t first_word) {
  std::vector<Out> piece((kWordsInPiece + 1) * kRowsInWord);
  visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T> && std::is_integral_v<T> == std::is_integral_v<Out>)
      std::ranges::transform(
          column.values<T>().subspan(first_word * kRowsInWord) | std::views::take(piece.size()),
          piece.begin(), [](T value) { return static_cast<Out>(+value); });
  });
  return piece;
}

class RuleFollower {
 public:
  RuleFollower(const Table& segment, const SkimRules& rules, ThreadPool* helpers)
      : segment_(segment),
        rules_(rules),
        times_(segment.columns[kTimeColumn].values<Nanos>()),
        words_(parts_for(segment.rows, kRowsInWord)),
        outside_(rules.boxes.size(), RowBits(words_)),
        pairs_(rules.all.size()) {
    const size_t pieces = parts_for(words_, kWordsInPiece);
    for_each_index(helpers, pieces, [&](size_t piece) { mark_boxes(piece * kWordsInPiece); });
    if (rules.shadow.length > 0) mark_shadows();
    for (auto [pairs, rule] : std::views::zip(pairs_, rules.all))
      if (rule.is_of_pairs()) pairs = {RowBits(words_), RowBits(words_), RowBits(words_)};
    for_each_index(helpers, pieces, [&](size_t piece) { mark_pairs(piece * kWordsInPiece); });
    for (auto [pairs, rule] : std::views::zip(pairs_, rules.all))
      if (rule.unshaded == SkimRule::kDelayed) unmark_idle_crowds(rule, pairs.crowded);
  }

  std::vector<uint32_t> rows_of(size_t skim) const {
    const SkimRule& rule = rules_.all[skim];
    const std::vector<SkimRules::Edge>& edges = rules_.edges;
    RowBits marks(words_);
    for (size_t word = 0; word < words_; ++word) marks[word] = word_in(rule.rows, word);
    for (size_t stretch = 0; stretch <= edges.size(); ++stretch)
      if (!rule.covers(stretch % 2 == 1))
        unmark(marks, stretch > 0 ? edges[stretch - 1].row : 0,
               stretch < edges.size() ? edges[stretch].row : segment_.rows);
    if (rule.is_band()) keep_own_band(skim, marks);
    std::vector<uint32_t> rows;
    if (!rule.is_of_pairs()) {
      rows.reserve(
          std::transform_reduce(marks.begin(), marks.end(), 0UZ, std::plus(), std::popcount<uint64_t>));
      for_marked(marks, [&](uint32_t row) { rows.push_back(row); });
    } else {
      add_around(rule, pairs_[skim], marks, rows);
    }
    return rows;
  }

 private:
  struct Pairs {
    RowBits
        spanned;  // The rows from each pair's prompt to its delayed event, if that prompt is in this word.
    RowBits carried;  // The same of the next word.
    RowBits crowded;  // Prompts.
  };

  uint64_t word_in(const RowSet& set, size_t word) const {
    if (word >= words_) return 0;
    uint64_t bits = ~uint64_t{0} >> (word + 1 < words_ ? 0 : words_ * kRowsInWord - segment_.rows);
    for (const uint16_t box : set.without)
      if (box != RowSet::kNoBox) bits &= outside_[box][word];
    return bits;
  }

  uint64_t prompts_in(const SkimRule& rule, size_t word) const {
    uint64_t bits = word_in(rule.prompts, word);
    if (rule.unshaded != SkimRule::kNeither) bits &= outside_[rules_.shadow.box][word];
    return rule.unshaded == SkimRule::kPrompt ? bits & unshaded_[word] : bits;
  }
  uint64_t delayed_in(const SkimRule& rule, size_t word) const {
    return word_in(rule.delayed, word) &
           (rule.unshaded == SkimRule::kDelayed ? unshaded_[word] : ~uint64_t{0});
  }

  // A row goes to the first band whose box holds it.
  void keep_own_band(size_t skim, RowBits& marks) const {
    for (const SkimRule& band : std::span(rules_.all).first(skim + 1)) {
      if (!band.is_band() || band.box() == RowSet::kNoBox) continue;
      const uint64_t flip = &band == &rules_.all[skim] ? ~uint64_t{0} : 0;
      for (auto [word, outside] : std::views::zip(marks, outside_[band.box()])) word &= outside ^ flip;
    }
  }

  void mark_shadows() {
    RowBits casting(words_);
    for (size_t word = 0; word < words_; ++word)
      casting[word] = word_in({}, word) & ~outside_[rules_.shadow.box][word];
    unshaded_.assign(words_ + 1, ~uint64_t{0});
    size_t end = 0;
    for_marked(casting, [&](uint32_t row) {
      size_t first = std::max<size_t>(end, row);
      while (first < times_.size() && times_[first] <= times_[row]) ++first;
      const Nanos last = shifted(times_[row], rules_.shadow.length);
      for (end = first; end < times_.size() && times_[end] <= last;) ++end;
      unmark(unshaded_, first, end);
    });
  }

  // A crowd in a shadow may have no delayed event at all.
  void unmark_idle_crowds(const SkimRule& rule, RowBits& crowded) const {
    size_t next = 0;
    for_marked(crowded, [&](uint32_t row) {
      next = std::max<size_t>(next, row + 1);
      const Nanos last = shifted(times_[row], rule.span);
      auto is_within = [&] { return next < times_.size() && times_[next] <= last; };
      while (is_within() && (delayed_in(rule, next / kRowsInWord) >> next % kRowsInWord & 1) == 0) ++next;
      if (!is_within()) unmark(crowded, row, row + 1);
    });
  }

  // Of a piece's rows, each a little too small.
  Column radii_of(size_t first_word) const {
    const size_t first = first_word * kRowsInWord,
                 count = std::min(kWordsInPiece * kRowsInWord, segment_.rows - first);
    Column radii{{"r", Type::kFloat64}, Bytes(count * sizeof(double), '\0')};
    const std::span values = radii.values<double>();
    for (const Positions positions(segment_); const Column* axis : positions.axes()) {
      const std::vector<double> along = piece_of<double>(*axis, first_word);
      for (size_t at = 0; at < count; ++at) values[at] += along[at] * along[at];
    }
    for (double& value : values) value = std::sqrt(value) * (1 / kReachMargin);
    return radii;
  }

  void mark_boxes(size_t first) {
    std::optional<Column> radii;
    for (auto [box, marks] : std::views::zip(rules_.boxes, outside_))
      for (const ValueLimits& limits : box) {
        const std::span own = std::span(marks).subspan(first, std::min(kWordsInPiece, words_ - first));
        if (limits.column == ValueLimits::kRadius) {
          kernels_.mark_outside(radii ? *radii : radii.emplace(radii_of(first)), 0, limits, own);
          continue;
        }
        const Column& column = segment_.columns[limits.column];
        if (limits.gate == 0) {
          kernels_.mark_outside(column, first * kRowsInWord, limits, own);
          continue;
        }
        // A check that was not tried counts as the box has it.
        Column shown{column.field, column.data.substr(first * kRowsInWord * width(column.field.type),
                                                      own.size() * kRowsInWord * width(column.field.type))};
        visit_type(column.field.type, [&]<class T>(T) {
          if constexpr (std::is_integral_v<T>)
            for (auto [value, tried] :
                 std::views::zip(shown.values<T>(),
                                 segment_.columns[limits.gate].values<T>().subspan(first * kRowsInWord)))
              value = (value & tried) | (limits.ones & ~static_cast<uint64_t>(+tried));
        });
        kernels_.mark_outside(shown, 0, limits, own);
      }
  }

  // For a word of prompts at a time, by the lag from their rows to their partners'.
  void mark_pairs(size_t first) {
    const std::vector<uint64_t> times = piece_of<uint64_t>(segment_.columns[kTimeColumn], first);
    std::array<std::vector<double>, 3> axes;
    if (const Positions positions(segment_); positions.exist())
      for (auto [values, column] : std::views::zip(axes, positions.axes()))
        values = piece_of<double>(*column, first);
    std::map<uint32_t, std::vector<uint64_t>> keys;
    for (const SkimRule& rule : rules_.all)
      if (rule.key != SkimRule::kNoKey && !keys.contains(rule.key))
        keys[rule.key] = piece_of<uint64_t>(segment_.columns[rule.key], first);

    // What rules share is worked out once for a word.
    struct Within {
      Nanos span;
      uint64_t known_lags;
      std::array<uint64_t, kCrowdedRows + 1> by_lag;
    };
    std::vector<Within> by_span;
    for (const SkimRule& rule : rules_.all)
      if (!std::ranges::contains(by_span, rule.span, &Within::span)) by_span.emplace_back(rule.span);
    auto is_new = [](uint64_t& known, size_t lag) {
      return (std::exchange(known, known | uint64_t{1} << lag) >> lag & 1) == 0;
    };
    std::array<std::array<double, kRowsInWord>, kCrowdedRows> squares;
    for (size_t word = first, at = 0; word < std::min(first + kWordsInPiece, words_);
         ++word, at += kRowsInWord) {
      uint64_t squared_lags = 0;
      for (Within& each : by_span) each.known_lags = 0;
      auto close = [&](const SkimRule& rule, size_t lag, uint64_t pairs) {
        if (pairs != 0 && rule.key != SkimRule::kNoKey)
          pairs &= kernels_.rise_at_most(&keys[rule.key][at], lag, 0);
        if (pairs == 0 || rule.reach == INFINITY) return pairs;
        if (is_new(squared_lags, lag))
          kernels_.square_distances(std::array<const double*, 3>{&axes[0][at], &axes[1][at], &axes[2][at]},
                                    lag, squares[lag].data());
        return pairs & kernels_.at_most(squares[lag].data(), rule.reach * rule.reach * kReachMargin,
                                        rule.nan_is_close != 0);
      };
      for (auto [rule, pairs] : std::views::zip(rules_.all, pairs_)) {
        uint64_t open = rule.is_of_pairs() ? prompts_in(rule, word) : 0;
        if (open == 0) continue;
        auto within = [&, &own = *std::ranges::find(by_span, rule.span, &Within::span)](size_t lag) {
          if (is_new(own.known_lags, lag)) own.by_lag[lag] = kernels_.rise_at_most(&times[at], lag, own.span);
          return own.by_lag[lag];
        };
        pairs.crowded[word] = open & within(kCrowdedRows);
        open &= ~pairs.crowded[word];
        const uint64_t delayed = delayed_in(rule, word), next = delayed_in(rule, word + 1);
        for (size_t lag = 1; lag < kCrowdedRows && (open &= within(lag)) != 0; ++lag) {
          const uint64_t found = close(rule, lag, open & (delayed >> lag | next << (kRowsInWord - lag)));
          for (size_t step = 0; found != 0 && step <= lag; step += rule.around == SkimRule::kNone ? lag : 1)
            pairs.spanned[word] |= found << step,
                pairs.carried[word] |= found >> 1 >> (kRowsInWord - 1 - step);
        }
      }
    }
  }

  // The marked rows around every pair, and those that a pair reaches which has a member in another segment.
  // That one lies no later than the first row, or no earlier than the last.
  void add_around(const SkimRule& rule, const Pairs& pairs, const RowBits& marks,
                  std::vector<uint32_t>& rows) const {
    const Nanos around = std::max<Nanos>(rule.around, 0);
    uint32_t end = 0;
    // No `from` is earlier than the last.
    auto add = [&](uint32_t row, Nanos from, Nanos to) {
      from = shifted(from, -around), to = shifted(to, around);
      for (row = std::max(row, end); row > end && times_[row - 1] >= from;) --row;
      for (end = row; end < times_.size() && times_[end] <= to; ++end)
        if (is_marked(marks, end)) rows.push_back(end);
    };
    const Nanos near_end = shifted(times_.back(), -rule.span);
    RowBits anchors(words_);
    for (size_t word = 0; word < words_; ++word)
      anchors[word] = pairs.spanned[word] | pairs.crowded[word] | (word > 0 ? pairs.carried[word - 1] : 0);
    add(0, times_[0], shifted(times_[0], rule.span));
    for_marked(anchors, [&](uint32_t row) {
      if (times_[row] <= near_end)
        add(row, times_[row], shifted(times_[row], is_marked(pairs.crowded, row) ? rule.span : 0));
    });
    add(times_.size() - 1, near_end, times_.back());
  }

  const SkimKernels& kernels_ = SkimKernels::best();
  const Table& segment_;
  const SkimRules& rules_;
  std::span<const Nanos> times_;
  size_t words_;
  std::vector<RowBits> outside_;  // By box.
  RowBits unshaded_;              // And a word more.
  std::vector<Pairs> pairs_;      // By rule.
};

}  // namespace

Positions::Positions(const Table& segment) {
  const std::array axes{segment.find("x"), segment.find("y"), segment.find("z")};
  if (std::ranges::all_of(axes, [](const Column* axis) { return axis && is_float(axis->field.type); }))
    axes_ = axes;
}

std::vector<ValueLimits> bounds_of(const Table& segment, ThreadPool* helpers) {
  std::vector<ValueLimits> bounds(segment.columns.size());
  for_each_index(helpers, bounds.size(), [&](size_t column) {
    bounds[column].column = column;
    SkimKernels::best().bound(segment.columns[column], bounds[column]);
  });
  return bounds;
}

std::vector<std::vector<uint32_t>> rows_by_rules(const Table& segment, const SkimRules& rules,
                                                 ThreadPool* helpers) {
  const RuleFollower follower(segment, rules, helpers);
  std::vector<std::vector<uint32_t>> rows(rules.all.size());
  for_each_index(helpers, rows.size(), [&](size_t skim) { rows[skim] = follower.rows_of(skim); });
  return rows;
}

}  // namespace corrow
