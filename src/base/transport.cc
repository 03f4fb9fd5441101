#include "base/transport.h"

namespace corrow {

std::future<Reply> Transport::start_call(NodeId to, std::string_view method, Bytes request,
                                         Duration timeout) {
  std::promise<Reply> promise;
  auto future = promise.get_future();
  call(to, method, std::move(request), timeout, {},
       [promise = std::move(promise)](Reply reply) mutable { promise.set_value(std::move(reply)); });
  return future;
}

}  // namespace corrow
