#pragma once

#include "index/segment_writer.h"
#include "snapshots/records.h"

// How a friend is stored. See docs/formats/datasets.md, "Friends".
namespace corrow::dataset {

// What one call added to one run. Its rows are in order of event number.
struct Part {
  Part(uint64_t its_write, const pb::Version& version, std::vector<SegmentInfo> its_segments);

  // The segments' columns for `columns[column]`: its values, and whether each is given.
  static size_t values_of(size_t column);
  size_t validity_of(size_t column) const { return values_of(column) + columns.size(); }
  bool may_have(uint64_t least_event, uint64_t greatest_event) const {
    return least_event <= segments.back().max_event && segments.front().min_event <= greatest_event;
  }

  uint64_t write;
  uint64_t rows;
  bool replaces;  // Its nulls take the place of earlier values.
  Schema columns;
  std::vector<SegmentInfo> segments;
};

// All that make up a version of a friend's run, the oldest first.
std::vector<Part> parts_of(const CatalogView& view, VersionId id);

// Adds those that `all` lacks, and widens the types of the others.
void add_columns_to(Schema& all, const Schema& more);

// Turns a batch of `run`, `event` and new columns into events as a load takes them. Throws kInput.
void shape_for_load(Table& batch);

// As encode_segment(), but without a sketch, which would double a friend's size.
EncodedSegment encode_part(const Table& rows, Level level, ThreadPool* helpers, Bytes room);

}  // namespace corrow::dataset
