#pragma once

#include <memory>
#include <span>
#include <vector>

#include "index/footer.h"
#include "index/timeline.h"

// A layer is some of a segment's rows in event order, with their exact values by column. Layer 0 has all
// rows, and the others are skims. A layer's rows are numbered from 0 as its entries, in blocks of kBlockRows.
namespace corrow {

class SegmentCache;

// Can be read like a column of uint32 in any layer: each entry's row in the segment.
inline constexpr size_t kRowColumn = SIZE_MAX;

// What a node keeps in memory of one segment: see SegmentCache::index(). Safe to use from many threads.
// It has the footer's `schema`, `rows` and `blocks`.
struct SegmentIndex : Footer {
  struct Layer {
    struct Block {
      Nanos first_time = 0;
      Nanos last_time = 0;
    };
    uint32_t entries = 0;  // A skim may have none.
    std::vector<Block> blocks;

    uint32_t entries_in(size_t block) const {
      return std::min<size_t>(kBlockRows, entries - block * kBlockRows);
    }
  };

  std::vector<Layer> layers;
};

// Plain values in their stored type, which stay as they are while any copy of this lives. Buffer::kPadding
// bytes after the last may be read.
using Lent = std::shared_ptr<const void>;

// One thread's reader of one layer. It costs next to nothing to make, and keeps what it has lately read, so
// it is quickest going forward. Columns are numbered as in the index's schema, and a skim can give them all.
// Throws kInternal if the segment is malformed, and kRetry if it is out of reach.
class LayerReader {
 public:
  LayerReader(SegmentCache& cache, std::shared_ptr<const SegmentIndex> index, size_t layer);
  LayerReader(LayerReader&&) noexcept;
  ~LayerReader();

  const SegmentIndex& index() const { return *index_; }
  size_t number() const { return number_; }
  const SegmentIndex::Layer& layer() const { return index_->layers[number_]; }

  // Of some entries that lie in one block. If they are in memory, nothing is copied. Otherwise fewer are
  // cheaper, down to about 1,000.
  Lent values(size_t column, uint32_t first, uint32_t count);
  Lent block(size_t column, size_t block) {
    return values(column, block * kBlockRows, layer().entries_in(block));
  }
  // Fills `out` with a value for each of `entries`, which never fall, and may lie in any blocks.
  void gather(size_t column, std::span<const uint32_t> entries, void* out);

  uint32_t entries_before(Nanos time);

 private:
  struct State;

  std::shared_ptr<const SegmentIndex> index_;
  size_t number_;
  std::unique_ptr<State> state_;
};

}  // namespace corrow
