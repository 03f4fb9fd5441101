#pragma once

#include <optional>
#include <vector>

#include "expr/estimate.h"
#include "search/exact/plain_forms.h"
#include "search/exact/tube.h"
#include "search/spec/spec.h"
#include "search/veto_yield.h"

// The coarse pass looks at a segment's sketch, and says no, yes or maybe to each pair. The exact engine then
// judges the maybes.
//
// Why it never says no to a pair, nor yes to what isn't one:
// 1. A row's values lie within the book's entries for its codes, and its time within its tick.
// 2. An expression is estimated from those by interval arithmetic, in the order in which it is worked out.
//    Rounding keeps order, so the estimate holds the true value. What has no bound, such as a near's sum,
//    may be anything.
// 3. Masks, skims, screens and lags only pass over entries that can't match. They decide nothing else.
// 4. A veto or a class says yes for events that surely match, and no only if none may. Where its window may
//    reach another segment, or would take long, it says maybe instead.
// 5. A prompt whose pair window may reach another segment is left to the exact engine, and so is a crowd.
namespace corrow {
struct Plan;
}

namespace corrow::coarse {

enum Verdict : uint8_t { kNo, kMaybe, kYes };
inline Verdict negation(Verdict verdict) { return static_cast<Verdict>(kYes - verdict); }

class Limits;

// An expression, with what each of its inputs reads.
struct Formula {
  // The columns are the plan's, and then these.
  enum Extra : uint8_t { kR, kRho, kExtras };

  expr::Estimator estimator;
  std::vector<size_t> columns;  // SIZE_MAX for an input that is none.
  std::vector<size_t> others;   // Of a class or a near column: its number.

  std::shared_ptr<Limits> limits;  // Only of a filter's term.
};

// A cut on one event. It passes if every term and class does, and one filter of each choice.
struct Filter {
  struct Literal {
    size_t index;  // Of a class.
    bool negated;
  };

  std::vector<Literal> classes;
  std::vector<Formula> terms;
  std::vector<std::vector<Filter>> choices;
};

// What an event must satisfy beside those that it is held against.
struct Match {
  struct Sphere {
    expr::Subject centre;
    double radius;
    double sure_radius;  // Within it, only `rest` is left to test.
  };

  expr::Subject visitor = expr::Subject::kEvent;
  std::optional<Sphere> sphere;
  std::optional<Same> same;
  std::optional<Formula> rest;  // All but those two.
  std::optional<Tube> tube;     // It is part of `rest` too.
};

struct Look {
  size_t filter = 0;
  WindowEnd from;
  WindowEnd to;
  Match match;
  uint32_t at_least = 1;
  bool is_of_one_member =
      false;  // Of a veto: it sees the same for all pairs of the one that it is measured from.
};

// How far its window reaches from the events that it is measured from.
inline Nanos reach_of(const Look& look) { return std::max({Nanos{0}, -look.from.offset, look.to.offset}); }

struct Class {
  size_t events;  // A filter.
  Look look;
};

struct Veto {
  std::vector<Look> looks;
  // Only for a sweep: they see no more than any of its searches' vetoes, while `looks` see no less.
  std::optional<std::vector<Look>> sure_looks;
  expr::Subject place = expr::Subject::kPrompt;
};

struct Near {
  std::vector<Look> looks;
  NearSpec::Pick pick = NearSpec::Pick::kLast;
  size_t first_column = 0;       // In the plan's near schema: its count, which its outputs follow.
  std::vector<Formula> outputs;  // Empty if the event that is picked can't be told.
};

// An event of the filter, this long before a member, drops all its pairs. It is never one of the pair.
struct DeadTime {
  size_t filter;
  Offsets before;
};

// A search, compiled for the coarse pass. Safe to use from many threads.
struct Plan {
  explicit Plan(const corrow::Plan& exact);

  std::vector<Filter> filters;  // The first are the exact plan's roles.
  std::vector<Class> classes;
  std::vector<Veto> vetoes;
  std::array<std::vector<DeadTime>, 2> dead_times;  // Of the prompt, and of the delayed event.
  std::array<std::vector<Look>, 2> member_looks;    // Likewise. A match drops all the event's pairs.
  Match pair;                                       // The part of `where` that reads no near.
  std::optional<Formula> near_where;                // The rest.
  std::vector<Near> near;                           // That it reads.

  // Of the vetoes, and then of the other steps that may be dear: see Join::take_dear_steps().
  enum DearStep : uint8_t { kPromptCut, kDelayedCut, kWhere, kNearWhere, kDearSteps };
  mutable std::vector<VetoYield> yields;
  mutable std::array<std::vector<VetoYield>, 2> member_yields;
};

}  // namespace corrow::coarse
