#include "base/meter.h"

#include <gmock/gmock.h>

#include <future>
#include <list>

#include "support/errors.h"

namespace corrow {
namespace {

constexpr size_t kMiB = 1 << 20;

// Stands in for the allocator.
thread_local int64_t allocated = 0;

class Meters : public testing::Test {
 protected:
  Meters() {
    Meter::measure_by([] { return allocated; });
  }
  ~Meters() override { Meter::measure_by(nullptr); }

  std::shared_ptr<Meter> of(const std::string& user, Meter::From from = Meter::From::kClient) {
    return std::make_shared<Meter>(memory, user, [this] { return is_gone.load(); }, from);
  }

  // Whether a new request of the user would get so much without waiting.
  bool has_room(const std::string& user, size_t bytes) {
    RequestMemory::Account account{.user = user};
    const bool fits = memory->try_set(account, bytes);
    memory->set(account, 0);
    return fits;
  }

  const std::shared_ptr<RequestMemory> memory = std::make_shared<RequestMemory>(128 * kMiB, 32 * kMiB);
  std::atomic<bool> is_gone = false;
};

TEST_F(Meters, ARequestThatCanNeverFitIsAnInputErrorThatNamesTheLimit) {
  Meter::Share share(of("ada"));
  share.resize(96 * kMiB);
  EXPECT_THAT([&] { share.resize(97 * kMiB); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("limit of 96 MiB")));
  EXPECT_EQ(fault_of([&] { share.resize(97 * kMiB); }), Fault::kInput);
  EXPECT_EQ(memory->used(), 96 * kMiB);
}

TEST_F(Meters, ARequestThatFitsLaterWaitsItsTurn) {
  std::optional<Meter::Share> first(of("ada"));
  first->resize(90 * kMiB);
  Meter::Share second(of("bob"));
  auto grown = std::async(std::launch::async, [&] { second.resize(50 * kMiB); });
  EXPECT_EQ(grown.wait_for(10ms), std::future_status::timeout);
  first.reset();
  grown.get();
  EXPECT_EQ(memory->used(), 50 * kMiB);
}

TEST_F(Meters, OneUserLeavesRoomForOthersAndAllLeaveRoomForSmallRequestsAndOtherNodes) {
  Meter::Share ada(of("ada")), bob(of("bob"));
  ada.resize(40 * kMiB);
  EXPECT_FALSE(has_room("ada", 10 * kMiB));
  bob.resize(56 * kMiB);
  EXPECT_FALSE(has_room("eve", kMiB));
  Meter::Share(of("ada")).resize(kMiB - 1);
  Meter::Share call(of("ada", Meter::From::kNode));
  call.resize(32 * kMiB);
  EXPECT_THROW(call.resize(33 * kMiB), Meter::NoRoom);
}

TEST_F(Meters, StalledReadersShareTheSpareMemoryAndLeaveSomeForAnotherUser) {
  std::list<Meter::Share> stalled;
  for (int reader = 0; reader < 100; ++reader) stalled.emplace_back(of("ada")).resize(0, 96 * kMiB);
  EXPECT_LE(memory->used(), 16 * kMiB);
  EXPECT_GE(Meter::Share(of("bob")).resize(0, 96 * kMiB), 4 * kMiB);
  stalled.clear();
  EXPECT_EQ(memory->used(), 0);
  EXPECT_EQ(Meter::Share(of("ada")).resize(0, 96 * kMiB), 8 * kMiB);
}

TEST_F(Meters, WhatRequestsTakeBeyondTheirOwnIsBorrowedAndGivenBack) {
  size_t lent = 0;
  const auto loan = memory->borrow_by([&](size_t bytes) { lent = bytes; });
  std::optional<Meter::Share> share(of("ada"));
  share->resize(50 * kMiB);
  EXPECT_EQ(lent, 18 * kMiB);
  share.reset();
  EXPECT_EQ(lent, 0);
}

TEST_F(Meters, WorkIsChargedWithWhatItsThreadKeeps) {
  const auto meter = of("ada");
  Meter::Share outer(meter), inner(meter);
  const Meter::Work work(outer);
  allocated += 10 * kMiB;
  hand_over_bytes(3 * kMiB);
  {
    const Meter::Work nested(inner);
    allocated += 20 * kMiB;
  }
  {
    const Meter::Work unmeasured(*meter);
    allocated += 40 * kMiB;
  }
  look_at_meter();
  EXPECT_EQ(outer.bytes(), 7 * kMiB);
  EXPECT_EQ(inner.bytes(), 20 * kMiB);
  EXPECT_EQ(memory->used(), 27 * kMiB);
  allocated += 70 * kMiB;
  EXPECT_EQ(fault_of([] { take_steps(1'000'000); }), Fault::kInput);
}

TEST_F(Meters, WorkEndsOnceItIsCancelledOrItsClientHasGone) {
  const auto work_for_ever = [](Meter& meter) {
    return fault_of([&] {
      for (const Meter::Work work(meter);;) take_steps();
    });
  };
  const auto cancelled = of("ada");
  cancelled->cancel();
  EXPECT_EQ(work_for_ever(*cancelled), Fault::kConflict);
  is_gone = true;
  EXPECT_EQ(work_for_ever(*of("ada")), Fault::kRetry);
}

TEST(StepLimit, AllowsJustSoManySteps) {
  {
    const StepLimit limit(100, Error(Fault::kInput, "too long"));
    take_steps(100);
    EXPECT_EQ(fault_of([] { take_steps(); }), Fault::kInput);
  }
  take_steps(1'000'000);
}

}  // namespace
}  // namespace corrow
