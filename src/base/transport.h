#pragma once

#include <expected>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <stop_token>

#include "base/error.h"
#include "base/types.h"

namespace corrow {

using Reply = std::expected<Bytes, Error>;
using SharedBytes = std::shared_ptr<const Bytes>;
using OnReply = std::move_only_function<void(Reply)>;

// Serves one call from another node, on a thread of its own. May block, and may call other nodes.
// An Error that it throws reaches the caller. `abandoned` is set once the caller no longer waits.
using Handler = std::function<Bytes(Bytes request, const std::stop_token& abandoned)>;

// Calls between the nodes of one cluster, a node's calls to itself included. Safe to use from many threads.
// A call may be delayed or lost, and so may its reply; one that timed out may still run later.
class Transport {
 public:
  virtual ~Transport() = default;

  // Starts serving `method`. Until then calls to it fail with kRetry. Whatever the handler uses must
  // live until close() has returned.
  virtual void serve(std::string method, Handler handler) = 0;

  // Returns at once. `done` runs exactly once, on any thread, and must not block. It gets kRetry if the
  // node can't be reached, `timeout` passes or `cancel` is set.
  virtual void call(NodeId to, std::string_view method, Bytes request, Duration timeout,
                    std::stop_token cancel, OnReply done) = 0;

  // The same for a request that begins with `start`, if there is one. Calls that wait to be sent share it.
  virtual void call_after(const SharedBytes& start, NodeId to, std::string_view method, Bytes rest,
                          Duration timeout, std::stop_token cancel, OnReply done) {
    call(to, method, start ? *start + rest : std::move(rest), timeout, std::move(cancel), std::move(done));
  }

  // Fails all calls from now on, and returns when every handler and every `done` has finished.
  virtual void close() = 0;

  // call(), for a caller that waits for the reply.
  std::future<Reply> start_call(NodeId to, std::string_view method, Bytes request, Duration timeout);
};

}  // namespace corrow
