#pragma once

#include "base/directory.h"
#include "base/transport.h"

namespace corrow {

// Calls every node, this one included, and returns the replies of those that answer in time.
inline std::map<NodeId, Bytes> broadcast(Transport& transport, const Directory& directory,
                                         std::string_view method, const Bytes& request) {
  const std::vector<NodeAddress> nodes = directory.all();
  std::map<NodeId, std::future<Reply>> calls;
  for (const NodeAddress& node : nodes) {
    calls[node.id] = transport.start_call(node.id, method, request, 1s + nodes.size() * 5ms);
  }
  std::map<NodeId, Bytes> replies;
  for (auto& [node, call] : calls) {
    if (Reply reply = call.get()) replies[node] = *std::move(reply);
  }
  return replies;
}

}  // namespace corrow
