#pragma once

#include <arrow/ipc/writer.h>
#include <grpcpp/grpcpp.h>
#include <grpcpp/support/sync_stream.h>

#include "base/error.h"
#include "base/json.h"
#include "net/arrivals.h"
#include "net/port_memory.h"

namespace google::protobuf {
class MessageLite;
}
namespace corrow::flight {
class Data;
}

namespace corrow {

// A long text that grew by itself would leave as much again behind in the allocator, so give it `room`.
std::string to_text(const Json& json, size_t room = 0);

// One call of Arrow Flight, on bare gRPC. Arrow's own server takes in a whole message before it shows the
// token, decompresses without a limit, and can't end a call that waits. One thread may read while one writes.
class FlightCall {
 public:
  using Stream = grpc::ServerReaderWriter<grpc::ByteBuffer, grpc::ByteBuffer>;

  FlightCall(grpc::ServerContext& context, Stream& stream, Arrivals& arrivals)
      : context_(context), stream_(stream), arrivals_(arrivals), peer_(context.peer()) {}

  // Throws kDenied if there is none.
  std::string bearer_token() const;
  // From any thread. Cancels the call if it is waiting for its client; one at work can give a better reason.
  void interrupt();
  bool is_cancelled();

  // False at the stream's end. read_request() throws there, and takes only as much as a request may have.
  bool read(flight::Data& message, PortMemory::Share& memory);
  void read_request(google::protobuf::MessageLite& message, PortMemory::Share& memory);
  // Returns whether the client has closed its side, or else has sent more. Throws kRetry if it has gone, or
  // does neither in time.
  bool await_close(Duration timeout);

  // These return false if the client has gone. `text` is an action's result, or an upload's metadata.
  bool write(std::string text);
  // A small message that `is_last` goes in one packet with the call's status.
  bool write(const arrow::ipc::IpcPayload& payload, std::string metadata, bool is_last = false);

  // The status with which to end the call. `info` goes into its `extra_info`.
  grpc::Status refuse(const Error& error, Json info = Json::object());

 private:
  // False at the stream's end.
  bool receive(const std::function<void(grpc::ByteBuffer&)>& take);
  bool send(std::span<const grpc::Slice> slices, bool is_last = false);

  grpc::ServerContext& context_;
  Stream& stream_;
  Arrivals& arrivals_;
  const std::string peer_;
  std::mutex asking_;
  std::atomic<int> waiting_ = 0;  // Reads and writes under way.
};

}  // namespace corrow
