#include "load/slips.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "index/segment_rows.h"
#include "load/trades.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "snapshots/run_table.h"

namespace corrow::dataset {
namespace {

constexpr size_t kStretchRows = 128;
constexpr uint64_t kRowsAtOnce = 1 << 16;
constexpr uint64_t kLeastMargin = 16;
constexpr uint64_t kMargin = StretchJudge::kNearRivals;

// Keeps the columns that both have. What stands in for a lost segment has no selection fields.
void append_shared(Table& to, Table rows) {
  if (to.rows > 0) {
    std::erase_if(to.columns, [&](const Column& own) { return rows.find(own.field.name) == nullptr; });
    std::erase_if(rows.columns, [&](const Column& own) { return to.find(own.field.name) == nullptr; });
  }
  append_to(to, std::move(rows));
}

Table read_version(ObjectReader& reader, std::span<const SegmentInfo> version, uint64_t first, uint64_t end) {
  Table rows;
  for (uint64_t start = 0; const SegmentInfo& segment : version) {
    const uint64_t from = std::max(first, start);
    const uint64_t to = std::min(end, start + segment.rows);
    if (from < to) append_shared(rows, read_rows_in_bulk(reader, segment, from - start, to - from));
    start += segment.rows;
  }
  return rows;
}

// Where the correction changes by far more than usual, and by enough for a slip.
struct Jumps {
  std::vector<size_t> before;  // Indices of matches.
  std::vector<size_t> lone;    // Those after which it is as before.
  double largest_usual = 0;    // Hardly any change is larger.
  double tolerance = 0;        // Corrections that differ by no more are alike.
};

Jumps jumps_in(const StretchJudge& judge, Stretch matches) {
  const Table& stored = judge.stored();
  // In uneven times a slip breaks many gaps, and TimeWitness sees that. But not in so few events at an end.
  constexpr size_t kEndRows = 16;
  if (matches.size() < 2) return {};
  const auto change = [&](size_t from, size_t to) {
    return std::abs(judge.correction_between(matches[from], matches[to]));
  };
  const auto step = [&](size_t to) { return change(to - 1, to); };
  // From one number to the next, before that stored row.
  const auto spacing = [&](size_t at) -> double {
    if (at == 0 || at == stored.rows) return INFINITY;
    const auto [low, high] = std::minmax(numbers_of(stored)[at - 1], numbers_of(stored)[at]);
    const long double gap = static_cast<long double>(times_of(stored)[at]) - times_of(stored)[at - 1];
    return static_cast<double>(gap * judge.number_step() / (high - low));
  };
  const double noise = matches.size() == 2 ? 0 : 8 * quantile(0.5, matches.size(), step);
  const double usual = quantile(0.25, stored.rows, spacing);
  const double least = std::max(noise, usual / 2);
  Jumps jumps{.largest_usual = quantile(0.99, matches.size(), step),
              .tolerance = std::max(noise, usual / 256)};
  for (size_t index = 1; index < matches.size(); ++index) {
    const size_t at = matches[index].at;
    const bool at_end = index < kEndRows || index + kEndRows > matches.size();
    if (change(index - 1, index) <=
        (at_end ? std::max(noise, std::min({usual / 16, spacing(at) / 2, spacing(at + 1) / 2})) : least))
      continue;
    // One event may be corrected alone.
    if (index + 1 < matches.size() &&
        change(index - 1, index + 1) <= std::min(least, change(index - 1, index) / 2))
      jumps.lone.push_back(index++);
    else
      jumps.before.push_back(index);
  }
  return jumps;
}

// The stretches in which the column has other values, just after it had long kept them.
std::vector<Stretch> changes_of(const SharedColumn& column, Stretch piece) {
  constexpr size_t kLeastKept = 16;
  std::vector<Stretch> changes;
  size_t kept = 0;
  for (const auto alike :
       piece | std::views::chunk_by([&](Match a, Match b) { return column.keeps(a) == column.keeps(b); })) {
    if (column.keeps(alike.front()))
      kept = alike.size();
    else if (kept >= kLeastKept && alike.size() >= StretchJudge::kLeastValues)
      changes.push_back(Stretch(alike).first(std::min(alike.size(), kStretchRows)));
  }
  return changes;
}

}  // namespace

void Slips::add(const Table& events, std::span<const Nanos> taken, std::span<const SegmentInfo> version,
                bool is_current) {
  gains_ |= is_current && std::ranges::contains(taken, kNoWatermark);
  auto times = taken | std::views::filter([](Nanos time) { return time != kNoWatermark; });
  if (times.empty()) return;
  const auto [earliest, latest] = std::ranges::minmax(times);
  uint64_t first = 0;
  uint64_t end = 0;
  uint64_t total = 0;
  for (const SegmentInfo& segment : version) {
    first += rows_before(reader_, segment, earliest);
    end += rows_before(reader_, segment, latest + 1);
    total += segment.rows;
  }
  // For rivals and witnesses. A few events need many, but it must add little to what is read for the others.
  const uint64_t lacking = 2 * (kStretchRows - std::min(kStretchRows, end - first));
  const uint64_t margin = std::min(std::max({events.rows / 8, lacking, kLeastMargin}), kMargin);

  // Wide rows are read in smaller parts, which are all of about one size.
  const SegmentInfo largest = std::ranges::max(version, {}, &SegmentInfo::rows);
  const uint64_t most = rows_to_read(reader_, largest);
  const uint64_t parts = (end - first - 1) / std::clamp(most, 4 * kMargin, kRowsAtOnce) + 1;
  const RowsByNumber uploaded(events);
  for (uint64_t part = 0; part < parts; ++part) {
    const uint64_t from = first + (end - first) * part / parts;
    const uint64_t to = first + (end - first) * (part + 1) / parts;
    const uint64_t start = from - std::min(from, margin);
    const Table stored = read_version(reader_, version, start, to + margin);
    std::vector<Match> matches;
    for (uint32_t at = 0; at < stored.rows; ++at) {
      if (const auto row =
              uploaded.find(numbers_of(stored)[at], matches.empty() ? 0 : matches.back().row + 1))
        matches.push_back({*row, at});
    }
    if (matches.empty()) continue;
    has_first_ |= is_current && start + matches.front().at == 0;
    has_last_ |= is_current && start + matches.back().at + 1 == total;
    judge(StretchJudge(events, stored), matches, from - start, to - start);
  }
}

void Slips::judge(const StretchJudge& judge, Stretch matches, uint32_t from, uint32_t to) {
  constexpr double kCloseInMeanGap = 16;
  auto [ends, lone, largest_usual, tolerance] = jumps_in(judge, matches);
  const std::span<const Nanos> times = times_of(judge.stored());
  const auto mean_gap =
      static_cast<double>((static_cast<long double>(times.back()) - times.front()) / times.size());
  if (!trade_) {
    Crowds crowds(judge, matches, std::max(mean_gap / kCloseInMeanGap, 2 * largest_usual));
    trade_ = find_trade(crowds);
    lookalikes_.add(crowds, from, to);
  }
  for (const size_t index : lone)
    note_shown(judge.rival_like(matches.subspan(index, 1), matches[index - 1], tolerance));
  ends.push_back(matches.size());
  for (size_t first = 0; const size_t end : ends) {
    if (found_) return;
    const Stretch piece = matches.subspan(first, end - first);
    const auto before = first == 0 ? std::nullopt : std::optional(matches[first - 1]);
    judge_piece(judge, piece, before);
    // A short piece may have too few events to show a slip, so one that would end its jump is enough.
    if (!found_ && piece.size() < std::min(kStretchRows, matches.size() / 2))
      found_ = judge.rival_like(piece, before ? *before : matches[end], tolerance);
    first = end;
  }
}

// Between its ends a slip could only begin unseen if the times were made from the numbers, and then a column
// stops following its stored values.
void Slips::judge_piece(const StretchJudge& judge, Stretch piece, std::optional<Match> before) {
  const size_t rows = std::min(kStretchRows, piece.size());
  note(judge.judge(piece.first(rows), before));
  if (piece.size() > rows) note(judge.judge(piece.last(rows)));
  for (const SharedColumn& column : judge.columns()) {
    if (column.keeps(piece)) continue;
    std::vector<Stretch> changes = changes_of(column, piece);
    for (bool followed = false; const auto stretch : piece | std::views::chunk(kStretchRows)) {
      const double evidence = column.fit(stretch).evidence;
      if (evidence < StretchJudge::kStrays && std::exchange(followed, false)) changes.emplace_back(stretch);
      followed |= evidence >= StretchJudge::kFollows;
    }
    for (const Stretch stretch : changes)
      if (!found_) note_shown(judge.judge(stretch));
  }
}

void Slips::note_shown(std::optional<Slip> slip) {
  if (slip && !slip->column.empty()) note(std::move(slip));
}

void Slips::note(std::optional<Slip> slip) {
  if (!slip) return;
  std::optional<Slip>& kind = slip->column.empty() ? possible_ : found_;
  if (!kind) kind = std::move(slip);
}

std::optional<Slip> Slips::slip() const {
  return found_ || (!gains_ && has_first_ && has_last_) ? found_ : possible_;
}

}  // namespace corrow::dataset
