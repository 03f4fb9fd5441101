#include "corrowd/boot_id.h"

#include <gtest/gtest.h>

namespace corrow {
namespace {

TEST(BootId, TwoNamesOfThisMachineGetOneIdAndLoopbackGetsNone) {
  const std::string id = kernel_boot_id("n01.example.org");
  EXPECT_EQ(id.size(), 36U) << id;  // A UUID.
  EXPECT_EQ(kernel_boot_id("192.0.2.1"), id);
  EXPECT_EQ(kernel_boot_id("localhost"), "");
  EXPECT_EQ(kernel_boot_id("127.0.0.6"), "");
}

}  // namespace
}  // namespace corrow
