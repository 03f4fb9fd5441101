#pragma once

#include <algorithm>
#include <functional>
#include <list>

namespace corrow::dataset {

// The few most recently used values. Not thread-safe.
template <class Key, class Value>
class RecentlyUsed {
 public:
  explicit RecentlyUsed(size_t capacity) : capacity_(capacity) {}

  // Null if absent. Valid until the next insert().
  const Value* find(const Key& key) {
    const auto found = std::ranges::find(entries_, key, &Entry::first);
    if (found == entries_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, found);
    return &found->second;
  }

  const Value& insert(Key key, Value value) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.first == key; });
    if (entries_.size() == capacity_) entries_.pop_back();
    return entries_.emplace_front(std::move(key), std::move(value)).second;
  }

 private:
  using Entry = std::pair<Key, Value>;
  size_t capacity_;
  std::list<Entry> entries_;
};

}  // namespace corrow::dataset
