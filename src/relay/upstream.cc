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
  const auto turn = lane().commits.enter(kLongestHold, stop);
  if (!turn) fail(Fault::kRetry, "the catalog is busy with other changes");
  if (is_doomed()) return std::nullopt;
  const std::optional<Kv::Revision> revision = store_.commit(guards, changes);
  // The turn lasts until then, so that commits can't outrun the watch.
  if (revision) log_.reaches(*revision, kLongestHold, stop);
  return revision;
}

void Upstream::watch(Kv::Revision after, const std::stop_token& stop, const Apply& apply) {
  log_.go_on_from(after);
  store_.watch(after, stop, [&](Kv::Revision revision, std::vector<Kv::Change> changes) {
    log_.append(encode(changes));
    apply(revision, std::move(changes));
  });
}

}  // namespace corrow::relay
