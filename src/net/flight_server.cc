#include "net/flight_server.h"

#include <arrow/flight/server.h>
#include <arrow/ipc/writer.h>
#include <arrow/util/compression.h>
#include <arrow/util/thread_pool.h>
#include <grpcpp/server_builder.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <future>

#include "base/overloaded.h"
#include "base/text.h"
#include "base/threads.h"
#include "net/arrow_batch.h"
#include "net/lanes.h"
#include "net/signs_of_life.h"

namespace corrow {
namespace {

namespace flight = arrow::flight;

constexpr size_t kMaxRequestBytes = 32 << 20;
constexpr int kMaxRequestDepth = 32;
constexpr int kMaxBatchBytes = 512 << 20;
constexpr size_t kLongestErrorText = 1500;  // It travels in headers, three times over.
constexpr unsigned kMostCompressingThreads = 4;
constexpr unsigned kMostLanes = 4;
constexpr unsigned kLeastCoresForLanes = 4;

std::string to_text(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

arrow::Status to_status(const Error& error, Json info = Json::object()) {
  auto make = [&](flight::FlightStatusCode code, const char* kind) {
    const std::string message = std::string(error.what()).substr(0, kLongestErrorText);
    info.update({{"kind", kind}, {"message", message}});
    return flight::MakeFlightError(code, message, to_text(info));
  };
  switch (error.fault()) {
    case Fault::kInput:
      return make(flight::FlightStatusCode::Failed, "input");
    case Fault::kConflict:
      return make(flight::FlightStatusCode::Failed, "conflict");
    case Fault::kDenied:
      return make(flight::FlightStatusCode::Unauthorized, "denied");
    case Fault::kRetry:
    case Fault::kMissing:
      return make(flight::FlightStatusCode::Unavailable, "retry");
    case Fault::kInternal:
      spdlog::error("{}", error.what());
      return make(flight::FlightStatusCode::Failed, "internal");
  }
  std::unreachable();
}

// Turns what `body` throws into the call's status.
template <class Body>
arrow::Status guarded(Body body) {
  try {
    return body();
  } catch (const Overloaded& error) {
    return to_status(error, {{"overloaded", true}});
  } catch (const Json::exception& error) {
    return to_status(Error(Fault::kInput, std::format("malformed request: {}", error.what())));
  } catch (...) {
    return to_status(current_error());
  }
}

Json parse_request(std::string_view text) {
  if (text.size() > kMaxRequestBytes)
    fail(Fault::kInput, "a request may have at most {} bytes", kMaxRequestBytes);
  if (text.empty()) return Json::object();
  Json request = Json::parse(text, [](int depth, Json::parse_event_t, Json&) {
    if (depth > kMaxRequestDepth) fail(Fault::kInput, "a request may nest at most {} deep", kMaxRequestDepth);
    return true;
  });
  if (!request.is_object()) fail(Fault::kInput, "a request must be a JSON object");
  return request;
}

// One call's claim on the service.
class Session {
 public:
  Session(std::shared_ptr<const Service> service, const flight::ServerCallContext& context)
      : service_(std::move(service)), token_(bearer_token(context)), caller_(service_->authenticate(token_)) {
    // One at a time. Asking waits on the call's queue in gRPC, which fails a seventh waiter, even a read.
    caller_.gone = [&context, mutex = std::make_shared<std::mutex>()] {
      const std::lock_guard lock(*mutex);
      return context.is_cancelled();
    };
  }

  const Api& api() const { return service_->api; }
  const Caller& caller() const { return caller_; }
  void on_working(std::function<void()> tell) { caller_.working = std::move(tell); }
  void renew() const { service_->authenticate(token_); }

  template <class Signature, class... Arguments>
  auto run(const Api::Operations<Signature>& operations, std::string_view name,
           const Arguments&... arguments) const {
    auto found = operations.find(name);
    if (found == operations.end()) {
      if (!service_->complete) fail(Fault::kRetry, "this node is starting");
      fail(Fault::kInput, "there is no operation '{}' for this kind of call", name);
    }
    if (caller_.role < found->second.needs) {
      fail(Fault::kDenied, "'{}' needs the role {}, and user '{}' has the role {}", name,
           role_name(found->second.needs), caller_.user, role_name(caller_.role));
    }
    return found->second.run(caller_, arguments...);
  }

 private:
  static std::string bearer_token(const flight::ServerCallContext& context) {
    constexpr std::string_view kScheme = "Bearer ";
    auto header = context.incoming_headers().find("authorization");
    if (header == context.incoming_headers().end() || !header->second.starts_with(kScheme)) {
      fail(Fault::kDenied, "the call has no credential; send the header 'authorization: Bearer TOKEN'");
    }
    return std::string(header->second.substr(kScheme.size()));
  }

  std::shared_ptr<const Service> service_;
  std::string token_;
  Caller caller_;
};

// The codec that a download's request names, or null.
std::shared_ptr<arrow::util::Codec> requested_codec(const Json& request) {
  const std::string name = request.value("compression", "none");
  if (name == "none") return nullptr;
  if (name != "lz4" && name != "zstd")
    fail(Fault::kInput, "compression: '{}' is none of lz4, zstd and none", name);
  return arrow::util::Codec::Create(*arrow::util::Codec::GetCompressionType(name)).ValueOrDie();
}

// This thread spends most of its time compressing, encrypting and sending. So while a large batch goes out,
// another thread prepares the next.
class DownloadStream : public flight::FlightDataStream {
 public:
  DownloadStream(Session session, std::unique_ptr<Download> download,
                 std::shared_ptr<arrow::util::Codec> codec)
      : session_(std::move(session)), download_(std::move(download)), codec_(std::move(codec)) {
    Message first = pull();
    schema_ = first.batch->schema();
    next_ = std::async(std::launch::deferred, [first = std::move(first)] { return first; });
  }

  std::shared_ptr<arrow::Schema> schema() override { return schema_; }

  arrow::Result<flight::FlightPayload> GetSchemaPayload() override {
    flight::FlightPayload payload;
    ARROW_RETURN_NOT_OK(arrow::ipc::GetSchemaPayload(*schema_, arrow::ipc::IpcWriteOptions::Defaults(),
                                                     arrow::ipc::DictionaryFieldMapper(*schema_),
                                                     &payload.ipc_message));
    return payload;
  }

  // A payload without a message ends the stream.
  arrow::Result<flight::FlightPayload> Next() override {
    flight::FlightPayload payload;
    ARROW_RETURN_NOT_OK(guarded([&] {
      const Message message = next_.get();
      if (!message.batch) return arrow::Status::OK();
      const bool large = message.batch->num_rows() >= kLargeBatchRows;
      next_ = std::async(large ? std::launch::async : std::launch::deferred, &DownloadStream::pull, this);
      if (!message.note.is_null()) payload.app_metadata = arrow::Buffer::FromString(to_text(message.note));
      const arrow::ipc::IpcWriteOptions options{.codec = large ? codec_ : nullptr,
                                                .use_threads = arrow::GetCpuThreadPoolCapacity() > 1};
      return arrow::ipc::GetRecordBatchPayload(*message.batch, options, &payload.ipc_message);
    }));
    return payload;
  }

 private:
  static constexpr int64_t kLargeBatchRows = 2048;

  struct Message {
    std::shared_ptr<arrow::RecordBatch> batch;  // Null at the end.
    Json note;
  };

  Message pull() {
    session_.renew();
    std::optional<Batch> next = download_->next();
    if (!next) return {};
    return {to_arrow(std::move(next->table), next->raw), std::move(next->note)};
  }

  Session session_;
  std::unique_ptr<Download> download_;
  const std::shared_ptr<arrow::util::Codec> codec_;
  std::shared_ptr<arrow::Schema> schema_;
  std::future<Message> next_;  // Last, since its thread uses the rest.
};

// An upload's batches, in the order in which its own stream carries or announces them.
class UploadStream {
 public:
  UploadStream(const Session& session, flight::FlightMessageReader& reader, SignsOfLife& signs,
               OpenLanes& open_lanes, double lane_timeout)
      : session_(session),
        reader_(reader),
        signs_(signs),
        open_lanes_(open_lanes),
        lane_timeout_(lane_timeout) {}

  std::optional<Batch> operator()() {
    while (!ended_) {
      arrow::Result<flight::FlightStreamChunk> chunk = reader_.Next();
      session_.renew();
      if (!chunk.ok() || (!chunk->data && !chunk->app_metadata))
        fail(Fault::kRetry, "the upload was cut off before its end marker");
      const Lanes::Rows rows =
          chunk->data ? chunk->data : obey(parse_request(std::string_view(*chunk->app_metadata)));
      if (rows) return from_arrow(rows, std::exchange(rows_, rows_ + rows->num_rows()));
    }
    return std::nullopt;
  }

 private:
  // Returns the batch that the message stands for, if any.
  Lanes::Rows obey(const Json& message) {
    if (message.value("end", false)) {
      ended_ = true;
      claim_.reset();
      signs_.upload_ended();
    } else if (claim_ && message.contains("lane")) {
      return claim_->lanes().take(message["lane"].get<size_t>(), session_.caller().gone, lane_timeout_);
    } else if (!claim_ && message.value("lanes", false)) {
      const unsigned count = core_count() >= kLeastCoresForLanes ? kMostLanes : 0;
      claim_.emplace(open_lanes_, session_.caller().user, count);
      signs_.say(to_text({{"lanes", count}, {"key", claim_->key()}}));
    } else {
      fail(Fault::kInput,
           R"(an upload's messages without rows are {{"end": true}}, and those for its lanes)");
    }
    return nullptr;
  }

  const Session& session_;
  flight::FlightMessageReader& reader_;
  SignsOfLife& signs_;
  OpenLanes& open_lanes_;
  const double lane_timeout_;
  std::optional<OpenLanes::Claim> claim_;
  uint64_t rows_ = 0;
  bool ended_ = false;
};

// Only an upload that its user was allowed to make has a key. It also reports a lane that was cut off.
void serve_lane(const Session& session, const Json& request, OpenLanes& open_lanes,
                flight::FlightMessageReader& reader, SignsOfLife& signs) {
  const auto lanes = open_lanes.find(session.caller().user, request.at("key").get<std::string>());
  const auto next = [&, greeted = false]() mutable {
    if (!std::exchange(greeted, true)) signs.say(R"({"open": true})");
    return reader.Next().ValueOr(flight::FlightStreamChunk()).data;
  };
  lanes->carry(request.at("lane").get<size_t>(), next, session.caller().gone);
}

}  // namespace

class FlightServer::Server : public flight::FlightServerBase {
 public:
  std::atomic<std::shared_ptr<const Service>> service;
  OpenLanes lanes;

