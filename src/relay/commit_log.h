#pragma once

#include <condition_variable>
#include <deque>

#include "relay/wire.h"

namespace corrow::relay {

// The latest commits, up to `most_bytes`, ready to be passed on. Safe to use from many threads.
class CommitLog {
 public:
  explicit CommitLog(size_t most_bytes) : most_bytes_(most_bytes) {}

  // The next commit will be the one after `revision`. Drops all, unless they end there.
  void go_on_from(Kv::Revision revision);
  void append(Bytes commit);

  // False if it has not got that far in time.
  bool reaches(Kv::Revision revision, Duration patience, const std::stop_token& stop);
  // Sets `commits`, `overlap` and `more`. False if it does not go back that far.
  bool read(Kv::Revision after, wire::Answer& answer);

 private:
  struct Commit {
    Bytes changes;
    uint32_t checksum;
    size_t bytes() const { return sizeof(Commit) + changes.size(); }
  };

  const size_t most_bytes_;
  std::mutex mutex_;
  std::condition_variable_any grown_;
  std::deque<Commit> commits_;
  size_t bytes_ = 0;
  Kv::Revision last_ = -1;
};

}  // namespace corrow::relay
