#include "search/spec/spec.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <set>

#include "base/error.h"
#include "expr/suggest.h"
#include "search/spec/bins.h"
#include "search/spec/cut_parts.h"
#include "search/spec/implied_vetoes.h"
#include "search/spec/look_sides.h"
#include "search/spec/names.h"
#include "search/spec/needed_parts.h"
#include "search/spec/probe_dt.h"
#include "search/spec/scope.h"
#include "search/spec/shifts.h"
#include "search/spec/variants.h"

namespace corrow {
namespace {

using expr::Context;
using expr::quote;
using expr::Subject;

constexpr size_t kMaxVetoes = 128;
constexpr size_t kMaxNear = 32;
constexpr size_t kMaxNearColumns = 64;
constexpr size_t kMaxColumns = 4096;
constexpr size_t kMaxEfficiencies = 256;
constexpr size_t kMaxHistogramAxes = 4;
constexpr size_t kMaxWeightedBins = 1 << 16;
constexpr uint64_t kMaxProbes = 10'000'000;
constexpr Nanos kOffTime = 1'000'000;  // A window that starts this late is taken for an off-time one.

Offsets read_pair_window(const SpecEntry& entry) {
  Offsets window = entry.offsets();
  if (window.low > window.high) entry.refuse("this is reversed. Write the smaller time first.");
  if (window.low < 0)
    entry.refuse(
        "this is negative, but the delayed event always comes after the prompt. Start at \"0 ns\" or later, "
        "and to look back in time, swap `prompt` and `delayed`.");
  return window;
}

bool is_reversed(const LookSpec& look) {
  if (look.from.anchor == look.to.anchor) return look.from.offset > look.to.offset;
  return look.from.anchor == Subject::kDelayed && look.from.offset >= look.to.offset;
}

std::vector<std::string> read_columns(const SpecEntry& entry) {
  if (!entry.json().is_array() || entry.json().empty())
    entry.refuse_sort(R"(a list of one or more of the result's columns, such as ["prompt_energy", "dt"])");
  std::vector<std::string> names;
  for (const SpecEntry& item : entry.items(kMaxColumns)) {
    if (std::ranges::contains(names, item.text()))
      item.refuse(std::format("{} is named twice.", quote(item.text())));
    names.push_back(item.text());
  }
  return names;
}

// The second step of a cut flow to be called "muon" becomes "muon (2)".
void name_steps_apart(SearchSpec& search) {
  std::set<std::string> taken{search.window ? "window" : "prompt"};
  if (!search.where.passes_everything()) taken.insert("where");
  for (LookSpec& veto : search.vetoes) {
    const std::string given = veto.name;
    for (int repeat = 2; !taken.insert(veto.name).second; ++repeat)
      veto.name = std::format("{} ({})", given, repeat);
  }
}

Offsets read_probe_dt(const SpecEntry& options, const SearchSpec& search, const SearchRequest& request) {
  const bool follows_cuts = request.output == SearchOutput::kLiveTime;
  const Offsets possible = follows_cuts ? possible_dt(search) : search.window.value_or(Offsets{});
  const Offsets all{possible.low, follows_cuts ? possible.high : possible.low};
  if (!options["dt"].given()) return all;
  const Nanos dt = options["dt"].offset();
  if (dt < possible.low || dt > possible.high)
    options["dt"].refuse(
        std::format("this must lie in the search's window, and pass its cuts: from {} to {} ns.",
                    possible.low, possible.high));
  return dt == possible.low || dt == possible.high ? Offsets{dt, dt} : all;
}

expr::Expression read_by(const SpecEntry& entry, const SpecEntry& search, const SearchRequest& request,
                         const expr::Scope& scope, bool is_class) {
  if (!entry.json().is_string() || entry.text().empty() || entry.text().contains('`'))
    entry.refuse_sort(R"(the name of one integer column, such as "module")");
  const std::string name = entry.text();
  constexpr auto kTaken =
      std::to_array<std::string_view>({"start", "end", "count", "live", "rate", "error", "low", "high"});
  if (name == "time" || name == "event" || (name == "run" && !request.per))
    entry.refuse("to part the answer by run or time, use `per`.");
  if (std::ranges::contains(kTaken, name))
    entry.refuse(std::format("the rates have a column {} of their own.", quote(name)));
  ReadTables tables;
  return as_key(expr::parse_value({entry.place(), is_class ? name : as_written_in(search, name)}, scope),
                tables)
      .with_subject(Subject::kEvent, Subject::kPrompt);
}

expr::Expression tests_of_values(const expr::Expression& prompt, const expr::Expression& by) {
  const std::vector<expr::Input> own = by.with_subject(Subject::kPrompt, Subject::kEvent).inputs();
  return prompt.relaxed([&](const expr::Expression& test) {
    return std::ranges::all_of(test.inputs(), [&](const expr::Input& input) {
      return std::ranges::contains(own, input) || is_run_or_time(input);
    });
  });
}

void refuse_own_times_in_where(const SearchSpec& search) {
  auto reads_unshifted = [](const expr::Expression& cut, Subject spared) {
    return std::ranges::any_of(
        cut.inputs(), [&](const expr::Input& input) { return input.unshifted && input.subject != spared; });
  };
  if (reads_unshifted(search.where, Subject::kPrompt) ||
      std::ranges::any_of(search.vetoes,
                          [&](const LookSpec& veto) { return reads_unshifted(veto.where, Subject::kEvent); }))
    fail(Fault::kInput,
         "live time: with `shifts`, no `where` can use a member's class, quantity or table that depends on "
         "`time`. Put that cut in `prompt` or `delayed`.");
}

// Whether release 0.9.0 may find another live time, or listen to other events.
bool differs_at_level_8(const SearchSpec& search) {
  return !search.tables.empty() || search.near.size() > 1 ||
         std::ranges::any_of(events_needed(search), &Need::is_of_term) ||
         std::ranges::any_of(search.efficiency, [](const std::string& name) {
           return name != "prompt" && name != "delayed" && !name.ends_with(".events");
         });
}

// Rewrites a search as it was read into the one that is planned.
void complete(SearchSpec& search, const SearchRequest& request) {
  if (search.every_third) {  // A pair without a third event has no row.
    const std::string count = search.near[*search.every_third].look.name + "_count";
    const expr::Scope scope{.context = Context::kPair, .near_outputs = {{count, expr::kPlain}}};
    search.where = expr::Expression::all_of({search.where, expr::parse_cut({"near", count + " > 0"}, scope)});
  }
  name_steps_apart(search);
  if (search.shifts) search.vetoes = in_both_places(search.vetoes);
  search.needed_parts = needed_parts(search, request.search.quality.get());
  if (request.output != SearchOutput::kLiveTime) {
    if (search.needed_parts != NeededParts())
      require_level(request.level, kLevel9, "a search that needs a part which `quality` has off");
    return;
  }
  search.named = search.efficiency = request.search.efficiency;
  for (const NearSpec& near : search.near)
    if (std::ranges::contains(search.efficiency, near.look.name)) search.named.append_range(near.columns());
  refuse_own_times_in_where(search);
  spell_out_vetoes(search);
  if (request.level < kLevel9 && differs_at_level_8(search))
    throw NeedsUpgrade("live time with `tables`, `efficiency`, several nears or a veto on a sum");
}

class SearchReader {
 public:
  SearchReader(const SpecEntry& search, ReadTables& tables) : names_(checked(search), tables, spec_) {
    if (search["window"].given()) spec_.window = read_pair_window(search["window"]);
    if (search["shifts"].given()) {
      if (!spec_.window)
        search["shifts"].refuse(
            "a search for single events has no delayed event to shift. Give it a `window`.");
      spec_.shifts = std::make_shared<Shifts>(search["shifts"]);
    }
    spec_.prompt = search["prompt"].cut(scope(Context::kEvent));
    spec_.delayed = read_delayed(search["delayed"]);
    for (const SpecEntry& veto : search["vetoes"].items(kMaxVetoes))
      spec_.vetoes.push_back(read_veto(veto, spec_.vetoes.size()));
    for (const auto& [name, near] : search["near"].members(kMaxNear)) read_near(name, near);
    spec_.where = search["where"].cut(scope(Context::kPair));
    if (search["columns"].given()) spec_.columns = read_columns(search["columns"]);
  }

