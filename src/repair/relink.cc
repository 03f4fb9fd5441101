#include "repair/relink.h"

#include <algorithm>

#include "base/text.h"
#include "volumes/stripe_map.h"

namespace corrow::cluster {
namespace {

// A map that was found, and the objects that it needs.
struct Candidate {
  Stripes stripes;
  Recoding recoding;
  std::set<ObjectId> objects;
  size_t lost = 0;  // Of those: too few of their fragments were found.
};

Candidate candidate_for(Findings& findings, ObjectId map, const Bytes& bytes) {
  Candidate found{.objects = {map}};
  check(found.stripes.ParseFromString(bytes), "a map with a sound checksum can be parsed");
  for (const Stripes::Cell& cell : found.stripes.cells()) {
    found.objects.insert({cell.volume(), cell.object()});
    findings.volumes[cell.volume()].data_fragments = found.stripes.data_fragments();
  }
  *found.recoding.mutable_map() = to_record(address_of_map(map, bytes));
  for (const ObjectId& object : found.objects) {
    note_in(found.recoding, object);
    found.lost += !findings.has(object);
  }
  return found;
}

// Those of which any fragment was found.
NumberSet traces_in(const Findings& findings, uint64_t volume) {
  NumberSet held;
  if (const auto found = findings.volumes.find(volume); found != findings.volumes.end()) {
    for (const Findings::Holding& holding : found->second.holdings) held = held | holding.objects;
  }
  return held;
}

NumberSet freed_in(const Unwanted& unwanted, uint64_t volume) {
  return unwanted.freed.contains(volume) ? unwanted.freed.at(volume) : NumberSet();
}

// The map may be that of a try which never took effect. It must not then push out copies that hold more of
// what may be wanted. But where the copies are gone, a stripe that is lost must not cost the others.
bool is_worth_linking(const CatalogView& view, const Findings& findings, const Unwanted& unwanted,
                      const Candidate& map) {
  const uint64_t id = map.stripes.volume();
  const NumberSet mapped = map.stripes.objects() - freed_in(unwanted, id);
  if (is_empty(mapped)) return false;
  NumberSet copied = traces_in(findings, id) - freed_in(unwanted, id);
  if (is_empty(mapped - copied)) {
    if (const VolumePtr volume = find_volume(view, id); volume && unwanted.all_uncommitted)
      copied = copied & live_objects(*volume);
    return map.lost == 0 && is_empty(copied - mapped);
  }
  return map.lost == 0 || std::ranges::any_of(map.stripes.cells(), [&](const Stripes::Cell& cell) {
           return contains(traces_in(findings, cell.volume()), cell.object());
         });
}

void put_relinked(Transaction& transaction, const Stripes& stripes, const Recoding& recoding,
                  const NumberSet& freed) {
  const uint64_t id = stripes.volume();
  if (transaction.get<Volume>(recoded_key(id))) return;
  const VolumePtr before = transaction.get<Volume>(volume_key(id));
  Volume volume = before ? *before : Volume();
  // The backup may have caught this attempt under way, or an earlier one.
  for (auto& [target, numbers] : *volume.mutable_recoding()->mutable_objects()) {
    if (recoding.objects().contains(target)) numbers = numbers - recoding.objects().at(target);
  }
  release_stripes(transaction, volume);
  volume.set_data_fragments(1);
  volume.clear_code_unknown();
  volume.set_sealed(true);
  *volume.mutable_committed() = volume.committed() | stripes.objects();
  *volume.mutable_released() = volume.released() | (freed & volume.committed());
  *volume.mutable_recoding() = recoding;
  if (!has_live_objects(volume)) release_stripes(transaction, volume);
  put_recoded(transaction, id, std::move(volume));
}

}  // namespace

void relink_recodings(Catalog& catalog, const Salvage& salvage, Findings& findings, const Unwanted& unwanted,
                      const std::function<void(Transaction&)>& precondition) {
  std::vector<Candidate> maps;
  for (const auto& [map, bytes] : findings.maps) maps.push_back(candidate_for(findings, map, bytes));
  std::ranges::stable_sort(maps, {}, &Candidate::lost);
  for (const Candidate& map : maps) {
    const auto is_given_up = [&](ObjectId object) { return is_released(catalog.view(), object); };
    if (catalog.view().find(recoded_key(map.stripes.volume()))) continue;
    if (!is_worth_linking(catalog.view(), findings, unwanted, map)) continue;
    if (std::ranges::any_of(map.objects, is_given_up)) continue;
    salvage.adopt(findings, map.objects, precondition);
    catalog.transact([&](Transaction& transaction) {
      precondition(transaction);
      put_relinked(transaction, map.stripes, map.recoding, freed_in(unwanted, map.stripes.volume()));
    });
  }
  catalog.view().scan<Volume>(kRecodedPrefix, [&](std::string_view key, const VolumePtr& volume) {
    findings.recoded[leading_number<uint64_t>(key.substr(kRecodedPrefix.size()), 16)] = live_objects(*volume);
  });
}

}  // namespace corrow::cluster
