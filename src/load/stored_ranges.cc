#include "load/stored_ranges.h"

#include <cmath>
#include <ranges>

#include "index/footer.h"
#include "load/column_ranges.h"
#include "snapshots/bulk_read.h"
#include "snapshots/request.h"

namespace corrow::dataset {
namespace {

constexpr Duration kWorkInOneCall = 250ms;

using Ranges = std::map<std::string, std::pair<Json, Json>>;

void take_in(Ranges& ranges, const std::string& name, const Json& low, const Json& high) {
  auto& [least, greatest] = ranges.try_emplace(name, low, high).first->second;
  least = std::min(least, low);
  greatest = std::max(greatest, high);
}

// False if the footer has no bounds, or covers rows beyond the snapshot's.
bool take_in_bounds(Ranges& ranges, const Footer& footer, const Timeline::Segment& segment) {
  if (footer.skims.bounds.empty() || segment.rows < segment.stored.rows) return false;
  for (const auto& [field, bounds] : std::views::zip(footer.schema, footer.skims.bounds)) {
    if (field.name == "time") {
      take_in(ranges, field.name, segment.stored.first_time, segment.stored.last_time);
    } else if (field.name == "event") {
      take_in(ranges, field.name, segment.stored.min_event, segment.stored.max_event);
    } else if (field.type != Type::kAddress && bounds.low <= bounds.high) {
      take_in(ranges, field.name, bounds.low, bounds.high);
    }
  }
  return true;
}

void take_in_values(Ranges& ranges, ObjectReader& reader, const Timeline::Segment& segment) {
  ColumnRanges read;
  for (uint32_t first = 0, step = rows_to_read(reader, segment.stored); first < segment.rows; first += step)
    read.add(read_rows_in_bulk(reader, segment.stored, first, std::min(step, segment.rows - first)));
  for (const Json& column : read.report()) {
    const std::string name = column["name"];
    // As the bounds have them, so that the answer is the same however the rows are stored.
    const auto shown = [&](const Json& value) {
      if (name == "time" || name == "event") return value;
      return Json(value.is_boolean() ? static_cast<double>(value.get<bool>()) : value.get<double>());
    };
    if (!column["min"].is_null()) take_in(ranges, name, shown(column["min"]), shown(column["max"]));
  }
}

Json with_infinity_as_text(const Json& number) {
  return number.is_number_float() && std::isinf(number.get<double>()) ? Json(number > 0 ? "inf" : "-inf")
                                                                      : number;
}

}  // namespace

Json stored_ranges(Context& context, Snapshots& snapshots, const Caller& caller, const Json& request) {
  const Snapshot snapshot = snapshots.resolve(dataset_of(request), snapshot_of(request));
  if (an_addition_in(context.catalog.view(), *snapshot.table))
    fail(Fault::kInput, "a friend stores no ranges");
  const Timeline& timeline = *snapshot.timeline;
  const auto row_in = [&](const char* key, uint64_t usual) {
    if (has(request, key) && !request[key].is_number_unsigned())
      fail(Fault::kInput, "'{}' must be the number of a row, not {:.60}", key, request[key].dump());
    return has(request, key) ? request[key].get<uint64_t>() : usual;
  };
  uint64_t row = row_in("from", 0);
  const uint64_t until = std::min(row_in("until", UINT64_MAX), timeline.rows());
  Ranges ranges;
  for (const auto start = Clock::now(); row < until && !caller.gone();) {
    const Timeline::Segment segment = timeline.segments[timeline.segment_of(row)];
    if (!take_in_bounds(ranges, read_footer(context.reader, segment.stored), segment))
      take_in_values(ranges, context.reader, segment);
    row = segment.first_row + segment.rows;
    if (Clock::now() - start > kWorkInOneCall) break;
  }
  Json listed = Json::array();
  for (const auto& [name, range] : ranges) {
    listed.push_back({{"name", name},
                      {"min", with_infinity_as_text(range.first)},
                      {"max", with_infinity_as_text(range.second)}});
  }
  return {{"ranges", std::move(listed)}, {"end", row}};
}

}  // namespace corrow::dataset
