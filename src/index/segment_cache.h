#pragma once

#include <array>
#include <functional>
#include <memory>

#include "base/address.h"
#include "base/counters.h"
#include "index/cache_shard.h"
#include "index/derived_cache.h"
#include "index/segment_reader.h"

namespace corrow {

// What one node keeps in memory of segments, up to `capacity` bytes. Safe to use from many threads.
//
// Derived data may take seven eighths of the room. In the rest, footers are kept ahead of verified pieces.
// Of a large band, and of addresses, only the pieces at a segment's ends are kept, which its neighbours
// borrow.
class SegmentCache {
 public:
  SegmentCache(ByteSource& source, size_t capacity, Counters& counters);

  std::shared_ptr<const Footer> footer(const SegmentInfo& segment);
  std::shared_ptr<const Buffer> piece(const PieceId& piece, ByteSource* session = nullptr);
  // For piece(): see ByteSource::session().
  std::unique_ptr<ByteSource> session() { return source_.session(); }

  // The number of the segment's rows before `time`, from `count` unless it is remembered. Finding it reads
  // every band, and a good-run list asks for the same times in search after search.
  uint32_t rows_before(const SegmentInfo& segment, Nanos time, const std::function<uint32_t()>& count);

  // The longest time between two neighbouring rows of the segment, from `measure` unless it is remembered.
  uint64_t longest_gap(const SegmentInfo& segment, const std::function<uint64_t()>& measure);

  DerivedCache& derived() { return derived_; }

  // For searches to add to.
  Counter& band_rows;    // That they tested.
  Counter& listed_rows;  // The same, in derived data.
  Counter& lists_built;

 private:
  CacheShard& shard(const Address& address) {
    return shards_[(AddressHash()(address) >> 40) % shards_.size()];
  }
  template <class T>
  std::shared_ptr<const T> find(const Address& address) {
    return std::static_pointer_cast<const T>(shard(address).find(address));
  }
  void keep(const Address& address, std::shared_ptr<const void> value, size_t bytes, CacheShard::Tier tier);
  size_t shard_capacity() const;

  ByteSource& source_;
  const size_t capacity_;
  Counter& bytes_read_;
  Counter& bytes_held_;
  std::array<CacheShard, 32> shards_;
  DerivedCache derived_;
};

}  // namespace corrow
