#include "cluster/peers.h"

#include <algorithm>
#include <unordered_map>

#include "base/threads.h"

namespace corrow {
namespace {

constexpr std::string_view kPing = "ping";
constexpr Duration kTick = 4ms;
constexpr Duration kLeastPatience = 12ms;
constexpr Duration kMostPatience = 300ms;
constexpr Duration kLongestUsualCall = 50ms;
constexpr Duration kPingTimeout = 1s;
// Between pings to a node that is alive but slow, and to one that is stalled.
constexpr Duration kBusyGap = 50ms;
constexpr Duration kStalledGap = 200ms;

struct Peer {
  int calls = 0;                            // Under way, pings aside.
  Clock::time_point quiet_since;            // Its last answer, or the start of the first call since then.
  Clock::time_point next_ping;              // No sooner.
  std::optional<Clock::time_point> pinged;  // Set while a ping is under way.
  bool stalled = false;
  bool doubted = false;
  bool missed_ping = false;  // The last one timed out.
};

}  // namespace

struct Peers::State {
  State(NodeId self, Transport& transport) : self(self), transport(transport) {}

  // How long silence may last before it means something. It grows when pings are slow, as they are when
  // this node or the whole cluster is short of processor time.
  Duration patience() const { return std::clamp(4 * round_trip, kLeastPatience, kMostPatience); }

  // Silence that most calls have is no reason to ask. A search of hundreds of nodes would ping them all.
  Duration usual_silence() const { return std::max(patience(), 2 * usual_call); }

  void call_started(NodeId node) {
    std::lock_guard lock(mutex);
    Peer& peer = watched[node];
    if (peer.calls++ == 0 && !peer.pinged && !peer.stalled) peer.quiet_since = Clock::now();
    if (asleep) wake.notify_one();
  }

  void call_ended(NodeId node, Duration took, bool answered, bool cancelled) {
    std::lock_guard lock(mutex);
    Peer& peer = watched[node];
    --peer.calls;
    if (answered) {
      peer.quiet_since = Clock::now();
      usual_call += took > usual_call ? usual_call * 3 / 256 : -usual_call / 256;
      usual_call = std::clamp(usual_call, kTick, kLongestUsualCall);
    }
    if (answered || !cancelled) peer.stalled = !answered;
  }

  void ping_ended(NodeId node, bool answered) {
    std::lock_guard lock(mutex);
    const auto now = Clock::now();
    Peer& peer = watched[node];
    if (answered) {
      // The end of a pause says nothing of how long pings take.
      if (!peer.missed_ping) round_trip += (std::min(now - *peer.pinged, 2 * patience()) - round_trip) / 8;
      peer.quiet_since = now;
    }
    peer.stalled = peer.missed_ping = !answered;
    peer.pinged.reset();
    peer.next_ping = now + (answered ? kBusyGap : kStalledGap);
  }

  // Marks the nodes that have left a ping unanswered, and returns those that are due one.
  std::vector<NodeId> review() {
    const auto now = Clock::now();
    std::vector<NodeId> due;
    round_trip -= round_trip / 1024;  // Only trouble brings pings, so good times must lower it by themselves.
    std::erase_if(watched, [](const auto& entry) {
      return entry.second.calls == 0 && !entry.second.stalled && !entry.second.doubted &&
             !entry.second.pinged;
    });
    for (auto& [node, peer] : watched) {
      if (peer.pinged) {
        if (now - std::max(*peer.pinged, peer.quiet_since) > patience()) peer.stalled = true;
      } else if (now >= peer.next_ping &&
                 (peer.stalled || peer.doubted || now - peer.quiet_since > usual_silence())) {
        peer.pinged = now;
        peer.doubted = false;
        due.push_back(node);
      }
    }
    return due;
  }

  void watch(const std::stop_token& stop) {
    std::unique_lock lock(mutex);
    while (!stop.stop_requested()) {
      std::vector<NodeId> due = review();
      lock.unlock();
      for (NodeId node : due) {
        transport.call(node, kPing, {}, kPingTimeout, stop,
                       [this, node](const Reply& reply) { ping_ended(node, reply.has_value()); });
      }
      lock.lock();
      auto calling = [this] {
        return std::ranges::any_of(watched, [](const auto& entry) {
          return entry.second.calls > 0 || entry.second.doubted ||
                 (entry.second.pinged && !entry.second.stalled);
        });
      };
      asleep = true;
      wake.wait_for(lock, stop, watched.empty() ? 1h : kStalledGap, calling);
      asleep = false;
      wake.wait_for(lock, stop, kTick, [] { return false; });
    }
  }

  const NodeId self;
  Transport& transport;

  mutable std::mutex mutex;
  std::condition_variable_any wake;
  std::unordered_map<NodeId, Peer> watched;  // Those with a call under way, and the stalled.
  Duration round_trip = 1ms;                 // Of pings, smoothed.
  Duration usual_call = kTick;               // Three in four are answered sooner.
  bool asleep = false;
  std::jthread watcher;
};

Peers::Peers(NodeId self, Transport& transport) : state_(std::make_unique<State>(self, transport)) {
  transport.serve(std::string(kPing), [](const Bytes&, const std::stop_token&) { return Bytes(); });
  state_->watcher = std::jthread(std::bind_front(&State::watch, state_.get()));
}

Peers::~Peers() { Peers::close(); }

NodeId Peers::self() const { return state_->self; }

bool Peers::stalled(NodeId node, Duration least_silence) const {
  std::lock_guard lock(state_->mutex);
  auto found = state_->watched.find(node);
  return found != state_->watched.end() && found->second.stalled &&
         Clock::now() - found->second.quiet_since >= least_silence;
}

void Peers::doubt(NodeId node) {
  std::lock_guard lock(state_->mutex);
  Peer& peer = state_->watched[node];
  peer.doubted = !peer.pinged;
}

void Peers::serve(std::string method, Handler handler) {
  state_->transport.serve(std::move(method), std::move(handler));
}

void Peers::call(NodeId to, std::string_view method, Bytes request, Duration timeout, std::stop_token cancel,
                 OnReply done) {
  if (to != state_->self) {
    state_->call_started(to);
    done = [state = state_.get(), to, sent = Clock::now(), cancel,
            done = std::move(done)](Reply reply) mutable {
      state->call_ended(to, Clock::now() - sent, reply || reply.error().fault() != Fault::kRetry,
                        cancel.stop_requested());
      done(std::move(reply));
    };
  }
  state_->transport.call(to, method, std::move(request), timeout, std::move(cancel), std::move(done));
}

void Peers::close() {
  state_->watcher = {};
  state_->transport.close();
}

}  // namespace corrow
