#include "snapshots/losses.h"

#include "snapshots/bulk_read.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

constexpr uint32_t kRowsAtOnce = 1 << 18;

}  // namespace

std::map<ObjectId, uint64_t> records_by_pack(ObjectReader& reader, const SegmentInfo& segment) {
  std::map<ObjectId, uint64_t> counts;
  for (uint32_t first = 0; first < segment.rows; first += kRowsAtOnce) {
    Table rows = read_rows_in_bulk(reader, segment, first, std::min(kRowsAtOnce, segment.rows - first));
    for (const Address& address : addresses_of(rows)) {
      if (address.volume != 0) ++counts[{address.volume, address.object}];
    }
  }
  return counts;
}

Losses losses_in(Context& context, std::span<const SegmentInfo> segments) {
  Losses losses;
  if (!has_write_offs(context.catalog.view())) return losses;
  for (const SegmentInfo& segment : segments) {
    if (is_written_off(context.catalog.view(), object_of(segment))) {
      losses.events += segment.rows;
      continue;
    }
    for (const auto& [pack, records] : records_by_pack(context.reader, segment)) {
      if (is_written_off(context.catalog.view(), pack)) losses.records += records;
    }
  }
  return losses;
}

}  // namespace corrow::dataset
