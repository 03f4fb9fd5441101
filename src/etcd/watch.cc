#include <deque>

#include "base/address.h"
#include "base/error.h"
#include "base/threads.h"
#include "etcd/etcd_kv.h"

namespace corrow::etcd {
namespace {

constexpr Duration kGuardPeriod = 50ms;
constexpr Duration kShortestLag = 300ms;
constexpr Duration kLongestLag = 10s;
constexpr Duration kQuietProbePeriod = 3s;
constexpr size_t kDigestsKept = 4096;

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

// Passes on each revision once enough witnesses have given the same account of it. It follows as many more
// members as may fail, each on its own thread, so the slowest hold nothing up.
//
// A member that is paused or cut off looks just like a quiet catalog. So a guard compares the streams with
// each other, and with the revisions that other calls see, and ends those that stay behind.
class EtcdKv::Watch {
 public:
  using Apply = std::function<void(Revision, Changes)>;

  Watch(EtcdKv& kv, Revision after)
      : kv_(kv),
        client_(kv.client_),
        agreed_(std::max<Revision>(after, 1)),
        witnesses_(2 * client_.witnesses_needed() - 1) {}

  void run(const std::stop_token& stop, const Apply& apply) {
    std::vector<std::jthread> threads;
    const std::shared_ptr<void> stop_all(
        nullptr, [&](void*) { std::ranges::for_each(threads, &std::jthread::request_stop); });
    for (Witness& witness : witnesses_)
      threads.push_back(run_periodically("catalog", kGuardPeriod,
                                         std::bind_front(&Watch::listen, this, std::ref(witness))));
    threads.push_back(run_periodically("catalog", kGuardPeriod, std::bind_front(&Watch::guard, this)));
    threads.emplace_back(std::bind_front(&EtcdKv::keep_roll, &kv_));
    std::unique_lock lock(mutex_);
    while (has_news_.wait(lock, stop, [&] { return ready_ || failure_; }) && !stop.stop_requested()) {
      if (!ready_) throw Error(*failure_);
      const Revision revision = agreed_;
      Changes changes = std::exchange(*ready_, {});
      lock.unlock();
      apply(revision, std::move(changes));
      kv_.set_followed(revision);
      lock.lock();
      ready_.reset();
      judge();
    }
  }

 private:
  struct Witness {
    Link* member = nullptr;
    std::stop_source dismissal;
    Revision position = 0;           // Its last account that has been judged.
    std::optional<Changes> account;  // Of the revision after `agreed_`.
    bool denies_past = false;        // Its account of the revision that it began with differs.
    std::condition_variable_any is_judged;
    Clock::time_point kept_up_at;
  };

  void listen(Witness& witness, const std::stop_token& ended) {
    int tries = 0;
    do {
      std::unique_lock lock(mutex_);
      std::vector<Link*> free = client_.best_few(witnesses_.size());
      for (const Witness& other : witnesses_) std::erase(free, other.member);
      if (free.empty()) continue;
      Link& member = *(witness.member = free.front());
      const std::stop_source dismissal = witness.dismissal = {};
      const Revision after = witness.position = agreed_;
      const std::optional<uint32_t> overlap = digest_of(after);
      witness.kept_up_at = Clock::now();
      lock.unlock();
      const std::stop_callback on_end(ended, [&] { dismissal.request_stop(); });
      try {
        follow(witness, member, after, overlap, dismissal.get_token());
      } catch (const Error& error) {
        if (error.fault() == Fault::kRetry && !dismissal.stop_requested()) client_.blame(member);
        std::lock_guard failing(mutex_);
        if (error.fault() != Fault::kRetry && witness.position == agreed_) failure_ = error;
        has_news_.notify_one();
      }
      lock.lock();
      witness.member = nullptr;
      witness.account.reset();
      tries = witness.position > after ? 1 : tries + 1;
    } while (sleep_for(kGuardPeriod + client_.pause_after(tries), ended));
  }

  // Returns once it is dismissed.
  void follow(Witness& witness, Link& member, Revision after, std::optional<uint32_t> overlap,
              const std::stop_token& dismissed) {
    client_.identify(member, lag_allowed_);
    Stream stream(kv_, member, after);
    const std::stop_callback on_dismissal(dismissed, [&] { stream.cancel(); });
    stream.open();
    while (true) {
      Changes changes = stream.next();
      std::unique_lock lock(mutex_);
      witness.denies_past = overlap && stream.overlap() != *overlap;
      if (witness.position < agreed_) {
        if (digest(changes) != digest_of(++witness.position))
          fail(Fault::kRetry, "the member differs from the others, or is far behind");
        continue;
      }
      witness.account = std::move(changes);
      judge();
      if (!witness.is_judged.wait(lock, dismissed, [&] { return !witness.account; })) return;
    }
  }

