#pragma once

#include "live_time/live_cells.h"
#include "live_time/parts.h"
#include "live_time/silent_clauses.h"

namespace corrow {

// What the searches of one inquiry have learnt of the events. Most of them need the same.
struct Learnt {
  std::pair<Json, std::shared_ptr<Silences>> silences;                    // The latest, with what was asked.
  std::map<std::string, std::vector<std::map<Label, uint64_t>>> passing;  // By the request; for each column.
  SilentClauses clauses;
};

// Decides which silences matter to one search: docs/live-time.md has the rules.
class Outages {
 public:
  // Throws kInput for a silence of the whole detector, of a clause, or in a column that nobody named, that is
  // not settled. Keeps references to its arguments. `request` is the plan's.
  Outages(const Plan& plan, const Json& request, const LiveCells& cells, const Parts& parts, Learnt& learnt,
          const Ask& ask);

  // Those that could hold a pair which passes `also`, a cut on the prompt.
  std::vector<Label> parts_with_pairs(const expr::Expression& also);
  // Whether `max_silence` takes other times from some parts than from all. Throws kInput if they are never on
  // together, so that their rates don't add up.
  bool differ_by_part();

  // ProbeSpec::off for the pairs whose prompt passes `also`, and lies in `part` if that is given. Throws
  // kInput if a part that they need is silent, and `max_silence` does not settle it.
  std::array<TimeSet, 2> off_for(const std::optional<Label>& part, const expr::Expression& also);

 private:
  const std::map<Label, uint64_t>& passing(size_t need, size_t column);
  bool can_give(size_t need, const Label& part);
  bool matters(const Silences::Silence& silence, const TimeSet& times, size_t column,
               const Label& value) const;
  void take_census(const std::vector<uint32_t>& runs);
  std::vector<CensusSpec::Names> combinations(const Silences& silences, std::span<const uint32_t> runs) const;
  bool is_asked_widely(const std::string& column) const;
  bool ties_pairs(const std::string& column) const;
  void require_named(size_t column);
  void require_beyond_chance(size_t column, const Label& value) const;
  std::string described(size_t column, const Label& value, const Silences::Silence& silence) const;
  std::string cure_for(size_t column, const Silences::Silence& silence);

  const Plan& plan_;
  const Json& request_;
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
  TimeSet all_off_;     // And for over `max_silence`.
  std::map<size_t, const std::vector<std::map<Label, uint64_t>>*> passing_;
};

}  // namespace corrow
