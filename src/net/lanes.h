#pragma once

#include <arrow/record_batch.h>

#include <cmath>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>

namespace corrow {

// Further streams that carry one upload's batches, since a connection is decrypted by one thread. Each holds
// one batch for the upload to take. Safe to use from many threads.
class Lanes {
 public:
  using Rows = std::shared_ptr<arrow::RecordBatch>;
  using Gone = std::function<bool()>;  // Whether the client of the call that waits has hung up.

  explicit Lanes(size_t count) : lanes_(count) {}

  // Passes on what `next` returns until that is null. Throws kRetry if the upload ends first, and kInput if
  // the lane does not exist or was used before.
  void carry(size_t index, const std::function<Rows()>& next, const Gone& gone);
  // Waits for the lane's next batch. Throws kRetry if it has ended or takes over `most_seconds`, and kInput
  // if it has not begun.
  Rows take(size_t index, const Gone& gone, double most_seconds = INFINITY);
  // The upload takes no more.
  void close();

 private:
  struct Lane {
    bool begun = false;
    bool ended = false;
    Rows waiting;
  };

  Lane& lane_at(size_t index);
  void wait(std::unique_lock<std::mutex>& lock, const Gone& gone, const std::function<bool()>& ready);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Lane> lanes_;
  bool closed_ = false;
};

// The lanes of a node's uploads. Safe to use from many threads.
class OpenLanes {
 public:
  // An upload's own lanes, which close with it.
  class Claim {
   public:
    Claim(OpenLanes& all, std::string user, size_t count);
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim();

    const std::string& key() const { return name_.second; }
    Lanes& lanes() const { return *lanes_; }

   private:
    OpenLanes& all_;
    const std::pair<std::string, std::string> name_;
    const std::shared_ptr<Lanes> lanes_;
  };

  // Throws kRetry unless an upload of that user has the key.
  std::shared_ptr<Lanes> find(const std::string& user, const std::string& key);

 private:
  std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, std::shared_ptr<Lanes>> by_user_and_key_;
};

}  // namespace corrow
