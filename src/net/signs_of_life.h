#pragma once

#include <mutex>

#include "base/api.h"
#include "net/flight_call.h"

namespace corrow {

// Tells a client, at most four times a second, that its upload is getting on. Safe to use from many threads.
class SignsOfLife {
 public:
  explicit SignsOfLife(FlightCall& call) : call_(call) {}

  void send() {
    std::lock_guard lock(mutex_);
    if (Clock::now() < next_ || (!client_reads_ && sent_ == kMostUnread)) return;
    next_ = Clock::now() + kHeartbeat;
    ++sent_;
    // The operation learns of a lost client from Caller::gone.
    call_.write(R"({"working": true})");
  }

  // A message that the client waits for.
  void say(std::string text) {
    std::lock_guard lock(mutex_);
    call_.write(std::move(text));
  }

  // The client has sent its last batch.
  void upload_ended() {
    std::lock_guard lock(mutex_);
    client_reads_ = true;
  }

 private:
  // A client that is still sending need not read. This many fit in HTTP/2's smallest window, so none blocks.
  static constexpr int kMostUnread = 1000;

  FlightCall& call_;
  std::mutex mutex_;
  Clock::time_point next_;
  int sent_ = 0;
  bool client_reads_ = false;
};

}  // namespace corrow
