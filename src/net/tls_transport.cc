#include "net/tls_transport.h"

#include <spdlog/spdlog.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "base/text.h"
#include "net/link.h"

namespace corrow {
namespace {

using asio::ip::tcp;

constexpr unsigned kMostLoops = 8;
constexpr Duration kAcceptPause = 100ms;

asio::ssl::context mutual_tls(const Credentials& pem, IsRevoked is_revoked) try {
  asio::ssl::context tls(asio::ssl::context::tlsv13);
  tls.add_certificate_authority(asio::buffer(pem.authority));
  tls.use_certificate_chain(asio::buffer(pem.certificate));
  tls.use_private_key(asio::buffer(pem.key), asio::ssl::context::pem);
  tls.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  tls.set_verify_callback([is_revoked = std::move(is_revoked)](bool valid, asio::ssl::verify_context& chain) {
    if (!valid || !is_revoked(*X509_STORE_CTX_get_current_cert(chain.native_handle()))) return valid;
    X509_STORE_CTX_set_error(chain.native_handle(), X509_V_ERR_CERT_REVOKED);
    return false;
  });
  SSL_CTX_set_ciphersuites(tls.native_handle(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(tls.native_handle(), 0);
  return tls;
} catch (const std::system_error& error) {
  fail(Fault::kInput, "the TLS files can't be used: {}", error.what());
}

// A thread, and the connections that it serves.
struct Loop {
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work = asio::make_work_guard(context);
  std::jthread thread;
};

class TlsTransport : public Transport {
 public:
  TlsTransport(NodeId self, const std::string& listen, const Directory& directory, const Credentials& pem,
               unsigned cores, size_t bytes_for_method, IsRevoked is_revoked)
      : self_(self),
        directory_(directory),
        is_revoked_(std::move(is_revoked)),
        tls_(mutual_tls(pem, is_revoked_)),
        loops_(std::min(cores, kMostLoops)),
        acceptor_(loops_.front().context),
        accept_pause_(loops_.front().context),
        service_(self, bytes_for_method) {
    const uint16_t port = directory.find(self)->peer_port;
    std::error_code malformed;
    const asio::ip::address address = asio::ip::make_address(listen, malformed);
    if (malformed) fail(Fault::kInput, "can't listen on {:?}: it is not an IP address", listen);
    try {
      acceptor_ = tcp::acceptor(acceptor_.get_executor(), {address, port});
    } catch (const std::system_error& error) {
      // The address may yet come up, or the port come free.
      fail(Fault::kRetry, "can't listen on {}: {}", host_and_port(listen, port), error.what());
    }
    link_to(self).lead_to(service_);
    accept();
    for (Loop& loop : loops_) loop.thread = std::jthread([&loop] { loop.context.run(); });
  }
  ~TlsTransport() override { TlsTransport::close(); }

  void serve(std::string method, Handler handler) override {
    service_.serve(std::move(method), std::move(handler));
  }

  void call(NodeId to, std::string_view method, Bytes request, Duration timeout, std::stop_token cancel,
            OnReply done) override {
    call_after(nullptr, to, method, std::move(request), timeout, std::move(cancel), std::move(done));
  }

  void call_after(const SharedBytes& start, NodeId to, std::string_view method, Bytes rest, Duration timeout,
                  std::stop_token cancel, OnReply done) override {
    Link::Call call{{.head = {.to = to}, .body = std::move(rest), .start = start},
                    Clock::now() + timeout,
                    std::move(cancel),
                    std::move(done)};
    Message::Head& head = call.request.head;
    head.level = this_release().level;
    check(method.size() < head.method.size() && call.request.size() <= Message::kMostBytes,
          "a call fits a message");
    method.copy(head.method.data(), method.size());
    std::optional<NodeAddress> node = directory_.find(to);
    std::unique_lock lock(mutex_);
    if (!node || closing_.stop_requested()) {
      lock.unlock();
      return call.done(std::unexpected(Error(Fault::kRetry, std::format("no route to node {}", to))));
    }
    Link& link = link_to(to);
    asio::post(link.executor(), [&link, node = *std::move(node), call = std::move(call)]() mutable {
      link.start(node, std::move(call));
    });
  }

  void close() override {
    {
      std::lock_guard lock(mutex_);
      if (!closing_.request_stop()) return;
      Link& own = link_to(self_);
      asio::post(own.executor(), [&own] { own.fail_all("it is stopping"); });
    }
    asio::post(acceptor_.get_executor(), [this] { acceptor_.close(); });
    // The first loop hands connections to the others, so it ends first.
    for (Loop& loop : loops_) {
      loop.work.reset();
      loop.thread.join();
    }
  }

 private:
  asio::any_io_executor executor_for(size_t number) {
    return loops_[number % loops_.size()].context.get_executor();
  }

  Link& link_to(NodeId node) {
    return links_.try_emplace(node, executor_for(node), tls_, closing_.get_token()).first->second;
  }

  void accept() {
    acceptor_.async_accept(executor_for(++accepted_), [this](std::error_code error, tcp::socket socket) {
      if (closing_.stop_requested()) return;
      if (error) {
        spdlog::warn("can't accept a connection: {}", error.message());
        accept_pause_.expires_after(kAcceptPause);
        return accept_pause_.async_wait([this](std::error_code) { accept(); });
      }
      const asio::any_io_executor executor = socket.get_executor();
      asio::post(executor, [this, socket = std::move(socket)]() mutable { answer(std::move(socket)); });
      accept();
    });
  }

  void answer(tcp::socket socket) {
    const asio::any_io_executor executor = socket.get_executor();
    auto connection = std::make_shared<Connection>(std::move(socket), tls_, closing_.get_token());
    // The session answers nothing once the connection has closed.
    Connection::Owner owner =
        service_.session(executor, std::bind_front(&Connection::send, connection.get()));
    owner.admit = [this, &caller = *connection, admit = std::move(owner.admit)](Message& message,
                                                                                size_t bytes) {
      if (is_revoked_(caller.certificate()))
        fail(Fault::kDenied, "the caller's certificate has been revoked");
      return admit(message, bytes);
    };
    connection->answer(std::move(owner));
  }

  const NodeId self_;
  const Directory& directory_;
  const IsRevoked is_revoked_;
  asio::ssl::context tls_;
  std::stop_source closing_;
  std::vector<Loop> loops_;
  tcp::acceptor acceptor_;
  asio::steady_timer accept_pause_;
  size_t accepted_ = 0;
  CallService service_;

  std::mutex mutex_;
  std::unordered_map<NodeId, Link> links_;
};

}  // namespace

std::unique_ptr<Transport> make_tls_transport(NodeId self, const std::string& listen,
                                              const Directory& directory, const Credentials& credentials,
                                              unsigned cores, size_t bytes_for_method, IsRevoked is_revoked) {
  return std::make_unique<TlsTransport>(self, listen, directory, credentials, cores, bytes_for_method,
                                        std::move(is_revoked));
}

}  // namespace corrow
