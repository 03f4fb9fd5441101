#include "net/flight_server.h"

#include <arrow/util/compression.h>
#include <arrow/util/thread_pool.h>
#include <grpcpp/support/method_handler.h>

#include <atomic>
#include <future>
#include <ranges>

#include "base/mandate.h"
#include "base/meter.h"
#include "base/overloaded.h"
#include "base/rights.h"
#include "base/text.h"
#include "base/threads.h"
#include "net/arrow_batch.h"
#include "net/batch_reader.h"
#include "net/key_changes.h"
#include "net/lanes.h"
#include "net/request.h"
#include "net/signs_of_life.h"
#include "net/watched_calls.h"

namespace corrow {
namespace {

constexpr unsigned kMostCompressingThreads = 4;
constexpr unsigned kMostLanes = 4;
constexpr unsigned kLeastCoresForLanes = 4;
// While a search is planned, it is held about this many times over. Waiting for that room first wastes no
// work.
constexpr size_t kCopiesOfRequest = 4;
constexpr int kBytesAhead = 4 << 20;  // Of each call. Linux lets TCP have about as much under way.

void expect_ok(const arrow::Status& status) {
  if (!status.ok()) fail(Fault::kInternal, "{}", status.ToString());
}

bool is_denied(const std::function<void()>& check_rights) {
  try {
    check_rights();
    return false;
  } catch (const Error& error) {
    return error.fault() == Fault::kDenied;
  }
}

// One call's claim on the service.
class Session {
 public:
  Session(std::shared_ptr<const Service> service, FlightCall& call, std::shared_ptr<RequestMemory> memory)
      : service_(std::move(service)), token_(call.bearer_token()), caller_(service_->authenticate(token_)) {
    caller_.gone = [&call] { return call.is_cancelled(); };
    caller_.meter = std::make_shared<Meter>(std::move(memory), caller_.user, caller_.gone);
  }

  const std::string& token() const { return token_; }
  const Api& api() const { return service_->api; }
  const Caller& caller() const { return caller_; }
  void on_working(std::function<void()> tell) { caller_.working = std::move(tell); }
  void on_announcing(std::function<void(const Json&)> send) { caller_.announce = std::move(send); }
  void on_large_answer(std::function<void(size_t)> make_room) { caller_.make_room = std::move(make_room); }
  // Throws kDenied if the user has lost a right that the call needs.
  void renew() const {
    const Caller now = service_->authenticate(token_);
    if (claim_) claim_->authorise(now);
  }
  // A write asks this before it commits, which may be long after its last message.
  void count_removal_as_gone() {
    caller_.gone = [this, hung_up = caller_.gone] { return hung_up() || is_denied([this] { renew(); }); };
  }

  template <class Signature, class... Arguments>
  auto run(const Api::Operations<Signature>& operations, std::string_view name, const Json& request,
           const Arguments&... arguments) {
    auto found = operations.find(name);
    if (found == operations.end()) {
      if (!service_->complete) fail(Fault::kRetry, "this node is starting");
      fail(Fault::kInput, "there is no operation '{}' for this kind of call; there are {}", name,
           operations | std::views::keys);
    }
    claim_.emplace(name, found->second, request).authorise(caller_);
    const Mandate mandate([this] { renew(); });
    // And again before any answer: the operation may have come to see a friend that this node did not know.
    try {
      auto answer = found->second.run(caller_, request, arguments...);
      claim_->authorise(caller_);
      return answer;
    } catch (const Error& error) {
      claim_->authorise(caller_);
      if (error.fault() == Fault::kRetry && caller_.gone()) renew();
      throw;
    }
  }

 private:
  std::shared_ptr<const Service> service_;
  std::string token_;
  Caller caller_;
  std::optional<Claim> claim_;
};

// The codec that a download's request names, or null.
std::shared_ptr<arrow::util::Codec> requested_codec(const Json& request) {
  const std::string name = request.value("compression", "none");
  if (name == "none") return nullptr;
  if (name != "lz4" && name != "zstd")
    fail(Fault::kInput, "compression: '{}' is none of lz4, zstd and none", name);
  return arrow::util::Codec::Create(*arrow::util::Codec::GetCompressionType(name)).ValueOrDie();
}

// The stream of one download.
class BatchWriter {
 public:
  explicit BatchWriter(FlightCall& call) : call_(call) {}

