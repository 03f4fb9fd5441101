#include "live_time/inquiry.h"

#include <algorithm>

#include "base/steps.h"
#include "expr/suggest.h"
#include "live_time/alarm.h"
#include "live_time/clauses.h"
#include "live_time/figures.h"
#include "live_time/friend_gaps.h"
#include "live_time/gaps.h"
#include "live_time/listings.h"
#include "live_time/outputs.h"
#include "live_time/probe_volume.h"
#include "live_time/questions.h"
#include "live_time/recorded_check.h"
#include "search/spec/friends.h"
#include "search/spec/implied_vetoes.h"
#include "search/spec/names.h"
#include "search/spec/scope.h"
#include "search/spec/shifts.h"
#include "search/spec/table_values.h"
#include "search/sweep/families.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;
using Question = Questions::Question;

constexpr uint64_t kStepsPerRow = 200;

// A row's run, or its start and end.
std::pair<int64_t, int64_t> key_of(const Json& row) {
  if (row.contains("start")) return {row["start"], row["end"]};
  return {row["run"], 0};
}

void require_known_names(const Plan& plan, const SpecEntry& search) {
  if (plan.search().efficiency.empty() || plan.timeline->segments.empty()) return;
  std::set<std::string> known{"r", "rho", "dt", "distance", "prompt", "delayed", kEvenVolume};
  for (const Timeline::Run& run : plan.timeline->runs)
    if (run.like_before == 0) known.insert_range(*run.schema | std::views::transform(&Field::name));
  for (const char* sort : {"define", "tables", "classes", "near"})
    known.insert_range(search[sort].members(SIZE_MAX) | std::views::keys);
  known.insert_range(plan.near_schema | std::views::transform(&Field::name));
  for (const SpecEntry& veto : search["vetoes"].items(SIZE_MAX))
    if (veto["name"].given()) known.insert(veto["name"].text());
  for (const std::string& name : plan.search().efficiency)
    // The text of a clause names it too.
    if (!known.contains(name) && name.find_first_of(" <>=&|(") == std::string::npos &&
        !name.ends_with(".events"))
      fail(Fault::kInput, "options.efficiency: {} is no column, quantity, table, class or near. {}",
           expr::quote(name), expr::suggest(name, std::vector(std::from_range, known), "names"));
}

// The recorded times at which a member may lie, given those of the prompts.
TimeSet times_of_members(const Plan& plan, const TimeSet& prompts) {
  if (!plan.search().window) return prompts;
  TimeSet reached;
  for (const auto& [start, end] : prompts)
    extend(reached, {shifted(start, plan.span().low), shifted(end, plan.span().high)});
  for (const TimeSet& allowed : {recorded_time(*plan.timeline), delayed_scope(plan.search(), *plan.timeline),
                                 probe_times(plan, Subject::kDelayed, {})})
    reached = common_times(reached, allowed);
  reached.append_range(prompts);
  return united(std::move(reached));
}

// Each row's keys, with its `recorded` if that is wanted. Time that is off is recorded all the same.
std::vector<Json> rows_of(Plan& plan, bool with_recorded) {
  SearchSpec search = plan.search();
  search.quality.reset();
  const PromptScope scope = std::exchange(plan.scope, prompt_scope(search, *plan.timeline));
  const LiveCells cells(plan, with_recorded ? gated_times(plan) : TimeSet{kAllTime});
  std::vector<Json> rows;
  if (with_recorded) {
    std::vector<LiveCells::Figures> figures;
    for (const LiveCells::Cell& cell : cells.all())
      figures.push_back({expr::Wide{cell.total} * (search.shifts ? std::ssize(search.shifts->all()) : 1)});
    rows = cells.report(figures).get<std::vector<Json>>();
  } else {
    for (size_t row = 0; row < cells.rows(); ++row) rows.push_back(cells.keys_of(row));
  }
  plan.scope = scope;
  return rows;
}

// The search for its prompts alone, without all that is about a pair.
Json of_prompts(const SpecEntry& search) {
  ReadTables tables;
  SearchSpec unused;
  const SearchNames names(search, tables, unused);
  Json singles = search.json();
  for (const char* key : {"delayed", "window", "shifts", "scope_of", "vetoes", "near", "where", "columns"})
    singles.erase(key);
  for (const char* sort : {"define", "tables"})
    for (const std::string& name : search[sort].members(SIZE_MAX) | std::views::keys)
      if (names.is_of_pair(name)) singles[sort].erase(name);
  return singles;
}

