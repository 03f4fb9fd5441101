#include "net/call_service.h"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>

#include "base/no_room.h"

namespace corrow {
namespace {

Message failure(uint64_t call, const Error& error) {
  return {{.call = call, .kind = Message::Kind::kError, .fault = static_cast<uint8_t>(error.fault())},
          error.what()};
}

}  // namespace

void CallService::serve(std::string method, Handler handler) {
  std::lock_guard lock(mutex_);
  // A call may still be using the handler that this one replaces.
  routes_[std::move(method)] = &handlers_.emplace_back(std::move(handler));
}

std::shared_ptr<void> CallService::take_room(const std::string& method, size_t bytes) {
  std::lock_guard lock(room_mutex_);
  size_t& held = bytes_held_[method];
  if (held > 0 && held + bytes > bytes_for_method_) return nullptr;
  held += bytes;
  return {&held, [this, bytes](size_t* count) {
            std::lock_guard ended(room_mutex_);
            *count -= bytes;
          }};
}

Message CallService::run(Message request, const std::stop_token& abandoned) {
  try {
    if (!this_release().hears(request.head.level) && request.head.method.data() != kReleaseMethod)
      fail(Fault::kRetry, "node {} runs release {}, which can't work with the caller's", self_,
           this_release().name);
    std::shared_lock lock(mutex_);
    auto route = routes_.find(request.head.method.data());
    if (route == routes_.end() || request.head.to != self_) fail(Fault::kRetry, "the node is not ready");
    const Handler& handler = *route->second;
    lock.unlock();
    Bytes reply = handler(std::move(request.body), abandoned);
    check(reply.size() <= Message::kMostBytes, "a reply fits a message");
    return {{.call = request.head.call, .kind = Message::Kind::kReply}, std::move(reply)};
  } catch (...) {
    return failure(request.head.call, current_error());
  }
}

Connection::Owner CallService::session(asio::any_io_executor executor, std::function<void(Message)> answer) {
  struct Session {
    std::function<void(Message)> answer;
    std::unordered_map<uint64_t, std::stop_source> running;
  };
  auto session = std::make_shared<Session>(std::move(answer));
  auto admit = [this, session](Message& message, size_t bytes) {
    if (message.head.kind != Message::Kind::kRequest) return true;
    message.room = take_room(message.head.method.data(), bytes);
    if (!message.room) session->answer(failure(message.head.call, no_room()));
    return message.room != nullptr;
  };
  auto on_message = [this, session, executor = std::move(executor)](Message message) {
    const uint64_t call = message.head.call;
    if (message.head.kind != Message::Kind::kRequest) {
      if (auto cancelled = session->running.extract(call)) cancelled.mapped().request_stop();
      return;
    }
    threads_.post([this, session, work = asio::make_work_guard(executor), request = std::move(message),
                   abandoned = session->running[call].get_token()]() mutable {
      Message reply = run(std::move(request), abandoned);
      asio::post(work.get_executor(), [session = std::move(session), reply = std::move(reply)]() mutable {
        if (session->running.erase(reply.head.call)) session->answer(std::move(reply));
      });
    });
  };
  auto on_close = [session](const std::string&) {
    for (auto& [call, abandoned] : std::exchange(session->running, {})) abandoned.request_stop();
  };
  return {std::move(on_message), std::move(on_close), std::move(admit)};
}

}  // namespace corrow
