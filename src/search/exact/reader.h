#pragma once

#include <map>
#include <span>
#include <vector>

#include "search/exact/page_pieces.h"
#include "search/exact/plan.h"
#include "search/search.h"
#include "search/shortlists/shortlist.h"

namespace corrow {

// An event, as the number of its open block times kBlockRows, plus its index there.
using Place = uint32_t;

class ListColumns;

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

  // During its life the witnesses of a shortlist serve.
  class Using {
   public:
    Using(Reader& reader, const Listed& listed) : reader_(reader) { reader_.listed_ = &listed; }
    Using(const Using&) = delete;
    Using& operator=(const Using&) = delete;
    ~Using();

   private:
    Reader& reader_;
  };

  // Keeps references to its arguments. The page's prompts lie in `home`.
  Reader(const Plan& plan, const Timeline::Segment& home, PagePieces& pieces, const PageLimits& limits);
  // For other work within the same page.
  Reader(const Plan& plan, Reader& outer) : Reader(plan, outer.home_, outer.pieces_, outer.limits_) {}
  ~Reader();

  const Plan& plan() const { return plan_; }
  SegmentCache& cache() { return pieces_.cache(); }
  // Any loop that may be long calls this. Throws kRetry if the search was abandoned.
  void pause_point() const;
  // Spent so far on crowded windows that a whole batch of pairs shared. A larger batch would take no more.
  Duration shared_work{};

  // The segment that holds `row`.
  const Timeline::Segment& segment_at(uint64_t row);
  std::shared_ptr<const Footer> footer(const Timeline::Segment& segment);

  std::shared_ptr<const Buffer> piece(const PieceId& piece) { return pieces_.read(piece, false); }

  // These return the block's number among the open ones. The second has the events from `first` on.
  uint32_t open(const Timeline::Segment& segment, const std::shared_ptr<const Footer>& footer,
                const Band& band, size_t block, bool may_recur = false);
  uint32_t open(ListedEvents events, size_t first);
  const Buffer& column_of(ListedEvents events, size_t column);

  // Witnesses that hold every event of the role in `times`, if the shortlist in use has any.
  std::optional<ListedEvents> witnesses_for(size_t role, std::span<const Interval> times) const;
  // What serves a role that is no member, from `row` on: a list of its events, or else the bands.
  struct Source {
    std::optional<ListedEvents> events;
    uint64_t end;  // In the same segment.
  };
  Source source_for(size_t role, const Timeline::Segment& segment, uint64_t row);

  size_t open_blocks() const { return blocks_.size(); }
  void close_from(size_t block);

  // A column that the block's run lacks reads as NaN, or as 0.
  template <class T>
  const T* values(uint32_t block, size_t column) {
    const void* data = data_[block * stride_ + column];
    return static_cast<const T*>(data ? data : load(block, column));
  }
  bool has_column(uint32_t block, size_t column) const;
  // The inputs of `cut`, which reads one event's columns, for the block's `rows`.
  std::vector<expr::Values> bind(uint32_t block, const expr::Program& cut, const uint32_t* rows);

  // The events' row numbers within their segment, or for a list, its surroundings.
  const uint32_t* local_rows(uint32_t block) { return values<uint32_t>(block, stride_ - 1); }
  // The event's row in the snapshot.
  uint64_t row(Place place) {
    return blocks_[place / kBlockRows].first_row + local_rows(place / kBlockRows)[place % kBlockRows];
  }

 private:
  // Of a band or of a list.
  struct Block {
    const Timeline::Segment* segment;
    uint64_t first_row;  // From which its rows are counted.
    size_t index;        // In the band; or that of its first event, in the list.
    ListedEvents list;
    const Band* band = nullptr;
    std::shared_ptr<const Footer> footer;
    bool may_recur = false;  // See PagePieces.
    std::vector<std::shared_ptr<const Buffer>> pieces;
  };

  uint32_t add(Block block);
  LateColumns& late_columns(const Listed& listed);
  const void* load(uint32_t block, size_t column);
  const void* stored_values(Block& block, size_t stored_column);
  const void* converted_values(Block& block, const Field& field);

  const Plan& plan_;
  const Timeline::Segment& home_;
  PagePieces& pieces_;
  const PageLimits& limits_;
  const size_t stride_;                         // The schema's columns, and then the row numbers.
  const Timeline::Segment* segment_ = nullptr;  // The last that segment_at() found. Most reads are of it.
  std::shared_ptr<const Footer> footer_;        // Its footer, once asked for.
  std::vector<Block> blocks_;
  std::vector<const void*> data_;  // By block, then column; null until it is read.
  const Listed* listed_ = nullptr;
  std::map<std::pair<size_t, uint64_t>, std::optional<Listed>>
      role_sources_;  // By role, and the row at which it ends.
  std::map<const Shortlist*, std::shared_ptr<LateColumns>> late_columns_;
  std::map<const EventList*, std::unique_ptr<ListColumns>> list_columns_;
};

}  // namespace corrow
