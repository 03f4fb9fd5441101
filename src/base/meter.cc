#include "base/meter.h"

#include <algorithm>
#include <utility>

namespace corrow {
namespace {

constexpr uint64_t kStepsPerLook = 1 << 14;
constexpr Duration kAskIfGoneEvery = 20ms;
// Accounts are rounded down to this. So small requests never wait, and the limits on their number bound them.
constexpr size_t kGrain = 1 << 20;

constinit thread_local const StepLimit* limit_of_thread = nullptr;
constinit thread_local Meter::Work* work_of_thread = nullptr;
constinit thread_local int64_t handed_over = 0;
constinit std::atomic<int64_t (*)()> allocated_by_thread = nullptr;

int64_t held_by_thread() {
  const auto allocated = allocated_by_thread.load(std::memory_order_relaxed);
  return allocated ? allocated() - handed_over : 0;
}

}  // namespace

void look_at_meter() {
  StepCount& steps = steps_of_thread;
  steps.next_look = steps.taken + kStepsPerLook;
  if (limit_of_thread) {
    if (steps.taken > limit_of_thread->end_) throw Error(limit_of_thread->beyond_);
    steps.next_look = std::min(steps.next_look, limit_of_thread->end_);
  }
  if (work_of_thread) work_of_thread->look();
}

StepLimit::StepLimit(uint64_t steps, Error beyond)
    : end_(steps_of_thread.taken + steps),
      beyond_(std::move(beyond)),
      outer_(std::exchange(limit_of_thread, this)) {
  steps_of_thread.next_look = std::min(steps_of_thread.next_look, end_);
}

StepLimit::~StepLimit() { limit_of_thread = outer_; }

void hand_over_bytes(int64_t bytes) { handed_over += bytes; }

void Meter::measure_by(int64_t (*allocated)()) { allocated_by_thread = allocated; }

Meter::Meter(std::shared_ptr<RequestMemory> memory, std::string user, std::function<bool()> gone, From from)
    : memory_(std::move(memory)),
      gone_(std::move(gone)),
      account_{.user = std::move(user), .is_of_client = from == From::kClient} {
  asked_if_gone_ = account_.opened;
}

Meter::~Meter() {
  if (drawn_ > 0) memory_->set(account_, 0);
}

void Meter::require_wanted() {
  if (stop_.stop_requested()) fail(Fault::kConflict, "the search was cancelled");
  const auto now = Clock::now();
  if (now - asked_if_gone_.load() < kAskIfGoneEvery) return;
  if (gone_()) fail(Fault::kRetry, "the client has gone");
  asked_if_gone_ = now;
}

void Meter::require_within_limit(size_t bytes) const {
  if (bytes <= memory_->most_for_one()) return;
  fail(
      Fault::kInput,
      "the request is over the limit of {} MiB of a node's memory. Split it by `runs` or `times`, or give it "
      "shorter lists, fewer columns or fewer bins",
      memory_->most_for_one() >> 20);
}

void Meter::reserve(size_t bytes) {
  bytes = std::min(bytes, memory_->most_for_one());
  if (bytes / kGrain * kGrain > drawn_) {
    const std::lock_guard lock(drawing_);
    memory_->await(account_, bytes / kGrain * kGrain, [this] { require_wanted(); });
    drawn_ = account_.bytes;
  }
  reserved_ = bytes;
  settle(/*may_fail=*/false);
}

void Meter::settle(bool may_fail) {
  const auto due = [this] { return std::max<size_t>(in_shares_, reserved_) / kGrain * kGrain; };
  if (due() == drawn_ || (due() > drawn_ && !may_fail)) return;
  const std::lock_guard lock(drawing_);
  const size_t bytes = due();
  if (bytes <= account_.bytes) {
    memory_->set(account_, bytes);
  } else if (may_fail && account_.is_of_client) {
    require_within_limit(bytes);
    memory_->await(account_, bytes, [this] { require_wanted(); });
  } else if (may_fail && !memory_->try_set(account_, bytes)) {
    throw NoRoom(bytes);
  }
  drawn_ = account_.bytes;
}

Meter::Share::~Share() {
  if (spare_ > 0) meter_->memory_->exchange_spare(meter_->account_, spare_, 0);
  meter_->in_shares_ -= bytes();
  meter_->settle(/*may_fail=*/false);
}

void Meter::Share::add(int64_t more) {
  const size_t before = bytes();
  needed_ = std::max<int64_t>(static_cast<int64_t>(needed_) + more, 0);
  meter_->in_shares_ += bytes() - before;
}

size_t Meter::Share::resize(size_t needed, size_t spare) {
  if (spare > 0 || spare_ > 0) {
    const size_t before =
        std::exchange(spare_, meter_->memory_->exchange_spare(meter_->account_, spare_, spare));
    meter_->in_shares_ += spare_ - before;
  }
  const int64_t more = static_cast<int64_t>(needed - needed_);
  add(more);
  try {
    meter_->settle(/*may_fail=*/true);
  } catch (...) {
    add(-more);
    throw;
  }
  return spare_;
}

Meter::Work::Work(Meter* meter, Share* share, std::function<void()> on_look)
    : meter_(meter),
      share_(share),
      on_look_(std::move(on_look)),
      outer_(std::exchange(work_of_thread, this)),
      measured_at_(held_by_thread()) {
  if (outer_) outer_->measure();
}

Meter::Work::~Work() {
  measure();
  if (meter_) meter_->settle(/*may_fail=*/false);
  work_of_thread = outer_;
  if (outer_) outer_->measured_at_ = held_by_thread();
}

void Meter::Work::measure() {
  const int64_t before = std::exchange(measured_at_, held_by_thread());
  if (share_) share_->add(measured_at_ - before);
}

void Meter::Work::look() {
  if (!meter_) return;
  meter_->require_wanted();
  measure();
  meter_->settle(/*may_fail=*/true);
  if (on_look_) on_look_();
}

}  // namespace corrow
