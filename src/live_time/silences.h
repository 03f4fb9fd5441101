#pragma once

#include "base/time_set.h"
#include "live_time/census.h"
#include "live_time/live_cells.h"
#include "live_time/lulls.h"
#include "live_time/steps.h"

namespace corrow {

// The silences of each value of some columns in some runs: the stretches of recorded time in which it has no
// event. They are exact, and the same however the runs are cut into segments.
class Silences {
 public:
  // It may go on through several runs, and the unrecorded time between them is no part of it.
  using Silence = TimeSet;
  using ByValue = std::map<Label, std::vector<Silence>>;

  // With fewer events, a value's own mean gap could hide that it is off for half of a run.
  static constexpr uint64_t kFewestForAMean = 80;

  // Takes a census of `runs`, which are ascending indices. It sees only the events that pass the `prompt` of
  // `request`, unless it watches that search's cuts. Keeps references to `timeline` and `ask`.
  Silences(const Timeline& timeline, std::vector<uint32_t> runs, CensusSpec spec, const Ask& ask,
           Json request = Json::object());

  // Takes the census of more columns, which follow the others.
  void add_columns(std::span<const CensusSpec::Names> more);

  const CensusSpec& spec() const { return spec_; }
  const std::vector<uint32_t>& runs() const { return runs_; }
  const TimeSet& recorded() const { return columns_[kWhole].recorded; }

  // The events of each value in those of the runs that are `among`. Empty if the column has too many values.
  std::map<Label, uint64_t> counts(size_t column, std::span<const uint32_t> among) const;

  // Whether no run has two of its values, as for the number of a period or of a reconstruction.
  bool labels_runs(size_t column) const { return columns_[column].labels_runs; }
  // Whether no two of its values are ever on together, as for that or for the number of a subrun.
  bool labels_times(size_t column) const { return columns_[column].labels_times; }

  // Those that are longer than `longest`, or without that, than chance allows.
  const ByValue& of(size_t column, std::optional<Nanos> longest = std::nullopt);
  bool is_beyond_chance(size_t column, const Label& value, const Silence& silence) const;
  // Those of one value that are beyond chance, together.
  TimeSet silent_times(size_t column, const Label& value);
  // Whether it is beyond chance, and `times` has more of it than its very ends, in all or in one of `cells`.
  bool matters(size_t column, const Label& value, const Silence& silence, const TimeSet& times,
               const LiveCells& cells) const;
  // Whether parts that give so many events of some kind would surely have given one, while on in `silence`.
  bool are_missed(const Silence& silence, const std::map<Label, uint64_t>& by_part);
  // What the parts' silences leave to explain of a silence of such events: all of it, if they are missed.
  Silence unexplained_by_parts(const Silence& silence, const std::map<Label, uint64_t>& by_part);
  // Whether some values' own gaps prove that they are never silent together, though none is beyond chance.
  bool cover_each_run(size_t column, std::span<const Label> values) const;
  // Whether a value that has silences is next to never on.
  bool is_burst(size_t column, const Label& value);
  // A length that the value's silences seldom reach by chance.
  double seldom_reached(size_t column, const Label& value) const;
  // What a `max_silence` of `longest` takes out, given these silences of a value, whose events pass `cut`.
  Verdict outages(size_t column, const Label& value, const std::string& cut, std::vector<Silence> silences,
                  Nanos longest) const;

 private:
  struct Stay {
    uint32_t run;
    uint64_t count;
    Nanos first, last;
    uint64_t longest;
    double usual_gap;
  };
  struct Value {
    Presence all;
    double usual_gap = 0;
    std::vector<Stay> stays;  // For each run in which it has events.

    const Stay* in(uint32_t run) const;
  };
  struct Values {
    std::optional<std::map<Label, Value>> each{std::in_place};
    TimeSet recorded;  // Of the runs that have the column.
    double time = 0;
    bool labels_runs = true;
    bool labels_times = true;
  };

  void take_census(const CensusSpec& spec, std::span<const uint32_t> runs,
                   const CensusReader::OnRun& on_run) const;
  void add_run(size_t first, uint32_t run, std::span<const Presences> found);
  const Value& value_of(size_t column, const Label& value) const {
    return columns_[column].each.value().at(value);
  }
  double mean_gap(size_t column, const Value& value, uint32_t run) const;
  double events_due(size_t column, const Label& value, const TimeSet& times, double enough) const;
  std::vector<double> events_between(std::span<const Silence> silences, const std::string& cut) const;
  std::map<Label, std::vector<Interval>> inner_gaps(size_t column, std::optional<Nanos> longest) const;

  const Timeline& timeline_;
  const Ask& ask_;
  const std::vector<uint32_t> runs_;
  CensusSpec spec_;
  const Json request_;
  std::vector<Values> columns_;
  size_t stays_ = 0;
  std::map<std::pair<size_t, std::optional<Nanos>>, ByValue> found_;
  std::optional<std::map<Label, TimeSet>> parts_off_;
};

// The same times, with each end later by `margin`.
TimeSet with_margin(TimeSet times, Nanos margin);

}  // namespace corrow
