// A page's memory does not grow with the number of looks that it has open at once.

#include <malloc.h>

#include "random_events.h"

namespace corrow {
namespace {

constexpr size_t kEvents = 400'000;

size_t bytes_in_use() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

// Seven minutes at 1 kHz. Only the event in the middle has a flag.
class PageMemory : public testing::Test {
 protected:
  void SetUp() override {
    std::vector<TestEvent> events = random_events({kEvents, 1e6, 12000}, 1);
    if (bytes_in_use() < kEvents * sizeof(TestEvent)) GTEST_SKIP() << "a sanitizer has its own heap";
    for (TestEvent& event : events) {
      event.run = 1;
      event.flags = event.event == kEvents / 2;
    }
    snapshot_ = std::make_unique<TestSnapshot>(runs_of(events), [] { return kEvents; });
  }

  void expect_one_in_bounded_memory(const Json& search, size_t most_bytes) {
    for (const bool skims : {false, true}) {
      const size_t before = bytes_in_use();
      size_t most = before;
      const Driving driving{.give_way = [&] { most = std::max(most, bytes_in_use()); }};
      const Json request = {{"search", search}, {"output", "count"}, {"skims", skims}};
      EXPECT_EQ(snapshot_->search(request, driving).report["count"], 1);
      EXPECT_LT(most - before, most_bytes) << "skims: " << skims;
    }
  }

 private:
  std::unique_ptr<TestSnapshot> snapshot_;
};

TEST_F(PageMemory, ClassesWithinClassesShareIt) {
  constexpr int kLinks = 30;
  Json search = {{"prompt", std::format("flags == 1 and c{}", kLinks)}, {"classes", {{"c0", "energy >= 0"}}}};
  for (int link = 1; link <= kLinks; ++link)
    search["classes"][std::format("c{}", link)] = {
        {"events", "energy >= 0"}, {"with", std::format("c{}", link - 1)}, {"window", {"-1 h", "1 h"}}};
  expect_one_in_bounded_memory(search, 120 << 20);
}

TEST_F(PageMemory, NearsShareIt) {
  Json search = {{"prompt", "flags == 1"}};
  std::string where = "true";
  for (int near = 0; near < 32; ++near) {
    search["near"][std::format("n{}", near)] = {{"events", "energy >= 0"},
                                                {"window", {"-1 h", std::format("{} s", near)}}};
    where += std::format(" and n{}_count > 190000", near);
  }
  search["where"] = where;
  expect_one_in_bounded_memory(search, 40 << 20);
}

}  // namespace
}  // namespace corrow
