#pragma once

#include <thread>

#include "base/directory.h"
#include "base/transport.h"
#include "catalog/node_keys.h"

namespace corrow {

struct KeyOptions {
  std::string serial;     // Of this node's certificate. If empty, the nodes have no keys.
  proto::KeyBook stored;  // What `keep` was last given, before this start.
  // Stores the book, and refuses the revoked keys. It is called every second, never twice at once, and may
  // throw.
  std::function<void(const proto::KeyBook&)> keep;
};

// Keeps this node's knowledge of keys in step with the catalog's. Close `transport` before destroying it.
class KeyKeeper {
 public:
  // Tells a restored catalog what this node knows, so make it before the node enrols. Throws kRetry.
  KeyKeeper(KeyOptions options, NodeId self, Catalog& catalog, Transport& transport,
            const Directory& directory);

  // Starts answering other nodes.
  void serve();
  // Returns once every node that answers has kept the latest book.
  void spread();

 private:
  void keep();

  const KeyOptions options_;
  Catalog& catalog_;
  Transport& transport_;
  const Directory& directory_;
  std::timed_mutex keeping_;
  std::jthread thread_;
};

}  // namespace corrow
