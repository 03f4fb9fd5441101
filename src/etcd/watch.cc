#include <deque>
#include <list>

#include "base/address.h"
#include "base/error.h"
#include "base/threads.h"
#include "etcd/etcd_kv.h"

namespace corrow::etcd {
namespace {

constexpr Duration kGuardPeriod = 50ms;
constexpr Duration kShortestLag = 300ms;
constexpr Duration kLongestLag = 10s;
constexpr Duration kQuietProbePeriod = 2s;

using Changes = std::vector<Kv::Change>;

// Leaves out the erasures, which a compaction may have taken.
uint32_t digest(const Changes& changes) {
  uint32_t sum = 0;
  for (const auto& [key, value] : changes) {
    if (value) sum = checksum(*value, checksum(key, sum));
  }
  return sum;
}

}  // namespace

// One member's account of the revisions after `after`.
class EtcdKv::Stream {
 public:
  Stream(EtcdKv& kv, Link& member, Revision after)
      : kv_(kv), member_(member), after_(std::max<Revision>(after, 1)), last_(after_) {}

  Link& member() const { return member_; }
  // From any thread.
  void cancel() { context_.TryCancel(); }
  // The digest of revision `after`, once next() has returned.
  uint32_t overlap() const { return overlap_; }

  void open() {
    api::WatchRequest request;
    request.mutable_create()->set_key(kAllKeys);
    request.mutable_create()->set_range_end(kAllKeys);
    // One early: a watch that starts exactly at a compaction silently misses that revision's erasures.
    request.mutable_create()->set_start_revision(after_);
    stream_ = member_.watch.Watch(&context_);
    stream_->Write(request);
  }

  // Throws kRetry once the stream has ended, and kMissing if the revision is gone.
  Changes next() {
    for (api::WatchResponse response; ready_.empty(); take(response)) {
      if (!stream_->Read(&response)) fail(Fault::kRetry, "the watch ended");
    }
    Changes changes = std::move(ready_.front());
    ready_.pop_front();
    return changes;
  }

 private:
  // A compaction takes the erasures of its own revision too, and a watch that is catching up is then sent the
  // rest of that revision as if it were all. Throws kMissing if that may have happened to `revision`.
  void require_whole(Revision revision) {
    api::RangeRequest request;
    request.set_key(kAllKeys);
    request.set_revision(revision - 1);
    request.set_serializable(true);
    Context context(1s);
    api::RangeResponse response;
    const grpc::Status status = member_.kv.Range(&context, request, &response);
    if (is_compacted(status)) fail(Fault::kMissing, "the catalog's history has been compacted");
    expect_ok(status);
  }

  void take(const api::WatchResponse& response) {
    kv_.note(member_, response.header());
    if (response.compact_revision() != 0) fail(Fault::kMissing, "the catalog's history has been compacted");
    if (response.canceled()) fail(Fault::kRetry, "the member cancelled the watch");
    auto same_revision = [](const auto& a, const auto& b) {
      return a.kv().mod_revision() == b.kv().mod_revision();
    };
    if (!response.events().empty() && last_ + 1 < response.header().revision()) require_whole(last_ + 1);
    for (const auto& events : response.events() | std::views::chunk_by(same_revision)) {
      Changes changes;
      for (const auto& event : events) {
        changes.push_back(
            {event.kv().key(), event.erased() ? std::nullopt : std::optional(checked_value(event.kv()))});
      }
      const Revision revision = events.front().kv().mod_revision();
      if (revision == after_) overlap_ = digest(changes);
      if (revision <= last_) continue;
      if (revision != ++last_) fail(Fault::kMissing, "the catalog's history has a gap");
      ready_.push_back(std::move(changes));
    }
  }

  EtcdKv& kv_;
  Link& member_;
  const Revision after_;  // Revision 1 is the empty store.
  Revision last_;         // That has arrived.
  uint32_t overlap_ = 0;
  Context context_;
  std::unique_ptr<grpc::ClientReaderWriter<api::WatchRequest, api::WatchResponse>> stream_;
  std::deque<Changes> ready_;
};

// Passes on each revision once all witnesses have given the same account of it.
//
// A member that is paused or cut off looks just like a quiet catalog. So a second thread compares the streams
// with the revisions that other calls see, and ends them when they stay behind.
class EtcdKv::Watch {
 public:
  using Apply = std::function<void(Revision, Changes)>;

  Watch(EtcdKv& kv, Revision after, const Apply& apply)
      : kv_(kv), client_(kv.client_), apply_(apply), applied_(std::max<Revision>(after, 1)) {}

