#include "net/lanes.h"

#include <arrow/type.h>
#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <thread>

#include "support/errors.h"

namespace corrow {
namespace {

const Lanes::Gone kStays = [] { return false; };

// Carries `count` batches, each with as many rows as its number. Returns once the lane has begun.
std::future<std::optional<Fault>> carry(Lanes& lanes, size_t index, int64_t count,
                                        const Lanes::Gone& gone = kStays) {
  const auto begun = std::make_shared<std::latch>(1);
  const auto next = [begun, count, number = int64_t{0}]() mutable -> Lanes::Rows {
    if (number == 0) begun->count_down();
    return number < count
               ? arrow::RecordBatch::Make(arrow::schema(arrow::FieldVector()), number++, arrow::ArrayVector())
               : nullptr;
  };
  auto done = std::async(std::launch::async, [&lanes, index, next, gone] {
    return fault_of([&] { lanes.carry(index, next, gone); });
  });
  begun->wait();
  return done;
}

TEST(Lanes, EachKeepsItsOrderAndThenEnds) {
  Lanes lanes(2);
  std::array carried = {carry(lanes, 0, 500), carry(lanes, 1, 500)};
  for (int turn = 0; turn < 1000; ++turn) EXPECT_EQ(lanes.take(turn % 2, kStays)->num_rows(), turn / 2);
  EXPECT_EQ(fault_of([&] { lanes.take(0, kStays); }), Fault::kRetry);
  for (auto& done : carried) EXPECT_EQ(done.get(), std::nullopt);
}

TEST(Lanes, ABatchIsAwaitedOnlyForTheTimeGiven) {
  Lanes lanes(1);
  std::latch begun(1);
  std::latch given_up(1);
  const auto silent = [&] {
    begun.count_down();
    given_up.wait();
    return nullptr;
  };
  const std::jthread carrier([&] { lanes.carry(0, silent, kStays); });
  begun.wait();
  EXPECT_EQ(fault_of([&] { lanes.take(0, kStays, 0.01); }), Fault::kRetry);
  given_up.count_down();
}

TEST(Lanes, AWaitingLaneEndsWithItsUploadOrItsClient) {
  OpenLanes all;
  std::optional<OpenLanes::Claim> claim(std::in_place, all, "ada", 2);
  const std::string key = claim->key();
  const auto lanes = all.find("ada", key);
  EXPECT_EQ(fault_of([&] { all.find("bob", key); }), Fault::kRetry);
  auto waiting = carry(*lanes, 0, 5);
  EXPECT_EQ(carry(*lanes, 1, 5, [] { return true; }).get(), Fault::kRetry);
  claim.reset();
  EXPECT_EQ(waiting.get(), Fault::kRetry);
  EXPECT_EQ(fault_of([&] { all.find("ada", key); }), Fault::kRetry);
}

}  // namespace
}  // namespace corrow