// The pairs of one value of `by`, in one part or in all.
struct Share {
  Question* live_time = nullptr;
  Question* counts = nullptr;   // Null if no count is needed.
  std::string part;             // Such as "module 2".
  Question* members = nullptr;  // A sample of its pairs' events, if two pairs could share one.
  Question *unvetoed = nullptr, *places = nullptr;  // Its pairs but for the vetoes by position, and a sample.
};

// One search of the request.
struct Asked {
  std::vector<Json> rows;                        // See rows_of().
  std::map<int64_t, std::vector<Share>> shares;  // By the value of `by`, or 0.
  Json clauses;
  double variance_per_count = 1;
  uint64_t members = 1;  // The events of one row, with a third that a near picks.
  bool has_pairs = false;
  uint64_t events = 0;                                 // No more can be members.
  std::optional<Subject> place_of;                     // The member whose places must fill the volume.
  Json by_position = Json::array({kLooksByPosition});  // For kWithoutKey.
};

// As Json::update(), which would copy each value, and again whenever the object grows.
void add_all(Json& report, Json more) {
  for (const auto& entry : more.items()) report.emplace(entry.key(), nullptr);
  for (const auto& entry : more.items()) report[entry.key()] = std::move(entry.value());
}

Json empty_report(const Timeline& timeline) {
  return {{"count", 0},
          {"entries", 0},
          {"watermark", timeline.watermark},
          {"runs_end", end_of_runs(timeline)},
          {"final_until", timeline.watermark},
          {"warnings", Json::array()}};
}

// A negative gain shuts its time out only if no energy is negative, so that is looked up, and not assumed.
void note_sign_of_energies(Json& request, const Ask& ask) {
  if (!SpecEntry(request, "")["search"]["tables"].given()) return;
  try {
    if (std::ranges::none_of(events_watched(parse_search_request(request).search), [](const Watch& each) {
          return each.table && lookups_in(*each.table).front().root().table->range.low < 0;
        }))
      return;
    const Json count{{"output", "count"},
                     {"search", {{"prompt", "energy < 0"}}},
                     {kLevelKey, request.value(kLevelKey, this_release().level)}};
    if (ask(count, nullptr)["count"] == 0) request[kNoNegativeEnergyKey] = true;
  } catch (const Error& error) {
    if (error.fault() != Fault::kInput) throw;  // Some run has no `energy`, or the search will be refused.
  }
}

class Inquiry {
 public:
  Inquiry(Json request, std::shared_ptr<const Timeline> timeline, const Ask& ask)
      : timeline_(std::move(timeline)),
        ask_(ask),
        base_(std::move(request)),
        gives_rates_(base_.at("output") == "rates") {
    if (SpecEntry(base_, "")["sweep"].given()) {
      read_families(base_, *timeline_);
      sweep_ = std::move(base_["sweep"]);
    } else {
      parse_search_request(base_);
    }
    base_.erase("sweep");
    for (const char* key : {"search", "options"})
      if (base_[key].is_null()) base_[key] = Json::object();
    by_ = base_["options"].value("by", Json());
    base_["output"] = "live_time";
  }

  Json answer() && {
    const Json sweep = sweep_.is_null() ? Json::array({Json::object()}) : sweep_;
    std::vector<Asked> searches(sweep.size());
    // The strictest cut of a sweep is mostly at one of its ends, and spares the Alarm a census of the others.
    std::vector order(std::from_range, std::views::iota(size_t{0}, sweep.size()));
    std::rotate(order.begin() + 1, order.end() - (order.size() > 1), order.end());
    size_t rows = 0;
    for (const size_t place : order) {
      const std::string label = sweep_.is_null() ? "" : std::format("sweep[{}]: ", place);
      searches[place] = in_place(place, [&] { return prepare(sweep[place], label); });
      for (const auto& shares : searches[place].shares | std::views::values)
        rows += shares.size() * searches[place].rows.size();
      if (rows > kMostRateRows)
        fail(Fault::kInput, "live time: the rows of all parts are over the limit of {}. {}", kMostRateRows,
             place > 0 ? kSplitTheSweep : "Ask for fewer runs or intervals at a time.");
    }
    counts_.ask_all(by_.is_null() ? kMostSweptSearches : 1, whole_);
    live_times_.ask_all(kMostSweptSearches, whole_);
    take_samples(searches);
    if (sweep_.is_null())
      add_all(whole_, report_of(searches[0]));
    else
      for (const Asked& search : searches) {
        Json report = report_of(search);
        whole_["sweep"].push_back(std::move(report));
      }
    return std::move(whole_);
  }

