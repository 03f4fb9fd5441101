#pragma once

#include "live_time/live_cells.h"
#include "live_time/parts.h"
#include "live_time/silent_clauses.h"
#include "live_time/silent_needs.h"

namespace corrow {

// What the searches of one inquiry have learnt of the events, under one naming of the parts. Most of them
// need the same.
struct Learnt {
  std::pair<Json, std::shared_ptr<Silences>> silences;                    // The latest, with what was asked.
  std::map<std::string, std::vector<std::map<Label, uint64_t>>> passing;  // By the request; for each column.
  std::map<size_t, std::map<Label, std::map<Label, uint64_t>>> by_part;   // The events of a column's values.
  std::map<std::pair<Label, std::vector<Silences::Silence>>, Verdict> verdicts;
  SilentClauses clauses;
  SilentNeeds needs;
};

// Decides which silences matter to one search: docs/live-time.md has the rules.
class Outages {
 public:
  // Throws kInput for a silence of the whole detector that is not settled. Keeps references to its
  // arguments. `request` is the plan's.
  Outages(const Plan& plan, const Json& request, const LiveCells& cells, const Parts& parts, Learnt& learnt,
          const Ask& ask);

  const Parts& parts() const { return parts_; }

  // The refusal for a silence in a column that nobody named, if one is not settled. `prompts` has the
  // prompt's cut for each value of `by`.
  std::optional<std::string> unnamed_silence(std::span<const std::string> prompts);
  // Throws kInput for a silence of the events that pass some cut. If `other` parts are in force, their own
  // silences are left to those.
  void require_no_silent_cut(const Outages* other = nullptr);

  // Those that could hold a pair which passes `also`, a cut on the prompt.
  std::vector<Label> parts_with_pairs(const expr::Expression& also);
  // Whether `max_silence` takes other times from some parts than from all. Throws kInput if they are never on
  // together, so that their rates don't add up.
  bool differ_by_part();

  // ProbeSpec::off for the pairs whose prompt passes `also`, and lies in `part` if that is given. Throws
  // kInput if a part that they need is silent, and `max_silence` does not settle it.
  std::array<TimeSet, 2> off_for(const std::optional<Label>& part, const expr::Expression& also);

 private:
  const std::map<Label, uint64_t>& passing(size_t need, size_t column, const std::string& prompt = "");
  bool can_give(size_t need, const Label& part);
  bool matters(const Silences::Silence& silence, const TimeSet& times, size_t column,
               const Label& value) const;
  void take_census(const std::vector<uint32_t>& runs);
  std::vector<CensusSpec::Names> combinations(const Silences& silences, std::span<const uint32_t> runs) const;
  bool is_asked_widely(const std::string& column) const;
  bool ties_pairs(const std::string& column) const;
  void find_lost_times();
  const Verdict& verdict_on(const Label& part, const std::vector<Silences::Silence>& silences);
  void require_no_doubt(const Label& part, const std::vector<Silences::Silence>& silences,
                        const TimeSet& times);
  const std::map<Label, uint64_t>& by_part(size_t column, const Label& value);
  Silences::ByValue unexplained(size_t column);
  std::optional<std::string> refusal_if_missed(size_t column, const Silences::ByValue& silent,
                                               std::span<const std::string> prompts);
  std::string refusal_for(size_t column, const Silences::ByValue& silent, const Need& need,
                          const std::map<Label, uint64_t>& missed);
  std::string if_it_was_on(size_t column, const Silences::ByValue& silent, const Label& value) const;
  void require_beyond_chance(size_t column, const Label& value) const;
  std::string described(size_t column, const Label& value, const Silences::Silence& silence) const;
  double advised_longest(size_t column);
  std::string cure_for(size_t column, std::span<const Silences::Silence> silences);

  const Plan& plan_;
  const Json& request_;
  const LiveCells& cells_;
  const Parts& parts_;
  Learnt& learnt_;
  const Ask& ask_;
  const std::optional<Nanos> longest_;
  const TimeSet times_;
  const std::vector<Need> needs_;
  std::vector<uint32_t> runs_;   // Indices of those in scope.
  std::vector<Naming> columns_;  // Of the census.
  std::shared_ptr<Silences> silences_;
  std::map<Label, uint64_t> part_sizes_;
  TimeSet all_silent_;  // When the whole detector is, beyond chance.
  TimeSet all_off_;     // What `max_silence` takes from all of it.
  Silences::ByValue
      lost_;  // The parts' silences that `max_silence` takes out, or that are refused without it.
  bool has_lulls_ = false;  // Whether `max_silence` leaves pauses live that no run declares so.
  std::map<std::pair<size_t, std::string>, const std::vector<std::map<Label, uint64_t>>*> passing_;
};

}  // namespace corrow
