#include "repair/salvage.h"

#include <algorithm>
#include <ranges>

#include "base/plain.h"
#include "base/text.h"
#include "membership/calls.h"
#include "repair/pack_code.h"
#include "volumes/holder.h"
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
// Enough of each fragment that no wrong code fits by chance.
constexpr uint32_t kSampleBytes = 256;

NumberSet held_by(const Findings::Volume& found, NodeId node, uint32_t fragment) {
  NumberSet held;
  for (const Findings::Holding& holding : found.holdings) {
    if (holding.node == node && holding.fragment == fragment) held = held | holding.objects;
  }
  return held;
}

uint32_t fragments_seen(const Findings::Volume& found) {
  uint32_t count = 1;
  for (const Findings::Holding& holding : found.holdings) count = std::max(count, holding.fragment + 1);
  return count;
}

// An object of which the most holders have a fragment.
uint32_t commonest_object(const Findings::Volume& found) {
  std::vector<NumberSet> held(found.holdings.size());  // At i: those that over i of the holders so far have.
  for (const Findings::Holding& holding : found.holdings) {
    for (size_t i = held.size() - 1; i > 0; --i) held[i] = held[i] | (held[i - 1] & holding.objects);
    held[0] = held[0] | holding.objects;
  }
  while (is_empty(held.back())) held.pop_back();
  return held.back().bounds(0);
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

// Without its code a volume gets no parity, so that repair derives nothing from a guess.
uint32_t width_of(const Findings::Volume& found, uint64_t id, uint32_t parity, size_t nodes) {
  if (tier_of(id) == kIndex) return std::clamp<uint32_t>(found.holdings.size(), Code().width(), 1 + parity);
  if (std::max(found.data_fragments, fragments_seen(found)) == 1) return Code().width();
  if (found.data_fragments == 0) return fragments_seen(found);
  return std::max(fragments_seen(found), std::min<uint32_t>(found.data_fragments + parity, nodes));
}

// It has no objects yet. A slot that no disk has anything for stays with its node in `before`, or goes to any
// other.
Volume make_volume(const Findings& findings, const Findings::Volume& found, uint64_t id,
                   const NumberSet& wanted, uint32_t parity, const Volume& before = {}) {
  constexpr NodeId kVacant = ~NodeId{0};
  std::vector<NodeId> nodes = findings.present;
  std::ranges::rotate(nodes,
                      nodes.begin() + static_cast<ptrdiff_t>(id / 2 % std::max<size_t>(nodes.size(), 1)));
  nodes.append_range(findings.absent);
  const auto width = std::max<size_t>(width_of(found, id, parity, nodes.size()), before.slots_size());
  if (nodes.size() < width)
    fail(Fault::kRetry, "a volume needs {} nodes, and there are {}", width, nodes.size());

  Volume volume;
  volume.set_data_fragments(found.data_fragments > 0 ? found.data_fragments : fragments_seen(found));
  volume.set_code_unknown(found.data_fragments == 0 && tier_of(id) == kRaw);
  for (size_t slot = 0; slot < width; ++slot) volume.add_slots()->set_node(kVacant);
  for (auto [index, slot] : std::views::enumerate(*volume.mutable_slots()))
    slot.set_node(best_holder(found, volume, index, wanted, 0).value_or(kVacant));
  const auto is_free = [&](NodeId node) { return !slot_of(volume, node); };
  for (auto [slot, earlier] : std::views::zip(*volume.mutable_slots(), before.slots())) {
    if (slot.node() == kVacant && is_free(earlier.node())) slot.set_node(earlier.node());
  }
  for (Slot& slot : *volume.mutable_slots()) {
    if (slot.node() == kVacant) slot.set_node(*std::ranges::find_if(nodes, is_free));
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
  if (volume == volumes.end() || volume->second.data_fragments == 0) return false;
  std::set<uint32_t> fragments;
  for (const Holding& holding : volume->second.holdings) {
    if (contains(holding.objects, object.number)) fragments.insert(holding.fragment);
  }
  return fragments.size() >= volume->second.data_fragments;
}

std::set<NodeId> Findings::lacking() const {
  std::set<NodeId> nodes = with_new_disks;
  nodes.insert_range(absent);
  nodes.insert_range(unread | std::views::keys);
  return nodes;
}

bool Findings::is_complete() const { return lacking().size() <= Code().parity; }

void Salvage::serve() {
  context_.peers.serve(std::string(kListMethod), [this](const Bytes& request, const std::stop_token&) {
    return list_disks(leading_number<uint64_t>(request)).SerializeAsString();
  });
}

void Salvage::list_volume(FragmentStore& store, uint64_t volume, DiskListing& listing) const {
  const VolumePtr record = context_.map.volume(volume);
  std::map<uint32_t, std::vector<FragmentId>> fragments;
  for (const FragmentStore::Entry& entry : store.list(volume)) {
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
          if (!(record && contains(record->committed(), id.object)) && !store.verify(id, [](size_t) {}))
            continue;
          FragmentFile file = store.open(id);
          if (Bytes label = read_label(file); !label.empty())
            (*holding.mutable_labels())[id.object] = std::move(label);
        } else if (fragment == 0 && objects.empty()) {
          Bytes head(sizeof(PackHead), '\0');
          store.open(id).read_blocks(0, head);
          holding.set_data_fragments(data_fragments_in_head(head));
        }
        objects.push_back(id.object);
      } catch (const Error& error) {
        if (error.fault() != Fault::kMissing) throw;
      }
    }
    *holding.mutable_objects() = set_of(std::move(objects));
  }
}

