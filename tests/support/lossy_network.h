#pragma once

#include <atomic>
#include <optional>
#include <random>
#include <ranges>
#include <set>
#include <utility>

#include "base/threads.h"
#include "base/transport.h"

namespace corrow {

// Joins the nodes of one process. It delays and loses calls and replies, as its seed decides.
// It must outlive its transports.
class LossyNetwork {
 public:
  explicit LossyNetwork(uint64_t seed = 0) : random_(seed) {}

  // Calls to `node` go to the newest transport made for it.
  std::unique_ptr<Transport> attach(NodeId node) { return std::make_unique<Endpoint>(*this, node); }

  // Each message between two nodes is lost with this probability, and waits up to `delay`.
  void set_faults(double loss, Duration delay) {
    std::lock_guard lock(mutex_);
    loss_ = loss;
    delay_ = delay;
  }
  // Each message between this node and another takes so much longer.
  void slow_link(NodeId node, Duration delay) {
    std::lock_guard lock(mutex_);
    link_delays_[node] = delay;
  }
  // No call waits longer, so that a lost message costs a test little time.
  void cap_timeouts(Duration longest) { longest_timeout_ = longest; }
  // While a node is isolated, all messages between it and others vanish, as if it were paused.
  void isolate(NodeId node, bool isolated) {
    std::lock_guard lock(mutex_);
    isolated ? void(isolated_.insert(node)) : void(isolated_.erase(node));
  }

  // The node's transport fails all calls from now on, in both directions, without waiting for its handlers.
  void unplug(NodeId node) {
    std::unique_lock lock(mutex_);
    std::shared_ptr<Host> host = hosts_.at(node);
    lock.unlock();
    host->closed.request_stop();
  }

 private:
  struct Host {
    std::map<std::string, Handler, std::less<>> handlers;
    std::stop_source closed;
    int busy = 0;  // Handlers and calls under way.
  };
  struct Call;
  using Deadlines = std::multimap<Clock::time_point, std::shared_ptr<Call>>;
  using OnStop = std::optional<std::stop_callback<std::function<void()>>>;
  // No thread waits for it, since changes of thread are much of what a simulation costs.
  struct Call {
    std::shared_ptr<Host> caller;
    OnReply done;
    std::stop_source ended;
    std::atomic<bool> settled = false;
    std::mutex starting;
    Deadlines::iterator deadline;
    OnStop on_end, on_cancel, on_close;
  };

  class Endpoint : public Transport {
   public:
    Endpoint(LossyNetwork& network, NodeId self) : network_(network), self_(self) {
      std::lock_guard lock(network_.mutex_);
      network_.hosts_[self] = host_;
    }
    ~Endpoint() override { Endpoint::close(); }

    void serve(std::string method, Handler handler) override {
      std::lock_guard lock(network_.mutex_);
      host_->handlers[std::move(method)] = std::move(handler);
    }

    void call(NodeId to, std::string_view method, Bytes request, Duration timeout, std::stop_token cancel,
              OnReply done) override {
      if (!network_.enter(*host_)) return done(refusal("this node is closing"));
      const auto call = std::make_shared<Call>(host_, std::move(done));
      network_.begin(call, std::min(timeout, network_.longest_timeout_.load()), cancel);
      network_.threads_.post([&network = network_, from = self_, to, call, method = std::string(method),
                              request = std::move(request)]() mutable {
        network.exchange(from, to, method, std::move(request), *call);
      });
    }

    void close() override {
      host_->closed.request_stop();
      std::unique_lock lock(network_.mutex_);
      network_.left_.wait(lock, [this] { return host_->busy == 0; });
    }

   private:
    LossyNetwork& network_;
    NodeId self_;
    std::shared_ptr<Host> host_ = std::make_shared<Host>();
  };

  static Reply refusal(const char* why) { return std::unexpected(Error(Fault::kRetry, why)); }

