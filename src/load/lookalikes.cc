#include "load/lookalikes.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

constexpr uint32_t kMostRivals = 32;  // On each side.
// The events on each side whose corrections give the one that is due.
constexpr size_t kGuides = 8;
// A move of fewer marks of the scale shows nothing.
constexpr double kLeastMove = 2;
// The chance below which a landing counts for two events.
constexpr double kRemote = 1.0 / 4096;
// A correction may bring an event onto another's time, so a time is worth no more than a label.
constexpr double kWeightOfTime = 1;
// That the columns of an event which lands on another's time are that one's too.
constexpr double kChanceOfColumns = 1.0 / 16;

// Twice what a change without a preferred size gives, for each rival.
double chance_of(double moved, double missed_by, double grain, size_t rivals) {
  return std::min(1.0, 2 * static_cast<double>(rivals) * (missed_by + grain) / (moved + grain));
}

}  // namespace

// One part of a run.
class Lookalikes::Search {
 public:
  Search(Crowds& crowds, std::map<std::string, Tally>& tallies)
      : crowds_(crowds),
        judge_(crowds.judge()),
        matches_(crowds.matches()),
        times_(times_of(judge_.stored())),
        strayed_(times_.size()),
        tallies_(tallies) {
    find_strayed_times();
  }

  void run(uint32_t first, uint32_t end) {
    std::vector<Event> events;
    for (const Match match : matches_) {
      if (match.at < first || match.at >= end) continue;
      if (const Event event = with_rivals(match); event.rivals() > 0) events.push_back(event);
    }
    if (events.empty()) return;
    for (const Event& event : events)
      if (has_strayed(event.match.at)) judge_time(event, tallies_["time"]);
    for (const auto [index, column] : judge_.columns() | std::views::enumerate) {
      if (column.keeps(matches_)) continue;
      places_.assign(times_.size(), NAN);
      Tally& tally = tallies_[column.name()];
      for (const Event& event : events)
        if (!column.keeps(event.match)) judge_value(event, index, tally);
    }
  }

 private:
  // An uploaded event, and the stored rows that its time allows it to be.
  struct Event {
    Match match;
    uint32_t first;
    uint32_t end;

    size_t rivals() const { return end - first - static_cast<int>(first <= match.at && match.at < end); }
  };

  // The rival whose value is nearest.
  struct Landing {
    uint32_t at = 0;
    double missed_by = INFINITY;
  };

  void find_strayed_times() {
    const auto step = [&](size_t to) {
      return to == 0 || to == matches_.size()
                 ? 0
                 : std::abs(judge_.correction_between(matches_[to - 1], matches_[to]));
    };
    if (matches_.size() > 1) time_tolerance_ = 3 * quantile(0.9, matches_.size(), step) + 1;
    for (size_t index = 0; index < matches_.size(); ++index) {
      if (std::max(step(index), step(index + 1)) <= time_tolerance_) continue;
      std::vector<double> excess;
      for (const Match guide : matches_ | std::views::take(index + kGuides + 1) |
                                   std::views::drop(index - std::min(index, kGuides)))
        excess.push_back(judge_.correction_between(guide, matches_[index]));
      const auto median = excess.begin() + std::ssize(excess) / 2;
      std::ranges::nth_element(excess, median);
      strayed_[matches_[index].at] = *median;
    }
    for (const auto [a, b] : times_ | std::views::take(StretchJudge::kNearRivals) | std::views::pairwise)
      tick_ = std::gcd(tick_, static_cast<uint64_t>(b) - static_cast<uint64_t>(a));
  }

  bool has_strayed(uint32_t at) const { return std::abs(strayed_[at]) > time_tolerance_; }

  // How much later the stored row is than the event would be without the correction that is due.
  double lateness(Match match, uint32_t at) const {
    return static_cast<double>(static_cast<long double>(times_[at]) - times_[match.at]) - strayed_[match.at];
  }

  Event with_rivals(Match match) const {
    const auto rows = std::views::iota(uint32_t{0}, static_cast<uint32_t>(times_.size()));
    const uint32_t middle =
        has_strayed(match.at)
            ? std::ranges::partition_point(rows, [&](uint32_t at) { return lateness(match, at) < 0; }) -
                  rows.begin()
            : match.at;
    const auto is_close = [&](uint32_t at) { return std::abs(lateness(match, at)) <= crowds_.close(); };
    Event event{match, middle, middle};
    while (event.first > 0 && middle - event.first < kMostRivals && is_close(event.first - 1)) --event.first;
    while (event.end < times_.size() && event.end - middle <= kMostRivals && is_close(event.end)) ++event.end;
    return event;
  }

  static Landing landing_of(const Event& event, auto distance) {
    Landing nearest;
    for (uint32_t at = event.first; at < event.end; ++at) {
      if (at == event.match.at) continue;
      if (const double own = distance(at); own < nearest.missed_by) nearest = {at, own};
    }
    return nearest;
  }

  bool lands_in_time(Match match, uint32_t at) const {
    return has_strayed(match.at) && std::abs(lateness(match, at)) <= time_tolerance_;
  }

  bool is_taken_for(Match match, uint32_t at) {
    return crowds_.hear(match, at).for_other + (lands_in_time(match, at) ? kWeightOfTime : 0) > 0;
  }

  // One unique value may be equal by chance in a long run, but not two.
  bool is_copy(Match match, uint32_t at, bool is_free) {
    const Crowds::Testimony testimony = crowds_.hear(match, at);
    if (!is_free && testimony.differs) return false;
    const auto owner = crowds_.match_at(at);
    return testimony.for_other > 0 &&
           testimony.copies + (owner ? crowds_.hear(*owner, match.at).copies : 0) >= 2;
  }

