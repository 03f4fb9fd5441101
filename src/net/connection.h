#pragma once

#include <asio/awaitable.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ssl.hpp>
#include <deque>
#include <functional>
#include <stop_token>
#include <unordered_map>

#include "base/error.h"
#include "base/release.h"
#include "base/types.h"

namespace corrow {

// What one node sends another. Messages with the same `call` belong together.
struct Message {
  enum class Kind : uint8_t { kRequest, kCancel, kReply, kError };
  static constexpr size_t kMostBytes = 256 << 20;

  // Crosses the network as it is.
  struct Head {
    uint64_t call = 0;
    NodeId to = 0;  // Keeps a request from reaching another node that has taken over the port.
    Kind kind = Kind::kRequest;
    uint8_t fault = 0;
    Level level = 0;                // Of the release that makes a request.
    std::array<char, 25> method{};  // Ends with a 0.
  };

  Head head;
  Bytes body;
  std::shared_ptr<void> room;          // Counts a request against the memory of the node that serves it.
  std::shared_ptr<const Bytes> start;  // If set, it is sent as the first part of the body.

  size_t size() const { return (start ? start->size() : 0) + body.size(); }
};

// One TLS connection between two nodes. Messages take turns in frames, so a large one does not hold up the
// rest. Use it only on its executor's thread.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  struct Owner {
    std::function<void(Message)> on_message;
    std::function<void(const std::string& reason)> on_close;  // Once, and last.
    // Sees a message before any of its body is kept. If it says no, the body is passed over.
    std::function<bool(Message&, size_t bytes)> admit = [](Message&, size_t) { return true; };
  };

  Connection(asio::ip::tcp::socket socket, asio::ssl::context& tls, const std::stop_token& closing);

  // Call one of these, once.
  void dial(std::string host, uint16_t port, Owner owner);
  void answer(Owner owner);

  // Queues the message, before the handshake too.
  void send(Message message);
  // Drops what is queued of this call, and tells the other end if it has heard of it. That end does likewise.
  void cancel(uint64_t call);
  void close(const std::string& reason);
  // The other end's, once a message has come.
  const X509& certificate() { return *SSL_get0_peer_certificate(stream_.native_handle()); }

 private:
  struct Partial {
    Message message;
    size_t done = 0;  // Bytes of the body.
    bool admitted = true;
  };

  void spawn(asio::awaitable<void> work);
  void allow(Duration time);
  asio::awaitable<void> connect(std::string host, uint16_t port);
  asio::awaitable<void> converse(asio::ssl::stream_base::handshake_type side);
  asio::awaitable<void> read();
  asio::awaitable<void> write();
  void start_writing();
  std::deque<Partial>::iterator queued(uint64_t call);

  asio::ssl::stream<asio::ip::tcp::socket> stream_;
  asio::steady_timer deadline_;
  std::stop_token closing_;
  std::optional<std::stop_callback<std::function<void()>>> on_closing_;
  Owner owner_;
  std::deque<Partial> outgoing_;
  std::unordered_map<uint64_t, Partial> incoming_;
  size_t bytes_under_key_ = 0;
  bool ready_ = false;
  bool writing_ = false;
  bool closed_ = false;
};

}  // namespace corrow
