#include "search/live_time/shut_check.h"

#include <algorithm>

#include "search/exact/scan.h"
#include "search/live_time/cut_parts.h"
#include "search/live_time/vetoes.h"
#include "search/spec/implication.h"
#include "search/spec/look_sides.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Subject;

constexpr size_t kWitnessesForParts = 16;  // Of each wait. A part has only its share of them.

// `dt` is the same at all times.
bool reads_when(const Expression& part) {
  const expr::Node& node = part.root();
  if (node.op == expr::Op::kInput) return is_run_or_time(node.input);
  return std::ranges::any_of(node.operands,
                             [](const expr::NodePtr& each) { return reads_when(Expression(each)); });
}

bool reads_only(const Expression& part, bool (*is_wanted)(const Input&)) {
  return std::ranges::all_of(part.inputs(), is_wanted);
}

// The first of a clause's tests by which it changes with the run or the time in a way that probes don't
// follow.
std::optional<expr::Span> change_by_time(const Expression& clause) {
  const std::vector<Expression> tests = tests_in(clause);
  const auto changing = std::ranges::find_if(tests, reads_when);
  if (changing == tests.end() ||
      (reads_only(clause, is_run_or_time) && std::ranges::all_of(tests, depends_on_when)))
    return std::nullopt;
  return changing->root().span;
}

std::optional<expr::Span> change_by_place(const Expression& clause) {
  for (const Expression& test : tests_in(clause))
    if (reads_place(test) && !reads_only(test, is_position)) return test.root().span;
  return std::nullopt;
}

// Whether a pair needs another event, and the cuts on that one change with the run or the time.
bool has_changing_tag(const SearchSpec& search) {
  const bool some_class_changes = std::ranges::any_of(
      search.classes, [](const ClassSpec& each) { return reads_when(each.with) || reads_when(each.where); });
  return std::ranges::any_of(tags_of(search), [&](const LookSpec& tag) {
    const Expression cut = Expression::all_of({tag.events, tag.where});
    return reads_when(cut) ||
           (some_class_changes && std::ranges::contains(cut.inputs(), expr::Source::kClass, &Input::source));
  });
}

// Whether only an event of that class can pass.
bool needs_class(const Expression& cut, const ClassSpec& spec) {
  const Input input{.source = expr::Source::kClass, .name = spec.name};
  return std::ranges::contains(cut.inputs(), input) &&
         !expr::can_pass(cut, {{input, expr::ValueSet::between(0, 0)}});
}

Expression all_cuts(const SearchSpec& search) {
  std::vector cuts{search.pair_cut()};
  for (const ClassSpec& each : search.classes) cuts.insert(cuts.end(), {each.with, each.where});
  for (const NearSpec& near : search.near) cuts.insert(cuts.end(), {near.look.events, near.look.where});
  return Expression::all_of(cuts);
}

// Variants differ in their plain limits on energy and distance, and perhaps in the names of their classes.
SearchSpec with_limits_of(const SearchSpec& variant, SearchSpec search) {
  for (const auto cut : {&SearchSpec::prompt, &SearchSpec::delayed, &SearchSpec::where}) {
    std::vector<Expression> parts = (search.*cut).conjuncts();
    for (auto [part, other] : std::views::zip(parts, (variant.*cut).conjuncts()))
      if (reads_only(other, is_measured)) part = other;
    search.*cut = Expression::all_of(parts);
  }
  return search;
}

bool has_other_limits(const SearchSpec& variant, const SearchSpec& search) {
  return !std::ranges::equal(variant.pair_cut().conjuncts(), search.pair_cut().conjuncts(),
                             [](const Expression& own, const Expression& other) {
                               return !reads_only(own, is_measured) || is_same(own, other);
                             });
}

SearchSpec search_for(std::optional<Subject> member, const SearchSpec& search) {
  return member ? SearchSpec{.prompt = own_cut(search.pair_cut(), *member)} : search;
}

// A shift moves the delayed event only after its own cut.
Expression whole_cut(SearchSpec search) {
  search.delayed = search.delayed.unshifted();
  return search.pair_cut();
}

std::string_view name_of(std::optional<Subject> member) {
  return !member ? "pair" : member == Subject::kPrompt ? "prompt" : "delayed event";
}

std::string in_words(const ShutTime& shut, const RunStarts& runs) {
  const uint32_t first = runs.run_at(shut.moments.front()), last = runs.run_at(shut.moments.back());
  return std::format("{}. Samples from {} ns to {} ns lack about {:.0f} that are due",
                     first == last ? std::format("run {}", first)
                                   : std::format("parts of the runs from {} to {}", first, last),
                     shut.moments.front(), shut.moments.back(), shut.missing);
}

