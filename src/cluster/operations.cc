#include "cluster/operations.h"

#include "base/text.h"
#include "catalog/node_keys.h"
#include "membership/hold.h"
#include "repair/write_off.h"

namespace corrow::cluster {
namespace {

constexpr size_t kFailures = 2;
constexpr size_t kFewestMachines = 3 + kFailures;
constexpr size_t kMostSerialDigits = 40;
constexpr Duration kLongestHold = 24h;

// What the volumes add up to that have live objects, or are open: a paused writer may yet commit one there.
struct Census {
  std::unordered_map<NodeId, int64_t> volumes_of;
  int64_t volumes = 0;
  int64_t degraded_volumes = 0;
  uint64_t degraded_bytes = 0;
  int64_t unmeasured_volumes = 0;  // Degraded, and so new that no holder has recorded their size.
  size_t written_off_objects = 0;
  std::optional<int> tolerates;
  size_t widest = 0;
};

// Of the nodes in `roster`, only those in `answering` add to the redundancy.
Census take_census(const VolumeWalk& volumes, const Roster& roster = {}, const Roster& answering = {}) {
  Census census;
  volumes([&](uint64_t, const VolumePtr& stored) {
    const VolumePtr volume = without_written_off(stored);
    census.written_off_objects += numbers_in(volume->written_off()).size();
    const bool live = has_live_objects(*volume);
    if (!live && volume->sealed()) {
      for (const Slot& slot : volume->slots())
        census.volumes_of[slot.node()] += roster.has_remains(*volume, slot);
      return;
    }
    int tolerance = answering.tolerance(*volume);
    // Its holders may each lack other objects.
    if (tolerance < 0 && is_empty(answering.stranded(*volume))) tolerance = 0;
    ++census.volumes;
    census.tolerates = std::min(tolerance, census.tolerates.value_or(tolerance));
    if (live) census.widest = std::max<size_t>(census.widest, volume->slots_size());
    for (const Slot& slot : volume->slots()) ++census.volumes_of[slot.node()];
    if (!std::ranges::all_of(volume->slots(),
                             [&](const Slot& slot) { return answering.is_whole(*volume, slot); })) {
      ++census.degraded_volumes;
      census.degraded_bytes += volume->slot_bytes() * volume->data_fragments();
      census.unmeasured_volumes += volume->slot_bytes() == 0;
    }
  });
  return census;
}

std::string_view name_of(const NodeState& state) {
  if (!state.up) return "down";
  if (state.draining) return "draining";
  return state.unwritable ? "unwritable" : "up";
}

Json disks_on_record(const Catalog& catalog, NodeId node) {
  Json disks = Json::array();
  if (const auto member = catalog.view().get<Member>(member_key(node))) {
    for (const Disk& disk : member->disks())
      disks.push_back({{"folder", disk.folder()}, {"state", disk.state()}, {"trouble", disk.trouble()}});
  }
  return disks;
}

NodeId node_in(const Json& request) {
  const Json& node = request.at("node");
  if (!node.is_number_integer() || node < 0 || node > std::numeric_limits<NodeId>::max()) {
    fail(Fault::kInput, "`node` is {}; give a node's id, as `corrow status` lists them", node.dump());
  }
  return node.get<NodeId>();
}

Member member_of(Transaction& transaction, NodeId node) {
  const auto member = transaction.get<Member>(member_key(node));
  if (!member) fail(Fault::kInput, "node {} has never joined this cluster", node);
  return *member;
}

// Depends on every member, so that two nodes can't each drain in the belief that the other stays.
// A cluster that already has too few machines may still lose a node whose machine stays, and
// a trial may go back to its single host.
void require_enough_without(Transaction& transaction, NodeId node, const Roster& roster) {
  const Machines& machines = roster.machines;
  std::vector<NodeId> staying;
  transaction.unguarded().scan<Member>(kMemberPrefix, [&](const std::string& key, const auto&) {
    if (key != member_key(node) && !transaction.get<Member>(key)->draining())
      staying.push_back(leading_number<NodeId>(key.substr(kMemberPrefix.size())));
  });
  const bool machine_stays =
      std::ranges::contains(staying, machines.of(node), std::bind_front(&Machines::of, &machines));
  const size_t left =
      machine_stays || machines.count(staying) == 1 ? staying.size() : machines.count(staying);
  const size_t needed =
      std::max(kFewestMachines, take_census(all_volumes(transaction.unguarded())).widest + kFailures);
  if (left < needed) {
    fail(Fault::kConflict,
         "without node {} there would be {} machines, and the data needs {}; add a node first, on another "
         "machine",
         node, machines.count(staying), needed);
  }
  // Those that are down take none of its data, which would then gather on the others' machines.
  const auto is_up = [&](NodeId each) { return roster[each].up; };
  std::vector running(std::from_range, staying | std::views::filter(is_up));
  const size_t machines_up = machines.count(running);
  running.push_back(node);
  if (is_up(node) && machines_up < machines.count(running) && machines_up < needed - kFailures &&
      machines.count(staying) > 1) {
    fail(Fault::kConflict,
         "without node {} only {} machines would be up, and the data needs {}; start the others, or add some",
         node, machines_up, needed - kFailures);
  }
}

// In the form that certificates' numbers are recorded in. Empty if it is not given.
std::string serial_in(const Json& request) {
  const std::string serial = request.value("serial", "");
  if (serial.size() % 2 != 0 || serial.size() > kMostSerialDigits || serial.starts_with("00") ||
      serial.find_first_not_of("0123456789ABCDEF") != std::string::npos)
    fail(Fault::kInput, "`serial` is {:.50?}; give it as `openssl x509 -serial` prints it", serial);
  return serial;
}

// The undoing of a drain also takes back the key of a removed node, so the two are one subject.
Order order_about(NodeId node, Catalog& catalog, const Json& request) {
  return {catalog, request, "drain/" + std::to_string(node)};
}

void drain(Transaction& transaction, NodeId node, bool draining, const Roster& roster) {
  Member member = member_of(transaction, node);
  if (member.removed() && draining) revoke_key(transaction, node);
  const bool reinstated = !draining && reinstate_key(transaction, node);
  if (member.draining() == draining || (member.removed() && reinstated)) return;
  if (member.removed()) fail(Fault::kConflict, "node {} was removed; start it to bring it back", node);
  if (draining) require_enough_without(transaction, node, roster);
  member.set_draining(draining);
  transaction.put(member_key(node), std::move(member));
}

Duration length_of_hold(const Json& request) {
  const Json length = request.value("for", Json());
  if (!length.is_number_integer() || length <= 0 || length > kLongestHold / 1ns) {
    fail(Fault::kInput,
         "a hold lasts up to {} hours, and `for` is {:.50} ns; drain a node that is away for longer",
         kLongestHold / 1h, length.dump());
  }
  return length.get<int64_t>() * 1ns;
}

void hold(Catalog& catalog, const Json& request) {
  const NodeId node = node_in(request);
  const Order order(catalog, request, "hold/" + std::to_string(node));
  order.carry_out([&](Transaction& transaction) {
    const Member member = member_of(transaction, node);
    if (order.undoes()) return release_node(transaction, node);
    if (member.draining())
      fail(Fault::kConflict, "node {} is drained, so its data moves whatever is held", node);
    hold_node(transaction, node, length_of_hold(request));
  });
}

void remove_node(Transaction& transaction, NodeId node, const Roster& roster) {
  Member member = member_of(transaction, node);
  if (member.removed()) return;
  if (const int64_t held = take_census(all_volumes(transaction.unguarded())).volumes_of[node]; held > 0) {
    fail(Fault::kConflict, "node {} still holds {} volumes; drain it, and wait until it holds none", node,
         held);
  }
  if (state_of(transaction, node).up)
    fail(Fault::kConflict,
         "node {} still counts as up; stop it, and wait until `corrow status` shows it down", node);
  if (!member.draining()) require_enough_without(transaction, node, roster);
  member.set_draining(true);
  member.set_removed(true);
  member.clear_incarnation();  // A process that was only paused can commit nothing more, and stops.
  transaction.put(member_key(node), std::move(member));
}

}  // namespace

Json storage_status(Context context, const Directory& directory, const std::set<NodeId>& silent) {
  const auto roster = context.map.roster();
  Roster answering = *roster;
  for (const NodeId node : silent) answering.nodes.erase(node);
  std::erase_if(answering.nodes, [](const auto& node) { return node.second.has_silent_disk; });
  Census census = take_census(context.map.volumes(), *roster, answering);
  Json nodes = Json::array();
  for (const auto& [id, state] : std::map(std::from_range, roster->nodes)) {
    const NodeAddress address = directory.find(id).value();
    nodes.push_back({{"id", id},
                     {"address", host_and_port(address.host, address.client_port)},
                     {"rack", address.rack},
                     {"state", name_of(state)},
                     {"volumes", census.volumes_of[id]},
                     {"disks", disks_on_record(context.catalog, id)}});
    if (state.unwritable) nodes.back()["disk_trouble"] = state.disk_trouble;
  }
  const auto held = held_node(context.catalog.view());
  return {{"nodes", std::move(nodes)},
          {"hold", held ? Json{{"node", held->node}, {"until", held->until}} : Json()},
          {"redundancy",
           {{"tolerates", census.tolerates.value_or(2)},
            {"volumes", census.volumes},
            {"degraded_volumes", census.degraded_volumes},
            {"degraded_bytes", census.degraded_bytes},
            {"unmeasured_volumes", census.unmeasured_volumes},
            {"written_off_objects", census.written_off_objects}}}};
}

Json disk_status(const Disks& disks) {
  Json all = Json::array();
  for (const Disks::Report& disk : disks.report()) {
    all.push_back({{"folder", disk.folder},
                   {"state", name_of(disk.state)},
                   {"trouble", disk.trouble},
                   {"index", disk.for_index},
                   {"raw", disk.for_raw},
                   {"capacity_bytes", disk.space.capacity},
                   {"free_bytes", disk.space.available},
                   {"stored_bytes", disk.stored},
                   {"volumes", disk.volumes}});
    if (disk.device)
      all.back()["checked_seconds_ago"] = std::chrono::duration<double>(Clock::now() - disk.checked).count();
  }
  return all;
}

void add_node_operations(Context context, Api& api) {
  api.actions["revision"] = {Role::kRead, [context](const Caller&, const Json&) {
                               return Json{{"revision", current_revision(context.catalog)}};
                             }};
  api.actions["drain"] = {
      Role::kAdmin, [context](const Caller&, const Json& request) {
        const NodeId node = node_in(request);
        const Order order = order_about(node, context.catalog, request);
        const auto roster = context.map.roster();
        order.carry_out([&](Transaction& in) { drain(in, node, !order.undoes(), *roster); });
        return Json::object();
      }};
  api.actions["hold"] = {Role::kAdmin, [context](const Caller&, const Json& request) {
                           hold(context.catalog, request);
                           return Json::object();
                         }};
  api.actions["write_off"] = {Role::kAdmin, [context](const Caller&, const Json& request) {
                                write_off(context, Order(context.catalog, request, "write_off"));
                                return Json::object();
                              }};
  api.actions["remove_node"] = {Role::kAdmin, [context](const Caller&, const Json& request) {
                                  const NodeId node = node_in(request);
                                  const std::string serial = serial_in(request);
                                  const auto roster = context.map.roster();
                                  bool revoked = false;
                                  order_about(node, context.catalog, request).carry_out([&](Transaction& in) {
                                    remove_node(in, node, *roster);
                                    revoked = revoke_key(in, node, serial);
                                  });
                                  return Json{{"revoked", revoked}};
                                }};
}

}  // namespace corrow::cluster