 private:
  template <class Work>
  std::invoke_result_t<Work> in_place(size_t place, Work work) const {
    return sweep_.is_null() ? work() : for_place(place, work);
  }

  Asked prepare(const Json& changes, const std::string& label) {
    Json request = base_;
    request["search"].update(changes);
    Plan plan(request, timeline_);
    const SpecEntry search(request["search"], "");
    if (plan.search().events)
      fail(Fault::kInput, "live time: picked `events` cover no time. Use `runs` or `times`.");
    require_longest_gap(plan.search(), gives_rates_ ? "rates" : "live time");
    require_decided(plan.search());
    if (!detector_ || changes.contains("quality") || std::exchange(has_own_quality_, false)) {
      gaps_.reset(), alarm_.reset();
      detector_.emplace(plan);
      has_own_quality_ = changes.contains("quality");
    }
    const Detector& detector = *detector_;
    const PairParts pairs(detector, plan);
    require_known_names(plan, search);
    const LiveCells cells(plan, gated_times(plan));
    const SortedClauses sorted = sort_clauses(plan, detector, pairs);
    require_parts_of_vetoes(plan, pairs, request, cells.times());
    if (needs_volume(plan.search())) const ProbeVolume checked(volume_of(plan.request));
    if (gives_rates_) require_friends_cover(plan, request, cells, ask_);
    require_no_silence(plan, pairs, request, cells.times());
    require_known_ends(*timeline_, cells.times());

    const std::optional<Expression>& by = plan.request.by;
    std::vector<int64_t> values(by ? 0 : 1);
    if (pairs.is_by_part())
      for (const auto& [part, is_allowed] :
           std::views::zip(detector.labels, detector.allows(pairs.needs()[0].cut))) {
        if (is_allowed) values.push_back(part[0]);
      }
    else if (by)
      values = values_of(request);
    auto cut_for = [&](int64_t value) {
      return std::format("{} == {}",
                         request.contains(kByClassKey) ? plan.request.by_name : as_written_in(search, by_),
                         value);
    };
    Asked asked{.rows = rows_of(plan, !gives_rates_),
                .clauses = sorted.report,
                .variance_per_count = variance_per_count(plan.search()),
                .members = 1U + plan.search().window.has_value() + plan.search().every_third.has_value(),
                .has_pairs = plan.search().window.has_value()};
    for (const uint32_t run : runs_with(*timeline_, gaps_.value().times()))
      asked.events += timeline_->runs[run].rows;
    for (const LookSpec& veto : plan.search().vetoes)
      if (!veto.implied_by.empty() && reads_place_of_pair(veto.where))
        asked.by_position.push_back(kLooksByPosition + veto.name);
    if (needs_volume(plan.search()) && !std::ranges::contains(plan.search().efficiency, kEvenVolume))
      asked.place_of = asked.has_pairs && !vetoes_read_place_of(plan.search(), Subject::kPrompt)
                           ? Subject::kDelayed
                           : Subject::kPrompt;

    const bool sums_parts =
        pairs.lie_in_one() && !pairs.is_by_part() &&
        (sorted.gates_by_part || pairs.differ_in_outages() || vetoes_read(plan, request, detector));
    // Many parts may need the same thousands of others, so each list is made once.
    std::map<PairParts::Needed, Questions::Group*> groups;
    auto group_of = [&](std::optional<size_t> part) -> Questions::Group& {
      const auto [known, is_new] = groups.try_emplace(pairs.further_needed(part));
      if (is_new) known->second = &live_times_.group({{kNeededPartsKey, pairs.all_needed(known->first)}});
      return *known->second;
    };
    for (const int64_t value : values) {
      Expression also;
      std::vector<std::string> cuts;
      if (by) {
        also = Expression::of(expr::Op::kEqual, {by->with_subject(Subject::kPrompt, Subject::kEvent),
                                                 Expression::of(expr::Number::of(expr::Wide{value}))});
        cuts.push_back(cut_for(value));
      }
      std::vector<Share>& shares = asked.shares[value];
      auto add_share = [&](std::optional<size_t> part, bool is_summed) {
        shares.push_back(share_of(search, changes, label, cuts, is_summed, group_of(part)));
        if (is_summed) shares.back().part = detector.text_of(detector.labels[part.value()]);
      };
      if (!sums_parts) {
        add_share(pairs.is_by_part() ? detector.quality->part_with({&value, 1}) : std::nullopt, false);
        continue;
      }
      for (const size_t part : pairs.with_pairs(also)) {
        cuts.push_back(detector.cut_for(part));
        add_share(part, true);
        cuts.pop_back();
      }
    }
    return asked;
  }

