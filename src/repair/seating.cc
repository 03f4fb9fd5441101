#include "repair/seating.h"

#include <algorithm>
#include <ranges>

#include "volumes/pack.h"
#include "volumes/roster.h"

namespace corrow::cluster {
namespace {

constexpr NodeId kVacant = ~NodeId{0};

const Findings::Volume& found_of(const Findings& findings, uint64_t id) {
  static const Findings::Volume kNothing;
  return findings.volumes.contains(id) ? findings.volumes.at(id) : kNothing;
}

// A node may have fragments for several slots, as after a repair, and can take only one. So the fullest
// holdings choose first, and a node moves on only if another can take its slot with as much.
class Matching {
 public:
  Matching(Volume& volume, const Findings::Volume& found, const NumberSet& wanted) : volume_(volume) {
    for (const Findings::Holding& holding : found.holdings) {
      const size_t count = numbers_in(holding.objects & wanted).size();
      for (int slot = 0; slot < volume.slots_size() && count > 0; ++slot) {
        if (holding.fragment == fragment_in_slot(volume, slot))
          offers_.push_back({count, slot, holding.node});
      }
    }
    std::ranges::stable_sort(offers_, std::greater(), &Offer::count);
  }

  // The slots are all vacant.
  void fill() {
    for (const Offer& offer : offers_) {
      std::set<NodeId> tried;
      if (volume_.slots(offer.slot).node() == kVacant) seat(offer.slot, offer.count, tried);
    }
  }

 private:
  struct Offer {
    size_t count;
    int slot;
    NodeId node;
  };

  bool seat(int slot, size_t least, std::set<NodeId>& tried) {
    for (const Offer& offer : offers_) {
      if (offer.slot != slot || offer.count < least || !tried.insert(offer.node).second) continue;
      if (const auto held = slot_of(volume_, offer.node); held && !seat(*held, counts_[*held], tried))
        continue;
      volume_.mutable_slots(slot)->set_node(offer.node);
      counts_[slot] = offer.count;
      return true;
    }
    return false;
  }

  Volume& volume_;
  std::vector<Offer> offers_;
  std::map<int, size_t> counts_;  // By slot: how much its node has.
};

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
  if (std::max(found.data_fragments, found.fragments_seen()) == 1) return Code().width();
  if (found.data_fragments == 0) return found.fragments_seen();
  return std::max(found.fragments_seen(), std::min<uint32_t>(found.data_fragments + parity, nodes));
}

// It has no objects yet. A slot that no disk has anything for stays with its node in `before`, or goes to any
// other.
Volume seat_holders(const Findings& findings, uint64_t id, const NumberSet& wanted, uint32_t parity,
                    const Volume& before) {
  const Findings::Volume& found = found_of(findings, id);
  std::vector<NodeId> nodes = findings.present;
  std::ranges::rotate(nodes,
                      nodes.begin() + static_cast<ptrdiff_t>(id / 2 % std::max<size_t>(nodes.size(), 1)));
  nodes.append_range(findings.absent);
  const auto width = std::max<size_t>(width_of(found, id, parity, nodes.size()), before.slots_size());
  if (nodes.size() < width)
    fail(Fault::kRetry, "a volume needs {} nodes, and there are {}", width, nodes.size());

  Volume volume;
  volume.set_data_fragments(found.data_fragments > 0 ? found.data_fragments : found.fragments_seen());
  volume.set_code_unknown(found.data_fragments == 0 && tier_of(id) == kRaw);
  for (size_t slot = 0; slot < width; ++slot) volume.add_slots()->set_node(kVacant);
  Matching(volume, found, wanted).fill();
  const auto is_free = [&](NodeId node) { return !slot_of(volume, node); };
  for (auto [slot, earlier] : std::views::zip(*volume.mutable_slots(), before.slots())) {
    if (slot.node() == kVacant && is_free(earlier.node())) slot.set_node(earlier.node());
  }
  for (Slot& slot : *volume.mutable_slots()) {
    if (slot.node() == kVacant) slot.set_node(*std::ranges::find_if(nodes, is_free));
  }
  return volume;
}

NumberSet found_in_slot(const Volume& volume, int slot, const Findings::Volume& found) {
  return found.held_by(volume.slots(slot).node(), fragment_in_slot(volume, slot));
}

// The heartbeats in a backup don't say what is in reach.
NumberSet out_of_reach(Volume volume, const Findings::Volume& found, bool heeds_marks) {
  const NumberSet live = live_objects(volume);
  Roster answering;
  for (auto [index, slot] : std::views::enumerate(*volume.mutable_slots())) {
    answering.nodes[slot.node()].up = true;
    if (!heeds_marks) slot.clear_missing();
    *slot.mutable_missing() = slot.missing() | (live - found_in_slot(volume, index, found));
  }
  return answering.stranded(volume);
}

}  // namespace

Volume make_volume(const Findings& findings, uint64_t id, const NumberSet& objects, uint32_t parity) {
  Volume volume = seat_holders(findings, id, objects, parity, {});
  add_objects(volume, findings, id, objects);
  return volume;
}

void add_objects(Volume& volume, const Findings& findings, uint64_t id, const NumberSet& added) {
  const Findings::Volume& found = found_of(findings, id);
  volume.set_sealed(true);
  *volume.mutable_committed() = volume.committed() | added;
  for (auto [index, slot] : std::views::enumerate(*volume.mutable_slots())) {
    const uint32_t fragment = fragment_in_slot(volume, index);
    slot.clear_heir();  // It would not copy them.
    const NumberSet held = found.held_by(slot.node(), fragment) & added;
    *slot.mutable_missing() = slot.missing() | (added - held);
    // The slot has moved since the backup.
    if (const auto holder = best_holder(found, volume, index, added, numbers_in(held).size())) {
      slot.set_former(slot.node());
      slot.set_node(*holder);
      *slot.mutable_missing() = live_objects(volume) - found.held_by(*holder, fragment);
    }
  }
}

bool needs_reseating(const Volume& volume, const Findings& findings, uint64_t id) {
  if (!volume.sealed()) return false;
  if (volume.code_unknown()) return true;
  return std::ranges::any_of(numbers_in(out_of_reach(volume, found_of(findings, id), /*heeds_marks=*/false)),
                             [&](uint32_t number) { return findings.has({id, number}); });
}

bool drop_stale_marks(Volume& volume, const Findings& findings, uint64_t id) {
  const Findings::Volume& found = found_of(findings, id);
  const NumberSet hidden =
      out_of_reach(volume, found, /*heeds_marks=*/true) - out_of_reach(volume, found, /*heeds_marks=*/false);
  if (is_empty(hidden)) return false;
  for (auto [index, slot] : std::views::enumerate(*volume.mutable_slots()))
    *slot.mutable_missing() = slot.missing() - (hidden & found_in_slot(volume, index, found));
  return true;
}

void reseat_volume(Volume& volume, const Findings& findings, uint64_t id, uint32_t parity) {
  const NumberSet live = live_objects(volume);
  Volume fresh = seat_holders(findings, id, live, parity, volume);
  add_objects(fresh, findings, id, live);
  volume.set_data_fragments(fresh.data_fragments());
  volume.set_code_unknown(fresh.code_unknown());
  *volume.mutable_slots() = fresh.slots();
}

}  // namespace corrow::cluster
