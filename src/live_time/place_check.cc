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

constexpr double kSampleEvents = 1 << 17;
constexpr double kMostLaterSamples = 7;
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

// Stretches of about kSampleEvents: one from the scope's start, and more, up to its end.
std::vector<Interval> samples_of(const Plan& plan, const LiveCells& cells) {
  const ProbeSpec& probes = plan.request.probes;
  std::vector<Interval> samples{{kAllTime.start, probes.sample_end.value_or(kAllTime.end)}};
  samples.append_range(probes.later_samples);
  if (probes.sample_end) return samples;
  auto rate_in = [&](const LiveCells::Cell& cell) {
    const Timeline::Run& run = plan.timeline->runs[cell.run_index];
    return static_cast<double>(run.rows) / static_cast<double>(total_time(run.recorded));
  };
  std::vector<double> rates;
  double all = 0;
  for (const LiveCells::Cell* before = nullptr; const LiveCells::Cell& cell : cells.all()) {
    rates.push_back(before && before->run == cell.run ? rates.back() : rate_in(cell));
    all += rates.back() * static_cast<double>(cell.total);
    before = &cell;
  }
  auto time_after = [&](double wanted) {
    for (const auto& [cell, rate] : std::views::zip(cells.all(), rates)) {
      for (const auto& [start, end] : cell.times) {
        const double events = rate * static_cast<double>(end - start);
        if (events > wanted) return start + static_cast<Nanos>(wanted / rate);
        wanted -= events;
      }
    }
    return kAllTime.end;
  };
  samples[0].end = time_after(kSampleEvents);
  const auto later = static_cast<int>(std::min(std::ceil(all / kSampleEvents) - 1, kMostLaterSamples));
  for (int index = 1; index <= later; ++index) {
    const double end = kSampleEvents + (all - kSampleEvents) * index / later;
    samples.push_back({std::max(samples.back().end, time_after(end - kSampleEvents)), time_after(end)});
  }
  return samples;
}

}  // namespace

PlaceCheck::PlaceCheck(const Plan& plan, const Expression& of_cuts, const ProbeVolume& volume,
                       const LiveCells& cells, uint64_t first_key)
    : volume_(volume),
      volume_is_given_(!plan.request.probes.volume.passes_everything()),
      extents_(volume),
      first_key_(first_key),
      samples_(samples_of(plan, cells)) {
  const Expression inside = Expression::all_of({plan.request.probes.volume, of_cuts});
  for (const auto& [part, written, is_negated, is_named] :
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
  options[kSampleEndKey] = samples_.front().end;
  for (const auto& [start, end] : samples_ | std::views::drop(1))
    options[kLaterSamplesKey].push_back({start, end});
}

void PlaceCheck::count(const TimeSet& times, Reader& reader, Page& page) const {
  for (const auto& [index, sample] : std::views::enumerate(samples_))
    if (sample.start < sample.end) count(keys_of(index), common_times({&sample, 1}, times), reader, page);
}

void PlaceCheck::conclude(const Tally& total) const {
  for (size_t index = 0; index < samples_.size(); ++index) conclude(keys_of(index), total);
}

void PlaceCheck::count(const Keys& keys, const TimeSet& times, Reader& reader, Page& page) const {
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
      std::array<int64_t, 2 * (kBeside + 1)> counts{};
      Indices passing;
      for (uint32_t i : events.select(suspect.sampled)) {
        if (!holds(times, time[i])) continue;
        ++counts[2 * volume_.cell_of({positions[0][i], positions[1][i], positions[2][i]}) + passed[i]];
        if (passed[i]) passing.push_back(i);
      }
      for (uint32_t i : suspect.beside ? events.select(*suspect.beside) : Indices())
        counts[2 * kBeside + passed[i]] += holds(times, time[i]);
      for (size_t i = 0; i < counts.size(); ++i)
        if (counts[i] > 0) page.count(keys.of(index, i / 2, i % 2), counts[i]);
      extents_.count(positions, passing, keys.extent(index), page);
    }
  }
}

int64_t PlaceCheck::refuse_shut_cells(const Keys& keys, size_t suspect, const Tally& total) const {
  // A source at one spot says nothing of the other cells, so none counts for more than a few usual ones.
  std::vector<int64_t> sizes;
  for (size_t cell = 0; cell < ProbeVolume::kCells; ++cell)
    if (const int64_t size = total.at(keys.of(suspect, cell, true)) + total.at(keys.of(suspect, cell, false));
        size > 0)
      sizes.push_back(size);
  std::ranges::sort(sizes);
  const int64_t most = sizes.empty() ? 0 : kMostUsualCells * sizes[sizes.size() / 2];
  int64_t passing = 0, beside_them = 0, most_in_a_shut_cell = 0, inside = 0;
  for (size_t cell = 0; cell < ProbeVolume::kCells; ++cell) {
    int64_t passed = total.at(keys.of(suspect, cell, true)), failed = total.at(keys.of(suspect, cell, false));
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
  const auto passed_beside = static_cast<double>(total.at(keys.of(suspect, kBeside, true)));
  const double expected =
      static_cast<double>(inside) * passed_beside /
      (passed_beside + static_cast<double>(total.at(keys.of(suspect, kBeside, false))) + 1);
  if (std::min(passed_beside, expected) >= kMissing && kFewerInside * static_cast<double>(passing) < expected)
    suspects_[suspect]
        .written.value_or(expr::Span())
        .refuse(
            "live time: a veto depends on where a pair lies, and the events that pass this cut lie outside "
            "the "
            "option `volume`. Ask for each place apart, with its own `volume`.");
  const double share = static_cast<double>(passing) / static_cast<double>(passing + beside_them + 1);
  if (share * static_cast<double>(most_in_a_shut_cell) >= kMissing) refuse_place(suspects_[suspect].written);
  if (!suspects_[suspect].written && static_cast<double>(passing) >= kMissing * ProbeVolume::kCells &&
      extents_.share_in([&](size_t cell) { return total.at(keys.of(suspect, cell, true)) == 0; }) >
          kLargestEmptyShare &&
      !extents_.is_one_point(total, keys.extent(suspect)))
    refuse_place(std::nullopt);
  return passing;
}

void PlaceCheck::conclude(const Keys& keys, const Tally& total) const {
  std::vector<int64_t> passing;
  for (size_t index = 0; index < suspects_.size(); ++index)
    passing.push_back(refuse_shut_cells(keys, index, total));
  if (extents_.is_one_point(total, keys.extent(suspects_.size() - 1))) return;
  // All the events first, since no cut is to blame where there is none.
  for (size_t index = suspects_.size(); index-- > 0;) {
    if (passing[index] == 0) continue;
    const double beyond = extents_.share_beyond(total, keys.extent(index));
    const double missing = -std::log(1 - std::min(beyond, 0.99)) * static_cast<double>(passing[index]);
    if (beyond > kNegligibleShare && missing >= kMissingBeyond) refuse_place(suspects_[index].written);
    if (beyond > kLargestUnseenShare && !volume_is_given_ && keys.first == first_key_)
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
