// Classes that build on each other cost no more than they must, and their work can always be ended.

#include <gmock/gmock.h>

#include "random_events.h"

namespace corrow {
namespace {

class NestedClasses : public testing::Test {
 protected:
  // Abandons the search at its `last` pause point.
  Json count(const Json& search, bool skims, size_t last) {
    std::stop_source stop;
    size_t pauses = 0;
    auto give_way = [&] {
      if (++pauses == last) stop.request_stop();
    };
    const Json request = {{"search", search}, {"output", "count"}, {"skims", skims}};
    return snapshot.search(request, {.abandoned = stop.get_token(), .give_way = give_way}).report["count"];
  }

  const std::vector<TestEvent> events = random_events({2000, 1e6, 12000}, 1);
  TestSnapshot snapshot{runs_of(events), [] { return 2000; }};
};

TEST_F(NestedClasses, AChainIsWorkedOutOnceForEachLink) {
  constexpr int kLinks = 30;
  auto has_other = [&](const TestEvent& own, Nanos before) {
    return std::ranges::any_of(events, [&](const TestEvent& other) {
      return &other != &own && other.energy > 2 && own.time - before <= other.time && other.time <= own.time;
    });
  };
  for (const std::string_view also : {"", " or flags == 1"}) {
    Json search = {{"prompt", std::format("c{}", kLinks)}, {"classes", {{"c0", "energy > 0.2"}}}};
    for (int link = 1; link <= kLinks; ++link)
      search["classes"][std::format("c{}", link)] = {{"events", std::format("c{}{}", link - 1, also)},
                                                     {"with", "energy > 2"},
                                                     {"window", {(link - 50) * 1'000'000, 0}}};
    const int64_t expected = std::ranges::count_if(events, [&](const TestEvent& event) {
      return (event.energy > 0.2 || (!also.empty() && event.flags == 1)) && has_other(event, 20'000'000);
    });
    EXPECT_GT(expected, 100);
    for (const bool skims : {false, true}) EXPECT_EQ(count(search, skims, 100'000), expected);
  }
}

TEST_F(NestedClasses, AnEventIsJudgedOnceHoweverManyPathsLeadToIt) {
  constexpr int kLinks = 24;
  constexpr Nanos kWindow = 6'000'000;
  for (const bool by_where : {false, true}) {
    Json search = {{"prompt", std::format("c{}", kLinks)}, {"classes", {{"c0", "energy > 0.2"}}}};
    std::vector<uint8_t> members(std::from_range, events | std::views::transform([](const TestEvent& event) {
                                                    return event.energy > 0.2;
                                                  }));
    for (int link = 1; link <= kLinks; ++link) {
      const std::string last = std::format("c{}", link - 1);
      Json& own = search["classes"][std::format("c{}", link)];
      own = {{"events", last}, {"with", last}, {"window", {-kWindow, kWindow}}, {"at_least", 4}};
      if (by_where)
        own.update({{"events", "true"}, {"with", "true"}, {"where", last + " and other." + last}});
      std::vector<uint8_t> next(events.size());
      for (size_t at = 0; at < events.size(); ++at) {
        int others = 0;
        for (size_t other = at - std::min<size_t>(at, 40); other < std::min(at + 40, events.size()); ++other)
          others +=
              other != at && members[other] && std::abs(events[other].time - events[at].time) <= kWindow;
        next[at] = members[at] && others >= 4;
      }
      members = next;
    }
    const int64_t expected = std::ranges::count(members, 1);
    EXPECT_GT(expected, 100);
    for (const bool skims : {false, true}) EXPECT_EQ(count(search, skims, 100'000), expected);
  }
}

TEST_F(NestedClasses, WorkThatMultipliesCanBeAbandoned) {
  const Json around = {{"with", "true"}, {"window", {"-300 ms", "300 ms"}}};
  Json by_where = {{"prompt", "c5"}}, by_with = {{"prompt", "c30"}, {"classes", {{"c0", "energy > 0.2"}}}};
  for (int link = 1; link <= 5; ++link) {
    Json& own = by_where["classes"][std::format("c{}", link)] = around;
    own["where"] = (link > 1 ? std::format("other.c{} and ", link - 1) : "") + "other.energy > energy + 12";
  }
  for (int link = 1; link <= 30; ++link) {
    Json& own = by_with["classes"][std::format("c{}", link)] = around;
    own["events"] = own["with"] = link > 8 ? std::format("c{}", link - 1) : "c0";
    own["at_least"] = 200;
  }
  for (const Json& search : {by_where, by_with})
    for (const bool skims : {false, true})
      EXPECT_THAT([&] { count(search, skims, 200); },
                  testing::ThrowsMessage<Error>(testing::HasSubstr("abandoned")));
}

}  // namespace
}  // namespace corrow