  // The search with other values for its cuts, window and vetoes. Only those that differ are read.
  SearchSpec varied(const SpecEntry& search, const std::function<const Json&(const std::string&)>& value_of) {
    names_.begin_search();
    auto changed = [&](const char* key) -> std::optional<SpecEntry> {
      const Json& value = value_of(key);
      return value == search[key].json() ? std::nullopt : std::optional(SpecEntry(value, key));
    };
    const size_t warned = spec_.warnings.size();
    SearchSpec made = spec_;
    if (const auto entry = changed("window")) made.window = read_pair_window(*entry);
    if (const auto entry = changed("prompt")) made.prompt = entry->cut(scope(Context::kEvent));
    if (const auto entry = changed("delayed")) made.delayed = read_delayed(*entry);
    if (const auto entry = changed("vetoes")) {
      const SpecEntry given = search["vetoes"];
      const Json& first = given.json();
      made.vetoes.clear();
      for (size_t index = 0; const Json& veto : entry->list(kMaxVetoes)) {
        const bool same = index < first.size() && veto == first[index];
        made.vetoes.push_back(same ? spec_.vetoes[index] : read_veto(entry->item(index), index));
        ++index;
      }
    }
    if (const auto entry = changed("where")) made.where = entry->cut(scope(Context::kPair));
    made.warnings = spec_.warnings;
    spec_.warnings.resize(warned);
    return made;
  }

