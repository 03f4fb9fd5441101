// A search is a list of tests. The engine runs looser searches for the events that are asked about, in which
// each veto is a near, and what those find is put to the tests in turn. Partners are sought by the strictest
// first, and by a looser one only for the prompts that have none yet, so few pairs are formed in vain.
#include "search/outputs/why.h"

#include <algorithm>
#include <ranges>

#include "search/outputs/output.h"
#include "search/pipeline/near.h"
#include "search/spec/cut_parts.h"
#include "search/spec/entry.h"
#include "search/spec/scope.h"
#include "search/spec/shifts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;

constexpr size_t kMostAsked = 100'000;
constexpr uint64_t kRowsPerStep = 1 << 19;
constexpr size_t kStagesForACut = 8;
// A window is searched in pieces. The first has about so many events, and each ends so many times as far in.
constexpr Nanos kGrowth = 16;

const Schema kAnswers{{"index", Type::kUInt32},
                      {"reason", Type::kUInt32},
                      {"other_run", Type::kUInt32},
                      {"other_event", Type::kUInt64}};

// The numbers that name a row of the result, or the first few: the prompt's run and event, the delayed
// event's, the shift, and the third event's run and event.
using Key = std::vector<uint64_t>;
using Asked = std::multimap<Key, uint32_t>;  // With its place in the option.

struct Test {
  std::string step;
  std::string clause;
  Expression cut;                                // On the pair.
  std::function<bool(EventId, Nanos)> in_scope;  // Or else of the prompt.
  std::optional<std::string> near;               // That picks the event which fails it.
};

// One of the looser searches. What it finds has passed the tests before `first`, and is put to those before
// `end`.
struct Stage {
  SearchSpec search;
  size_t first = 0;
  size_t end = 0;
};

struct Steps {
  std::vector<Test> tests;
  Stage of_scope;
  Stage of_prompts;
  std::vector<Stage> of_pairs;  // The loosest first.
};

Asked read_asked(const SpecEntry& events, const SearchSpec& search) {
  const size_t whole = 2 + (search.window ? 2 : 0) + (search.shifts ? 1 : 0) + (search.every_third ? 2 : 0);
  if (!events.json().is_array()) events.refuse_sort("a list of [run, event]");
  Asked asked;
  for (const Json& item : events.list(kMostAsked)) {
    const bool fits =
        item.is_array() && (item.size() == 2 || item.size() == whole) &&
        std::ranges::all_of(item, [](const Json& each) { return as_unsigned(each).has_value(); });
    if (!fits || item[0] > UINT32_MAX)
      events.item(asked.size())
          .refuse_sort(whole == 2 ? "[run, event], two whole numbers"
                                  : std::format("[run, event], or the {} whole numbers of a row", whole));
    asked.emplace(item.get<Key>(), asked.size());
  }
  return asked;
}

// What stands between its `and`s as it was written, so a chained comparison or a class is one.
std::vector<Expression> written_clauses(const Expression& cut) {
  const expr::Node& node = cut.root();
  bool is_list = node.op == expr::Op::kAnd;
  for (uint32_t end = 0; const expr::NodePtr& operand : node.operands)
    if (node.span.source)
      is_list &= operand->span.source == node.span.source &&
                 operand->span.begin >= std::exchange(end, operand->span.end);
  if (!is_list) return {cut};
  std::vector<Expression> clauses;
  for (const expr::NodePtr& operand : node.operands)
    clauses.append_range(written_clauses(Expression(operand)));
  return clauses;
}

Expression saw_some(const std::string& near) {
  const expr::Input count{.source = expr::Source::kNear, .name = near + "_count"};
  return Expression::of(expr::Op::kLess,
                        {Expression::of(expr::Number::of(expr::Wide{0})), expression_of(count)});
}

std::vector<Test> tests_of_scope(const SearchSpec& search, const Timeline& timeline) {
  std::vector<Test> tests;
  auto add = [&](const char* key, const SearchSpec& alone) {
    tests.push_back({"prompt", key, {}, [scope = prompt_scope(alone, timeline)](EventId id, Nanos time) {
                       return holds(scope.runs, id.run) && holds(scope.times, time);
                     }});
  };
  if (search.runs) add("runs", {.runs = search.runs});
  if (search.times) add("times", {.times = search.times});
  if (search.events)
    tests.push_back({"prompt", "events", {}, [picks = *search.events](EventId id, Nanos) {
                       return std::ranges::binary_search(picks, id);
                     }});
  if (search.quality) add("quality", {.quality = search.quality});
  if (search.gap_margin > 0) add("gap_margin", {.gap_margin = search.gap_margin, .quality = search.quality});
  return tests;
}

