#include "catalog/node_keys.h"

#include <google/protobuf/wrappers.pb.h>
#include <spdlog/spdlog.h>

#include "base/threads.h"

namespace corrow {
namespace {

using Serial = google::protobuf::StringValue;

constexpr std::string_view kRevoked = "revoked/";

std::string serial_key(NodeId node) { return std::format("serial/{}", node); }
std::string revoked_key(NodeId node) { return std::format("{}{}", kRevoked, node); }

}  // namespace

NodeKeys::NodeKeys(Catalog& catalog, NodeId self, std::string serial,
                   std::function<void(const std::set<std::string>&)> revoked)
    : catalog_(catalog), self_(self), serial_(std::move(serial)) {
  enrol();
  thread_ = run_periodically("keys", 1s, [this, revoked = std::move(revoked)](const std::stop_token&) {
    std::set<std::string> serials;
    catalog_.view().scan<Serial>(
        kRevoked, [&](const std::string&, const auto& each) { serials.insert(each->value()); });
    serials.erase("");
    revoked(serials);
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

void revoke_key(Transaction& transaction, NodeId node) {
  if (const auto serial = transaction.get<Serial>(serial_key(node)))
    transaction.put(revoked_key(node), *serial);
}

bool reinstate_key(Transaction& transaction, NodeId node) {
  if (!transaction.get<Serial>(revoked_key(node))) return false;
  transaction.put(revoked_key(node), Serial());  // Not erased, so that a repeat succeeds too.
  return true;
}

}  // namespace corrow
