#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/types.h"

namespace corrow {

// The memory of all requests on one node, which their meters draw on. Safe to use from many threads.
//
// Clients' requests leave a quarter to the calls of other nodes, without which none of them could end. One
// user's leave half of the rest to others, unless most of it is for one request.
class RequestMemory {
 public:
  // What one request has drawn.
  struct Account {
    std::string user;
    bool is_of_client = true;
    Clock::time_point opened = Clock::now();
    size_t bytes = 0;
  };
  using Lend = std::function<void(size_t bytes)>;

  // What requests take beyond their `own` bytes is borrowed: see borrow_by().
  explicit RequestMemory(size_t total = size_t{2} << 30, size_t own = SIZE_MAX)
      : total_(total), own_(std::min(own, total)) {}

  // While the result lives, `lend` is told how much is borrowed whenever that changes.
  [[nodiscard]] std::shared_ptr<void> borrow_by(Lend lend);

  size_t most_for_one() const { return total_ / 4 * 3; }
  size_t used() const;

  // These set what the account has drawn. The first does so even if there is no room.
  void set(Account& account, size_t bytes);
  bool try_set(Account& account, size_t bytes);
  // Throws kRetry if there is no room for some seconds. It calls `look` now and then, which may throw.
  void await(Account& account, size_t bytes, const std::function<void()>& look);

  // Spare bytes only make a request quicker. This exchanges `held` of the account's for up to `wanted`, and
  // returns how many. The account must draw them too.
  size_t exchange_spare(const Account& account, size_t held, size_t wanted);

 private:
  struct Held {
    size_t bytes = 0;
    size_t spare = 0;
  };

  size_t room_for(const Account& account);
  bool set_if_room(Account& account, size_t bytes);
  void set_locked(Account& account, size_t bytes);

  const size_t total_;
  const size_t own_;
  mutable std::mutex mutex_;
  std::condition_variable freed_;
  Lend lend_;
  size_t used_ = 0;
  Held of_clients_;
  std::map<std::string, Held> of_user_;       // As a client.
  std::multiset<Clock::time_point> waiting_;  // When their accounts were opened.
};

}  // namespace corrow