// Passes every delayed event that is asked about.
Expression delayed_among(const Asked& asked) {
  std::set<int64_t> numbers;
  for (const Key& key : asked | std::views::keys) {
    if (key.size() == 2) return {};
    numbers.insert(std::min<uint64_t>(key[3], INT64_MAX));  // As a table's key is cut off.
  }
  if (numbers.empty()) return {};
  const expr::Keys keys{{std::from_range, numbers}, {std::from_range, numbers}};
  const auto table = std::make_shared<expr::Lookup>("asked", std::vector{keys}, std::vector<expr::Edges>(),
                                                    expr::Cells{std::vector<double>(keys.size())});
  return Expression::of(expr::Op::kIsNan, {look_up(table, {expression_of(expr::Input::column("event"))}, {})})
      .negated();
}

Steps steps_of(const SearchSpec& search, const Plan& whole, const Json& written, const Asked& asked) {
  const Timeline& timeline = *whole.timeline;
  Steps steps{tests_of_scope(search, timeline)};
  std::vector<Test>& tests = steps.tests;
  steps.of_scope.end = tests.size();

  SearchSpec loose{.classes = search.classes, .tables = search.tables};
  const auto [prompt_part, delayed_part] = part_cuts(search, whole.off);
  const std::array parts_are_on =
      part_cuts({.quality = search.quality, .needed_parts = search.needed_parts}, whole.off);
  for (const auto& [key, cut] : {std::pair{"quality", parts_are_on[0]}, {"gap_margin", prompt_part}})
    if (!cut.passes_everything())
      tests.push_back({"prompt", key, cut.with_subject(Subject::kEvent, Subject::kPrompt)});
  for (const Expression& clause : written_clauses(search.prompt))
    tests.push_back(
        {"prompt", std::string(clause.text()), clause.with_subject(Subject::kEvent, Subject::kPrompt)});
  steps.of_prompts = {loose, steps.of_scope.end, tests.size()};
  loose.prompt = Expression::all_of({search.prompt, prompt_part});

  // What only the stage before finds must fail the last test so far, so it need not be put to that.
  auto begin_stage = [&] {
    if (!steps.of_pairs.empty()) steps.of_pairs.back().end = tests.size() - 1;
    steps.of_pairs.push_back({loose, tests.size()});
  };
  auto add = [&](const char* step, const Expression& cut, Expression& so_far) {
    const std::vector<Expression> clauses = written_clauses(cut);
    for (const auto some : clauses | std::views::chunk(clauses.size() / kStagesForACut + 1)) {
      begin_stage();
      for (const Expression& clause : some)
        tests.push_back({step, std::string(clause.text()),
                         &so_far == &loose.where
                             ? clause
                             : clause.unshifted().with_subject(Subject::kEvent, Subject::kDelayed)});
      so_far = Expression::all_of({so_far, Expression::all_of({std::from_range, some})});
    }
  };
  if (search.window) {
    loose.window = search.window;
    loose.shifts = search.shifts;
    loose.delayed = delayed_among(asked);
    tests.push_back({"window", written["window"].dump()});
    add("delayed", search.delayed, loose.delayed);
    const auto add_scope = [&](const char* key, const SearchSpec& alone, const Expression& of_part) {
      const size_t first = tests.size();
      add("delayed", time_lies_in(delayed_scope(alone, timeline)), loose.delayed);
      add("delayed", of_part, loose.delayed);
      for (Test& test : tests | std::views::drop(first)) test.clause = key;
    };
    add_scope("quality", {.quality = search.quality}, parts_are_on[1]);
    add_scope("good_runs", {.delayed_scope = search.delayed_scope}, {});
    if (search.scope_of == SearchSpec::ScopeOf::kBoth) add_scope("scope_of", search, delayed_part);
  }
  // A pair without a third event has no row.
  if (search.every_third) {
    begin_stage();
    const std::string& name = search.near[*search.every_third].look.name;
    tests.push_back({"where", name + "_count > 0"});
    loose.where = saw_some(name);
    loose.every_third = search.every_third;
  }
  loose.near = search.near;
  add("where", search.where, loose.where);
  begin_stage();
  for (const LookSpec& veto : search.vetoes) {
    NearSpec& near = steps.of_pairs.back().search.near.emplace_back(veto, NearSpec::Pick::kFirst);
    near.look.name = std::format("#{}", tests.size());
    for (const char* column : {"run", "event"})
      near.outputs.push_back(
          {std::format("{}_{}", near.look.name, column), expression_of(expr::Input::column(column))});
    tests.push_back(
        {veto.name, std::string(veto.events.text()), saw_some(near.look.name).negated(), {}, near.look.name});
  }
  steps.of_pairs.back().end = tests.size();
  return steps;
}

