#include "live_time/inquiry.h"

#include <algorithm>
#include <cmath>

#include "expr/suggest.h"
#include "live_time/clauses.h"
#include "live_time/figures.h"
#include "live_time/friend_gaps.h"
#include "live_time/gates.h"
#include "live_time/outages.h"
#include "live_time/outputs.h"
#include "live_time/questions.h"
#include "live_time/run_ends.h"
#include "live_time/uneven_pairs.h"
#include "search/spec/implied_vetoes.h"
#include "search/spec/names.h"
#include "search/spec/probe_dt.h"
#include "search/spec/scope.h"
#include "search/spec/shifts.h"
#include "search/sweep/families.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;
using Question = Questions::Question;

// A row's run, or its start and end.
std::pair<int64_t, int64_t> key_of(const Json& row) {
  if (row.contains("start")) return {row["start"], row["end"]};
  return {row["run"], 0};
}

void require_known_names(const Plan& plan, const SpecEntry& search) {
  if (plan.search().efficiency.empty() || plan.timeline->segments.empty()) return;
  std::set<std::string> known{"r", "rho", "dt", "distance"};
  for (const Timeline::Run& run : plan.timeline->runs)
    if (run.like_before == 0) known.insert_range(*run.schema | std::views::transform(&Field::name));
  for (const char* sort : {"define", "tables", "classes", "near"})
    known.insert_range(search[sort].members(SIZE_MAX) | std::views::keys);
  known.insert_range(plan.near_schema | std::views::transform(&Field::name));
  for (const std::string& name : plan.search().efficiency)
    // A value or a cut that matches no silence settles nothing, so it needs no check.
    if (!known.contains(name) && name.find_first_of(" <>=&|(") == std::string::npos)
      fail(Fault::kInput, "options.efficiency: {} is no column, quantity, table, class or near. {}",
           expr::quote(name), expr::suggest(name, std::vector(std::from_range, known), "names"));
}

// Whether each run has some of the counts in this report, at half the mean rate or more.
bool fills_every_run(const Json& report, const LiveCells& cells) {
  std::map<uint32_t, double> lacking;
  const double least_rate =
      std::max(report["count"].get<double>(), 1.0) / static_cast<double>(cells.scope_time()) / 2;
  for (const LiveCells::Cell& cell : cells.all())
    lacking[cell.run] += least_rate * static_cast<double>(cell.total);
  for (size_t index = 0; const Json& row : report["rows"])
    lacking[row["run"]] -= report["counts"][0]["counts"][index++].get<double>();
  return std::ranges::all_of(lacking | std::views::values, [](double count) { return count <= 0; });
}

