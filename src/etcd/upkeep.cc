#include "etcd/upkeep.h"

#include <spdlog/spdlog.h>

namespace corrow::etcd {
namespace {

constexpr int64_t kWorthDefragmenting = 64 << 20;
constexpr int64_t kQuotaParts = 16;

}  // namespace

Duration time_to_read(int64_t bytes) { return 2s + bytes * 30ns; }

bool is_full(const Report& report, int64_t quota) { return report.bytes() > quota - quota / kQuotaParts; }

bool is_bloated(const Report& report) {
  return report.bytes() - report.bytes_in_use() > std::max(kWorthDefragmenting, report.bytes_in_use());
}

void defragment(const Supervisors& supervisors, NodeId node, const Report& report) {
  spdlog::info("catalog: defragmenting the member on node {}", node);
  Order order;
  order.set_kind(Order::DEFRAGMENT);
  order.set_ticket(report.ticket());
  if (supervisors.send({{node, order}}, 5 * time_to_read(report.bytes())).empty())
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

}  // namespace corrow::etcd
