#include "repair/recoder.h"

#include <algorithm>

#include "repair/recode_job.h"

namespace corrow::cluster {
namespace {

constexpr Duration kLongestPause = 3s;

}  // namespace

// A volume is due once its record has stood for the grace period: its writer has left it, and so has the last
// try.
std::optional<uint64_t> Recoder::find_due() {
  const auto roster = context_.map.roster();
  const std::set<uint64_t> holdings = context_.map.holdings();
  const auto before = std::exchange(sightings_, {});
  const auto now = Clock::now();
  std::optional<uint64_t> due;
  for (const uint64_t id : holdings) {
    const CatalogView view = context_.catalog.view();
    const VolumePtr volume = view.get<Volume>(volume_key(id));
    if (!volume || !can_recode(id, *volume) || volume->slots(0).node() != context_.self) continue;
    const Kv::Revision revision = view.find(volume_key(id))->changed();
    const bool same = before.contains(id) && before.at(id).revision == revision;
    const Sighting& seen = sightings_[id] = same ? before.at(id) : Sighting{revision, now};
    if (now - seen.since > context_.options.sweep_grace && roster->is_whole(*volume)) due = id;
  }
  return due;
}

void Recoder::tick(const std::stop_token& stop) {
  if (work_.valid()) {
    if (work_.wait_for(0s) != std::future_status::ready) return;
    next_look_ = {};
    work_.get();
  }
  if (Clock::now() < next_look_) return;
  next_look_ = Clock::now() + std::min(kLongestPause, context_.options.sweep_grace / 4);
  const std::optional<uint64_t> due = find_due();
  if (!due || writer_.raw_code().data == 1 || context_.counters["repair_jobs_left"] > 0) return;
  sightings_.erase(*due);
  work_ = std::async(std::launch::async,
                     [this, id = *due, stop] { recode(context_, reader_, writer_, id, stop); });
}

}  // namespace corrow::cluster
