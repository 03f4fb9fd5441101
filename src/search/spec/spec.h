#pragma once

#include <array>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/release.h"
#include "base/time_set.h"
#include "expr/expression.h"
#include "expr/lookup.h"
#include "index/timeline.h"
#include "index/times.h"

// A search request, parsed and checked. A missing cut is the Expression that passes everything.
//
// The names of quantities, tables and classes are written out in every expression. A class without `with`
// leaves no trace. One with it becomes
// `(its events cut) and INPUT`, where INPUT has Source::kClass and names an entry of SearchSpec::classes.
namespace corrow {

// No offset is larger, about 36 years, so a few may be added without overflow.
inline constexpr Nanos kMaxOffset = Nanos{1} << 60;

// Time differences from `low` to `high`, both included.
struct Offsets {
  Nanos low = 0;
  Nanos high = 0;
  bool operator==(const Offsets&) const = default;
};

// An event is in the class if it passes `events`, and `at_least` other events pass `with`, have
// `other.time - time` in `window`, and pass `where` (on kEvent and kOther).
struct ClassSpec {
  std::string name;
  expr::Expression events;
  expr::Expression with;
  Offsets window;
  expr::Expression where;
  uint32_t at_least = 1;

  // `events`, with each class in it as just its INPUT. That holds only for events which pass the class's own
  // `events`, so a chain of classes need not work out each earlier one again for each later one.
  expr::Expression brief_events() const;
};

// One end of a window: the time of `anchor` plus `offset`.
struct WindowEnd {
  expr::Subject anchor =
      expr::Subject::kPrompt;  // kPrompt or kDelayed; kMember exactly if there is `around`.
  Nanos offset = 0;
};

// "prompt" and "delayed", and any `around` in a search for single events, become kNone with that anchor.
enum class Around { kNone, kEither, kBoth };

// The events that a veto or a near looks at: all but the pair's own that pass `events`, lie from `from` to
// `to`, both included, and pass `where` (on kEvent, kPrompt, kDelayed and, given `around`, kMember).
struct LookSpec {
  // What it means to live time that one of SearchSpec::vetoes sees an event.
  enum class Use : uint8_t {
    kVeto,
    kNeed,  // Only then is the time live.
  };

  std::string name;  // A veto without one is called "veto N", from 1. No two steps of a cut flow share one.
  expr::Expression events;
  WindowEnd from;
  WindowEnd to;
  Around around = Around::kNone;
  expr::Expression where;
  expr::Subject place = expr::Subject::kPrompt;  // In which it looks around a shifted pair: see shifts.h.
  Use use = Use::kVeto;
  std::vector<expr::Input> implied_by;  // If it stands for a cut: the inputs of that class or near.
};

struct NamedValue {
  std::string name;
  expr::Expression value;
};

// Its values are on kEvent, kPrompt and kDelayed, and are named in full, as "mu_gap".
struct NearSpec {
  enum class Pick : uint8_t { kFirst, kLast, kClosest, kAll };

  LookSpec look;  // The count is called `look.name + "_count"`.
  Pick pick = Pick::kLast;
  std::optional<expr::Expression> closeness;  // Given kClosest, what is least for the event picked.
  std::vector<NamedValue> outputs;            // Of the event picked.
  std::vector<NamedValue> sums;               // Over all the events.

  std::vector<std::string> columns() const;  // The names of all that a cut can read of it.
};

// What a near that picks all gives of each event, after its name and `_`.
inline constexpr std::array<std::string_view, 3> kThirdEventColumns = {"run", "event", "address"};

struct RunRange {
  uint32_t first = 0;
  uint32_t last = 0;    // Included.
  bool single = false;  // Written as one number, so it must exist.
};

struct EventId {
  uint32_t run = 0;
  uint64_t event = 0;
  auto operator<=>(const EventId&) const = default;
};

// Edges of a length or a time, in numbers without a unit that may be meant as metres, centimetres or seconds.
struct BareEdges {
  std::string place;
  expr::Expression of;
  bool is_length = false;
  bool is_date = false;   // They are of `time` itself.
  bool is_large = false;  // They suit mm as well as cm. Any others are in doubt for being so small.
  expr::Range range;

