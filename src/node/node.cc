#include "node/node.h"

#include "accounts/grants.h"
#include "catalog/urgent.h"
#include "gateway/clocks.h"
#include "gateway/pointers.h"
#include "worker/homes.h"

namespace corrow {
namespace {

constexpr Duration kTrustInOldAccounts = 10s;
constexpr Duration kLongestCatchUp = 1s;

StorageOptions wired(StorageOptions options, unsigned cores, Catalog& catalog) {
  options.cores = cores;
  options.recall_removal = std::bind_front(recall_removal, std::ref(catalog));
  return options;
}

DatasetOptions wired(DatasetOptions options, const Storage& storage, Monitor* monitor, Peers& peers,
                     const Directory& directory, const Seal& seal) {
  options.seal = std::bind_front(&Seal::apply, seal);
  options.cluster_clock = [&] { return median_clock(peers, directory); };
  options.agreed_clock = [&] { return agreed_clock(peers, directory); };
  options.writers_clock = std::bind_front(&Monitor::writers_clock, monitor);
  options.has_spare_room = std::bind_front(&Storage::has_spare_room, &storage);
  options.require_room = std::bind_front(&Storage::require_room_for_loads, &storage);
  return options;
}

template <class Operations>
void hurry_all_but_loads(Operations& operations) {
  for (auto& [name, operation] : operations) {
    if (name == "load" || name == "reprocess" || name == "import_versions") continue;
    operation.run = [inner = std::move(operation.run)](const auto&... arguments) {
      const Urgent urgent;
      return inner(arguments...);
    };
  }
}

}  // namespace

Node::Node(const NodeOptions& options, FileSystem& files, Catalog& catalog, Peers& peers,
           Directory& directory, Counters& counters)
    : peers_(peers),
      catalog_(catalog),
      restore_(catalog_, options.lineage),
      upgrade_(catalog_),
      keys_(options.keys, options.storage.self.id, catalog_, peers, directory),
      storage_(wired(options.storage, options.cores, catalog_), files, catalog_, peers, directory, counters),
      datasets_(
          wired(options.datasets, storage_, &monitor_, peers, directory, Seal(options.storage.cluster_id)),
          catalog_, storage_.writer(), storage_.reader(), storage_.salvage(), counters),
      cache_(index_source_, options.cache_bytes, counters,
             [this](const SegmentInfo& segment) {
               return std::ranges::contains(storage_.all_holders({&segment.footer.volume, 1}).front(),
                                            peers_.self());
             }),
      loan_(options.request_memory->borrow_by(std::bind_front(&MemoryCache::lend, &cache_.memory()))),
      warming_({.snapshots = [this] { return datasets_.latest_seen(); },
                .ranks = [this] { return storage_.ranks(); },
                .cache_bytes = options.cache_bytes,
                .read_ahead = std::bind_front(read_ahead, std::ref(cache_)),
                .is_own =
                    [this, self = peers.self()](const SegmentInfo& segment) {
                      const Holders holders = storage_.all_holders({&segment.footer.volume, 1}).front();
                      return std::ranges::contains(
                          home_first(segment.footer, holders, *storage_.roster()) | std::views::take(2),
                          self);
                    }},
               counters),
      worker_(datasets_, cache_, disk_pace_, warming_, peers, Seal(options.storage.cluster_id), options.cores,
              options.request_memory, counters),
      searches_(
          catalog_, datasets_, storage_.reader(), peers, [this] { return storage_.roster(); }, worker_,
          counters),
      fetches_(
          catalog_, directory, [this] { return storage_.roster(); }, storage_.reader(),
          Seal(options.storage.cluster_id), std::bind_front(&Datasets::require_records, &datasets_)),
      users_(options.admin_token_sha256, kTrustInOldAccounts, catalog_, peers, directory,
             std::bind_front(&cluster::Departures::member_until, &departures_)),
      monitor_(
          searches_.running(), options.describe_searches, counters, peers, directory,
          [this] { return storage_.disks(); }, std::bind_front(&Datasets::writers_clock, &datasets_)) {
  keys_.serve();
}

Node::~Node() { peers_.close(); }

void Node::add_operations(Api& api) {
  upgrade_.add_operations(api, [this] { datasets_.note_level(); });
  restore_.add_operations(api);
  storage_.add_operations(api);
  datasets_.add_operations(api);
  searches_.add_operations(api);
  fetches_.add_operations(api);
  users_.add_operations(api);
  monitor_.add_operations(api);
  guard_pointers(api);
  // Until a recovery has ended, the catalog does not know all that a node holds.
  for (const char* action : {"drain", "hold", "write_off", "remove_node"}) {
    auto& run = api.actions.at(action).run;
    run = [this, inner = run](const Caller& caller, const Json& request) {
      catalog_.sync();
      require_recovered(catalog_.view());
      return inner(caller, request);
    };
  }
  for (const char* action : {"drain", "remove_node"}) {
    auto& run = api.actions.at(action).run;
    run = [this, inner = run](const Caller& caller, const Json& request) {
      Json answer = inner(caller, request);
      keys_.spread();
      return answer;
    };
  }
  for (const char* action : {"drain", "write_off", "remove_node"}) datasets_.note_after(api, action);
  for (const char* action : {"remove_node", "remove_user", "restrict", "set_user"}) {
    auto& run = api.actions.at(action).run;
    run = [this, inner = run](const Caller& caller, const Json& request) {
      Json answer = inner(caller, request);
      datasets_.note_removals();
      return answer;
    };
  }
  for (const char* action : {"remove_user", "restrict", "set_user"}) {
    auto& run = api.actions.at(action).run;
    run = [this, inner = run](const Caller& caller, const Json& request) {
      Json answer = inner(caller, request);
      users_.spread();
      return answer;
    };
  }
  hurry_all_but_loads(api.actions);
  hurry_all_but_loads(api.uploads);
  hurry_all_but_loads(api.downloads);
}

Caller Node::authenticate(std::string_view token) {
  Caller caller = users_.authenticate(token);
  caller.may_read = std::bind_front(&Datasets::may_read, &datasets_,
                                    Caller{.role = caller.role, .account = caller.account});
  return caller;
}

void Node::hide_from(const Caller& caller, Json& status) const {
  if (barred_to(catalog_.view(), caller).empty()) return;
  std::erase_if(status["datasets"].get_ref<Json::array_t&>(),
                [&](const Json& dataset) { return !datasets_.may_read(caller, dataset["name"]); });
  Json& restore = status["restore"];
  if (restore.is_null()) return;
  // These texts name datasets and their runs.
  const auto blank = [](Json& text) { text = "(shown only to administrators)"; };
  std::ranges::for_each(restore["doubts"], blank);
  if (!restore["recovery"].is_null()) std::ranges::for_each(restore["recovery"]["doubts"], blank);
  if (!restore["progress"].is_null()) blank(restore["progress"]);
}

void Node::catch_up(Kv::Revision revision) {
  catalog_.wait_past(revision - 1, Clock::now() + kLongestCatchUp);
}

// A recovery may yet find data that has no copy to spare. And a backup's volumes also count what has been
// deleted since, so only a recovery that has replayed the disks can tell what is unreadable.
Json Node::storage_status(const std::set<NodeId>& silent) const {
  const auto recovery = pending_recovery(catalog_.view());
  Json status = storage_.status(silent);
  if (!recovery) return status;
  const proto::Lineage::Restore& restore = recovery->restore();
  Json& tolerates = status["redundancy"]["tolerates"];
  const bool is_unreadable =
      restore.has_unreadable() ? restore.unreadable() : !restore.doubts().empty() && tolerates < 0;
  tolerates = is_unreadable ? std::min(tolerates.get<int>(), -1) : 0;
  return status;
}

Json Node::status(bool activity) {
  Json status = storage_status({});
  status["datasets"] = datasets_.status();
  status["searches"] = Json::array();
  status["health"] = Json::array();
  std::vector<NodeId> running;
  for (Json& node : status["nodes"]) {
    node["counters"] = nullptr;
    if (node["state"] != "down") running.push_back(node["id"]);
  }
  status["restore_files"] = restore_.files();  // First, so that it covers no more than is shown.
  status["restore"] = restore_.status(running);
  upgrade_.describe(status);
  status["upgrade"]["to_convert"] = datasets_.to_convert();
  if (!activity) return status;
  status["published"] = datasets_.published();
  monitor_.add_activity(status);
  return status;
}

}  // namespace corrow
