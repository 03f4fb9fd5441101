#pragma once

#include <algorithm>
#include <list>
#include <optional>
#include <ranges>

namespace corrow {

// The few most recently used values, up to a total weight, and always the last. Not thread-safe.
template <class Key, class Value>
class RecentlyUsed {
 public:
  explicit RecentlyUsed(size_t capacity) : capacity_(capacity) {}

  std::optional<Value> find(const Key& key) {
    const auto found = std::ranges::find(entries_, key, &Entry::key);
    if (found == entries_.end()) return std::nullopt;
    entries_.splice(entries_.begin(), entries_, found);
    return found->value;
  }

  void insert(Key key, Value value, size_t weight = 1) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.key == key; });
    entries_.emplace_front(std::move(key), std::move(value), weight);
    auto kept = std::next(entries_.begin());
    while (kept != entries_.end() && (weight += kept->weight) <= capacity_) ++kept;
    entries_.erase(kept, entries_.end());
  }

  // The latest used first.
  auto values() const { return entries_ | std::views::transform(&Entry::value); }

 private:
  struct Entry {
    Key key;
    Value value;
    size_t weight;
  };
  size_t capacity_;
  std::list<Entry> entries_;
};

}  // namespace corrow
