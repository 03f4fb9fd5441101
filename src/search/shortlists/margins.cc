#include "search/shortlists/margins.h"

#include "search/exact/pairs.h"

namespace corrow {
namespace {

constexpr uint64_t kSampleRows = 1 << 17;
constexpr Duration kLongestTrial = 50ms;
// The pairs that the vetoes leave are rare if there is under one in so many rows, or only this few.
constexpr uint64_t kRowsPerRarePair = 1024;
constexpr uint64_t kFewPairs = 64;
// Otherwise each margin is cut to the first of these shares that adds at most a tenth to the pairs.
constexpr std::array kShares = {1.0, 1.0 / 2, 1.0 / 4, 1.0 / 16};
constexpr double kMostGrowth = 1.1;

// Counts the pairs that pass each of some cuts.
class Trial : public Output {
 public:
  void add(const Tuples& pairs, Page& /*page*/) const override {
    all += pairs.size();
    for (size_t cut = 0; cut < cuts.size(); ++cut) passed[cut] += pairs.select(cuts[cut]).size();
  }

  std::vector<expr::Program> cuts;
  mutable std::vector<uint64_t> passed;
  mutable uint64_t all = 0;
};

}  // namespace

Envelope envelope_for(const Question& question, std::span<const Envelope* const> relatives, RowRange rows,
                      Reader& asker) {
  Envelope widest = Envelope::around(question, relatives);
  SearchSpec pairs = widest.search;
  pairs.near.clear();
  const Plan plan(asker.plan(), std::move(pairs));
  Reader reader(plan, asker);
  Trial trial;
  auto run = [&] {
    const Slice sample{{rows.first}, std::min(rows.first + kSampleRows, rows.end)};
    const Page page = find_pairs(sample, {SIZE_MAX, Clock::now() + kLongestTrial}, reader, trial);
    return page.resume.value_or(Cursor{sample.end}).prompt - rows.first;
  };
  if (const uint64_t tried = run(); trial.all <= kFewPairs || trial.all * kRowsPerRarePair <= tried)
    return widest;

  std::vector<double> shares(widest.founder.pair_limits);
  auto try_shares = [&] {
    const SearchSpec search = Envelope::around(question, relatives, shares).search;
    trial.cuts.push_back(plan.compile(expr::Expression::all_of({search.pair_cut(), search.window_cut()})));
  };
  for (double& share : shares) {
    for (double each : kShares) {
      share = each;
      try_shares();
    }
    share = 0;
  }
  try_shares();
  trial.passed.resize(trial.cuts.size());
  run();
  const double most = kMostGrowth * static_cast<double>(trial.passed.back()) + 1;
  for (size_t limit = 0; limit < shares.size(); ++limit) {
    size_t step = 0;
    while (step + 1 < kShares.size() &&
           static_cast<double>(trial.passed[limit * kShares.size() + step]) > most)
      ++step;
    shares[limit] = kShares[step];
  }
  return Envelope::around(question, relatives, shares);
}

}  // namespace corrow
