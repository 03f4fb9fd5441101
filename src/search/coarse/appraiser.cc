#include "search/coarse/appraiser.h"

#include "search/coarse/pass.h"
#include "search/exact/events.h"

namespace corrow::coarse {
namespace {

using expr::Estimate;
using expr::Estimates;
using expr::Source;
using Codes = std::array<uint8_t, Estimates::kLanes>;

// For Pass::spend(): what may cost as much as one test.
constexpr size_t kStepsPerTest = 8;

// Up to Estimates::kLanes of the cases.
struct Batch {
  void gather_codes(expr::Subject subject, size_t column, uint8_t* __restrict out) const {
    const uint32_t *const entries = cases[subject].entries, *const picks = cases[subject].picks + first;
    const CodeColumn& codes = cases[subject].layer->codes(column);
    const uint8_t* const plain = codes.others ? nullptr : codes.codes;
    for (size_t lane = 0, end = count; lane < end; ++lane)
      out[lane] = plain ? plain[entries[picks[lane]]] : codes[entries[picks[lane]]];
  }

  void of_column(expr::Subject subject, size_t column, bool with_bits, Codes& codes, Estimates& out) const {
    gather_codes(subject, column, codes.data());
    const Book& book = bounds.sketch().book(column);
    out.clear(with_bits);
    out.codes = codes.data();
    if (with_bits) {
      for (size_t lane = 0; lane < count; ++lane) out.set(lane, bounds.of(column, book[codes[lane]]));
      return;
    }
    uint64_t nan = 0;
    for (size_t lane = count; lane-- > 0;) {
      const Book::Entry& entry = book[codes[lane]];
      out.low[lane] = entry.least, out.high[lane] = entry.greatest;
      nan = 2 * nan + (entry.nans > 0);
    }
    out.nan = nan;
  }

  void of_distance(const expr::Input& input, Estimates& out) const {
    // The sum is in the order of the exact one.
    static const expr::Estimator kDistance(
        expr::parse_value({"distance", "sqrt((x1 - x0)**2 + (y1 - y0)**2 + (z1 - z0)**2)"}, {}));
    thread_local std::vector<Estimates> ends(kDistance.inputs().size());
    std::array<Codes, 6> codes;
    for (size_t end = 0; end < codes.size(); ++end)
      of_column(end % 2 == 0 ? input.subject : input.from, bounds.axes().value()[end / 2],
                /*with_bits=*/false, codes[end], ends[end]);
    expr::Estimator::Memo unused;
    out = kDistance(ends, count, unused);
  }

  Moment time_of(expr::Subject subject, size_t lane, bool unshifted = false) const {
    const Cases::Side& side = cases[subject];
    const uint32_t pick = side.picks[first + lane];
    const Moment own = side.layer->ticks()[side.entries[pick]];
    const Nanos move = side.shifts && !unshifted ? side.direction * side.shifts[pick] : 0;
    return {shifted(own.low, move), shifted(own.high, move)};
  }

  Estimate dt_of(const expr::Input& input, size_t lane) const {
    const Moment to = time_of(input.subject, lane), from = time_of(input.from, lane);
    Nanos low = 0, high = 0;
    if (__builtin_sub_overflow(to.low, from.high, &low) || __builtin_sub_overflow(to.high, from.low, &high))
      return expr::possible_values(input);
    return between(low, high);
  }

