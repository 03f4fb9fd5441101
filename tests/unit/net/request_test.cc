#include "net/request.h"

#include <gtest/gtest.h>

#include "support/errors.h"

namespace corrow {
namespace {

Json parsed(std::string_view text) {
  PortMemory all(1 << 30);
  PortMemory::Share memory(all);
  return parse_request(text, memory);
}

TEST(Request, IsWhatTheLibraryMakesOfIt) {
  for (const std::string_view text :
       {"{}",
        R"({"b": 1, "a": [], "b": {"z": null, "y": [true, -1, 18446744073709551615, 0.5, {}]}, "": "\n"})"})
    EXPECT_EQ(parsed(text).dump(), Json::parse(text).dump());
  for (const std::string_view text : {"[]", "{", R"({"a": 1} 2)", R"({"a": 1e999})", "{\"a\": \"\xff\"}"})
    EXPECT_EQ(fault_of([&] { parsed(text); }), Fault::kInput) << text;
}

TEST(Request, MayNest32Deep) {
  const auto nested = [](size_t depth) {
    return R"({"a":)" + std::string(depth - 1, '[') + "1" + std::string(depth - 1, ']') + "}";
  };
  EXPECT_EQ(fault_of([&] { parsed(nested(32)); }), std::nullopt);
  EXPECT_EQ(fault_of([&] { parsed(nested(33)); }), Fault::kInput);
}

TEST(PortMemory, KeepsOutOnlyLargeMessagesAndOnlyWhileItIsFull) {
  PortMemory all(16 << 20);
  std::optional<PortMemory::Share> first(all);
  first->grow(32 << 20);  // Alone, it may be any size.
  const auto take = [&](size_t bytes) { return fault_of([&] { PortMemory::Share(all).grow(bytes); }); };
  EXPECT_EQ(take(1 << 20), std::nullopt);
  EXPECT_EQ(take(2 << 20), Fault::kRetry);
  first.reset();
  EXPECT_EQ(take(2 << 20), std::nullopt);
}

}  // namespace
}  // namespace corrow
