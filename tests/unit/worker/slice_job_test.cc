#include "worker/slice_job.h"

#include <gmock/gmock.h>

#include "../search/random_events.h"

namespace corrow {
namespace {

// A search that compares every event with all before it, so that its pages outlast their turns.
class WideWindows : public testing::Test {
 protected:
  static constexpr unsigned kCores = 2;

  // Calls until all is done, as a gateway does.
  int64_t count(const std::string& user, const std::stop_token& abandoned = {}) {
    const Search search(request, snapshot.timeline());
    SliceCall call{.query = {.user = user, .request = request.dump()}, .byte_budget = 1 << 20};
    Tally total;
    for (std::vector<Slice> left = search.slices(); !left.empty();) {
      call.slices = std::exchange(left, {});
      Plans plans;
      const SliceReply reply = run_slices(call, snapshot.timeline(), plans, snapshot.cache(), scheduler,
                                          budget, memory, std::make_shared<Effort>(pace), abandoned);
      add(total, reply.tally);
      for (auto span = reply.spans.begin(); span != reply.spans.end(); ++span) {
        if (span->rows) continue;
        const uint64_t end = std::ranges::upper_bound(call.slices, span->from.prompt, {}, &Slice::end)->end;
        left.push_back(
            {span->from, span + 1 == reply.spans.end() ? end : std::min(end, span[1].from.prompt)});
      }
    }
    return search.report(total)["count"];
  }

  std::vector<SearchBudget::Place> take_all(const std::string& user) {
    std::vector<SearchBudget::Place> places;
    while (SearchBudget::Place place = budget.take_place(user, /*extra=*/false)) places.push_back(place);
    return places;
  }

  std::future<int64_t> count_once_it_waits(const std::stop_token& abandoned = {}) {
    auto result = std::async(std::launch::async, [=, this] { return count("heavy", abandoned); });
    while (budget.waiting() == 0 && result.wait_for(1ms) != std::future_status::ready) {
    }
    EXPECT_EQ(budget.waiting(), 1);
    return result;
  }

  int64_t expected() {
    static const int64_t found = snapshot.search(request).report["count"];
    return found;
  }

  const std::vector<TestEvent> events = random_events({100'000, 1e6, 40000}, 5);
  TestSnapshot snapshot{runs_of(events), [] { return 500; }};
  const Json request = {
      {"output", "count"},
      {"search",
       {{"times", {{events[events.size() - 1000].time, events.back().time}}},
        {"near", {{"n", {{"window", {"prompt - 1 h", "prompt"}}, {"where", "energy > prompt.energy"}}}}},
        {"where", "n_count > 30000"}}}};
  Admission calls{"calls", {}};
  SearchBudget budget{kCores};
  const std::shared_ptr<RequestMemory> memory = std::make_shared<RequestMemory>(32 << 20);
  DiskPace pace;
  Scheduler scheduler{kCores, calls};
};

TEST_F(WideWindows, TakingTurnsChangesNoAnswerAndKeepsNoPlace) {
  const size_t places = take_all("heavy").size();
  const int64_t found = count("heavy");
  EXPECT_GT(found, 0);
  EXPECT_EQ(found, expected());
  EXPECT_EQ(take_all("heavy").size(), places);
}

// So scarce are the gateway's cores that the call's time never runs out.
TEST_F(WideWindows, ACallThatProvesDearGoesBackAtOnce) {
  const Json endless = {
      {"output", "count"},
      {"search", {{"window", {"1 ns", "1 h"}}, {"where", "dt * (prompt.energy + delayed.energy) < 1 ns"}}}};
  const SliceCall call{.query = {.request = endless.dump()},
                       .byte_budget = 1 << 20,
                       .slices = Search(endless, snapshot.timeline()).slices(),
                       .stretch = 1e6};
  Plans plans;
  const SliceReply reply = run_slices(call, snapshot.timeline(), plans, snapshot.cache(), scheduler, budget,
                                      memory, std::make_shared<Effort>(pace), {});
  EXPECT_FALSE(is_finished(reply));
  EXPECT_TRUE(is_dear(reply.size));
}

TEST_F(WideWindows, ACallWithNoMemoryWaitsForItAndOneThatCanNeverFitIsRefused) {
  const auto with_bins = [this](int bins) {
    const Json axis = {{"of", "prompt.energy"}, {"bins", bins}, {"range", {0, 1000}}};
    const Json histogram = {
        {"output", "histogram"}, {"search", Json::object()}, {"options", {{"axes", {axis, axis}}}}};
    const SliceCall call{.query = {.user = "ada", .request = histogram.dump()},
                         .byte_budget = 1 << 20,
                         .slices = {{.end = 100}}};
    Plans plans;
    return run_slices(call, snapshot.timeline(), plans, snapshot.cache(), scheduler, budget, memory,
                      std::make_shared<Effort>(pace), {});
  };
  RequestMemory::Account others{.is_of_client = false};
  memory->set(others, 31 << 20);
  auto reply = std::async(std::launch::async, with_bins, 500);
  EXPECT_EQ(reply.wait_for(50ms), std::future_status::timeout);
  memory->set(others, 0);
  EXPECT_TRUE(is_finished(reply.get()));
  EXPECT_THAT([&] { with_bins(1000); }, testing::ThrowsMessage<Error>(testing::HasSubstr("limit of 24 MiB")));
}

TEST_F(WideWindows, ACallWithNoPlaceWaitsAndThenManagesWithOne) {
  std::vector<SearchBudget::Place> places = take_all("heavy");
  std::future<int64_t> found = count_once_it_waits();
  places.pop_back();
  EXPECT_EQ(found.get(), expected());
}

TEST_F(WideWindows, ACallThatWaitsCanBeAbandoned) {
  const auto places = take_all("heavy");
  std::stop_source abandon;
  std::future<int64_t> found = count_once_it_waits(abandon.get_token());
  abandon.request_stop();
  EXPECT_THROW(found.get(), Error);
}

}  // namespace
}  // namespace corrow