EventId id_in(const Table& near, const std::string& name, size_t row) {
  auto number = [&](const char* end) {
    const Column& column = *near.find(name + end);
    return width(column.field.type) == 4 ? column.values<uint32_t>()[row] : column.values<uint64_t>()[row];
  };
  return {static_cast<uint32_t>(number("_run")), number("_event")};
}

EventId id_of(const Events& events, size_t index) {
  return {static_cast<const uint32_t*>(events.values(kRunColumn))[index],
          static_cast<const uint64_t*>(events.values(kEventColumn))[index]};
}

struct Answer {
  EventId prompt;
  size_t reason = 0;  // The test that it fails, or one past the last.
  std::optional<EventId> other;
};
using Answers = std::map<uint32_t, Answer>;  // By the place in the option.

// Those that have an answer with a reason from `first` to before `end`.
std::vector<EventId> prompts_at(const Answers& answers, size_t first, size_t end) {
  std::set<EventId> prompts;
  for (const Answer& answer : answers | std::views::values)
    if (first <= answer.reason && answer.reason < end) prompts.insert(answer.prompt);
  return {std::from_range, prompts};
}

// Where partners are sought at one time.
struct Piece {
  std::optional<Offsets> window;
  std::shared_ptr<const Shifts> shifts;
  // From the prompt. A partner beyond it need not be the first, and is left to a later piece.
  std::optional<Nanos> whole_until;
};

// A stage, as it is run.
struct Trial {
  Trial(SearchRequest request, std::shared_ptr<const Timeline> timeline, const Plan& whole,
        const Stage& stage, std::span<const Test> all)
      : plan(std::move(request), std::move(timeline), whole.columns.variant_runs()),
        first(stage.first),
        tests(all.subspan(first, stage.end - first)) {
    for (const Test& test : tests) cuts.push_back(plan.compile_cut(test.cut));
  }

  const Plan plan;
  const size_t first;
  const std::span<const Test> tests;
  std::vector<std::optional<expr::Program>> cuts;
};

// Moves on the answers of one page by what a trial finds.
class Examiner : public Sink {
 public:
  Examiner(const Trial& trial, const Piece& piece, const Asked& asked, Answers& answers)
      : trial_(trial), piece_(piece), asked_(asked), answers_(answers) {}

  void add(const Tuples& found, Page& /*page*/) override {
    Tuples left = found.take(indices_where(found.size(), [&](uint32_t row) {
      return !piece_.whole_until ||
             found[Subject::kDelayed].stored_times()[row] - found[Subject::kPrompt].times()[row] <=
                 *piece_.whole_until;
    }));
    for (const auto& [index, test] : std::views::enumerate(trial_.tests)) {
      const std::optional<expr::Program>& cut = trial_.cuts[index];
      if (left.size() == 0) return;
      if (left.near.columns.empty() &&
          std::ranges::contains(test.cut.inputs(), expr::Source::kNear, &expr::Input::source))
        left.near = near_columns(left, trial_.plan);
      const Events& prompts = left[Subject::kPrompt];
      const Indices passed = cut ? left.select(*cut) : indices_where(left.size(), [&](uint32_t row) {
        return !test.in_scope || test.in_scope(id_of(prompts, row), prompts.times()[row]);
      });
      for (uint32_t row = 0; row < left.size(); ++row)
        if (!std::ranges::binary_search(passed, row)) note(left, row, trial_.first + index, test.near);
      left = left.take(passed);
    }
    for (uint32_t row = 0; row < left.size(); ++row) note(left, row, trial_.first + trial_.tests.size(), {});
  }

