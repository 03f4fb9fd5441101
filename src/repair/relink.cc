#include "repair/relink.h"

#include <algorithm>

#include "base/text.h"
#include "volumes/stripe_map.h"

namespace corrow::cluster {
namespace {

// The map may be that of a try which never took effect. It must not then push out copies that hold more.
bool copies_hold_more(const Findings& findings, const Stripes& stripes) {
  const auto found = findings.volumes.find(stripes.volume());
  if (found == findings.volumes.end()) return false;
  NumberSet held;
  for (const Findings::Holding& holding : found->second.holdings) held = held | holding.objects;
  return is_empty(stripes.objects() - held) && !is_empty(held - stripes.objects());
}

void put_relinked(Transaction& transaction, const Stripes& stripes, const Recoding& recoding) {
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
  *volume.mutable_recoding() = recoding;
  put_recoded(transaction, id, std::move(volume));
}

}  // namespace

void relink_recodings(Catalog& catalog, const Salvage& salvage, Findings& findings,
                      const std::function<void(Transaction&)>& precondition) {
  for (const auto& [map, bytes] : findings.maps) {
    Stripes stripes;
    check(stripes.ParseFromString(bytes), "a map with a sound checksum can be parsed");
    if (catalog.view().find(recoded_key(stripes.volume())) || copies_hold_more(findings, stripes)) continue;
    std::set<ObjectId> objects = {map};
    for (const Stripes::Cell& cell : stripes.cells()) {
      objects.insert({cell.volume(), cell.object()});
      findings.volumes[cell.volume()].data_fragments = stripes.data_fragments();
    }
    const auto is_usable = [&](ObjectId object) {
      return findings.has(object) && !is_released(catalog.view(), object);
    };
    if (!std::ranges::all_of(objects, is_usable)) continue;
    salvage.adopt(findings, objects, precondition);

    Recoding recoding;
    *recoding.mutable_map() = to_record(address_of_map(map, bytes));
    for (const ObjectId& object : objects) note_in(recoding, object);
    catalog.transact([&](Transaction& transaction) {
      precondition(transaction);
      put_relinked(transaction, stripes, recoding);
    });
  }
  catalog.view().scan<Volume>(kRecodedPrefix, [&](std::string_view key, const VolumePtr& volume) {
    findings.recoded[leading_number<uint64_t>(key.substr(kRecodedPrefix.size()), 16)] = live_objects(*volume);
  });
}

}  // namespace corrow::cluster
