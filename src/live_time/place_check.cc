#include "live_time/place_check.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "search/exact/scan.h"
#include "search/spec/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Subject;

constexpr double kStretchEvents = 1 << 17;
constexpr size_t kEventsAtOnce = 1 << 13;
constexpr int64_t kMostUsualCells = 4;
// A cut stands for another place if this many times fewer of the volume's events pass it than of those
// beside.
constexpr double kFewerInside = 10;
// A cell is shut out if none of its events passes where this many should: a chance of 2e-9.
constexpr double kMissing = 20;
constexpr size_t kMostSuspects = 64;
// Of the volume. Less than this may lie beyond the events, and moves a live time by less still.
constexpr double kNegligibleShare = 0.03;
// Events that fill the volume leave room for about one more in each of the ways of Extents.
constexpr double kMissingBeyond = 2.5 * Extents::kWays;
// Events that leave more of it unseen are too few to show that they fill it.
constexpr double kLargestUnseenShare = 0.5;
// A detector may have few events at its heart, so only this share of empty cells shows that it has holes.
constexpr double kLargestEmptyShare = 0.25;

[[noreturn]] void refuse_place(const std::optional<expr::Span>& cut) {
  if (cut)
    cut->refuse(
        "live time: a veto depends on where a pair lies, and this cut stands for a place: in part of the "
        "volume no event passes it. Say where that place is, by a cut on x, y, z, r or rho, or by the option "
        "`volume`.");
  fail(Fault::kInput,
       "live time: a veto depends on where a pair lies, and part of the volume that the cuts allow has no "
       "event, so it seems to reach beyond the detector. Keep within the detector, by a cut on x, y, z, r or "
       "rho, or by the option `volume`.");
}

// Other events are of no concern here.
Expression on_own_columns(const Expression& cut) {
  return cut.relaxed([](const Expression& test) {
    return std::ranges::all_of(test.inputs(),
                               [](const Input& input) { return input.source == expr::Source::kColumn; });
  });
}

// Each ends with a run, once it has about kStretchEvents.
std::vector<Interval> stretches_of(const Plan& plan, const LiveCells& cells) {
  if (!plan.request.probes.stretches.empty()) return plan.request.probes.stretches;
  std::vector<Interval> stretches;
  double events = kStretchEvents;
  for (const auto own : cells.all() | std::views::chunk_by([](const auto& one, const auto& next) {
                          return one.run == next.run;
                        })) {
    if (events >= kStretchEvents) stretches.push_back(own.front().times.front()), events = 0;
    stretches.back().end = own.back().times.back().end;
    const Timeline::Run& run = plan.timeline->runs[own.front().run_index];
    const double rate = static_cast<double>(run.rows) / static_cast<double>(total_time(run.recorded));
    for (const LiveCells::Cell& cell : own) events += rate * static_cast<double>(cell.total);
  }
  return stretches;
}

}  // namespace

PlaceCheck::PlaceCheck(const Plan& plan, const Expression& of_cuts, const ProbeVolume& volume,
                       const LiveCells& cells)
    : volume_(volume),
      volume_is_given_(!plan.request.probes.volume.passes_everything()),
      extents_(volume),
      stretches_(stretches_of(plan, cells)) {
  const Expression inside = Expression::all_of({plan.request.probes.volume, of_cuts});
  for (const auto& [part, written, is_negated, is_named, looks] :
       clauses_of(plan.search().pair_cut(), plan.search().efficiency)) {
    if (is_named || (part.uses(Subject::kPrompt) && part.uses(Subject::kDelayed))) continue;
    const Expression cut = on_own_columns(part)
                               .with_subject(Subject::kPrompt, Subject::kEvent)
                               .with_subject(Subject::kDelayed, Subject::kEvent);
    std::vector<Input> columns = cut.inputs();
    std::erase_if(columns, std::not_fn(is_users_column));
    if (columns.empty()) continue;
    if (suspects_.size() == kMostSuspects)
      written.refuse(
          std::format("live time: this is over the limit of {} cuts on your own columns. Name the "
                      "efficiencies in the option `efficiency`.",
                      kMostSuspects));
    // `not muon` is about a kind of event, wherever the muons lie.
    std::vector<Expression> sampled{inside};
    for (const LookSpec& veto : plan.search().vetoes)
      if (std::ranges::any_of(veto.events.inputs(),
                              [&](const Input& input) { return std::ranges::contains(columns, input); }))
        sampled.push_back(on_own_columns(veto.events).negated());
    suspects_.push_back(
        {.written = written, .sampled = plan.compile(Expression::all_of(sampled)), .cut = plan.compile(cut)});
    if (!volume_is_given_) continue;
    sampled[0] = Expression::all_of({of_cuts, plan.request.probes.volume.negated()});
    suspects_.back().beside = plan.compile(Expression::all_of(sampled));
  }
  suspects_.push_back({std::nullopt, plan.compile(inside), plan.compile({})});
  for (const char* axis : {"x", "y", "z"})
    axes_.push_back(plan.compile(expr::parse_value({"live time", axis}, {})));
}

void PlaceCheck::complete_narrowed(Json& options) const {
  for (const auto& [start, end] : stretches_) options[kStretchesKey].push_back({start, end});
}