  // False if the client has gone. All batches have the same schema.
  bool write(const arrow::RecordBatch& batch, std::string note, bool is_last = false,
             const std::shared_ptr<arrow::util::Codec>& codec = nullptr) {
    arrow::ipc::IpcPayload payload;
    if (const arrow::Schema& schema = *batch.schema(); !std::exchange(has_begun_, true)) {
      expect_ok(
          arrow::ipc::GetSchemaPayload(schema, {}, arrow::ipc::DictionaryFieldMapper(schema), &payload));
      if (!call_.write(std::exchange(payload, {}), {})) return false;
    }
    const arrow::ipc::IpcWriteOptions options{.codec = codec,
                                              .use_threads = arrow::GetCpuThreadPoolCapacity() > 1};
    expect_ok(arrow::ipc::GetRecordBatchPayload(batch, options, &payload));
    return call_.write(payload, std::move(note), is_last);
  }

 private:
  FlightCall& call_;
  bool has_begun_ = false;
};

// This thread spends most of its time compressing, encrypting and sending. So while a large batch goes out,
// another thread prepares the next.
void send(BatchWriter& writer, const Session& session, Download& download,
          const std::shared_ptr<arrow::util::Codec>& codec) {
  constexpr int64_t kLargeBatchRows = 2048;
  struct Message {
    std::shared_ptr<arrow::RecordBatch> batch;  // Null at the end.
    Json note;
  };
  const auto pull = [&]() -> Message {
    session.renew();
    std::optional<Batch> next = download.next();
    if (!next) return {};
    return {to_arrow(std::move(next->table), next->raw), std::move(next->note)};
  };

  for (Message message = pull(); message.batch;) {
    const bool large = message.batch->num_rows() >= kLargeBatchRows;
    std::future<Message> next = std::async(large ? std::launch::async : std::launch::deferred, pull);
    {
      auto [batch, note] = std::move(message);
      const bool is_last = note.is_object() && note.value("done", false);
      std::string text = note.is_null() ? "" : to_text(std::exchange(note, nullptr));
      if (!writer.write(*batch, std::move(text), is_last, large ? codec : nullptr) || is_last) return;
    }
    message = next.get();
  }
}

// An upload's batches, in the order in which its own stream carries or announces them.
class UploadStream {
 public:
  UploadStream(const Session& session, BatchReader& reader, SignsOfLife& signs, OpenLanes& open_lanes,
               double lane_timeout, bool keeps_nulls)
      : session_(session),
        reader_(reader),
        signs_(signs),
        open_lanes_(open_lanes),
        lane_timeout_(lane_timeout),
        keeps_nulls_(keeps_nulls) {}

  std::optional<Batch> operator()() {
    while (!unread_ && !ended_) {
      std::optional<BatchReader::Message> message = reader_.next();
      session_.renew();
      if (!message) fail(Fault::kRetry, "the upload was cut off before its end marker");
      unread_ = message->rows ? message->rows : obey(message->metadata);
      taken_ = 0;
    }
    if (!unread_) return std::nullopt;
    const Lanes::Rows part = unread_->Slice(taken_, rows_at_once(*unread_));
    Batch batch = from_arrow(part, std::exchange(rows_, rows_ + part->num_rows()), keeps_nulls_);
    taken_ += part->num_rows();
    if (taken_ == unread_->num_rows()) unread_.reset();
    return batch;
  }

