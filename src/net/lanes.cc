#include "net/lanes.h"

#include "base/error.h"
#include "base/types.h"

namespace corrow {
namespace {

constexpr Duration kLookForClientEvery = 100ms;

}  // namespace

Lanes::Lane& Lanes::lane_at(size_t index) {
  if (index >= lanes_.size())
    fail(Fault::kInput, "the upload has {} lanes, so none has the number {}", lanes_.size(), index);
  return lanes_[index];
}

void Lanes::wait(std::unique_lock<std::mutex>& lock, const Gone& gone, const std::function<bool()>& ready) {
  while (!changed_.wait_for(lock, kLookForClientEvery, ready)) {
    if (gone()) fail(Fault::kRetry, "the upload was cancelled");
  }
}

void Lanes::carry(size_t index, const std::function<Rows()>& next, const Gone& gone) {
  Lane& lane = lane_at(index);
  if (const std::lock_guard lock(mutex_); std::exchange(lane.begun, true))
    fail(Fault::kInput, "lane {} was opened twice", index);
  const auto end = [this](Lane* ending) {
    const std::lock_guard lock(mutex_);
    ending->ended = true;
    changed_.notify_all();
  };
  const std::unique_ptr<Lane, decltype(end)> on_exit(&lane, end);
  while (Rows rows = next()) {
    std::unique_lock lock(mutex_);
    lane.waiting = std::move(rows);
    changed_.notify_all();
    wait(lock, gone, [&] { return closed_ || !lane.waiting; });
    if (lane.waiting) fail(Fault::kRetry, "the lane's upload has ended");
  }
}

Lanes::Rows Lanes::take(size_t index, const Gone& gone, double most_seconds) {
  Lane& lane = lane_at(index);
  std::unique_lock lock(mutex_);
  if (!lane.begun) fail(Fault::kInput, "lane {} is not open", index);
  const auto late = [&, start = Clock::now()] { return Clock::now() - start > most_seconds * 1s; };
  wait(lock, gone, [&] { return lane.waiting || lane.ended || late(); });
  if (!lane.waiting) fail(Fault::kRetry, "lane {} of the upload was cut off", index);
  changed_.notify_all();
  return std::exchange(lane.waiting, nullptr);
}

void Lanes::close() {
  const std::lock_guard lock(mutex_);
  closed_ = true;
  changed_.notify_all();
}

OpenLanes::Claim::Claim(OpenLanes& all, std::string user, size_t count)
    : all_(all),
      name_(std::move(user), std::format("{:016x}", random_id())),
      lanes_(std::make_shared<Lanes>(count)) {
  const std::lock_guard lock(all_.mutex_);
  check(all_.by_user_and_key_.emplace(name_, lanes_).second, "the key of an upload's lanes is new");
}

OpenLanes::Claim::~Claim() {
  lanes_->close();
  const std::lock_guard lock(all_.mutex_);
  all_.by_user_and_key_.erase(name_);
}

std::shared_ptr<Lanes> OpenLanes::find(const std::string& user, const std::string& key) {
  const std::lock_guard lock(mutex_);
  const auto found = by_user_and_key_.find({user, key});
  if (found == by_user_and_key_.end()) fail(Fault::kRetry, "the lane's upload has ended");
  return found->second;
}

}  // namespace corrow
