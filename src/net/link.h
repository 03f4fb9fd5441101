#pragma once

#include "base/directory.h"
#include "net/call_service.h"

namespace corrow {

// One node's calls to another. It connects when there is a call and no connection. Use it only on its
// executor's thread, and keep it until that has run out of work.
class Link {
 public:
  struct Call {
    Message request;
    Clock::time_point deadline;
    std::stop_token cancel;
    OnReply done;
  };

  Link(asio::any_io_executor executor, asio::ssl::context& tls, std::stop_token closing)
      : executor_(std::move(executor)), tls_(tls), closing_(std::move(closing)) {}

  const asio::any_io_executor& executor() const { return executor_; }

  // Makes this the link of a node to itself, which needs no connection.
  void lead_to(CallService& service);
  void start(const NodeAddress& to, Call call);
  void fail_all(const std::string& reason);

 private:
  struct Pending {
    OnReply done;
    asio::steady_timer deadline;
    std::optional<std::stop_callback<std::function<void()>>> on_cancel;
  };

  void connect(const NodeAddress& to);
  void receive(Message message);
  void give_up(uint64_t call, std::string_view reason);
  Reply no_answer(std::string_view reason) const;

  const asio::any_io_executor executor_;
  asio::ssl::context& tls_;
  const std::stop_token closing_;
  NodeAddress to_;
  std::shared_ptr<Connection> connection_;
  std::optional<Connection::Owner> own_service_;
  std::unordered_map<uint64_t, Pending> pending_;
  uint64_t next_call_ = 0;
};

}  // namespace corrow