 private:
  void note(const Tuples& found, size_t row, size_t reason, const std::optional<std::string>& near) const {
    const SearchSpec& search = trial_.plan.search();
    Answer answer{id_of(found[Subject::kPrompt], row), reason};
    Key key;
    auto name = [&](EventId id) { key.insert(key.end(), {id.run, id.event}); };
    name(answer.prompt);
    if (search.window) name(answer.other.emplace(id_of(found[Subject::kDelayed], row)));
    if (search.shifts) key.push_back(-found[Subject::kDelayed].moves()[row]);
    if (search.every_third) name(id_in(found.near, search.near[*search.every_third].look.name, row));
    if (near) answer.other = id_in(found.near, *near, row);

    auto move_on = [&](uint32_t place) {
      Answer& known = answers_.try_emplace(place, answer).first->second;
      if (known.reason < reason || (known.reason == reason && !known.other)) known = answer;
    };
    if (const Key prompt{key[0], key[1]}; key != prompt)
      for (auto [each, end] = asked_.equal_range(prompt); each != end; ++each) move_on(each->second);
    for (auto each = asked_.lower_bound(key);
         each != asked_.end() && std::ranges::starts_with(each->first, key); ++each)
      move_on(each->second);
  }

  const Trial& trial_;
  const Piece& piece_;
  const Asked& asked_;
  Answers& answers_;
};

std::vector<Piece> pieces_of_window(const SearchSpec& search, Nanos mean_gap) {
  if (!search.window) return {{}};
  const auto [low, high] = *search.window;
  std::vector<Piece> pieces;
  Nanos from = low;
  for (Nanos length = mean_gap; length < (high - low) / kGrowth; from = low + length + 1)
    pieces.push_back({Offsets{from, low + (length *= kGrowth)}});
  pieces.push_back({Offsets{from, high}});
  return pieces;
}

// The windows of several shifts may overlap, so each piece starts afresh, and takes in more of them.
std::vector<Piece> pieces_of_shifts(const SearchSpec& search, Nanos mean_gap) {
  const auto [low, high] = *search.window;
  const std::vector<Nanos>& all = search.shifts->all();
  std::vector<Piece> pieces;
  for (Nanos length = mean_gap; length < (high - low + all.back() - all.front()) / kGrowth;) {
    length *= kGrowth;
    const Json some = std::vector(all.begin(), std::ranges::upper_bound(all, all.front() + length));
    pieces.push_back({Offsets{low, std::min(high, low + length)},
                      std::make_shared<const Shifts>(SpecEntry(some, "shifts")), all.front() + low + length});
  }
  pieces.push_back({search.window, search.shifts});
  return pieces;
}

// Those whose runs the snapshot has.
std::vector<EventId> prompts_in(const Asked& asked, const Timeline& timeline) {
  const std::set runs(std::from_range, timeline.runs | std::views::transform(&Timeline::Run::number));
  std::vector<EventId> prompts;
  for (const Key& key : asked | std::views::keys)
    if (const EventId id{static_cast<uint32_t>(key[0]), key[1]};
        runs.contains(id.run) && (prompts.empty() || prompts.back() != id))
      prompts.push_back(id);
  return prompts;
}

class Why : public Output {
 public:
  Why(std::unique_ptr<const Plan> whole, Steps steps, Asked asked)
      : whole_(std::move(whole)), steps_(std::move(steps)), asked_(std::move(asked)) {}

  const Schema& schema() const override { return kAnswers; }

  // A page ends only between prompts, since a prompt's answer needs all its pairs.
  Page run(const Slice& slice, const PageLimits& limits, Reader& outer) const override {
    Answers answers;
    uint64_t row = slice.from.prompt;
    do {
      const uint64_t first = std::exchange(row, std::min(row + kRowsPerStep, slice.end));
      answers.merge(answers_in({{first}, row}, outer));
    } while (row < slice.end && Clock::now() < limits.until);

    Page page{Table::zeros(kAnswers, answers.size())};
    std::vector<Column>& columns = page.rows.columns;
    for (size_t at = 0; const auto& [place, answer] : answers) {
      columns[0].values<uint32_t>()[at] = place;
      columns[1].values<uint32_t>()[at] = answer.reason;
      columns[2].values<uint32_t>()[at] = answer.other.value_or(EventId()).run;
      columns[3].values<uint64_t>()[at++] = answer.other.value_or(EventId()).event;
      for (Column& column : std::span(columns).last(2)) column.valid.push_back(answer.other ? '\1' : '\0');
    }
    if (row < slice.end) page.resume = Cursor{row};
    return page;
  }

