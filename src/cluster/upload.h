#pragma once

#include "cluster/objects.h"
#include "cluster/peers.h"
#include "cluster/write_pace.h"

namespace corrow::cluster {

// Where an object goes.
struct Place {
  ObjectId object;
  std::vector<NodeId> nodes;  // By slot.
  // As when the volume was made. A later one seals it, and an earlier one has another disk.
  std::vector<uint64_t> incarnations;
};

struct UploadFailure {
  NodeId node;
  std::string reason;
  bool only_slow = false;
};

// Sends each node its fragment, or all of them the only one, in parts of bounded size. Returns nullopt once
// all have synced. Gives up as soon as one fails, or outlasts the patience that `pace` has with
// the write's try number `tries`; a small write also as soon as one turns out to lag. The nodes don't cache
// the parts that lie within the first `uncached` bytes.
std::optional<UploadFailure> upload(Peers& peers, const Place& place,
                                    std::span<const std::string_view> fragments, size_t uncached,
                                    WritePace& pace, int tries);

}  // namespace corrow::cluster
