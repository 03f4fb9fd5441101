#include "corrowd/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <ranges>

#include "base/threads.h"
#include "corrowd/metric_names.h"
#include "net/http_pages.h"
#include "store/bay.h"

namespace corrow {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

class Families {
 public:
  void gauge(const std::string& name, double value, Labels labels = {}) {
    add(name, prometheus::MetricType::Gauge, help(kGauges, name),
        {.label = std::move(labels), .gauge = {value}});
  }

  void counter(const std::string& name, const std::string& help, double value) {
    add(name + "_total", prometheus::MetricType::Counter, help, {.counter = {value}});
  }

  void total(const std::string& name, double value) {
    counter(name, help(kTotals, name), value);
    // Dashboards for 0.3.0 use the bare name.
    if (kTotals.contains(name))
      add(name, prometheus::MetricType::Gauge, "The same as corrow_" + name + "_total.", {.gauge = {value}});
  }

  std::vector<prometheus::MetricFamily> all() const {
    return {std::from_range, families_ | std::views::values};
  }

 private:
  static std::string help(const auto& known, const std::string& name) {
    return known.contains(name) ? std::string(known.at(name)) : "See " + name + " in Corrow's manual.";
  }
  void add(const std::string& name, prometheus::MetricType type, const std::string& help,
           prometheus::ClientMetric metric) {
    families_.try_emplace(name, "corrow_" + name, help, type)
        .first->second.metric.push_back(std::move(metric));
  }

  std::map<std::string, prometheus::MetricFamily> families_;
};

// Every state is there, so that an alert on one needs no special case for its absence.
void add_states(Families& families, const Json& status) {
  std::map<std::string, int> nodes = {
      {"up", 0}, {"silent", 0}, {"down", 0}, {"draining", 0}, {"unwritable", 0}};
  std::map<std::string, int> disks;
  for (const Json& node : status["nodes"]) {
    ++nodes[node["state"]];
    for (const Json& disk : node["disks"]) disks[disk["state"]] += node["state"] != "down";
  }
  for (const auto& [state, count] : nodes) families.gauge("nodes", count, {{"state", state}});
  for (const char* state : kDiskStates) families.gauge("disks", disks[state], {{"state", state}});
}

void add_own_disks(Families& families, const Json& disks) {
  for (const Json& disk : disks) {
    for (const char* state : kDiskStates)
      families.gauge("node_disk_state", disk["state"] == state, {{"disk", disk["folder"]}, {"state", state}});
    for (const char* name : {"capacity_bytes", "free_bytes", "stored_bytes", "volumes"})
      families.gauge(std::string("node_disk_") + name, disk[name], {{"disk", disk["folder"]}});
  }
}

std::string metrics_text(const Counters& counters, const RequestMetrics& requests, const Json& status) {
  Families families;
  std::map<std::string, int64_t> counts = counters.read();
  // Prometheus would miss the first increase of a total that appears only then.
  for (const std::string_view name : kTotals | std::views::keys) counts.try_emplace(std::string(name));
  for (const auto& [name, value] : counts)
    kGauges.contains(name) ? families.gauge(name, value) : families.total(name, value);
  families.counter("cpu_seconds", "Processor time of this node's process.",
                   thread_time(CLOCK_PROCESS_CPUTIME_ID) / 1.0s);
  families.gauge("cores", status["own_cores"]);
  families.gauge("catalog_quorum", status["catalog"].value("quorum", false));
  families.gauge("catalog_bytes", status["catalog"]["bytes"]);
  families.gauge("catalog_quota_bytes", status["catalog"]["quota_bytes"]);
  families.gauge("restore_awaits_review", !status["restore"].is_null());
  for (const auto& [name, value] : status["redundancy"].items()) {
    if (value.is_number()) families.gauge("redundancy_" + name, value);
  }
  add_states(families, status);
  add_own_disks(families, status["own_disks"]);
  for (const Json& dataset : status["datasets"]) {
    for (const char* name : {"watermark", "runs", "rows", "segments"}) {
      if (dataset[name].is_number())
        families.gauge(std::string("dataset_") + name, dataset[name], {{"dataset", dataset["name"]}});
    }
  }
  std::vector<prometheus::MetricFamily> all = families.all();
  all.append_range(requests.collect());
  return prometheus::TextSerializer().Serialize(all);
}

HttpPage health_page(const Json& status) {
  if (!status["catalog"].value("quorum", false)) return {false, "no quorum of the catalog is in reach\n"};
  if (!status["ready"]) return {false, "this node is not ready\n"};
  return {true, "ok\n"};
}

}  // namespace

std::shared_ptr<void> serve_metrics(const std::string& address, const Counters& counters,
                                    const RequestMetrics& requests, const std::function<Json()>& status) {
  const auto metrics = [&, status] { return HttpPage{.text = metrics_text(counters, requests, status())}; };
  return serve_http(address,
                    {{"/metrics", metrics}, {"/healthz", [status] { return health_page(status()); }}});
}

}  // namespace corrow
