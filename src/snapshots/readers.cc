#include "snapshots/readers.h"

#include <algorithm>

#include "accounts/grants.h"
#include "base/parallel.h"
#include "base/text.h"
#include "catalog/restore.h"
#include "snapshots/run_table.h"
#include "snapshots/write_limits.h"
#include "volumes/number_set.h"
#include "volumes/pack.h"
#include "volumes/volume.h"

namespace corrow::dataset {
namespace {

constexpr size_t kMostOwners = 1 << 18;

bool is_among(const std::vector<std::string>& barred, const std::string& dataset) {
  return std::ranges::any_of(barred, [&](const std::string& each) {
    return dataset == each || (dataset.contains(kLateInfix) && dataset.starts_with(prefix_of_offers(each)));
  });
}

void for_each_suffix(const CatalogView& view, std::string_view prefix, const auto& visit) {
  for (const auto& record : view.from(prefix)) {
    if (!record->key().starts_with(prefix)) return;
    visit(record->key().substr(prefix.size()));
  }
}

void add_volumes(const CatalogView& view, uint64_t write, std::set<uint64_t>& volumes) {
  for_each_suffix(view, key::uses(write),
                  [&](std::string_view volume) { volumes.insert(leading_number<uint64_t>(volume, 16)); });
}

// No search gives an address in the index, or in the stripes that packs were recoded into. Those have no
// label to say whose they are. Finding an unfinished recoding takes a walk through all volumes, but its
// stripes lie in ones that no write uses.
void require_packs(const CatalogView& view, std::span<const Address> records, bool are_in_use) {
  std::multimap<uint64_t, cluster::NumberSet> stripes;
  const auto add_stripes = [&](const auto& /*key*/, const cluster::VolumePtr& volume) {
    stripes.insert(volume->recoding().objects().begin(), volume->recoding().objects().end());
  };
  view.scan<cluster::Volume>(cluster::kRecodedPrefix, add_stripes);
  if (!are_in_use) cluster::all_volumes(view)(add_stripes);
  for (const Address& record : records) {
    const auto [first, end] = stripes.equal_range(record.volume);
    if (cluster::tier_of(record.volume) != cluster::kRaw || std::any_of(first, end, [&](const auto& each) {
          return cluster::contains(each.second, record.object);
        }))
      fail(Fault::kInput, "an address names no raw record");
  }
}

}  // namespace

const Readers::Past& Readers::past_of(const CatalogView& view, const std::string& dataset) {
  // A recovery may find further packs of old writes.
  if (auto restore = last_restore(view); restore != restore_) {
    pasts_.clear();
    restore_ = std::move(restore);
  }
  static const Past kNone;
  const uint64_t latest = latest_revision(view, dataset);
  if (latest == 0) return kNone;
  Past& past = pasts_[dataset];
  for (; past.revision < latest; ++past.revision) {
    const auto change = change_at(view, dataset, past.revision + 1);
    uint64_t write = 0;
    for (const pb::Change::Run& run : change->runs()) {
      if (std::exchange(write, run.write()) == run.write()) continue;
      if (run.version() != 0) past.holds_events = !change->has_published();
      add_volumes(view, write, past.volumes);
      if (run.version() != 0 && !run.has_span()) past.live_write = write;
      const auto version = view.read<pb::Version>(key::version({write, run.run()}));
      if (version && version->has_addition()) past.sources.insert(version->addition().of_dataset());
    }
    if (!change->has_published()) continue;
    std::set<std::string>& held = past.holds[write];
    held.insert_range(change->published().holds() | std::views::transform(&pb::Tag::Hold::dataset));
    held.insert_range(change->published().uses());
    past.writes[change->runs(0).version()] = write;
    past.sources.insert_range(held);
  }
  return past;
}

bool Readers::are_open(const CatalogView& view, const std::vector<std::string>& barred,
                       std::set<std::string> sources) {
  for (std::vector unseen(std::from_range, sources); !unseen.empty();) {
    const std::string source = std::move(unseen.back());
    unseen.pop_back();
    const size_t mark = source.find('@');
    const std::string dataset = source.substr(0, mark);
    if (is_among(barred, dataset)) return false;
    const Past& past = past_of(view, dataset);
    const auto version = mark == std::string::npos
                             ? past.writes.end()
                             : past.writes.find(leading_number<uint32_t>(source.substr(mark + 1)));
    for (const std::string& next :
         version == past.writes.end() ? past.sources : past.holds.at(version->second))
      if (sources.insert(next).second) unseen.push_back(next);
  }
  return true;
}

bool Readers::may_read(const CatalogView& view, const Caller& caller, const std::string& dataset) {
  const std::vector<std::string> barred = barred_to(view, caller);
  if (barred.empty()) return true;
  const std::lock_guard lock(mutex_);
  return are_open(view, barred, {dataset});
}

bool Readers::may_read_write(const CatalogView& view, const Caller& caller, const std::string& dataset,
                             uint64_t write) {
  const std::vector<std::string> barred = barred_to(view, caller);
  if (barred.empty()) return true;
  const std::lock_guard lock(mutex_);
  const Past& past = past_of(view, dataset);
  if (const auto held = past.holds.find(write); held != past.holds.end())
    return !is_among(barred, dataset) && are_open(view, barred, held->second);
  // A version that is still being published may hold anything.
  return past.holds_events && are_open(view, barred, {dataset});
}

std::set<ObjectId> Readers::packs_in_doubt(const CatalogView& view, const Caller& caller,
                                           std::span<const Address> records) {
  const std::vector<std::string> barred = barred_to(view, caller);
  if (barred.empty()) return {};
  const std::set asked(std::from_range, records | std::views::transform(&Address::volume));
  std::set<uint64_t> doubtful;
  // The catalog does not say whose a load is until it has ended.
  for_each_suffix(view, key::kStagings, [&](std::string_view write) {
    add_volumes(view, leading_number<uint64_t>(write, 16), doubtful);
  });
  std::set<uint64_t> used = doubtful;
  for_each_suffix(view, key::kHeads, [&](std::string_view name) {
    const std::string dataset(name);
    const std::lock_guard lock(mutex_);
    const Past& past = past_of(view, dataset);
    std::set<uint64_t> own;
    add_volumes(view, past.live_write, own);
    for (const uint64_t volume : asked)
      if (past.volumes.contains(volume)) own.insert(volume);
    used.insert_range(own);
    if (!are_open(view, barred, {dataset})) doubtful.merge(own);
  });
  require_packs(view, records, std::ranges::includes(used, asked));
  std::set<ObjectId> packs;
  for (const Address& record : records) {
    if (doubtful.contains(record.volume)) packs.emplace(record.volume, record.object);
  }
  return packs;
}

Readers::Owner Readers::owner_of(ObjectReader& reader, ObjectId pack) {
  if (const std::lock_guard lock(mutex_); owners_.contains(pack)) return owners_[pack];
  pb::PackLabel label;
  check(label.ParseFromString(cluster::read_pack_contents(reader, {pack.volume, pack.number}).label),
        "a label with a sound checksum can be parsed");
  const std::lock_guard lock(mutex_);
  if (owners_.size() >= kMostOwners) owners_.clear();
  return owners_[pack] = {label.dataset(), label.write()};
}

void Readers::require_records(Catalog& catalog, ObjectReader& reader, ThreadPool& threads,
                              const Caller& caller, std::span<const Address> records) {
  const std::vector packs(std::from_range, packs_in_doubt(catalog.view(), caller, records));
  if (packs.empty()) return;
  for_each_index(&threads, packs.size(), [&](size_t index) {
    const Owner owner = owner_of(reader, packs[index]);
    if (may_read_write(catalog.view(), caller, owner.dataset, owner.write)) return;
    catalog.sync();
    if (!may_read_write(catalog.view(), caller, owner.dataset, owner.write))
      fail(Fault::kDenied, "an address names a record that is restricted, and user '{}' may not read it",
           caller.user);
  });
}

}  // namespace corrow::dataset
