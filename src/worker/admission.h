#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <vector>

#include "base/error.h"
#include "base/types.h"

namespace corrow {

// The calls of one kind that a node is serving, and the limits on their number. Safe to use from many
// threads.
class Admission {
 public:
  struct Limits {
    size_t each_user = 0;
    size_t all = 0;
  };
  struct Call {
    std::string id;
    std::string user;
    Clock::time_point started;
    std::stop_source cancel;
    size_t weight = 1;
  };
  // The call counts for as long as this lives.
  using Ticket = std::shared_ptr<const Call>;

  Admission(std::string kind, Limits limits) : kind_(std::move(kind)), limits_(limits) {}

  // Throws kRetry at a limit, toward which the call counts `weight` times. One that is too heavy for a user's
  // limit takes all of it.
  Ticket admit(const std::string& user, size_t weight = 1);
  size_t count() const;
  size_t count(const std::string& user) const;
  // Of all users, taking at most `each_user` calls from any one.
  size_t count_up_to(size_t each_user) const;
  std::vector<Call> calls() const;

 private:
  const std::string kind_;
  const Limits limits_;
  mutable std::mutex mutex_;
  std::multimap<std::string, Call> calls_;  // By user.
  size_t weight_ = 0;                       // Of them all.
};

}  // namespace corrow
