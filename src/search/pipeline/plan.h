#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "base/error.h"
#include "expr/program.h"
#include "search/pipeline/common_schema.h"
#include "search/pipeline/layer_choice.h"
#include "search/pipeline/plain_forms.h"
#include "search/pipeline/role.h"
#include "search/pipeline/tube.h"
#include "search/spec/picks.h"
#include "search/spec/quality.h"
#include "search/spec/spec.h"
#include "search/veto_yield.h"

namespace corrow {

// What an event in an anchor's window must satisfy to match it.
struct Condition {
  // The same condition in two steps: the event lies in a sphere, which a vector kernel tests, and passes
  // `rest`.
  struct Sphere {
    expr::Subject centre;
    double radius;
    double squared;  // The largest float64 whose square root is at most `radius`.
    expr::Expression rest_cut;
    std::optional<expr::Program> rest;
  };
  // Nothing but the sphere or the tube, if there is one, and equal integers.
  struct Plain {
    std::optional<Same> same;
    // Squared distances. Between the two, only `program` can tell.
    double sure = 0;
    double most = 0;
  };

  expr::Subject visitor = expr::Subject::kEvent;  // What `program` calls that event.
  std::optional<expr::Program> program;           // Nullopt if every event matches.
  std::optional<Sphere> sphere;
  std::optional<Tube> tube;  // It is part of `program`.
  std::optional<Plain> plain;
};

// For each anchor, the events of a role that lie in a window and meet a condition, the anchor's own aside.
struct Look {
  size_t role = 0;  // Index into Plan::roles.
  WindowEnd from;
  WindowEnd to;
  expr::Expression where;
  Condition condition;
  // Given only where the anchor is one member of a pair: the times from it at which the other may lie. That
  // one never counts, so it takes two events there to match.
  std::optional<Offsets> partner;
  uint32_t at_least = 1;  // It takes this many events to match. Only a class asks for more than one.
};

struct ClassPlan {
  std::string name;
  expr::Program events;
  Look look;
  bool is_nested = false;  // Another class uses it.
};

struct VetoPlan {
  std::string name;
  std::vector<Look> looks;  // A match in any drops the pair.
  expr::Subject place = expr::Subject::kPrompt;

  // For crowds, where each event has many pairs, two sets of looks from one member alone.
  std::vector<Look> surely;    // With a match in any, the veto drops all that member's pairs.
  std::vector<Look> possibly;  // It drops no pair whose members have a match in none.
};

struct NearPlan {
  std::vector<Look> looks;      // It sees the events that any of them matches.
  std::optional<Look> overlap;  // The events that two of them match.
  NearSpec::Pick pick = NearSpec::Pick::kLast;
  std::optional<expr::Program> closeness;
  std::optional<expr::Subject> nearest_to;  // If the closeness is just the distance from this member.
  std::vector<expr::Program> outputs;
  std::vector<expr::Program> sums;
  expr::Subject place = expr::Subject::kPrompt;
  size_t first_column = 0;  // In Plan::near_schema.
};

// Events that the search can't judge. None may lie within `reach` of a prompt in scope.
struct EventCheck {
  size_t role = 0;  // Has them all.
  Offsets reach;
  std::optional<expr::Expression> table;       // That lacks their keys.
  std::optional<expr::Conversion> conversion;  // Or that would round their values. It is about kEvent.
  std::optional<size_t> column;                // Or whose common type may not hold their values.
};

// A search request, compiled for the runs in its reach. Safe to use from many threads.
struct Plan {
  static constexpr size_t kPromptRole = 0;
  static constexpr size_t kDelayedRole = 1;  // Unless the search is for single events.

  // Throws kInput if the request is refused.
  Plan(const Json& json, std::shared_ptr<const Timeline> snapshot);
  // `variants` are those of CommonSchema, if the request's scope was narrowed.
  Plan(SearchRequest parsed, std::shared_ptr<const Timeline> snapshot, const Json& variants = {});
  ~Plan();

  // Throws kInput if some run in reach lacks a column that `expression` uses.
  expr::Program compile(const expr::Expression& expression) const;
  // Nullopt if it passes everything.
  std::optional<expr::Program> compile_cut(const expr::Expression& cut) const;
  // The sphere that `where` implies for the event that it calls `visitor`, if any.
  std::optional<Condition::Sphere> sphere_of(const expr::Expression& where, expr::Subject visitor) const;

  // Whether a friend gives this column of the schema.
  bool is_nullable(size_t column) const;

  bool is_member(size_t role) const {
    return role == kPromptRole || (role == kDelayedRole && search().window);
  }

  // Holds the time from any pair's prompt to its delayed event.
  Offsets span() const { return {stretches.front().low, stretches.back().high}; }

  const SearchSpec& search() const { return request.search; }
  const Schema& schema() const { return columns.schema; }

  std::shared_ptr<const Timeline> timeline;
  SearchRequest request;
  PromptScope scope;
  PartTimes off;                      // By the search's quality, without margins.
  std::array<TimeSet, 2> needed_off;  // When one of ProbeSpec::needed_parts is, with the `gap_margin`.
  Picks picks;
  Needs needs;
  CommonSchema columns;
  std::optional<std::array<size_t, 3>> position_columns;

  std::vector<Role> roles;
  std::vector<ClassPlan> classes;
  std::vector<VetoPlan> vetoes;
  std::vector<NearPlan> near;
  std::vector<EventCheck> event_checks;
  Schema near_schema;  // For each near, its count, its outputs and its sums. Last, any kThirdEventColumns.

  std::vector<Offsets> stretches;              // The window; with shifts, Shifts::stretches().
  std::optional<expr::Program> shifted_where;  // The part of `where` that needs the shift and no near output.
  Condition pair_condition;                    // The part that needs neither.
  std::optional<expr::Program> near_where;     // The rest.

  std::optional<LayerChooser> layer_chooser;

  mutable std::vector<VetoYield> veto_yields;
};

}  // namespace corrow
