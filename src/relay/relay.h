#pragma once

#include "base/transport.h"
#include "catalog/catalog.h"
#include "relay/guide.h"
#include "relay/upstream.h"

namespace corrow::relay {

// Answers other nodes' RelayedKv, whenever this node speaks to the store itself. It keeps nothing of a
// caller, so any relay can take over from any other, even within a listing. Close `transport` before
// destroying it.
class Relay {
 public:
  // `catalog` must follow `upstream`.
  Relay(Upstream& upstream, Catalog& catalog, Guide& guide, Transport& transport);

 private:
  Bytes answer(const Bytes& encoded, const std::stop_token& abandoned);
  void require_same_history(const wire::Request& request);
  wire::Answer follow(Kv::Revision after, const std::stop_token& abandoned);
  wire::Answer list(const wire::Request& request, const std::stop_token& abandoned);
  std::optional<Kv::Revision> commit(const wire::Request& request, const std::stop_token& abandoned);
  wire::Answer report(std::optional<Kv::Revision> revision, const wire::Request& request,
                      const std::stop_token& abandoned);
  void catch_up(Kv::Revision revision, const std::stop_token& abandoned);

  Upstream& upstream_;
  Catalog& catalog_;
  Guide& guide_;
  // Each call takes one of the transport's 1,024 threads, and the node needs some for its other work.
  Gate bulk_calls_{640};
  Gate urgent_calls_{192};
  Gate pages_{1};  // Views that overlapped would keep the copy from ever being updated.
};

}  // namespace corrow::relay
