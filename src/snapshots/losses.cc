#include "snapshots/losses.h"

#include <algorithm>

#include "snapshots/bulk_read.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

constexpr uint32_t kRowsAtOnce = 1 << 18;

}  // namespace

void visit_records(ObjectReader& reader, const SegmentInfo& segment,
                   const std::function<void(std::span<const Address>)>& visit) {
  for (uint32_t first = 0; first < segment.rows; first += kRowsAtOnce) {
    Table rows = read_rows_in_bulk(reader, segment, first, std::min(kRowsAtOnce, segment.rows - first));
    std::vector<Address> records(std::from_range, addresses_of(rows));
    std::erase_if(records, [](const Address& address) { return address.volume == 0; });
    visit(records);
  }
}

std::map<ObjectId, uint64_t> records_by_pack(ObjectReader& reader, const SegmentInfo& segment) {
  std::map<ObjectId, uint64_t> counts;
  visit_records(reader, segment, [&](std::span<const Address> records) {
    for (const Address& address : records) ++counts[{address.volume, address.object}];
  });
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
    visit_records(context.reader, segment, [&](std::span<const Address> records) {
      losses.records += std::ranges::count(context.reader.are_written_off(records), true);
    });
  }
  return losses;
}

}  // namespace corrow::dataset