  arrow::Status DoAction(const flight::ServerCallContext& context, const flight::Action& action,
                         std::unique_ptr<flight::ResultStream>* results) override {
    return guarded([&] {
      Session session(service, context);
      Json answer = session.run(session.api().actions, action.type,
                                parse_request(action.body ? std::string_view(*action.body) : ""));
      *results = std::make_unique<flight::SimpleResultStream>(
          std::vector{flight::Result(arrow::Buffer::FromString(to_text(answer)))});
      return arrow::Status::OK();
    });
  }

  arrow::Status DoPut(const flight::ServerCallContext& context,
                      std::unique_ptr<flight::FlightMessageReader> reader,
                      std::unique_ptr<flight::FlightMetadataWriter> writer) override {
    return guarded([&] {
      Session session(service, context);
      const Json request = parse_request(reader->descriptor().cmd);
      SignsOfLife signs(*writer);
      const auto operation = request.at("op").get<std::string>();
      if (operation == "lane") {
        serve_lane(session, request, lanes, *reader, signs);
        return arrow::Status::OK();
      }
      if (request.value("progress", false)) session.on_working([&signs] { signs.send(); });
      UploadStream stream(session, *reader, signs, lanes, request.value("lane_timeout", double{INFINITY}));
      Json answer = session.run(session.api().uploads, operation, request, Upload(std::ref(stream)));
      return writer->WriteMetadata(*arrow::Buffer::FromString(to_text(answer)));
    });
  }

