#include "store/disk_queue.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "base/threads.h"

namespace corrow {
namespace {

constexpr int kBulkAtOnce = 2;
// On a disk that nothing else uses. It then reads for one step while the others are being checked or synced.
constexpr int kBackgroundAtOnce = 3;
// A bulk read gives way for this long at most, so that a stream of small fetches can't starve it.
constexpr Duration kLongestYield = 50ms;
// Background work takes the disk to be in use for this long after other work, and rests this long at most.
constexpr Duration kInUseFor = 1s;
// A spinning disk takes about 10 ms for a seek, and reads over 100 MB a second.
constexpr Duration kSlowSeek = 40ms;
constexpr Duration kSlowByte = 20ns;
constexpr Duration kStall = 300ms;

}  // namespace

DiskQueue::Turn::Turn(DiskQueue& queue, Urgency urgency, const std::stop_token& stop, Clock::time_point asked)
    : queue_(queue), urgency_(urgency) {
  std::unique_lock lock(queue_.mutex_);
  Class& own = queue_.class_of(urgency);
  if (urgency >= Urgency::kBulk) {
    std::condition_variable_any woken;
    const auto place = own.waiting.emplace(asked, &woken);
    const bool has_room = woken.wait(lock, stop, [&] {
      if (place != own.waiting.begin()) return false;
      if (urgency == Urgency::kBulk) return own.going < kBulkAtOnce;
      const bool in_use = Clock::now() - queue_.last_foreground_ < kInUseFor;
      return own.going < (in_use ? 1 : kBackgroundAtOnce);
    });
    own.waiting.erase(place);
    own.wake_first();
    if (!has_room) fail(Fault::kRetry, "the read is no longer wanted");
  }
  ++own.going;
  const Duration rest = urgency == Urgency::kBackground ? queue_.next_background_ - Clock::now() : 0s;
  lock.unlock();
  if (rest > 0s) sleep_for(rest, stop);
  began_ = Clock::now();
}

DiskQueue::Turn::~Turn() {
  std::lock_guard lock(queue_.mutex_);
  const auto now = Clock::now();
  Class& own = queue_.class_of(urgency_);
  --own.going;
  own.wake_first();
  if (urgency_ == Urgency::kBulk) queue_.last_bulk_ = now;
  if (urgency_ == Urgency::kAwaited && own.going == 0) queue_.none_awaited_.notify_all();
  if (urgency_ != Urgency::kBackground) {
    queue_.last_foreground_ = now;
  } else if (now - queue_.last_foreground_ < kInUseFor) {
    queue_.next_background_ = now + std::min(now - began_, kInUseFor);
  }
}

void DiskQueue::Turn::read(size_t bytes, const std::function<void()>& call) {
  std::unique_lock lock(queue_.mutex_);
  if (urgency_ >= Urgency::kBulk) {
    queue_.none_awaited_.wait_for(lock, kLongestYield,
                                  [this] { return queue_.class_of(Urgency::kAwaited).going == 0; });
  }
  if (queue_.reading_++ == 0) queue_.last_progress_ = Clock::now();
  lock.unlock();
  const std::shared_ptr<void> afterwards(nullptr, [&](void*) {
    lock.lock();
    --queue_.reading_;
    const auto now = Clock::now();
    const Duration took = now - std::exchange(queue_.last_progress_, now);
    queue_.seek_ += (std::max(took - static_cast<int64_t>(bytes) * kSlowByte, Duration()) - queue_.seek_) / 8;
  });
  call();
}

size_t DiskQueue::waiting(Urgency urgency) const {
  std::lock_guard lock(mutex_);
  return classes_[static_cast<size_t>(urgency)].waiting.size();
}

bool DiskQueue::lags() const {
  std::lock_guard lock(mutex_);
  return seek_ > kSlowSeek || (reading_ > 0 && Clock::now() - last_progress_ >= kStall);
}

bool DiskQueue::serves_bulk() const {
  std::lock_guard lock(mutex_);
  return Clock::now() - last_bulk_ < kInUseFor;
}

DiskLoad DiskQueue::load() const {
  std::lock_guard lock(mutex_);
  const bool has_work = std::ranges::any_of(classes_ | std::views::drop(1), [](const Class& each) {
    return each.going > 0 || !each.waiting.empty();
  });
  const bool moves = Clock::now() - last_progress_ < kStall;
  if (reading_ > 0 && (!moves || seek_ > kSlowSeek)) return DiskLoad::kSlow;
  return has_work && moves ? DiskLoad::kBusy : DiskLoad::kIdle;
}

}  // namespace corrow