  // `in_class` has the verdict of each case, if the input is a class.
  void without_codes(const Formula& formula, size_t index, const Verdicts& in_class, Estimates& out) const {
    const expr::Input& input = formula.estimator.inputs()[index];
    auto each = [&](auto of_lane) {
      out.clear(/*with_bits=*/false);
      for (size_t lane = 0; lane < count; ++lane) out.set(lane, of_lane(lane));
    };
    if (input.source == Source::kDistance && bounds.axes()) return of_distance(input, out);
    if (input.source == Source::kDt) return each([&](size_t lane) { return dt_of(input, lane); });
    if (input.source == Source::kNear)
      return each([&](size_t lane) { return cases.near[formula.others[index]][first + lane]; });
    if (input.source == Source::kClass)
      return each([&](size_t lane) {
        const Verdict verdict = in_class[first + lane];
        return between(verdict == kYes, verdict != kNo);
      });
    if (formula.columns[index] == kTimeColumn)
      return each([&](size_t lane) {
        const Moment time = time_of(input.subject, lane, input.unshifted);
        return between(time.low, time.high);
      });
    if (formula.columns[index] == kEventColumn)
      return each([&, &side = cases[input.subject]](size_t lane) {
        const uint32_t row = side.layer->row(side.entries[side.picks[first + lane]]);
        const BlockBounds& block = bounds.sketch().footer().blocks[row / kBlockRows];
        return between(block.min_event, block.max_event);
      });
    out.fill(bounds.of(formula, index));
  }

  const Bounds& bounds;
  const Cases& cases;
  const size_t first;
  const size_t count;
};

// Each event is judged once, in order.
Verdicts in_class(Pass& pass, size_t index, const Cases::Side& side, size_t cases) {
  Entries events{side.layer};
  for (size_t at = 0; at < cases; ++at) events.entries.push_back(side.entries[side.picks[at]]);
  std::ranges::sort(events.entries);
  events.entries.erase(std::ranges::unique(events.entries).begin(), events.entries.end());
  events.find_times();
  const Verdicts of_events = pass.in_class(index, events, all_below(events.size()));
  Verdicts verdicts(cases);
  for (size_t at = 0; at < cases; ++at)
    verdicts[at] = of_events[std::ranges::lower_bound(events.entries, side.entries[side.picks[at]]) -
                             events.entries.begin()];
  return verdicts;
}

}  // namespace

template <class Take>
void Appraiser::for_batches(const Formula& formula, const Cases& cases, Take take) {
  if (cases.size == 0) return;
  const std::vector<expr::Input>& inputs = formula.estimator.inputs();
  // Classes come first, since they may have formulas of their own, which take the same room.
  std::vector<Verdicts> classes(inputs.size());
  for (size_t index = 0; index < inputs.size(); ++index)
    if (inputs[index].source == Source::kClass)
      classes[index] = in_class(pass_, formula.others[index], cases[inputs[index].subject], cases.size);
  thread_local std::vector<Estimates> values;
  thread_local std::vector<Codes> codes;
  if (values.size() < inputs.size()) values.resize(inputs.size()), codes.resize(inputs.size());

  expr::Estimator::Memo& memo = memos_[&formula];
  const bool with_bits = formula.estimator.reads_bits();
  for (size_t first = 0; first < cases.size; first += Estimates::kLanes) {
    const Batch batch{pass_.bounds(), cases, first, std::min(Estimates::kLanes, cases.size - first)};
    pass_.spend(batch.count * (1 + formula.estimator.steps() / kStepsPerTest));
    for (size_t index = 0; index < inputs.size(); ++index) {
      if (const size_t column = batch.bounds.coded(formula, index); column != Bounds::kNoCodes)
        batch.of_column(inputs[index].subject, column, with_bits, codes[index], values[index]);
      else
        batch.without_codes(formula, index, classes[index], values[index]);
    }
    take(first, batch.count, formula.estimator(values, batch.count, memo));
  }
}

Verdicts Appraiser::judge(const Formula& formula, const Cases& cases) {
  Verdicts verdicts(cases.size);
  for_batches(formula, cases, [out = verdicts.data()](size_t first, size_t count, const Estimates& found) {
    const size_t stride = found.is_uniform ? 0 : 1;
    for (size_t lane = 0; lane < count; ++lane)
      out[first + lane] = verdict_of({{found.low[lane * stride], found.high[lane * stride]}});
  });
  return verdicts;
}

std::vector<Estimate> Appraiser::estimate(const Formula& formula, const Cases& cases) {
  std::vector<Estimate> all;
  for_batches(formula, cases, [&](size_t, size_t count, const Estimates& found) {
    for (size_t lane = 0; lane < count; ++lane) all.push_back(found[lane]);
  });
  return all;
}

}  // namespace corrow::coarse
