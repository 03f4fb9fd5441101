#include "relay/wire.h"

#include "base/error.h"

namespace corrow::relay {

Bytes encode(const std::vector<Kv::Change>& changes) {
  wire::Changes message;
  for (const auto& [key, value] : changes) {
    wire::Changes::Change& change = *message.add_each();
    change.set_key(key);
    if (value) change.set_value(*value);
  }
  return message.SerializeAsString();
}

std::vector<Kv::Change> decode(std::string_view encoded) {
  wire::Changes message;
  check(message.ParseFromString(encoded), "a commit's changes parse");
  std::vector<Kv::Change> changes;
  for (wire::Changes::Change& change : *message.mutable_each()) {
    changes.push_back({std::move(*change.mutable_key())});
    if (change.has_value()) changes.back().value = std::move(*change.mutable_value());
  }
  return changes;
}

}  // namespace corrow::relay
