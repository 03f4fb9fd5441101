#pragma once

#include <grpcpp/grpcpp.h>

#include "base/types.h"

namespace corrow {

// A read that gives up, which gRPC's blocking streams lack. It can't be taken back, so this must outlive the
// sending of the call's status, which ends it.
class TimedRead {
 public:
  explicit TimedRead(grpc::internal::Call& call) : call_(call) {}
  TimedRead(const TimedRead&) = delete;
  TimedRead& operator=(const TimedRead&) = delete;
  ~TimedRead();

  // False at the stream's end, or if no message comes in time.
  bool read(grpc::ByteBuffer& bytes, Duration timeout);

 private:
  void wait(gpr_timespec deadline);

  grpc::internal::Call& call_;
  grpc_byte_buffer* message_ = nullptr;
  bool pending_ = false;
};

}  // namespace corrow
