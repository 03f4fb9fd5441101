#pragma once

#include <list>

#include "catalog/kv.h"
#include "etcd/client.h"

namespace corrow::etcd {

// Reads the catalog's revision without its leader. No node sees a commit until its witnesses have applied it,
// so any members that leave out fewer than that many include one. See docs/catalog.md.
//
// It speaks to just the processes that ran when it was made, since one that starts again may have gone back.
// Use it from one thread at a time.
class Roll {
 public:
  // Throws kRetry unless all members answer, vote, and list the same members.
  explicit Roll(Client& client);
  ~Roll();

  // At least each revision that was made after this, and that witnesses had applied before the call. nullopt
  // if too few answer, or a member has joined; it is then of no more use.
  std::optional<Kv::Revision> call();
  // That any member has given.
  Kv::Revision highest() const;
  // Blames the members that have long been silent. False if any can't answer again, or has left.
  bool review();

 private:
  struct Entry;
  struct Step;

  void* step(Entry& entry, std::function<void()> next = {});
  void listen(Entry& entry);
  void ask(Entry& entry);
  bool advance(Clock::time_point deadline);
  std::vector<Kv::Revision> collect(size_t enough);
  void close();

  Client& client_;
  grpc::CompletionQueue queue_;
  std::set<Bytes> members_;
  bool have_shrunk_ = false;
  std::list<Entry> entries_;  // Those that answered last time come first.
  Duration usual_time_{};
  size_t steps_ = 0;  // In the queue.
};

}  // namespace corrow::etcd