  void note(Tally& tally, const std::string& column, Match match, uint32_t at, double chance) const {
    if (chance >= tally.least_chance) return;
    tally.least_chance = chance;
    tally.likeliest = {column, numbers_of(judge_.stored())[match.at], numbers_of(judge_.stored())[at]};
  }

  // Many rivals have no uploaded event, as after a cut, so landing on one of those must be remote.
  void judge_stray(Tally& tally, Match match, uint32_t at, double chance) {
    if (chance < (crowds_.match_at(at) ? 0.5 : kRemote) && is_taken_for(match, at))
      tally.claimed += chance < kRemote ? 2 : 1;
    else
      ++tally.unclaimed;
  }

  void judge_time(const Event& event, Tally& tally) {
    const Match match = event.match;
    const auto [at, missed_by] =
        landing_of(event, [&](uint32_t row) { return std::abs(lateness(match, row)); });
    if (!lands_in_time(match, at)) {
      ++tally.unclaimed;
      return;
    }
    const bool is_shown = crowds_.hear(match, at).for_other > 0;
    const bool is_free = !crowds_.match_at(at) || has_strayed(at);
    const double chance = chance_of(std::min(std::abs(strayed_[match.at]), crowds_.close()), missed_by,
                                    static_cast<double>(std::max<uint64_t>(tick_, 1)), event.rivals());
    judge_stray(tally, match, at, is_free || is_shown ? chance * (is_shown ? kChanceOfColumns : 1) : 1);
    note(tally, "time", match, at, chance);
  }

  void judge_value(const Event& event, size_t column, Tally& tally) {
    const Match match = event.match;
    if (crowds_.moves_with_position(column, match.at)) return;
    const Likeness& scale = crowds_.likeness(column);
    const double place = scale.given(match.row);
    const auto distance = [&](uint32_t at) {
      if (std::isnan(places_[at])) places_[at] = scale.stored(at);
      return std::abs(place - places_[at]);
    };
    const double moved = distance(match.at);
    if (moved < kLeastMove) return;
    const auto [at, missed_by] = landing_of(event, distance);
    const double grain = scale.grain(at);
    double chance = chance_of(moved, missed_by, grain, event.rivals());
    // An event may rightly take the value of one that keeps it, but not along with its time.
    const auto owner = crowds_.match_at(at);
    const double owner_moved =
        chance < 1 && owner && !lands_in_time(match, at) ? scale.distance(*owner) : moved;
    if (moved > 2 * owner_moved && owner_moved <= scale.tolerance()) chance = 1;
    if (chance < 1 && crowds_.hear(match, at).has_new_neighbours) return;

    if (!tally.is_copied && scale.is_unique(at) && judge_.columns()[column].keeps(Match{match.row, at}) &&
        is_copy(match, at, chance < 1)) {
      tally.is_copied = true;
      note(tally, judge_.columns()[column].name(), match, at, 0);
    }
    if (moved > scale.tolerance())
      judge_stray(tally, match, at,
                  missed_by <= scale.tolerance() && owner_moved > scale.tolerance() ? chance : 1);
    // No one column outvotes a measurement, since the one that stayed may have been made from the numbers.
    if (chance < 1 && scale.is_label(at) && !is_taken_for(match, at)) chance = 1;
    tally.count(moved, chance);
    note(tally, judge_.columns()[column].name(), match, at, chance);
  }

  Crowds& crowds_;
  const StretchJudge& judge_;
  Stretch matches_;
  std::span<const Nanos> times_;
  uint64_t tick_ = 0;
  double time_tolerance_ = 1;
  std::vector<double> strayed_;  // For each stored row, how much its event's correction exceeds the due one.
  std::vector<double> places_;   // Of the stored rows on the scale of one column, or NaN if not yet needed.
  std::map<std::string, Tally>& tallies_;
};

void Lookalikes::Tally::count(double moved, double chance) {
  const auto doublings = static_cast<size_t>(std::log2(moved / kLeastMove));
  const auto half_halvings = static_cast<size_t>(-2 * std::log2(chance));
  ++landings[std::min(doublings, kMoves - 1)][std::min(half_halvings, kChances - 1)];
}

// The best of several bets, each fair if the chances are true: that some share of the values which moved at
// least so far land near a rival's, or very near.
double Lookalikes::Tally::evidence() const {
  double best = 0;
  for (const double power : {0.5, 0.75}) {
    for (const double share : {1.0, 0.5, 0.25, 0.1, 0.03, 0.01, 1e-3, 1e-4}) {
      double sum = 0;
      for (const auto& counts : landings | std::views::reverse) {
        for (const auto [index, count] : counts | std::views::enumerate) {
          const double odds = power * std::exp2(static_cast<double>(index) / 2 * (1 - power));
          if (count > 0) sum += static_cast<double>(count) * std::log(1 - share + share * odds);
        }
        best = std::max(best, sum);
      }
    }
  }
  return best;
}

void Lookalikes::add(Crowds& crowds, uint32_t first, uint32_t end) {
  Search(crowds, tallies_).run(first, end);
}

std::optional<Slip> Lookalikes::trade() const {
  constexpr double kBeyondChance = 16;
  for (const Tally& tally : tallies_ | std::views::values) {
    if (tally.is_copied || tally.claimed >= std::max<size_t>(2, tally.unclaimed) ||
        tally.evidence() >= kBeyondChance)
      return tally.likeliest;
  }
  return std::nullopt;
}

}  // namespace corrow::dataset
