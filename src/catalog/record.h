#pragma once

#include <absl/container/btree_set.h>
#include <google/protobuf/message_lite.h>

#include <atomic>
#include <memory>

#include "catalog/kv.h"

namespace corrow {

// One key and value of the catalog. Each key always holds the same type of message. A node has hundreds of
// thousands of these and seldom reads most, so each is one allocation, with its bytes right behind it.
class Record {
 public:
  static std::unique_ptr<const Record> make(std::string_view key, std::string_view value,
                                            Kv::Revision changed);
  // The usual one would be told the wrong size.
  static void operator delete(void* record) { ::operator delete(record); }

  std::string_view key() const { return {bytes(), key_size_}; }
  std::string_view value() const { return {bytes() + key_size_, value_size_}; }
  Kv::Revision changed() const { return changed_; }

  void parse_into(google::protobuf::MessageLite& message) const;

  // Parsed on first use, and kept for as long as the record.
  template <class Message>
  std::shared_ptr<const Message> as() const {
    std::shared_ptr<const google::protobuf::MessageLite> kept = message_.load();
    if (!kept) {
      auto message = std::make_shared<Message>();
      parse_into(*message);
      if (message_.compare_exchange_strong(kept, message)) return message;
    }
    return std::static_pointer_cast<const Message>(std::move(kept));
  }

 private:
  struct Behind {
    size_t bytes;
  };
  static void* operator new(size_t size, Behind behind) { return ::operator new(size + behind.bytes); }
  static void operator delete(void* record, Behind) { ::operator delete(record); }
  Record(std::string_view key, std::string_view value, Kv::Revision changed);
  const char* bytes() const { return reinterpret_cast<const char*>(this + 1); }

  mutable std::atomic<std::shared_ptr<const google::protobuf::MessageLite>> message_;
  const Kv::Revision changed_;
  const uint32_t key_size_;
  const uint32_t value_size_;
};

struct ByKey {
  using is_transparent = void;
  static std::string_view key(std::string_view key) { return key; }
  static std::string_view key(const std::unique_ptr<const Record>& record) { return record->key(); }
  bool operator()(const auto& a, const auto& b) const { return key(a) < key(b); }
};
using Records = absl::btree_set<std::unique_ptr<const Record>, ByKey>;

}  // namespace corrow
