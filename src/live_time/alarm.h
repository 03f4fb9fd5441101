#pragma once

#include "live_time/advice.h"
#include "live_time/silences.h"

namespace corrow {

// By this name `efficiency` says that the need's events truly come and go.
std::string alarm_name(const Need& need);

// Refuses a search if the events that it needs fall silent while others go on, or a veto has none at all. It
// changes no number. It remembers what it has learnt, for the next search of a sweep.
class Alarm {
 public:
  // It judges `times`, which are recorded. A gap within its part's limit is no silence: see gap_limits().
  // Keeps references to the others.
  Alarm(const Detector& detector, const Timeline& timeline, TimeSet times, std::vector<Nanos> limits,
        const Ask& ask);

  const TimeSet& times() const { return times_; }

  // `plan` is that of `request`. Throws kInput.
  void require_none(const Plan& plan, const PairParts& pairs, const Json& request);

 private:
  // What is known of the events that pass one cut.
  struct Watched {
    expr::Expression cut;
    PartTimes unneeded;
    std::vector<uint8_t> has_events;  // For each part.
    bool has_any = false;
    // No part lacks them for over its limit, so none lacks those of a looser cut.
    bool is_steady = false;
    std::vector<Silence> silences;
  };
  struct Listening;

  // A need, with its index among them all, and the times at which no live probe needs its events.
  struct Asked {
    size_t index;
    const Watch& need;
    PartTimes unneeded;
  };

  const Watched* find(const Asked& asked) const;
  // If `witnessed` is not 0, it is the least limit, and only the cuts that some witnesses prove steady are
  // learnt.
  void watch(std::span<const Asked> all_asked, const Json& request, Nanos witnessed);
  std::vector<Listening> listen(const CensusSpec& spec, std::vector<Hearing>& hearings) const;
  void add_silences(Watched& watched, std::span<const Listening> all) const;
  std::vector<Silence> without_any(const Asked& asked, const PairParts& pairs) const;

  const Detector& detector_;
  const Timeline& timeline_;
  const TimeSet times_;
  const std::vector<Nanos> limits_;
  const Nanos least_limit_ = std::ranges::min(limits_);  // It holds for the whole detector.
  const Ask& ask_;
  const std::vector<uint32_t> runs_;
  const TimeSet recorded_;  // In the whole of those runs.
  std::vector<Watched> watched_;
};

// Where a table that scales or limits a need's events is NaN, 0 or negative, and the time is live, one of
// them must pass, or `quality` must declare the time. `plan` is that of `request`, and `times` are recorded.
// Throws kInput.
void require_events_in_odd_cells(const Plan& plan, const Detector& detector, const PairParts& pairs,
                                 const TimeSet& times, const Json& request, const Ask& ask);

}  // namespace corrow
