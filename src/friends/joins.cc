#include "friends/joins.h"

#include "friends/joined_columns.h"
#include "index/joined.h"
#include "snapshots/request.h"

namespace corrow::dataset {
namespace {

constexpr size_t kMostFriends = 32;
// In a name, it follows the snapshot's id. No tag has it.
constexpr char kJoinMark = '\n';

}  // namespace

std::shared_ptr<const Timeline> Joins::for_search(Json& request) {
  const std::string dataset = request.value("dataset", "main");
  const Snapshot base = snapshots_.resolve(dataset, request.value("snapshot", "latest"));
  if (const auto addition = an_addition_in(context_.catalog.view(), *base.table)) {
    fail(Fault::kInput,
         R"('{0}' is a friend, and has no events of its own: search '{1}' with friends=["{0}"])", dataset,
         addition->of_dataset());
  }
  const SpecEntry entry(request, "");
  for (size_t place = 0; entry["sweep"].json().is_array() && place < entry["sweep"].json().size(); ++place) {
    for (const char* key : {"friends", "position"})
      if (const SpecEntry own = entry["sweep"].item(place);
          own.json().is_object() && own.json().contains(key))
        own[key].refuse("all searches of one request share this. Give it in `search`.");
  }
  if (!entry["search"].json().is_object() ||
      (!entry["search"]["friends"].given() && !entry["search"]["position"].given()))
    return base.timeline;
  const Json given = entry["search"]["friends"].json();
  auto timeline = joined(dataset, base, request["search"]);
  if (has(request, "cursor") && given.is_array() && std::ranges::any_of(given, [](const Json& each) {
        return SnapshotName::parse(each, "").snapshot == "latest";
      }))
    fail(Fault::kInput, "cursor: name the friends' snapshots that came with it");
  return timeline;
}

std::shared_ptr<const Timeline> Joins::by_name(const std::string& dataset, const std::string& name) {
  const size_t mark = name.find(kJoinMark);
  const Snapshot base = snapshots_.resolve(dataset, name.substr(0, mark));
  if (mark == std::string::npos) return base.timeline;
  Json search = Json::parse(name.substr(mark + 1));
  return joined(dataset, base, search);
}

std::shared_ptr<const Timeline> Joins::joined(const std::string& dataset, const Snapshot& base,
                                              Json& search) {
  const SpecEntry entry(search, "");
  Position position(entry["position"]);
  std::vector<std::shared_ptr<const Friend>> friends;
  Json pinned = Json::array();
  for (const SpecEntry& each : entry["friends"].items(kMostFriends)) {
    const Friend& own = *friends.emplace_back(friend_named(SnapshotName::parse(each.json(), each.place())));
    if (!own.runs.empty() && own.of_dataset != dataset)
      each.refuse(
          std::format("'{}' is a friend of '{}', not of '{}'.", own.name.dataset, own.of_dataset, dataset));
    pinned.push_back(own.name.text());
  }
  if (friends.empty() && position.is_usual()) return base.timeline;
  search["friends"] = pinned;
  const std::string name = kJoinMark + Json{{"friends", pinned}, {"position", position.columns()}}.dump();
  const std::pair key{Named{base.timeline, name}, friends};
  std::unique_lock lock(mutex_);
  if (auto known = timelines_.find(key)) return *known;
  lock.unlock();
  auto timeline = join(context_, base, std::move(friends), std::move(position), name);
  lock.lock();
  timelines_.insert(key, timeline);
  return timeline;
}

std::shared_ptr<const Friend> Joins::friend_named(const SnapshotName& name) {
  const Snapshot snapshot = snapshots_.resolve(name.dataset, name.snapshot);
  const Named key{snapshot.timeline, SnapshotName{name.dataset, snapshot.id.text()}.text()};
  std::unique_lock lock(mutex_);
  if (auto known = friends_.find(key)) return *known;
  lock.unlock();
  if (!snapshot.timeline->runs.empty() && !an_addition_in(context_.catalog.view(), *snapshot.table))
    fail(Fault::kInput, "friends: '{}' holds events of its own. A friend is made by add_columns.",
         name.dataset);
  auto laid_out = std::make_shared<const Friend>(context_, name.dataset, snapshot);
  lock.lock();
  friends_.insert(key, laid_out);
  return laid_out;
}

}  // namespace corrow::dataset
