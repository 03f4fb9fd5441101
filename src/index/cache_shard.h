#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "base/address.h"

namespace corrow {

struct AddressHash {
  size_t operator()(const Address& address) const {
    uint64_t mixed =
        (address.volume << 20) ^ address.object ^ (uint64_t{address.offset} << 32) ^ address.checksum;
    return (mixed * 0x9e3779b97f4a7c15) >> 16;
  }
};

// A part of the segment cache. Each tier is a queue, from which a value used since it last came round gets a
// second chance. Pieces give way to the values that find them, until they are down to an eighth of the room.
class CacheShard {
 public:
  enum Tier : uint8_t { kPiece, kFinder, kTiers };

  // Null if it is not kept.
  std::shared_ptr<const void> find(const Address& address);

  // These return the change in the bytes kept.
  int64_t keep(const Address& address, std::shared_ptr<const void> value, size_t bytes, Tier tier,
               size_t capacity);
  int64_t shrink_to(size_t capacity);

 private:
  struct Entry {
    std::shared_ptr<const void> value;
    size_t bytes = 0;
    bool used = true;
  };

  size_t held() const { return std::ranges::fold_left(bytes_, size_t{0}, std::plus()); }
  Tier giving_way(size_t capacity) const;
  void make_fit(size_t capacity);

  std::mutex mutex_;
  std::unordered_map<Address, Entry, AddressHash> entries_;
  std::array<std::deque<Address>, kTiers> queues_;
  std::array<size_t, kTiers> bytes_{};
  size_t offered_ = 0;
};

}  // namespace corrow