  void report(const Tally& /*total*/, Json& report) const override {
    Json& reasons = report["reasons"] = Json::array();
    for (const Test& test : steps_.tests)
      reasons.push_back({{"step", test.step}, {"clause", test.clause.empty() ? Json() : Json(test.clause)}});
  }

 private:
  Answers answers_in(const Slice& rows, Reader& outer) const {
    const Timeline& timeline = *whole_->timeline;
    Reader with_friends(*whole_, outer.cache(), timeline.segments[timeline.segment_of(rows.from.prompt)],
                        outer.limits());
    Answers answers;
    auto examine = [&](const Stage& stage, std::vector<EventId> prompts, const Piece& piece) {
      if (prompts.empty()) return;
      SearchRequest request{.search = stage.search, .skims = false, .level = whole_->request.level};
      request.search.events = std::move(prompts);
      request.search.window = piece.window;
      request.search.shifts = piece.shifts;
      // An event out of scope may lack what the search needs.
      const bool is_in_scope = &stage != &steps_.of_scope;
      if (is_in_scope) request.needs = whole_->needs;
      if (is_in_scope && stage.search.near.empty()) {
        const auto reads_near = [](const Expression& value) { return value.reads(expr::Source::kNear); };
        const auto term_reads_near = [&](const DigitsNeeded::Term& term) {
          return reads_near(term.product.value_or(term.operand));
        };
        std::erase_if(request.needs->sums, reads_near);
        std::erase_if(request.needs->digits, [&](const DigitsNeeded& needed) {
          return std::ranges::any_of(needed.terms, term_reads_near) ||
                 std::ranges::any_of(needed.against, term_reads_near);
        });
      }
      Reader& source = is_in_scope ? with_friends : outer;
      const Trial trial(std::move(request), source.plan().timeline, *whole_, stage, steps_.tests);
      PageLimits endless = outer.limits();
      endless.until = Clock::time_point::max();
      Reader reader(trial.plan, source);
      Examiner examiner(trial, piece, asked_, answers);
      for (std::optional from = rows.from; from;)
        from = page_of({*from, rows.end}, endless, reader, examiner).resume;
    };
    const SegmentInfo& segment = outer.home().stored;
    const uint32_t run = timeline.runs[outer.home().run].number;
    examine(steps_.of_scope, {std::from_range, std::ranges::equal_range(prompts_, run, {}, &EventId::run)},
            {});
    examine(steps_.of_prompts, prompts_at(answers, steps_.of_scope.end, steps_.of_prompts.end), {});
    const Nanos mean_gap = std::min<expr::Wide>(
        (expr::Wide{segment.last_time} - segment.first_time) / segment.rows + 1, kMaxOffset);
    for (const Stage& stage : steps_.of_pairs | std::views::reverse)
      for (const Piece& piece :
           (stage.search.shifts ? pieces_of_shifts : pieces_of_window)(stage.search, mean_gap))
        examine(stage, prompts_at(answers, steps_.of_prompts.end, stage.end), piece);
    return answers;
  }

  const std::unique_ptr<const Plan> whole_;
  const Steps steps_;
  const Asked asked_;
  const std::vector<EventId> prompts_ = prompts_in(asked_, *whole_->timeline);
};

}  // namespace

Search why_search(Json request, std::shared_ptr<const Timeline> timeline) {
  if (SpecEntry(request, "")["sweep"].given())
    fail(Fault::kInput, "a sweep can't say why. Ask for each search apart.");
  const Json options = std::exchange(request["options"], Json());
  request.update({{"output", "count"}, {"skims", false}});
  const SearchRequest parsed = parse_search_request(request);
  const SpecEntry entry(options, "options");
  entry.allow({"events"});
  Asked asked = read_asked(entry["events"], parsed.search);
  auto whole = std::make_unique<const Plan>(parsed, std::move(timeline));
  Steps steps = steps_of(parsed.search, *whole, request["search"], asked);
  SearchRequest prompts{.search = {.events = prompts_in(asked, *whole->timeline)},
                        .output = SearchOutput::kCount,
                        .skims = false};
  // No friend can be read in a run that it doesn't fit.
  auto stored = std::make_shared<Timeline>(*whole->timeline);
  stored->joined = nullptr;
  return {std::move(prompts), std::move(stored), [&](const Plan&, std::span<const SearchSpec>) {
            return std::make_unique<Why>(std::move(whole), std::move(steps), std::move(asked));
          }};
}

}  // namespace corrow
