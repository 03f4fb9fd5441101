#pragma once

#include <arrow/buffer.h>
#include <arrow/flight/server.h>

#include <mutex>

#include "base/types.h"

namespace corrow {

// Tells a client, at most once a second, that its upload is getting on. Safe to use from many threads.
class SignsOfLife {
 public:
  explicit SignsOfLife(arrow::flight::FlightMetadataWriter& writer) : writer_(writer) {}

  void send() {
    std::lock_guard lock(mutex_);
    if (Clock::now() < next_ || (!client_reads_ && sent_ == kMostUnread)) return;
    next_ = Clock::now() + 1s;
    ++sent_;
    // The operation learns of a lost client from Caller::gone.
    std::ignore = writer_.WriteMetadata(*arrow::Buffer::FromString(R"({"working": true})"));
  }

  // A message that the client waits for.
  void say(std::string text) {
    std::lock_guard lock(mutex_);
    std::ignore = writer_.WriteMetadata(*arrow::Buffer::FromString(std::move(text)));
  }

  // The client has sent its last batch.
  void upload_ended() {
    std::lock_guard lock(mutex_);
    client_reads_ = true;
  }

 private:
  // A client that is still sending need not read. This many fit in HTTP/2's smallest window, so none blocks.
  static constexpr int kMostUnread = 1000;

  arrow::flight::FlightMetadataWriter& writer_;
  std::mutex mutex_;
  Clock::time_point next_;
  int sent_ = 0;
  bool client_reads_ = false;
};

}  // namespace corrow
