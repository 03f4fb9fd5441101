#pragma once

#include <condition_variable>

#include "etcd/roll.h"
#include "relay/store.h"

namespace corrow::etcd {

class EtcdKv : public relay::Store {
 public:
  explicit EtcdKv(Client& client) : client_(client) {}

  Revision revision() override;
  Listing list() override;
  std::vector<std::optional<Revision>> commit_each(std::span<const Commit> commits) override;
  void watch(Revision after, const std::stop_token& stop,
             const std::function<void(Revision, std::vector<Change>)>& apply) override;

 private:
  class Stream;
  class Watch;

  // Throws kRetry if the member's copy is damaged.
  static Bytes checked_value(const api::KeyValue& stored);
  // Every answer passes through here. Returns its revision.
  Revision note(Link& member, const api::ResponseHeader& header);
  Revision read_revision(Link& member, Context&& context);
  Revision ask_leader();
  std::optional<Revision> call_roll();
  void keep_roll(const std::stop_token& stop);
  void set_followed(Revision revision);
  bool comes_to_follow(Revision revision);

  api::TxnResponse write(const api::TxnRequest& request);

  Client& client_;
  std::atomic<Revision> latest_ = 0;  // The highest that any member has shown, unless the witnesses deny it.
  std::atomic<Revision> followed_ = 0;             // The highest that a listing or a watch has passed on.
  std::atomic<Clock::time_point> confirmed_at_{};  // When a roll last showed the watch to be current.
  std::mutex mutex_;
  std::condition_variable has_followed_;

  std::mutex roll_mutex_;
  std::unique_ptr<Roll> roll_;  // Only on a voter's node, while it watches.
  Revision before_roll_ = 0;    // At least every revision that was made before it.
};

}  // namespace corrow::etcd
