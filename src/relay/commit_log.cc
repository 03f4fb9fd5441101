#include "relay/commit_log.h"

#include "base/address.h"

namespace corrow::relay {

void CommitLog::go_on_from(Kv::Revision revision) {
  std::lock_guard lock(mutex_);
  if (std::exchange(last_, revision) == revision) return;
  commits_.clear();
  bytes_ = 0;
  grown_.notify_all();
}

void CommitLog::append(Bytes commit) {
  const uint32_t sum = checksum(commit);
  {
    std::lock_guard lock(mutex_);
    bytes_ += commits_.emplace_back(std::move(commit), sum).bytes();
    ++last_;
    for (; bytes_ > most_bytes_; commits_.pop_front()) bytes_ -= commits_.front().bytes();
  }
  grown_.notify_all();
}

bool CommitLog::reaches(Kv::Revision revision, Duration patience, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  return grown_.wait_for(lock, stop, patience, [&] { return last_ >= revision; });
}

bool CommitLog::read(Kv::Revision after, wire::Answer& answer) {
  std::lock_guard lock(mutex_);
  if (after > last_) return true;
  if (last_ - after > std::ssize(commits_)) return false;
  auto next = commits_.end() - (last_ - after);
  if (next != commits_.begin()) answer.set_overlap(std::prev(next)->checksum);
  for (size_t bytes = 0; next != commits_.end() && bytes < kAnswerBytes; bytes += next++->bytes())
    answer.add_commits(next->changes);
  answer.set_more(next != commits_.end());
  return true;
}

}  // namespace corrow::relay
