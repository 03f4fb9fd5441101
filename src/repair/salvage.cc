#include "repair/salvage.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/plain.h"
#include "base/text.h"
#include "catalog/node_keys.h"
#include "catalog/restore.h"
#include "membership/calls.h"
#include "repair/pack_code.h"
#include "repair/seating.h"
#include "volumes/holder.h"
#include "volumes/label.h"
#include "volumes/pack.h"
#include "volumes/stripe_map.h"

namespace corrow::cluster {
namespace {

// The request is the first volume to list, in decimal. The reply is a DiskListing.
constexpr std::string_view kListMethod = "storage.list";
constexpr Duration kListTimeout = 60s;
constexpr Duration kListFor = 250ms;  // What a node loses when it restarts.
constexpr Duration kAskAgainAfter = 100ms;
constexpr size_t kListingBytes = 1 << 20;
constexpr size_t kVolumesAtOnce = 256;
// Enough of each fragment that no wrong code fits by chance.
constexpr uint32_t kSampleBytes = 256;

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

// Segments have more than three copies only in a cluster that is large enough to code its records. Any other
// that is found is a spare.
uint32_t parity_for(const StorageOptions& options, const Findings& findings, uint64_t id) {
  const Code code{options.raw_data_fragments, options.raw_parity_fragments};
  const bool codes = code.data > 1 && findings.all_machines() >= code.width() + 2;
  return tier_of(id) == kRaw || codes ? code.parity : Code().parity;
}

// How far one node's listing has got. One that fails is asked again from there, for as long as the survey
// lasts.
struct Lister {
  // Null if the call failed.
  void note(const DiskListing* listing) {
    is_asked = false;
    if (!listing) {
      failed_at = Clock::now();
      return;
    }
    if (next == 0) disks.insert_range(listing->disks());
    std::erase_if(disks, [&](uint64_t disk) { return !std::ranges::contains(listing->disks(), disk); });
    next = listing->has_next() ? std::optional(listing->next()) : std::nullopt;
    answered_at = Clock::now();
  }

  // One that has begun gets time to restart.
  bool is_awaited(Duration patience) const {
    return next && (failed_at <= answered_at || (next != 0 && Clock::now() - answered_at < patience));
  }

