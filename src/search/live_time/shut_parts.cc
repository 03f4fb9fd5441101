#include "search/live_time/shut_parts.h"

#include <algorithm>
#include <cmath>

#include "search/live_time/time_samples.h"

namespace corrow {
namespace {

// How many times fewer pairs pass where a cut is shut. A threshold by run may well cost most of them, and
// each run's rate is still right. But a veto by distance costs what it does where most pairs lie.
constexpr double kFewerInTime = 1000;
constexpr double kFewerInPlace = 10;
// The moved witnesses are few, and one stray that passes everywhere may be over a thousandth of them.
constexpr double kDimInTime = 0.01;
constexpr double kStrays = 3;  // So many more may be found by chance, within that share of those due.
constexpr size_t kMomentsForWeight = 32;
constexpr size_t kMovedInTime = 256;  // Witnesses.
constexpr size_t kMovedInPlace = 64;
constexpr size_t kSpotsPerWait = 4;
constexpr double kNegligibleShare = 0.03;  // Of the volume.
// Minus the logarithm of the chance that all witnesses avoid a part by luck.
constexpr double kEvidence = 15;
constexpr double kEvidenceOfGap = 30;

// Where a witness lay, or where one was looked for.
struct Spot {
  Witnesses::Move move;
  size_t wait = 0;
  double exposure = 0;  // How much looking it stands for. 0 for a witness's own.
  double open = 0;      // The share of the others that would pass there, if that is small.
};

// A witness that is moved to all spots, and the share of the pairs that it stands for.
struct Tester {
  const Witnesses::Record* witness = nullptr;
  size_t wait = 0;
  double share = 1;
};

double length_of(const Waited& wait) { return static_cast<double>(total_time(wait.times)); }

std::vector<Tester> some_of(std::span<const Tester> all, size_t most) {
  std::vector<Tester> some(std::min(all.size(), most));
  for (size_t index = 0; index < some.size(); ++index) some[index] = all[index * all.size() / some.size()];
  return some;
}

// Returns the spots at which less than `enough` of the testers pass. None is tried in its own wait, since a
// cut may tie a pair to its moment, as `abs(time - spill) < 1 us` does.
std::vector<Spot> dim_spots(
    std::vector<Spot> spots, std::span<const Tester> testers, double enough,
    const std::function<Indices(const Witnesses::Record&, std::span<const Witnesses::Move>)>& passing) {
  double all = 0;
  for (const Tester& tester : testers) all += tester.share;
  for (const auto& [witness, wait, share] : testers) {
    const std::vector moves(std::from_range, spots | std::views::transform(&Spot::move));
    for (const uint32_t spot : passing(*witness, moves))
      if (spots[spot].wait != wait) spots[spot].open += share / all;
    std::erase_if(spots, [&](const Spot& spot) { return spot.open >= enough; });
  }
  std::ranges::stable_sort(spots, {}, &Spot::open);
  return spots;
}

struct Part {
  double found = 0;
  double exposure = 0;