  // The searches of a sweep share what is learnt here, as long as their scopes are the same.
  void require_no_silence(const Plan& plan, const PairParts& pairs, const Json& request,
                          const TimeSet& prompts) {
    if (TimeSet times = times_of_members(plan, prompts); !gaps_ || gaps_->times() != times)
      gaps_.emplace(detector_.value(), *timeline_, std::move(times), request, ask_);
    gaps_->require_none(pairs.needs());
    // A shorter reach can hold no silence, and would bring in the whole of the next run.
    const bool reaches_far = std::max(plan.span().high, -plan.span().low) > std::ranges::min(gaps_->limits());
    const TimeSet& judged = reaches_far ? gaps_->times() : prompts;
    const TimeSet in_scope = common_times(gaps_->times(), LiveCells(plan, {kAllTime}).times());
    require_events_in_odd_cells(plan, detector_.value(), pairs,
                                reaches_far || plan.search().shifts ? gaps_->times() : in_scope, request,
                                ask_);
    if (!alarm_ || alarm_->times() != judged)
      alarm_.emplace(detector_.value(), *timeline_, judged, gaps_->limits(), ask_);
    alarm_->require_none(plan, pairs, request);
  }

  // A probe has the pair's columns only where those name its part. The refusal lists their values.
  void require_parts_of_vetoes(const Plan& plan, const PairParts& pairs, const Json& request,
                               const TimeSet& prompts) const {
    for (const LookSpec& veto : plan.search().vetoes) {
      for (const expr::Input& input : veto.where.inputs()) {
        if (!probes_lack(input) || !is_users_column(input) ||
            std::ranges::contains(pairs.fixed_inputs(), input) ||
            !holds_equal(plan.search(), *detector_->quality, input.name) ||
            plan.compile(expression_of(input)).type() == Type::kFloat64)
          continue;
        CensusSpec spec{{{.parts = detector_.value().names}}};
        std::vector<std::string>& columns = spec.columns[0].parts;
        if (std::ranges::contains(columns, input.name)) continue;
        columns.push_back(input.name);
        const Hearing seen =
            take_census(spec, runs_with(*timeline_, prompts), kMaxOffset, request, *timeline_, ask_)[0];
        fail(Fault::kInput,
             "live time: the veto `{0}` depends on `{1}` of the pair. If it is to cost no live time, give "
             "{2}. If `{1}` names the detector's parts, add this to `quality`:{3}",
             veto.name, input.name, efficiency_with(plan.search().efficiency, {input.name}),
             as_parts(columns, std::vector(std::from_range, seen | std::views::keys)));
      }
    }
  }

  // Whether a veto depends on the pair's part. It has a cost in each, even if `efficiency` names the column.
  static bool vetoes_read(const Plan& plan, const Json& request, const Detector& parts) {
    auto any_reads = [&](const SearchSpec& search) {
      return std::ranges::any_of(search.vetoes, [&](const LookSpec& veto) {
        return std::ranges::any_of(veto.where.inputs(), [&](const expr::Input& input) {
          return parts.has(input.name) && input.subject != Subject::kEvent;
        });
      });
    };
    std::vector<std::string> others = plan.search().efficiency;
    if (std::erase_if(others, [&](const std::string& name) { return parts.has(name); }) == 0)
      return any_reads(plan.search());
    Json unnamed = request;
    unnamed["options"]["efficiency"] = others;
    return any_reads(parse_search_request(unnamed).search);
  }

