#pragma once

#include <condition_variable>
#include <mutex>
#include <utility>
#include <vector>

#include "membership/peers.h"

namespace corrow::cluster {

// Calls that one thread makes and waits for together. Those still under way at the end are cancelled.
class Calls {
 public:
  struct Answer {
    size_t tag;
    Reply reply;
    Clock::time_point arrived;
  };

  explicit Calls(Transport& peers) : peers_(peers) {}
  ~Calls() { cancel_.request_stop(); }

  void start(size_t tag, NodeId to, std::string_view method, Bytes request, Duration timeout,
             const SharedBytes& before = nullptr) {
    peers_.call_after(before, to, method, std::move(request), timeout, cancel_.get_token(),
                      [tag, box = box_](Reply reply) {
                        std::lock_guard lock(box->mutex);
                        box->answers.push_back({tag, std::move(reply), Clock::now()});
                        box->filled.notify_one();
                      });
  }

  // The answers since the last time; none if `longest` passes first.
  std::vector<Answer> wait(Duration longest) {
    std::unique_lock lock(box_->mutex);
    box_->filled.wait_for(lock, longest, [this] { return !box_->answers.empty(); });
    return std::exchange(box_->answers, {});
  }

 private:
  struct Box {
    std::mutex mutex;
    std::condition_variable filled;
    std::vector<Answer> answers;
  };

  Transport& peers_;
  std::shared_ptr<Box> box_ = std::make_shared<Box>();
  std::stop_source cancel_;
};

}  // namespace corrow::cluster
