#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "base/types.h"
#include "net/client_socket.h"

namespace corrow {

// Bounds the clients' messages that gRPC holds. gRPC tells no message's size before it is whole, and at its
// own limit ends any calls and refuses connections. So this watches how much each connection has received
// while a call waits for a message, and turns away large ones that don't fit. Safe to use from many threads.
class Arrivals {
 public:
  // Ends a call. `for_good` says that its message would not fit even alone.
  using Refuse = std::function<void(bool for_good)>;

 private:
  struct Read {
    Refuse refuse;
    std::optional<int64_t> start;  // Its connection's `undelivered` at the first look.
    bool refused = false;
  };
  struct Connection {
    std::list<Read> reads;  // The oldest first.
    int64_t delivered = 0;
    int64_t undelivered = 0;  // At the last look, and but for a constant.
    std::shared_ptr<const ClientSocket> socket;
    Clock::time_point last_read;
  };

 public:
  // `borrowed` says how much of the `bytes` is in use elsewhere.
  Arrivals(size_t bytes, uint16_t port, std::function<size_t()> borrowed);

  // One message, from when its call asks for it until gRPC's copy is freed.
  class Message {
   public:
    // `refuse` may be called until the message is whole.
    Message(Arrivals& arrivals, const std::string& peer, Refuse refuse);
    Message(const Message&) = delete;
    Message& operator=(const Message&) = delete;
    ~Message();

    void is_whole(size_t bytes);

   private:
    void end_read();

    Arrivals& arrivals_;
    std::map<std::string, Connection>::iterator connection_;
    std::list<Read>::iterator read_;
    std::optional<size_t> bytes_;
  };

 private:
  void watch(const std::stop_token& stop);
  void find_sockets(std::unique_lock<std::mutex>& lock);
  void make_room();

  const int64_t total_;
  const uint16_t port_;
  const std::function<size_t()> borrowed_;
  std::mutex mutex_;
  std::condition_variable_any begun_;
  std::map<std::string, Connection> connections_;  // By peer.
  int64_t whole_ = 0;
  std::jthread thread_;
};

}  // namespace corrow