  // Needs the lock.
  std::optional<uint32_t> digest_of(Revision revision) const {
    return agreed_ - revision < std::ssize(digests_) ? std::optional(digests_[agreed_ - revision])
                                                     : std::nullopt;
  }

  // Makes the next revision ready, if enough agree on it. Needs the lock.
  void judge() {
    const auto backers = [&](const Witness& one) {
      return witnesses_ |
             std::views::filter([&one](const Witness& each) { return each.account == one.account; });
    };
    const auto believed = std::ranges::find_if(witnesses_, [&](const Witness& each) {
      return each.account &&
             std::cmp_greater_equal(std::ranges::distance(backers(each)), client_.witnesses_needed());
    });
    if (ready_ || believed == witnesses_.end()) return;
    if (std::ranges::all_of(backers(*believed), &Witness::denies_past))
      client_.outdate("the members that this node followed had another history than the others");
    ready_ = believed->account;
    ++agreed_;
    digests_.push_front(digest(*ready_));
    digests_.resize(std::min(digests_.size(), kDigestsKept));
    for (Witness& witness : witnesses_) {
      if (!witness.account) continue;
      if (std::exchange(witness.account, std::nullopt) != ready_) dismiss(witness);
      witness.position = agreed_;
      witness.is_judged.notify_one();
    }
    has_news_.notify_one();
  }

  static void dismiss(const Witness& witness) {
    Client::pass_over(*witness.member);
    witness.dismissal.request_stop();
  }

  auto at_work() {
    return witnesses_ | std::views::filter([](const Witness& each) {
             return each.member != nullptr && !each.dismissal.stop_requested();
           });
  }

  // `seen` had been agreed at the last look. Needs the lock.
  void dismiss_laggards(Revision seen) {
    for (Witness& witness : at_work()) {
      if (witness.position >= seen) witness.kept_up_at = Clock::now();
      if (Clock::now() - witness.kept_up_at > lag_allowed_.load()) dismiss(witness);
    }
  }

  // Nothing tells who holds the watch up, so all begin afresh. Needs the lock.
  void reshuffle() {
    std::set<uint32_t> accounts;
    for (const Witness& witness : at_work()) {
      if (witness.account) accounts.insert(digest(*witness.account) + witness.account->size());
    }
    if (accounts.size() < 2) {
      // A long backlog takes time to arrive.
      lag_allowed_ = std::min(2 * lag_allowed_.load(), kLongestLag);
    } else if (!disputed_since_ || client_.gives_up_disputing(*disputed_since_)) {
      disputed_since_ = Clock::now();
    }
    client_.note_dispute({std::from_range, at_work() | std::views::transform(&Witness::member)});
    for (const Witness& witness : witnesses_) witness.dismissal.request_stop();
  }

  void guard(const std::stop_token& ended) {
    Revision seen = 0;
    auto kept_up_at = Clock::now();
    auto heard_at = Clock::now();
    for (size_t probes = 0; sleep_for(kGuardPeriod, ended);) {
      std::unique_lock lock(mutex_);
      dismiss_laggards(seen);
      if (std::exchange(seen, agreed_) != agreed_ || ready_) {
        heard_at = kept_up_at = Clock::now();
        disputed_since_.reset();
        lag_allowed_ = std::max(kShortestLag, client_.patience());
      }
      if (kv_.latest_ <= seen) kept_up_at = Clock::now();
      if (Clock::now() - kept_up_at > lag_allowed_.load()) {
        reshuffle();
        kept_up_at = Clock::now();
      }
      lock.unlock();
      if (Clock::now() - std::max(heard_at, kv_.confirmed_at_.load()) > kQuietProbePeriod) {
        // Each in turn, since one of them might lack commits and not know it.
        const std::vector<Link*> members = client_.best_few(witnesses_.size());
        probe(*members[probes++ % members.size()]);
        heard_at = Clock::now();
      }
    }
  }

  void probe(Link& member) {
    try {
      kv_.read_revision(member, Context(1s));
    } catch (const Error&) {
      client_.blame(member);
    }
  }

  EtcdKv& kv_;
  Client& client_;
  std::atomic<Duration> lag_allowed_ = kShortestLag;
  std::optional<Clock::time_point> disputed_since_;  // Without a revision since. Only the guard uses it.

  std::mutex mutex_;
  std::condition_variable_any has_news_;
  Revision agreed_;
  std::optional<Changes> ready_;  // Those of `agreed_`, until they have been applied.
  std::deque<uint32_t> digests_;  // Of `agreed_`, and back from there.
  std::optional<Error> failure_;
  std::vector<Witness> witnesses_;
};

void EtcdKv::watch(Revision after, const std::stop_token& stop, const Watch::Apply& apply) {
  set_followed(after);
  Watch(*this, after).run(stop, apply);
}

}  // namespace corrow::etcd