  // `cuts` narrow the prompt to the share. If it `is_a_part`, the last does so to that part.
  Share share_of(const SpecEntry& search, const Json& changes, std::string label,
                 std::span<const std::string> cuts, bool is_a_part, Questions::Group& of_live_time) {
    auto narrowed = [&](std::span<const std::string> more) {
      Json own = changes;
      if (!more.empty()) own["prompt"] = joined(search["prompt"], more);
      return own;
    };
    for (const std::string& each : cuts) label += std::format("for {}: ", each);
    std::erase(label, '`');
    Share share{&Questions::add(of_live_time, narrowed(cuts), label)};
    if (gives_rates_ || is_a_part)
      share.counts =
          &Questions::add(counts_.group({{"output", "rates"}}), narrowed(cuts.last(is_a_part)), label);
    return share;
  }

  // A count says how thinly to sample, and a sample of places where to probe. So they are asked for in turn.
  void take_samples(std::span<Asked> searches) {
    auto for_each_share = [&](auto step) {
      for (Asked& asked : searches)
        for (auto& [value, shares] : asked.shares)
          for (Share& share : shares) step(asked, value, share);
      Json unused = whole_;
      samples_.ask_all(kMostSweptSearches, unused);
    };
    Json without_by = base_["options"];
    without_by.erase("by");
    auto ask = [&](const Share& share, Json keys, const Json& others = {{"output", "rates"}}) {
      keys.update(others);
      keys["options"] = without_by;
      return &Questions::add(samples_.group(keys), share.live_time->changes, share.live_time->label);
    };
    auto pairs_of = [](const Json* counts) {
      return counts ? std::ranges::fold_left((*counts)["counts"].get<std::vector<uint64_t>>(), uint64_t{0},
                                             std::plus())
                    : 0;
    };
    for_each_share([&](const Asked& asked, int64_t value, Share& share) {
      if (const uint64_t pairs = pairs_of(counts_of(share.counts, value));
          gives_rates_ && asked.members > 1 && pairs > 1)
        share.members = ask(share, {{kSampleKey, member_sample(std::min(asked.members * pairs, asked.events) +
                                                               (asked.members > 2 ? 2 * pairs : 0))}});
      if (asked.place_of) share.unvetoed = ask(share, {{kWithoutKey, asked.by_position}});
    });
    for_each_share([&](const Asked& asked, int64_t, Share& share) {
      if (const uint64_t pairs = pairs_of(counts_of(share.unvetoed, 0)); pairs > 0)
        share.places =
            ask(share, {{kWithoutKey, asked.by_position},
                        {kSampleKey, member_sample(std::min(pairs, asked.events), asked.place_of)}});
    });
    for_each_share([&](const Asked&, int64_t, Share& share) {
      if (share.places && !share.places->report["places"].empty())
        ask(share, {{kPlacesKey, share.places->report["places"]}},
            share.live_time->group.keys);  // It can only refuse.
    });
  }

  // Those that the prompt's cut leaves open, whether or not they are in a pair.
  std::vector<int64_t> values_of(Json request) const {
    request["search"] = of_prompts(SpecEntry(request["search"], ""));
    request["options"].erase("dt");
    request["output"] = "rates";
    request[kEveryValueKey] = true;
    const Json report = ask_(request, nullptr);
    std::vector<int64_t> values;
    for (const Json& each : report["counts"]) values.push_back(each["value"]);
    return values;
  }

  // Null if it has no pairs.
  static const Json* counts_of(const Question* question, int64_t value) {
    if (question == nullptr || question->report.is_null()) return nullptr;
    const auto& all = question->report["counts"].get_ref<const Json::array_t&>();
    const auto own = std::ranges::lower_bound(all, value, {},
                                              [](const Json& each) { return each["value"].get<int64_t>(); });
    const bool has_pairs =
        own != all.end() && (*own)["value"] == value &&
        std::ranges::any_of((*own)["counts"], [](const Json& count) { return count != 0; });
    return has_pairs ? &*own : nullptr;
  }

