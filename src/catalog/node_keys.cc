#include "catalog/node_keys.h"

#include <google/protobuf/wrappers.pb.h>

#include "base/text.h"
#include "catalog/restore.h"

namespace corrow {
namespace {

using proto::KeyBook;
using proto::Revocation;
using Serial = google::protobuf::StringValue;

constexpr std::string_view kSerials = "serial/";
constexpr std::string_view kRevoked = "revoked/";
constexpr std::string_view kUnknown = "0";  // No certificate has it.
constexpr size_t kKeysAtOnce = 256;

std::string serial_key(NodeId node) { return std::format("{}{}", kSerials, node); }
std::string revoked_key(NodeId node) { return std::format("{}{}", kRevoked, node); }

void put_serial(Transaction& transaction, NodeId node, const std::string& serial) {
  Serial record;
  record.set_value(serial);
  transaction.put(serial_key(node), std::move(record));
}

proto::Moment moment_of(const CatalogView& view, const Record& record) {
  const auto revocation = record.as<Revocation>();
  if (revocation->has_as_of() && revocation->back_in_epoch() == epoch_of(view)) return revocation->as_of();
  proto::Moment moment;
  moment.set_epoch(epoch_of(view));
  moment.set_revision(record.changed());
  return moment;
}

bool is_news(const CatalogView& view, const KeyBook::Serial& entry) {
  return view.find(serial_key(entry.node())) == nullptr;
}

bool is_news(const CatalogView& view, const KeyBook::Revoked& entry) {
  const auto order = [](const proto::Moment& moment) { return std::pair(moment.epoch(), moment.revision()); };
  const Record* known = view.find(revoked_key(entry.node()));
  return !known || order(entry.revocation().as_of()) > order(moment_of(view, *known));
}

void put(Transaction& transaction, const KeyBook::Serial& entry) {
  put_serial(transaction, entry.node(), entry.serial());
}

void put(Transaction& transaction, const KeyBook::Revoked& entry) {
  Revocation revocation = entry.revocation();
  revocation.set_back_in_epoch(epoch_of(transaction.unguarded()));
  transaction.put(revoked_key(entry.node()), std::move(revocation));
}

template <class Entry>
void bring_back(Catalog& catalog, const google::protobuf::RepeatedPtrField<Entry>& entries) {
  std::vector<Entry> news(std::from_range, entries);
  std::erase_if(news, [&](const Entry& entry) { return !is_news(catalog.view(), entry); });
  for (const auto some : news | std::views::chunk(kKeysAtOnce)) {
    catalog.transact([&](Transaction& transaction) {
      get_recovery(transaction);
      for (const Entry& entry : some) {
        if (is_news(transaction.unguarded(), entry)) put(transaction, entry);
      }
    });
  }
}

}  // namespace

void record_serial(Catalog& catalog, NodeId node, const std::string& serial) {
  const auto is_recorded = [&](const std::shared_ptr<const Serial>& stored) {
    return stored && stored->value() == serial;
  };
  if (is_recorded(catalog.view().get<Serial>(serial_key(node)))) return;
  catalog.transact([&](Transaction& transaction) {
    if (is_recorded(transaction.get<Serial>(serial_key(node)))) return;
    put_serial(transaction, node, serial);
    const auto revocation = transaction.get<Revocation>(revoked_key(node));
    if (revocation && revocation->serial() == kUnknown) revoke_key(transaction, node);
  });
}

std::map<NodeId, std::string> revoked_keys(const CatalogView& view) {
  std::map<NodeId, std::string> serials;
  view.scan<Revocation>(kRevoked, [&](std::string_view key, const auto& revocation) {
    if (!revocation->serial().empty())
      serials[leading_number<NodeId>(key.substr(kRevoked.size()))] = revocation->serial();
  });
  return serials;
}

bool is_retired(const CatalogView& view, NodeId node) {
  const auto revocation = view.get<Revocation>(revoked_key(node));
  return revocation && !revocation->serial().empty();
}

bool is_reinstated(const CatalogView& view, NodeId node) {
  return view.find(revoked_key(node)) != nullptr && !is_retired(view, node);
}

void require_not_retired(Transaction& transaction, NodeId node) {
  transaction.get<Revocation>(revoked_key(node));
  if (is_retired(transaction.unguarded(), node)) throw Retired(node);
}

Retired::Retired(NodeId self)
    : Error(Fault::kRetry,
            std::format(
                "this node has been retired, so its key is refused; `corrow drain {} --undo` lets it back in",
                self)) {}

bool revoke_key(Transaction& transaction, NodeId node, const std::string& serial) {
  const auto recorded = transaction.get<Serial>(serial_key(node));
  Revocation revocation;
  revocation.set_serial(recorded ? std::string_view(recorded->value()) : kUnknown);
  if (revocation.serial() == kUnknown && !serial.empty()) {
    revocation.set_serial(serial);
    put_serial(transaction, node, serial);
  }
  const auto before = transaction.get<Revocation>(revoked_key(node));
  if (!before || before->serial() != revocation.serial()) transaction.put(revoked_key(node), revocation);
  return revocation.serial() != kUnknown;
}

// The record stays, so that a repeat succeeds too, and an old book can't bring the revocation back.
bool reinstate_key(Transaction& transaction, NodeId node) {
  const auto revocation = transaction.get<Revocation>(revoked_key(node));
  if (revocation && !revocation->serial().empty()) transaction.put(revoked_key(node), Revocation());
  return revocation != nullptr;
}

KeyBook key_book(const CatalogView& view) {
  KeyBook book;
  view.scan<Serial>(kSerials, [&](std::string_view key, const auto& serial) {
    KeyBook::Serial& entry = *book.add_serials();
    entry.set_node(leading_number<NodeId>(key.substr(kSerials.size())));
    entry.set_serial(serial->value());
  });
  view.scan<Revocation>(kRevoked, [&](std::string_view key, const auto& revocation) {
    KeyBook::Revoked& entry = *book.add_revoked();
    entry.set_node(leading_number<NodeId>(key.substr(kRevoked.size())));
    entry.mutable_revocation()->set_serial(revocation->serial());
    *entry.mutable_revocation()->mutable_as_of() = moment_of(view, *view.find(key));
  });
  return book;
}

std::set<std::string> revoked_serials(const KeyBook& book) {
  std::set<std::string> serials;
  for (const KeyBook::Revoked& entry : book.revoked()) serials.insert(entry.revocation().serial());
  serials.erase("");
  return serials;
}

std::set<NodeId> retired_nodes(const KeyBook& book) {
  std::set<NodeId> nodes;
  for (const KeyBook::Revoked& entry : book.revoked()) {
    if (!entry.revocation().serial().empty()) nodes.insert(entry.node());
  }
  return nodes;
}

void bring_back_keys(Catalog& catalog, const KeyBook& book) {
  if (!pending_recovery(catalog.view())) return;
  bring_back(catalog, book.revoked());
  bring_back(catalog, book.serials());
}

}  // namespace corrow
