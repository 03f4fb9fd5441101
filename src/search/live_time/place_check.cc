#include "search/live_time/place_check.h"

#include <algorithm>
#include <cmath>

#include "search/exact/scan.h"
#include "search/live_time/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Subject;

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

}  // namespace

PlaceCheck::PlaceCheck(const Plan& plan, const ProbeVolume& volume, uint64_t first_key)
    : volume_(volume),
      volume_is_given_(!plan.request.probes.volume.passes_everything()),
      extents_(volume),
      first_key_(first_key) {
  const Expression inside = volume_cut(plan.request);
  for (const Expression& part : plan.search().pair_cut().conjuncts()) {
    if (part.uses(Subject::kPrompt) && part.uses(Subject::kDelayed)) continue;
    const Expression cut = on_own_columns(part)
                               .with_subject(Subject::kPrompt, Subject::kEvent)
                               .with_subject(Subject::kDelayed, Subject::kEvent);
    std::vector<Input> columns = cut.inputs();
    std::erase_if(columns, std::not_fn(is_users_column));
    if (columns.empty()) continue;
    if (suspects_.size() == kMostSuspects)
      part.root().span.refuse(
          std::format("live time: this is over the limit of {} cuts on your own columns. Leave the "
                      "efficiencies out here.",
                      kMostSuspects));
    // `not muon` is about a kind of event, wherever the muons lie.
    std::vector<Expression> sampled{inside};
    for (const LookSpec& veto : plan.search().vetoes)
      if (std::ranges::any_of(veto.events.inputs(),
                              [&](const Input& input) { return std::ranges::contains(columns, input); }))
        sampled.push_back(on_own_columns(veto.events).negated());
    suspects_.push_back({part.root().span, plan.compile(Expression::all_of(sampled)), plan.compile(cut)});
  }
  suspects_.push_back({std::nullopt, plan.compile(inside), plan.compile({})});
  for (const char* axis : {"x", "y", "z"})
    axes_.push_back(plan.compile(expr::parse_value({"live time", axis}, {})));
}

void PlaceCheck::count(const TimeSet& times, Reader& reader, Page& page) const {
  if (times.empty()) return;
  for (Scan scan(reader, reader.plan().sample_role, times); !scan.done();) {
    Reader::Scope scope(reader);
    const Tuples events(Subject::kEvent, scan.next(kWindowChunk));
    if (events.size() == 0) continue;
    Extents::Positions positions;
    for (size_t axis = 0; axis < positions.size(); ++axis) {
      positions[axis].resize(events.size());
      axes_[axis].evaluate(events.bind(axes_[axis]), positions[axis]);
    }
    const std::span<const Nanos> time = events[Subject::kEvent].times();
    std::vector<uint8_t> passed(events.size());
    for (size_t index = 0; index < suspects_.size(); ++index) {
      const Suspect& suspect = suspects_[index];
      suspect.cut.test(events.bind(suspect.cut), passed);
      std::array<int64_t, 2 * ProbeVolume::kCells> counts{};
      Indices passing;
      for (uint32_t i : events.select(suspect.sampled)) {
        if (!holds(times, time[i])) continue;
        ++counts[2 * volume_.cell_of({positions[0][i], positions[1][i], positions[2][i]}) + passed[i]];
        if (passed[i]) passing.push_back(i);
      }
      for (size_t i = 0; i < counts.size(); ++i)
        if (counts[i] > 0) page.count(key(index, i / 2, i % 2), counts[i]);
      extents_.count(positions, passing, extent_key(index), page);
    }
  }
}

int64_t PlaceCheck::refuse_shut_cells(size_t suspect, const Tally& total) const {
  int64_t passing = 0, beside_them = 0, most_in_a_shut_cell = 0;
  for (size_t cell = 0; cell < ProbeVolume::kCells; ++cell) {
    const int64_t passed = total.at(key(suspect, cell, true)), failed = total.at(key(suspect, cell, false));
    passing += passed;
    if (passed > 0)
      beside_them += failed;
    else
      most_in_a_shut_cell = std::max(most_in_a_shut_cell, failed);
  }
  const double share = static_cast<double>(passing) / static_cast<double>(passing + beside_them + 1);
  if (share * static_cast<double>(most_in_a_shut_cell) >= kMissing) refuse_place(suspects_[suspect].written);
  if (!suspects_[suspect].written && static_cast<double>(passing) >= kMissing * ProbeVolume::kCells &&
      extents_.share_in([&](size_t cell) { return total.at(key(suspect, cell, true)) == 0; }) >
          kLargestEmptyShare &&
      !extents_.is_one_point(total, extent_key(suspect)))
    refuse_place(std::nullopt);
  return passing;
}

void PlaceCheck::conclude(const Tally& total) const {
  std::vector<int64_t> passing;
  for (size_t index = 0; index < suspects_.size(); ++index)
    passing.push_back(refuse_shut_cells(index, total));
  if (extents_.is_one_point(total, extent_key(suspects_.size() - 1))) return;
  // All the events first, since no cut is to blame where there is none.
  for (size_t index = suspects_.size(); index-- > 0;) {
    if (passing[index] == 0) continue;
    const double beyond = extents_.share_beyond(total, extent_key(index));
    const double missing = -std::log(1 - std::min(beyond, 0.99)) * static_cast<double>(passing[index]);
    if (beyond > kNegligibleShare && missing >= kMissingBeyond) refuse_place(suspects_[index].written);
    if (beyond > kLargestUnseenShare && !volume_is_given_)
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
