#pragma once

#include <memory>
#include <span>
#include <vector>

#include "index/footer.h"
#include "index/memory_cache.h"

// A layer is some of a segment's rows in event order, with their exact values by column. Layer 0 has all
// rows, and the others are skims. A layer's rows are numbered from 0 as its entries, in blocks of kBlockRows.
namespace corrow {

class SegmentCache;

// Can be read like a column of uint32 in any layer: each entry's row in the segment.
inline constexpr size_t kRowColumn = SIZE_MAX;

// What a node keeps in memory of one segment: see SegmentCache::index(). Safe to use from many threads.
class SegmentIndex : public Footer {
 public:
  explicit SegmentIndex(Footer footer);
  size_t bytes() const;
  // Whether the middle of the row's chunk lies in a burst.
  bool has_burst_in_chunk(size_t row) const;

 private:
  friend class LayerReader;

  struct Part {
    MemoryCache::Shortcut shortcut;
    std::atomic<int32_t> tiles_read = 0;  // In passing, since it was last kept. Below 0 after a refusal.
  };

  // For each column of each layer: its directory, and then each of its chunks.
  std::vector<size_t> first_parts_;  // By layer, and then their end.
  std::unique_ptr<Part[]> parts_;
};

// Plain values in their stored type, which stay as they are while any copy of this lives. Buffer::kPadding
// bytes after the last may be read.
using Lent = std::shared_ptr<const void>;

// One thread's reader of one layer. It costs next to nothing to make, and keeps what it has lately read, so
// it is quickest going forward. Columns are numbered as in the index's schema, and every layer has them all.
// Short layers and those of other nodes stay in the cache, as do the parts of long skims and of bursts that
// are read much. All else passes through, and evicts
// nothing. Throws kInternal if the segment is malformed, and kRetry if it is out of reach.
class LayerReader {
 public:
  LayerReader(SegmentCache& cache, std::shared_ptr<const SegmentIndex> index, size_t layer);
  LayerReader(LayerReader&&) noexcept;
  ~LayerReader();

  const SegmentIndex& index() const { return *index_; }
  size_t number() const { return number_; }
  const Footer::Layer& layer() const { return index_->layers[number_]; }

  // Of some entries that lie in one block. If they are in memory, nothing is copied. Otherwise fewer are
  // cheaper, down to about 1,000.
  Lent values(size_t column, uint32_t first, uint32_t count);
  Lent block(size_t column, size_t block) {
    return values(column, block * kBlockRows, layer().entries_in(block));
  }
  // Fills `out` with a value for each of `entries`, which never fall, and may lie in any blocks.
  void gather(size_t column, std::span<const uint32_t> entries, void* out);

  uint32_t entries_before(Nanos time);

  // Of what it has read in passing. That memory, which is still in the core's cache, serves the next reads.
  void forget_before(uint32_t entry);
  void forget_earlier_than(Nanos time);
  size_t bytes_since_forgetting() const;
  size_t held_bytes() const;

  bool is_packed(uint32_t entry);  // Whether the times of its block would have to be read or decoded.
  // Only if so: entries_before() for times that never fall, but no further than the block's two ends. It
  // reads only their tiles, and decodes none.
  void locate(size_t block, std::span<const Nanos> times, uint32_t* out);

 private:
  class State;

  std::shared_ptr<const SegmentIndex> index_;
  size_t number_;
  std::unique_ptr<State> state_;
};

}  // namespace corrow
