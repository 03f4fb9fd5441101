#include "etcd/etcd_kv.h"

#include "base/error.h"
#include "base/threads.h"
#include "etcd/seal.h"

namespace corrow::etcd {
namespace {

// etcd walks all remaining keys for each page, so pages are long. But it holds a page several times
// over, and all voters may list at once.
constexpr int64_t kFirstPageKeys = 8192;
constexpr int64_t kMostPageKeys = 16384;
constexpr int64_t kPageBytes = 32 << 20;
constexpr Duration kRollReviewPeriod = 250ms;
constexpr Duration kPauseAfterFailedRoll = 750ms;

api::RequestOp::Put& add_put(api::TxnRequest& request, const std::string& key, const Bytes& value) {
  auto& put = *request.add_success()->mutable_put();
  put.set_key(key);
  put.set_value(sealed(key, value));
  return put;
}

void add_guard(api::TxnRequest& request, const Kv::Guard& guard) {
  api::Compare& compare = *request.add_compare();
  compare.set_target(api::Compare::MOD);
  compare.set_key(guard.key);
  compare.set_mod_revision(guard.changed);
}

void describe(const relay::Store::Commit& commit, api::TxnRequest& request) {
  size_t bytes = 0;
  for (const Kv::Guard& guard : commit.guards) {
    add_guard(request, guard);
    bytes += guard.key.size();
  }
  for (const auto& [key, value] : commit.changes) {
    if (value) {
      add_put(request, key, *value);
    } else {
      request.add_success()->mutable_erase()->set_key(key);
    }
    bytes += key.size() + (value ? value->size() : 0);
  }
  check(std::max(commit.guards.size(), commit.changes.size()) <= Kv::kMaxOperations &&
            bytes <= Kv::kMaxCommitBytes,
        "a commit is within the catalog's limits");
}

bool same_keys(const api::RangeResponse& a, const api::RangeResponse& b) {
  const auto identity = [](const api::KeyValue& kv) {
    return std::pair(std::string_view(kv.key()), kv.mod_revision());
  };
  return std::ranges::equal(a.kvs(), b.kvs(), {}, identity, identity);
}

}  // namespace

Bytes EtcdKv::checked_value(const api::KeyValue& stored) {
  std::optional<Bytes> value = unsealed(stored.key(), stored.value());
  if (!value) fail(Fault::kRetry, "a member holds a damaged copy of the key {:?}", stored.key());
  return std::move(*value);
}

Kv::Revision EtcdKv::note(Link& member, const api::ResponseHeader& header) {
  client_.check_answer(member, header);
  Revision seen = latest_;
  while (seen < header.revision() && !latest_.compare_exchange_weak(seen, header.revision())) {
  }
  return header.revision();
}

api::TxnResponse EtcdKv::write(const api::TxnRequest& request) {
  api::TxnResponse response;
  client_.call(
      [&](Link& member, Context& context) {
        expect_ok(member.kv.Txn(&context, request, &response));
        note(member, response.header());
      },
      request.ByteSizeLong());
  return response;
}

Kv::Revision EtcdKv::read_revision(Link& member, Context&& context) {
  return note(member, client_.read_current(member, std::move(context)));
}

// Sound members, asked in turn, never give a lower revision than the one before. If the last's is too high,
// the watch never reaches it, and so moves on to other members.
Kv::Revision EtcdKv::ask_leader() {
  const Revision followed = followed_;
  Revision revision = 0;
  client_.call_witnesses(
      [&](Link& member, Context& context) { revision = read_revision(member, std::move(context)); },
      [&](Link& further, Context& context) {
        const Revision theirs = read_revision(further, std::move(context));
        return std::exchange(revision, theirs) <= theirs;
      });
  if (revision < followed) client_.outdate("the catalog's revision has gone back");
  latest_ = revision;
  return revision;
}

void EtcdKv::keep_roll(const std::stop_token& stop) {
  while (sleep_for(kRollReviewPeriod, stop)) {
    std::unique_lock lock(roll_mutex_);
    if (roll_ && roll_->review()) continue;
    lock.unlock();
    if (!client_.votes()) continue;
    try {
      auto roll = std::make_unique<Roll>(client_);
      const Revision before = ask_leader();
      if (roll->highest() > before) fail(Fault::kRetry, "a member is ahead of the catalog");
      lock.lock();
      roll_.swap(roll);
      before_roll_ = before;
      lock.unlock();
    } catch (const Error&) {
      sleep_for(kPauseAfterFailedRoll, stop);
    }
  }
  std::lock_guard lock(roll_mutex_);
  roll_.reset();
}

std::optional<Kv::Revision> EtcdKv::call_roll() {
  std::lock_guard lock(roll_mutex_);
  if (!roll_) return std::nullopt;
  client_.history();  // Throws once this node is outdated.
  const std::optional<Revision> highest = roll_->call();
  if (!highest) roll_.reset();
  return highest.transform([this](Revision revision) { return std::max(revision, before_roll_); });
}

void EtcdKv::set_followed(Revision revision) {
  std::lock_guard lock(mutex_);
  followed_ = revision;
  has_followed_.notify_all();
}

bool EtcdKv::comes_to_follow(Revision revision) {
  std::unique_lock lock(mutex_);
  return has_followed_.wait_for(lock, client_.patience(), [&] { return followed_ >= revision; });
}

// A damaged member may give too high a revision, so the watch must confirm it.
Kv::Revision EtcdKv::revision() {
  const Revision followed = followed_;
  const std::optional<Revision> called = call_roll();
  if (called && *called >= followed && comes_to_follow(*called)) {
    confirmed_at_ = Clock::now();
    return *called;
  }
  const Revision revision = ask_leader();
  if (called > revision) {
    std::lock_guard lock(roll_mutex_);
    roll_.reset();
  }
  return revision;
}

Kv::Listing EtcdKv::list() {
  Listing listing{.revision = ask_leader()};
  api::RangeRequest request;
  request.set_key(kAllKeys);
  request.set_range_end(kAllKeys);
  int64_t page_keys = kFirstPageKeys;
  request.set_revision(listing.revision);
  request.set_serializable(true);
  for (bool more = true; more;) {
    std::vector<Entry> page;
    api::RangeResponse response;
    client_.call_witnesses(
        [&](Link& member, Context& context) {
          request.set_keys_only(false);
          request.set_limit(page_keys);
          page_keys -= page_keys / 4;  // For the next try, in case this page is too large to arrive in time.
          expect_ok(member.kv.Range(&context, request, &response));
          note(member, response.header());
          page.clear();
          for (const auto& kv : response.kvs())
            page.push_back({kv.key(), checked_value(kv), kv.mod_revision()});
          more = response.more();
          page_keys =
              std::clamp<int64_t>(kPageBytes * page.size() / response.ByteSizeLong(), 1, kMostPageKeys);
        },
        [&](Link& further, Context& context) {
          api::RangeRequest same = request;
          same.set_keys_only(true);  // The values have their checksums.
          if (more) same.set_range_end(page.back().key + '\0');
          api::RangeResponse theirs;
          expect_ok(further.kv.Range(&context, same, &theirs));
          note(further, theirs.header());
          return !theirs.more() && same_keys(response, theirs);
        },
        kPageBytes);
    if (more) request.set_key(page.back().key + '\0');
    listing.entries.append_range(page | std::views::as_rvalue);
  }
  followed_ = listing.revision;
  return listing;
}

// etcd leaves nested transactions out when it checks whether a request fits the quota, so one is never nested
// needlessly.
std::vector<std::optional<Kv::Revision>> EtcdKv::commit_each(std::span<const Commit> commits) {
  const bool is_nested = commits.size() > 1;
  api::TxnRequest request;
  for (const Commit& commit : commits)
    describe(commit, is_nested ? *request.add_success()->mutable_txn() : request);
  const api::TxnResponse response = write(request);
  std::vector<std::optional<Revision>> outcomes(commits.size());
  check(!is_nested || std::cmp_equal(response.responses_size(), commits.size()), "etcd answers each commit");
  for (auto [index, outcome] : std::views::enumerate(outcomes)) {
    if ((is_nested ? response.responses(index).txn() : response).succeeded())
      outcome = response.header().revision();
  }
  return outcomes;
}

}  // namespace corrow::etcd