// Whether the window lasts for over a mean gap between the events of some run in scope.
bool holds_several(Nanos window, const Timeline& timeline, const LiveCells& cells) {
  return std::ranges::any_of(cells.all(), [&](const LiveCells::Cell& cell) {
    const Timeline::Run& run = timeline.runs[cell.run_index];
    return expr::Wide{window} * run.rows > total_time(run.recorded);
  });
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

// As a sweep would give them.
Json changes_between(const Json& search, Json other) {
  for (const auto& [key, value] : search.items())
    if (other.emplace(key, nullptr).first.value() == value) other.erase(key);
  return other;
}

Json keys_for(const std::array<TimeSet, 2>& off) {
  Json keys = Json::object();
  for (const auto& [place, times] : std::views::enumerate(off))
    for (const auto& [start, end] : times) keys[kOffKey][place].push_back({start, end});
  return keys;
}

// The pairs of one value of `by`, in one part or in all.
struct Share {
  Question* live_time = nullptr;  // Null if it was refused for a silence.
  Question* counts = nullptr;     // Null if no count is needed.
  std::string part;               // Such as "module 2".
  std::string refusal;
  std::vector<Question*>
      members;  // If pairs share events: they count the prompts, the delayed events, and both.
  Question* accidentals = nullptr;  // And then under a `where`, the pairs of the next window.
};

// One search of the request.
struct Asked {
  std::vector<Json> rows;                        // The keys of each.
  std::map<int64_t, std::vector<Share>> shares;  // By the value of `by`, or 0.
  Json clauses;
  double variance_per_count = 1;
  RunEnds ends;
  std::shared_ptr<const Shifts> shifts;
  Nanos window = 0;  // Its length.
};

class Inquiry {
 public:
  Inquiry(const Json& request, std::shared_ptr<const Timeline> timeline, const Ask& ask)
      : timeline_(std::move(timeline)),
        ask_(ask),
        base_(request),
        gives_rates_(request.at("output") == "rates") {
    if (SpecEntry(request, "")["sweep"].given()) {
      read_families(request, *timeline_);
      sweep_ = request["sweep"];
    } else {
      parse_search_request(request);
    }
    base_.erase("sweep");
    for (const char* key : {"search", "options"})
      if (base_[key].is_null()) base_[key] = Json::object();
    by_ = base_["options"].value("by", Json());
    base_["output"] = "live_time";
    singles_ = base_;
    singles_.update({{"output", "rates"}, {"search", nullptr}});
    for (const char* key : {"dt", "by"}) singles_["options"].erase(key);
  }

  Json answer(const std::function<void(size_t)>& make_room) && {
    const Json sweep = sweep_.is_null() ? Json::array({Json::object()}) : sweep_;
    std::vector<Asked> searches;
    size_t rows = 0;
    for (const Json& changes : sweep) {
      const std::string label = sweep_.is_null() ? "" : std::format("sweep[{}]: ", searches.size());
      searches.push_back(in_place(searches.size(), [&] { return prepare(changes, label); }));
      for (const auto& shares : searches.back().shares | std::views::values)
        rows += shares.size() * searches.back().rows.size();
      if (rows > kMostRateRows)
        fail(Fault::kInput, "live time: the rows of all parts are over the limit of {}. {}", kMostRateRows,
             searches.size() > 1 ? kSplitTheSweep : "Ask for fewer runs or intervals at a time.");
      make_room(rows);
    }
    counts_.ask_all(by_.is_null() ? kMostSweptSearches : 1, whole_);
    for (size_t place = 0; place < searches.size(); ++place)
      in_place(place, [&] { judge_counts(searches[place]); });
    live_times_.ask_all(kMostSweptSearches, whole_);
    live_times_.for_each(
        kPlacesKey, [&](const Json& request, Json& report) { mend_for_uneven_pairs(request, report, ask_); });
    Json unused = whole_;
    members_.ask_all(kMostSweptSearches, unused);
    accidentals_.ask_all(by_.is_null() ? kMostSweptSearches : 1, unused);
    if (sweep_.is_null())
      whole_.update(report_of(searches[0]));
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
    const Plan plan(request, timeline_);
    const SpecEntry search(request["search"], "");
    if (plan.search().events)
      fail(Fault::kInput, "live time: picked `events` cover no time. Use `runs` or `times`.");
    require_known_names(plan, search);
    const LiveCells cells(plan, probe_times(plan, Subject::kPrompt, plan.request.probes.dt.low));
    if (gives_rates_) require_friends_cover(plan, request, cells, ask_);
    const std::optional<Expression>& by = plan.request.by;
    const std::vector<int64_t> values = by ? values_of(request) : std::vector<int64_t>(1);
    auto cut_for = [&](int64_t value) {
      return std::format("{} == {}",
                         request.contains(kByClassKey) ? plan.request.by_name : as_written_in(search, by_),
                         value);
    };
    std::vector<std::string> prompts;  // Of each row's events, if they differ.
    if (by && !std::ranges::all_of(by->inputs(), is_run_or_time))
      for (const int64_t value : values)
        prompts.push_back(joined(search["prompt"], std::array{cut_for(value)}));

    SortedClauses sorted = sort_clauses(plan, cells.times());
    count_calibrations(request, cells, prompts, sorted);
    sorted.unruled.require_none(plan.search());
    const Parts named(plan), modules(plan, plan.request.probes.parts ? Naming() : modules_of(plan));
    Outages outages = outages_of(plan, request, cells, prompts, named, modules);
    const Parts& parts = outages.parts();

    Asked asked{.clauses = sorted.report,
                .variance_per_count = variance_per_count(plan.search()),
                .ends = RunEnds(*timeline_, cells),
                .shifts = plan.search().shifts};
    const LiveCells rows = gives_rates_ ? LiveCells(plan, {kAllTime}) : cells;
    for (size_t row = 0; row < rows.rows(); ++row) asked.rows.push_back(rows.keys_of(row));

    const bool is_by_part = by && parts.inputs(Subject::kPrompt) == std::vector{by->root().input};
    const bool sums_parts =
        !is_by_part && parts.hold_pairs &&
        (sorted.gates_by_part || vetoes_read(plan, request, parts) || outages.differ_by_part());
    if (plan.search().window) {
      const auto [low, high] = possible_dt(plan.search());
      asked.window = high - low;
    }
    const bool shares_events =
        gives_rates_ && (asked.shifts || holds_several(asked.window, *timeline_, cells));
    Json to_singles;
    if (shares_events) {
      Json singles = of_prompts(search);
      if (singles_["search"].is_null()) singles_["search"] = singles;
      to_singles = changes_between(singles_["search"], std::move(singles));
    }
    auto ask_for_error = [&](Share& share, std::span<const std::string> cuts, bool is_shared) {
      if (!shares_events || !share.live_time) return;
      share.members = members_of(search, to_singles, cuts, is_shared);
      if (asked.shifts || !expr::can_fail(plan.search().where)) return;
      Json shifted = share.counts->changes;
      shifted["shifts"] = Json::array({asked.window + 1});
      if (!plan.search().scope_of) shifted["scope_of"] = "prompt";
      share.accidentals = &accidentals_.add({{"output", "rates"}}, shifted, "");
      share.accidentals->may_fail = true;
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
      for (const Label& part : sums_parts ? outages.parts_with_pairs(also) : std::vector<Label>()) {
        cuts.push_back(parts.cut_for(part));
        shares.push_back(
            share_of(search, changes, label, cuts, true, [&] { return outages.off_for(part, also); }));
        shares.back().part = parts.text_of(part);
        ask_for_error(shares.back(), cuts, true);
        cuts.pop_back();
      }
      if (sums_parts) continue;
      shares.push_back(share_of(search, changes, label, cuts, false, [&] {
        return outages.off_for(is_by_part ? std::optional(Label{value}) : std::nullopt, also);
      }));
      ask_for_error(shares.back(), cuts, is_by_part && parts.hold_pairs);
    }
    return asked;
  }

  // The parts are those that the options have `named`, unless only the modules will do. Whichever they are,
  // a cut that falls silent in one module is noticed.
  Outages outages_of(const Plan& plan, const Json& request, const LiveCells& cells,
                     std::span<const std::string> prompts, const Parts& named, const Parts& modules) {
    auto under = [&](const Parts& parts) {
      return Outages(plan, request, cells, parts, learnt_[parts.names()], ask_);
    };
    Outages first = under(modules.hold_pairs && vetoes_read(plan, request, modules) ? modules : named);
    if (request.contains(kTrialKey)) return first;
    const std::optional<std::string> refusal = first.unnamed_silence(prompts);
    if (!refusal) first.require_no_silent_cut();
    if (modules.exist() && first.parts().columns != modules.columns &&
        !std::ranges::contains(plan.search().efficiency, modules.columns[0].name)) {
      Outages second = under(modules);
      if (!refusal) {
        second.require_no_silent_cut(&first);
      } else if (!second.unnamed_silence(prompts)) {
        second.require_no_silent_cut();
        return second;
      }
    }
    if (refusal) throw Error(Fault::kInput, *refusal);
    return first;
  }

  // Whether a veto depends on the pair's part. It has a cost in each, even if `efficiency` names the column.
  static bool vetoes_read(const Plan& plan, const Json& request, const Parts& parts) {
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

  // `cuts` narrow the prompt to the share. If it `is_a_part`, the last does so to that.
  Share share_of(const SpecEntry& search, const Json& changes, std::string label,
                 std::span<const std::string> cuts, bool is_a_part,
                 const std::function<std::array<TimeSet, 2>()>& off_times) {
    auto narrowed = [&](std::span<const std::string> more) {
      Json own = changes;
      if (!more.empty()) own["prompt"] = joined(search["prompt"], more);
      return own;
    };
    for (const std::string& each : cuts) label += std::format("for {}: ", each);
    std::erase(label, '`');
    std::array<TimeSet, 2> off;
    try {
      off = off_times();
    } catch (const Error& error) {
      if (error.fault() != Fault::kInput || cuts.empty()) throw;
      return {.counts = &counts_.add({{"output", "rates"}}, narrowed(cuts.last(is_a_part)), label),
              .refusal = label + error.what()};
    }
    Share share{&live_times_.add(keys_for(off), narrowed(cuts), label)};
    // The events at the ends of a silence stop and start the clock, so they came in no live time.
    for (TimeSet& times : off) times = with_margin(moved(times, -1), 2);
    Json keys = keys_for(off);
    keys["output"] = "rates";
    if (gives_rates_ || is_a_part) share.counts = &counts_.add(keys, narrowed(cuts.last(is_a_part)), label);
    share.live_time->may_fail = !cuts.empty();
    return share;
  }

  // The last of `cuts` holds for the delayed event too, if it `is_shared`.
  std::vector<Question*> members_of(const SpecEntry& search, Json changes, std::span<const std::string> cuts,
                                    bool is_shared) {
    const std::string prompt = joined(search["prompt"], cuts),
                      delayed = joined(search["delayed"], cuts.last(is_shared));
    std::vector<Question*> members;
    for (const std::string& cut : {prompt, delayed, std::format("{} and {}", prompt, delayed)}) {
      changes["prompt"] = cut;
      members.push_back(&members_.add(Json::object(), changes, "for the error: "));
    }
    return members;
  }

  void count_calibrations(Json request, const LiveCells& cells, std::span<const std::string> prompts,
                          SortedClauses& sorted) {
    // A wrong gain may fill a member's cut with events that never pair.
    auto pairs_fill_every_run = [&, pairs = request, known = std::optional<bool>()] mutable {
      if (pairs["search"]["window"].is_null()) return true;
      for (const char* key : {"by", "per"}) pairs["options"].erase(key);
      pairs["output"] = "rates";
      if (!known) known = fills_every_run(ask_(pairs, nullptr), cells);
      return *known;
    };
    for (const auto& [index, calibration] : std::views::enumerate(sorted.calibrations)) {
      if (std::ranges::any_of(mild_, std::bind_front(are_alike, calibration))) continue;
      auto report = [&](bool is_strictest) {
        request[kCalibrationKey] = {index, is_strictest};
        return ask_(request, nullptr);
      };
      const Json as_written = report(false);
      if (!calibration.is_by_run_alone || !fills_every_run(as_written, cells) || !pairs_fill_every_run())
        sorted.unruled.add_unless_mild(calibration, as_written["count"], report(true)["count"]);
      if (!calibration.is_switch) continue;
      for (Json row = request; const std::string& prompt : prompts) {
        row["search"]["prompt"] = prompt;
        auto count = [&](bool is_strictest) {
          row[kCalibrationKey] = {index, is_strictest};
          return ask_(row, nullptr)["count"].get<int64_t>();
        };
        // A row of few events may lose some by chance, but no more than its error.
        if (const int64_t all = count(false), kept = count(true);
            static_cast<double>(all - kept) > std::sqrt(all))
          sorted.unruled.add_unless_mild(calibration, all, kept);
      }
    }
    mild_.assign_range(sorted.calibrations);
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

  // A value without any pair, such as that of a few broken events, does not spoil the rates of the others.
  void judge_counts(const Asked& asked) const {
    std::map<Json, int64_t> counted;  // The most of any value.
    for (const auto& [value, shares] : asked.shares) {
      std::map<Json, int64_t> sums;
      for (const Share& share : shares) {
        const Json* counts = counts_of(share.counts, value);
        if (counts == nullptr) continue;
        if (share.live_time) share.live_time->may_fail = false;
        for (size_t index = 0; const Json& row : share.counts->report["rows"])
          if (const int64_t count = (*counts)["counts"][index++]; count != 0) sums[row] += count;
      }
      for (const auto& [row, sum] : sums) counted[row] = std::max(counted[row], sum);
    }
    asked.ends.require_known(counted);
  }

  // By the keys of their rows.
  std::map<std::pair<int64_t, int64_t>, PartFigures> figures_of(const Share& share, int64_t value,
                                                                const Asked& asked) {
    std::map<std::pair<int64_t, int64_t>, PartFigures> figures;
    const Json* counts = counts_of(share.counts, value);
    if (const std::string& refusal = share.live_time ? share.live_time->refusal : share.refusal;
        !refusal.empty()) {
      if (counts) throw Error(Fault::kInput, refusal);
      warn(whole_, "There is no pair, and no live time, " + refusal);
      return figures;
    }
    for (const Json& row : share.live_time->report["live_time"]) figures[key_of(row)].live_time = &row;
    if (counts) {
      const Json& squares = (*counts)[counts->contains("squares") ? "squares" : "counts"];
      for (size_t index = 0; const Json& row : share.counts->report["rows"]) {
        PartFigures& own = figures[key_of(row)];
        own.count = (*counts)["counts"][index];
        own.variance = squares[index++].get<double>() * asked.variance_per_count;
      }
    }
    if (!share.members.empty()) {
      const Json* accidentals = counts_of(share.accidentals, value);
      for (const auto& [index, row] :
           std::views::enumerate(share.members[0]->report["rows"].get_ref<const Json::array_t&>())) {
        std::array<double, 3> members{};
        for (auto [count, question] : std::views::zip(members, share.members))
          count = question->report["counts"][0]["counts"][index].get<double>();
        if (asked.shifts)
          add_shared_events(figures[key_of(row)], members, asked.shifts->all());
        else if (!share.accidentals)
          add_shared_events(figures[key_of(row)], members, asked.window, INFINITY);
        else if (accidentals)
          add_shared_events(figures[key_of(row)], members, asked.window, (*accidentals)["counts"][index]);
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
        Json& row = rows[index * asked.shares.size() + place] = keys;
        std::vector<PartFigures> parts;
        for (auto& figures : all) count += parts.emplace_back(figures[key_of(keys)]).count;
        if (!by_.is_null()) row[by_.get<std::string>()] = value;
        gives_rates_ ? add_rate(row, parts, asked.variance_per_count) : add_live_time(row, parts);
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
    return {{"count", gives_rates_ ? count : 0},
            {gives_rates_ ? "rates" : "live_time", std::move(rows)},
            {"clauses", asked.clauses}};
  }

  const std::shared_ptr<const Timeline> timeline_;
  const Ask& ask_;
  Json base_;     // The request for the live time, without its sweep.
  Json singles_;  // That for the counts of the prompts, of the first search that needs those.
  const bool gives_rates_;
  Json sweep_, by_;
  Json whole_{{"entries", 0},
              {"watermark", timeline_->watermark},
              {"runs_end", end_of_runs(*timeline_)},
              {"final_until", timeline_->watermark},
              {"warnings", Json::array()}};
  std::map<std::vector<std::string>, Learnt> learnt_;  // By the columns of the parts.
  std::vector<Calibration> mild_;                      // Those of the search before.
  Questions counts_{base_, ask_}, live_times_{base_, ask_}, members_{singles_, ask_},
      accidentals_{base_, ask_};
};

}  // namespace

Json inquire(const Json& request, const std::shared_ptr<const Timeline>& timeline, const Ask& ask,
             const std::function<void(size_t)>& make_room) {
  return Inquiry(request, timeline, ask).answer(make_room);
}

}  // namespace corrow
