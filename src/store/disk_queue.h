#pragma once

#include <array>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>

#include "base/types.h"

namespace corrow {

enum class Urgency {
  kAtOnce,      // Ingest and searches. They never wait, and only background work gives way to them.
  kAwaited,     // A small fetch. It never waits, and bulk reads give way to it too.
  kBulk,        // A large fetch. Two go at a time, so that others never find a long queue in the disk.
  kBackground,  // Repair and scrub. While others use the disk, one goes at a time, for half of the time.
};

// A busy disk has reads or repairs to make, and gets through them at the pace of a sound one.
enum class DiskLoad { kIdle, kBusy, kSlow };

// Decides who uses a disk next, and tells a busy disk from a slow one. Safe to use from many threads.
class DiskQueue {
 public:
  // The right to use the disk, for one thread.
  class Turn {
   public:
    // Waits for it. Throws kRetry if `stop` is set first. The work that was `asked` first goes first, so that
    // requests of many turns end one after another, and not all at the end.
    Turn(DiskQueue& queue, Urgency urgency, const std::stop_token& stop = {},
         Clock::time_point asked = Clock::now());
    Turn(const Turn&) = delete;
    ~Turn();

    // Makes one read of about `bytes`.
    void read(size_t bytes, const std::function<void()>& call);

   private:
    DiskQueue& queue_;
    const Urgency urgency_;
    Clock::time_point began_;
  };

  size_t waiting(Urgency urgency) const;
  DiskLoad load() const;
  // A read has stalled, or the latest were slow, however long ago.
  bool lags() const;
  // Whether a large fetch is using the disk, or has just done so.
  bool serves_bulk() const;

 private:
  struct Class {
    int going = 0;
    std::multimap<Clock::time_point, std::condition_variable_any*> waiting;

    void wake_first() const {
      if (!waiting.empty()) waiting.begin()->second->notify_one();
    }
  };
  Class& class_of(Urgency urgency) { return classes_[static_cast<size_t>(urgency)]; }

  mutable std::mutex mutex_;
  std::array<Class, 4> classes_;
  std::condition_variable none_awaited_;
  Clock::time_point last_foreground_;
  Clock::time_point last_bulk_;
  Clock::time_point next_background_;
  int reading_ = 0;
  Clock::time_point last_progress_;  // The end of the last read, or the start of the first since then.
  Duration seek_{};                  // What reads take besides their bytes, smoothed.
};

}  // namespace corrow
