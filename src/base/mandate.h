#pragma once

#include <functional>
#include <utility>

namespace corrow {

// While one lives, its thread commits on a user's behalf: a commit lands only if the user has, at that very
// revision of the catalog, the rights that the call needs. See journal/decisions/guarded-commits.md.
class Mandate {
 public:
  // `check` throws kDenied once a right is lost. It may take views of the catalog.
  explicit Mandate(std::function<void()> check)
      : check_(std::move(check)), outer_(std::exchange(current_, this)) {}
  Mandate(const Mandate&) = delete;
  Mandate& operator=(const Mandate&) = delete;
  ~Mandate() { current_ = outer_; }

  // For the node's own work within a user's call, such as a note of what is committed already.
  static Mandate of_node() { return Mandate(nullptr); }

  static bool applies() { return current_ != nullptr && current_->check_; }
  static void check() {
    if (applies()) current_->check_();
  }

 private:
  static inline thread_local const Mandate* current_ = nullptr;
  const std::function<void()> check_;
  const Mandate* const outer_;
};

}  // namespace corrow
