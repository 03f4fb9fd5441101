#include "load/turns.h"

#include "base/text.h"

namespace corrow::dataset {
namespace {

// For each load ahead.
constexpr Duration kPause = 500us;
constexpr Duration kPatience = 200ms;

// 0 if the write has no versions yet.
Kv::Revision recorded_at(const CatalogView& view, uint64_t write) {
  Kv::Revision latest = 0;
  view.scan<pb::Version>(key::versions(write), [&](const std::string& key, const auto&) {
    latest = std::max(latest, view.find(key)->changed());
  });
  return latest;
}

// A load that the dataset's latest change has overtaken may be dead, and no longer counts.
size_t loads_ahead(const CatalogView& view, const std::string& dataset, uint64_t write) {
  Kv::Revision served = 0;
  if (const auto head = view.get<pb::Head>(key::head(dataset))) {
    const pb::Change::Run& last = view.get<pb::Change>(key::change(dataset, head->revision()))->runs(0);
    if (const Record* version = view.find(key::version({last.write(), last.run()})))
      served = version->changed();
  }
  const Kv::Revision own = recorded_at(view, write);
  size_t ahead = 0;
  view.scan<pb::Staging>(key::kStagings, [&](const std::string& key, const auto& staging) {
    if (staging->state() != pb::Staging::OPEN) return;
    const Kv::Revision theirs =
        recorded_at(view, leading_number<uint64_t>(key.substr(key::kStagings.size()), 16));
    ahead += served < theirs && theirs < own;
  });
  return ahead;
}

}  // namespace

void wait_for_turn(Context& context, const std::string& dataset, uint64_t write) {
  size_t fewest = SIZE_MAX;
  Clock::time_point moved;
  while (const size_t ahead = loads_ahead(context.catalog.view(), dataset, write)) {
    if (ahead < fewest) {
      fewest = ahead;
      moved = Clock::now();
    }
    if (Clock::now() - moved > static_cast<int>(ahead) * kPatience) return;
    std::this_thread::sleep_for(static_cast<int>(ahead) * kPause);
  }
}

}  // namespace corrow::dataset
