#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "base/address.h"
#include "base/counters.h"
#include "index/resident.h"
#include "index/segment_reader.h"

namespace corrow {

// Verified pieces of segments that are worth keeping in memory, up to `capacity` bytes. One for each
// node. Safe to use from many threads.
//
// What keep_resident() loads, no search can push out. In the rest of the room, footers and small skims are
// kept ahead of large skims, and those ahead of the high band. Of the low band, and of the high band's
// addresses, only the blocks at a segment's ends are kept, which its neighbours borrow. Thinned pieces take
// only room that nothing else wants.
class SegmentCache {
 public:
  SegmentCache(ByteSource& source, size_t capacity, Counters& counters);
  ~SegmentCache();

  std::shared_ptr<const Footer> footer(const SegmentInfo& segment);
  // The resident edge that `times` reach into, if they reach no further. Otherwise null.
  std::shared_ptr<const Footer> edge(const SegmentInfo& segment, Interval times);
  // Does not look among the resident pieces, to which the layer points. A piece of a large skim that is
  // wanted only for a result's rows is kept no better than the high band.
  enum class Use : uint8_t { kSearch, kResult };
  std::shared_ptr<const Buffer> piece(const PieceId& piece, Use use = Use::kSearch,
                                      ByteSource* session = nullptr);
  // The piece, in those of its rows that have at least the energy `floor`: from `make` unless it is
  // remembered. The last kThinningBits of `floor` are 0.
  static constexpr int kThinningBits = 21;
  std::shared_ptr<const Buffer> thinned(const PieceId& piece, float floor,
                                        const std::function<Buffer()>& make);
  // For piece(): see ByteSource::session().
  std::unique_ptr<ByteSource> session();

  // The number of the segment's rows before `time`, from `count` unless it is remembered. Finding it reads
  // the low band, and a good-run list asks for the same times in search after search.
  uint32_t rows_before(const SegmentInfo& segment, Nanos time, const std::function<uint32_t()>& count);

  // Makes `wanted` resident, from the first for as long as they fit in three quarters of the room, and lets
  // go of all others. If some can't be read it does the rest, and then throws.
  void keep_resident(std::span<const Resident> wanted, const std::stop_token& stop = {});

  // Counts rows that a search has tested.
  void count_rows(const Layer& layer, size_t rows);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace corrow
