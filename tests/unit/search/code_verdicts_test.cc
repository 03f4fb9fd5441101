// What a search has proved of values in one segment serves in the others, however those differ.

#include "search/coarse/code_verdicts.h"

#include "random_events.h"
#include "search/coarse/pass.h"
#include "search/exact/reader.h"

namespace corrow {
namespace {

constexpr size_t kRunRows = 4000;
constexpr uint32_t kRuns = 24;

// Each run has other ranges and other flags. NaN energies and negative ones come only in later runs.
std::vector<Table> unlike_runs(uint64_t seed) {
  std::vector<TestEvent> events = random_events({kRuns * kRunRows, 1e6, 20000}, seed);
  std::mt19937 random(seed);
  std::uniform_real_distribution<float> uniform;
  for (size_t row = 0; TestEvent& event : events) {
    const uint32_t run = event.run = 1 + row++ / kRunRows;
    event.time += run;
    event.energy = uniform(random) * static_cast<float>(3 + run % 7) - (run % 11 == 0 ? 2.0F : 0.0F);
    if (run % 2 == 0) event.energy = std::round(event.energy * 8) / 8;
    if (run % 5 == 0 && random() % 50 == 0) event.energy = NAN;
    event.x =
        run % 6 == 0 && random() % 50 == 0 ? NAN : uniform(random) * static_cast<float>(100 * run * run);
    event.flags = 0;
    for (uint32_t bit = 0; bit < 8 + run; ++bit)
      event.flags |= uint32_t{random() % (10 + bit * 7 % 50) == 0} << bit;
  }
  return runs_of(events);
}

Json search_for(const char* cut) {
  Json scales;
  for (uint32_t run = 1; run <= kRuns; ++run)
    scales[std::to_string(run)] = 1 + (run % 2 == 0 ? 0.004 : -0.003) * run;
  return {{"prompt", cut}, {"tables", {{"scale", {{"by", "run"}, {"values", scales}}}}}};
}

// Calls `visit` with the pass of each segment in turn, under one plan.
void for_each_pass(TestSnapshot& snapshot, const Json& search, auto visit) {
  const Plan plan(Json{{"search", search}}, snapshot.timeline());
  const PageLimits limits{1, Clock::now()};
  for (const Timeline::Segment& segment : plan.timeline->segments) {
    PageReads reads(snapshot.cache(), *plan.timeline, segment);
    Reader reader(plan, reads, limits);
    visit(*reader.coarse(segment));
  }
}

TEST(Limits, OfOneColumnSayWhatEachCodesOwnEstimateDoes) {
  TestSnapshot snapshot(unlike_runs(1), [] { return kRunRows; });
  for (const char* cut : {"1 <= energy < 2.5", "not energy > 2", "energy == 1.5 or energy > 5",
                          "abs(energy) < 1", "isnan(energy)", "x > 700 mm", "(flags & 0x1021) == 0",
                          "(flags & 0x80000004) != 0", "(flags & 6) == 2", "flags == 0", "(flags & 3) != 3",
                          "flags > 1000", "(flags & 1) != 0 or (flags & 0x600) == 0x200"}) {
    for_each_pass(snapshot, {{"prompt", cut}}, [&](coarse::Pass& pass) {
      ASSERT_FALSE(pass.plan().filters[0].terms.empty());
      for (const coarse::Formula& term : pass.plan().filters[0].terms) {
        const size_t column = pass.bounds().coded(term, 0);
        const Book& book = pass.sketch().book(column);
        coarse::CodeVerdicts wanted;
        book.codes().for_each([&](size_t code) {
          const coarse::Verdict verdict = coarse::verdict_of(
              term.estimator([&](size_t) { return pass.bounds().of(column, book[code]); }));
          if (verdict != coarse::kNo) wanted.may_pass.insert(code);
          if (verdict == coarse::kYes) wanted.sure.insert(code);
        });
        const coarse::CodeVerdicts found =
            term.limits->of({term.estimator, {pass.bounds().of(term, 0)}, 0, book});
        EXPECT_EQ(found.may_pass.words, wanted.may_pass.words) << cut;
        EXPECT_EQ(found.sure.words, wanted.sure.words) << cut;
      }
    });
  }
}

TEST(Limits, OfSeveralInputsChangeNoAnswer) {
  for (const size_t segment_rows : {kRunRows, size_t{700}}) {
    TestSnapshot snapshot(unlike_runs(segment_rows), [&] { return segment_rows; });
    for (const char* cut :
         {"1 <= energy * scale < 2.5", "not energy * scale > 2", "(energy / 1 MeV)**0.9 * scale > 1",
          "energy * scale * (1 + x / 100 m) < 2", "energy * (1 + x / 100 m) > 2 MeV * scale",
          "sqrt((x - scale * 900 mm)**2 + y**2 + z**2) < 15 m", "energy * scale > run * 0.1 MeV"}) {
      const Answer exact = snapshot.search({{"search", search_for(cut)}, {"skims", false}});
      EXPECT_GT(exact.rows.rows, 1000) << cut;
      EXPECT_EQ(snapshot.search({{"search", search_for(cut)}, {"output", "count"}}).report, exact.report)
          << cut;
    }
  }
}

// A run's own table would settle the cut, and leave nothing to estimate.
TEST(Limits, OfACalibratedCutServeAllRuns) {
  TestSnapshot snapshot(unlike_runs(3), [] { return kRunRows; });
  for_each_pass(snapshot, search_for("energy * scale > 1"), [](coarse::Pass& pass) {
    ASSERT_EQ(pass.sieve(0).rest().size(), 1);
    EXPECT_LT(pass.sieve(0).most_rows(), kRunRows * 19 / 20);
  });
}

}  // namespace
}  // namespace corrow
