#include "corrowd/settings.h"

#include <cmath>
#include <variant>

namespace corrow {
namespace {

struct Setting {
  std::variant<uint32_t*, uint64_t*, Duration*> target;
  double least = 1;
  double most = 1e15;
};

Setting seconds(Duration& target) { return {&target, 0.001, 1e9}; }

std::map<std::string_view, Setting> settings_of(Config& config) {
  NodeOptions& node = config.node;
  StorageOptions& storage = node.storage;
  return {
      {"cores", {&node.cores, 1, 1024}},
      {"cache_bytes", {&node.cache_bytes, 0}},
      {"request_bytes", {&config.request_bytes, 16 << 20}},
      {"segment_rows", {&node.datasets.segment_rows, 1, 1 << 24}},
      {"sort_rows", {&node.datasets.sort_rows, 1, 1 << 26}},
      {"load_bytes", {&node.datasets.load_bytes, 768 << 20}},
      {"append_bytes", {&node.datasets.append_bytes, 16 << 20}},
      {"abandon_after_seconds", seconds(node.datasets.abandon_after)},
      {"election_timeout_seconds", {&config.etcd.election_timeout, 0.1, 3}},
      {"raw_data_fragments", {&storage.raw_data_fragments, 1, 20}},
      {"raw_parity_fragments", {&storage.raw_parity_fragments, 2, 8}},
      {"down_after_seconds", seconds(storage.down_after)},
      {"disk_timeout_seconds", seconds(storage.disk_timeout)},
      {"repair_delay_seconds", seconds(storage.repair_delay)},
      {"repair_bytes_per_second", {&storage.repair_bytes_per_second}},
      {"sweep_grace_seconds", seconds(storage.sweep_grace)},
      {"scrub_pause_seconds", seconds(storage.scrub_pause)},
      {"scrub_bytes_per_second", {&storage.scrub_bytes_per_second}},
      {"rebalance_pause_seconds", seconds(storage.rebalance_pause)},
  };
}

}  // namespace

void apply_setting(Config& config, std::string_view name, std::optional<double> value) {
  const auto settings = settings_of(config);
  auto found = settings.find(name);
  if (found == settings.end()) {
    fail(Fault::kInput, "there is no setting '{}'; there are {:n:}", name, settings | std::views::keys);
  }
  const auto& [target, least, most] = found->second;
  if (!(value >= least && value <= most)) {
    fail(Fault::kInput, "the setting '{}' must be a number from {} to {}", name, least, most);
  }
  std::visit(
      [&]<class T>(T* place) {
        if constexpr (std::is_same_v<T, Duration>) {
          *place = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(*value));
        } else {
          if (*value != std::floor(*value))
            fail(Fault::kInput, "the setting '{}' must be a whole number", name);
          *place = static_cast<T>(*value);
        }
      },
      target);
}

}  // namespace corrow
