#pragma once

#include <memory>

#include "base/transport.h"

namespace corrow {

// A transport that notices which nodes do not answer. While a call is slow it pings the node, which tells a
// paused or cut-off node from a busy one within milliseconds. Safe to use from many threads.
class Peers : public Transport {
 public:
  Peers(NodeId self, Transport& transport);
  ~Peers() override;

  NodeId self() const;

  // The node has failed a call or left a ping unanswered, and has not answered since. Only a hint: prefer
  // other nodes, and move waiting work to them, but still try this one when there is no other.
  // A caller for whom that is costly may ask that the node has also been silent for `least_silence`.
  bool stalled(NodeId node, Duration least_silence = {}) const;
  // Pings the node now. For a caller that gives up on a late call, whose silence would otherwise go
  // unnoticed.
  void doubt(NodeId node);

  void serve(std::string method, Handler handler) override;
  void call(NodeId to, std::string_view method, Bytes request, Duration timeout, std::stop_token cancel,
            OnReply done) override;
  void close() override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace corrow
