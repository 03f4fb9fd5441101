#pragma once

#include <condition_variable>

#include "base/transport.h"
#include "relay/guide.h"
#include "relay/wire.h"

namespace corrow::relay {

// Gets each request answered by some relay. If one is slow the next is asked too, and the first answer
// counts. Safe to use from many threads. Close `transport` before destroying it.
class RelayCaller {
 public:
  // After all relays have refused, it waits for `pause`.
  RelayCaller(Guide& guide, Transport& transport, Duration pause)
      : guide_(guide), transport_(transport), pause_(pause) {}

  // nullopt if the guide names no relays. Throws kRetry after a few seconds, and kMissing if the relays that
  // answer lack the commits to be followed.
  std::optional<wire::Answer> ask(wire::Request request, const std::stop_token& stop = {});

 private:
  struct Call {
    Bytes request;
    Duration patience;    // With one relay, before all calls leave it.
    Duration head_start;  // Of each of the first relays over the next. The one that is outrun is left too.
    Clock::time_point give_up;
    std::stop_token stop;
    bool vouches;  // An answer shows that the relay reaches the store.
  };

  Duration head_start_of_sync();
  std::vector<NodeId> ranked(bool forgiving);
  Reply race(const std::vector<NodeId>& relays, Call call);
  void blame(NodeId relay);

  Guide& guide_;
  Transport& transport_;
  const Duration pause_;
  std::atomic<Duration> usual_latency_{};
  std::atomic<Duration> usual_sync_{};
  std::atomic<Clock::time_point> next_trial_{};

  std::mutex mutex_;
  std::condition_variable_any news_;               // A reply has come, or a relay has failed.
  std::map<NodeId, Clock::time_point> failed_at_;  // Unless it has answered since.
};

}  // namespace corrow::relay
