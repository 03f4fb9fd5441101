#include "etcd/upkeep.h"

#include <spdlog/spdlog.h>

#include <future>

#include "etcd/orders.h"

namespace corrow::etcd {
namespace {

constexpr int64_t kWorthDefragmenting = 64 << 20;
constexpr int64_t kQuotaParts = 16;

std::optional<api::HashResponse> hash_of(Link& member, const Report& report, int64_t revision) {
  Context context(time_to_read(report));
  api::RevisionRequest request;
  request.set_revision(revision);
  api::HashResponse response;
  return member.maintenance.HashKV(&context, request, &response).ok() ? std::optional(response)
                                                                      : std::nullopt;
}

}  // namespace

Duration time_to_read(const Report& report) { return 2s + report.bytes() * 30ns; }

bool is_full(const Report& report, int64_t quota) { return report.bytes() > quota - quota / kQuotaParts; }

bool is_bloated(const Report& report) {
  return report.bytes() - report.bytes_in_use() > std::max(kWorthDefragmenting, report.bytes_in_use());
}

void defragment(Transport& transport, NodeId node, const Report& report) {
  spdlog::info("catalog: defragmenting the member on node {}", node);
  Order order;
  order.set_kind(Order::DEFRAGMENT);
  order.set_ticket(report.ticket());
  if (send_orders(transport, {{node, order}}, 5 * time_to_read(report)).empty())
    fail(Fault::kRetry, "node {} has not defragmented its member", node);
}

void lift_alarms(Link& leader) {
  const auto send = [&](const api::AlarmRequest& request) {
    Context context(2s);
    api::AlarmResponse response;
    expect_ok(leader.maintenance.Alarm(&context, request, &response));
    return response;
  };
  const api::AlarmResponse listed = send({});
  for (const auto& raised : listed.alarms()) {
    if (raised.alarm() != api::NOSPACE) continue;
    api::AlarmRequest request;
    request.set_action(api::AlarmRequest::DEACTIVATE);
    request.set_member(raised.member());
    request.set_alarm(api::NOSPACE);
    send(request);
    spdlog::info("catalog: it was full, and has room again");
  }
}

Comparison compare_hashes(Client& client, const Reports& following) {
  int64_t revision = std::numeric_limits<int64_t>::max();
  for (const auto& [node, report] : following) revision = std::min(revision, report.revision());
  std::map<NodeId, std::future<std::optional<api::HashResponse>>> answers;
  for (const auto& [node, report] : following) {
    answers[node] = std::async(std::launch::async, hash_of, std::ref(client.link(node)), report, revision);
  }
  std::map<NodeId, api::HashResponse> hashes;
  for (auto& [node, answer] : answers) {
    if (auto hash = answer.get()) hashes[node] = *hash;
  }

  Comparison comparison;
  for (const auto& [node, own] : hashes) {
    const uint64_t member = following.at(node).member();
    std::map<uint32_t, size_t> votes;
    for (const auto& [other, theirs] : hashes) {
      // Hashes of histories that were compacted at different points can't be compared.
      if (theirs.compacted() != own.compacted() || ++votes[theirs.hash()] != quorum(hashes.size())) continue;
      comparison.checked.insert(member);
      if (theirs.hash() == own.hash()) continue;
      spdlog::warn("catalog: the database on node {} differs from the others", node);
      comparison.diverged.insert(member);
    }
  }
  return comparison;
}

}  // namespace corrow::etcd
