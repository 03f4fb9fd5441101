#include "membership/peers.h"

namespace corrow {
namespace {

constexpr Duration kPingTimeout = 1s;

}  // namespace

Peers::Peers(NodeId self, Transport& transport) : self_(self), transport_(transport) {
  transport.serve(std::string(kPingMethod), [](const Bytes&, const std::stop_token&) { return Bytes(); });
  pinger_ = std::jthread(std::bind_front(&Peers::ping, this));
}

Peers::~Peers() { Peers::close(); }

void Peers::ping(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    for (const NodeId node : health_.next_pings(stop)) {
      transport_.call(node, kPingMethod, {}, std::max(kPingTimeout, 2 * health_.excused_silence()), stop,
                      [this, node](const Reply& reply) { health_.ping_ended(node, reply.has_value()); });
    }
  }
}

void Peers::serve(std::string method, Handler handler) {
  transport_.serve(std::move(method), std::move(handler));
}

void Peers::call_after(const SharedBytes& start, NodeId to, std::string_view method, Bytes rest,
                       Duration timeout, std::stop_token cancel, OnReply done) {
  if (to != self_) {
    health_.call_started(to);
    done = [this, to, sent = Clock::now(), cancel, done = std::move(done)](Reply reply) mutable {
      health_.call_ended(to, Clock::now() - sent, reply || reply.error().fault() != Fault::kRetry,
                         cancel.stop_requested());
      done(std::move(reply));
    };
  }
  transport_.call_after(start, to, method, std::move(rest), timeout, std::move(cancel), std::move(done));
}

void Peers::close() {
  pinger_ = {};
  transport_.close();
}

}  // namespace corrow
