#include "net/arrivals.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <format>

#include "base/error.h"
#include "support/eventually.h"

namespace corrow {
namespace {

constexpr size_t kMiB = 1 << 20;

uint16_t port_of(int descriptor) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin_port);
}

struct Listener {
  Listener() {
    check(bind(descriptor, reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0 &&
              listen(descriptor, 8) == 0,
          "a port is free");
    address.sin_port = htons(port_of(descriptor));
  }
  ~Listener() { close(descriptor); }

  int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

// A connection with one call, which waits for its message.
struct Upload {
  Upload(Listener& listener, Arrivals& arrivals) {
    check(connect(client, reinterpret_cast<sockaddr*>(&listener.address), sizeof(listener.address)) == 0,
          "it connects");
    server = accept4(listener.descriptor, nullptr, nullptr, SOCK_CLOEXEC);
    message.emplace(arrivals, peer(), [this](bool) { refused = true; });
  }
  ~Upload() {
    message.reset();
    close(client);
    close(server);
  }

  std::string peer() const { return std::format("ipv4:127.0.0.1:{}", port_of(client)); }

  void send(size_t bytes) const {
    std::array<char, 4096> piece{};
    for (; bytes > 0; bytes -= piece.size()) {
      ASSERT_EQ(write(client, piece.data(), piece.size()), std::ssize(piece));
      ASSERT_EQ(recv(server, piece.data(), piece.size(), MSG_WAITALL), std::ssize(piece));
    }
  }

  int client = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  int server = -1;
  std::atomic<bool> refused = false;
  std::optional<Arrivals::Message> message;
};

TEST(ClientSocket, CountsWhatOneConnectionHasReceived) {
  Listener listener;
  Arrivals arrivals(kMiB, 0, [] { return 0; });
  const Upload first(listener, arrivals);
  const Upload second(listener, arrivals);
  second.send(8192);
  EXPECT_EQ(ClientSocket(first.peer(), port_of(listener.descriptor)).bytes_received(), 0);
  EXPECT_EQ(ClientSocket(second.peer(), port_of(listener.descriptor)).bytes_received(), 8192);
  EXPECT_EQ(ClientSocket(second.peer(), 1).bytes_received(), std::nullopt);
}

TEST(Arrivals, AMessageThatOutgrowsItsRoomIsRefusedAndTheOthersAreNot) {
  Listener listener;
  Arrivals arrivals(64 * kMiB, port_of(listener.descriptor), [] { return 8 * kMiB; });
  Upload whole(listener, arrivals);
  whole.message->is_whole(32 * kMiB);
  const Upload idle(listener, arrivals);
  const Upload small(listener, arrivals);
  const Upload large(listener, arrivals);
  small.send(3 * kMiB);
  large.send(16 * kMiB);
  EXPECT_FALSE(large.refused);
  EXPECT_TRUE(eventually([&] {
    large.send(kMiB);
    return large.refused.load();
  }));
  EXPECT_FALSE(whole.refused || idle.refused || small.refused);
}

}  // namespace
}  // namespace corrow
