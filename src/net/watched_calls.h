#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

namespace corrow {

// Ends the calls whose token is no longer good. A call looks at its token with each batch, but one that waits
// for its client would keep its memory and its slot for ever. Safe to use from many threads.
class WatchedCalls {
 public:
  explicit WatchedCalls(std::function<bool(const std::string& token)> is_denied);

  // `cancel` may be called for as long as the result lives.
  [[nodiscard]] std::shared_ptr<void> watch(std::string token, std::function<void()> cancel);

 private:
  struct Call {
    std::string token;
    std::function<void()> cancel;
    bool denied = false;
  };

  void look();

  const std::function<bool(const std::string&)> is_denied_;
  std::mutex mutex_;
  std::list<Call> calls_;
  std::jthread thread_;
};

}  // namespace corrow
