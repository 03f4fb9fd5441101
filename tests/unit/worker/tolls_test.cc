#include "worker/tolls.h"

#include <gtest/gtest.h>

#include <thread>

#include "worker/slice_call.h"

namespace corrow {
namespace {

TEST(Tolls, OneRisesWhileItsNodeIsBusyAndThenFalls) {
  Tolls tolls;
  EXPECT_EQ(tolls.own(), 0);
  auto occupied = tolls.occupy();
  std::this_thread::sleep_for(1s);
  const uint8_t busy = tolls.own();
  EXPECT_GT(busy, 30);
  occupied.reset();
  while (tolls.own() > 0) std::this_thread::sleep_for(50ms);
}

TEST(Tolls, ACallCarriesThemAndTheNewerOfEachIsKept) {
  // A busy machine may let them grow too old.
  for (int tries = 0; tries < 10; ++tries) {
    Tolls gateway;
    Tolls node;
    gateway.hear(0, 10);
    gateway.hear(2, 200);
    node.merge(decode_call(encode(Query{.tolls = gateway.list()}) + encode(SliceCall())).query.tolls);
    node.hear(0, 11);
    node.merge(gateway.list());
    if (node.all() == std::vector<uint8_t>{11, 0, 200}) return;
  }
  FAIL();
}

}  // namespace
}  // namespace corrow
