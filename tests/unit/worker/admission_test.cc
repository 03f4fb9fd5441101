#include "worker/admission.h"

#include <gtest/gtest.h>

namespace corrow {
namespace {

TEST(Admission, CountsACallByItsWeight) {
  Admission admission("bins", {.each_user = 100, .all = 150});
  Admission::Ticket first = admission.admit("ann", 60);
  EXPECT_THROW(admission.admit("ann", 41), Error);
  const Admission::Ticket second = admission.admit("ann", 40);
  EXPECT_THROW(admission.admit("bob", 51), Error);
  EXPECT_NO_THROW(admission.admit("bob", 50));
  EXPECT_THROW(admission.admit("bob", 1000), Error);
  first.reset();
  EXPECT_NO_THROW(admission.admit("bob", 1000));
}

TEST(Admission, CountsNoMoreOfOneUserThanAShare) {
  Admission admission("searches", {.each_user = 5, .all = 10});
  std::vector<Admission::Ticket> tickets;
  for (const char* user : {"a", "flooder", "flooder", "z", "flooder", "flooder", "flooder"}) {
    tickets.push_back(admission.admit(user));
  }
  EXPECT_THROW(admission.admit("flooder"), Error);
  EXPECT_EQ(admission.count(), 7);
  EXPECT_EQ(admission.count_up_to(2), 4);
  tickets.clear();
  EXPECT_EQ(admission.count_up_to(2), 0);
}

}  // namespace
}  // namespace corrow
