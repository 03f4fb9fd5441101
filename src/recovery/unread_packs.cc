#include "recovery/unread_packs.h"

#include <algorithm>
#include <ranges>

#include "catalog/restore.h"
#include "recovery/memo_writer.h"
#include "removal/unused.h"
#include "snapshots/events.h"
#include "snapshots/expiry.h"
#include "volumes/holder.h"
#include "volumes/volume.h"
#include "writing/labelled_pack.h"

namespace corrow::dataset {
namespace {

using cluster::Findings;

constexpr unsigned kParallelReads = 8;
constexpr size_t kUsesAtOnce = 256;

// For each unread version, the first and last time of its segments that were not found. Also all time
// for the freed versions whose records it may have: their packs bear their labels, with uncorrected times.
using Gaps = std::map<VersionId, std::pair<Nanos, Nanos>>;

// In a dataset of late writes, the versions that it was made from are another dataset's.
void add_freed_sources(const CatalogView& view, VersionId id, Gaps& gaps) {
  while (const auto version = id.write == 0 ? nullptr : view.read<pb::Version>(key::version(id))) {
    if (version->freed()) gaps[id] = {INT64_MIN, INT64_MAX};
    id.write = version->inherits_from();
  }
}

Gaps gaps_in(const CatalogView& view, const Findings& findings) {
  Gaps gaps;
  view.scan<pb::Unread>(key::kUnread, [&](const std::string&, const auto& unread) {
    const VersionId id{unread->write(), unread->run()};
    for (const SegmentInfo& segment : segments_of(view, id)) {
      if (!findings.has(object_of(segment)))
        gaps.try_emplace(id, segment.first_time, 0).first->second.second = segment.last_time;
    }
  });
  if (gaps.empty()) return gaps;
  // An heir takes records from any earlier version of its line, not just from the one before.
  for (const std::string& dataset : datasets_in(view)) {
    for (const std::vector<VersionId>& line : Lifetimes(view, dataset).lines()) {
      bool has_unread_heir = false;
      for (const VersionId id : line | std::views::reverse) {
        if (!has_unread_heir && !gaps.contains(id)) continue;
        has_unread_heir = true;
        add_freed_sources(view, id, gaps);
      }
    }
  }
  return gaps;
}

// The backup says who uses its packs, and an open volume is younger than the recovery.
std::map<uint64_t, cluster::NumberSet> packs_to_read(const CatalogView& view, const Findings& findings) {
  const auto is_from_backup = [&,
                               revision = last_restore(view)->restore().revision()](const std::string& key) {
    const Record* record = view.find(key);
    return record != nullptr && record->changed() <= revision;
  };
  std::map<uint64_t, cluster::NumberSet> packs;
  for (const auto& [id, objects] : findings.recoded) {
    if (!is_from_backup(cluster::recoded_key(id))) packs[id] = objects;
  }
  for (const auto& [id, found] : findings.volumes) {
    const cluster::VolumePtr volume = cluster::find_volume(view, id);
    if (cluster::tier_of(id) != cluster::kRaw || findings.recoded.contains(id) ||
        (volume && !volume->sealed()))
      continue;
    cluster::NumberSet& objects = packs[id];
    for (const Findings::Holding& holding : found.holdings) objects = objects | holding.objects;
    if (volume)
      objects =
          objects - (is_from_backup(cluster::volume_key(id)) ? volume->committed() : volume->released());
  }
  for (const auto& [id, freed] : freed_packs(view)) {
    if (packs.contains(id)) packs[id] = packs[id] - freed;
  }
  return packs;
}

// The fragments of a pack that the catalog need not know. It throws kMissing if no node can read one, and
// kInput for other bytes than were asked for.
class FoundFragments : public ByteSource {
 public:
  FoundFragments(const cluster::Salvage& salvage, const Findings& findings)
      : salvage_(salvage), findings_(findings) {}

  void read(const Address& address, std::span<char> out) override {
    for (const Findings::Holding& holding : findings_.volumes.at(address.volume).holdings) {
      if (holding.fragment != address.fragment || !contains(holding.objects, address.object)) continue;
      if (!read_from(holding.node, address, out)) continue;
      if (checksum({out.data(), out.size()}) != address.checksum) fail(Fault::kInput, "a pack has no label");
      return;
    }
    fail(Fault::kMissing, "no node can read a pack's fragment");
  }

 private:
  bool read_from(NodeId node, const Address& address, std::span<char> out) const {
    const FragmentId id{address.volume, address.object, address.fragment};
    for (size_t done = 0; done < out.size();) {
      const size_t length = std::min(cluster::kCallBytes, out.size() - done);
      const auto piece = salvage_.read_from(node, id, address.offset + done, length);
      if (!piece || piece->size() != length) return false;
      done += piece->copy(out.data() + done, length);
    }
    return true;
  }

