#pragma once

#include <map>
#include <span>
#include <vector>

#include "search/class_memo.h"
#include "search/pipeline/page_reads.h"
#include "search/pipeline/plan.h"
#include "search/search.h"

namespace corrow {

// An event, as the number of its open batch times kBatchRows, plus its index there.
using Place = uint32_t;
inline constexpr uint32_t kBatchRows = kBlockRows;

class PickedRows;

// One thread's view of a snapshot for one page of a search: the batches of events that it has open, with
// their exact values in the plan's schema. A column is read when it is first asked for.
class Reader {
 public:
  // Closes the batches opened during its life, which ends all Places in them.
  class Scope {
   public:
    explicit Scope(Reader& reader) : reader_(reader), open_(reader.open_batches()) {}
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { reader_.close_from(open_); }

   private:
    Reader& reader_;
    size_t open_;
  };

  // One column of all open batches, for a loop during which no batch opens or closes.
  template <class T>
  class ColumnView {
   public:
    ColumnView(Reader& reader, size_t column)
        : reader_(reader), column_(column), data_(reader.data_.data() + column), stride_(reader.stride_) {}
    const T& operator[](Place place) const {
      const void* data = data_[place / kBatchRows * stride_];
      if (!data) [[unlikely]]
        data = reader_.values<T>(place / kBatchRows, column_);
      return static_cast<const T*>(data)[place % kBatchRows];
    }

   private:
    Reader& reader_;
    size_t column_;
    const void* const* data_;
    size_t stride_;
  };

  // Keeps references to its arguments.
  Reader(const Plan& plan, PageReads& reads, const PageLimits& limits);
  // For other work within the same page.
  Reader(const Plan& plan, Reader& outer) : Reader(plan, outer.reads_, outer.limits_) {}
  // For a look of `outer` that reaches into the home of `reads`, which need not be in scope.
  Reader(Reader& outer, PageReads& reads) : Reader(outer.plan_, reads, outer.limits_) {
    held_outside_ = outer.held_events();
  }
  ~Reader();

  const Plan& plan() const { return plan_; }
  const PageLimits& limits() const { return limits_; }
  const Timeline::Segment& home() const { return reads_.home(); }
  SegmentCache& cache() { return reads_.cache(); }
  // Any loop that may be long calls this. Throws kRetry if the search was abandoned.
  void pause_point() const;
  // Spent so far on crowded windows that a whole batch of pairs shared. A larger batch would take no more.
  Duration shared_work{};
  ClassMemo class_memo;  // By the snapshot's rows.

  // The segment that holds `row`.
  const Timeline::Segment& segment_at(uint64_t row);
  std::shared_ptr<const Footer> footer(const Timeline::Segment& segment) { return reads_.of(segment).footer; }
  // The rows of these two are the segment's.
  Nanos time_of(const Timeline::Segment& segment, uint32_t row);
  uint32_t rows_before(const Timeline::Segment& segment, Nanos time);

  // Null unless they serve for the segment.
  const PickedRows* picked(const Timeline::Segment& segment);

  // Returns the batch's number. `rows` are the segment's: ascending, and at most kBatchRows. The first column
  // that is asked for brings `likely` with it, since one read gives them all.
  uint32_t open(const Timeline::Segment& segment, std::vector<uint32_t> rows, const std::set<size_t>& likely);
  size_t open_batches() const { return batches_.size(); }
  void close_from(size_t batch);
  // Notes that so many of the last batch's rows are in a list of events. They count until it is closed.
  void hold(size_t events) { batches_.back().held_events += events; }
  size_t held_events() const {
    return batches_.empty() ? held_outside_.value_or(0) : batches_.back().held_events;
  }

  // A column that the batch's run lacks reads as NaN, or as 0.
  template <class T>
  const T* values(uint32_t batch, size_t column) {
    if (!data_[batch * stride_ + column]) load(batch, {&column, 1});
    return static_cast<const T*>(data_[batch * stride_ + column]);
  }
  void load(uint32_t batch, std::span<const size_t> columns);
  // For a nullable column, another that can be read like it. It has a byte for each event: 0 for null.
  size_t validity_of(size_t column) const { return plan_.schema().size() + column; }
  // Values that need no reading, and outlive the batch.
  void lend(uint32_t batch, size_t column, const void* values) { data_[batch * stride_ + column] = values; }
  bool has_column(uint32_t batch, size_t column) const;
  // Whether the plan's type for a column that has been read holds the event's value.
  bool fits(Place place, size_t column) const {
    return !batches_[place / kBatchRows].misfits.contains({column, place % kBatchRows});
  }
  [[noreturn]] void refuse_misfit(Place place, size_t column) const;
  // The inputs of `cut`, which reads one event's columns, for all of the batch.
  std::vector<expr::Values> bind(uint32_t batch, const expr::Program& cut);

  // The event's row in the snapshot.
  uint64_t row(Place place) const {
    const Batch& batch = batches_[place / kBatchRows];
    return batch.segment->first_row + batch.rows[place % kBatchRows];
  }
  // The same for many. It is quickest if they ascend.
  void find_rows(std::span<const Place> places, int64_t* out) const;

 private:
  struct Batch {
    const Timeline::Segment* segment;
    std::vector<uint32_t> rows;
    const std::set<size_t>* likely;
    size_t held_events;  // With those of the batches before it.
    std::vector<Buffer> columns;
    std::map<std::pair<size_t, size_t>, expr::Wide> misfits;  // As they are stored, by column and index.
  };

  const Plan& plan_;
  PageReads& reads_;
  const PageLimits& limits_;
  const size_t stride_;
  const Timeline::Segment* segment_ = nullptr;  // The last that segment_at() found. Most reads are of it.
  std::optional<size_t> held_outside_;          // By the reader whose look this serves.
  std::map<const Timeline::Segment*, std::unique_ptr<const PickedRows>> picked_;
  std::vector<Batch> batches_;
  std::vector<const void*> data_;                      // By batch, then column; null until it is read.
};

}  // namespace corrow
