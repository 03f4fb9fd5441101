#include "worker/effort.h"

#include <pthread.h>

#include "base/threads.h"

namespace corrow {
namespace {

clockid_t own_clock() {
  clockid_t clock{};
  pthread_getcpuclockid(pthread_self(), &clock);
  return clock;
}

}  // namespace

void Effort::begin() {
  std::lock_guard lock(mutex_);
  begun_[own_clock()] = thread_time();
}

void Effort::end() {
  std::lock_guard lock(mutex_);
  ended_ += thread_time() - begun_.extract(own_clock()).mapped();
}

bool Effort::is_amid_work(unsigned cores) const {
  const std::chrono::duration<double> since = Clock::now() - arrival_;
  return thread_time(CLOCK_PROCESS_CPUTIME_ID) - process_time_ >= kBusyShare * cores * since ||
         disk_work().delivered >= kBusyShare * since;
}

Duration Effort::spent() const {
  std::lock_guard lock(mutex_);
  Duration spent = ended_;
  for (const auto& [clock, begun] : begun_) spent += thread_time(clock) - begun;
  return spent;
}

}  // namespace corrow
