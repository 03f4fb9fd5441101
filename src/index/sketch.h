#pragma once

#include <map>

#include "index/added_sketch.h"
#include "index/band_sketcher.h"
#include "index/book.h"
#include "index/code_column.h"
#include "index/segment_cache.h"
#include "index/skim_parts.h"
#include "index/skims.h"

namespace corrow {

// A part of a sketch could not be read. The exact values may still be.
struct SketchLost : std::exception {};

class Sketch;
class SmallParts;

// The sketch of a segment's rows, or of a skim's, which are its entries. Each part is read when it is first
// asked for, and stays valid as long as the layer does. They throw SketchLost.
class Layer {
 public:
  // `skim` is null for all rows.
  Layer(Sketch& sketch, const Skim* skim);

  const Skim* skim() const { return skim_; }
  bool is_whole() const { return !skim_; }
  uint32_t size() const { return size_; }
  size_t words() const { return parts_for(size(), kWordEntries); }

  // The second is never packed.
  const CodeColumn& codes(size_t column) {
    if (!codes_[column]) [[unlikely]]
      load_codes(column);
    return *codes_[column];
  }
  const uint8_t* plain_codes(size_t column);
  const Ticks& ticks() {
    if (!ticks_) [[unlikely]]
      load_ticks();
    return *ticks_;
  }
  // Their times to the nanosecond. None if the layer does not tell them all.
  std::optional<Buffer> exact_times(std::span<const uint32_t> entries);
  // In the segment.
  uint32_t row(uint32_t entry) { return is_whole() ? entry : parts().row(entry); }
  // The first entry from that row on.
  uint32_t entry_from(uint64_t row);

 private:
  friend class Sketch;

  const SkimParts& parts() {
    if (!parts_) [[unlikely]]
      load_parts();
    return *parts_;
  }
  void load_parts();
  void load_codes(size_t column);
  CodeColumn added_codes(size_t column);
  void load_ticks();

  Sketch& sketch_;
  const Skim* const skim_;
  const uint32_t size_;
  const SkimParts* parts_ = nullptr;
  const Ticks* ticks_ = nullptr;
  std::vector<const CodeColumn*> codes_;
  std::vector<const Buffer*> unpacked_;
};

// One thread's view of a segment's sketch and skims. Columns are numbered as in Footer::sketch, and any added
// ones follow.
class Sketch {
 public:
  // `session` may be null.
  Sketch(SegmentCache& cache, std::shared_ptr<const Footer> footer, ByteSource* session,
         bool with_skims = true, std::unique_ptr<AddedSketch> added = nullptr);
  Sketch(const Sketch&) = delete;

  const Footer& footer() const { return *footer_; }
  const AddedSketch* added() const { return added_.get(); }
  bool is_added(size_t column) const { return column >= footer_->sketch_columns(); }
  size_t columns() const { return books_.size(); }
  // These two throw SketchLost.
  const Book& book(size_t column) {
    if (!books_[column]) [[unlikely]]
      load_book(column);
    return *books_[column];
  }
  const Skims& skims();

  // One of skims(), or null for all rows.
  Layer& layer(const Skim* skim = nullptr) { return layers_.try_emplace(skim, *this, skim).first->second; }
  // Whether the node has the layer of all rows in memory, or at least its ticks.
  bool is_warm();

  // The time that has gone into reading and making its parts.
  Duration loading{};

 private:
  friend class Layer;

  // From the cache, or else made. It stays as long as this does.
  template <class Make>
  const std::invoke_result_t<Make>* held(SegmentCache::Kind kind, uint64_t detail, Make make);
  // The same, of a stored piece. `parse` takes its bytes.
  template <class Parse>
  const std::invoke_result_t<Parse, Buffer>* part(SegmentCache::Kind kind, const PiecePlace& piece,
                                                  Parse parse);
  const SmallParts& small_parts();
  // What stands for a column of a layer in the cache's keys.
  uint64_t id_of(size_t column, const Skim* skim = nullptr) const;
  void load_book(size_t column);
  Buffer read(const PiecePlace& piece);

  SegmentCache& cache_;
  const std::shared_ptr<const Footer> footer_;
  ByteSource* const session_;
  std::optional<BandSketcher> sketcher_;
  const std::unique_ptr<AddedSketch> added_;
  std::vector<std::shared_ptr<const void>> held_;
  std::shared_ptr<const SmallParts> small_parts_;
  std::vector<const Book*> books_;
  const Skims* skims_;
  std::map<const Skim*, Layer> layers_;
};

}  // namespace corrow
