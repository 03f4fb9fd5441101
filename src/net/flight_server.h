#pragma once

#include <memory>

#include "base/api.h"
#include "net/credentials.h"

namespace corrow {

// What a node offers its clients.
struct Service {
  Api api;
  // Who holds this token. Throws kDenied. Asked again for every batch, so that removing a user ends its
  // calls.
  std::function<Caller(std::string_view token)> authenticate;
  // While false, an operation that `api` lacks is refused as retryable.
  bool complete = false;
};

// Serves the protocol of docs/protocol.md over Arrow Flight with TLS, until it is destroyed.
class FlightServer {
 public:
  FlightServer(const std::string& listen, uint16_t port, const Credentials& credentials, Service service);
  ~FlightServer();

  // Later calls go to `service`.
  void offer(Service service);

 private:
  class Server;
  std::unique_ptr<Server> server_;
};

}  // namespace corrow
