#include "net/flight_call.h"

#include <arrow/buffer.h>
#include <arrow/util/bit_util.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <grpcpp/support/proto_buffer_reader.h>
#include <spdlog/spdlog.h>

#include "base/fault_kind.h"
#include "base/threads.h"
#include "flight.pb.h"
#include "net/request.h"

namespace corrow {
namespace {

constexpr size_t kLongestErrorText = 1500;      // It travels in headers, three times over.
constexpr size_t kRoomBesideRequest = 4 << 20;  // For an upload's schema.

void parse(grpc::ByteBuffer& bytes, google::protobuf::MessageLite& message) {
  grpc::ProtoBufferReader reader(&bytes);
  if (!message.ParseFromZeroCopyStream(&reader)) fail(Fault::kInput, "malformed Flight message");
}

grpc::Slice slice_of(const std::shared_ptr<arrow::Buffer>& buffer) {
  using Owner = std::shared_ptr<arrow::Buffer>;
  return {const_cast<uint8_t*>(buffer->data()), static_cast<size_t>(buffer->size()),
          [](void* owner) { delete static_cast<Owner*>(owner); }, new Owner(buffer)};
}

// What comes before a field of this size in a message.
std::string field_prefix(uint32_t field, uint64_t bytes) {
  constexpr uint32_t kLengthDelimited = 2;
  std::string prefix;
  google::protobuf::io::StringOutputStream to(&prefix);
  google::protobuf::io::CodedOutputStream out(&to);
  out.WriteTag((field << 3) | kLengthDelimited);
  out.WriteVarint64(bytes);
  out.Trim();
  return prefix;
}

grpc::StatusCode code_of(std::string_view kind) {
  if (kind == "denied") return grpc::PERMISSION_DENIED;
  return kind == "retry" ? grpc::UNAVAILABLE : grpc::UNKNOWN;
}

}  // namespace

std::string to_text(const Json& json, size_t room) {
  std::string text;
  text.reserve(room);
  // As Json::dump() does, which can't be given room.
  nlohmann::detail::serializer<Json>(nlohmann::detail::output_adapter<char>(text), ' ',
                                     Json::error_handler_t::replace)
      .dump(json, false, false, 0);
  return text;
}

std::string FlightCall::bearer_token() const {
  constexpr std::string_view kScheme = "Bearer ";
  const auto header = context_.client_metadata().find("authorization");
  if (header != context_.client_metadata().end()) {
    const std::string_view value(header->second.data(), header->second.size());
    if (value.starts_with(kScheme)) return std::string(value.substr(kScheme.size()));
  }
  fail(Fault::kDenied, "the call has no credential; send the header 'authorization: Bearer TOKEN'");
}

// One at a time. Asking waits on the call's queue in gRPC, which fails a seventh waiter, even a read.
bool FlightCall::is_cancelled() {
  const std::lock_guard lock(asking_);
  return context_.IsCancelled();
}

void FlightCall::interrupt() {
  if (waiting_ > 0) context_.TryCancel();
}

bool FlightCall::receive(const std::function<void(grpc::ByteBuffer&)>& take) {
  Arrivals::Message arrival(arrivals_, peer_, [this](bool for_good) {
    // The first is how gRPC itself refuses such a message, once it is whole.
    grpc_call_cancel_with_status(
        context_.c_call(), for_good ? GRPC_STATUS_RESOURCE_EXHAUSTED : GRPC_STATUS_UNAVAILABLE,
        for_good ? "Received message larger than max: a batch may have 512 MiB"
                 : "this node is busy with other large batches; try again, or send smaller ones",
        nullptr);
  });
  grpc::ByteBuffer bytes;
  ++waiting_;
  const bool received = stream_.Read(&bytes);
  --waiting_;
  if (!received) return false;
  arrival.is_whole(bytes.Length());
  take(bytes);
  return true;
}

bool FlightCall::send(std::span<const grpc::Slice> slices, bool is_last) {
  constexpr size_t kMostUnaccountedBytes = 64
                                           << 10;  // The last waits for its client after the work has ended.
  const grpc::ByteBuffer message(slices.data(), slices.size());
  grpc::WriteOptions options;
  if (is_last && message.Length() <= kMostUnaccountedBytes) options.set_last_message();
  ++waiting_;
  const bool sent = stream_.Write(message, options);
  --waiting_;
  return sent;
}

bool FlightCall::read(flight::Data& message, PortMemory::Share& memory) {
  return receive([&](grpc::ByteBuffer& bytes) {
    memory.grow(bytes.Length());
    message.mutable_body()->reserve(bytes.Length());  // Or a large one is copied again and again as it grows.
    parse(bytes, message);
  });
}

void FlightCall::read_request(google::protobuf::MessageLite& message, PortMemory::Share& memory) {
  const bool received = receive([&](grpc::ByteBuffer& bytes) {
    if (bytes.Length() > kMaxRequestBytes + kRoomBesideRequest)
      fail(Fault::kInput, "a request may have at most {} bytes", kMaxRequestBytes);
    memory.grow(bytes.Length());
    parse(bytes, message);
  });
  if (!received) fail(Fault::kRetry, "the call was cut off before its request");
}

// gRPC's blocking streams have no read that gives up, and a call that is cut off ends as one that is closed.
bool FlightCall::await_close(Duration timeout) {
  bool is_late = false;
  std::jthread timer([&](const std::stop_token& stop) {
    is_late = sleep_for(timeout, stop);
    if (!is_late) return;
    grpc_call_cancel_with_status(
        context_.c_call(), GRPC_STATUS_DEADLINE_EXCEEDED,
        "nothing was saved: after the end marker, close your side with DoneWriting, and then read the answer",
        nullptr);
  });
  const bool has_more = receive([](grpc::ByteBuffer&) {});
  timer = {};
  if (is_late || is_cancelled()) fail(Fault::kRetry, "the upload was cut off before it was closed");
  return !has_more;
}

// The text is not copied.
bool FlightCall::write(std::string text) {
  const grpc::Slice prefix(field_prefix(flight::Text::kTextFieldNumber, text.size()));
  return send(std::array{prefix, slice_of(arrow::Buffer::FromString(std::move(text)))});
}

// The body's buffers are not copied.
bool FlightCall::write(const arrow::ipc::IpcPayload& payload, std::string metadata, bool is_last) {
  static constexpr std::array<char, 8> kPadding{};
  flight::Data head;
  head.set_header(payload.metadata->ToString());
  head.set_metadata(std::move(metadata));
  const bool has_body = arrow::ipc::Message::HasBody(payload.type);
  std::vector<grpc::Slice> slices;
  slices.emplace_back(head.SerializeAsString() +
                      (has_body ? field_prefix(flight::Data::kBodyFieldNumber, payload.body_length) : ""));
  for (const auto& buffer : payload.body_buffers) {
    if (!buffer || buffer->size() == 0) continue;
    slices.push_back(slice_of(buffer));
    if (const int64_t padding = arrow::bit_util::RoundUpToMultipleOf8(buffer->size()) - buffer->size())
      slices.emplace_back(kPadding.data(), padding, grpc::Slice::STATIC_SLICE);
  }
  return send(slices, is_last);
}

grpc::Status FlightCall::refuse(const Error& error, Json info) {
  if (error.fault() == Fault::kInternal) spdlog::error("{}", error.what());
  const std::string_view kind = kind_of(error.fault());
  const std::string message = std::string(error.what()).substr(0, kLongestErrorText);
  info.update({{"kind", kind}, {"message", message}});
  // Arrow's clients look for `extra_info` only beside the first two.
  context_.AddTrailingMetadata("x-arrow-status",
                               std::to_string(std::to_underlying(arrow::StatusCode::IOError)));
  context_.AddTrailingMetadata("x-arrow-status-message-bin", message);
  context_.AddTrailingMetadata("grpc-status-details-bin", to_text(info));
  return {code_of(kind), message};
}

}  // namespace corrow
