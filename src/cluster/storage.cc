#include "cluster/storage.h"

#include "cluster/address_check.h"
#include "cluster/membership.h"
#include "cluster/operations.h"
#include "cluster/reserve.h"
#include "repair/disk_keeper.h"
#include "repair/inspector.h"
#include "repair/recoder.h"
#include "repair/repairer.h"
#include "repair/salvage.h"
#include "repair/sweeper.h"
#include "repair/witness.h"
#include "store/erasure.h"
#include "volumes/fence.h"
#include "volumes/reader.h"
#include "volumes/writer.h"

namespace corrow {
namespace {

constexpr Duration kTick = 250ms;
constexpr Duration kLongestDiskPeriod = 1s;
constexpr Duration kPatienceForDisks = 100ms;
// Or a tenth of a smaller disk.
constexpr uint64_t kSpareBytes = uint64_t{8} << 30;

StorageOptions checked(StorageOptions options) {
  const uint64_t data = options.raw_data_fragments;
  if (data < 1 || options.raw_parity_fragments < 2 || data + options.raw_parity_fragments > kMostFragments) {
    fail(Fault::kInput, "raw records need at least 1 data and 2 parity fragments, and at most {} in all",
         kMostFragments);
  }
  if (options.repair_bytes_per_second == 0 || options.scrub_bytes_per_second == 0 ||
      std::min({options.down_after, options.disk_timeout, options.sweep_grace, options.scrub_pause,
                options.rebalance_pause}) <= 0s) {
    fail(Fault::kInput, "storage's rates and periods must be more than 0");
  }
  return options;
}

DiskOptions disk_options(const StorageOptions& options) {
  return {.own = options.directory,
          .listed = options.disks,
          .is_index = [](uint64_t volume) { return cluster::tier_of(volume) == cluster::kIndex; },
          .period = std::min({options.down_after / 10, options.disk_timeout / 10, kLongestDiskPeriod}),
          .timeout = options.disk_timeout};
}

FragmentStore::OnResize count_in(Counters& counters) {
  return [stored = std::array{&counters["index_bytes_stored"], &counters["raw_bytes_stored"]}](
             uint64_t volume, int64_t change) { *stored[cluster::tier_of(volume)] += change; };
}

}  // namespace

// The members come to life in this order, which is the order in which a node may be trusted.
struct Storage::State {
  const StorageOptions options;
  FileSystem& files;
  Catalog& catalog;
  Peers& peers;
  Directory& directory;
  Counters& counters;

  Disks store{files, disk_options(options),
              std::format("cluster-{}-node-{}", options.cluster_id, options.self.id), count_in(counters)};
  // From the start, since a disk may hang while the node is checking it.
  std::jthread watch = run_periodically("disks", disk_options(options).period,
                                        [this](const std::stop_token&) { store.tick(); });
  cluster::ClusterMap map{options.self.id, catalog, directory, options.unlisted()};
  cluster::Context context{options.self.id, random_id(), options, catalog, map, peers, store, counters};
  cluster::Membership membership{context};
  cluster::Inspector inspector{context};
  cluster::Holder holder{context, std::bind_front(&cluster::Inspector::suspect, &inspector)};
  cluster::Reader reader{context, holder};
  cluster::Writer writer{context};
  cluster::Memos memos{context, files};
  cluster::Salvage salvage{context, directory, memos};
  cluster::Witness witness{context, inspector};
  cluster::VolumeLocks locks;
  cluster::DiskKeeper keeper{context, locks};
  cluster::Spares spares{context};
  cluster::Sweeper sweeper{context, locks, spares};
  cluster::Repairer repairer{context, reader, locks};
  cluster::Recoder recoder{context, reader};
  std::jthread upkeep;  // Stopping it stops all the work that it started.
  std::jthread losses;  // Apart from the upkeep, which may be waiting for the very disk.
};

Storage::Storage(StorageOptions options, FileSystem& files, Catalog& catalog, Peers& peers,
                 Directory& directory, Counters& counters) {
  // An earlier try may have counted them.
  counters["index_bytes_stored"] = counters["raw_bytes_stored"] = 0;
  state_.reset(new State{checked(std::move(options)), files, catalog, peers, directory, counters});
  state_->salvage.recall_removals(state_->memos.kept());  // Before a new memo can replace it.
  cluster::seal_volumes_without_fence(state_->context);
  state_->inspector.take_inventory();
  state_->keeper.report();
  state_->witness.tick();
  state_->membership.come_up();
  // Nothing can fail from here on, so no handler is left pointing at a state that was given up.
  state_->holder.serve();
  cluster::serve_address_checks(state_->context);
  state_->memos.serve();
  state_->salvage.serve();
  state_->upkeep = run_periodically("storage", kTick, [state = state_.get()](const std::stop_token& stop) {
    state->repairer.tick(stop);
    state->inspector.tick(stop);
    state->witness.tick();
    state->sweeper.tick(stop);
    state->keeper.tidy();
    state->recoder.tick(stop);
  });
  state_->losses = run_periodically("lost disks", disk_options(state_->options).period / 2,
                                    [state = state_.get()](const std::stop_token&) {
                                      state->keeper.report();
                                      cluster::report_reserve(state->context);
                                    });
}

Storage::~Storage() = default;

ObjectWriter& Storage::writer() { return state_->writer; }
const cluster::Salvage& Storage::salvage() const { return state_->salvage; }
ObjectReader& Storage::reader() { return state_->reader; }
std::shared_ptr<const cluster::Roster> Storage::roster() const { return state_->map.roster(); }
std::map<uint64_t, size_t> Storage::ranks() const { return state_->map.ranks(); }
std::vector<Holders> Storage::all_holders(std::span<const uint64_t> volumes) const {
  return state_->map.all_holders(volumes);
}

void Storage::add_operations(Api& api) { cluster::add_node_operations(state_->context, api); }
bool Storage::has_spare_room() const {
  return std::ranges::any_of(state_->store.report(), [](const Disks::Report& disk) {
    return disk.for_index && disk.space.available > std::min(kSpareBytes, disk.space.capacity / 10);
  });
}

void Storage::require_room_for_loads() const { cluster::require_room_for_loads(state_->context); }

Json Storage::disks() const {
  state_->store.check(kPatienceForDisks);
  Json disks = cluster::disk_status(state_->store);
  state_->spares.count_last();
  return disks;
}

Json Storage::status(const std::set<NodeId>& silent) const {
  return cluster::storage_status(state_->context, state_->directory, silent);
}

}  // namespace corrow
