#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <ranges>
#include <set>
#include <shared_mutex>
#include <utility>

#include "base/error.h"
#include "catalog/record.h"

namespace corrow {

// The whole catalog at one revision, which may lag. It holds up this node's updates, so keep it briefly:
// never across I/O, nor while taking another view.
class CatalogView {
 public:
  CatalogView(std::shared_mutex& mutex, const Records& records, const Kv::Revision& revision)
      : lock_(mutex), records_(records), revision_(revision) {}

  Kv::Revision revision() const { return revision_; }

  // Null if there is no such key.
  const Record* find(std::string_view key) const {
    auto found = records_.find(key);
    return found == records_.end() ? nullptr : found->get();
  }
  template <class Message>
  std::shared_ptr<const Message> get(std::string_view key) const {
    const Record* record = find(key);
    return record ? record->as<Message>() : nullptr;
  }
  // The same, but the parsed message is not kept. For records that are read in bulk, or once.
  template <class Message>
  std::shared_ptr<const Message> read(std::string_view key) const {
    const Record* record = find(key);
    if (!record) return nullptr;
    auto message = std::make_shared<Message>();
    record->parse_into(*message);
    return message;
  }
  // The records from that key on, in order.
  auto from(std::string_view key) const {
    return std::ranges::subrange(records_.lower_bound(key), records_.end());
  }
  // Calls visit(key, shared_ptr<const Message>) for each key with the prefix, in order. A message lasts
  // beyond the call only if the visitor copies the pointer.
  template <class Message, class Visit>
  void scan(std::string_view prefix, Visit visit) const {
    std::string key;
    std::shared_ptr<Message> message;
    for (auto at = records_.lower_bound(prefix); at != records_.end() && (*at)->key().starts_with(prefix);
         ++at) {
      key = (*at)->key();
      if (message.use_count() != 1) message = std::make_shared<Message>();
      (*at)->parse_into(*message);
      visit(std::as_const(key), std::shared_ptr<const Message>(message));
    }
  }

 private:
  std::shared_lock<std::shared_mutex> lock_;
  const Records& records_;
  Kv::Revision revision_;
};

// Reads and writes that commit together, and only if no key that was read by get() or written has changed
// since.
class Transaction {
 public:
  explicit Transaction(const CatalogView& view) : view_(view) {}

  // Sees this transaction's own writes. Null if there is no such key.
  template <class Message>
  std::shared_ptr<const Message> get(const std::string& key) {
    if (auto own = writes_.find(key); own != writes_.end()) {
      return std::static_pointer_cast<const Message>(own->second);
    }
    const Record* record = view_.find(key);
    reads_.insert(key);
    return record ? record->as<Message>() : nullptr;
  }
  template <class Message>
  void put(const std::string& key, Message message) {
    writes_[key] = std::make_shared<const Message>(std::move(message));
  }
  void erase(const std::string& key) { writes_[key] = nullptr; }

  // For reads that need no guard of their own, because a key read by get() changes whenever they do.
  const CatalogView& unguarded() const { return view_; }

 private:
  friend class Catalog;
  const CatalogView& view_;
  std::set<std::string> reads_;
  std::map<std::string, std::shared_ptr<const google::protobuf::MessageLite>> writes_;  // Null: erased.
};

// This node's copy of the whole catalog, kept current in memory. Safe to use from many threads.
// Keys are "KIND/...", and each kind belongs to one part of the system.
class Catalog {
 public:
  // Returns once the copy is loaded; throws kRetry if there is no quorum.
  explicit Catalog(Kv& kv);
  ~Catalog();

  CatalogView view() const;

  // Returns once view() shows every commit that any node's view had shown before this call. Throws kRetry.
  void sync();

  // Waits for view() to show a later revision than `seen`, and asks no one. False if `deadline` came first.
  bool wait_past(Kv::Revision seen, Clock::time_point deadline);

  // Runs `body` and commits what it wrote; view() then shows it. `body` runs again after a conflict or a
  // timeout, so it must do no I/O, and must recognise its own work if an earlier try landed. What it
  // decides by writing nothing, or by throwing, it has decided on a synced view. Throws kRetry if it
  // can't tell the outcome.
  void transact(const std::function<void(Transaction&)>& body);

  // From now on every transaction begins with `precondition`, which may read, and throw to refuse it.
  void set_precondition(std::function<void(Transaction&)> precondition);

  // Calls `changed(key)` on the catalog's thread after each change under `prefix` shows in view(), for as
  // long as the returned handle lives. It must be quick; it may take a view. It has run by the time that
  // sync() or transact() returns.
  [[nodiscard]] std::shared_ptr<void> subscribe(std::string prefix,
                                                std::function<void(const std::string&)> changed);

 private:
  struct Proposal;
  Proposal propose(const std::function<void(Transaction&)>& body) const;

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace corrow