  std::optional<uint64_t> next = 0;  // nullopt once it is complete.
  std::set<uint64_t> disks;          // Those in service for all of it.
  bool is_asked = false;
  Clock::time_point answered_at = Clock::time_point::min();
  Clock::time_point failed_at = Clock::time_point::min();
};

Duration median_time(const std::map<NodeId, Lister>& listers, Clock::time_point start) {
  std::vector<Duration> times;
  for (const Lister& lister : listers | std::views::values) {
    if (!lister.next) times.push_back(lister.answered_at - start);
  }
  std::ranges::sort(times);
  return times.empty() ? Duration() : times[(times.size() - 1) / 2];
}

void add_label(Findings& findings, ObjectId object, const Bytes& label) {
  if (label.starts_with(kMapMark)) {
    findings.maps.try_emplace(object, label.substr(kMapMark.size()));
  } else {
    findings.labels.try_emplace(object, label);
  }
}

void add_listing(Findings& findings, NodeId node, const DiskListing& listing) {
  for (const std::string& folder : listing.unread()) findings.unread.emplace(node, folder);
  if (listing.has_new_disk()) findings.with_new_disks.insert(node);
  if (listing.has_memo()) findings.memo = merged(findings.memo, listing.memo());
  for (const Memo& memo : each_epoch_of(listing.memo()))
    findings.removed_users.insert_range(memo.removed_users());
  for (const DiskListing::Holding& holding : listing.holdings()) {
    if (is_empty(holding.objects())) continue;
    Findings::Volume& volume = findings.volumes[holding.volume()];
    volume.holdings.push_back({node, holding.fragment(), holding.objects()});
    volume.data_fragments = std::max(volume.data_fragments, holding.data_fragments());
    for (const auto& [number, label] : holding.labels())
      add_label(findings, {holding.volume(), number}, label);
  }
}

}  // namespace

void Salvage::serve() {
  context_.peers.serve(std::string(kListMethod), [this](const Bytes& request, const std::stop_token&) {
    return list_disks(request).SerializeAsString();
  });
}

// `room` is for labels.
void Salvage::list_volume(FragmentStore& store, uint64_t volume, size_t& room, DiskListing& listing) const {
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
          if (Bytes label = read_label(file); label.size() > room) {
            DiskListing::Span& span = (*holding.mutable_unsent_labels())[id.object];
            span.set_offset(file.length() - kLabelTrailerBytes - label.size());
            span.set_length(label.size());
          } else if (!label.empty()) {
            room -= label.size();
            (*holding.mutable_labels())[id.object] = std::move(label);
          }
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

DiskListing Salvage::list_disks(std::string_view request) const {
  const auto first_volume = leading_number<uint64_t>(request);
  size_t room = kCallBytes;
  const std::vector<Disks::Store> stores = context_.store.stores();
  // This may be an old image, and the disk itself must not count as read with it.
  if (pending_recovery(context_.catalog.view())) context_.store.relabel();
  context_.store.need_all();  // Whatever is listed may be adopted.
  const auto deadline = Clock::now() + kListFor;
  const std::set<uint64_t> volumes(std::from_range, context_.store.volumes());
  DiskListing listing;
  for (auto at = volumes.lower_bound(first_volume); at != volumes.end(); ++at) {
    if (*at != first_volume && (Clock::now() > deadline || listing.ByteSizeLong() > kListingBytes)) {
      listing.set_next(*at);
      break;
    }
    for (const Disks::Store& store : stores) list_volume(*store, *at, room, listing);
  }
  for (const Disks::Report& disk : context_.store.report()) {
    if (!disk.device) listing.add_unread(disk.folder);
    if (disk.is_new) listing.set_has_new_disk(true);
    if (disk.label != 0) listing.add_disks(disk.label);
  }
  if (first_volume == 0) {
    for (const NodeAddress& node : directory_.all()) listing.add_nodes(node.id);
    for (const Memo& memo : memos_.on_all_disks()) {
      recall_removals(memo);
      *listing.mutable_memo() = merged(listing.memo(), memo);
    }
  }
  if (stores != context_.store.stores()) fail(Fault::kMissing, "a disk came or went while it was listed");
  return listing;
}

std::vector<NodeId> Salvage::nodes_up() const {
  std::vector<NodeId> nodes;
  const auto roster = context_.map.roster();
  for (const auto& [node, state] : roster->nodes) {
    if (state.up) nodes.push_back(node);
  }
  std::ranges::sort(nodes);
  return nodes;
}

bool Salvage::is_first_node() const {
  const std::vector<NodeId> up = nodes_up();
  return up.empty() || up.front() >= context_.self;
}

std::optional<Bytes> Salvage::read_from(NodeId node, FragmentId id, uint32_t offset, uint32_t length) const {
  const Range range{.id = id, .offset = offset, .length = length, .purpose = Range::kRepair};
  const Reply reply =
      context_.peers.start_call(node, kReadMethod, Bytes(bytes_of(std::span(&range, 1))), kListTimeout).get();
  if (!reply) throw reply.error();
  if (reply->ends_with(bytes_of(std::span(&kUnreadable, 1)))) return std::nullopt;
  return reply->substr(0, length);
}

// Throws kRetry. The next listing then shows what has become of the holders.
Bytes Salvage::fetch_label(ObjectId object, const std::map<NodeId, DiskListing::Span>& holders) const {
  for (const auto& [node, span] : holders) {
    Bytes label;
    try {
      while (label.size() < span.length()) {
        const auto piece = read_from(node, {object.volume, object.number, 0}, span.offset() + label.size(),
                                     std::min(kCallBytes, span.length() - label.size()));
        if (!piece) break;
        label += *piece;
      }
    } catch (const Error& error) {
      spdlog::debug("node {} does not give a note: {}", node, error.what());
    }
    if (label.size() == span.length()) return label;
  }
  fail(Fault::kRetry, "a note in volume {:016x} can no longer be read", object.volume);
}

// `found` has what the heads of its first fragments say. Those of stripes may be heads of the packs within.
uint32_t Salvage::find_code(uint64_t id, const Findings::Volume& found) const {
  if (tier_of(id) == kIndex) return 1;
  if (const VolumePtr record = context_.map.volume(id); record && !record->code_unknown())
    return record->data_fragments();
  if (found.data_fragments > 1) return found.data_fragments;
  if (found.fragments_seen() == 1) return found.holdings.size() > 1 ? 1 : found.data_fragments;

  const uint32_t object = commonest_object(found);
  std::map<uint32_t, Bytes> starts;
  for (const Findings::Holding& holding : found.holdings) {
    if (!contains(holding.objects, object)) continue;
    if (auto start = read_from(holding.node, {id, object, holding.fragment}, 0, kSampleBytes))
      starts[holding.fragment] = *std::move(start);
  }
  return infer_data_fragments(starts, context_.options.raw_data_fragments);
}

Findings Salvage::survey(const std::function<void(size_t)>& progress) const {
  const auto start = Clock::now();
  Findings findings;
  std::map<ObjectId, std::map<NodeId, DiskListing::Span>> unsent;
  std::map<NodeId, Lister> listers;
  const std::set<NodeId> unlisted = context_.options.unlisted();
  const auto hear_of = [&](NodeId node) {
    const auto member = context_.catalog.view().get<Member>(member_key(node));
    if (member ? !member->removed() : !unlisted.contains(node)) listers.try_emplace(node);
  };
  for (const NodeAddress& node : directory_.all()) hear_of(node.id);

  const auto is_awaited = [&](const Lister& lister) {
    return lister.is_awaited(context_.options.down_after);
  };
  for (Calls calls(context_.peers); std::ranges::any_of(listers | std::views::values, is_awaited);) {
    progress(findings.volumes.size());
    for (auto& [node, lister] : listers) {
      if (!lister.next || lister.is_asked || Clock::now() < lister.failed_at + kAskAgainAfter) continue;
      calls.start(node, node, kListMethod, std::to_string(*lister.next), kListTimeout);
      lister.is_asked = true;
    }
    for (const Calls::Answer& answer : calls.wait(kAskAgainAfter)) {
      const auto node = static_cast<NodeId>(answer.tag);
      DiskListing listing;
      const bool answered = answer.reply && listing.ParseFromString(*answer.reply);
      listers[node].note(answered ? &listing : nullptr);
      add_listing(findings, node, listing);
      std::ranges::for_each(listing.nodes(), hear_of);
      for (const DiskListing::Holding& holding : listing.holdings()) {
        for (const auto& [number, span] : holding.unsent_labels())
          unsent[{holding.volume(), number}][node] = span;
      }
    }
  }
  findings.machines = Machines(directory_.all());
  findings.listing_time = median_time(listers, start);
  for (const NodeId node : findings.memo.members()) listers.try_emplace(node);
  for (const auto& [node, lister] : listers) {
    if (!lister.next) {
      findings.present.push_back(node);
      findings.disks.insert_range(lister.disks);
      if (lister.disks.empty()) findings.unlabelled.insert(node);
    } else if (!findings.memo.removed_members().contains(node)) {
      findings.absent.push_back(node);
    }
  }
  for (const auto& [object, holders] : unsent) {
    progress(findings.volumes.size());
    if (!findings.labels.contains(object) && !findings.maps.contains(object))
      add_label(findings, object, fetch_label(object, holders));
  }
  for (auto& [id, volume] : findings.volumes) {
    progress(findings.volumes.size());
    volume.data_fragments = find_code(id, volume);
  }
  return findings;
}

void Salvage::seal(const Precondition& precondition) const {
  std::vector<uint64_t> open;
  context_.map.volumes()([&](uint64_t id, const VolumePtr& volume) {
    if (!volume->sealed()) open.push_back(id);
  });
  for (const auto some : open | std::views::chunk(kVolumesAtOnce)) {
    context_.catalog.transact([&](Transaction& transaction) {
      precondition(transaction);
      for (const uint64_t id : some) {
        edit_volume(transaction, id, [](Volume& volume) {
          volume.set_sealed(true);
          return true;
        });
      }
    });
  }
}

// One that has started since the restore has thereby come back, if its key still counts.
void Salvage::retire(const Findings& findings, const Precondition& precondition) const {
  for (const auto& [node, removed] : findings.memo.removed_members()) {
    const std::string key = member_key(node);
    const auto is_owed = [&](const CatalogView& view) {
      const Record* saved = view.find(key);
      if (saved && saved->as<Member>()->removed()) return false;
      return is_retired(view, node) ||
             (!std::ranges::contains(findings.present, node) &&
              (!saved || saved->changed() <= last_restore(view)->restore().revision()));
    };
    if (!is_owed(context_.catalog.view())) continue;
    context_.catalog.transact([&](Transaction& transaction) {
      precondition(transaction);
      if (is_owed(transaction.unguarded())) transaction.put(key, removed);
    });
  }
}

void Salvage::recall_removals(const Memo& memo) const {
  std::ranges::for_each(memo.removed_users(), context_.options.recall_removal);
  retire_late(memo);
}

// The memo may be an old one, so it yields to any other word. A node that has run since may hold new data.
void Salvage::retire_late(const Memo& memo) const {
  for (const auto& [node, removed] : memo.removed_members()) {
    const std::string key = member_key(node);
    const auto is_owed = [&](const CatalogView& view) {
      if (memo.epoch() >= epoch_of(view) || pending_recovery(view) || is_reinstated(view, node)) return false;
      const Record* saved = view.find(key);
      if (saved == nullptr) return true;
      const auto member = saved->as<Member>();
      return !member->removed() &&
             (member->incarnation() == 0 || saved->changed() <= last_restore(view)->restore().revision());
    };
    if (!is_owed(context_.catalog.view())) continue;
    context_.catalog.transact([&](Transaction& transaction) {
      transaction.get<Member>(key);
      if (!is_owed(transaction.unguarded())) return;
      transaction.put(key, removed);
      revoke_key(transaction, node);
    });
  }
}

void Salvage::enter_absent(const Findings& findings, const Precondition& precondition) const {
  for (const NodeId node : findings.absent) {
    const auto address = directory_.find(node);
    if (!address) continue;
    context_.catalog.transact([&](Transaction& transaction) {
      precondition(transaction);
      if (!transaction.get<Member>(member_key(node))) transaction.put(member_key(node), member_at(*address));
    });
  }
}

void Salvage::undo_excess_drains(const Findings& findings, const Precondition& precondition) const {
  const auto has_answered = [&](NodeId node) { return std::ranges::binary_search(findings.present, node); };
  std::vector<NodeId> staying;
  std::vector<NodeId> drained;
  context_.catalog.view().scan<Member>(kMemberPrefix, [&](std::string_view key, const auto& member) {
    if (!member->removed())
      (member->draining() ? drained : staying)
          .push_back(leading_number<NodeId>(key.substr(kMemberPrefix.size())));
  });
  const Code copies;
  if (findings.machines.count(staying) >= copies.width() + copies.parity &&
      findings.machines.count({std::from_range, staying | std::views::filter(has_answered)}) >=
          copies.width())
    return;
  for (const NodeId node : drained | std::views::filter(has_answered)) {
    context_.catalog.transact([&](Transaction& transaction) {
      precondition(transaction);
      Member member = *transaction.get<Member>(member_key(node));
      member.set_draining(false);
      transaction.put(member_key(node), std::move(member));
    });
    spdlog::warn("node {} was drained in the backup, and stays, since too few other machines are left", node);
  }
}

void Salvage::adopt(const Findings& findings, const std::set<ObjectId>& objects,
                    const Precondition& precondition) const {
  std::map<uint64_t, std::vector<uint32_t>> numbers;
  for (const ObjectId& object : objects) numbers[object.volume].push_back(object.number);
  for (const auto some : numbers | std::views::chunk(kVolumesAtOnce)) {
    context_.catalog.transact([&](Transaction& transaction) {
      precondition(transaction);
      for (const auto& [id, of_volume] : some) {
        if (findings.recoded.contains(id)) continue;
        const auto record = transaction.get<Volume>(volume_key(id));
        const NumberSet added = set_of(of_volume) - (record ? record->committed() : NumberSet());
        if (is_empty(added)) continue;
        const uint32_t parity = parity_for(context_.options, findings, id);
        Volume volume = record ? *record : make_volume(findings, id, added, parity);
        if (record) add_objects(volume, findings, id, added);
        // Its slots were given out for other objects, by a repair or an earlier adoption.
        if (record && needs_reseating(volume, findings, id)) reseat_volume(volume, findings, id, parity);
        transaction.put(volume_key(id), std::move(volume));
      }
    });
  }
}

void Salvage::reseat(const Findings& findings, const Precondition& precondition) const {
  const bool is_recovering = pending_recovery(context_.catalog.view()) != nullptr;
  for (const uint64_t id : findings.volumes | std::views::keys) {
    const auto correct = [&](Volume& volume) {
      if (!needs_reseating(volume, findings, id))
        return is_recovering && drop_stale_marks(volume, findings, id);
      reseat_volume(volume, findings, id, parity_for(context_.options, findings, id));
      return true;
    };
    const VolumePtr known = context_.map.volume(id);
    if (!known) continue;
    if (Volume copy = *known; !correct(copy)) continue;
    context_.catalog.transact([&](Transaction& transaction) {
      precondition(transaction);
      edit_volume(transaction, id, correct);
    });
  }
}

}  // namespace corrow::cluster
