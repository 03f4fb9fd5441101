#include "net/connection.h"

#include <netinet/tcp.h>

#include <asio/co_spawn.hpp>
#include <asio/connect.hpp>
#include <asio/read.hpp>
#include <asio/thread_pool.hpp>
#include <asio/write.hpp>

#include "base/plain.h"

namespace corrow {
namespace {

constexpr Duration kConnectTime = 3s;
constexpr Duration kHandshakeTime = 5s;
constexpr size_t kFrameBytes = 128 << 10;
constexpr size_t kTlsRecordBytes = 16 << 10;
// AES-GCM allows 390 GB under one key, and OpenSSL does not count.
constexpr size_t kBytesForEachKey = 128 << 20;

struct Frame {
  Message::Head head;
  uint32_t total = 0;  // Bytes of the body: in all, before this frame, and in it.
  uint32_t offset = 0;
  uint32_t length = 0;
  uint32_t version = 1;
};
static_assert(std::has_unique_object_representations_v<Frame>);

void set_option(asio::ip::tcp::socket& socket, int level, int name, int value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
}

void tune(asio::ip::tcp::socket& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // What waits in the kernel can't be overtaken.
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, 2 * kFrameBytes);
  // A connection to a machine that has vanished ends by itself, and an idle one keeps its route open.
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 10'000);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 20);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 5);
}

// On a thread of its own. Asio's would look up one name at a time, and can't give up on a slow one.
asio::awaitable<asio::ip::tcp::resolver::results_type> look_up(std::string host, uint16_t port) {
  asio::ip::tcp::resolver resolver(co_await asio::this_coro::executor);
  asio::thread_pool thread(1);
  co_return co_await asio::co_spawn(thread, [&]() -> asio::awaitable<asio::ip::tcp::resolver::results_type> {
    co_return resolver.resolve(asio::ip::tcp::v4(), host, std::to_string(port));
  });
}

}  // namespace

Connection::Connection(asio::ip::tcp::socket socket, asio::ssl::context& tls, const std::stop_token& closing)
    : stream_(std::move(socket), tls), deadline_(stream_.get_executor()), closing_(closing) {}

void Connection::dial(std::string host, uint16_t port, Owner owner) {
  owner_ = std::move(owner);
  spawn(connect(std::move(host), port));
}

void Connection::answer(Owner owner) {
  owner_ = std::move(owner);
  spawn(converse(asio::ssl::stream_base::server));
}

void Connection::spawn(asio::awaitable<void> work) {
  if (!on_closing_) {
    on_closing_.emplace(closing_, [weak = weak_from_this(), executor = stream_.get_executor()] {
      asio::post(executor, [weak] {
        if (auto self = weak.lock()) self->close("this node is stopping");
      });
    });
  }
  asio::co_spawn(stream_.get_executor(), std::move(work),
                 [self = shared_from_this()](const std::exception_ptr& failure) {
                   try {
                     if (failure) std::rethrow_exception(failure);
                   } catch (const std::exception& error) {
                     self->close(error.what());
                   }
                 });
}

void Connection::allow(Duration time) {
  deadline_.expires_after(time);
  deadline_.async_wait([self = shared_from_this()](std::error_code cancelled) {
    if (!cancelled && !self->ready_) self->close("no connection was made in time");
  });
}

asio::awaitable<void> Connection::connect(std::string host, uint16_t port) {
  // The C library sets its own limit, and takes 5 s to pass over a dead name server.
  const auto endpoints = co_await look_up(host, port);
  if (closed_) co_return;
  allow(kConnectTime);
  co_await asio::async_connect(stream_.next_layer(), endpoints);
  stream_.set_verify_callback(asio::ssl::host_name_verification(host));
  co_await converse(asio::ssl::stream_base::client);
}

asio::awaitable<void> Connection::converse(asio::ssl::stream_base::handshake_type side) {
  if (closed_) co_return;
  allow(kHandshakeTime);
  tune(stream_.next_layer());
  co_await stream_.async_handshake(side);
  deadline_.cancel();
  ready_ = true;
  start_writing();
  co_await read();
}