  void read_histogram(const SpecEntry& options, SearchRequest& request) {
    if (options["weight"].given())
      request.weight = expr::parse_value(options["weight"].expression(), scope(Context::kPair));
    const SpecEntry entry = options["axes"];
    std::vector<AxisSpec>& axes = request.axes;
    expr::Wide bins = 1, cells = 1;
    for (const SpecEntry& axis : entry.items(kMaxHistogramAxes)) {
      axis.allow({"of", "bins", "range", "edges"});
      expr::Expression of = expr::parse_value(axis["of"].expression(), scope(Context::kPair));
      axes.push_back({of, read_axis_edges(axis, of)});
      axes.back().bare = bare_edges(axis[axis["edges"].given() ? "edges" : "range"], of, axes.back().edges);
      bins *= axes.back().edges.bins();
      cells *= axes.back().edges.bins() + 2;
    }
    if (axes.empty())
      entry.refuse(
          R"(a histogram needs one to four axes, such as {"of": "dt", "bins": 50, "range": ["0 ns", "1 ms"]}.)");
    if (const size_t most = request.weight ? kMaxWeightedBins : kMaxBins; bins > most || cells > 4 * most)
      entry.refuse(std::format("this makes {} bins, and the limit is {}{}{}.", bins, most,
                               request.weight ? " with a weight" : "",
                               bins > most ? "" : ", or four times that with the underflows and overflows"));
  }

  ProbeSpec read_probes(const SpecEntry& options, const SearchRequest& request) {
    ProbeSpec probes{.volume = options["volume"].cut(scope(Context::kEvent))};
    if (options["probes"].given()) probes.count = options["probes"].whole(1, kMaxProbes);
    if (options["seed"].given()) probes.seed = options["seed"].whole(0, std::numeric_limits<uint64_t>::max());
    probes.scope_time = as_unsigned(options[kScopeTimeKey].json());
    probes.dt = read_probe_dt(options, spec_, request);
    if (options["dt"].given()) probes.mean_dt = options["dt"].offset();
    return probes;
  }

  // Without its scope, and not yet completed.
  const SearchSpec& spec() const { return spec_; }
  expr::Scope event_scope() { return scope(Context::kEvent); }
  size_t terms() const { return names_.terms(); }

 private:
  static SpecEntry checked(const SpecEntry& search) {
    search.allow({"prompt", "delayed",  "window",  "where",      "classes",      "vetoes",  "near",
                  "runs",   "times",    "events",  "gap_margin", "columns",      "define",  "tables",
                  "shifts", "scope_of", "friends", "position",   "prompt_times", "quality", "delayed_scope"});
    return search;
  }

