#pragma once

#include "cluster/objects.h"
#include "cluster/peers.h"

namespace corrow::cluster {

struct UploadFailure {
  NodeId node;
  std::string reason;
};

// Sends each node its fragment, or all of them the only one, in parts of bounded size. Returns nullopt once
// all have synced. Gives up as soon as one fails, stays stalled for `patience`, or takes ten times that
// over one part.
std::optional<UploadFailure> upload(Peers& peers, ObjectId object, std::span<const NodeId> nodes,
                                    std::span<const std::string_view> fragments, Duration patience);

}  // namespace corrow::cluster
