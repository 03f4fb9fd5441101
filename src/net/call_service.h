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
  // The requests of one method, from all callers together, take at most `bytes_for_method` unless there is
  // just one. Each counts from its first frame until its handler ends, abandoned or not. Others get
  // no_room().
  CallService(NodeId self, size_t bytes_for_method) : self_(self), bytes_for_method_(bytes_for_method) {}

  void serve(std::string method, Handler handler);

  // Takes one caller's requests and cancellations, and gives `answer` a message for each request that is
  // still wanted. All of that happens on the thread of `executor`, which has work until each handler ends.
  Connection::Owner session(asio::any_io_executor executor, std::function<void(Message)> answer);

 private:
  static constexpr unsigned kMostHandlers = 1024;

  std::shared_ptr<void> take_room(const std::string& method, size_t bytes);  // Null if there is none.
  Message run(Message request, const std::stop_token& abandoned);

  const NodeId self_;
  const size_t bytes_for_method_;
  std::mutex room_mutex_;
  std::map<std::string, size_t> bytes_held_;  // By method.
  std::shared_mutex mutex_;
  std::list<Handler> handlers_;
  std::map<std::string, const Handler*, std::less<>> routes_;
  ThreadPool threads_{kMostHandlers};
};

}  // namespace corrow
