#include "corrowd/metrics.h"

#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>

#include <ranges>

namespace corrow {
namespace {

class Collector : public prometheus::Collectable {
 public:
  Collector(const Counters& counters, std::function<Json()> status)
      : counters_(counters), status_(std::move(status)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    std::map<std::string, prometheus::MetricFamily> families;
    auto add = [&](const std::string& name, double value,
                   std::vector<prometheus::ClientMetric::Label> labels = {}) {
      prometheus::MetricFamily& family = families[name];
      family.name = "corrow_" + name;
      family.metric.push_back({.label = std::move(labels), .untyped = {value}});
    };
    for (const auto& [name, value] : counters_.read()) add(name, value);

    const Json status = status_();
    add("catalog_quorum", status["catalog"].value("quorum", false));
    add("restore_awaits_review", !status["restore"].is_null());
    for (const auto& [name, value] : status["redundancy"].items()) {
      if (value.is_number()) add("redundancy_" + name, value);
    }
    std::map<std::string, int> states = {{"up", 0}, {"silent", 0}, {"down", 0}};
    for (const Json& node : status["nodes"]) ++states[node["state"]];
    for (const auto& [state, count] : states) add("nodes", count, {{"state", state}});
    for (const Json& dataset : status["datasets"]) {
      for (const char* name : {"watermark", "runs", "rows", "segments"}) {
        if (dataset[name].is_number())
          add(std::string("dataset_") + name, dataset[name], {{"dataset", dataset["name"]}});
      }
    }
    return families | std::views::values | std::ranges::to<std::vector>();
  }

 private:
  const Counters& counters_;
  std::function<Json()> status_;
};

struct Endpoint {
  Endpoint(const std::string& address, std::shared_ptr<Collector> source)
      : collector(std::move(source)), exposer(address, 1) {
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