 private:
  // Returns the batch that the message stands for, if any.
  Lanes::Rows obey(const Json& message) {
    if (message.value("end", false)) {
      claim_.reset();
      reader_.require_close();
      ended_ = true;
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
  BatchReader& reader_;
  SignsOfLife& signs_;
  OpenLanes& open_lanes_;
  const double lane_timeout_;
  const bool keeps_nulls_;
  std::optional<OpenLanes::Claim> claim_;
  Lanes::Rows unread_;  // From row `taken_` on.
  int64_t taken_ = 0;
  uint64_t rows_ = 0;
  bool ended_ = false;
};

// Only an upload that its user was allowed to make has a key. It also reports a lane that was cut off.
void serve_lane(const Session& session, const Json& request, OpenLanes& open_lanes, BatchReader& reader,
                SignsOfLife& signs) {
  const auto lanes = open_lanes.find(session.caller().user, request.at("key").get<std::string>());
  const auto next = [&, greeted = false]() mutable {
    if (!std::exchange(greeted, true)) signs.say(R"({"open": true})");
    return reader.next().value_or({}).rows;
  };
  lanes->carry(request.at("lane").get<size_t>(), next, session.caller().gone);
}

}  // namespace

class FlightServer::Server : public grpc::Service {
 public:
  Server(corrow::Service first, uint16_t port, const PortLimits& limits,
         std::shared_ptr<RequestMemory> requests)
      : service(std::make_shared<const corrow::Service>(std::move(first))),
        requests_(std::move(requests)),
        memory_(limits.arrived_bytes),
        answers_(limits.answer_bytes),
        arrivals_(limits.arriving_bytes, port, std::bind_front(&PortMemory::excess, &memory_)),
        watched_([this](const std::string& token) {
          return is_denied([&] { service.load()->authenticate(token); });
        }) {
    route("/arrow.flight.protocol.FlightService/DoAction", &Server::act);
    route("/arrow.flight.protocol.FlightService/DoPut", &Server::upload);
    route("/arrow.flight.protocol.FlightService/DoGet", &Server::download);
  }

  std::atomic<std::shared_ptr<const corrow::Service>> service;
  std::unique_ptr<grpc::Server> listener;

 private:
  // As a stream both ways, which on the wire is no different. gRPC then reads no message unasked.
  void route(const char* path, void (Server::*serve)(FlightCall&, Session&)) {
    const auto handle = [this, serve](Server*, grpc::ServerContext* context, FlightCall::Stream* stream) {
      FlightCall call(*context, *stream, arrivals_);
      try {
        Session session(service, call, requests_);
        (this->*serve)(call, session);
        return grpc::Status::OK;
      } catch (const Overloaded& error) {
        return call.refuse(error, {{"overloaded", true}});
      } catch (const Json::exception& error) {
        return call.refuse(Error(Fault::kInput, std::format("malformed request: {}", error.what())));
      } catch (...) {
        return call.refuse(current_error());
      }
    };
    AddMethod(new grpc::internal::RpcServiceMethod(
        path, grpc::internal::RpcMethod::BIDI_STREAMING,
        new grpc::internal::BidiStreamingHandler<Server, grpc::ByteBuffer, grpc::ByteBuffer>(handle, this)));
  }

  void act(FlightCall& call, Session& session) {
    PortMemory::Share memory(memory_);
    session.count_removal_as_gone();
    flight::Action action;
    call.read_request(action, memory);
    PortMemory::Share room(answers_);
    size_t expected = 0;
    session.on_large_answer([&](size_t bytes) {
      expected = bytes;
      // Two that claim half never fit together, and the rest is for answers that slow clients still hold.
      room.grow(std::min(bytes, answers_.total() / 2));
    });
    std::string answer = [&] {
      const Json json =
          session.run(session.api().actions, action.type(), parse_request(action.body(), memory));
      return to_text(json, expected);
    }();
    room.shrink_to(2 * answer.size());  // It and its encryption stay for as long as the client takes.
    call.write(std::move(answer));
  }

  void upload(FlightCall& call, Session& session) {
    const auto watch = watched_.watch(session.token(), [&call] { call.interrupt(); });
    session.count_removal_as_gone();
    BatchReader reader(call, memory_);
    const Json& request = reader.request();
    SignsOfLife signs(call);
    const auto operation = request.at("op").get<std::string>();
    if (operation == "lane") return serve_lane(session, request, lanes_, reader, signs);
    if (request.value("progress", false)) session.on_working([&signs] { signs.send(); });
    UploadStream stream(session, reader, signs, lanes_, request.value("lane_timeout", double{INFINITY}),
                        /*keeps_nulls=*/operation == "add_columns" || request.contains("of"));
    signs.say(to_text(session.run(session.api().uploads, operation, request, Upload(std::ref(stream)))));
  }

