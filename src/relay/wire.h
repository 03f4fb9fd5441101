#pragma once

#include "catalog/kv.h"
#include "relay.pb.h"

// What both ends of a call to a relay must know.
namespace corrow::relay {

constexpr std::string_view kMethod = "catalog.relay";
// An answer ends with the commit or the entry that takes it beyond this. One may wait for each node.
constexpr size_t kAnswerBytes = 256 << 10;
// How long a relay waits for news to give, or for a commit's turn.
constexpr Duration kLongestHold = 2s;

Bytes encode(const std::vector<Kv::Change>& changes);
std::vector<Kv::Change> decode(std::string_view encoded);

}  // namespace corrow::relay
