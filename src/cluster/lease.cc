#include "cluster/lease.h"

#include <spdlog/spdlog.h>

#include "cluster/address_check.h"
#include "membership/upgrade.h"

namespace corrow::cluster {
namespace {

// Up to here each node has the configured lifetime. Beyond, the cluster's heartbeats a second stay the same.
constexpr int64_t kNodesAtFullRate = 250;
constexpr Duration kLongestRetry = 1250ms;
constexpr Duration kPatienceForAddress = 10s;

}  // namespace

Lease::Lease(Context context, Kv& kv, std::optional<bool> is_reached)
    : context_(context), kv_(kv), is_reached_(is_reached) {
  beat();
  context_.catalog.sync();
  const Duration tick = std::min(context_.options.down_after / 8, kLongestRetry);
  address_check_ = run_periodically("address", tick, std::bind_front(&Lease::check_address, this));
  heartbeat_ = run_periodically("heartbeat", tick, [this](const std::stop_token&) { beat(); });
}

// Until a node has found it. With no other node up it beats anyway, so that there is one to ask.
void Lease::check_address(const std::stop_token& stop) {
  if (is_reached_ == true || may_use(context_.catalog.view(), kLevel7)) return;
  is_reached_ =
      address_leads_here(context_, kPatienceForAddress, stop).or_else([this] { return is_reached_; });
  const bool withholds = is_reached_ == false && !context_.map.roster()->others_up(context_.self).empty();
  if (!withholds_beats_.exchange(withholds) && withholds)
    spdlog::error("{}", unreached(context_.options.self));
}

Duration Lease::lifetime() {
  const auto nodes = static_cast<int64_t>(context_.map.roster()->nodes.size());
  return context_.options.down_after / kNodesAtFullRate * std::max(nodes, kNodesAtFullRate);
}

// A beat that fails is tried again at the next tick.
void Lease::beat() {
  const auto now = Clock::now();
  std::optional<Kv::Guard> guard;
  if (const CatalogView view = context_.catalog.view(); !may_use(view, kLevel7))
    guard = tenure(view, context_.self, context_.incarnation);
  if (now < next_beat_ || !guard || withholds_beats_) return;
  kv_.keep_alive(alive_key(context_.self), heartbeat_of(context_.incarnation).SerializeAsString(), lifetime(),
                 *guard);
  next_beat_ = now + lifetime() / 4;
}

}  // namespace corrow::cluster
