#include "etcd/generations.h"

#include <spdlog/spdlog.h>

#include "base/read_file.h"
#include "base/text.h"
#include "etcd/seal.h"
#include "etcd/write_file.h"

namespace corrow::etcd {

HighestGeneration::HighestGeneration(const EtcdOptions& options) : options_(options) {
  try {
    if (!std::filesystem::exists(options.generation_file)) return;
    if (const auto text = unsealed(options.cluster_id, read_file(options.generation_file, Fault::kMissing)))
      highest_ = leading_number<uint32_t>(*text);
  } catch (const std::exception& error) {
    spdlog::warn("catalog: {}", error.what());
  }
}

void HighestGeneration::note(uint32_t generation) {
  if (generation <= highest_) return;
  highest_ = generation;
  if (options_.generation_file.empty()) return;
  try {
    write_file(options_.generation_file, sealed(options_.cluster_id, std::to_string(generation)));
  } catch (const std::exception& error) {
    spdlog::warn("catalog: {}", error.what());
  }
}

uint32_t generation_by_clock() {
  constexpr std::chrono::sys_days kOrigin = 2020y / 1 / 1;
  constexpr int64_t kMost = std::numeric_limits<int32_t>::max();  // It leaves room to count on.
  return std::clamp<int64_t>((std::chrono::system_clock::now() - kOrigin) / 1s, 0, kMost);
}

}  // namespace corrow::etcd
