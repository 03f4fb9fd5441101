#include "base/transport.h"

#include <future>

namespace corrow {

Bytes Transport::call_and_wait(NodeId to, std::string_view method, Bytes request, Duration timeout) {
  std::promise<Reply> promise;
  auto future = promise.get_future();
  call(to, method, std::move(request), timeout, {},
       [promise = std::move(promise)](Reply reply) mutable { promise.set_value(std::move(reply)); });
  Reply reply = future.get();
  if (!reply) throw Error(reply.error());
  return *std::move(reply);
}

}  // namespace corrow