  const cluster::Salvage& salvage_;
  const Findings& findings_;
};

// What the labels in one volume have shown.
struct Needs {
  std::set<ObjectId> packs;
  std::set<VersionId> users;
};

class LabelReader {
 public:
  LabelReader(Context& context, const cluster::Salvage& salvage, const Findings& findings,
              const Reinstatement& catalog, const Gaps& gaps)
      : context_(context), salvage_(salvage), findings_(findings), catalog_(catalog), gaps_(gaps) {}

  Needs read_volume(uint64_t volume, const cluster::NumberSet& numbers) const {
    Needs needs;
    std::set<ObjectId> headless;
    for (const uint32_t number : numbers_in(numbers)) {
      const ObjectId pack{volume, number};
      if (read_on_disk(pack, needs)) continue;
      if (findings_.has(pack)) {
        headless.insert(pack);
      } else if (!findings_.is_complete()) {
        needs.packs.insert(pack);  // The rest of it may turn up.
      }
    }
    // Only what the catalog has can be rebuilt, or read from stripes.
    catalog_.adopt(headless);
    try {
      for (const ObjectId& pack : headless) note(pack, read_label(context_.reader, pack), needs);
    } catch (const Error& error) {
      if (error.fault() != Fault::kRetry && error.fault() != Fault::kConflict) throw;
      needs.users.insert_range(gaps_ | std::views::keys);  // A reprocessing looks again.
    }
    return needs;
  }

 private:
  std::optional<LabelledPack> read_label(ByteSource& source, ObjectId pack) const {
    const bool is_recoded = findings_.recoded.contains(pack.volume);
    return read_labelled_pack(source, pack,
                              is_recoded ? 1 : findings_.volumes.at(pack.volume).data_fragments);
  }

  // False if no node can give some fragment that has its label.
  bool read_on_disk(ObjectId pack, Needs& needs) const {
    if (findings_.recoded.contains(pack.volume)) return false;
    try {
      FoundFragments fragments(salvage_, findings_);
      note(pack, read_label(fragments, pack), needs);
    } catch (const Error& error) {
      if (error.fault() == Fault::kMissing) return false;
      if (error.fault() != Fault::kInput) throw;
      note(pack, std::nullopt, needs);
    }
    return true;
  }

  // Without a label it is a pack of an early release, or a stripe, whose map may yet turn up.
  void note(ObjectId pack, const std::optional<LabelledPack>& label, Needs& needs) const {
    if (!label) {
      if (findings_.has(pack) || !findings_.is_complete()) needs.packs.insert(pack);
      return;
    }
    for (const auto& [run, events] : label->events) {
      const auto gap = gaps_.find({label->write, run});
      const auto [first, last] = std::ranges::minmax(times_of(events));
      if (gap == gaps_.end() || last < gap->second.first || first > gap->second.second) continue;
      needs.packs.insert(pack);
      needs.users.insert(gap->first);
    }
  }

  Context& context_;
  const cluster::Salvage& salvage_;
  const Findings& findings_;
  const Reinstatement& catalog_;
  const Gaps& gaps_;
};

void save(const Reinstatement& catalog, uint64_t volume, const Needs& needs) {
  catalog.adopt(needs.packs);
  std::map<uint64_t, std::set<uint32_t>> runs;  // By write.
  for (const VersionId& id : needs.users) runs[id.write].insert(id.run);
  for (const auto some : runs | std::views::chunk(kUsesAtOnce)) {
    catalog.transact([&](Transaction& transaction) {
      for (const auto& [write, of_write] : some) put_use(transaction, write, volume, of_write);
    });
  }
}

}  // namespace

void keep_unread_packs(Context& context, const cluster::Salvage& salvage, const Findings& findings,
                       const Reinstatement& catalog, const Progress& progress) {
  const Gaps gaps = gaps_in(context.catalog.view(), findings);
  if (gaps.empty()) return;
  const auto packs = packs_to_read(context.catalog.view(), findings);
  const LabelReader reader(context, salvage, findings, catalog, gaps);
  ThreadPool pool(kParallelReads);
  size_t done = 0;
  for (const auto some : packs | std::views::chunk(kParallelReads)) {
    std::map<uint64_t, std::future<Needs>> reads;
    for (const auto& volume : some)
      reads[volume.first] = pool.submit([&] { return reader.read_volume(volume.first, volume.second); });
    for (auto& [volume, read] : reads) {
      save(catalog, volume, read.get());
      progress(std::format("reading the labels of packs: {} volumes so far", ++done));
    }
  }
}

}  // namespace corrow::dataset
