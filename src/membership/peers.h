#pragma once

#include <thread>

#include "base/transport.h"
#include "membership/health.h"

namespace corrow {

// A transport that keeps track of its peers' health. While a call is slow it pings the node, which tells a
// paused or cut-off node from a busy one within milliseconds. Safe to use from many threads.
class Peers : public Transport {
 public:
  // Answered from the start of the process.
  static constexpr std::string_view kPingMethod = "ping";

  Peers(NodeId self, Transport& transport);
  ~Peers() override;

  NodeId self() const { return self_; }
  Health& health() { return health_; }
  // For calls that are no work, and so should teach health() nothing.
  Transport& unjudged() { return transport_; }
  // Standing::silent, which is the same for all kinds of work.
  bool stalled(NodeId node, Duration least_silence = {}) const {
    return health_.standing(node, Work::kRead, least_silence).silent;
  }

  void serve(std::string method, Handler handler) override;
  void call(NodeId to, std::string_view method, Bytes request, Duration timeout, std::stop_token cancel,
            OnReply done) override {
    call_after(nullptr, to, method, std::move(request), timeout, std::move(cancel), std::move(done));
  }
  void call_after(const SharedBytes& start, NodeId to, std::string_view method, Bytes rest, Duration timeout,
                  std::stop_token cancel, OnReply done) override;
  void close() override;

 private:
  void ping(const std::stop_token& stop);

  const NodeId self_;
  Transport& transport_;
  Health health_;
  std::jthread pinger_;
};

}  // namespace corrow
