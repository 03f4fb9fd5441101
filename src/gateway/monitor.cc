#include "gateway/monitor.h"

#include <algorithm>

#include "base/broadcast.h"
#include "base/text.h"
#include "base/threads.h"
#include "dataset/datasets.h"
#include "gateway/clocks.h"

namespace corrow {
namespace {

constexpr std::string_view kActivity = "activity";
// Release 0.9.0 describes its searches only if it is asked to.
constexpr std::string_view kDescribed = "described";
constexpr std::string_view kCancel = "cancel_search";
constexpr std::string_view kWritersClock = "writers_clock";

}  // namespace

Monitor::Monitor(const Admission& searches, std::function<Json()> describe, const Counters& counters,
                 Peers& peers, const Directory& directory, std::function<Json()> disks,
                 WritersClock own_writers)
    : searches_(searches),
      describe_(std::move(describe)),
      counters_(counters),
      peers_(peers),
      directory_(directory),
      disks_(std::move(disks)) {
  peers.serve(std::string(kActivity), [this](const Bytes& request, const std::stop_token&) {
    return activity(request == kDescribed).dump();
  });
  peers.serve(std::string(kCancel), [this](const Bytes& request, const std::stop_token&) {
    return Bytes(cancel_here(Json::parse(request)) ? "cancelled" : "");
  });
  serve_clock(peers);
  peers.serve(std::string(kWritersClock),
              [own = std::move(own_writers)](const Bytes& request, const std::stop_token&) {
                const Json asked = Json::parse(request);
                const std::optional<Nanos> clock = own(asked["dataset"], asked["writer"]);
                return clock ? std::to_string(*clock) : "";
              });
}

void Monitor::add_operations(Api& api) {
  api.actions["cancel"] = {
      Role::kRead, [this](const Caller& caller, const Json& request) {
        const std::string id = request.at("id");
        const Json order = {{"id", id}, {"user", caller.user}, {"any", caller.role == Role::kAdmin}};
        if (std::ranges::all_of(broadcast(peers_, directory_, kCancel, order.dump()) | std::views::values,
                                &Bytes::empty)) {
          fail(Fault::kInput, "no search '{}' is running that user '{}' may cancel", id, caller.user);
        }
        return Json::object();
      }};
  api.actions["cancel"].hides_itself = true;
}

void Monitor::add_activity(Json& status) {
  const std::map<NodeId, Bytes> replies = broadcast(peers_, directory_, kActivity, Bytes(kDescribed));
  Json reports = Json::array();
  std::vector<NodeId> running;
  for (Json& node : status["nodes"]) {
    if (node["state"] != "down") running.push_back(node["id"]);
    auto reply = replies.find(node["id"]);
    if (reply == replies.end()) continue;
    Json activity = Json::parse(reply->second);
    node["counters"] = std::move(activity["counters"]);
    // Only the node knows of them, and it must not be retired until they have moved.
    node["volumes"] = node.value("volumes", 0) + node["counters"].value("volumes_with_last_spares", 0);
    node["disks"] = activity.value("disks", node["disks"]);
    status["searches"].insert(status["searches"].end(), activity["searches"].begin(),
                              activity["searches"].end());
    for (Json& report : activity["health"]) reports.push_back(std::move(report));
  }
  status["health"] = sum_up_health(reports, running);
}

std::optional<Nanos> Monitor::writers_clock(const std::string& dataset, uint64_t writer) {
  const Json asked = {{"dataset", dataset}, {"writer", writer}};
  std::optional<Nanos> latest;
  for (const auto& [node, reply] : broadcast(peers_, directory_, kWritersClock, asked.dump()))
    if (!reply.empty()) latest = std::max<std::optional<Nanos>>(latest, leading_number<Nanos>(reply));
  return latest;
}

Json Monitor::activity(bool describes) const {
  Json searches = Json::array();
  const Json described = describes ? describe_() : Json::object();
  const Json starting = {{"dataset", nullptr}, {"request", nullptr}, {"progress", 0}, {"cpu_seconds", 0}};
  for (const Admission::Call& call : searches_.calls()) {
    const std::chrono::duration<double> age = Clock::now() - call.started;
    searches.push_back(
        {{"id", call.id}, {"user", call.user}, {"node", peers_.self()}, {"seconds", age.count()}});
    searches.back().update(described.value(call.id, starting));
  }
  Json disks = disks_();  // First, so that the counters cover them.
  Json counters = counters_.read();
  counters["cpu_microseconds"] = thread_time(CLOCK_PROCESS_CPUTIME_ID) / 1us;
  return {{"counters", std::move(counters)},
          {"disks", std::move(disks)},
          {"searches", searches},
          {"health", peers_.health().report()}};
}

bool Monitor::cancel_here(const Json& request) const {
  for (Admission::Call& call : searches_.calls()) {
    if (request["id"] == call.id && (request["any"] || request["user"] == call.user)) {
      call.cancel.request_stop();
      return true;
    }
  }
  return false;
}

}  // namespace corrow
