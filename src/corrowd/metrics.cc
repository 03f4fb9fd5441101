#include "corrowd/metrics.h"

#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>

#include <ranges>

#include "corrowd/metric_names.h"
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

  void total(const std::string& name, double value) {
    add(name + "_total", prometheus::MetricType::Counter, help(kTotals, name), {.counter = {value}});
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

class Collector : public prometheus::Collectable {
 public:
  Collector(const Counters& counters, std::function<Json()> status)
      : counters_(counters), status_(std::move(status)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    Families families;
    for (const auto& [name, value] : counters_.read())
      kGauges.contains(name) ? families.gauge(name, value) : families.total(name, value);

    std::lock_guard lock(mutex_);
    const Json status = status_();
    families.gauge("catalog_quorum", status["catalog"].value("quorum", false));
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
    return families.all();
  }

 private:
  const Counters& counters_;
  mutable std::mutex mutex_;
  std::function<Json()> status_;
};

// A connection takes a thread until it has asked, or is dropped for not asking.
struct Endpoint {
  Endpoint(const std::string& address, std::shared_ptr<Collector> source)
      : collector(std::move(source)),
        exposer({"listening_ports", address, "num_threads", "64", "request_timeout_ms", "2000"}) {
    exposer.RegisterCollectable(collector);
  }
  std::shared_ptr<Collector> collector;
  prometheus::Exposer exposer;
};

}  // namespace

std::shared_ptr<void> serve_metrics(const std::string& address, const Counters& counters,
                                    std::function<Json()> status) {
  return std::make_shared<Endpoint>(address, std::make_shared<Collector>(counters, std::move(status)));
}

}  // namespace corrow