  expr::Scope scope(Context context, std::optional<Subject> member = std::nullopt) {
    expr::Scope scope = names_.scope(context);
    scope.has_delayed = spec_.window.has_value();
    scope.member = member;
    if (context == Context::kPair) scope.near_outputs = near_outputs_;
    return scope;
  }

  expr::Expression read_delayed(const SpecEntry& entry) {
    if (entry.given() && !spec_.window)
      fail(Fault::kInput,
           R"(`delayed` needs a `window`, such as ["0 ns", "1 ms"]. For single events, give neither.)");
    return entry.cut(scope(Context::kEvent));
  }

  // Whom `member` means.
  std::optional<Subject> read_around(const SpecEntry& entry, LookSpec& look) const {
    if (!entry.given()) return std::nullopt;
    entry.choice({"either", "both", "prompt", "delayed"});
    std::string around = entry.text();
    if (around == "delayed") return delayed_member(entry);
    if (around == "prompt" || !spec_.window) return Subject::kPrompt;
    look.around = around == "both" ? Around::kBoth : Around::kEither;
    return Subject::kMember;
  }

  Subject delayed_member(const SpecEntry& entry) const {
    if (!spec_.window)
      entry.refuse(
          "a search for single events has no `delayed`. Write `prompt`, or give the search a `window`.");
    return Subject::kDelayed;
  }

  WindowEnd read_window_end(const SpecEntry& entry, std::optional<Subject> member) const {
    std::string text = entry.json().is_string() ? entry.text() : "";
    text.erase(0, text.find_first_not_of(' '));
    std::string anchor = text.substr(0, text.find_first_of(" +-"));
    if (anchor.empty() || std::string_view("0123456789.(").contains(anchor[0])) {
      if (!member && spec_.window)
        entry.refuse(
            R"(say what this is measured from, as in "prompt - 1 ms" or "delayed", or add around = "either".)");
      return {member.value_or(Subject::kPrompt), entry.offset()};
    }
    std::vector<std::string> anchors =
        member ? std::vector<std::string>{"member"} : std::vector<std::string>{"prompt", "delayed"};
    if (member && (anchor == "prompt" || anchor == "delayed"))
      entry.refuse(
          R"(with `around`, the window is measured from each member. Write just the offset, as in "-1 ms", or remove `around`.)");
    if (!std::ranges::contains(anchors, anchor))
      entry.refuse(
          std::format("{} is no anchor here. {}", quote(anchor), expr::suggest(anchor, anchors, "anchors")));

    WindowEnd end{member ? *member : anchor == "prompt" ? Subject::kPrompt : delayed_member(entry)};
    size_t sign = text.find_first_not_of(' ', anchor.size());
    if (sign == std::string::npos) return end;
    if (text[sign] != '+' && text[sign] != '-')
      entry.refuse(std::format("write `{0} + TIME` or `{0} - TIME`.", anchor));
    end.offset = SpecEntry(Json(text.substr(sign)), entry.place()).offset();
    return end;
  }

  LookSpec read_look(std::string name, const SpecEntry& entry) {
    LookSpec look{std::move(name), entry["events"].cut(scope(Context::kEvent))};
    std::optional<Subject> member = read_around(entry["around"], look);
    auto [from, to] = entry["window"].two(member ? R"(["-1 ms", "0 ns"])" : R"(["prompt - 1 ms", "prompt"])");
    look.from = read_window_end(from, member);
    look.to = read_window_end(to, member);
    if (spec_.shifts && look.from.anchor == look.to.anchor && look.from.anchor == Subject::kDelayed)
      look.place = Subject::kDelayed;
    look.where = entry["where"].cut(scope(Context::kVeto, member));
    if (is_reversed(look))
      entry["window"].refuse("this is reversed, so it would hold no event. Write the earlier end first.");
    return look;
  }

  LookSpec read_veto(const SpecEntry& entry, size_t index) {
    entry.allow({"name", "events", "window", "around", "where"});
    LookSpec veto =
        read_look(entry["name"].given() ? entry["name"].text() : std::format("veto {}", index + 1), entry);
    if (veto.from.anchor == Subject::kPrompt && veto.to.anchor == Subject::kDelayed &&
        spec_.window->low >= kOffTime)
      spec_.warnings.push_back(
          std::format("The veto {} spans both members of an off-time pair, which are at least {} s apart, so "
                      "it may drop nearly every pair. "
                      "To veto around each member, use around = \"either\".",
                      quote(veto.name), static_cast<double>(spec_.window->low) / 1e9));
    return veto;
  }