asio::awaitable<void> Connection::read() {
  while (!closed_) {
    Frame frame;
    co_await asio::async_read(stream_, asio::buffer(&frame, sizeof(frame)));
    check(frame.version == Frame().version && frame.total <= Message::kMostBytes &&
              frame.offset <= frame.total && frame.length <= frame.total - frame.offset &&
              frame.head.method.back() == 0,
          "a frame is well formed");
    auto earlier = incoming_.extract(frame.head.call);
    Partial partial = frame.offset > 0 && earlier ? std::move(earlier.mapped()) : Partial{{frame.head}};
    Bytes& body = partial.message.body;
    if (partial.done == 0) partial.admitted = owner_.admit(partial.message, frame.total);
    if (partial.done == 0 && partial.admitted)
      body.resize_and_overwrite(frame.total, [](char*, size_t size) { return size; });
    check(frame.offset == partial.done && (frame.total == body.size() || !partial.admitted),
          "frames come in order");
    Bytes passed_over(partial.admitted ? 0 : frame.length, 0);
    char* const place = partial.admitted ? body.data() + frame.offset : passed_over.data();
    co_await asio::async_read(stream_, asio::buffer(place, frame.length));
    partial.done += frame.length;
    if (closed_) break;
    if (partial.done < frame.total) {
      incoming_[frame.head.call] = std::move(partial);
    } else if (partial.admitted) {
      // BBR would take the 40 ms of a delayed acknowledgement for the link's speed, and pace what follows.
      if (body.size() > kTlsRecordBytes) set_option(stream_.next_layer(), IPPROTO_TCP, TCP_QUICKACK, 1);
      // The rest of a cancelled reply is not sent, nor that of a refused request.
      const bool ends = frame.head.kind == Message::Kind::kCancel || frame.head.kind == Message::Kind::kError;
      if (ends && queued(frame.head.call) != outgoing_.end()) cancel(frame.head.call);
      owner_.on_message(std::move(partial.message));
    }
  }
}

void Connection::send(Message message) {
  if (closed_) return;
  outgoing_.push_back({std::move(message)});
  start_writing();
}

void Connection::start_writing() {
  if (ready_ && !outgoing_.empty() && !std::exchange(writing_, true)) spawn(write());
}

asio::awaitable<void> Connection::write() {
  Bytes frames;
  bool corked = false;
  while (!outgoing_.empty()) {
    frames.clear();
    while (!outgoing_.empty() && frames.size() < kFrameBytes) {
      Partial next = std::move(outgoing_.front());
      outgoing_.pop_front();
      const Message& message = next.message;
      const size_t size = message.size();
      const size_t shared = size - message.body.size();
      const std::string_view bytes =
          (next.done < shared ? std::string_view(*message.start).substr(next.done)
                              : std::string_view(message.body).substr(next.done - shared))
              .substr(0, kFrameBytes - sizeof(Frame));
      const Frame frame{message.head, static_cast<uint32_t>(size), static_cast<uint32_t>(next.done),
                        static_cast<uint32_t>(bytes.size())};
      frames += bytes_of(std::span(&frame, 1));
      frames += bytes;
      next.done += frame.length;
      if (next.done < size) outgoing_.push_back(std::move(next));
    }
    // Each TLS record is a write of its own, and would be a packet of its own.
    if (frames.size() > kTlsRecordBytes && !std::exchange(corked, true))
      set_option(stream_.next_layer(), IPPROTO_TCP, TCP_CORK, 1);
    bytes_under_key_ += frames.size();
    // Just before a write, and for this direction alone, so that a read never has anything to send.
    if (bytes_under_key_ > kBytesForEachKey) {
      check(SSL_key_update(stream_.native_handle(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1, "the key changes");
      bytes_under_key_ = 0;
    }
    co_await asio::async_write(stream_, asio::buffer(frames));
  }
  if (corked) set_option(stream_.next_layer(), IPPROTO_TCP, TCP_CORK, 0);
  writing_ = false;
}

std::deque<Connection::Partial>::iterator Connection::queued(uint64_t call) {
  return std::ranges::find(outgoing_, call, [](const Partial& it) { return it.message.head.call; });
}

void Connection::cancel(uint64_t call) {
  if (auto message = queued(call); message != outgoing_.end()) {
    const bool begun = message->done > 0;
    outgoing_.erase(message);
    if (!begun) return;
  }
  send({{.call = call, .kind = Message::Kind::kCancel}});
}

void Connection::close(const std::string& reason) {
  if (std::exchange(closed_, true)) return;
  std::error_code ignored;
  std::ignore = stream_.next_layer().close(ignored);
  deadline_.cancel();
  outgoing_.clear();
  incoming_.clear();
  std::exchange(owner_, {}).on_close(reason);
}

}  // namespace corrow
