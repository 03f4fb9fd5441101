#include "search/sweep/varied_pairs.h"

#include <algorithm>

#include "search/pipeline/looks.h"
#include "search/pipeline/near.h"
#include "search/sweep/hulls.h"
#include "search/sweep/varied_vetoes.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;

Expression dt_limit(std::string_view side, Nanos limit) {
  return expr::parse_cut({"window", std::format("dt {} {} ns", side, limit)},
                         {.context = expr::Context::kPair});
}

class VariedPairs : public Output {
 public:
  VariedPairs(const Plan& plan, std::span<const SearchSpec> variants, std::unique_ptr<Output> each)
      : plan_(plan), each_(std::move(each)), cuts_(plan), vetoes_(varied_vetoes(plan, variants)) {
    for (const SearchSpec& variant : variants) tests_.push_back(tests_for(variant));
    windows_vary_ = !std::ranges::all_of(tests_, &std::vector<size_t>::empty, &Tests::window);
    needs_near_ =
        each_->sink()->needs_near || std::ranges::any_of(cuts_.programs(), [](const expr::Program& test) {
          return std::ranges::contains(test.inputs(), expr::Source::kNear, &expr::Input::source);
        });
  }

  size_t bins() const override { return each_->bins(); }

  std::unique_ptr<Sink> sink() const override { return std::make_unique<Sorter>(*this); }

  void report(const Tally& total, Json& report) const override { each_->report(total, report); }

 private:
  struct Sorter : Sink {
    explicit Sorter(const VariedPairs& varied) : varied(varied) {}
    void add(const Tuples& pairs, Page& page) override { varied.sort_out(pairs, *each, page); }
    void finish(Page& page) override {
      each->finish(page);
      if (varied.windows_vary_)
        std::erase_if(page.tally,
                      [&](Increment step) { return step.first == window_step_key(varied.plan_.search()); });
    }

    const VariedPairs& varied;
    const std::unique_ptr<Sink> each = varied.each_->sink();
  };

  void sort_out(Tuples pairs, Sink& each, Page& page) const {
    if (needs_near_) pairs.near = near_columns(pairs, plan_);
    const Indices all = all_below(pairs.size());
    RowSets passed(cuts_.programs().size(), pairs.size());
    cuts_.climb(all, pairs, passed);
    cuts_.finish(passed);

    RowSets left(tests_.size(), pairs.size());
    for (uint32_t pair : all) left.insert(0, pair);
    for (size_t variant = 1; variant < tests_.size(); ++variant)
      std::ranges::copy(left[0], left[variant].begin());
    auto cut = [&](std::vector<size_t> Tests::* step) {
      for (size_t variant = 0; variant < tests_.size(); ++variant)
        for (size_t test : tests_[variant].*step)
          std::ranges::transform(left[variant], passed[test], left[variant].begin(), std::bit_and());
    };
    const bool is_flow = plan_.request.output == SearchOutput::kCutFlow;
    cut(&Tests::window);
    if (is_flow && windows_vary_) tally(left, window_step_key(plan_.search()), page);
    cut(&Tests::where);
    if (is_flow) tally(left, kWhereStepKey, page);
    for (size_t veto = 0; veto < vetoes_.size(); ++veto) {
      apply_veto(pairs, veto, left);
      if (is_flow) tally(left, kFirstVetoStepKey + veto, page);
    }
    tally(left, kCountKey, page);
    each.add_sets(pairs, left, tests_.size(), page);
  }

  // What a variant asks beyond the plan, by the step of its cut flow.
  struct Tests {
    std::vector<size_t> window;
    std::vector<size_t> where;
  };

  Tests tests_for(const SearchSpec& variant) {
    const SearchSpec& hull = plan_.search();
    Tests tests;
    for (const Expression& part : beyond(hull.prompt, variant.prompt, hull.classes))
      tests.window.push_back(cuts_.add(part.with_subject(Subject::kEvent, Subject::kPrompt)));
    for (const Expression& part : beyond(hull.delayed, variant.delayed, hull.classes))
      tests.window.push_back(cuts_.add(part.unshifted().with_subject(Subject::kEvent, Subject::kDelayed)));
    if (hull.window && variant.window->low != hull.window->low)
      tests.window.push_back(cuts_.add(dt_limit(">=", variant.window->low)));
    if (hull.window && variant.window->high != hull.window->high)
      tests.window.push_back(cuts_.add(dt_limit("<=", variant.window->high)));
    for (const Expression& part : beyond(hull.where, variant.where, hull.classes))
      tests.where.push_back(cuts_.add(part));
    return tests;
  }

  void tally(const RowSets& left, uint64_t key, Page& page) const {
    for (size_t variant = 0; variant < tests_.size(); ++variant)
      if (const int64_t count = left.count(variant); count > 0) page.count(key_for(variant, key), count);
  }

  // Those that some variant still has.
  Indices pairs_to_try(const Tuples& found, const RowSets& left) const {
    RowSets any(1, found.size());
    for (size_t variant = 0; variant < tests_.size(); ++variant)
      std::ranges::transform(any[0], left[variant], any[0].begin(), std::bit_or());
    return any.rows(0);
  }

  void apply_veto(const Tuples& found, size_t veto, RowSets& left) const {
    const Indices tried = pairs_to_try(found, left);
    if (tried.empty()) return;
    Tuples anchors = found.take(tried);
    if (plan_.vetoes[veto].place == Subject::kDelayed) anchors = anchors.in_delayed_place();
    auto drop = [&](size_t variant, std::span<const RowSets::Word> pairs) {
      for (auto [word, dropped] : std::views::zip(left[variant], pairs)) word &= ~dropped;
    };
    if (vetoes_[veto].empty()) {
      RowSets seen(1, found.size());
      for (const auto [pair, is_seen] :
           std::views::zip(tried, matched(anchors, looks_of(plan_.vetoes[veto]))))
        if (is_seen) seen.insert(0, pair);
      for (size_t variant = 0; variant < tests_.size(); ++variant) drop(variant, seen[0]);
    }
    for (const auto& [look, ladders, tests] : vetoes_[veto]) {
      RowSets seen(ladders.programs().size(), found.size());
      for_each_match(anchors, *look, [&](const Events& events, const Matches& matches) {
        ladders.climb(picked(tried, matches.anchors), joined(anchors, events, matches, Subject::kEvent),
                      seen);
      });
      ladders.finish(seen);
      for (size_t variant = 0; variant < tests_.size(); ++variant) drop(variant, seen[tests[variant]]);
    }
  }

  const Plan& plan_;
  const std::unique_ptr<Output> each_;
  Ladders cuts_;
  const std::vector<std::vector<VariedLook>> vetoes_;
  std::vector<Tests> tests_;  // For each variant.
  bool windows_vary_ = false;
  bool needs_near_ = false;
};

}  // namespace

std::unique_ptr<Output> varied_pairs_output(const Plan& plan, std::span<const SearchSpec> variants,
                                            std::unique_ptr<Output> each) {
  return std::make_unique<VariedPairs>(plan, variants, std::move(each));
}

}  // namespace corrow
