#include "etcd/comparison.h"

#include <spdlog/spdlog.h>

#include <future>

#include "etcd/upkeep.h"

namespace corrow::etcd {
namespace {

using Revision = int64_t;

// Asks all at once, and leaves out those that throw.
template <class Ask>
auto ask_each(Client& client, std::ranges::range auto&& nodes, const Ask& ask) {
  using Answer = std::invoke_result_t<Ask, Link&>;
  std::map<NodeId, std::future<Answer>> asked;
  for (const NodeId node : nodes)
    asked[node] = std::async(std::launch::async, ask, std::ref(client.link(node)));
  std::map<NodeId, Answer> answers;
  for (auto& [node, answer] : asked) {
    try {
      answers[node] = answer.get();
    } catch (const Error& error) {
      spdlog::debug("catalog: node {} is not compared: {}", node, error.what());
    }
  }
  return answers;
}

using Headers = std::map<NodeId, api::ResponseHeader>;

// While most members are sound, this lies between the revisions of two sound ones.
Revision median(const Headers& headers) {
  auto revisions = headers | std::views::values | std::views::transform(&api::ResponseHeader::revision) |
                   std::ranges::to<std::vector>();
  std::ranges::sort(revisions);
  return revisions.empty() ? 0 : revisions[revisions.size() / 2];
}

}  // namespace

// The revisions are read twice, since commits go on. No sound member's second is below a sound one's first.
Comparison compare_databases(Client& client, const std::set<NodeId>& voters, int64_t bytes) {
  const auto read = [&](Link& member) {
    return client.read_current(member, Context(client.election_timeout()));
  };
  const Headers before = ask_each(client, voters, read);
  const Headers after = ask_each(client, before | std::views::keys, read);
  const Revision earlier = median(before);
  const Revision later = median(after);
  const auto is_in_step = [&](NodeId node) {
    return after.at(node).revision() >= earlier && before.at(node).revision() <= later;
  };
  const auto hashes =
      ask_each(client, after | std::views::keys | std::views::filter(is_in_step), [&](Link& member) {
        Context context(time_to_read(bytes));
        api::RevisionRequest request;
        request.set_revision(earlier);
        api::HashResponse response;
        expect_ok(member.maintenance.HashKV(&context, request, &response));
        return std::pair(response.compacted(), response.hash());
      });

  const auto values = hashes | std::views::values;
  const auto common = std::ranges::find_if(values, [&](const auto& hash) {
    return std::cmp_greater_equal(
        std::ranges::count(values, hash),
        std::max(quorum(voters.size()), std::min<size_t>(2, client.witnesses_needed())));
  });
  // Hashes of histories that were compacted at different points can't be compared.
  const auto differs_from = [&](const auto& hash) {
    return std::ranges::any_of(values,
                               [&](const auto& other) { return other.first == hash.first && other != hash; });
  };
  Comparison comparison{.disputed = !std::ranges::all_of(after | std::views::keys, is_in_step) ||
                                    std::ranges::any_of(values, differs_from)};
  if (common == values.end()) return comparison;
  for (const auto& [node, header] : after) {
    const auto own = hashes.find(node);
    if (is_in_step(node) && (own == hashes.end() || own->second.first != (*common).first)) continue;
    if (is_in_step(node) && own->second == *common) {
      comparison.sound.insert(header.member_id());
    } else {
      spdlog::warn("catalog: the database on node {} differs from the others", node);
      comparison.diverged.insert(header.member_id());
    }
  }
  return comparison;
}

}  // namespace corrow::etcd
