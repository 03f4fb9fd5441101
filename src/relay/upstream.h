#pragma once

#include "relay/commit_log.h"
#include "relay/commit_queue.h"
#include "relay/shared_read.h"

namespace corrow::relay {

// A relay's use of the store, for its own node and for others. However many call, the store has only a few
// requests from it at a time, and urgent ones (catalog/urgent.h) never queue behind the rest.
class Upstream {
 public:
  using Apply = std::function<void(Kv::Revision, std::vector<Kv::Change>)>;

  // Requests in the store at once. The fewer there are, the more of the commits that wait go together.
  static constexpr size_t kMostBulk = 1;
  static constexpr size_t kMostUrgent = 32;

  Upstream(Store& store, size_t log_bytes) : store_(store), log_(log_bytes) {}

  // These are as in Kv.
  Kv::Revision revision(const std::stop_token& stop);
  // The store is spared a commit if `is_doomed` when its turn has come.
  std::optional<Kv::Revision> commit(const std::vector<Kv::Guard>& guards,
                                     const std::vector<Kv::Change>& changes, const std::stop_token& stop,
                                     const std::function<bool()>& is_doomed);
  void watch(Kv::Revision after, const std::stop_token& stop, const Apply& apply);

  // One that was current about `age` ago, or since.
  Kv::Revision recent_revision(Duration age, const std::stop_token& stop);
  // What watch() has reported.
  CommitLog& log() { return log_; }

 private:
  struct Lane {
    CommitQueue commits;
    SharedRead read;
  };
  Lane& lane();
  std::vector<CommitQueue::Outcome> send(std::span<const Store::Commit> commits);

  Store& store_;
  CommitLog log_;
  Lane bulk_{{kMostBulk, std::bind_front(&Upstream::send, this)}};
  Lane urgent_{{kMostUrgent, std::bind_front(&Upstream::send, this)}};
};

}  // namespace corrow::relay
