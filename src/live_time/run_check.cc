#include "live_time/run_check.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "search/spec/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Op;
using expr::Subject;

constexpr double kSampleEvents = 1024;  // Of each run.
constexpr double kMissing = 50;
constexpr int64_t kByChance = 3;  // So many passes in a sample say nothing of the share.
constexpr size_t kFirstChunk = 1024;
constexpr int64_t kEnoughPasses = 16;  // To tell a share that the sample is too small for.
constexpr size_t kStretches = 16;

// Passes what the member's cut does, and what fails it only by a limit on energy or position.
Expression near_misses(const SearchSpec& search, Subject member) {
  const Expression cut = without_named(search.pair_cut(), search.efficiency);
  Expression own = own_cut(cut, member);
  if (!expr::implied(cut, Input::distance()).nan &&
      std::ranges::contains(cut.inputs(), Input::column("x", member)))
    own =
        Expression::all_of({own, Expression::of(Op::kIsNan, {expression_of(Input::column("x"))}).negated()});
  std::vector parts{own.relaxed([](const Expression& test) {
    return !std::ranges::all_of(
        test.inputs(), [](const Input& input) { return is_measured(input) || is_run_or_time(input); });
  })};
  for (const Input& input : own.inputs())
    if (is_measured(input)) parts.push_back(Expression::of(Op::kIsNan, {expression_of(input)}).negated());
  return Expression::any_of({own, Expression::all_of(parts)});
}

}  // namespace

std::string runs_in_words(std::span<const uint32_t> runs) {
  constexpr size_t kMostNamed = 20;
  return std::format("{} {:n}{}", runs.size() > 1 ? "the runs" : "run", runs | std::views::take(kMostNamed),
                     runs.size() > kMostNamed ? std::format(" and {} more", runs.size() - kMostNamed) : "");
}

RunCheck::RunCheck(const Plan& plan, const LiveCells& cells, uint64_t first_key)
    : plan_(plan), first_key_(first_key) {
  for (Subject member : {Subject::kPrompt, Subject::kDelayed})
    if (const Expression cut = near_misses(plan.search(), member); !cut.inputs().empty())
      cuts_.emplace(member, plan.compile(cut));
  if (cuts_.empty()) return;
  double wanted = 0;  // Nanoseconds.
  for (const LiveCells::Cell& cell : cells.all()) {
    const Timeline::Run& run = plan.timeline->runs[cell.run_index];
    if (!samples_.contains(cell.run_index)) {
      wanted = kSampleEvents * static_cast<double>(total_time(run.recorded)) /
               static_cast<double>(std::max<uint64_t>(run.rows, 1));
      samples_[cell.run_index] = {.start = cell.times.front().start, .length = wanted};
    }
    Nanos& sample_end = samples_[cell.run_index].end;
    for (auto each = cell.times.begin(); each != cell.times.end() && wanted > 0; ++each) {
      const auto length = static_cast<double>(each->end - each->start);
      sample_end = wanted < length ? each->start + static_cast<Nanos>(wanted) : each->end;
      wanted -= length;
    }
  }
}

void RunCheck::count(RowRange rows, Subject member, const TimeSet& times, Reader& reader, Page& page) const {
  const size_t run = plan_.timeline->segments[plan_.timeline->segment_of(rows.first)].run;
  if (!cuts_.contains(member) || !samples_.contains(run)) return;
  const expr::Program& cut = cuts_.at(member);
  const Sample& sample = samples_.at(run);
  const Nanos sample_end = sample.end;
  std::array<int64_t, kSums> sums{};
  for (Scan scan(reader, plan_.sample_role, times, rows);
       !scan.done() && (sums[kPassed] < kEnoughPasses || scan.time() < sample_end);) {
    const Reader::Scope scope(reader);
    const Tuples events(Subject::kEvent, scan.next(sums[kTried] == 0 ? kFirstChunk : kWindowChunk));
    if (events.size() == 0) continue;
    std::vector<uint8_t> passed(events.size());
    cut.test(events.bind(cut), passed);
    for (const auto [time, passes] : std::views::zip(events[Subject::kEvent].times(), passed)) {
      if (time >= sample_end && sums[kPassed] >= kEnoughPasses) break;
      if (!holds(times, time)) continue;
      sums[kSampled] += time < sample_end;
      sums[kPassedInSample] += time < sample_end && passes;
      sums[kTried] += 1;
      sums[kPassed] += passes;
      if (!passes || sums[kPassed] > kEnoughPasses) continue;
      const auto samples = static_cast<uint64_t>(static_cast<double>(time - sample.start) / sample.length);
      page.count(stretch_key(run, member, std::min<size_t>(std::bit_width(samples), kStretches - 1)), 1);
    }
  }
  for (Sum sum : {kSampled, kPassedInSample, kTried, kPassed}) page.count(key(run, member, sum), sums[sum]);
}

uint64_t RunCheck::stretch_key(size_t run, Subject member, size_t stretch) const {
  return key(plan_.timeline->runs.size(), Subject::kPrompt, kSampled) +
         ((member == Subject::kDelayed) * plan_.timeline->runs.size() + run) * kStretches + stretch;
}

double RunCheck::share_in(size_t run, Subject member, const Tally& total) const {
  const double in_sample = static_cast<double>(total.at(key(run, member, kPassedInSample)) - kByChance) /
                           static_cast<double>(total.at(key(run, member, kSampled)) + 1);
  const auto rows = static_cast<double>(plan_.timeline->runs[run].rows);
  int64_t passed = 0;
  for (size_t stretch = 0; stretch < kStretches; ++stretch) {
    passed += total.at(stretch_key(run, member, stretch));
    if (passed < kEnoughPasses) continue;
    const double events =
        stretch + 1 == kStretches ? rows : std::ldexp(kSampleEvents, static_cast<int>(stretch));
    return std::max(in_sample, kEnoughPasses / std::min(events, rows));
  }
  return in_sample;
}

void RunCheck::conclude(const Tally& total) const {
  for (Subject member : cuts_ | std::views::keys) {
    std::vector<double> shares;
    for (size_t run : samples_ | std::views::keys)
      if (total.at(key(run, member, kPassed)) > 0) shares.push_back(share_in(run, member, total));
    if (shares.empty()) continue;
    const auto median = shares.begin() + (std::ssize(shares) - 1) / 2;
    std::ranges::nth_element(shares, median);
    std::vector<uint32_t> barren;
    for (size_t run : samples_ | std::views::keys)
      if (total.at(key(run, member, kPassed)) == 0 &&
          *median * static_cast<double>(total.at(key(run, member, kTried))) >= kMissing)
        barren.push_back(plan_.timeline->runs[run].number);
    if (barren.empty()) continue;
    std::vector<Input> inputs = cuts_.at(member).inputs();
    if (std::ranges::any_of(inputs, is_users_column)) std::erase_if(inputs, std::not_fn(is_users_column));
    const std::vector columns(std::from_range, inputs | std::views::transform(&Input::name));
    fail(Fault::kInput,
         "live time: no event of {} could pass the cuts on the {}, though {:.3g}% of a usual run's "
         "can. If a column is NaN or wrong there, that time is not live: leave it out of `runs`. If the "
         "rate there is truly 0, name the columns in the option efficiency={} (--efficiency).",
         runs_in_words(barren), member == Subject::kPrompt ? "prompt" : "delayed event", 100 * *median,
         Json(columns).dump());
  }
}

}  // namespace corrow
