#include "corrowd/kept_out.h"

#include "base/text.h"
#include "cluster/liveness.h"
#include "membership/node_state.h"
#include "membership/upgrade.h"

namespace corrow {
namespace {

constexpr Duration kTimeout = 1s;

}  // namespace

void serve_release(Transport& transport) {
  transport.serve(std::string(kReleaseMethod), [](const Bytes&, const std::stop_token&) {
    const Release& own = this_release();
    return Json{{"name", own.name}, {"oldest", own.oldest}, {"level", own.level}}.dump();
  });
}

void require_no_outgrown_node(const CatalogView& view, Transport& transport) {
  const Release& own = this_release();
  const auto levels = view.get<cluster::Levels>(std::string(Kv::kLevelKey));
  if (!levels || levels->highest() >= own.level) return;
  std::map<NodeId, std::future<Reply>> asked;
  view.scan<cluster::Member>(cluster::kMemberPrefix, [&](std::string_view key, const auto& member) {
    const auto node = leading_number<NodeId>(key.substr(cluster::kMemberPrefix.size()));
    if (!member->removed() && own.has_outgrown(member->release()))
      asked[node] = transport.start_call(node, kReleaseMethod, {}, kTimeout);
  });
  for (auto& [node, call] : asked) {
    const Reply reply = call.get();
    if (!reply) continue;
    if (const std::string name = Json::parse(*reply)["name"]; own.has_outgrown(name)) {
      throw KeptOut(
          std::format("this node runs release {}, which can't serve beside node {} of release {}; go by way "
                      "of {}, or stop "
                      "all nodes to upgrade them",
                      own.name, node, name, own.oldest_name));
    }
  }
}

void notice_stopped_cluster(Catalog& catalog, Transport& transport, std::span<const NodeId> voters) {
  const Release& own = this_release();
  std::vector<cluster::Process> processes;
  std::map<NodeId, std::future<Reply>> asked;
  Kv::Revision seen = 0;
  {
    const CatalogView view = catalog.view();
    const auto levels = view.get<cluster::Levels>(std::string(Kv::kLevelKey));
    if (!levels || levels->in_force() >= own.oldest) return;
    seen = view.revision();
    view.scan<cluster::Member>(cluster::kMemberPrefix, [&](std::string_view key, const auto& member) {
      if (member->removed()) return;
      const auto node = leading_number<NodeId>(key.substr(cluster::kMemberPrefix.size()));
      processes.push_back({node, member->incarnation()});
      asked[node] = transport.start_call(node, kReleaseMethod, {}, kTimeout);
    });
  }
  size_t upgraded_voters = 0;
  for (auto& [node, call] : asked) {
    const Reply reply = call.get();
    if (!reply) continue;
    if (Json::parse(*reply)["level"] < own.level) return;
    upgraded_voters += std::ranges::contains(voters, node) ? 1 : 0;
  }
  if (cluster::is_majority(upgraded_voters, voters.size())) cluster::mark_down(catalog, processes, seen);
}

ReleaseSurvey::ReleaseSurvey(Transport& transport, const Directory& directory) {
  for (const NodeAddress& node : directory.all()) {
    asked_[node.id] = transport.start_call(node.id, kReleaseMethod, {}, kTimeout);
  }
}

void ReleaseSurvey::add_to(Json& status) {
  Json& kept_out = status["kept_out"];
  for (auto& [node, asked] : asked_) {
    if (const Reply reply = asked.get()) {
      const Json told = Json::parse(*reply);
      const Release theirs{.oldest = told["oldest"], .level = told["level"]};
      // A node that has not joined knows no level but its own.
      const bool fits = status.contains("upgrade") ? theirs.works_at(status["upgrade"]["level"])
                                                   : this_release().hears(theirs.level);
      if (!fits || this_release().has_outgrown(told["name"].get<std::string>()))
        kept_out.push_back({{"node", node}, {"release", told["name"]}});
    }
  }
}

}  // namespace corrow