DiskListing Salvage::list_disks(uint64_t first_volume) const {
  const std::vector<Disks::Store> stores = context_.store.stores();
  const auto deadline = Clock::now() + kListFor;
  const std::set<uint64_t> volumes(std::from_range, context_.store.volumes());
  DiskListing listing;
  for (auto at = volumes.lower_bound(first_volume); at != volumes.end(); ++at) {
    if (*at != first_volume && (Clock::now() > deadline || listing.ByteSizeLong() > kListingBytes)) {
      listing.set_next(*at);
      break;
    }
    for (const Disks::Store& store : stores) list_volume(*store, *at, listing);
  }
  for (const Disks::Report& disk : context_.store.report()) {
    if (!disk.device) listing.add_unread(disk.folder);
    if (disk.is_new) listing.set_has_new_disk(true);
  }
  if (stores != context_.store.stores()) fail(Fault::kMissing, "a disk came or went while it was listed");
  return listing;
}

bool Salvage::is_first_node() const {
  const auto roster = context_.map.roster();
  return std::ranges::none_of(roster->nodes,
                              [&](const auto& node) { return node.second.up && node.first < context_.self; });
}

// `found` has what the heads of its first fragments say. Those of stripes may be heads of the packs within.
uint32_t Salvage::find_code(uint64_t id, const Findings::Volume& found) const {
  if (tier_of(id) == kIndex) return 1;
  if (const VolumePtr record = context_.map.volume(id); record && !record->code_unknown())
    return record->data_fragments();
  if (found.data_fragments > 1) return found.data_fragments;
  if (fragments_seen(found) == 1) return found.holdings.size() > 1 ? 1 : found.data_fragments;

  const uint32_t object = commonest_object(found);
  std::map<uint32_t, Bytes> starts;
  for (const Findings::Holding& holding : found.holdings) {
    if (!contains(holding.objects, object)) continue;
    const Range range{
        .id = {id, object, holding.fragment}, .length = kSampleBytes, .purpose = Range::kRepair};
    const Reply reply =
        context_.peers
            .start_call(holding.node, kReadMethod, Bytes(bytes_of(std::span(&range, 1))), kListTimeout)
            .get();
    if (!reply) throw reply.error();
    if (!reply->ends_with(bytes_of(std::span(&kUnreadable, 1))))
      starts[holding.fragment] = reply->substr(0, kSampleBytes);
  }
  return infer_data_fragments(starts, context_.options.raw_data_fragments);
}

Findings Salvage::survey(const std::function<void(size_t)>& progress) const {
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
  while (asked > 0) {
    progress(findings.volumes.size());
    for (const Calls::Answer& answer : calls.wait(100ms)) {
      --asked;
      const auto node = static_cast<NodeId>(answer.tag);
      DiskListing listing;
      if (!answer.reply || !listing.ParseFromString(*answer.reply)) {
        findings.absent.push_back(node);
        continue;
      }
      for (const std::string& folder : listing.unread()) findings.unread.emplace(node, folder);
      if (listing.has_new_disk()) findings.with_new_disks.insert(node);
      for (const DiskListing::Holding& holding : listing.holdings()) {
        if (is_empty(holding.objects())) continue;
        Findings::Volume& volume = findings.volumes[holding.volume()];
        volume.holdings.push_back({node, holding.fragment(), holding.objects()});
        volume.data_fragments = std::max(volume.data_fragments, holding.data_fragments());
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
    progress(findings.volumes.size());
    volume.data_fragments = find_code(id, volume);
  }
  std::ranges::sort(findings.present);
  std::ranges::sort(findings.absent);
  return findings;
}

void Salvage::adopt(const Findings& findings, const std::set<ObjectId>& objects,
                    const Precondition& precondition) const {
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
            record ? *record : make_volume(findings, found, id, added, context_.options.raw_parity_fragments);
        add_objects(volume, found, added);
        transaction.put(volume_key(id), std::move(volume));
      }
    });
  }
}

void Salvage::reseat(const Findings& findings, const Precondition& precondition) const {
  const auto roster = context_.map.roster();
  for (const auto& [id, found] : findings.volumes) {
    const auto gains = [&](const Volume& volume) {
      if (!volume.sealed()) return false;
      if (volume.code_unknown()) return true;
      const auto is_found = [&](uint32_t number) { return findings.has({id, number}); };
      return std::ranges::any_of(numbers_in(roster->stranded(volume)), is_found);
    };
    if (const VolumePtr volume = context_.map.volume(id); !volume || !gains(*volume)) continue;
    context_.catalog.transact([&](Transaction& transaction) {
      precondition(transaction);
      edit_volume(transaction, id, [&](Volume& volume) {
        if (!gains(volume)) return false;
        const NumberSet live = live_objects(volume);
        Volume fresh = make_volume(findings, found, id, live, context_.options.raw_parity_fragments, volume);
        add_objects(fresh, found, live);
        volume.set_data_fragments(fresh.data_fragments());
        volume.set_code_unknown(fresh.code_unknown());
        *volume.mutable_slots() = fresh.slots();
        return true;
      });
    });
  }
}

}  // namespace corrow::cluster
