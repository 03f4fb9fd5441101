#include <future>

#include "writer.h"

namespace corrow::dataset {
namespace {

TEST(Appends, ABatchThatWaitsYieldsItsMemoryToTheOneBeforeIt) {
  Site site({.append_bytes = 1 << 20});
  const Writer writer{site, 1};
  writer.open();
  writer.append({{5, 1, 0}}, 10);
  const auto large = [](Nanos time) {
    return Events{{time, 1, static_cast<uint64_t>(time), 0, std::string(400'000, 'x')}};
  };
  std::promise<void> waits;
  site[0].writer.after_next_segment([&] { waits.set_value(); });
  auto third = std::async(std::launch::async, [&] {
    return until_answered([&] { return writer.append(large(25), 30, {{"after", 20}}); });
  });
  waits.get_future().wait();
  EXPECT_NO_THROW(writer.append(large(15), 20, {{"after", 10}}));
  until_answered([&] { return writer.append(large(15), 20); });
  third.get();
  EXPECT_EQ(site[1].read().size(), 3U);
}

}  // namespace
}  // namespace corrow::dataset
