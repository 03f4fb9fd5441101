#include "net/grpc_transport.h"

#include <grpcpp/generic/callback_generic_service.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>

#include <climits>
#include <shared_mutex>
#include <utility>

#include "base/text.h"
#include "base/threads.h"

namespace corrow {
namespace {

constexpr int kMaxMessageBytes = 256 << 20;
constexpr unsigned kMostHandlers = 1024;
constexpr size_t kLongestErrorText = 2000;  // It travels in a header.

// Naming the node in the path keeps a call from reaching another that has taken over its port.
std::string path(NodeId node, std::string_view method) { return std::format("/node{}/{}", node, method); }

grpc::ByteBuffer to_buffer(Bytes bytes) {
  auto* owned = new Bytes(std::move(bytes));
  grpc::Slice slice(owned->data(), owned->size(), [](void* it) { delete static_cast<Bytes*>(it); }, owned);
  return {&slice, 1};
}

Bytes take_bytes(grpc::ByteBuffer& buffer) {
  std::vector<grpc::Slice> slices;
  std::ignore = buffer.Dump(&slices);
  Bytes bytes;
  bytes.reserve(buffer.Length());
  for (const grpc::Slice& slice : slices)
    bytes.append(reinterpret_cast<const char*>(slice.begin()), slice.size());
  buffer.Clear();
  return bytes;
}

grpc::Status to_status(const Error& error) {
  return {grpc::StatusCode::ABORTED, std::string(error.what()).substr(0, kLongestErrorText),
          std::string(1, static_cast<char>(error.fault()))};
}

Error to_error(NodeId node, const grpc::Status& status) {
  if (status.error_code() == grpc::StatusCode::ABORTED && status.error_details().size() == 1) {
    return {static_cast<Fault>(status.error_details()[0]), status.error_message()};
  }
  return {Fault::kRetry, std::format("node {} did not answer: {}", node, status.error_message())};
}

grpc::ChannelArguments channel_arguments() {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(kMaxMessageBytes);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetInt(GRPC_ARG_CLIENT_IDLE_TIMEOUT_MS, INT_MAX);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 5000);  // In fact the time that a handshake may take.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 5000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 5000);
  arguments.SetInt("grpc.http2.ping_timeout_ms", 10000);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  return arguments;
}

// One call from another node. Deletes itself.
class IncomingCall : public grpc::ServerGenericBidiReactor {
 public:
  IncomingCall(const Handler* handler, ThreadPool& threads) : handler_(handler), threads_(threads) {
    if (handler) {
      StartRead(&buffer_);
    } else {
      Finish(to_status(Error(Fault::kRetry, "the node is not ready")));
    }
  }

  void OnReadDone(bool ok) override {
    if (!ok) return Finish(grpc::Status::CANCELLED);
    threads_.post([this] {
      try {
        buffer_ = to_buffer((*handler_)(take_bytes(buffer_), abandoned_.get_token()));
      } catch (...) {
        return Finish(to_status(current_error()));
      }
      StartWriteAndFinish(&buffer_, {}, grpc::Status::OK);
    });
  }
  void OnCancel() override { abandoned_.request_stop(); }
  void OnDone() override { delete this; }

 private:
  const Handler* handler_;
  ThreadPool& threads_;
  grpc::ByteBuffer buffer_;
  std::stop_source abandoned_;
};

struct OutgoingCall {
  struct Cancel {
    grpc::ClientContext* context;
    void operator()() const { context->TryCancel(); }
  };
  OutgoingCall(Bytes bytes, OnReply done, std::stop_token cancel, std::stop_token closing)
      : request(to_buffer(std::move(bytes))),
        done(std::move(done)),
        on_cancel(std::move(cancel), Cancel{&context}),
        on_close(std::move(closing), Cancel{&context}) {}

