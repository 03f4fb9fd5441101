#pragma once

#include <list>
#include <map>
#include <optional>
#include <vector>

namespace corrow {

// The most recently used values, up to a total weight, and always the last. Not thread-safe.
template <class Key, class Value>
class RecentlyUsed {
 public:
  explicit RecentlyUsed(size_t capacity) : capacity_(capacity) {}

  std::optional<Value> find(const Key& key) {
    const auto found = entries_.find(key);
    if (found == entries_.end()) return std::nullopt;
    order_.splice(order_.begin(), order_, found->second.use);
    return found->second.value;
  }

  void insert(Key key, Value value, size_t weight = 1) {
    if (const auto old = entries_.find(key); old != entries_.end()) erase(old);
    order_.push_front(key);
    entries_.emplace(std::move(key), Entry{std::move(value), weight, order_.begin()});
    for (weight_ += weight; weight_ > capacity_ && entries_.size() > 1;) erase(entries_.find(order_.back()));
  }

  // Those of the `count` keys on either side of `key`. It does not count as a use.
  std::vector<Value> around(const Key& key, size_t count) const {
    std::vector<Value> values;
    auto below = entries_.lower_bound(key), above = below;
    while (count-- > 0) {
      if (below != entries_.begin()) values.push_back((--below)->second.value);
      if (above != entries_.end()) values.push_back((above++)->second.value);
    }
    return values;
  }

 private:
  struct Entry {
    Value value;
    size_t weight;
    std::list<Key>::iterator use;
  };

  void erase(std::map<Key, Entry>::iterator entry) {
    weight_ -= entry->second.weight;
    order_.erase(entry->second.use);
    entries_.erase(entry);
  }

  size_t capacity_;
  size_t weight_ = 0;
  std::map<Key, Entry> entries_;
  std::list<Key> order_;  // The latest used first.
};

}  // namespace corrow
