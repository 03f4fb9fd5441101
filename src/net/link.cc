#include "net/link.h"

#include <asio/post.hpp>

namespace corrow {

void Link::lead_to(CallService& service) {
  own_service_ = service.session(executor_, std::bind_front(&Link::receive, this));
}

void Link::connect(const NodeAddress& to) {
  if (connection_ && (to.host != to_.host || to.peer_port != to_.peer_port))
    connection_->close("it has moved");
  to_ = to;
  if (connection_ || own_service_) return;
  connection_ = std::make_shared<Connection>(asio::ip::tcp::socket(executor_), tls_, closing_);
  connection_->dial(to.host, to.peer_port,
                    {std::bind_front(&Link::receive, this), std::bind_front(&Link::fail_all, this)});
}

void Link::start(const NodeAddress& to, Call call) {
  connect(to);
  const uint64_t id = call.request.head.call = next_call_++;
  Pending& pending =
      pending_.try_emplace(id, std::move(call.done), asio::steady_timer(executor_, call.deadline))
          .first->second;
  pending.deadline.async_wait([this, id](std::error_code cancelled) {
    if (!cancelled) give_up(id, "its time ran out");
  });
  pending.on_cancel.emplace(std::move(call.cancel), [this, id] {
    asio::post(executor_, [this, id] { give_up(id, "the call was cancelled"); });
  });
  if (!own_service_) return connection_->send(std::move(call.request));
  if (const auto start = std::move(call.request.start)) call.request.body.insert(0, *start);
  if (own_service_->admit(call.request, call.request.body.size()))
    own_service_->on_message(std::move(call.request));
}

void Link::receive(Message message) {
  auto pending = pending_.extract(message.head.call);
  if (!pending) return;
  if (message.head.kind == Message::Kind::kReply) return pending.mapped().done(std::move(message.body));
  pending.mapped().done(std::unexpected(Error(static_cast<Fault>(message.head.fault), message.body)));
}

void Link::give_up(uint64_t call, std::string_view reason) {
  auto pending = pending_.extract(call);
  if (!pending) return;
  if (own_service_) {
    own_service_->on_message({{.call = call, .kind = Message::Kind::kCancel}});
  } else {
    connection_->cancel(call);
  }
  pending.mapped().done(no_answer(reason));
}

void Link::fail_all(const std::string& reason) {
  connection_.reset();
  if (own_service_) own_service_->on_close(reason);
  for (auto& [call, pending] : std::exchange(pending_, {})) pending.done(no_answer(reason));
}

Reply Link::no_answer(std::string_view reason) const {
  return std::unexpected(Error(Fault::kRetry, std::format("node {} did not answer: {}", to_.id, reason)));
}

}  // namespace corrow
