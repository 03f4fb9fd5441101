#pragma once

#include <map>
#include <span>
#include <stop_token>
#include <vector>

#include "index/segment_cache.h"
#include "search/plan.h"

namespace corrow {

// An event, as the number of its open block times kBlockRows, plus its index there.
using Place = uint32_t;

// One thread's view of a snapshot for one page of a search: the blocks that it has open, with their columns
// in the plan's schema. A column is read when it is first asked for.
class Reader {
 public:
  // Closes the blocks opened during its life, which ends all Places in them.
  class Scope {
   public:
    explicit Scope(Reader& reader) : reader_(reader), open_(reader.open_blocks()) {}
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { reader_.close_from(open_); }

   private:
    Reader& reader_;
    size_t open_;
  };

  // One column of all open blocks, for a loop during which no block opens or closes.
  template <class T>
  class ColumnView {
   public:
    ColumnView(Reader& reader, size_t column)
        : reader_(reader), column_(column), data_(reader.data_.data() + column), stride_(reader.stride_) {}
    const T& operator[](Place place) const {
      const void* data = data_[place / kBlockRows * stride_];
      if (!data) [[unlikely]]
        data = reader_.load(place / kBlockRows, column_);
      return static_cast<const T*>(data)[place % kBlockRows];
    }

   private:
    Reader& reader_;
    size_t column_;
    const void* const* data_;
    size_t stride_;
  };

  Reader(const Plan& plan, SegmentCache& cache, std::stop_token abandoned, std::function<void()> give_way)
      : plan_(plan),
        cache_(cache),
        abandoned_(std::move(abandoned)),
        give_way_(std::move(give_way)),
        stride_(plan.schema().size() + kOwnColumns) {}

  const Plan& plan() const { return plan_; }
  SegmentCache& cache() { return cache_; }
  void stop_if_abandoned() const {
    if (give_way_) give_way_();
    if (abandoned_.stop_requested()) fail(Fault::kRetry, "the search was abandoned");
  }

  // What the pieces read from now on are for.
  void set_use(SegmentCache::Use use) { use_ = use; }

  // The segment that holds `row`.
  const Timeline::Segment& segment_at(uint64_t row);
  std::shared_ptr<const Footer> footer(const Timeline::Segment& segment);

  // Not for a resident piece.
  std::shared_ptr<const Buffer> piece(const PieceId& piece);

  // Returns the block's number among the open ones. With a thinning_floor(), it has only its rows from that
  // energy up, which may be none.
  uint32_t open(const Timeline::Segment& segment, const std::shared_ptr<const Footer>& footer,
                const Layer& layer, size_t block, float floor = 0);
  uint32_t rows(uint32_t block) const { return blocks_[block].rows(); }
  size_t open_blocks() const { return blocks_.size(); }
  void close_from(size_t block);

  // A column that the block's run lacks reads as NaN, or as 0.
  template <class T>
  const T* values(uint32_t block, size_t column) {
    const void* data = data_[block * stride_ + column];
    return static_cast<const T*>(data ? data : load(block, column));
  }
  bool has_read(uint32_t block, size_t column) const { return data_[block * stride_ + column] != nullptr; }
  bool has_column(uint32_t block, size_t column) const;
  // The inputs of `cut`, which reads one event's columns, for the block's `rows`, or else those from `first`.
  std::vector<expr::Values> bind(uint32_t block, const expr::Program& cut, uint32_t first,
                                 const uint32_t* rows);

  // The block's guides. Only a resident block has a time table; otherwise that is null.
  const void* pair_list(uint32_t block) { return values<char>(block, stride_ - kOwnColumns + 1); }
  const void* time_table(uint32_t block) const;

  // The events' row numbers within their segment.
  const uint32_t* local_rows(uint32_t block) { return values<uint32_t>(block, stride_ - kOwnColumns); }
  // The event's row in the snapshot.
  uint64_t row(Place place) {
    return blocks_[place / kBlockRows].segment->first_row +
           local_rows(place / kBlockRows)[place % kBlockRows];
  }

 private:
  static constexpr size_t kOwnColumns = 2;  // After the schema's: the row numbers and the pair list.

  struct Block {
    const Timeline::Segment* segment;
    std::shared_ptr<const Footer> footer;
    const Layer* layer;
    size_t index;
    bool has_plan_schema;
    const void* const* resident;  // By stored column; null if none is.
    std::vector<std::shared_ptr<const Buffer>> pieces;
    float floor;
    std::shared_ptr<const Buffer> kept;  // The indices of its rows among the stored ones, if it is thinned.

    uint32_t rows() const { return kept ? kept->as<uint16_t>().size() : layer->block_rows(index); }
  };

  std::shared_ptr<const Buffer> rows_from(float floor, const PieceId& energies);
  const void* load(uint32_t block, size_t column);
  const void* stored_values(Block& block, size_t stored_column);
  const void* converted_values(Block& block, const Field& field);

  const Plan& plan_;
  SegmentCache& cache_;
  std::stop_token abandoned_;
  std::function<void()> give_way_;
  size_t stride_;
  SegmentCache::Use use_ = SegmentCache::Use::kSearch;
  const Timeline::Segment* segment_ = nullptr;  // The last that segment_at() found. Most reads are of it.
  std::shared_ptr<const Footer> footer_;        // Its footer, once asked for.
  std::unique_ptr<ByteSource> session_;
  // The last read of each column of each band. The cache may not keep it, and the next window may lie in it.
  std::map<std::pair<LayerKind, size_t>, std::pair<Address, std::shared_ptr<const Buffer>>> last_pieces_;
  std::vector<Block> blocks_;
  std::vector<const void*> data_;  // By block, then column; null until it is read.
};

}  // namespace corrow
