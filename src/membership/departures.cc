#include "membership/departures.h"

#include "membership/node_state.h"

namespace corrow::cluster {

Departures::Departures(Catalog& catalog)
    : subscription_(catalog.subscribe(std::string(kMemberPrefix), [this, &catalog](const std::string& key) {
        note(catalog.view(), key);
      })) {
  const CatalogView view = catalog.view();
  view.scan<Member>(kMemberPrefix, [&](const std::string& key, const auto&) { note(view, key); });
}

// Any change counts, since the node may have come and gone unseen.
void Departures::note(const CatalogView& view, const std::string& key) {
  const auto member = view.get<Member>(key);
  const std::lock_guard lock(mutex_);
  if (member && member->removed()) {
    removed_at_[key] = Clock::now();
  } else {
    removed_at_.erase(key);
  }
}

Clock::time_point Departures::member_until(NodeId node) const {
  const std::lock_guard lock(mutex_);
  const auto found = removed_at_.find(member_key(node));
  return found == removed_at_.end() ? Clock::now() : found->second;
}

}  // namespace corrow::cluster
