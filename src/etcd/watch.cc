#include "base/error.h"
#include "base/threads.h"
#include "etcd/etcd_kv.h"

namespace corrow::etcd {
namespace {

constexpr Duration kGuardPeriod = 50ms;
constexpr Duration kShortestLag = 300ms;
constexpr Duration kLongestLag = 10s;
constexpr Duration kQuietProbePeriod = 2s;

}  // namespace

// A member that is paused or cut off looks just like a quiet catalog. So a second thread compares the stream
// with the revisions that other calls see, and ends it when it stays behind.
class EtcdKv::Watch {
 public:
  using Apply = std::function<void(Revision, std::vector<Change>)>;

  Watch(EtcdKv& kv, Revision after, const Apply& apply) : kv_(kv), apply_(apply), applied_(after) {}

  void run(const std::stop_token& stop) {
    do {
      Link& member = kv_.client_.best();
      try {
        kv_.client_.identify(member, lag_allowed_);
        follow(member, stop);
      } catch (const Error& error) {
        if (applying_ || error.fault() != Fault::kRetry) throw;
        kv_.client_.blame(member);
      }
    } while (sleep_for(10ms, stop));
  }

 private:
  // Returns when stopped, or when calls have moved to another member. Throws kRetry if this one failed.
  void follow(Link& member, const std::stop_token& stop) {
    Context context;
    std::stop_callback on_stop(stop, [&] { context.TryCancel(); });
    std::jthread guard([&](const std::stop_token& ended) {
      wait_for_reason_to_move(member, ended);
      context.TryCancel();
    });
    api::WatchRequest request;
    request.mutable_create()->set_key(kAllKeys);
    request.mutable_create()->set_range_end(kAllKeys);
    // One early: a watch that starts exactly at a compaction silently misses that revision's erasures.
    request.mutable_create()->set_start_revision(std::max<Revision>(applied_, 1));
    auto stream = member.watch.Watch(&context);
    stream->Write(request);
    for (api::WatchResponse response; stream->Read(&response);) deliver(member, response);
    if (!stop.stop_requested() && &kv_.client_.best() == &member) fail(Fault::kRetry, "the watch ended");
  }

  // A compaction takes the erasures of its own revision too, and a watch that is catching up is then sent the
  // rest of that revision as if it were all. Throws kMissing if that may have happened to `revision`.
  static void require_whole(Link& member, Revision revision) {
    api::RangeRequest request;
    request.set_key(kAllKeys);
    request.set_revision(revision - 1);
    request.set_serializable(true);
    Context context(1s);
    api::RangeResponse response;
    const grpc::Status status = member.kv.Range(&context, request, &response);
    if (is_compacted(status)) fail(Fault::kMissing, "the catalog's history has been compacted");
    expect_ok(status);
  }

  void deliver(Link& member, const api::WatchResponse& response) {
    kv_.note(response.header());
    if (response.compact_revision() != 0) fail(Fault::kMissing, "the catalog's history has been compacted");
    if (response.canceled()) fail(Fault::kRetry, "the member cancelled the watch");
    auto same_revision = [](const auto& a, const auto& b) {
      return a.kv().mod_revision() == b.kv().mod_revision();
    };
    const Revision first = std::max<Revision>(applied_, 1) + 1;  // Revision 1 is the empty store.
    if (!response.events().empty() && first < response.header().revision()) require_whole(member, first);
    for (const auto& events : response.events() | std::views::chunk_by(same_revision)) {
      const Revision revision = events.front().kv().mod_revision();
      if (revision <= applied_) continue;
      if (revision != std::max<Revision>(applied_, 1) + 1)
        fail(Fault::kMissing, "the catalog's history has a gap");
      std::vector<Change> changes;
      for (const auto& event : events) {
        changes.push_back(
            {event.kv().key(), event.erased() ? std::nullopt : std::optional(checked_value(event.kv()))});
      }
      applying_ = true;
      apply_(revision, std::move(changes));
      applied_ = revision;
      applying_ = false;
      lag_allowed_ = kShortestLag;
    }
  }

  void wait_for_reason_to_move(Link& member, const std::stop_token& ended) {
    Revision seen = applied_;
    auto kept_up_at = Clock::now();
    auto heard_at = Clock::now();
    while (sleep_for(kGuardPeriod, ended) && &kv_.client_.best() == &member) {
      const bool moved_on = std::exchange(seen, applied_.load()) != applied_ || applying_;
      if (moved_on) heard_at = Clock::now();
      if (moved_on || kv_.latest_ <= std::max<Revision>(seen, 1)) kept_up_at = Clock::now();
      if (Clock::now() - kept_up_at > lag_allowed_.load()) {
        lag_allowed_ =
            std::min(2 * lag_allowed_.load(), kLongestLag);  // A long backlog takes time to arrive.
        return;
      }
      if (Clock::now() - heard_at > kQuietProbePeriod) {
        if (!has_quorum(member)) return;
        heard_at = kept_up_at = Clock::now();
      }
    }
  }

  bool has_quorum(Link& member) {
    try {
      kv_.note(kv_.client_.read_current(member, Context(1s)));
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  EtcdKv& kv_;
  const Apply& apply_;
  std::atomic<Revision> applied_;
  std::atomic<bool> applying_ = false;
  std::atomic<Duration> lag_allowed_ = kShortestLag;
};

void EtcdKv::watch(Revision after, const std::stop_token& stop, const Watch::Apply& apply) {
  Watch(*this, after, apply).run(stop);
}

}  // namespace corrow::etcd
