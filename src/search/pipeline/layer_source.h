#pragma once

#include "index/joined.h"
#include "search/pipeline/plan.h"

namespace corrow {

// What can be read of an event.
struct Aspect {
  enum Kind : uint8_t {
    kValue,  // Of a column of the plan's schema, in its type there. NaN or 0 where it is absent.
    kGiven,  // A byte: 0 where a friend has null, or the run lacks the column.
    kFits,   // A byte: 0 where the plan's type can't hold the value.
    kRow,    // An int64: its row in the snapshot.
    // The rest are worked out from those.
    kWidened,
    kKey,
    kMoved,
    kClass,
  };
  Kind kind = kValue;
  size_t index = 0;  // Of the column, or the class.

  size_t width(const Plan& plan) const;
  bool operator==(const Aspect&) const = default;
};

// One layer of one segment, seen through a plan's schema. For one thread.
class LayerSource {
 public:
  // The first two outlive this.
  LayerSource(const Plan& plan, const Timeline::Segment& segment, std::shared_ptr<LayerReader> reader,
              SegmentCache& cache);

  const Timeline::Segment& segment() const { return segment_; }
  const SegmentIndex::Layer& layer() const { return reader_->layer(); }
  bool has_all_rows() const { return reader_->number() == 0; }

  // Of some entries in one block. Null unless they are stored just as the plan wants them.
  Lent lend(Aspect aspect, uint32_t first, uint32_t count);
  // `entries` never fall.
  void gather(Aspect aspect, std::span<const uint32_t> entries, void* out);

  // See LayerReader.
  size_t bytes_since_forgetting() const { return reader_->bytes_since_forgetting(); }
  void forget_before(uint32_t entry) { reader_->forget_before(entry); }

  // In the snapshot.
  uint64_t row_of(uint32_t entry);
  uint32_t entries_before_row(uint64_t row);
  uint32_t entries_before(Nanos time) { return reader_->entries_before(time); }
  // The same for times that never fall, but only from `first` to `end`, which lie in one block.
  void locate(std::span<const Nanos> times, uint32_t first, uint32_t end, std::span<uint32_t> out);

  // For an entry whose value does not fit.
  [[noreturn]] void refuse_misfit(size_t column, uint32_t entry);

 private:
  // In `schema_`; its size if the run lacks it.
  size_t own_column(size_t column);
  void gather_own(size_t own, std::span<const uint32_t> entries, void* out);
  void gather_values(size_t column, std::span<const uint32_t> entries, void* out, const OnMisfit& on_misfit);

  const Plan& plan_;
  const Timeline::Segment& segment_;
  const std::shared_ptr<LayerReader> reader_;
  const std::unique_ptr<JoinedLayer> joined_;  // Null unless the timeline is joined.
  const Schema& schema_;                       // Of `joined_`, or else of `reader_`.
  std::map<size_t, size_t> moved_columns_;     // Those that have another number here than in the plan.
  std::pair<uint64_t, uint32_t> last_sought_;  // By entries_before_row(). A scan begins where the last ended.
};

}  // namespace corrow
