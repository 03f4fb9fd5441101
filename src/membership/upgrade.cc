#include "membership/upgrade.h"

#include <algorithm>

#include "base/text.h"
#include "membership/node_state.h"

namespace corrow {
namespace {

using cluster::Levels;
using cluster::Member;

const std::string kKey(Kv::kLevelKey);

// Throws KeptOut.
Levels admit(Transaction& transaction) {
  const Release& own = this_release();
  if (!transaction.get<Levels>(kKey)) {
    Levels first;
    first.set_in_force(own.level);
    first.set_highest(own.level);
    first.set_release(own.name);
    transaction.put(kKey, std::move(first));
  }
  const Levels levels = *transaction.get<Levels>(kKey);
  if (!own.works_at(levels.in_force())) {
    throw KeptOut(std::format("this node runs release {}, which can't serve in a cluster finalised at {}",
                              own.name, levels.release()));
  }
  return levels;
}

// The members that last ran a release below `level`, in order.
std::vector<NodeId> behind(const CatalogView& view, uint32_t level) {
  std::vector<NodeId> nodes;
  view.scan<Member>(cluster::kMemberPrefix, [&](std::string_view key, const auto& member) {
    if (!member->removed() && member->level() < level)
      nodes.push_back(leading_number<NodeId>(key.substr(cluster::kMemberPrefix.size())));
  });
  std::ranges::sort(nodes);
  return nodes;
}

void put_own_level(Transaction& transaction, Levels levels) {
  levels.set_in_force(this_release().level);
  levels.set_release(this_release().name);
  transaction.put(kKey, std::move(levels));
}

void finalise(Transaction& transaction, const std::string& release) {
  const Release& own = this_release();
  Levels levels = admit(transaction);
  if (release == levels.release()) return;
  if (release != own.name) {
    fail(Fault::kConflict, "the node that was asked runs release {}, not {:.40?}; see `corrow status`",
         own.name, release);
  }
  if (levels.in_force() == own.level) return;
  if (const std::vector<NodeId> nodes = behind(transaction.unguarded(), own.level); !nodes.empty()) {
    fail(Fault::kConflict, "nodes {} last ran an earlier release; start them with {}, or remove them", nodes,
         own.name);
  }
  // Depends on every member, so that none goes back meanwhile.
  transaction.unguarded().scan<Member>(cluster::kMemberPrefix, [&](const std::string& key, const auto&) {
    Member member = *transaction.get<Member>(key);
    if (member.level() >= own.level) return;
    member.clear_incarnation();  // It was removed. If its process only hung, it stops when it wakes.
    transaction.put(key, std::move(member));
  });
  put_own_level(transaction, std::move(levels));
}

}  // namespace

Level level_in_force(const CatalogView& view) {
  const auto levels = view.get<Levels>(kKey);
  check(levels != nullptr, "a cluster has a level once a node has joined it");
  return levels->in_force();
}

void finalise_again(Transaction& transaction, Level level) {
  if (Levels levels = admit(transaction); levels.in_force() < level)
    put_own_level(transaction, std::move(levels));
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

void Upgrade::add_operations(Api& api) {
  api.actions["finalise"] = {Role::kAdmin, [this](const Caller&, const Json& request) {
                               const std::string release = request.at("release");
                               catalog_.transact([&](Transaction& in) { finalise(in, release); });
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