  void run(const std::stop_token& stop) {
    do {
      const std::vector<Link*> members = client_.witnesses();
      ++tries_;
      try {
        follow(members, stop);
        client_.note_dispute(members);
        if (!disputed_since_ || client_.gives_up_disputing(*disputed_since_)) disputed_since_ = Clock::now();
      } catch (const Error& error) {
        if (applying_ || error.fault() != Fault::kRetry) throw;
        if (!stop.stop_requested() && !moving_) client_.blame(*awaited_);
      }
    } while (sleep_for(10ms + client_.pause_after(tries_), stop));
  }

 private:
  // Returns if the members disagree. Throws kRetry when stopped or `moving_`, or if `awaited_` has failed.
  void follow(const std::vector<Link*>& members, const std::stop_token& stop) {
    moving_ = false;
    std::list<Stream> streams;
    for (Link* member : members) {
      awaited_ = member;
      client_.identify(*member, lag_allowed_);
      streams.emplace_back(kv_, *member, applied_);
    }
    const auto cancel = [&] { std::ranges::for_each(streams, &Stream::cancel); };
    std::stop_callback on_stop(stop, cancel);
    std::jthread guard([&](const std::stop_token& ended) {
      wait_for_reason_to_move(members, ended);
      cancel();
    });
    for (Stream& stream : streams) {
      awaited_ = &stream.member();
      stream.open();
    }
    for (bool first = true;; first = false) {
      std::optional<Changes> changes = next_agreed(streams);
      if (!changes) return;
      const auto denies_last = [&](const Stream& stream) { return last_ && stream.overlap() != *last_; };
      if (first && std::ranges::all_of(streams, denies_last))
        client_.outdate("the members that this node followed had another history than the others");
      last_ = digest(*changes);
      applying_ = true;
      apply_(applied_ + 1, *std::move(changes));
      kv_.followed_ = ++applied_;
      applying_ = false;
      tries_ = 0;
      disputed_since_.reset();
      lag_allowed_ = std::max(kShortestLag, client_.patience());
    }
  }

  std::optional<Changes> next_agreed(std::list<Stream>& streams) {
    awaited_ = &streams.front().member();
    Changes changes = streams.front().next();
    for (Stream& further : streams | std::views::drop(1)) {
      const auto start = Clock::now();
      awaited_ = &further.member();
      if (further.next() != changes) return std::nullopt;
      client_.note_delay(further.member(), Clock::now() - start);
    }
    return changes;
  }

  bool are_witnesses(const std::vector<Link*>& members) {
    try {
      return std::ranges::is_permutation(client_.witnesses(), members);
    } catch (const Error&) {
      return false;
    }
  }

  void wait_for_reason_to_move(const std::vector<Link*>& members, const std::stop_token& ended) {
    Revision seen = applied_;
    auto kept_up_at = Clock::now();
    auto heard_at = Clock::now();
    while (sleep_for(kGuardPeriod, ended)) {
      moving_ = !are_witnesses(members);
      if (moving_) return;
      const bool moved_on = std::exchange(seen, applied_.load()) != applied_ || applying_;
      if (moved_on) heard_at = Clock::now();
      if (moved_on || kv_.latest_ <= seen) kept_up_at = Clock::now();
      if (Clock::now() - kept_up_at > lag_allowed_.load()) {
        lag_allowed_ =
            std::min(2 * lag_allowed_.load(), kLongestLag);  // A long backlog takes time to arrive.
        return;
      }
      if (Clock::now() - heard_at > kQuietProbePeriod) {
        // Each in turn, since one of them might lack commits and not know it.
        Link& probed = *members[probes_++ % members.size()];
        moving_ = !has_quorum(probed);
        if (moving_) return client_.blame(probed);
        heard_at = kept_up_at = Clock::now();
      }
    }
  }

  bool has_quorum(Link& member) {
    try {
      kv_.read_revision(member, Context(1s));
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  EtcdKv& kv_;
  Client& client_;
  const Apply& apply_;
  std::atomic<Revision> applied_;
  std::optional<uint32_t> last_;  // The digest of `applied_`.
  std::atomic<Link*> awaited_ = nullptr;
  std::atomic<bool> applying_ = false;
  std::atomic<bool> moving_ = false;  // Calls have gone to other members.
  std::atomic<Duration> lag_allowed_ = kShortestLag;
  size_t probes_ = 0;
  int tries_ = 0;                                    // Since the last revision.
  std::optional<Clock::time_point> disputed_since_;  // Likewise.
};

void EtcdKv::watch(Revision after, const std::stop_token& stop, const Watch::Apply& apply) {
  Watch(*this, after, apply).run(stop);
}

}  // namespace corrow::etcd
