#pragma once

#include <optional>
#include <vector>

#include "base/error.h"
#include "expr/program.h"
#include "search/pipeline/common_schema.h"
#include "search/pipeline/condition.h"
#include "search/pipeline/layer_choice.h"
#include "search/pipeline/role.h"
#include "search/pipeline/yield.h"
#include "search/spec/picks.h"
#include "search/spec/quality.h"
#include "search/spec/spec.h"

namespace corrow {

// For each anchor, the events of a role that lie in a window and meet a condition, the anchor's own aside.
struct Look {
  size_t role = 0;  // Index into Plan::roles.
  WindowEnd from;
  WindowEnd to;
  expr::Expression where;
  Condition condition;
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
};

// A look from one member alone, through the part of a veto's window that all that member's pairs share. An
// event that it matches drops them all, but for the pair of which it is the other member.
struct Thinning {
  // Without a condition, so many events and one more in this window drop a member, whichever they are.
  struct Dead {
    Offsets window;
    size_t spared = 0;
  };

  size_t veto;
  Look look;
  const Look* whole = nullptr;  // The veto's look, if this is all of it.
  bool sees_partner = false;    // The other member may lie in the window.
  std::optional<Dead> dead;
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
  int64_t enough = INT64_MAX;  // Any greater count would give the same answer.
  size_t first_column = 0;     // In Plan::near_schema.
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

  // Whether a friend gives this column of the schema.
  bool is_nullable(size_t column) const;

  bool is_member(size_t role) const {
    return role == kPromptRole || (role == kDelayedRole && search().window);
  }

  // A list keeps each column that is read of its events. This is how many to list, in place of `most` events
  // with a few dozen columns.
  size_t at_once(size_t most) const {
    constexpr size_t kFewColumns = 64;
    return needs.columns.size() <= kFewColumns ? most : most / needs.columns.size() * kFewColumns + 1;
  }

  // Holds the time from any pair's prompt to its delayed event.
  Offsets span() const { return {stretches.front().low, stretches.back().high}; }

  const SearchSpec& search() const { return request.search; }
  const Schema& schema() const { return columns.schema; }

  std::shared_ptr<const Timeline> timeline;
  SearchRequest request;
  PromptScope scope;
  PartTimes off;  // By the search's quality, without margins.
  Picks picks;
  Needs needs;
  CommonSchema columns;
  std::optional<std::array<size_t, 3>> position_columns;

  std::vector<EventRole> roles;
  std::vector<ClassPlan> classes;
  std::vector<VetoPlan> vetoes;
  std::vector<NearPlan> near;
  std::vector<EventCheck> event_checks;
  Schema near_schema;  // For each near, its count, its outputs and its sums. Last, any kThirdEventColumns.

  std::vector<Offsets> stretches;                  // The window; with shifts, Shifts::stretches().
  std::optional<expr::Program> within_span;        // Of two entries, if it has a window.
  Condition pair_condition;                        // The part of `where` that needs no near output.
  std::optional<expr::Program> near_where;         // The rest.
  std::array<std::vector<Thinning>, 2> thinnings;  // By the member's role.
  // Likewise, for a cut flow. Each is a veto's number, and a look from the member that has a match if one of
  // the veto's might for any of its pairs. Together with the whole thinnings, they stand for all the vetoes'
  // looks.
  std::array<std::vector<std::pair<size_t, Look>>, 2> suspicions;

  std::optional<LayerChooser> layer_chooser;

  size_t most_shifts_of_pair = 1;
  Nanos longest_window = 0;  // Of its pairs, with shifts that lie close, or of a look.

  // What the search has learnt so far. Only its speed depends on these.
  static constexpr size_t kWhereCheck = 0, kNearCheck = 1, kFirstVetoCheck = 2;
  mutable std::vector<Yield> check_yields;
  mutable std::array<std::vector<std::array<Yield, 2>>, 2> thinning_yields;  // The last is for those at hand.
  mutable std::array<MemberShare, 2> member_shares;
  mutable std::atomic<double> nanoseconds_per_row = 0;  // In the last step, if any.
  mutable std::atomic<size_t> batch = 1 << 12;          // Pairs to judge at once.

 private:
  expr::Program compile_anew(const expr::Expression& expression) const;

  mutable std::optional<std::map<expr::NodePtr, expr::Program>> compiled_{
      std::in_place};  // While it is made.
};

}  // namespace corrow