  // Whether their size, or the snapshot's times, show that they are no metres or seconds.
  bool meet_events(const Timeline& timeline) const;
  [[noreturn]] void refuse() const;
};

// Of the parts of `quality` that are ever off, those that must be on for a pair to count, and its time to be
// live. So must each member's own part.
struct NeededParts {
  std::array<std::set<uint32_t>, 2>
      of_all;  // By every pair: at the prompt's time, and at the delayed event's.
  std::map<uint32_t, std::set<uint32_t>> of_part;  // By the pairs within one part, at both times.
  bool operator==(const NeededParts&) const = default;
};

class Shifts;
struct Quality;

struct SearchSpec {
  expr::Expression prompt;
  expr::Expression delayed;
  std::optional<Offsets> window;   // 0 <= low <= high. Nullopt: a search for single events.
  expr::Expression where;          // On kPrompt, kDelayed and near outputs.
  std::vector<ClassSpec> classes;  // Those with `with`, each after all that it uses.
  std::vector<LookSpec> vetoes;
  std::vector<NearSpec> near;
  // The near that picks all. Its look has no `around`, and once completed, `where` asks for its count.
  std::optional<size_t> every_third;
  std::shared_ptr<const Shifts> shifts;  // Given these, `vetoes` has each twice: once for each place.
  // Only in a search that stands for several: for each veto, one that sees no more than any of theirs.
  std::vector<LookSpec> sure_vetoes;

  // These restrict the prompt, all at once. prompt_scope() applies all but `events`.
  std::optional<std::vector<RunRange>> runs;
  std::optional<std::vector<Interval>> times;  // Ascending and disjoint.
  std::optional<std::vector<EventId>> events;  // Ascending and distinct.
  Nanos gap_margin = 0;
  // Whom they restrict, if the search says so. Given kBoth, they hold for the delayed event too.
  enum class ScopeOf : uint8_t { kPrompt, kBoth };
  std::optional<ScopeOf> scope_of;
  std::optional<TimeSet> delayed_times;  // What `times` was, if `prompt_times` has narrowed it.
  // The key `delayed_scope`, by which a good-run list holds for the delayed event too.
  struct DelayedScope {
    TimeSet runs{kAllTime};
    TimeSet times{kAllTime};
  };
  std::shared_ptr<const DelayedScope> delayed_scope;
  std::shared_ptr<const Quality> quality;  // Null if it has none. No member lies in its `off` time.
  NeededParts needed_parts;

  std::vector<std::string> columns;         // Of the rows: distinct, or empty for all.
  std::vector<NamedValue> defined;          // On kEvent. The rows have each for each member.
  std::vector<NamedValue> defined_of_pair;  // On kPrompt and kDelayed.
  std::vector<expr::Expression> tables;     // Each is a kLookup, on kEvent.
  std::vector<BareEdges> bare_edges;        // Of the tables.
  std::vector<std::string> warnings;
  std::vector<std::string> efficiency;  // The option, as it was given.
  std::vector<std::string> named;       // The same, and the columns of the nears in it.
  // For live time: the classes and nears by which a cut drops some pairs and not others, each with that cut.
  std::vector<std::pair<std::string, expr::Span>> partial_vetoes;