  void read_near(const std::string& name, const SpecEntry& entry) {
    entry.allow({"events", "window", "around", "where", "pick", "by", "columns", "sums"});
    NearSpec near{read_look(name, entry)};
    if (entry["pick"].given())
      near.pick = static_cast<NearSpec::Pick>(entry["pick"].choice({"first", "last", "closest", "all"}));
    if (const SpecEntry by = entry["by"]; near.pick == NearSpec::Pick::kClosest) {
      const expr::Text usual{by.place(),
                             entry["around"].json() == "delayed" ? "distance(delayed)" : "distance(prompt)"};
      near.closeness = expr::parse_value(by.given() ? by.expression() : usual, scope(Context::kVeto));
    } else if (by.given()) {
      by.refuse(R"(this needs pick = "closest".)");
    }
    add_near_output(name + "_count", expr::kPlain, entry);
    if (near.pick == NearSpec::Pick::kAll) pick_all(near.look, entry);
    near.outputs = read_near_values(name, entry["columns"]);
    near.sums = read_near_values(name, entry["sums"]);
    spec_.near.push_back(std::move(near));
  }

  void pick_all(LookSpec& look, const SpecEntry& entry) {
    if (spec_.every_third)
      entry["pick"].refuse(std::format(R"(only one near can pick "all", and {} does.)",
                                       quote(spec_.near[*spec_.every_third].look.name)));
    spec_.every_third = spec_.near.size();
    look = as_one_side(look);
    for (const char* column : {"run", "event"})
      add_near_output(std::format("{}_{}", look.name, column), expr::kPlain, entry);
    if (const SpecEntry own = entry["columns"]["address"]; own.given())
      own.refuse("the result has the event's address by this name. Choose another.");
  }

  std::vector<NamedValue> read_near_values(const std::string& near, const SpecEntry& entry) {
    std::vector<NamedValue> values;
    for (const auto& [column, text] : entry.members(kMaxNearColumns)) {
      values.push_back(
          {std::format("{}_{}", near, column), expr::parse_value(text.expression(), scope(Context::kVeto))});
      add_near_output(values.back().name, values.back().value.root().kind, text);
    }
    return values;
  }

  void add_near_output(const std::string& name, const expr::Kind& kind, const SpecEntry& entry) {
    if (!expr::is_free_name(name))
      entry.refuse(std::format(
          "{} can't name a column. Use letters, digits and `_`, and start with a letter.", quote(name)));
    if (name.starts_with("prompt_") || name.starts_with("delayed_"))
      entry.refuse(
          std::format("{} would look like a member's column. Choose a name that doesn't start with `prompt` "
                      "or `delayed`.",
                      quote(name)));
    if (!near_outputs_.emplace(name, kind).second || names_.is_of_pair(name))
      entry.refuse(std::format("the result already has a column {}. Choose another name.", quote(name)));
  }