  arrow::Status DoGet(const flight::ServerCallContext& context, const flight::Ticket& ticket,
                      std::unique_ptr<flight::FlightDataStream>* stream) override {
    return guarded([&] {
      Session session(service, context);
      const Json request = parse_request(ticket.ticket);
      auto codec = requested_codec(request);
      auto download = session.run(session.api().downloads, request.at("op").get<std::string>(), request);
      *stream = std::make_unique<DownloadStream>(std::move(session), std::move(download), std::move(codec));
      return arrow::Status::OK();
    });
  }
};

FlightServer::FlightServer(const std::string& listen, uint16_t port, const Credentials& credentials,
                           Service service)
    : server_(std::make_unique<Server>()) {
  offer(std::move(service));
  ARROW_WARN_NOT_OK(arrow::SetCpuThreadPoolCapacity(std::min(core_count(), kMostCompressingThreads)),
                    "sizing threads");
  flight::FlightServerOptions options(
      flight::Location::Parse("grpc+tls://" + host_and_port(listen, port)).ValueOrDie());
  options.tls_certificates = {{credentials.certificate, credentials.key}};
  options.builder_hook = [](void* builder) {
    static_cast<grpc::ServerBuilder*>(builder)
        ->SetMaxReceiveMessageSize(kMaxBatchBytes)
        .SetSyncServerOption(grpc::ServerBuilder::MAX_POLLERS, 16)
        .AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0)
        // Clients ping often to notice a paused node; the node pings to free what a vanished client holds.
        .AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0)
        .AddChannelArgument(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, 1)
        .AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 60000);
  };
  if (arrow::Status status = server_->Init(options); !status.ok()) {
    fail(Fault::kRetry, "can't listen on {}: {}", host_and_port(listen, port), status.message());
  }
}

FlightServer::~FlightServer() {
  const auto now = std::chrono::system_clock::now();
  ARROW_WARN_NOT_OK(server_->Shutdown(&now), "stopping the server");
}

void FlightServer::offer(Service service) {
  server_->service = std::make_shared<const Service>(std::move(service));
}

}  // namespace corrow
