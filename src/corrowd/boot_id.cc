#include "corrowd/boot_id.h"

#include <google/protobuf/wrappers.pb.h>

#include <fstream>

#include "membership/node_state.h"

namespace corrow {
namespace {

using Host = google::protobuf::StringValue;

constexpr std::string_view kBoots = "boot/";

// A host that has no member yet may be about to enrol one.
bool was_removed(const CatalogView& view, const std::string& host) {
  size_t members = 0, removed = 0;
  view.scan<cluster::Member>(cluster::kMemberPrefix, [&](const std::string&, const auto& member) {
    members += member->host() == host;
    removed += member->host() == host && member->removed();
  });
  return members > 0 && removed == members;
}

}  // namespace

std::string kernel_boot_id(const std::string& host) {
  std::string id;
  if (host != "localhost" && !host.starts_with("127."))
    std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

void claim_kernel(Catalog& catalog, const std::string& boot_id, const NodeAddress& self) {
  if (boot_id.empty()) return;
  const std::string key = std::string(kBoots) + boot_id;
  catalog.transact([&](Transaction& transaction) {
    const auto known = transaction.get<Host>(key);
    if (known && known->value() == self.host) return;
    if (known && !was_removed(transaction.unguarded(), known->value())) {
      fail(Fault::kInput,
           "{0} and {1} are one machine, so their nodes would fail together; remove node {2}, and add it "
           "again as {0}:PORT. If they are two, or this is a trial in containers, put the line "
           "`boot_id = \"{1}\"` at the top of this node's node.toml",
           known->value(), self.host, self.id);
    }
    transaction.unguarded().scan<Host>(kBoots, [&](const std::string& earlier, const auto& host) {
      if (host->value() == self.host) transaction.erase(earlier);
    });
    Host own;
    own.set_value(self.host);
    transaction.put(key, std::move(own));
  });
}

}  // namespace corrow