  void add(const Spot& spot) {
    found += spot.exposure == 0;
    exposure += spot.exposure;
  }
  double due_beside(const Part& rest) const { return rest.found * exposure / rest.exposure; }
  double evidence_beside(const Part& rest) const { return rest.found * std::log1p(exposure / rest.exposure); }
};

// Whether `spots` has another share after this one, or ends.
bool ends_a_level(std::span<const Spot> spots, size_t index) {
  return index + 1 == spots.size() || spots[index + 1].open != spots[index].open;
}

bool is_next_to_none(double found, double due) {
  return found <= due / kFewerInTime + kStrays && found <= due * kDimInTime;
}

// Evenly spread among those of the spots at which a witness was looked for.
std::vector<Witnesses::Move> some_moments(std::span<const Spot> spots) {
  std::vector<Witnesses::Move> all, some;
  for (const Spot& spot : spots)
    if (spot.exposure > 0) all.push_back(spot.move);
  for (size_t index = 0; index < kMomentsForWeight; ++index)
    some.push_back(all[index * all.size() / kMomentsForWeight]);
  return some;
}

// Of the witnesses in the waits that have no `shut` spot, or in all waits if that gives more.
double share_beside(std::span<const Spot> shut, std::span<const Waited> waits,
                    std::span<const Tester> wanted) {
  std::vector<uint8_t> is_open(waits.size(), 1);
  for (const Spot& spot : shut) is_open[spot.wait] = 0;
  size_t all = 0, all_open = 0, wanted_open = 0;
  for (const auto& [wait, open] : std::views::zip(waits, is_open)) {
    all += wait.witnesses.size();
    all_open += open * wait.witnesses.size();
  }
  for (const Tester& each : wanted) wanted_open += is_open[each.wait];
  return std::max(static_cast<double>(wanted.size()) / static_cast<double>(all),
                  static_cast<double>(wanted_open) / static_cast<double>(std::max<size_t>(all_open, 1)));
}

}  // namespace

std::optional<ShutTime> shut_time(const Witnesses& witnesses, std::span<const Waited> waits,
                                  const RunStarts& runs,
                                  const std::function<bool(const Witnesses::Record&)>& wanted) {
  std::vector<Spot> spots;
  std::vector<Tester> found;
  std::vector<size_t> in_the_rest(waits.size());  // Witnesses, by wait.
  Part all;
  for (const auto& [index, wait] : std::views::enumerate(waits)) {
    const auto own = static_cast<size_t>(index);
    const Nanos length = total_time(wait.times);
    for (size_t spot = 0; spot < kSpotsPerWait; ++spot) {
      const auto into = static_cast<Nanos>(seeded_random(wait.times.front().start, spot) % length);
      spots.push_back({{moment_after(wait.times, into)}, own, length_of(wait) / kSpotsPerWait});
    }
    for (const Witnesses::Record& witness : wait.witnesses | std::views::filter(std::cref(wanted))) {
      spots.push_back({{witnesses.time_of(witness)}, own});
      found.push_back({&witness, own});
      ++in_the_rest[own];
    }
  }
  if (found.empty()) return std::nullopt;
  for (const Spot& spot : spots) all.add(spot);

  // One that was long in coming stands for few pairs. Luck may make any wait short, so none counts as very
  // short. And one that passes at all times had more chances to be found than one that seldom can.
  std::vector<Tester> testers = some_of(found, kMovedInTime);
  std::ranges::stable_sort(testers, {},
                           [&](const Tester& each) { return total_time(waits[each.wait].times); });
  const double short_wait = length_of(waits[testers[testers.size() / 10].wait]);
  const std::vector<Witnesses::Move> anywhen = some_moments(spots);
  for (Tester& tester : testers) {
    const size_t chances = 1 + witnesses.passing(*tester.witness, anywhen, std::nullopt, runs).size();
    tester.share = 1 / std::max(length_of(waits[tester.wait]), short_wait) / static_cast<double>(chances);
  }
  const std::vector<Spot> dim = dim_spots(
      std::move(spots), testers, kDimInTime,
      [&](const auto& witness, auto moves) { return witnesses.passing(witness, moves, std::nullopt, runs); });

  double waited_in_the_rest = 0;  // For its witnesses. Spots may miss open time that comes in short bits.
  for (const auto& [wait, count] : std::views::zip(waits, in_the_rest))
    if (count > 0) waited_in_the_rest += length_of(wait);
  Part shut;
  std::vector<Nanos> moments;
  for (const auto& [index, spot] : std::views::enumerate(dim)) {
    shut.add(spot);
    moments.push_back(spot.move.time);
    if (spot.exposure == 0 && --in_the_rest[spot.wait] == 0)
      waited_in_the_rest -= length_of(waits[spot.wait]);
    const Part rest{all.found - shut.found,
                    std::max({all.exposure - shut.exposure, waited_in_the_rest, 1.0})};
    if (!ends_a_level(dim, index) || shut.evidence_beside(rest) < kEvidence ||
        !is_next_to_none(shut.found, shut.due_beside(rest)))
      continue;
    std::ranges::sort(moments);
    return ShutTime{std::move(moments), shut.due_beside(rest),
                    share_beside(std::span(dim).first(index + 1), waits, found)};
  }
  return std::nullopt;
}

std::optional<ShutTime> time_without_witness(std::span<const Waited> waits) {
  Part all;
  for (const Waited& wait : waits)
    all = {all.found + !wait.witnesses.empty(), all.exposure + length_of(wait)};
  Part gap;
  std::vector<Nanos> moments;
  for (const auto& [index, wait] : std::views::enumerate(waits)) {
    if (!wait.witnesses.empty()) continue;
    gap.exposure += length_of(wait);
    moments.push_back(wait.times.front().start);
    if (index + 1 < std::ssize(waits) && waits[index + 1].witnesses.empty()) continue;
    const Part rest{all.found, std::max(all.exposure - gap.exposure, 1.0)};
    if (gap.evidence_beside(rest) >= kEvidenceOfGap)
      return ShutTime{std::move(moments), gap.due_beside(rest)};
    gap = {};
    moments.clear();
  }
  return std::nullopt;
}

// The spots lie at the witnesses' times, so a cut may shut other places at other times.
std::optional<double> shut_share(const Witnesses& witnesses, std::span<const Waited> waits,
                                 const RunStarts& runs, const ProbeVolume& volume, expr::Subject member) {
  std::vector<Spot> spots;
  std::vector<Tester> found;
  for (size_t wait = 0; wait < waits.size(); ++wait) {
    if (waits[wait].witnesses.empty()) continue;
    const Witnesses::Record& witness = waits[wait].witnesses.front();
    const Witnesses::Move own{witnesses.time_of(witness), witnesses.place_of(witness, member)};
    if (!volume.inside({&own.place, 1}).front()) continue;
    found.push_back({&witness, wait});
    spots.push_back({own, wait});
    const std::vector<uint64_t> seeds(std::from_range,
                                      std::views::iota(wait * kSpotsPerWait, (wait + 1) * kSpotsPerWait));
    for (const ProbeVolume::Point& place : volume.draw(seeds)) spots.push_back({{own.time, place}, wait, 1});
  }
  Part all, shut;
  for (const Spot& spot : spots) all.add(spot);
  const std::vector<Spot> dim = dim_spots(
      std::move(spots), some_of(found, kMovedInPlace), 1 / kFewerInPlace,
      [&](const auto& witness, auto moves) { return witnesses.passing(witness, moves, member, runs); });
  for (const auto& [index, spot] : std::views::enumerate(dim)) {
    shut.add(spot);
    const Part rest{all.found - shut.found, std::max(all.exposure - shut.exposure, 1.0)};
    if (ends_a_level(dim, index) && shut.exposure > kNegligibleShare * all.exposure &&
        shut.evidence_beside(rest) >= kEvidence && kFewerInPlace * shut.found < shut.due_beside(rest))
      return shut.exposure / all.exposure;
  }
  return std::nullopt;
}

}  // namespace corrow
