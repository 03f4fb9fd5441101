#pragma once

#include <list>

#include "relay/gate.h"
#include "relay/store.h"

namespace corrow::relay {

// Lets `width` requests into the store at once. Each takes along the commits that wait, unless one changes a
// key that another names. So they could have landed in any order, and may share a revision. Safe to use from
// many threads.
class CommitQueue {
 public:
  using Outcome = std::optional<Kv::Revision>;
  using Send = std::function<std::vector<Outcome>(std::span<const Store::Commit>)>;

  CommitQueue(size_t width, Send send) : turns_(width), send_(std::move(send)) {}

  // As Kv::commit(). It is not sent if `is_doomed` when its turn has come, which another thread may ask.
  Outcome commit(Store::Commit commit, const std::function<bool()>& is_doomed, const std::stop_token& stop);

 private:
  struct Waiting;

  std::vector<Waiting*> take_group(Waiting& first);
  void send(std::vector<Waiting*> group);

  Gate turns_;
  const Send send_;
  std::mutex mutex_;
  std::list<Waiting*> waiting_;
};

}  // namespace corrow::relay
