#pragma once

#include "index/segment_writer.h"
#include "snapshots/run_histories.h"

// How a friend is stored. See docs/formats/datasets.md, "Friends".
namespace corrow::dataset {

// What one call added to one run. Its rows are in order of event number.
struct Part {
  Part(uint64_t its_write, const pb::Version& version, std::vector<SegmentInfo> its_segments);

  // Null if it has no such column.
  const Field* find(std::string_view name) const;
  // The segments' columns for `columns[column]`: its values, and whether each is given.
  static size_t values_of(size_t column);
  size_t validity_of(size_t column) const { return values_of(column) + columns.size(); }
  bool may_have(uint64_t least_event, uint64_t greatest_event) const {
    return least_event <= segments.back().max_event && segments.front().min_event <= greatest_event;
  }
  // It left values of another numbering to be given again. A run whose last part did can't be searched.
  bool is_pending() const { return numbered_by == 0; }

  uint64_t write;
  uint64_t numbered_by;
  uint64_t rows;
  uint64_t of_revision;  // Of the snapshot that it was added to.
  uint64_t of_write;     // Of the run's version in that, or 0 if it is not recorded.
  bool replaces;         // Its nulls take the place of earlier values.
  Schema columns;
  std::vector<SegmentInfo> segments;
};

// All that make up a version of a friend's run, the oldest first. Throws kRetry if one has been freed.
std::vector<Part> parts_of(const CatalogView& view, VersionId id);

// The write of the version of the run that the part was added to, in the dataset `of`. 0 if a restore may
// have lost those events.
uint64_t added_to(RunHistories& histories, const CatalogView& view, const std::string& of, const Part& part,
                  uint32_t run);

// Those of the newest version among them that is not pending.
std::span<const Part> before_pending(std::span<const Part> parts);

// Those of all the parts' columns, each once, in the order in which they came.
std::vector<std::string> names_in(std::span<const Part> parts);

// Turns a batch of `run`, `event` and new columns into events as a load takes them. Throws kInput.
void shape_for_load(Table& batch);

}  // namespace corrow::dataset
