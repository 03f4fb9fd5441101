// ThreadSanitizer skips the tests that are listed as serial, so the other builds check that they are.

#include <gtest/gtest.h>
#include <sys/single_threaded.h>

#include <cstdlib>

namespace {

class NoThreads : public testing::Environment {
  void TearDown() override {
    EXPECT_TRUE(__libc_single_threaded || !std::getenv("CORROW_SERIAL"))
        << "A test has started a thread. Put \"Threads\" in its name, so that it runs under ThreadSanitizer.";
  }
};

const auto* const kNoThreads = testing::AddGlobalTestEnvironment(new NoThreads);

}  // namespace
