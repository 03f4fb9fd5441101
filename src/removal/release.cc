#include "removal/release.h"

#include <algorithm>
#include <ranges>

#include "volumes/volume.h"
#include "writing/notes.h"

namespace corrow::dataset {
namespace {

// A recoded one brings the volumes of its stripes into the commit.
constexpr size_t kVolumesAtOnce = 16;
// Each brings its volume. Few enough that a commit seldom collides with a writer's.
constexpr size_t kObjectsAtOnce = 64;

// Takes the version's records out, as far as `room` goes. True once all are gone.
bool release_version(Transaction& transaction, VersionId id, size_t& room) {
  const CatalogView& view = transaction.unguarded();
  const auto take = [&] { return std::exchange(room, room > 0 ? room - 1 : 0) > 0; };
  if (!take()) return false;
  // No compaction commits without this, and no conversion without its segment's record.
  if (transaction.get<pb::Untidy>(key::untidy(id))) transaction.erase(key::untidy(id));
  if (view.find(key::unread(id)) != nullptr) transaction.erase(key::unread(id));
  transaction.put(key::version(id), as_freed(*transaction.get<pb::Version>(key::version(id))));

  std::vector<std::pair<std::string, ObjectId>> segments;
  view.scan<pb::Segment>(key::segments(id), [&](const std::string& key, const auto& segment) {
    segments.emplace_back(key, object_of(from_record(*segment)));
  });
  // From the end, so that those which are left still tile their rows.
  for (const auto& [key, object] : segments | std::views::reverse) {
    if (!take()) return false;
    transaction.erase(key);
    release_object(transaction, object);
  }
  for (const ObjectId& note : some_run_notes(view, id)) {
    if (!take()) return false;
    drop_run_notes(transaction, id, {&note, 1});
  }
  bool is_all = true;
  view.scan<pb::RecordedPage>(key::recorded_pages(id), [&](const std::string& key, const auto&) {
    is_all = take();
    if (is_all) transaction.erase(key);
  });
  return is_all;
}

}  // namespace

cluster::NumberSet numbers_of(const pb::Removal::Packs& packs) {
  cluster::NumberSet numbers;
  *numbers.mutable_bounds() = packs.bounds();
  return numbers;
}

pb::Version as_freed(pb::Version version) {
  if (!version.freed()) version.set_freed_rows(version.rows());
  version.set_freed(true);
  version.clear_rows();
  version.clear_schema();
  version.clear_recorded();
  version.clear_paged_intervals();
  return version;
}

std::vector<pb::Freeing> pending_freeings(const CatalogView& view) {
  std::vector<pb::Freeing> pending;
  view.scan<pb::Freeing>(key::kFreeings,
                         [&](const std::string&, const auto& freeing) { pending.push_back(*freeing); });
  return pending;
}

bool is_being_freed(const CatalogView& view, ObjectId pack) {
  return std::ranges::any_of(pending_freeings(view), [&](const pb::Freeing& freeing) {
    const auto change = view.get<pb::Change>(key::change(freeing.dataset(), freeing.revision()));
    return std::ranges::any_of(change->removal().packs(), [&](const pb::Removal::Packs& packs) {
      return packs.volume() == pack.volume && contains(numbers_of(packs), pack.number);
    });
  });
}

void release(Context& context, const pb::Freeing& freeing, const Transact& transact) {
  const auto change = change_at(context.catalog.view(), freeing.dataset(), freeing.revision());
  const pb::Removal& removal = change->removal();
  for (const auto some : removal.packs() | std::views::chunk(kVolumesAtOnce)) {
    transact([&](Transaction& transaction) {
      for (const pb::Removal::Packs& packs : some)
        cluster::release_objects(transaction, packs.volume(), numbers_of(packs));
    });
  }
  for (int done = 0; done < removal.versions_size();) {
    int next = 0;
    transact([&](Transaction& transaction) {
      size_t room = kObjectsAtOnce;
      for (next = done; next < removal.versions_size(); ++next) {
        if (!release_version(transaction, {removal.versions(next).write(), removal.versions(next).run()},
                             room))
          break;
      }
    });
    done = next;
  }
  transact([&](Transaction& transaction) {
    transaction.erase(key::freeing(freeing.dataset(), freeing.revision()));
  });
}

}  // namespace corrow::dataset