[[noreturn]] void refuse_time(const ShutTime& shut, std::optional<Subject> member, const RunStarts& runs) {
  fail(Fault::kInput,
       "live time: the cuts on the {} change with the run or the time, and seem to let no {} pass in {}. If "
       "the cuts shut that time out, leave it out of `runs` or `times`, or give the table NaN there. If the "
       "rate there is truly 0, ask for that time apart.",
       name_of(member), member ? "event" : "pair", in_words(shut, runs));
}

[[noreturn]] void refuse_part(const expr::Span& test, std::string_view part, const ShutTime& shut,
                              const RunStarts& runs) {
  test.refuse(std::format(
      "live time: the cuts change with the run or the time, and seem to let nothing with {} pass in {}. So "
      "no one live time holds for all that they count. Ask apart for the runs in which they allow the same, "
      "or for each part of the detector.",
      part, in_words(shut, runs)));
}

[[noreturn]] void refuse_place(const expr::Span& test, double share, std::optional<Subject> member) {
  test.refuse(
      std::format("live time: a veto depends on where a pair lies, and this cut stands for a place: it lets "
                  "next to no {} pass "
                  "in {:.0f}% of the volume. Say where pairs can lie, by a cut on x, y, z, r or rho, or by "
                  "the option `volume`.",
                  name_of(member), 100 * share));
}

}  // namespace

ShutCheck::ShutCheck(const Plan& plan, std::span<const SearchSpec> variants, const LiveCells& cells,
                     Times times, const ProbeVolume* volume, uint64_t first_key)
    : plan_(plan),
      waits_(plan, cells, time_changes(all_cuts(plan.search()))),
      times_(std::move(times)),
      volume_(volume),
      next_key_(first_key) {
  if (plan.columns.variants.empty() || plan.timeline->segments.empty()) return;
  const SearchSpec& search = plan.search();
  add(Subject::kPrompt, variants, 1);
  if (search.window) add(Subject::kDelayed, variants, 1);
  if (search.window || !search.classes.empty() || !search.near.empty()) add(std::nullopt, variants, 1);

  // Release 0.6.1 knows only the keys so far, and reads them as they are laid out here.
  for (const size_t index : std::views::iota(size_t{0}, selections_.size()))
    if (const Selection& few = selections_[index]; !few.parts.empty() && few.most_witnesses == 1)
      add(few.member, variants, kWitnessesForParts);
  for (const LookSpec& tag : tags_of(search) | std::views::transform(as_one_side)) {
    const Expression cut = Expression::all_of({tag.events, tag.where});
    add_tag({tag}, cut, variants);
    for (const auto& [index, inner] : std::views::enumerate(search.classes))
      if (needs_class(cut, inner))
        add_tag({tag, index},
                Expression::all_of({inner.with.with_subject(Subject::kEvent, Subject::kOther), inner.where}),
                variants);
  }
  for (Selection& selection : selections_)
    selection.first_key_at_changes = take_keys(waits_.changes() * selection.keys_per_wait());
}

void ShutCheck::add(std::optional<Subject> member, std::span<const SearchSpec> variants,
                    size_t least_witnesses) {
  const SearchSpec search = search_for(member, plan_.search());
  Selection selection{.member = member, .has_changing_tag = has_changing_tag(search)};
  std::vector<Expression> changing;  // A witness passes the others wherever it lies.
  for (const Expression& clause : clauses_of(whole_cut(search))) {
    const auto by_time = change_by_time(clause), by_place = volume_ ? change_by_place(clause) : std::nullopt;
    if (!selection.by_time) selection.by_time = by_time;
    if (!selection.by_place) selection.by_place = by_place;
    if (by_time) selection.parts.add(clause);
    if (by_time || by_place) changing.push_back(clause);
  }
  if (changing.empty() && !selection.has_changing_tag) return;
  selection.most_witnesses = selection.parts.has_only_bins() ? least_witnesses : kWitnessesForParts;
  add(std::move(selection), Expression::all_of(changing), std::nullopt, variants);
}

void ShutCheck::add_tag(const FirstPairs::Tag& tag, const Expression& cut,
                        std::span<const SearchSpec> variants) {
  std::vector<Expression> changing = clauses_of(cut);
  std::erase_if(changing, std::not_fn(reads_when));
  if (changing.empty()) return;
  const std::vector<Expression> tests = tests_in(changing.front());
  Selection selection{.by_time = std::ranges::find_if(tests, reads_when)->root().span};
  for (const Expression& clause : changing) selection.parts.add(clause);
  selection.most_witnesses = selection.parts.empty() ? 1 : kWitnessesForParts;
  add(std::move(selection), Expression::all_of(changing), tag, variants);
}

