#include "worker/effort.h"

#include <pthread.h>

#include "base/threads.h"

namespace corrow {
namespace {

// The process's clock is slow to read, and nobody asks why a younger call is late.
constexpr Duration kWorthAsking = 4ms;

clockid_t own_clock() {
  clockid_t clock{};
  pthread_getcpuclockid(pthread_self(), &clock);
  return clock;
}

}  // namespace

// These read the clock before they lock, as Scheduler::settle() does.
void Effort::begin() {
  const Duration now = thread_time();
  std::lock_guard lock(mutex_);
  begun_[own_clock()] = now;
}

void Effort::end() {
  const Duration now = thread_time();
  std::lock_guard lock(mutex_);
  ended_ += now - begun_.extract(own_clock()).mapped();
}

bool Effort::is_amid_work(unsigned cores, float stretch) const {
  const float usable = cores / std::min(stretch, gateways_stretch_);
  const std::chrono::duration<double> since = Clock::now() - arrival_;
  if (since < kWorthAsking) return false;
  return thread_time(CLOCK_PROCESS_CPUTIME_ID) - process_time_ >= kBusyShare * usable * since ||
         disk_work().delivered >= kBusyShare * since;
}

bool Effort::has_thread() const {
  std::lock_guard lock(mutex_);
  return !begun_.empty();
}

Duration Effort::spent() const {
  std::lock_guard lock(mutex_);
  Duration spent = ended_;
  for (const auto& [clock, begun] : begun_) spent += thread_time(clock) - begun;
  return spent;
}

}  // namespace corrow
