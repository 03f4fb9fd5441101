#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/address.h"
#include "base/counters.h"

namespace corrow {

// Values that can be made again, up to `capacity` bytes. Safe to use from many threads.
//
// What was used longest ago goes first. But a scan of more than fits would then lose each value just before
// its next use. So a value that has been here before comes back only in place of values that have gone unused
// for longer than it has, and such a scan keeps the part that fits.
class MemoryCache {
 public:
  struct Key {
    Address object;
    uint64_t kind = 0;
    uint64_t detail = 0;
    bool operator==(const Key&) const = default;
  };
  enum class Use : uint8_t {
    kWanted,
    kInPassing,  // It stays only in room that is free, and goes first.
  };

  // Leads to one key's value without the cache's lock, for as long as the cache takes in nothing new. Until
  // then the order of use does not matter.
  struct Shortcut {
    std::atomic<std::weak_ptr<const void>> value;
    std::atomic<uint64_t> good_at = 0;
  };

  MemoryCache(size_t capacity, Counter& bytes_held) : capacity_(capacity), held_(bytes_held) {}

  // `make` returns a value that has bytes(). Threads that ask meanwhile wait for it.
  template <class Make, class T = std::invoke_result_t<Make>>
  std::shared_ptr<const T> get(const Key& key, Make make, Use use = Use::kWanted) {
    return std::static_pointer_cast<const T>(obtain(key, use, [&]() -> Made {
      auto value = std::make_shared<const T>(make());
      return {value, value->bytes()};
    }));
  }
  template <class Make, class T = std::invoke_result_t<Make>>
  std::shared_ptr<const T> get(Shortcut& shortcut, const Key& key, Make make) {
    const uint64_t now = intakes_.load(std::memory_order_relaxed);
    if (shortcut.good_at.load(std::memory_order_relaxed) == now)
      if (auto value = shortcut.value.load().lock())
        return std::static_pointer_cast<const T>(std::move(value));
    std::shared_ptr<const T> value = get(key, make);
    shortcut.value = value;
    shortcut.good_at.store(now, std::memory_order_relaxed);
    return value;
  }
  bool has(const Key& key);
  // Whether get() would keep such a value. If not, this counts as its use, so the caller need not make it.
  bool admits(const Key& key, size_t bytes);
  size_t capacity() const { return capacity_; }
  size_t room() const { return capacity_ - std::min<size_t>(capacity_, held_ + lent_); }
  // Leaves this much of the capacity to others from now on.
  void lend(size_t bytes);

 private:
  using Made = std::pair<std::shared_ptr<const void>, size_t>;
  struct Entry {
    Key key;
    std::shared_ptr<const void> kept;  // Null in `gone_`.
    std::weak_ptr<const void> in_use;
    std::shared_ptr<std::mutex> making = std::make_shared<std::mutex>();
    size_t bytes = 0;
    uint64_t last_use = 0;
  };
  using Entries = std::list<Entry>;  // The longest unused first.
  struct Hash {
    size_t operator()(const Key& key) const;
  };

  std::shared_ptr<const void> obtain(const Key& key, Use use, const std::function<Made()>& make);
  Entries::iterator entry_of(const Key& key);
  void note_use(Entries::iterator entry, const std::shared_ptr<const void>& value, Use use);
  void drop_oldest();
  // The end of those that must go for it, if they may.
  std::optional<Entries::iterator> room_for(const Entry& entry, Use use);

  const size_t capacity_;
  Counter& held_;
  std::atomic<size_t> lent_ = 0;
  std::mutex mutex_;
  Entries kept_;
  Entries gone_;
  std::unordered_map<Key, Entries::iterator, Hash> entries_;
  uint64_t uses_ = 0;
  std::atomic<uint64_t> intakes_ = 0;  // Those that were refused count too.
};

}  // namespace corrow
