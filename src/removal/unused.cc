#include "removal/unused.h"

#include <algorithm>
#include <ranges>

#include "removal/release.h"
#include "snapshots/expiry.h"
#include "snapshots/losses.h"
#include "snapshots/write_limits.h"

namespace corrow::dataset {
namespace {

constexpr int kReadTries = 3;

// The same for a dataset and those that a restore has made of its late writes.
std::string_view family_of(std::string_view dataset) {
  return dataset.substr(0, std::min(dataset.find(kLateInfix), kMaxNameBytes - kLateSuffixBytes));
}

// A pack holds records of one write's runs, and a version takes records only within its run. So these are
// the runs that may name a pack which one of `runs` names.
std::set<uint32_t> written_with(const std::set<uint32_t>& runs,
                                const std::map<VersionId, uint32_t>& history) {
  std::set<uint64_t> writes;
  for (const VersionId id : history | std::views::keys) {
    if (runs.contains(id.run)) writes.insert(id.write);
  }
  std::set<uint32_t> all;
  for (const VersionId id : history | std::views::keys) {
    if (writes.contains(id.write)) all.insert(id.run);
  }
  return all;
}

PackSet packs_of(ObjectReader& reader, const SegmentInfo& segment, const std::stop_token& stop) {
  for (int tries = 1;; ++tries) {
    if (stop.stop_requested()) fail(Fault::kRetry, "the node is stopping");
    try {
      std::map<uint64_t, std::vector<uint32_t>> numbers;
      for (const ObjectId pack : records_by_pack(reader, segment) | std::views::keys)
        numbers[pack.volume].push_back(pack.number);
      PackSet packs;
      for (auto& [volume, of_volume] : numbers) packs[volume] = cluster::set_of(std::move(of_volume));
      return packs;
    } catch (const Error& error) {
      if (error.fault() != Fault::kRetry || tries == kReadTries) throw;
    }
  }
}

// What the rest of its family keeps: a dataset, and those that restores have made of its late writes.
std::set<VersionId> kept_beside(const CatalogView& view, const std::string& dataset) {
  std::set<VersionId> kept;
  view.scan<pb::Head>(key::head(family_of(dataset)), [&](const std::string& key, const auto&) {
    const std::string other = key.substr(key::kHeads.size());
    if (other != dataset && family_of(other) == family_of(dataset))
      kept.merge(Lifetimes(view, other).kept(view));
  });
  return kept;
}

}  // namespace

PackSet freed_packs(const CatalogView& view) {
  PackSet freed;
  view.scan<pb::Head>(key::kHeads, [&](std::string_view head, const auto&) {
    view.scan<pb::Change>(key::changes(head.substr(key::kHeads.size())),
                          [&](const std::string&, const auto& change) {
                            for (const pb::Removal::Packs& packs : change->removal().packs())
                              freed[packs.volume()] = freed[packs.volume()] | numbers_of(packs);
                          });
  });
  return freed;
}

Unused::Unused(const CatalogView& view, const std::string& dataset) {
  const auto version_of = [&](VersionId id) { return view.read<pb::Version>(key::version(id)); };
  const Lifetimes lifetimes(view, dataset);
  const std::map<VersionId, uint32_t> history = lifetimes.all();
  std::set<VersionId> kept = kept_beside(view, dataset);
  // Late writes may have come back without the versions that would show which runs share their packs.
  const bool knows_all_writes = kept.empty() && !dataset.contains(kLateInfix);
  kept.merge(lifetimes.kept(view));

  std::set<uint32_t> runs;
  for (const VersionId id : history | std::views::keys) {
    if (kept.contains(id) || version_of(id)->freed()) continue;
    versions_.push_back(id);
    if (version_of(id)->raw_digest() == 0) continue;
    runs.insert(id.run);
    expired_.append_range(segments_of(view, id));
  }
  if (runs.empty()) return;

  const std::set<uint32_t> sharing = written_with(runs, history);
  std::vector in_order(std::from_range, kept);
  std::ranges::stable_partition(in_order, [&](VersionId id) { return runs.contains(id.run); });
  for (const VersionId id : in_order) {
    if ((sharing.contains(id.run) || !knows_all_writes) && version_of(id)->raw_digest() != 0)
      kept_.append_range(segments_of(view, id));
  }
}

PackSet Unused::find_packs(Context& context, const std::stop_token& stop) const {
  PackSet unused;
  for (const SegmentInfo& segment : expired_) {
    if (is_written_off(context.catalog.view(), object_of(segment))) continue;  // Its packs stay.
    for (const auto& [volume, packs] : packs_of(context.reader, segment, stop))
      unused[volume] = unused[volume] | packs;
  }
  for (const SegmentInfo& segment : kept_) {
    if (unused.empty()) break;
    for (const auto& [volume, packs] : packs_of(context.reader, segment, stop)) {
      unused[volume] = unused[volume] - packs;
      if (is_empty(unused[volume])) unused.erase(volume);
    }
  }
  return unused;
}

}  // namespace corrow::dataset
