#include "relay/upstream.h"

#include "catalog/urgent.h"

namespace corrow::relay {

Upstream::Lane& Upstream::lane() { return Urgent::applies() ? urgent_ : bulk_; }

Kv::Revision Upstream::revision(const std::stop_token& stop) { return lane().read.from(store_, stop); }

Kv::Revision Upstream::recent_revision(Duration age, const std::stop_token& stop) {
  const std::optional<Kv::Revision> known = lane().read.within(age);
  return known ? *known : revision(stop);
}

std::optional<Kv::Revision> Upstream::commit(const std::vector<Kv::Guard>& guards,
                                             const std::vector<Kv::Change>& changes,
                                             const std::stop_token& stop,
                                             const std::function<bool()>& is_doomed) {
  return lane().commits.commit({guards, changes}, is_doomed, stop);
}

std::vector<CommitQueue::Outcome> Upstream::send(std::span<const Store::Commit> commits) {
  std::vector outcomes = store_.commit_each(commits);
  // The turn lasts until then, so that commits can't outrun the watch.
  if (const auto revision = std::ranges::max(outcomes)) log_.reaches(*revision, kLongestHold, {});
  return outcomes;
}

void Upstream::watch(Kv::Revision after, const std::stop_token& stop, const Apply& apply) {
  log_.go_on_from(after);
  store_.watch(after, stop, [&](Kv::Revision revision, std::vector<Kv::Change> changes) {
    log_.append(encode(changes));
    apply(revision, std::move(changes));
  });
}

}  // namespace corrow::relay