  grpc::ClientContext context;
  grpc::ByteBuffer request;
  grpc::ByteBuffer reply;
  OnReply done;
  std::stop_callback<Cancel> on_cancel;
  std::stop_callback<Cancel> on_close;
};

class GrpcTransport : public Transport, grpc::CallbackGenericService {
 public:
  GrpcTransport(NodeId self, const std::string& listen, const Directory& directory, const Credentials& pem)
      : self_(self),
        directory_(directory),
        channel_credentials_(grpc::SslCredentials({pem.authority, pem.key, pem.certificate})) {
    grpc::SslServerCredentialsOptions tls(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
    tls.pem_root_certs = pem.authority;
    tls.pem_key_cert_pairs.push_back({pem.key, pem.certificate});
    const std::string address = host_and_port(listen, directory.find(self)->peer_port);
    server_ = grpc::ServerBuilder()
                  .AddListeningPort(address, grpc::SslServerCredentials(tls))
                  .RegisterCallbackGenericService(this)
                  .SetMaxReceiveMessageSize(kMaxMessageBytes)
                  .AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0)
                  .AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0)
                  .AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0)
                  .BuildAndStart();
    if (!server_) fail(Fault::kInput, "can't listen on {}", address);
    own_stub_ = std::make_shared<grpc::GenericStub>(server_->InProcessChannel(channel_arguments()));
  }
  ~GrpcTransport() override { GrpcTransport::close(); }

  void serve(std::string method, corrow::Handler handler) override {
    std::lock_guard lock(handlers_mutex_);
    // A call may still be using the handler that this one replaces.
    routes_[path(self_, method)] = &handlers_.emplace_back(std::move(handler));
  }

  void call(NodeId to, std::string_view method, Bytes request, Duration timeout, std::stop_token cancel,
            OnReply done) override {
    std::shared_ptr<grpc::GenericStub> stub = begin_call(to);
    if (!stub) return done(std::unexpected(Error(Fault::kRetry, std::format("no route to node {}", to))));
    auto* call =
        new OutgoingCall(std::move(request), std::move(done), std::move(cancel), closing_.get_token());
    call->context.set_deadline(
        gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                     gpr_time_from_nanos(std::chrono::nanoseconds(timeout).count(), GPR_TIMESPAN)));
    stub->UnaryCall(
        &call->context, path(to, method), {}, &call->request, &call->reply,
        [this, to, call](const grpc::Status& status) {
          call->done(status.ok() ? Reply(take_bytes(call->reply)) : std::unexpected(to_error(to, status)));
          delete call;
          end_call();
        });
  }

  void close() override {
    if (!closing_.request_stop()) return;
    server_->Shutdown(gpr_now(GPR_CLOCK_MONOTONIC));
    std::unique_lock lock(calls_mutex_);
    idle_.wait(lock, [this] { return calls_ == 0; });
  }

 private:
  struct Link {
    std::string endpoint;
    std::shared_ptr<grpc::GenericStub> stub;
  };

  grpc::ServerGenericBidiReactor* CreateReactor(grpc::GenericCallbackServerContext* context) override {
    std::shared_lock lock(handlers_mutex_);
    auto route = routes_.find(context->method());
    return new IncomingCall(route == routes_.end() ? nullptr : route->second, threads_);
  }

  // Null, and no call begun, if the node is unknown or this transport is closed.
  std::shared_ptr<grpc::GenericStub> begin_call(NodeId to) {
    std::optional<NodeAddress> node = directory_.find(to);
    std::lock_guard lock(calls_mutex_);
    if (!node || closing_.stop_requested()) return nullptr;
    ++calls_;
    if (to == self_) return own_stub_;
    Link& link = links_[to];
    if (std::string wanted = host_and_port(node->host, node->peer_port); wanted != link.endpoint) {
      link = {wanted, std::make_shared<grpc::GenericStub>(
                          grpc::CreateCustomChannel(wanted, channel_credentials_, channel_arguments()))};
    }
    return link.stub;
  }

  void end_call() {
    std::lock_guard lock(calls_mutex_);
    if (--calls_ == 0) idle_.notify_all();
  }

  const NodeId self_;
  const Directory& directory_;
  const std::shared_ptr<grpc::ChannelCredentials> channel_credentials_;
  std::stop_source closing_;

  std::shared_mutex handlers_mutex_;
  std::list<corrow::Handler> handlers_;
  std::map<std::string, const corrow::Handler*> routes_;
  ThreadPool threads_{kMostHandlers};
  std::unique_ptr<grpc::Server> server_;

  std::mutex calls_mutex_;
  std::condition_variable idle_;
  size_t calls_ = 0;
  std::map<NodeId, Link> links_;
  std::shared_ptr<grpc::GenericStub> own_stub_;
};

}  // namespace

std::unique_ptr<Transport> make_grpc_transport(NodeId self, const std::string& listen,
                                               const Directory& directory, const Credentials& credentials) {
  return std::make_unique<GrpcTransport>(self, listen, directory, credentials);
}

}  // namespace corrow