  // By the keys of their rows.
  static std::map<std::pair<int64_t, int64_t>, PartFigures> figures_of(const Share& share, int64_t value,
                                                                       const Asked& asked) {
    std::map<std::pair<int64_t, int64_t>, PartFigures> figures;
    take_steps(kStepsPerRow * asked.rows.size());
    const Json* counts = counts_of(share.counts, value);
    for (const Json& row : share.live_time->report["live_time"]) figures[key_of(row)].live_time = &row;
    if (counts) {
      const Json& squares = (*counts)[counts->contains("squares") ? "squares" : "counts"];
      for (size_t index = 0; const Json& row : share.counts->report["rows"]) {
        PartFigures& own = figures[key_of(row)];
        own.count = (*counts)["counts"][index];
        // Rows that share an event come and go together. Those of one pair share two, and so count once less.
        const double alone = squares[index].get<double>() * asked.variance_per_count, count = own.count;
        const double sharing = share.members ? share.members->report["sharing"][index].get<double>() : 0;
        own.variance = std::max(alone, count * (1 + sharing) - (asked.has_pairs ? alone - count : 0));
        ++index;
      }
    }
    double count = 1, live = 0;  // One pair more, since none in a short time shows little.
    for (const PartFigures& each : figures | std::views::values)
      count += static_cast<double>(each.count), live += live_of(each);
    for (PartFigures& each : figures | std::views::values)
      each.usual_rate = count / std::max(live, 1.0) * 1e9;
    return figures;
  }

  // The rows go by run or interval, and then by value.
  Json report_of(const Asked& asked) {
    Json::array_t rows(asked.rows.size() * asked.shares.size());
    int64_t count = 0;
    std::set<std::string> lacking;
    for (size_t place = 0; const auto& [value, shares] : asked.shares) {
      std::vector all(std::from_range, shares | std::views::transform([&](const Share& share) {
                                         return figures_of(share, value, asked);
                                       }));
      for (const auto& [index, keys] : std::views::enumerate(asked.rows)) {
        take_steps(kStepsPerRow * (1 + shares.size()));
        Json& row = rows[index * asked.shares.size() + place] = keys;
        std::vector<PartFigures> parts;
        for (auto& figures : all) count += parts.emplace_back(figures[key_of(keys)]).count;
        if (!by_.is_null()) row[by_.get<std::string>()] = value;
        gives_rates_ ? add_rate(row, parts, asked.variance_per_count) : add_live_time(row, parts);
        if (!gives_rates_) row["recorded"] = keys["recorded"];
        for (const auto& [share, part] : std::views::zip(shares, parts))
          if (row["live"] != 0 && !is_live(part)) lacking.insert(share.part);
      }
      ++place;
    }
    for (const std::string& part : lacking)
      warn(
          whole_,
          std::format(
              "In some rows {} is never live, so their rate is the sum of the others'. Use `by` to see each.",
              part));
    const char* const key = gives_rates_ ? "rates" : "live_time";
    Json report = {{"count", gives_rates_ ? count : 0}, {key, nullptr}, {"clauses", asked.clauses}};
    report[key] = std::move(rows);
    return report;
  }

  const std::shared_ptr<const Timeline> timeline_;
  const Ask& ask_;
  Json base_;  // The request for the live time, without its sweep.
  const bool gives_rates_;
  Json sweep_, by_;
  Json whole_ = empty_report(*timeline_);
  std::optional<Detector> detector_;  // These three are of the search before.
  std::optional<Gaps> gaps_;
  std::optional<Alarm> alarm_;
  bool has_own_quality_ = false;
  Questions counts_{base_, ask_}, live_times_{base_, ask_}, samples_{base_, ask_};
};

}  // namespace

bool is_inquiry(std::string_view output) {
  return output == "live_time" || output == "rates" || is_listing(output);
}

Json inquire(Json request, const std::shared_ptr<const Timeline>& timeline, const Ask& ask) {
  note_sign_of_energies(request, ask);
  if (!is_listing(request.value("output", ""))) return Inquiry(std::move(request), timeline, ask).answer();
  Json report = empty_report(*timeline);
  add_all(report, listing(request, timeline, ask));
  return report;
}

}  // namespace corrow