  // The call then ends at its reply, its timeout, `cancel` or its caller's close, whichever is first.
  void begin(const std::shared_ptr<Call>& call, Duration timeout, const std::stop_token& cancel) {
    std::lock_guard starting(call->starting);
    call->on_end.emplace(call->ended.get_token(), [this, call] {
      if (!call->settled.exchange(true))
        threads_.post([this, call] { finish(*call, refusal("the call timed out or was cancelled")); });
    });
    const auto end = [&ended = call->ended] { ended.request_stop(); };
    call->on_cancel.emplace(cancel, end);
    call->on_close.emplace(call->caller->closed.get_token(), end);
    std::lock_guard lock(deadlines_mutex_);
    call->deadline = deadlines_.emplace(Clock::now() + timeout, call);
    if (call->deadline->first < alarm_) {
      alarm_ = call->deadline->first;
      alarm_moved_.notify_one();
    }
  }

  void finish(Call& call, Reply reply) {
    call.ended.request_stop();
    {
      std::lock_guard started(call.starting);
      for (OnStop* each : {&call.on_cancel, &call.on_close, &call.on_end}) each->reset();
      std::lock_guard lock(deadlines_mutex_);
      deadlines_.erase(call.deadline);
    }
    std::exchange(call.done, nullptr)(std::move(reply));
    leave(*std::exchange(call.caller, nullptr));
  }

  void end_late_calls(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::unique_lock lock(deadlines_mutex_);
      const Clock::time_point alarm = alarm_;
      if (alarm_moved_.wait_until(lock, stop, alarm, [&] { return alarm_ < alarm; })) continue;
      const auto next = deadlines_.upper_bound(Clock::now());
      const std::vector late(std::from_range,
                             std::ranges::subrange(deadlines_.begin(), next) | std::views::values);
      alarm_ = next == deadlines_.end() ? Clock::now() + 1h : next->first;
      lock.unlock();
      for (const auto& call : late) call->ended.request_stop();
    }
  }

  void exchange(NodeId from, NodeId to, const std::string& method, Bytes request, Call& call) {
    if (!carry(from, to)) return;
    Reply reply = handle(to, method, std::move(request), call);
    if (carry(to, from) && !call.settled.exchange(true)) finish(call, std::move(reply));
  }

  Reply handle(NodeId at, const std::string& method, Bytes request, Call& call) {
    std::unique_lock lock(mutex_);
    std::shared_ptr<Host> host = hosts_[at];
    if (!host || !host->handlers.contains(method)) return refusal("the node does not serve");
    const Handler& handler = host->handlers[method];
    lock.unlock();
    if (!enter(*host)) return refusal("the node is down");
    Reply reply;
    try {
      std::stop_callback on_close(host->closed.get_token(), [&] { call.ended.request_stop(); });
      reply = handler(std::move(request), call.ended.get_token());
    } catch (...) {
      Error error = current_error();
      reply = std::unexpected(Error(error.fault(), error.what()));
    }
    // A node that died meanwhile says nothing, whatever its handler went on to do.
    if (host->closed.stop_requested()) reply = refusal("the node is down");
    leave(*host);
    return reply;
  }

  // False if the message is lost.
  bool carry(NodeId from, NodeId to) {
    if (from == to) return true;
    std::unique_lock lock(mutex_);
    std::uniform_real_distribution unit;
    if (isolated_.contains(from) || isolated_.contains(to) || unit(random_) < loss_) return false;
    const auto delay = delay_ * std::pow(unit(random_), 4) + link_delays_[from] + link_delays_[to];
    lock.unlock();
    std::this_thread::sleep_for(delay);
    return true;
  }

  bool enter(Host& host) {
    std::lock_guard lock(mutex_);
    if (host.closed.stop_requested()) return false;
    ++host.busy;
    return true;
  }
  void leave(Host& host) {
    std::lock_guard lock(mutex_);
    if (--host.busy == 0) left_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable left_;
  std::map<NodeId, std::shared_ptr<Host>> hosts_;
  std::set<NodeId> isolated_;
  std::map<NodeId, Duration> link_delays_;
  std::mt19937_64 random_;
  double loss_ = 0;
  Duration delay_{};
  std::atomic<Duration> longest_timeout_ = Duration::max();
  std::mutex deadlines_mutex_;
  std::condition_variable_any alarm_moved_;
  Deadlines deadlines_;
  Clock::time_point alarm_ = Clock::now();
  ThreadPool threads_{4096};
  std::jthread timer_{std::bind_front(&LossyNetwork::end_late_calls, this)};
};

}  // namespace corrow
