#pragma once

#include <list>
#include <shared_mutex>

#include "base/threads.h"
#include "base/transport.h"
#include "net/connection.h"

namespace corrow {

// A node's handlers, and the threads that run them. Safe to use from many threads.
class CallService {
 public:
  explicit CallService(NodeId self) : self_(self) {}

  void serve(std::string method, Handler handler);

  // Takes one caller's requests and cancellations, and gives `answer` a message for each request that is
  // still wanted. All of that happens on the thread of `executor`, which has work until each handler ends.
  Connection::Owner session(asio::any_io_executor executor, std::function<void(Message)> answer);

 private:
  static constexpr unsigned kMostHandlers = 1024;

  Message run(Message request, const std::stop_token& abandoned);

  const NodeId self_;
  std::shared_mutex mutex_;
  std::list<Handler> handlers_;
  std::map<std::string, const Handler*, std::less<>> routes_;
  ThreadPool threads_{kMostHandlers};
};

}  // namespace corrow
