#pragma once

#include "membership/peers.h"
#include "volumes/objects.h"
#include "volumes/stragglers.h"

namespace corrow::cluster {

// Enough to get round two, and one more that has a hiccup. As many again leave one only after seconds.
inline constexpr int kTriesThatLeaveLaggards = 3;

// Where an object goes.
struct Place {
  ObjectId object;
  std::vector<NodeId> nodes;  // By slot.
  // As when the volume was made. A later one closes it, and an earlier one has another disk.
  std::vector<uint64_t> incarnations;
  // That of the best node which another try could use instead of one of these, if any is fit.
  std::optional<Duration> spare_lag;
};

// How long a write waits for a node, from what a new start would cost and from how long this node's writes
// have taken lately.
struct WritePatience {
  // `tries` counts from 1. Patience grows with it, so that a write gets through when every node is slow.
  WritePatience(const Health& health, int tries, size_t fragment_bytes);

  Duration usual;     // For one part.
  Duration for_size;  // What a fragment of several parts may take beyond one of a single part.
  Duration silence;   // For a node that answers no ping.
  Duration part;      // For one part to be synced.
};

// The time that a sound node takes, from what each of one write's nodes has taken or is taking.
Duration usual_among(std::vector<Duration> took);

struct UploadFailure {
  NodeId node;
  std::string reason;
};

// Sends each node its fragment, or all of them the only one, in parts of bounded size, and notes their
// health. Returns nullopt once all have synced. Gives up as soon as one fails, or outlasts the patience of
// try number `tries`; a small write also once it would gain by using the spare. A part for which its node has
// no room is sent again, within the same patience.
std::optional<UploadFailure> upload(Peers& peers, Stragglers& stragglers, std::string_view method,
                                    const Place& place, std::span<const std::string_view> fragments,
                                    int tries);

}  // namespace corrow::cluster
