#include "etcd/connections.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>

#include "base/error.h"
#include "base/text.h"

namespace corrow::etcd {
namespace {

// 0 unless it is a connected IP socket. Both kinds of address have the port in the same place.
uint16_t local_port_of(int socket) {
  sockaddr_in6 address{};
  socklen_t size = sizeof(address);
  auto* const general = reinterpret_cast<sockaddr*>(&address);
  if (getpeername(socket, general, &size) != 0 || getsockname(socket, general, &size) != 0) return 0;
  return address.sin6_family == AF_INET || address.sin6_family == AF_INET6 ? ntohs(address.sin6_port) : 0;
}

}  // namespace

void end_accepted_connections(pid_t child, std::initializer_list<uint16_t> ports) {
  const auto process = static_cast<int>(syscall(SYS_pidfd_open, child, 0));
  int failure = process < 0 ? errno : 0;
  std::error_code gone;
  for (std::filesystem::directory_iterator file(std::format("/proc/{}/fd", child), gone), end;
       failure == 0 && !gone && file != end; file.increment(gone)) {
    if (std::error_code closed; !file->is_socket(closed)) continue;
    const int theirs = leading_number<int>(file->path().filename().string());
    const auto own = static_cast<int>(syscall(SYS_pidfd_getfd, process, theirs, 0));
    if (own < 0) {
      if (errno != EBADF && errno != ESRCH) failure = errno;
      continue;
    }
    if (std::ranges::contains(ports, local_port_of(own))) shutdown(own, SHUT_RDWR);
    close(own);
  }
  close(process);
  if (failure != 0)
    fail(Fault::kInternal, "can't end the connections to etcd, so restart this node: {}",
         std::strerror(failure));
}

}  // namespace corrow::etcd