  Nanos delayed_margin() const { return scope_of == ScopeOf::kBoth ? gap_margin : 0; }
  // `prompt`, `delayed` and `where` as one cut on kPrompt, kDelayed and near outputs.
  expr::Expression pair_cut() const;
  // The same of `window`.
  expr::Expression window_cut() const;
};

// Of rates, a search gives only the counts: see live_time/inquiry.h.
enum class SearchOutput { kRows, kCount, kCutFlow, kHistogram, kLiveTime, kExplain, kRates };

struct AxisSpec {
  expr::Expression of;  // Sees what the search's `where` sees.
  expr::Edges edges;    // In ns, mm or MeV.
  std::optional<BareEdges> bare;
};

// The pairs whose chance of being vetoed gives the live time. Both members lie at one point.
struct ProbeSpec {
  uint64_t count = 100'000;  // Over the whole scope.
  uint64_t seed = 0;
  Offsets dt;                          // What the search allows; or just `mean_dt`, if that is at one end.
  std::optional<Nanos> mean_dt;        // Of the pairs, if it is given.
  expr::Expression volume;             // Where they may lie, within the cuts on position.
  std::optional<uint64_t> scope_time;  // Recorded in the whole scope, if the request has only a part of that.
  // The parts of `quality` that must be on at the prompt's time, and at the delayed event's, their own too.
  std::array<std::vector<uint32_t>, 2> needed_parts;
  bool no_negative_energy = false;  // In any event of the snapshot.
};

// The intervals for which live time is wanted, in place of runs.
struct PerSpec {
  static constexpr size_t kMostIntervals = 100'000;
  Nanos step = 0;  // If it is not 0, they run from each multiple of it to the next.
  std::vector<Interval> intervals;
};

// An operator that needs the last digits of a quotient or a product, which a float lacks if it is large.
struct DigitsNeeded {
  struct Term {
    expr::Expression operand;                 // It matters only if it is an integer.
    std::optional<expr::Expression> product;  // Or quotient, of `operand`. It matters only if it is a float.
  };
  expr::Span use;
  std::vector<Term> terms;
  std::vector<Term> against;  // If there are any, the digits are needed only where one of these is large too.
};

// What a search asks of the events around its prompts, whatever its cuts pass.
struct Needs {
  Offsets reach;                       // From a prompt, to any event that bears on its pairs.
  std::vector<Offsets> table_reaches;  // The same for those that are looked up in each of SearchSpec::tables.
  std::set<std::string> columns;       // That its expressions read.
  std::set<std::string> columns_beyond;  // Those that it reads of any event but a prompt.
  std::set<std::string> columns_around;  // Those that it reads of any event but a member.
  std::vector<expr::Expression> sums;    // Their outermost parts whose operator needs every digit.
  std::vector<DigitsNeeded> digits;
};

struct SearchRequest {
  SearchSpec search;
  SearchOutput output = SearchOutput::kRows;
  bool skims = true;
  std::vector<AxisSpec> axes;              // Of a histogram: one to four.
  std::optional<expr::Expression> weight;  // Likewise. It sees what an axis sees.
  ProbeSpec probes;
  std::optional<PerSpec> per;
  bool per_run = false;                // `per` is "run", as it is for live time and rates unless it is given.
  std::optional<expr::Expression> by;  // Of rates or a histogram: a column or quantity of kPrompt.
  std::string by_name;
  bool stands_for_several = false;     // Its pairs are those of a sweep's searches, and perhaps more.
  std::optional<Needs> needs;          // If so, those of its searches together.
  Level level = this_release().level;  // Query::level, by which all nodes must plan.
};

// The key by which a narrowed request keeps the columns of the whole. It is not for users to give.
inline constexpr const char* kVariantsKey = "variants";
// The key that holds SearchRequest::level. Each node sets it.
inline constexpr const char* kLevelKey = "level";
// The option, of a narrowed request only, that holds ProbeSpec::scope_time.
inline constexpr const char* kScopeTimeKey = "scope_time";
// The keys that hold those fields of ProbeSpec, which the gateway sets.
inline constexpr const char* kNeededPartsKey = "needed_parts";
inline constexpr const char* kNoNegativeEnergyKey = "no_negative_energy";
// The key by which rates ask for all values of `by` that the prompt's cut leaves open, whatever else it
// tests.
inline constexpr const char* kEveryValueKey = "every_value";

// Throws kInput with the place, the cause and the fix. Columns are checked later, against each run in
// reach, by making an expr::Program.
SearchRequest parse_search_request(const Json& request);

// The events that may be prompts.
struct PromptScope {
  TimeSet runs{kAllTime};  // Their run numbers, as intervals.
  TimeSet times{kAllTime};

  bool is_everything() const { return runs == PromptScope().runs && times == PromptScope().times; }
  std::span<const Interval> times_in(const Timeline::Run& run) const {
    return holds(runs, run.number) ? times : std::span<const Interval>();
  }
  // For each of `timeline.runs`, those of its times that lie within the run; or kAllTime, if `times` is that.
  std::vector<TimeSet> by_run(const Timeline& timeline) const;
  // Those of `times` that lie within one of `runs`.
  TimeSet all_times(const Timeline& timeline) const;
};

// It leaves out the time in which the whole detector is off, and the gap_margin after that. Throws kInput if
// a run named by a single number is not in the snapshot.
PromptScope prompt_scope(const SearchSpec& search, const Timeline& timeline);

}  // namespace corrow
