#include "repair/salvage.h"

#include <algorithm>
#include <ranges>

#include "base/plain.h"
#include "base/text.h"
#include "membership/calls.h"
#include "volumes/label.h"
#include "volumes/pack.h"
#include "volumes/stripe_map.h"

namespace corrow::cluster {
namespace {

// The request is the first volume to list, in decimal. The reply is a DiskListing.
constexpr std::string_view kListMethod = "storage.list";
constexpr Duration kListTimeout = 60s;
constexpr Duration kListFor = 2s;
constexpr size_t kListingBytes = 1 << 20;
constexpr size_t kVolumesAtOnce = 256;

// 0 unless the pack has a head.
uint32_t data_fragments_of(const FragmentFile& pack) {
  PackHead head;
  const std::span<char> bytes = room_in(std::span(&head, 1));
  pack.read_blocks(0, bytes);
  return checksum({bytes.data(), bytes.size()}) == PackHead::kResidue ? head.data_fragments : 0;
}

NumberSet held_by(const Findings::Volume& found, NodeId node, uint32_t fragment) {
  for (const Findings::Holding& holding : found.holdings) {
    if (holding.node == node && holding.fragment == fragment) return holding.objects;
  }
  return {};
}

// The node outside the volume that has the most of `wanted` for the slot, and more than `least`.
std::optional<NodeId> best_holder(const Findings::Volume& found, const Volume& volume, int slot,
                                  const NumberSet& wanted, size_t least) {
  std::optional<NodeId> best;
  for (const Findings::Holding& holding : found.holdings) {
    if (holding.fragment != fragment_in_slot(volume, slot) || slot_of(volume, holding.node)) continue;
    if (const size_t count = numbers_in(holding.objects & wanted).size(); count > least) {
      least = count;
      best = holding.node;
    }
  }
  return best;
}

// Slots that no disk has anything for go to any other nodes.
Volume make_volume(const Findings::Volume& found, uint64_t id, const NumberSet& wanted, uint32_t parity,
                   std::span<const NodeId> nodes) {
  constexpr NodeId kVacant = ~NodeId{0};
  Volume volume;
  volume.set_data_fragments(found.data_fragments);
  uint32_t width = Code().width();
  if (found.data_fragments > 1) {
    width = found.data_fragments + parity;
    for (const Findings::Holding& holding : found.holdings) width = std::max(width, holding.fragment + 1);
  } else if (tier_of(id) == kIndex) {
    width = std::clamp<uint32_t>(found.holdings.size(), width, 1 + parity);
  }
  for (uint32_t slot = 0; slot < width; ++slot) volume.add_slots()->set_node(kVacant);
  for (auto [index, slot] : std::views::enumerate(*volume.mutable_slots()))
    slot.set_node(best_holder(found, volume, index, wanted, 0).value_or(kVacant));
  if (nodes.size() < width)
    fail(Fault::kRetry, "a volume needs {} nodes, and {} answer", width, nodes.size());
  size_t next = id / 2;
  for (Slot& slot : *volume.mutable_slots()) {
    while (slot.node() == kVacant) {
      if (const NodeId node = nodes[next++ % nodes.size()]; !slot_of(volume, node)) slot.set_node(node);
    }
  }
  return volume;
}

void add_objects(Volume& volume, const Findings::Volume& found, const NumberSet& added) {
  volume.set_sealed(true);
  *volume.mutable_committed() = volume.committed() | added;
  for (auto [index, slot] : std::views::enumerate(*volume.mutable_slots())) {
    const uint32_t fragment = fragment_in_slot(volume, index);
    slot.clear_heir();  // It would not copy them.
    const NumberSet held = held_by(found, slot.node(), fragment) & added;
    *slot.mutable_missing() = slot.missing() | (added - held);
    // The slot has moved since the backup.
    if (const auto holder = best_holder(found, volume, index, added, numbers_in(held).size())) {
      slot.set_former(slot.node());
      slot.set_node(*holder);
      *slot.mutable_missing() = live_objects(volume) - held_by(found, *holder, fragment);
    }
  }
}

}  // namespace

bool Findings::has(ObjectId object) const {
  if (recoded.contains(object.volume)) return contains(recoded.at(object.volume), object.number);
  const auto volume = volumes.find(object.volume);
  if (volume == volumes.end()) return false;
  std::set<uint32_t> fragments;
  for (const Holding& holding : volume->second.holdings) {
    if (contains(holding.objects, object.number)) fragments.insert(holding.fragment);
  }
  return fragments.size() >= volume->second.data_fragments;
}

void Salvage::serve() {
  context_.peers.serve(std::string(kListMethod), [this](const Bytes& request, const std::stop_token&) {
    return list_disk(leading_number<uint64_t>(request)).SerializeAsString();
  });
}

void Salvage::list_volume(uint64_t volume, DiskListing& listing) const {
  const VolumePtr record = context_.map.volume(volume);
  std::map<uint32_t, std::vector<FragmentId>> fragments;
  for (const FragmentStore::Entry& entry : context_.store.list(volume)) {
    if (entry.finished) fragments[entry.id.index].push_back(entry.id);
  }
  for (const auto& [fragment, ids] : fragments) {
    DiskListing::Holding& holding = *listing.add_holdings();
    holding.set_volume(volume);
    holding.set_fragment(fragment);
    std::vector<uint32_t> objects;
    for (const FragmentId& id : ids) {
      try {
        if (tier_of(volume) == kIndex) {
          // A power cut may have torn it. A pack is synced before anything names it.
          if (!(record && contains(record->committed(), id.object)) &&
              !context_.store.verify(id, [](size_t) {}))
            continue;
          FragmentFile file = context_.store.open(id);
          if (Bytes label = read_label(file); !label.empty())
            (*holding.mutable_labels())[id.object] = std::move(label);
        } else if (fragment == 0 && objects.empty()) {
          holding.set_data_fragments(data_fragments_of(context_.store.open(id)));
        }
        objects.push_back(id.object);
      } catch (const Error& error) {
        if (error.fault() != Fault::kMissing) throw;
      }
    }
    *holding.mutable_objects() = set_of(std::move(objects));
  }
}

DiskListing Salvage::list_disk(uint64_t first_volume) const {
  const auto deadline = Clock::now() + kListFor;
  const std::set<uint64_t> volumes(std::from_range, context_.store.volumes());
  DiskListing listing;
  for (auto at = volumes.lower_bound(first_volume); at != volumes.end(); ++at) {
    if (*at != first_volume && (Clock::now() > deadline || listing.ByteSizeLong() > kListingBytes)) {
      listing.set_next(*at);
      break;
    }
    list_volume(*at, listing);
  }
  return listing;
}

bool Salvage::is_first_node() const {
  const auto roster = context_.map.roster();
  return std::ranges::none_of(roster->nodes,
                              [&](const auto& node) { return node.second.up && node.first < context_.self; });
}

Findings Salvage::survey(const std::stop_token& stop) const {
  Calls calls(context_.peers);
  size_t asked = 0;
  const auto ask = [&](NodeId node, uint64_t first_volume) {
    calls.start(node, node, kListMethod, std::to_string(first_volume), kListTimeout);
    ++asked;
  };
  for (const NodeAddress& node : directory_.all()) {
    const auto member = context_.catalog.view().get<Member>(member_key(node.id));
    if (!member || !member->removed()) ask(node.id, 0);
  }
  Findings findings;
  std::map<uint64_t, uint32_t> stated;
  while (asked > 0) {
    if (stop.stop_requested()) fail(Fault::kRetry, "the node is stopping");
    for (const Calls::Answer& answer : calls.wait(100ms)) {
      --asked;
      const auto node = static_cast<NodeId>(answer.tag);
      DiskListing listing;
      if (!answer.reply || !listing.ParseFromString(*answer.reply)) {
        findings.absent.push_back(node);
        continue;
      }
      for (const DiskListing::Holding& holding : listing.holdings()) {
        Findings::Volume& volume = findings.volumes[holding.volume()];
        volume.holdings.push_back({node, holding.fragment(), holding.objects()});
        if (holding.fragment() > 0) volume.data_fragments = context_.options.raw_data_fragments;
        if (holding.data_fragments() > 0) stated[holding.volume()] = holding.data_fragments();
        for (const auto& [number, label] : holding.labels()) {
          if (label.starts_with(kMapMark)) {
            findings.maps.try_emplace({holding.volume(), number}, label.substr(kMapMark.size()));
          } else {
            findings.labels.try_emplace({holding.volume(), number}, label);
          }
        }
      }
      if (listing.has_next()) {
        ask(node, listing.next());
      } else {
        findings.present.push_back(node);
      }
    }
  }
  for (auto& [id, volume] : findings.volumes) {
    if (const VolumePtr record = context_.map.volume(id)) {
      volume.data_fragments = record->data_fragments();
    } else if (stated.contains(id)) {
      volume.data_fragments = stated[id];
    }
  }
  std::ranges::sort(findings.present);
  std::ranges::sort(findings.absent);
  return findings;
}

void Salvage::adopt(const Findings& findings, const std::set<ObjectId>& objects,
                    const std::function<void(Transaction&)>& precondition) const {
  std::map<uint64_t, std::vector<uint32_t>> numbers;
  for (const ObjectId& object : objects) numbers[object.volume].push_back(object.number);
  const Findings::Volume nothing;
  for (const auto some : numbers | std::views::chunk(kVolumesAtOnce)) {
    context_.catalog.transact([&](Transaction& transaction) {
      precondition(transaction);
      for (const auto& [id, of_volume] : some) {
        if (findings.recoded.contains(id)) continue;
        const auto record = transaction.get<Volume>(volume_key(id));
        const NumberSet added = set_of(of_volume) - (record ? record->committed() : NumberSet());
        if (is_empty(added)) continue;
        const Findings::Volume& found = findings.volumes.contains(id) ? findings.volumes.at(id) : nothing;
        Volume volume =
            record ? *record
                   : make_volume(found, id, added, context_.options.raw_parity_fragments, findings.present);
        add_objects(volume, found, added);
        transaction.put(volume_key(id), std::move(volume));
      }
    });
  }
}

}  // namespace corrow::cluster
