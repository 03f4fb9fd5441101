#pragma once

#include <latch>

#include "base/directory.h"
#include "base/transport.h"

namespace corrow {

// Calls every node, this one included, and returns the replies of those that answer in time.
inline std::map<NodeId, Bytes> broadcast(Transport& transport, const Directory& directory,
                                         std::string_view method, const Bytes& request) {
  struct Answers {
    explicit Answers(size_t nodes) : pending(nodes) {}
    std::latch pending;
    std::mutex mutex;
    std::map<NodeId, Bytes> replies;
  };
  const std::vector<NodeAddress> nodes = directory.all();
  auto answers = std::make_shared<Answers>(nodes.size());
  for (const NodeAddress& node : nodes) {
    transport.call(node.id, method, request, 1s + nodes.size() * 5ms, {},
                   [answers, id = node.id](Reply reply) {
                     std::lock_guard lock(answers->mutex);
                     if (reply) answers->replies[id] = *std::move(reply);
                     answers->pending.count_down();
                   });
  }
  answers->pending.wait();
  std::lock_guard lock(answers->mutex);
  return std::move(answers->replies);
}

}  // namespace corrow