  void download(FlightCall& call, Session& session) {
    const auto watch = watched_.watch(session.token(), [&call] { call.interrupt(); });
    BatchWriter writer(call);
    session.on_announcing([&writer](const Json& note) { writer.write(*to_arrow({}, {}), to_text(note)); });
    Meter& meter = *session.caller().meter;
    std::shared_ptr<arrow::util::Codec> codec;
    std::unique_ptr<Download> batches;
    {
      Meter::Share parsed(session.caller().meter);
      const Json request = read_ticket(call, parsed);
      meter.reserve(kCopiesOfRequest * parsed.bytes());
      codec = requested_codec(request);
      batches = session.run(session.api().downloads, request.at("op").get<std::string>(), request);
    }
    meter.reserve(0);
    send(writer, session, *batches, codec);
  }

  Json read_ticket(FlightCall& call, Meter::Share& parsed) {
    PortMemory::Share memory(memory_);
    flight::Text ticket;
    call.read_request(ticket, memory);
    return parse_request(ticket.text(), [&parsed](size_t bytes) { parsed.resize(parsed.bytes() + bytes); });
  }

  const std::shared_ptr<RequestMemory> requests_;
  PortMemory memory_;
  PortMemory answers_;  // Apart, so that readers never keep a write out.
  Arrivals arrivals_;
  OpenLanes lanes_;
  WatchedCalls watched_;
};

FlightServer::FlightServer(const std::string& listen, uint16_t port, const Credentials& credentials,
                           Service service, PortLimits limits, std::shared_ptr<RequestMemory> requests)
    : server_(std::make_unique<Server>(std::move(service), port, limits, std::move(requests))) {
  ARROW_WARN_NOT_OK(arrow::SetCpuThreadPoolCapacity(std::min(core_count(), kMostCompressingThreads)),
                    "sizing threads");
  change_client_keys_every(limits.bytes_for_each_key);
  grpc::SslServerCredentialsOptions tls;
  tls.pem_key_cert_pairs = {{credentials.key, credentials.certificate}};
  grpc::ServerBuilder builder;
  server_->listener =
      builder.AddListeningPort(host_and_port(listen, port), grpc::SslServerCredentials(tls))
          .RegisterService(server_.get())
          .SetMaxReceiveMessageSize(kMaxBatchBytes)
          // For what Arrivals can't see, such as what is sent ahead to calls that are not reading.
          .SetResourceQuota(grpc::ResourceQuota().Resize(limits.arriving_bytes * 7 / 4))
          // gRPC would widen that to hundreds of MiB on a quick link.
          .AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 0)
          .AddChannelArgument(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kBytesAhead)
          .AddChannelArgument(GRPC_ARG_HTTP2_MAX_FRAME_SIZE, kBytesAhead)
          // It would inflate a message without a limit.
          .SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false)
          .SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false)
          .SetSyncServerOption(grpc::ServerBuilder::MAX_POLLERS, 16)
          .AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0)
          .AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0)
          .AddChannelArgument(GRPC_ARG_MAX_CONNECTION_AGE_MS, static_cast<int>(limits.connection_age / 1ms))
          // Clients ping often to notice a paused node; the node pings to free what a vanished client holds.
          .AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0)
          .AddChannelArgument(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, 1)
          .AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 60000)
          .BuildAndStart();
  if (!server_->listener) fail(Fault::kRetry, "can't listen on {}", host_and_port(listen, port));
}

FlightServer::~FlightServer() {
  server_->listener->Shutdown(std::chrono::system_clock::now());
  server_->listener.reset();
}

void FlightServer::offer(Service service) {
  server_->service = std::make_shared<const Service>(std::move(service));
}

}  // namespace corrow
