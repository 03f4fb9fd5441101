#pragma once

#include "relay/caller.h"
#include "relay/upstream.h"

namespace corrow::relay {

// The store as one of `nodes` nodes should use it: through a relay, or directly while the guide names none.
// One watch() at a time. Close `transport` before destroying it.
class RelayedKv : public Kv {
 public:
  // A node that is further behind than `log_bytes` of commits must list the catalog again.
  RelayedKv(Store& store, Guide& guide, Transport& transport, size_t nodes, size_t log_bytes = 32 << 20);

  Revision revision() override;
  Listing list() override;
  std::optional<Revision> commit(const std::vector<Guard>& guards,
                                 const std::vector<Change>& changes) override;
  void watch(Revision after, const std::stop_token& stop, const Upstream::Apply& apply) override;

  Upstream& upstream() { return upstream_; }

 private:
  // The last commit that has come from a relay.
  struct Position {
    Revision revision = 0;
    std::optional<uint32_t> checksum;
  };

  bool is_direct();
  std::optional<wire::Answer> ask(wire::Request request, const std::stop_token& stop = {});
  std::optional<Listing> list_from_relays();
  bool bring_up_to(Revision revision, Listing& listing);
  void follow_relays(Revision after, const std::stop_token& stop, const Upstream::Apply& apply);
  void poll(const std::stop_token& stop);

  Store& store_;
  Guide& guide_;
  Upstream upstream_;
  RelayCaller caller_;
  const Duration poll_period_;
  std::atomic<Revision> followed_ = 0;            // The last that a listing or a watch has passed on.
  std::atomic<Clock::time_point> informed_at_{};  // When a bulk call last did a poll's work.

  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool watches_directly_ = false;
  std::stop_source watch_;            // Ends that way of watching.
  std::optional<Position> received_;  // Set while the watch follows relays.
  std::vector<Bytes> inbox_;          // The commits up to there that it has yet to pass on.
};

}  // namespace corrow::relay
