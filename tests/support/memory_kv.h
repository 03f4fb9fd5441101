#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <random>

#include "base/error.h"
#include "catalog/kv.h"

namespace corrow {

// A linearizable store in memory, which any number of nodes may share.
class MemoryKv : public Kv {
 public:
  Revision revision() override {
    std::lock_guard lock(mutex_);
    return current();
  }

  Listing list() override {
    std::lock_guard lock(mutex_);
    Listing listing{.revision = current()};
    for (const auto& [key, entry] : entries_) listing.entries.push_back(entry);
    return listing;
  }

  std::optional<Revision> commit(const std::vector<Guard>& guards,
                                 const std::vector<Change>& changes) override {
    check(guards.size() <= kMaxOperations && changes.size() <= kMaxOperations, "a commit is within limits");
    std::lock_guard lock(mutex_);
    if (!std::ranges::all_of(guards, std::bind_front(&MemoryKv::holds, this))) return std::nullopt;
    return apply(changes);
  }

  void watch(Revision after, const std::stop_token& stop,
             const std::function<void(Revision, std::vector<Change>)>& deliver) override {
    while (!stop.stop_requested()) {
      std::unique_lock lock(mutex_);
      if (!changed_.wait(lock, stop, [&] { return current() > after; })) return;
      if (after < compacted_) fail(Fault::kMissing, "revision {} is compacted", after);
      std::vector<Change> changes = history_[after++];
      lock.unlock();
      deliver(after, std::move(changes));
    }
  }

  // Forgets history, so that a watch which is behind must list again.
  void compact() {
    std::lock_guard lock(mutex_);
    compacted_ = current();
  }

 private:
  Revision current() const { return static_cast<Revision>(history_.size()); }

  bool holds(const Guard& guard) const {
    const auto found = entries_.find(guard.key);
    return (found == entries_.end() ? 0 : found->second.changed) == guard.changed;
  }

  Revision apply(const std::vector<Change>& changes) {
    history_.push_back(changes);
    for (const Change& change : changes) {
      entries_.erase(change.key);
      if (change.value) entries_[change.key] = {change.key, *change.value, current()};
    }
    changed_.notify_all();
    return current();
  }

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<std::string, Entry> entries_;
  std::vector<std::vector<Change>> history_;
  Revision compacted_ = 0;
};

// One node's unreliable link to a shared store.
class KvLink : public Kv {
 public:
  explicit KvLink(Kv& store, uint64_t seed = 0) : store_(store), random_(seed) {}

  // While cut, calls fail and the watch falls behind.
  void cut(bool cut) { cut_ = cut; }
  // Calls fail for good, and not as retryable, so that a node whose machine has died stops at once.
  void sever() { severed_ = true; }
  // This share of commits time out: half of them before they land, and half after.
  void lose_commits(double share) { loss_ = share; }

  // Severs the link once this many more commits have landed, before the reply to the last.
  void sever_after(int commits) { commits_left_ = commits; }
  bool is_severed() const { return severed_; }

  // How many linearizable reads were asked for.
  size_t reads() const { return reads_; }

  Revision revision() override {
    ++reads_;
    return reach().revision();
  }
  Listing list() override { return reach().list(); }

  std::optional<Revision> commit(const std::vector<Guard>& guards,
                                 const std::vector<Change>& changes) override {
    const double draw = this->draw();
    if (draw < loss_ / 2) fail(Fault::kRetry, "the commit was lost");
    auto revision = reach().commit(guards, changes);
    if (revision && commits_left_ > 0 && commits_left_.fetch_sub(1) == 1) {
      sever();
      reach();
    }
    if (draw < loss_) fail(Fault::kRetry, "the commit's reply was lost");
    return revision;
  }

  void watch(Revision after, const std::stop_token& stop,
             const std::function<void(Revision, std::vector<Change>)>& deliver) override {
    reach().watch(after, stop, [&](Revision revision, std::vector<Change> changes) {
      reach();
      deliver(revision, std::move(changes));
    });
  }

 private:
  Kv& reach() {
    if (severed_) fail(Fault::kDenied, "the machine is dead");
    if (cut_) fail(Fault::kRetry, "the catalog is out of reach");
    return store_;
  }
  double draw() {
    std::lock_guard lock(mutex_);
    return std::uniform_real_distribution()(random_);
  }

  Kv& store_;
  std::atomic<bool> cut_ = false;
  std::atomic<bool> severed_ = false;
  std::atomic<int> commits_left_ = 0;
  std::atomic<double> loss_ = 0;
  std::atomic<size_t> reads_ = 0;
  std::mutex mutex_;
  std::mt19937_64 random_;
};

}  // namespace corrow
