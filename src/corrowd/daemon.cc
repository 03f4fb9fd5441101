#include "corrowd/daemon.h"

#include <algorithm>
#include <random>
#include <ranges>

#include "base/text.h"
#include "base/threads.h"
#include "catalog/node_keys.h"
#include "corrowd/boot_id.h"
#include "corrowd/kept_out.h"
#include "corrowd/key_file.h"
#include "corrowd/metrics.h"
#include "etcd/orders.h"
#include "gateway/request_keys.h"
#include "membership/machines.h"
#include "membership/node_state.h"
#include "net/tls_transport.h"

namespace corrow {
namespace {

constexpr Duration kLongestWaitInScrape = 100ms;
constexpr Duration kPingTimeout = 100ms;
constexpr Duration kAdmissionTimeout = 1s;
constexpr Duration kAdmissionPeriod = 10s;
constexpr Duration kKeptOutPause = 10s;

// The leader's node may not yet know that `nodes` have failed.
void drop_voters(Json& catalog, const std::set<NodeId>& nodes) {
  std::erase_if(catalog["following"].get_ref<Json::array_t&>(),
                [&](NodeId node) { return nodes.contains(node); });
}

// Sets how many more machines may fail. The data is only as available as the catalog that says where it is.
void add_tolerance(Json& status, const Directory& directory) {
  Json& catalog = status["catalog"];
  const cluster::Machines machines(directory.all());
  const int64_t spare =
      std::max(machines.to_spare(catalog["following"], etcd::quorum(catalog["voters"].size())), 0);
  catalog["tolerates"] = catalog["quorum"] ? Json(spare) : Json();
  if (!status.contains("redundancy")) return;
  Json& tolerates = status["redundancy"]["tolerates"];
  tolerates = std::min(tolerates.get<int64_t>(), spare);
}

// The node's own word, which the catalog may not have yet.
bool has_silent_disk(const Json& node) {
  return std::ranges::any_of(node["disks"], [](const Json& disk) { return disk["state"] == "silent"; });
}

void count_as_lost(Json& status, const Node& node, const std::set<NodeId>& silent) {
  if (!silent.empty()) status["redundancy"] = node.redundancy(silent);
  drop_voters(status["catalog"], silent);
}

}  // namespace

Daemon::Daemon(Config config)
    : config_(std::move(config)),
      credentials_(config_.etcd.tls),
      revoked_(config_.etcd.revoked, credentials_,
               revoked_serials(read_key_file(key_file_, config_.etcd.cluster_id))),
      directory_(config_.nodes),
      transport_(make_tls_transport(config_.etcd.self, config_.listen, directory_, credentials_,
                                    config_.node.cores, config_.memory.for_method,
                                    [this](const X509& caller) { return revoked_.has(caller); })),
      peers_(config_.etcd.self, *transport_),
      etcd_(config_.etcd, *transport_, directory_),
      server_(std::make_unique<FlightServer>(
          config_.listen, config_.node.storage.self.client_port, credentials_, service(),
          PortLimits{config_.memory.arriving, config_.memory.arrived}, config_.node.request_memory)) {
  serve_release(*transport_);
  request_log_.serve();
}

Daemon::~Daemon() {
  // Closing first makes the clients' calls fail at once, so that the server need not wait for them.
  close();
}

bool Daemon::close() {
  etcd_.forget_relays();
  peers_.close();
  return etcd_.runs_member();
}

void Daemon::load_catalog() {
  if (catalog_) return catalog_->set_precondition(nullptr);  // That of the last try.
  relay_.emplace(kv_.upstream(), catalog_.emplace(kv_), etcd_, *transport_);
  const auto pass_on = [this](const std::string& key) {
    const CatalogView view = catalog_->view();
    const auto node = leading_number<NodeId>(key.substr(cluster::kAlivePrefix.size()));
    etcd_.set_down(node, view.find(key) == nullptr);
    // A node enrols before it comes up.
    if (const auto member = view.get<cluster::Member>(cluster::member_key(node)))
      etcd_.set_cores(node, member->cores());
  };
  liveness_watch_ = catalog_->subscribe(std::string(cluster::kAlivePrefix), pass_on);
  for (const NodeAddress& node : directory_.all()) pass_on(cluster::alive_key(node.id));
}

void Daemon::join(std::function<void()> replaced) {
  if (Clock::now() < next_try_) std::rethrow_exception(refusal_);
  NodeOptions options = config_.node;
  options.describe_searches = std::bind_front(&RequestWatch::searches, &request_watch_);
  options.storage.voters = std::bind_front(&Etcd::voters, &etcd_);
  options.storage.note_draining = std::bind_front(&Etcd::set_leaving, &etcd_);
  try {
    options.lineage = etcd_.lineage();
    load_catalog();
  } catch (const Error&) {
    require_admitted();
    throw;
  }
  claim_kernel(*catalog_, config_.boot_id, options.storage.self);
  options.storage.replaced = replaced;
  options.keys = key_options();
  const auto stay_out = [this] {
    refusal_ = std::current_exception();
    next_try_ = Clock::now() + kKeptOutPause;
    etcd_.set_leaving(true);
  };
  try {
    require_no_outgrown_node(catalog_->view(), *transport_);
    notice_stopped_cluster(*catalog_, *transport_, etcd_.voters());
    node_ = std::make_unique<Node>(options, files_, *catalog_, peers_, directory_, counters_);
  } catch (const KeptOut& refusal) {
    kept_out_ = refusal.what();
    stay_out();
    server_->offer(service());
    throw;
  } catch (const Retired&) {
    stay_out();
    throw;
  }
  kept_out_.reset();
  // Not at once: the catalog has just admitted this node, and the others' lists of keys may still lag.
  admission_check_ = run_periodically(
      "admission", kAdmissionPeriod,
      [this, replaced = std::move(replaced), from = Clock::now() + kAdmissionPeriod](const std::stop_token&) {
        if (Clock::now() >= from && node_->is_cut_off_from_catalog() && is_shut_out()) replaced();
      });
  roll_call_ = std::make_unique<RollCall>(peers_, directory_);
  if (!config_.metrics.empty()) {
    request_metrics_.note_backup(request_log_.last_success("backup"));
    metrics_ =
        serve_metrics(config_.metrics, counters_, request_metrics_, [this] { return status_for_metrics(); });
  }
  server_->offer(service());
}

KeyOptions Daemon::key_options() {
  return {.serial = own_serial(credentials_),
          .stored = read_key_file(key_file_, config_.etcd.cluster_id),
          .keep = [this](const proto::KeyBook& book) {
            etcd_.set_retired(retired_nodes(book));
            // A restore may need a retired founder's vote, which counts only while its node hears its member.
            const bool is_retired = retired_nodes(book).contains(config_.etcd.self);
            if (revoked_.set(revoked_serials(book)) && !is_retired) etcd_.end_connections();
            write_key_file(key_file_, config_.etcd.cluster_id, book);
          }};
}

bool Daemon::refuses_key(NodeId node, Duration timeout) {
  return etcd::any_refuses_key(*transport_, {node}, timeout);
}

// A node whose key is refused can't read in the catalog that it has been retired.
void Daemon::require_admitted() {
  for (const NodeId founder : config_.etcd.founders) {
    if (refuses_key(founder, kPingTimeout)) throw Retired(config_.etcd.self);
  }
}

// The same for one that serves. It believes only more nodes than may have old disks, and in a mere outage
// asks just one.
bool Daemon::is_shut_out() {
  std::vector<NodeAddress> others = directory_.all();
  std::erase_if(others, [this](const NodeAddress& node) { return node.id == config_.etcd.self; });
  std::ranges::shuffle(others, std::mt19937_64(random_id()));
  const size_t needed = etcd::failures_tolerated(config_.etcd.founders.size()) + 1;
  return others.size() >= needed &&
         std::ranges::all_of(others | std::views::take(needed), [this](const NodeAddress& node) {
           return refuses_key(node.id, kAdmissionTimeout);
         });
}

Service Daemon::service() {
  Node* node = node_.get();
  Service service{.complete = node != nullptr};
  etcd_.add_operations(service.api);
  if (node) node->add_operations(service.api);
  if (node) request_log_.add_operations(service.api, *catalog_, std::bind_front(&Daemon::retired, this));
  service.api.actions["status"] = {
      Role::kRead, [this, node, kept_out = kept_out_](const Caller& caller, const Json& request) {
        Json answer = status(node, request.value("counters", true));
        hide_others_searches(answer, caller);
        if (node) node->hide_from(caller, answer);
        if (kept_out)
          answer["kept_out"].push_back({{"node", config_.etcd.self}, {"release", this_release().name}});
        return answer;
      }};
  service.api.actions["status"].hides_itself = true;
  request_watch_.follow(service.api);
  refuse_unknown_keys(service.api);
  service.authenticate = [this, node,
                          why = kept_out_.value_or("this node is starting")](std::string_view token) {
    if (node) return node->authenticate(token);
    if (auto admin = find_admin(token, config_.node.admin_token_sha256)) return *admin;
    throw Error(Fault::kRetry, why);
  };
  return service;
}

Json Daemon::status(Node* node, bool activity) {
  std::optional<ReleaseSurvey> releases;
  if (activity) releases.emplace(*transport_, directory_);
  Json status = {{"cluster", config_.etcd.cluster_id},
                 {"node", config_.etcd.self},
                 {"ready", node && etcd_.settled()},
                 {"kept_out", Json::array()},
                 {"catalog", etcd_.status()}};
  if (node) {
    node->catch_up(status["catalog"]["revision"]);
    status.update(node->status(activity));
    status["retired"] = retired();
  }
  if (node && activity) {
    std::set<NodeId> silent;
    std::set<NodeId> doubtful;
    for (const Json& each : status["nodes"]) {
      if (is_silent(each)) silent.insert(each["id"].get<NodeId>());
      if (is_silent(each) || has_silent_disk(each)) doubtful.insert(each["id"].get<NodeId>());
    }
    count_as_lost(status, *node, silent);
    if (doubtful != silent) status["redundancy"] = node->redundancy(doubtful);
    // A node that has just restarted answers, but has no vote yet.
    drop_voters(status["catalog"], etcd_.without_member(status["catalog"]["following"]));
  }
  if (releases) releases->add_to(status);
  add_tolerance(status, directory_);
  return status;
}

std::set<NodeId> Daemon::retired() const {
  return {std::from_range, revoked_keys(catalog_->view()) | std::views::keys};
}

// Every node is scraped, so this makes only a few calls, and does not wait for a paused node.
Json Daemon::status_for_metrics() {
  Json status = node_->status(false);
  node_->hide_from(Caller(), status);  // Anyone may read the metrics.
  std::vector<NodeId> serving;
  for (const Json& node : status["nodes"]) {
    if (node["state"] != "down") serving.push_back(node["id"]);
  }
  const Survey survey = survey_.get(
      kLongestWaitInScrape, [this, serving] { return Survey{etcd_.status(), roll_call_->silent(serving)}; });
  std::set<NodeId> silent;
  for (Json& node : status["nodes"]) {
    if (node["state"] == "down" || !survey.silent.contains(node["id"])) continue;
    silent.insert(node["id"].get<NodeId>());
    node["state"] = "silent";
  }
  status["catalog"] = survey.catalog;
  status["catalog"]["quota_bytes"] = config_.etcd.quota_bytes;
  status["ready"] = etcd_.settled();
  status["own_cores"] = config_.node.cores;
  status["own_disks"] = node_->disks();
  count_as_lost(status, *node_, silent);
  add_tolerance(status, directory_);
  return status;
}

}  // namespace corrow
