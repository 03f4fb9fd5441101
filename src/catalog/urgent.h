#pragma once

#include <utility>

namespace corrow {

// While one lives, its thread's commits go ahead of bulk work. It is for work that is little, and that
// somebody waits for.
class Urgent {
 public:
  Urgent() : outer_(std::exchange(applies_, true)) {}
  Urgent(const Urgent&) = delete;
  Urgent& operator=(const Urgent&) = delete;
  ~Urgent() { applies_ = outer_; }

  static bool applies() { return applies_; }

 private:
  static inline thread_local bool applies_ = false;
  const bool outer_;
};

}  // namespace corrow
