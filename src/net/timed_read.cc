#include "net/timed_read.h"

#include <grpc/byte_buffer_reader.h>

#include <utility>

namespace corrow {

TimedRead::~TimedRead() {
  if (pending_) wait(gpr_inf_future(GPR_CLOCK_MONOTONIC));
  grpc_byte_buffer_destroy(message_);
}

bool TimedRead::read(grpc::ByteBuffer& bytes, Duration timeout) {
  if (!pending_) {
    grpc_byte_buffer_destroy(std::exchange(message_, nullptr));
    grpc_op receive{.op = GRPC_OP_RECV_MESSAGE};
    receive.data.recv_message.recv_message = &message_;
    if (grpc_call_start_batch(call_.call(), &receive, 1, this, nullptr) != GRPC_CALL_OK) return false;
  }
  wait(gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_nanos(timeout / 1ns, GPR_TIMESPAN)));
  grpc_byte_buffer_reader reader;
  if (pending_ || message_ == nullptr || grpc_byte_buffer_reader_init(&reader, message_) == 0) return false;
  const grpc::Slice whole(grpc_byte_buffer_reader_readall(&reader), grpc::Slice::STEAL_REF);
  grpc_byte_buffer_reader_destroy(&reader);
  bytes = grpc::ByteBuffer(&whole, 1);
  return true;
}

void TimedRead::wait(gpr_timespec deadline) {
  pending_ =
      grpc_completion_queue_pluck(call_.cq()->cq(), this, deadline, nullptr).type == GRPC_QUEUE_TIMEOUT;
}

}  // namespace corrow
