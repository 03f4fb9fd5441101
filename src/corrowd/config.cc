#include "corrowd/config.h"

#include <spdlog/spdlog.h>
#include <toml++/toml.h>

#include <algorithm>

#include "catalog/node_keys.h"
#include "corrowd/boot_id.h"
#include "corrowd/key_file.h"
#include "corrowd/settings.h"

namespace corrow {
namespace {

toml::table parse(const std::filesystem::path& file) {
  try {
    return toml::parse_file(file.string());
  } catch (const toml::parse_error& error) {
    fail(Fault::kInput, "{}, line {}: {}", file.string(), error.source().begin.line, error.description());
  }
}

template <class T>
T required(const toml::table& table, std::string_view key) {
  std::optional<T> value = table.at_path(key).value<T>();
  if (!value) fail(Fault::kInput, "{}: '{}' is missing or has the wrong type", *table.source().path, key);
  return *value;
}

const toml::array& list(const toml::table& table, std::string_view key, toml::node_type type) {
  const toml::array* array = table[key].as_array();
  if (!array || !array->is_homogeneous(type)) {
    fail(Fault::kInput, "{}: the list '{}' is missing or has the wrong type", *table.source().path, key);
  }
  return *array;
}

NodeAddress read_address(const toml::table& node) {
  return {.id = required<NodeId>(node, "id"),
          .host = required<std::string>(node, "host"),
          .rack = node["rack"].value_or(""),
          .client_port = required<uint16_t>(node, "client_port"),
          .peer_port = required<uint16_t>(node, "peer_port"),
          .etcd_client_port = required<uint16_t>(node, "etcd_client_port"),
          .etcd_peer_port = required<uint16_t>(node, "etcd_peer_port")};
}

std::vector<NodeAddress> read_nodes(const toml::table& shared) {
  std::vector<NodeAddress> nodes;
  for (const toml::node& node : list(shared, "node", toml::node_type::table))
    nodes.push_back(read_address(*node.as_table()));
  return nodes;
}

// The nodes that an operator has wiped and given up, or has never installed.
std::set<NodeId> read_unlisted(const toml::table& shared) {
  std::set<NodeId> ids;
  const toml::array* given = shared["unlisted"].as_array();
  if (!shared.contains("unlisted") || (given && given->empty())) return ids;
  for (const toml::node& entry : list(shared, "unlisted", toml::node_type::integer)) {
    if (const auto id = entry.value<NodeId>()) ids.insert(*id);
  }
  return ids;
}

std::vector<NodeAddress> read_listed(const toml::table& shared) {
  std::vector<NodeAddress> nodes = read_nodes(shared);
  const std::set<NodeId> unlisted = read_unlisted(shared);
  std::erase_if(nodes, [&](const NodeAddress& node) { return unlisted.contains(node.id); });
  return nodes;
}

// Reads the file again each time. While it is wrong, `ids` hold.
std::function<std::set<NodeId>()> follow_unlisted(const std::filesystem::path& file, std::set<NodeId> ids) {
  return [file, ids = std::move(ids)] {
    try {
      return read_unlisted(parse(file));
    } catch (const Error&) {
      return ids;
    }
  };
}

// Two spellings of a path give the same string.
std::string folder_at(const std::filesystem::path& file, const std::string& path) {
  return (absolute(file).parent_path() / path / "").lexically_normal().parent_path();
}

std::vector<std::string> read_disks(const std::filesystem::path& file, const toml::table& own) {
  required<std::string>(own, "tls.key");  // A file that is half written must not retire any disk.
  if (own["settings"]["disks"] || own["tls"]["disks"])
    fail(Fault::kInput, "{}: 'disks' must stand above [tls] and [settings]", file.string());
  std::vector<std::string> folders;
  const toml::array* given = own["disks"].as_array();
  if (!own.contains("disks") || (given && given->empty())) return folders;
  for (const toml::node& disk : list(own, "disks", toml::node_type::string)) {
    const std::string folder = folder_at(file, disk.value_or(""));
    if (disk.as_string()->get().empty() || std::ranges::contains(folders, folder))
      fail(Fault::kInput, "{}: 'disks' has an empty name, or lists {} twice", file.string(), folder);
    folders.push_back(folder);
  }
  return folders;
}

// Reads the file again each time. While it is wrong, the last good list holds.
std::function<std::vector<std::string>()> follow_disks(const std::filesystem::path& file,
                                                       std::vector<std::string> folders) {
  return [file = absolute(file), folders = std::move(folders), complaint = std::string()]() mutable {
    try {
      folders = read_disks(file, parse(file));
      complaint.clear();
    } catch (const Error& error) {
      if (std::exchange(complaint, error.what()) != error.what())
        spdlog::warn("keeping the list of disks as it was: {}", error.what());
    }
    return folders;
  };
}

}  // namespace

Config read_config(const std::filesystem::path& file) {
  const toml::table own = parse(file);
  auto path = [&](std::string_view key) {
    return absolute(file).parent_path() / required<std::string>(own, key);
  };
  const auto cluster = required<std::string>(own, "cluster");
  const auto id = required<NodeId>(own, "id");

  Config config{.listen = required<std::string>(own, "listen"), .metrics = own["metrics"].value_or("")};
  const toml::table shared = parse(path("nodes"));
  config.nodes = read_nodes(shared);
  config.node.storage.unlisted = follow_unlisted(path("nodes"), read_unlisted(shared));
  auto self = std::ranges::find(config.nodes, id, &NodeAddress::id);
  if (self == config.nodes.end()) fail(Fault::kInput, "{} does not list node {}", path("nodes").string(), id);

  config.node.storage.cluster_id = cluster;
  config.node.storage.self = *self;
  config.boot_id =
      own.contains("boot_id") ? required<std::string>(own, "boot_id") : kernel_boot_id(self->host);
  config.node.storage.directory = folder_at(file, required<std::string>(own, "data"));
  config.node.storage.disks = follow_disks(file, read_disks(file, own));
  config.node.datasets.self = id;
  // Nodes on one host divide its cores. More busy threads than cores would hold locks while they wait for
  // one.
  const unsigned sharing = std::ranges::count(config.nodes, self->host, &NodeAddress::host);
  config.node.cores = (core_count() + sharing - 1) / sharing;
  config.node.cache_bytes = config.memory.cache;
  config.node.datasets.load_bytes = config.memory.loads;
  config.node.datasets.append_bytes = config.memory.appends;
  config.node.admin_token_sha256 = required<std::string>(own, "admin_token_sha256");

  config.etcd.cluster_id = cluster;
  config.etcd.self = id;
  config.etcd.listed_nodes = [list = path("nodes")] { return read_listed(parse(list)); };
  config.etcd.retired_nodes = [keys = path("data") / "keys", cluster] {
    return retired_nodes(read_key_file(keys, cluster));
  };
  config.etcd.has_served = exists(path("data") / "keys");
  config.etcd.listen = config.listen;
  config.etcd.directory = path("data") / "etcd";
  config.etcd.generation_file = path("data") / "generation";
  config.etcd.revoked = path("data") / "etcd/revoked.pem";
  config.etcd.tls = {path("tls.authority"), path("tls.certificate"), path("tls.key")};
  for (const toml::node& founder : list(shared, "founders", toml::node_type::integer)) {
    config.etcd.founders.push_back(founder.value_or(0));
  }

  if (const toml::table* settings = own["settings"].as_table()) {
    for (const auto& [name, value] : *settings) apply_setting(config, name.str(), value.value<double>());
  }
  config.etcd.cores = config.node.cores;
  const MemoryPlan for_own_cores(usable_memory(), config.node.cores);
  config.memory.arriving = for_own_cores.arriving;
  config.memory.arrived = for_own_cores.arrived;
  const uint64_t requests = config.request_bytes > 0 ? config.request_bytes : for_own_cores.requests;
  const uint64_t beside_cache =
      config.memory.reading - std::min(config.node.cache_bytes, config.memory.cache);
  config.node.request_memory = std::make_shared<RequestMemory>(requests, beside_cache);
  return config;
}

}  // namespace corrow
