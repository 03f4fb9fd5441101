#pragma once

#include <memory>

#include "base/api.h"
#include "base/request_memory.h"
#include "net/credentials.h"

namespace corrow {

// What a node offers its clients.
struct Service {
  Api api;
  // Who holds this token. Throws kDenied. Asked again for every batch and every second, so that removing a
  // user ends its calls.
  std::function<Caller(std::string_view token)> authenticate;
  // While false, an operation that `api` lacks is refused as retryable.
  bool complete = false;
};

struct PortLimits {
  size_t arriving_bytes = 640 << 20;  // One of the largest messages must fit.
  size_t arrived_bytes = 256 << 20;   // Unless it is just one message.
  size_t answer_bytes = 128 << 20;    // One answer may be larger, and counts as half.
  // A client is then told to make its next calls on a new connection.
  Duration connection_age = 5min;
  // AES-GCM allows 390 GB under one key.
  uint64_t bytes_for_each_key = uint64_t{16} << 30;
};

// Serves the protocol of docs/protocol.md over Arrow Flight with TLS, until it is destroyed.
class FlightServer {
 public:
  FlightServer(const std::string& listen, uint16_t port, const Credentials& credentials, Service service,
               PortLimits limits = {},
               std::shared_ptr<RequestMemory> requests = std::make_shared<RequestMemory>());
  ~FlightServer();

  // Later calls go to `service`.
  void offer(Service service);

 private:
  class Server;
  std::unique_ptr<Server> server_;
};

}  // namespace corrow
