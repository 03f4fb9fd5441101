#include "recovery/unreadable.h"

#include <algorithm>

#include "base/text.h"
#include "recovery/memo_writer.h"
#include "removal/unused.h"
#include "snapshots/expiry.h"
#include "volumes/volume.h"

namespace corrow::dataset {
namespace {

// The packs that were freed, and those that a load has stored for runs which it has not published.
PackSet unneeded_packs(const CatalogView& view) {
  PackSet unneeded = freed_packs(view);
  view.scan<pb::Staging>(key::kStagings, [&](std::string_view name, const auto& staging) {
    const auto is_published = [&](uint32_t run) {
      return std::ranges::binary_search(staging->published(), run);
    };
    const auto write = leading_number<uint64_t>(name.substr(key::kStagings.size()), 16);
    view.scan<pb::Staged>(key::staged(write), [&](const std::string&, const auto& staged) {
      if (std::ranges::any_of(staged->raw_of_runs(), is_published)) return;
      for (const pb::Object& object : staged->objects())
        unneeded[object.volume()] = unneeded[object.volume()] | cluster::set_of({object.number()});
    });
  });
  return unneeded;
}

// By volume: the packs, or the stripes that they have been recoded into.
PackSet needed_raw_objects(const CatalogView& view) {
  PackSet unneeded = unneeded_packs(view);
  PackSet needed;
  PackSet stripes;  // Of recodings that are unfinished, or whose packs are all unneeded.
  cluster::all_volumes(view)([&](uint64_t id, const cluster::VolumePtr& volume) {
    if (cluster::tier_of(id) == cluster::kRaw) needed[id] = live_objects(*volume) - unneeded[id];
    for (const auto& [target, numbers] : volume->recoding().objects())
      stripes[target] = stripes[target] | numbers;
  });
  view.scan<cluster::Volume>(cluster::kRecodedPrefix, [&](std::string_view name, const auto& volume) {
    const auto id = leading_number<uint64_t>(name.substr(cluster::kRecodedPrefix.size()), 16);
    PackSet& role = is_empty(live_objects(*volume) - unneeded[id]) ? stripes : needed;
    for (const auto& [target, numbers] : volume->recoding().objects()) role[target] = role[target] | numbers;
  });
  for (auto& [id, numbers] : needed) numbers = numbers - stripes[id];
  return needed;
}

}  // namespace

bool lacks_needed_objects(const Catalog& catalog, const cluster::Findings& findings) {
  const auto is_lost = [&](const CatalogView& view, ObjectId object) {
    return !findings.has(object) && !is_written_off(view, object);
  };
  const std::set<std::string> datasets = datasets_in(catalog.view());
  for (const std::string& dataset : datasets) {
    const CatalogView view = catalog.view();
    for (const VersionId id : Lifetimes(view, dataset).kept(view)) {
      for (const SegmentInfo& segment : segments_of(view, id)) {
        if (is_lost(view, object_of(segment))) return true;
      }
    }
  }
  const PackSet needed = needed_raw_objects(catalog.view());
  for (const auto& [id, numbers] : needed) {
    const CatalogView view = catalog.view();
    for (const uint32_t number : numbers_in(numbers)) {
      if (is_lost(view, {id, number})) return true;
    }
  }
  return false;
}

}  // namespace corrow::dataset
