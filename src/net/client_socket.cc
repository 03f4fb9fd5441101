#include "net/client_socket.h"

#include <arpa/inet.h>
#include <linux/tcp.h>
#include <sys/socket.h>

#include <array>
#include <filesystem>
#include <format>

#include "base/text.h"

namespace corrow {
namespace {

struct End {
  std::string host;
  uint16_t port = 0;
};

End end_of(int descriptor, int (*get_name)(int, sockaddr*, socklen_t*)) {
  sockaddr_in6 six{};
  socklen_t size = sizeof(six);
  if (get_name(descriptor, reinterpret_cast<sockaddr*>(&six), &size) != 0) return {};
  std::array<char, INET6_ADDRSTRLEN> host{};
  if (six.sin6_family == AF_INET) {
    inet_ntop(AF_INET, &reinterpret_cast<const sockaddr_in*>(&six)->sin_addr, host.data(), host.size());
  } else if (six.sin6_family != AF_INET6) {
    return {};
  } else if (IN6_IS_ADDR_V4MAPPED(&six.sin6_addr)) {
    inet_ntop(AF_INET, &six.sin6_addr.s6_addr[sizeof(in6_addr) - sizeof(in_addr)], host.data(), host.size());
  } else {
    inet_ntop(AF_INET6, &six.sin6_addr, host.data(), host.size());
  }
  return {host.data(), ntohs(six.sin6_port)};  // Both families keep the port in the same place.
}

// From ipv4:HOST:PORT, or ipv6:%5BHOST%5D:PORT, where a zone may follow the host after %25.
std::string plain_name(const std::string& peer) {
  const size_t port = peer.rfind(':');
  const size_t host = peer.starts_with("ipv6:%5B") ? std::string_view("ipv6:%5B").size() : peer.find(':') + 1;
  if (port == std::string::npos || port < host) return {};
  return peer.substr(host, std::min(peer.find('%', host), port) - host) + peer.substr(port);
}

}  // namespace

ClientSocket::ClientSocket(const std::string& peer, uint16_t port) : peer_(plain_name(peer)), port_(port) {
  std::error_code error;
  for (std::filesystem::directory_iterator file("/proc/self/fd", error), end; file != end && descriptor_ < 0;
       file.increment(error)) {
    if (const int descriptor = leading_number<int>(file->path().filename().native()); is_at(descriptor))
      descriptor_ = descriptor;
  }
}

bool ClientSocket::is_at(int descriptor) const {
  if (end_of(descriptor, getsockname).port != port_) return false;
  const End peer = end_of(descriptor, getpeername);
  return std::format("{}:{}", peer.host, peer.port) == peer_;
}

// gRPC may close the descriptor at any moment, and its number be used again.
std::optional<uint64_t> ClientSocket::bytes_received() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || !is_at(descriptor_))
    return std::nullopt;
  return info.tcpi_bytes_received;
}

}  // namespace corrow
