#include "net/tls_stream.h"

#include <asio/ssl/error.hpp>
#include <asio/write.hpp>

#include "base/error.h"

namespace corrow {
namespace {

constexpr size_t kRecordBytes = 17 << 10;  // At most, when encrypted.
constexpr size_t kMostReceivedBytes = 128 << 10;
// AES-GCM allows 390 GB under one key, and OpenSSL does not count.
constexpr size_t kBytesForEachKey = 128 << 20;

void require(std::error_code failure) {
  if (failure) throw std::system_error(failure);
}

}  // namespace

// OpenSSL reads from `unread_` and appends to `unsent_`, so it never waits, and never touches the socket.
const BIO_METHOD* TlsStream::buffers() {
  static const BIO_METHOD* const shared = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "buffers");
    BIO_meth_set_read(method, [](BIO* bio, char* out, int size) {
      std::string_view& unread = static_cast<TlsStream*>(BIO_get_data(bio))->unread_;
      if (unread.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      BIO_clear_retry_flags(bio);
      const size_t count = unread.copy(out, size);
      unread.remove_prefix(count);
      return static_cast<int>(count);
    });
    BIO_meth_set_write(method, [](BIO* bio, const char* bytes, int size) {
      static_cast<TlsStream*>(BIO_get_data(bio))->unsent_.append(bytes, size);
      return size;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return long{command == BIO_CTRL_FLUSH}; });
    return method;
  }();
  return shared;
}

TlsStream::TlsStream(asio::ip::tcp::socket socket, asio::ssl::context& tls)
    : socket_(std::move(socket)), ssl_(SSL_new(tls.native_handle()), SSL_free) {
  BIO* bio = ssl_ ? BIO_new(buffers()) : nullptr;
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_mode(ssl_.get(), SSL_MODE_AUTO_RETRY | SSL_MODE_RELEASE_BUFFERS);
  SSL_set_accept_state(ssl_.get());
}

void TlsStream::be_client_of(const std::string& host) {
  // An empty name would turn the test off.
  check(!host.empty() && SSL_set1_host(ssl_.get(), host.c_str()) == 1, "a host has a name or an address");
  SSL_set_connect_state(ssl_.get());
}

// Of the call to OpenSSL just made. One that only needs more bytes has not failed.
std::error_code TlsStream::failure_of(int result) const {
  if (result == 1 || SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return {};
  const auto reason = static_cast<int>(ERR_get_error());
  return reason == 0 ? make_error_code(asio::error::eof)
                     : std::error_code(reason, asio::error::get_ssl_category());
}

asio::awaitable<void> TlsStream::handshake() {
  while (true) {
    ERR_clear_error();
    const int result = SSL_do_handshake(ssl_.get());
    const std::error_code failure = failure_of(result);
    if (!unsent_.empty()) co_await send();  // After a failure, the reason for the other end.
    require(failure);
    if (result == 1) co_return;
    co_await receive(0);
  }
}

asio::awaitable<void> TlsStream::read(std::span<char> out) {
  while (!out.empty()) {
    size_t count = 0;
    ERR_clear_error();
    require(failure_of(SSL_read_ex(ssl_.get(), out.data(), out.size(), &count)));
    out = out.subspan(count);
    if (count == 0) co_await receive(out.size());
  }
}

asio::awaitable<void> TlsStream::write(std::string_view bytes) {
  bytes_under_key_ += bytes.size();
  // Just before a write, and for this direction alone, so that a read never has anything to send.
  if (bytes_under_key_ > kBytesForEachKey) {
    check(SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1, "the key changes");
    bytes_under_key_ = 0;
  }
  unsent_.reserve(bytes.size() + bytes.size() / 256 + 64);
  size_t count = 0;
  ERR_clear_error();
  require(failure_of(SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &count)));
  check(count == bytes.size(), "a write is encrypted whole");
  co_await send();
}

// The room follows what is wanted, so an idle connection keeps little.
asio::awaitable<void> TlsStream::receive(size_t wanted) {
  check(unread_.empty(), "OpenSSL asks for more only when it has read all");
  const size_t room = std::min(wanted, kMostReceivedBytes) + kRecordBytes;
  received_ = std::make_unique_for_overwrite<char[]>(room);
  const size_t count = co_await socket_.async_read_some(asio::buffer(received_.get(), room));
  unread_ = {received_.get(), count};
}

asio::awaitable<void> TlsStream::send() {
  const Bytes sending = std::exchange(unsent_, {});
  co_await asio::async_write(socket_, asio::buffer(sending));
}

}  // namespace corrow