  SearchSpec spec_;
  SearchNames names_;
  std::map<std::string, expr::Kind, std::less<>> near_outputs_;
};

Level level_of(const Json& request) {
  const SpecEntry level = SpecEntry(request, "")[kLevelKey];
  return level.given() ? level.whole(0, UINT8_MAX) : this_release().level;
}

SearchRequest read_request(const Json& json, const SpecEntry& search, SearchReader& reader) {
  SpecEntry entry(json, "");
  SearchRequest request{.level = level_of(json)};
  if (entry["output"].given())
    request.output = static_cast<SearchOutput>(
        entry["output"].choice({"rows", "count", "cut_flow", "histogram", "live_time", "explain", "rates"}));
  if (SpecEntry skims = entry["skims"]; skims.given()) {
    if (!skims.json().is_boolean()) skims.refuse_sort("true or false");
    request.skims = skims.json().get<bool>();
  }
  SpecEntry options = entry["options"];
  // The gateway has checked the options of a request that it narrowed.
  if (options.given() && !json.contains(kVariantsKey))
    options.allow({"axes", "weight", "probes", "seed", "dt", "volume", "per", "by", "efficiency"});
  if (request.output == SearchOutput::kHistogram) reader.read_histogram(options, request);
  request.probes = reader.read_probes(options, request);
  const bool gives_rates = request.output == SearchOutput::kRates;
  if (const SpecEntry per = options["per"]; per.given()) {
    if (request.output != SearchOutput::kLiveTime && request.output != SearchOutput::kHistogram &&
        !gives_rates)
      per.refuse("this goes only with live time or rates, or a histogram.");
    request.per_run = per.json() == "run";
    if (!request.per_run) request.per = read_per(per);
  }
  if (const SpecEntry by = options["by"]; by.given()) {
    request.by = read_by(by, search, request, reader.event_scope(), json.contains(kByClassKey));
    request.by_name = by.text();
  }
  request.search = reader.spec();
  read_scope(search, request.search);
  for (const SpecEntry& name : options["efficiency"].items(kMaxEfficiencies))
    request.search.efficiency.push_back(Position(search["position"]).inner(name.text()));
  drop_cuts_on(entry[kWithoutKey], request.search);
  if (entry[kNeededPartsKey].given()) entry[kNeededPartsKey].json().get_to(request.probes.needed_parts);
  request.probes.no_negative_energy = entry[kNoNegativeEnergyKey].given();
  if (request.by && entry[kEveryValueKey].given())
    request.search.prompt = tests_of_values(request.search.prompt, *request.by);
  complete(request.search, request);
  return request;
}

}  // namespace

std::vector<std::string> NearSpec::columns() const {
  std::vector names{look.name + "_count"};
  if (pick == Pick::kAll) names.insert(names.end(), {look.name + "_run", look.name + "_event"});
  for (const auto* values : {&outputs, &sums})
    names.append_range(*values | std::views::transform(&NamedValue::name));
  return names;
}

expr::Expression SearchSpec::pair_cut() const {
  return expr::Expression::all_of({prompt.with_subject(Subject::kEvent, Subject::kPrompt),
                                   delayed.with_subject(Subject::kEvent, Subject::kDelayed), where});
}

expr::Expression SearchSpec::window_cut() const {
  if (!window) return {};
  return expr::parse_cut({"window", std::format("{} ns <= dt <= {} ns", window->low, window->high)},
                         {.context = expr::Context::kPair});
}

SearchRequest parse_search_request(const Json& json) {
  const SpecEntry search(SpecEntry(json, "")["search"].json(), "");
  ReadTables tables;
  SearchReader reader(search, tables);
  return read_request(json, search, reader);
}

struct VariantReader::State {
  SpecEntry options;
  SpecEntry search;
  SearchReader reader;
  SpecEntry request;
};

VariantReader::VariantReader(const Json& request, const SpecEntry& search, ReadTables& tables)
    : state_(new State{SpecEntry(request, "")["options"], search, {search, tables}, SpecEntry(request, "")}),
      first_(read_request(request, state_->search, state_->reader)),
      first_terms_(state_->reader.terms()) {}

VariantReader::~VariantReader() = default;

Variant VariantReader::vary(const std::function<const Json&(const std::string& key)>& value_of) {
  Variant variant{state_->reader.varied(state_->search, value_of)};
  variant.dt = read_probe_dt(state_->options, variant.search, first_);
  variant.terms = state_->reader.terms();
  drop_cuts_on(state_->request[kWithoutKey], variant.search);
  complete(variant.search, first_);
  return variant;
}

SearchRequest VariantReader::request_for(const Variant& variant) const {
  SearchRequest request = first_;
  SearchSpec scope = std::exchange(request.search, variant.search);
  request.search.runs = std::move(scope.runs);
  request.search.times = std::move(scope.times);
  request.search.events = std::move(scope.events);
  request.search.gap_margin = scope.gap_margin;
  request.search.scope_of = scope.scope_of;
  request.search.delayed_times = std::move(scope.delayed_times);
  request.search.delayed_scope = std::move(scope.delayed_scope);
  request.search.quality = std::move(scope.quality);
  request.probes.dt = variant.dt;
  return request;
}

}  // namespace corrow
