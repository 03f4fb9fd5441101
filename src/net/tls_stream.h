#pragma once

#include <asio/awaitable.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ssl/context.hpp>
#include <span>

#include "base/types.h"

namespace corrow {

// TLS over a socket, with many records to a system call: asio::ssl::stream makes one for each, which costs
// several times what the cipher does. After the handshake, one read and one write may be under way at once.
// Each throws std::system_error when the connection fails.
class TlsStream {
 public:
  TlsStream(asio::ip::tcp::socket socket, asio::ssl::context& tls);
  TlsStream(const TlsStream&) = delete;

  asio::ip::tcp::socket& socket() { return socket_; }

  // Before the handshake, in which it is otherwise the server. The other end's certificate must name `host`.
  void be_client_of(const std::string& host);
  asio::awaitable<void> handshake();

  // Fills `out`.
  asio::awaitable<void> read(std::span<char> out);
  // Holds all of `bytes` a second time until they have gone.
  asio::awaitable<void> write(std::string_view bytes);

 private:
  static const BIO_METHOD* buffers();
  std::error_code failure_of(int result) const;
  asio::awaitable<void> receive(size_t wanted);
  asio::awaitable<void> send();

  asio::ip::tcp::socket socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  // These three are encrypted.
  std::unique_ptr<char[]> received_;
  std::string_view unread_;  // Within `received_`.
  Bytes unsent_;
  size_t bytes_under_key_ = 0;
};

}  // namespace corrow
