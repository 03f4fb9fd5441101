#pragma once

#include <map>

#include "index/band_sketcher.h"
#include "index/book.h"
#include "index/code_column.h"
#include "index/segment_cache.h"
#include "index/ticks.h"

namespace corrow {

// A part of a sketch could not be read. The exact values may still be.
struct SketchLost : std::exception {};

// The rows whose code in `column` is at least `least`. With `least` 0, all rows.
//
// A column has a few skims, each with at most a third of the rows of the one before. So analysts with
// different cuts share them, and no search looks at over three times the rows that it must.
struct Skim {
  uint16_t column = 0;
  uint8_t least = 0;
  uint32_t rows = 0;
};

class Sketch;

// The sketch of a skim's rows, which are its entries. Each part is read or made when it is first asked for,
// and stays valid as long as the layer does. They throw SketchLost.
class Layer {
 public:
  Layer(Sketch& sketch, Skim skim);

  const Skim& skim() const { return skim_; }
  uint32_t size() const { return skim_.rows; }
  size_t words() const { return parts_for(size(), kWordEntries); }
  bool is_whole() const { return skim_.least == 0; }

  // These are not for a layer without entries. The second is never packed.
  const CodeColumn& codes(size_t column) {
    if (!codes_[column]) [[unlikely]]
      codes_[column] = obtain_codes(column, use());
    return *codes_[column];
  }
  const uint8_t* plain_codes(size_t column);
  const Ticks& ticks() {
    if (!ticks_) [[unlikely]]
      ticks_ = obtain_ticks(use());
    return *ticks_;
  }
  // Their times to the nanosecond. None if any has a tick too long for that.
  std::optional<Buffer> exact_times(std::span<const uint32_t> entries);
  // In the segment.
  uint32_t row(uint32_t entry) { return is_whole() ? entry : rows()[entry]; }
  // The first entry from that row on.
  uint32_t entry_from(uint64_t row);

  MemoryCache::Key key(SegmentCache::Kind kind, size_t detail = 0) const;

 private:
  friend class Sketch;

  // Sixteen bits of each entry's row, and where the other bits change.
  class Rows {
   public:
    explicit Rows(std::span<const uint32_t> rows);

    uint32_t operator[](uint32_t entry) const {
      uint32_t high = highs_[entry / kWordEntries];
      while (starts_[high + 1] <= entry) ++high;
      return high << 16 | lows_[entry];
    }
    size_t bytes() const { return 2 * (lows_.size() + highs_.size()) + 4 * starts_.size(); }

   private:
    std::vector<uint16_t> lows_;
    std::vector<uint16_t> highs_;   // Of each word's first entry.
    std::vector<uint32_t> starts_;  // The first entry with each value of the high bits, and then their end.
  };
  // A wider layer, and which of its entries are this one's.
  struct Origin {
    Layer& layer;
    std::span<const uint32_t> chosen;
  };

  // A skim never takes the place of a sketch, which every search needs.
  MemoryCache::Use use() const {
    return is_whole() ? MemoryCache::Use::kWanted : MemoryCache::Use::kInPassing;
  }
  const Rows& rows() {
    if (!rows_) [[unlikely]]
      rows_ = obtain_rows(use());
    return *rows_;
  }
  std::shared_ptr<const CodeColumn> obtain_codes(size_t column, MemoryCache::Use use);
  std::shared_ptr<const Ticks> obtain_ticks(MemoryCache::Use use);
  std::shared_ptr<const Rows> obtain_rows(MemoryCache::Use use);
  Origin origin_of(SegmentCache::Kind kind, size_t detail = 0);

  Sketch& sketch_;
  const Skim skim_;
  std::vector<std::shared_ptr<const CodeColumn>> codes_;
  std::shared_ptr<const Ticks> ticks_;
  std::shared_ptr<const Rows> rows_;
  std::map<size_t, std::shared_ptr<const Buffer>> unpacked_;
  std::map<const Layer*, std::vector<uint32_t>> chosen_;
};

// One thread's view of a segment's sketch. Columns are numbered as in Footer::sketch.
class Sketch {
 public:
  // `session` may be null. Of the views that one search takes of a segment, one `counts` its wishes for
  // skims.
  Sketch(SegmentCache& cache, std::shared_ptr<const Footer> footer, ByteSource* session, bool counts);
  Sketch(const Sketch&) = delete;

  const Footer& footer() const { return *footer_; }
  // Throws SketchLost.
  const Book& book(size_t column) {
    if (!books_[column]) [[unlikely]]
      load_book(column);
    return *books_[column];
  }

  Skim whole() const { return {.rows = footer_->rows}; }
  // The smallest that has every row whose code is at least `least`, of those that are in memory or worth
  // making.
  //
  // Making a skim costs what it saves some dozens of searches, and the whole sketch serves every search. So
  // one is made only once it has been asked for that often, and serves only while memory is free.
  Skim skim_from(size_t column, size_t least);
  Layer& layer(Skim skim);

  // See SegmentCache::preload().
  bool preload();

  // The time that has gone into reading and making its parts.
  Duration loading{};

 private:
  friend class Layer;

  void load_book(size_t column);
  Buffer read(const PiecePlace& piece);
  bool serves(Skim skim, bool is_wanted);
  // The widest first, which is whole().
  std::vector<Skim> skims_of(size_t column);

  SegmentCache& cache_;
  const std::shared_ptr<const Footer> footer_;
  ByteSource* const session_;
  const bool counts_;
  std::optional<BandSketcher> sketcher_;
  std::vector<std::shared_ptr<const Book>> books_;
  std::map<std::pair<uint16_t, uint8_t>, Layer> layers_;
  std::map<std::pair<uint16_t, uint8_t>, bool> serves_;  // So that a page asks once, and keeps to the answer.
};

}  // namespace corrow
