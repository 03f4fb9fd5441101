#include "catalog/node_keys.h"

#include <google/protobuf/wrappers.pb.h>
#include <spdlog/spdlog.h>

#include "base/text.h"
#include "base/threads.h"
#include "catalog/restore.h"

namespace corrow {
namespace {

using Serial = google::protobuf::StringValue;

constexpr std::string_view kRevoked = "revoked/";

std::string serial_key(NodeId node) { return std::format("serial/{}", node); }
std::string revoked_key(NodeId node) { return std::format("{}{}", kRevoked, node); }

// A backup's revocation may have been undone since, and then the recovery needs that node's disks.
std::set<std::string> serials_to_refuse(const CatalogView& view) {
  const auto recovery = pending_recovery(view);
  std::set<std::string> serials;
  for (const auto& [node, serial] : revoked_keys(view)) {
    if (!recovery || view.find(revoked_key(node))->changed() > recovery->restore().revision())
      serials.insert(serial);
  }
  return serials;
}

}  // namespace

NodeKeys::NodeKeys(Catalog& catalog, NodeId self, std::string serial,
                   std::function<void(const std::set<std::string>&)> revoked)
    : catalog_(catalog), self_(self), serial_(std::move(serial)) {
  enrol();
  thread_ = run_periodically("keys", 1s, [this, revoked = std::move(revoked)](const std::stop_token&) {
    revoked(serials_to_refuse(catalog_.view()));
    enrol();
  });
}

void NodeKeys::enrol() try {
  const auto is_own = [this](const std::shared_ptr<const Serial>& stored) {
    return stored && stored->value() == serial_;
  };
  if (is_own(catalog_.view().get<Serial>(serial_key(self_)))) return;
  Serial own;
  own.set_value(serial_);
  catalog_.transact([&](Transaction& transaction) {
    if (!is_own(transaction.get<Serial>(serial_key(self_)))) transaction.put(serial_key(self_), own);
  });
} catch (const Error& error) {
  spdlog::debug("the serial number is not recorded yet: {}", error.what());
}

std::map<NodeId, std::string> revoked_keys(const CatalogView& view) {
  std::map<NodeId, std::string> serials;
  view.scan<Serial>(kRevoked, [&](std::string_view key, const auto& serial) {
    if (!serial->value().empty())
      serials[leading_number<NodeId>(key.substr(kRevoked.size()))] = serial->value();
  });
  return serials;
}

void revoke_key(Transaction& transaction, NodeId node) {
  if (const auto serial = transaction.get<Serial>(serial_key(node)))
    transaction.put(revoked_key(node), *serial);
}

void revoke_key_again(Transaction& transaction, NodeId node, const std::string& serial) {
  Serial record;
  record.set_value(serial);
  transaction.put(serial_key(node), record);
  transaction.put(revoked_key(node), record);
}

bool reinstate_key(Transaction& transaction, NodeId node) {
  if (!transaction.get<Serial>(revoked_key(node))) return false;
  transaction.put(revoked_key(node), Serial());  // Not erased, so that a repeat succeeds too.
  return true;
}

}  // namespace corrow