std::span<const Interval> PlaceCheck::stretches_from(Interval owned) const {
  return {std::ranges::lower_bound(stretches_, owned.start, {}, &Interval::start),
          std::ranges::lower_bound(stretches_, owned.end, {}, &Interval::start)};
}

void PlaceCheck::count(const Tuples& events, const TimeSet& times, std::span<Seen> all) const {
  Extents::Positions positions;
  for (size_t axis = 0; axis < positions.size(); ++axis) positions[axis] = events.evaluate(axes_[axis]);
  const std::span<const Nanos> time = events[Subject::kEvent].times();
  std::vector<uint8_t> passed(events.size());
  for (auto [suspect, seen] : std::views::zip(suspects_, all)) {
    if (seen.fills) continue;
    suspect.cut.test(events.bind(suspect.cut), passed);
    for (const uint32_t i : events.select(suspect.sampled)) {
      if (!holds(times, time[i])) continue;
      const ProbeVolume::Point point{positions[0][i], positions[1][i], positions[2][i]};
      ++seen.counts[volume_.cell_of(point)][passed[i]];
      if (passed[i]) extents_.add(point, seen.reach);
    }
    for (const uint32_t i : suspect.beside ? events.select(*suspect.beside) : Indices())
      seen.counts[kBeside][passed[i]] += holds(times, time[i]);
    seen.fills = share_without(seen) <= (suspect.written ? kNegligibleShare : kLargestEmptyShare) &&
                 extents_.share_beyond(seen.reach) <= kNegligibleShare;
  }
}

double PlaceCheck::share_without(const Seen& seen) const {
  return extents_.share_in([&](size_t cell) { return seen.counts[cell][1] == 0; });
}

int64_t PlaceCheck::refuse_shut_cells(const Suspect& suspect, const Seen& seen) const {
  // A source at one spot says nothing of the other cells, so none counts for more than a few usual ones.
  const auto cells = std::span(seen.counts).first(ProbeVolume::kCells);
  std::vector<int64_t> sizes;
  for (const auto [failed, passed] : cells)
    if (failed + passed > 0) sizes.push_back(failed + passed);
  std::ranges::sort(sizes);
  const int64_t most = sizes.empty() ? 0 : kMostUsualCells * sizes[sizes.size() / 2];
  int64_t passing = 0, beside_them = 0, most_in_a_shut_cell = 0, inside = 0;
  for (auto [failed, passed] : cells) {
    if (const int64_t size = passed + failed; size > most) {
      passed = (passed * most + size - 1) / size;
      failed = most - passed;
    }
    passing += passed;
    inside += passed + failed;
    if (passed > 0)
      beside_them += failed;
    else
      most_in_a_shut_cell = std::max(most_in_a_shut_cell, failed);
  }
  const auto passed_beside = static_cast<double>(seen.counts[kBeside][1]);
  const double expected = static_cast<double>(inside) * passed_beside /
                          (passed_beside + static_cast<double>(seen.counts[kBeside][0]) + 1);
  if (std::min(passed_beside, expected) >= kMissing && kFewerInside * static_cast<double>(passing) < expected)
    suspect.written.value_or(expr::Span())
        .refuse(
            "live time: a veto depends on where a pair lies, and the events that pass this cut lie outside "
            "the "
            "option `volume`. Ask for each place apart, with its own `volume`.");
  const double share = static_cast<double>(passing) / static_cast<double>(passing + beside_them + 1);
  if (share * static_cast<double>(most_in_a_shut_cell) >= kMissing) refuse_place(suspect.written);
  if (!suspect.written && static_cast<double>(passing) >= kMissing * ProbeVolume::kCells &&
      share_without(seen) > kLargestEmptyShare && !seen.reach.is_one_point)
    refuse_place(std::nullopt);
  return passing;
}

void PlaceCheck::judge(const Interval& stretch, const TimeSet& times, Reader& reader) const {
  std::vector<Seen> all(suspects_.size());
  for (Scan scan(reader, reader.plan().sample_role, times);
       !scan.done() && !std::ranges::all_of(all, &Seen::fills);) {
    const Reader::Scope scope(reader);
    if (const Tuples events(Subject::kEvent, scan.next(kEventsAtOnce)); events.size() > 0)
      count(events, times, all);
  }
  std::vector<int64_t> passing;
  for (const auto& [suspect, seen] : std::views::zip(suspects_, all))
    passing.push_back(seen.fills ? 0 : refuse_shut_cells(suspect, seen));
  if (all.back().reach.is_one_point) return;
  // All the events first, since no cut is to blame where there is none.
  for (size_t index = suspects_.size(); index-- > 0;) {
    if (passing[index] == 0) continue;
    const double beyond = extents_.share_beyond(all[index].reach);
    const double missing = -std::log(1 - std::min(beyond, 0.99)) * static_cast<double>(passing[index]);
    if (beyond > kNegligibleShare && missing >= kMissingBeyond) refuse_place(suspects_[index].written);
    if (beyond > kLargestUnseenShare && !volume_is_given_ && stretch == stretches_.front())
      suspects_[index]
          .written.value_or(expr::Span())
          .refuse(std::format(
              "live time: a veto depends on where a pair lies, and {} events{} are too few to show that "
              "pairs can "
              "lie in all the volume that the cuts allow. Say where they can by the option `volume`.",
              passing[index], suspects_[index].written ? " that pass this cut" : " in scope"));
  }
}

}  // namespace corrow
