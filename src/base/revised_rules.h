#pragma once

#include <cstdint>

namespace corrow {

// Release 0.7.0 works at this release's level, but answers a few searches by other rules. Its nodes and these
// must not share such a search. This tells whether the thread has planned one since this was made.
class RevisedRules {
 public:
  // Whatever plans by such a rule calls this.
  static void note() { ++uses(); }

  bool are_used() const { return uses() != before_; }

 private:
  static uint64_t& uses() {
    thread_local uint64_t count = 0;
    return count;
  }

  uint64_t before_ = uses();
};

}  // namespace corrow
