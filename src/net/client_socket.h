#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace corrow {

// Looks at a connection that gRPC has accepted, and whose socket it does not show.
class ClientSocket {
 public:
  // `peer` is gRPC's name for the client's end, and `port` this one's.
  ClientSocket(const std::string& peer, uint16_t port);

  // By the kernel's count. nullopt once it is closed.
  std::optional<uint64_t> bytes_received() const;

 private:
  bool is_at(int descriptor) const;

  std::string peer_;  // HOST:PORT, without brackets or a zone.
  uint16_t port_;
  int descriptor_ = -1;
};

}  // namespace corrow
