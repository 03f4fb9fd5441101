#include "membership/upgrade.h"

#include <algorithm>
#include <cstring>

#include "base/text.h"
#include "catalog/restore.h"
#include "membership/node_state.h"

namespace corrow {
namespace {

using cluster::Levels;
using cluster::Member;

const std::string kKey(Kv::kLevelKey);

// In order, and without those that were removed.
std::vector<NodeId> members_that(const CatalogView& view, const std::function<bool(const Member&)>& fit) {
  std::vector<NodeId> nodes;
  view.scan<Member>(cluster::kMemberPrefix, [&](std::string_view key, const auto& member) {
    if (!member->removed() && fit(*member))
      nodes.push_back(leading_number<NodeId>(key.substr(cluster::kMemberPrefix.size())));
  });
  std::ranges::sort(nodes);
  return nodes;
}

// The members that last ran a release below `level`.
std::vector<NodeId> behind(const CatalogView& view, uint32_t level) {
  return members_that(view, [&](const Member& member) { return member.level() < level; });
}

// `level` is one of this release's two. `name` is of a release that has the higher.
void bring_into_force(Transaction& transaction, Levels& levels, Level level,
                      std::string_view name = this_release().name) {
  const Release& own = this_release();
  // Depends on every member, so that none goes back meanwhile.
  transaction.unguarded().scan<Member>(cluster::kMemberPrefix, [&](const std::string& key, const auto&) {
    Member member = *transaction.get<Member>(key);
    if (member.level() >= own.level) return;
    member.clear_incarnation();  // If its process still runs, or only hung, it stops.
    transaction.put(key, std::move(member));
  });
  levels.set_in_force(level);
  levels.set_highest(std::max<uint32_t>(levels.highest(), level));
  levels.set_release(level == own.level ? name : own.oldest_name);
  transaction.put(kKey, levels);
}

// Whether nodes of an earlier release serve the cluster. A backup's heartbeats say nothing.
bool is_in_use(Transaction& transaction) {
  return !pending_recovery(transaction.unguarded()) &&
         std::ranges::any_of(behind(transaction.unguarded(), this_release().level),
                             [&](NodeId node) { return cluster::state_of(transaction, node).up; });
}

// Only a new cluster starts at this release's level. One that is older than the release before, or whose
// backup is, starts at the oldest: its nodes may yet have to go back. Throws KeptOut.
Levels admit(Transaction& transaction) {
  const Release& own = this_release();
  const auto saved = transaction.get<Levels>(kKey);
  Levels levels = saved ? *saved : Levels();
  if (levels.in_force() < own.oldest && !is_in_use(transaction)) {
    const CatalogView& view = transaction.unguarded();
    const bool is_new = !saved && !pending_recovery(view) && behind(view, own.level).empty();
    bring_into_force(transaction, levels, is_new ? own.level : own.oldest);
  }
  if (!own.works_at(levels.in_force())) {
    throw KeptOut(std::format("this node runs release {}, which can't serve in a cluster finalised at {}",
                              own.name, levels.release()));
  }
  return levels;
}

void finalise(Transaction& transaction, const std::string& release) {
  require_recovered(transaction);  // Until then the catalog may lack members.
  const Release& own = this_release();
  Levels levels = admit(transaction);
  if (release == levels.release() && levels.in_force() < own.level) return;
  const CatalogView& view = transaction.unguarded();
  // Several releases may share a level.
  const auto runs_it = [&](const Member& member) {
    return member.level() == own.level && member.release() == release;
  };
  if (release != own.name && release != levels.release() && members_that(view, runs_it).empty()) {
    fail(Fault::kConflict, "the node that was asked runs release {}, not {:.40?}; see `corrow status`",
         own.name, release);
  }
  const std::vector<NodeId> earlier = members_that(view, [&](const Member& member) {
    if (member.level() < own.level) return levels.in_force() < own.level;
    return strverscmp(member.release().c_str(), release.c_str()) < 0;
  });
  if (!earlier.empty()) {
    fail(Fault::kConflict, "nodes {} last ran an earlier release; start them with {}, or remove them",
         earlier, release);
  }
  if (levels.in_force() < own.level) bring_into_force(transaction, levels, own.level, release);
}

}  // namespace

Level level_in_force(const CatalogView& view) {
  const auto levels = view.get<Levels>(kKey);
  check(levels != nullptr, "a cluster has a level once a node has joined it");
  return levels->in_force();
}

void require_level(const CatalogView& view, Level level, std::string_view feature) {
  if (may_use(view, level)) return;
  require_recovered(view);
  throw NeedsUpgrade(feature);
}

void finalise_again(Transaction& transaction, uint32_t level) {
  const Release& own = this_release();
  if (level > own.level)
    fail(Fault::kRetry, "the disks were written by a release after {}; install that one", own.name);
  if (Levels levels = admit(transaction); levels.in_force() < level)
    bring_into_force(transaction, levels, own.level);
}

void enrol_release(Transaction& transaction, Member& member, bool is_new) {
  const Release& own = this_release();
  Levels levels = admit(transaction);
  member.set_release(own.name);
  member.set_level(own.level);
  // A finalisation can't depend on a member that it has not seen, so one that would stand in its way writes
  // the record too.
  if (own.level > levels.highest() || (is_new && own.level < levels.highest())) {
    levels.set_highest(std::max<uint32_t>(levels.highest(), own.level));
    transaction.put(kKey, std::move(levels));
  }
}

Upgrade::Upgrade(Catalog& catalog) : catalog_(catalog) { catalog.transact(admit); }

void Upgrade::add_operations(Api& api, const std::function<void()>& note_level) {
  api.actions["finalise"] = {Role::kAdmin, [this, note_level](const Caller&, const Json& request) {
                               const std::string release = request.at("release");
                               catalog_.transact([&](Transaction& in) { finalise(in, release); });
                               note_level();
                               return Json::object();
                             }};
}

void Upgrade::describe(Json& status) const {
  const CatalogView view = catalog_.view();
  const auto levels = view.get<Levels>(kKey);
  Json& upgrade = status["upgrade"];
  upgrade = {{"level", levels->in_force()}, {"finalised", levels->release()}, {"next", nullptr}};
  uint32_t highest = levels->in_force();
  for (Json& node : status["nodes"]) {
    const auto member = view.get<Member>(cluster::member_key(node["id"]));
    node["release"] = member && member->level() > 0 ? Json(member->release()) : Json();
    if (!member || member->level() <= highest) continue;
    highest = member->level();
    upgrade["next"] = member->release();
  }
  upgrade["behind"] = upgrade["next"].is_null() ? std::vector<NodeId>() : behind(view, highest);
}

}  // namespace corrow