void ShutCheck::add(Selection selection, const Expression& cut, const std::optional<FirstPairs::Tag>& tag,
                    std::span<const SearchSpec> variants) {
  const std::optional<Subject> member = selection.member;
  const SearchSpec search = search_for(member, plan_.search());
  // The variants' limits bear on the verdict only if they are on what the changing cuts read.
  if (std::ranges::none_of(cut.inputs(), is_measured) ||
      std::ranges::none_of(variants, [&](const SearchSpec& variant) {
        return has_other_limits(search_for(member, variant), search);
      }))
    variants = {};
  Selection& own = selections_.emplace_back(std::move(selection));
  if (variants.empty()) own.searches.emplace_back(plan_, search, tag);
  for (const SearchSpec& variant : variants)
    own.searches.emplace_back(plan_, search_for(member, with_limits_of(variant, plan_.search())), tag);
  own.witnesses.emplace(own.searches.front().plan(), cut, own.by_place.has_value());
  own.first_key = take_keys(waits_.indices() * own.keys_per_wait());
}

uint64_t ShutCheck::take_keys(size_t count) {
  if ((next_key_ + count) >> kSlotBits != 0)
    fail(Fault::kInput,
         "live time: the cuts that change read too many columns for so many rows. Ask for fewer.");
  return std::exchange(next_key_, next_key_ + count);
}

size_t ShutCheck::bins() const {
  size_t keys = 0;
  for (const Selection& selection : selections_)
    keys += selection.searches.size() * selection.keys_per_wait();
  return keys == 0 ? 0 : keys * waits_.most();
}

TimeSet ShutCheck::times_of(const Waits::Wait& wait, const Selection& selection) const {
  const TimeSet& allowed = selection.member == Subject::kDelayed ? times_.delayed : times_.prompt;
  return common_times(wait.times, reaching(allowed, wait.times.front().start, wait.times.back().end - 1));
}

void ShutCheck::count(Interval owned, Reader& reader, Page& page) const {
  if (selections_.empty()) return;
  const std::vector<Waits::Wait> waits = waits_.starting_in(owned);
  for (const Selection& selection : selections_) {
    for (const auto& [variant, search] : std::views::enumerate(selection.searches)) {
      Reader own(search.plan(), reader);
      for (const Waits::Wait& wait : waits) {
        if (wait.is_at_change && !selection.changes_in_time()) continue;
        const std::vector records =
            search.find(times_of(wait, selection), selection.most_witnesses, *selection.witnesses, own);
        uint64_t key = selection.key(wait);
        if (selection.searches.size() > 1) key = key_for(variant, key);
        page.count(key, 1 + std::ssize(records));
        for (const int64_t number : records | std::views::join) page.count(++key, number);
      }
    }
  }
}

std::vector<Waited> ShutCheck::waited(const Selection& selection, const Tally& total) const {
  std::vector<Waited> all;
  for (const Waits::Wait& wait : waits_.starting_in(kAllTime)) {
    uint64_t key = selection.key(wait);
    if (total.at(key) == 0) continue;
    Waited each{times_of(wait, selection)};
    each.witnesses.resize(total.at(key) - 1, Witnesses::Record(selection.witnesses->record_size()));
    for (int64_t& number : each.witnesses | std::views::join) number = total.at(++key);
    if (each.witnesses.size() == selection.most_witnesses) {
      const Interval until{kAllTime.start, shifted(selection.witnesses->time_of(each.witnesses.back()), 1)};
      each.times = common_times(each.times, {&until, 1});
    }
    // No time or pair may count twice.
    const Interval unseen{all.empty() ? kAllTime.start : all.back().times.back().end, kAllTime.end};
    each.times = common_times(each.times, {&unseen, 1});
    std::erase_if(each.witnesses, [&](const Witnesses::Record& witness) {
      return selection.witnesses->time_of(witness) < unseen.start;
    });
    if (!each.times.empty()) all.push_back(std::move(each));
  }
  return all;
}

void ShutCheck::conclude(const Tally& total, const std::stop_token& abandoned) const {
  if (selections_.empty()) return;
  const RunStarts runs(*plan_.timeline);
  for (const Selection& selection : selections_) {
    end_if(abandoned);
    const std::vector<Waited> waits = waited(selection, total);
    std::optional<ShutTime> shut;
    if (selection.by_time)
      shut = shut_time(*selection.witnesses, waits, runs, [](const auto&) { return true; });
    if (selection.has_changing_tag && !shut) shut = time_without_witness(waits);
    if (shut) refuse_time(*shut, selection.member, runs);
    for (const DetectorParts::Part& part : selection.parts.among(*selection.witnesses, waits, runs)) {
      end_if(abandoned);
      if (const auto own = shut_time(*selection.witnesses, waits, runs, part.holds);
          own && own->share >= part.least_share)
        refuse_part(selection.by_time.value_or(expr::Span()), part.name, *own, runs);
    }
    if (!selection.by_place) continue;
    for (const Subject placed : {Subject::kPrompt, Subject::kDelayed}) {
      if (placed == Subject::kDelayed && !selection.searches.front().plan().search().window) break;
      if (const auto share = shut_share(*selection.witnesses, waits, runs, *volume_, placed))
        refuse_place(*selection.by_place, *share, selection.member);
    }
  }
}

}  // namespace corrow
