#include "base/request_memory.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace corrow {
namespace {

constexpr Duration kLongestWait = 5s;
// Requests that wait with memory in hand may be in each other's way, so all but the oldest soon give up.
constexpr Duration kLongestWaitInTheWay = 500ms;
constexpr Duration kLookEvery = 50ms;

size_t excess(size_t bytes, size_t limit) { return bytes - std::min(bytes, limit); }

}  // namespace

std::shared_ptr<void> RequestMemory::borrow_by(Lend lend) {
  const std::lock_guard lock(mutex_);
  lend_ = std::move(lend);
  return {this, [this](void*) {
            const std::lock_guard ended(mutex_);
            lend_ = nullptr;
          }};
}

size_t RequestMemory::used() const {
  const std::lock_guard lock(mutex_);
  return used_;
}

size_t RequestMemory::room_for(const Account& account) {
  const size_t of_node = std::min(excess(total_, used_), excess(most_for_one(), account.bytes));
  if (!account.is_of_client) return of_node;
  const size_t room = std::min(of_node, excess(most_for_one(), of_clients_.bytes));
  const size_t own = of_user_[account.user].bytes;
  return 2 * account.bytes >= own ? room : std::min(room, excess(most_for_one() / 2, own));
}

void RequestMemory::set_locked(Account& account, size_t bytes) {
  const size_t before = std::exchange(account.bytes, bytes), borrowed = excess(used_, own_);
  used_ += bytes - before;
  if (account.is_of_client) {
    of_clients_.bytes += bytes - before;
    of_user_[account.user].bytes += bytes - before;
  }
  if (lend_ && excess(used_, own_) != borrowed) lend_(excess(used_, own_));
  if (bytes < before) freed_.notify_all();
}

bool RequestMemory::set_if_room(Account& account, size_t bytes) {
  if (excess(bytes, account.bytes) > room_for(account)) return false;
  set_locked(account, bytes);
  return true;
}

void RequestMemory::set(Account& account, size_t bytes) {
  const std::lock_guard lock(mutex_);
  set_locked(account, bytes);
}

bool RequestMemory::try_set(Account& account, size_t bytes) {
  const std::lock_guard lock(mutex_);
  return set_if_room(account, bytes);
}

void RequestMemory::await(Account& account, size_t bytes, const std::function<void()>& look) {
  std::unique_lock lock(mutex_);
  if (set_if_room(account, bytes)) return;
  const auto began = Clock::now();
  const std::shared_ptr<void> in_line(nullptr, [&, place = waiting_.insert(account.opened)](void*) {
    if (!lock) lock.lock();
    waiting_.erase(place);
  });
  while (!freed_.wait_for(lock, kLookEvery, [&] { return set_if_room(account, bytes); })) {
    const bool is_in_the_way = account.bytes > 0 && *waiting_.begin() < account.opened;
    if (Clock::now() - began > (is_in_the_way ? kLongestWaitInTheWay : kLongestWait)) {
      fail(Fault::kRetry,
           "this node's memory for requests is taken: {} of {} MiB, and {} by user '{}'. Run fewer large "
           "requests at once, and read or close their results",
           used_ >> 20, total_ >> 20, of_user_[account.user].bytes >> 20, account.user);
    }
    lock.unlock();
    look();
    lock.lock();
  }
}

// None of it is borrowed. The user's own counts twice, so that stalled readers leave some for other users.
size_t RequestMemory::exchange_spare(const Account& account, size_t held, size_t wanted) {
  const std::lock_guard lock(mutex_);
  size_t& own = of_user_[account.user].spare;
  const size_t taken = (of_clients_.spare - held) + (own - held);
  const size_t given =
      std::min({wanted, excess(std::min(own_, total_ / 3), taken) / 4, held + room_for(account) / 4});
  own += given - held;
  of_clients_.spare += given - held;
  return given;
}

}  // namespace corrow
