#include "writing/writing.h"

#include <algorithm>
#include <ranges>

#include "membership/upgrade.h"
#include "snapshots/events.h"
#include "snapshots/write_limits.h"

namespace corrow::dataset {
namespace {

static_assert(kPackBytes + kMaxRecordBytes <= ObjectWriter::kMaxPackBytes);

constexpr size_t kMaxSegmentBytes = 416 << 20;
constexpr size_t kRowsWorthSharing = 1 << 16;
constexpr int kMostWrites = 5;

}  // namespace

size_t raw_bytes(RawRecords records) {
  size_t bytes = 0;
  for (const auto& record : records) bytes += record ? record->size() : 0;
  return bytes;
}

std::vector<std::pair<size_t, size_t>> pack_ranges(RawRecords records, size_t pack_bytes) {
  std::vector<std::pair<size_t, size_t>> ranges;
  size_t first = 0;
  size_t bytes = 0;
  for (size_t row = 0; row < records.size(); ++row) {
    const size_t size = records[row] ? records[row]->size() : 0;
    if (bytes > 0 && bytes + size > pack_bytes) {
      ranges.emplace_back(std::exchange(first, row), row);
      bytes = 0;
    }
    bytes += size;
  }
  if (!records.empty()) ranges.emplace_back(first, records.size());
  return ranges;
}

std::optional<ObjectId> write_pack(Context& context, const Origin& origin, Table& events, size_t first_row,
                                   RawRecords records, const Persistence& persistence) {
  std::vector<std::string_view> present;
  for (const auto& record : records) {
    if (record) present.push_back(*record);
  }
  if (present.empty()) return std::nullopt;
  const ObjectWriter::Pack pack =
      context.writer.write_pack(present, pack_label(origin, events, first_row, records), persistence);
  const std::span<Address> addresses = addresses_of(events).subspan(first_row);
  for (size_t row = 0, next = 0; row < records.size(); ++row) {
    if (records[row]) addresses[row] = pack.addresses.at(next++);
  }
  return pack.object;
}

void describe_records(RawRecords records, std::span<Address> addresses) {
  for (auto [record, address] : std::views::zip(records, addresses)) {
    if (!record) continue;
    address = {.volume = kNoVolumeYet,
               .length = static_cast<uint32_t>(record->size()),
               .checksum = checksum(*record)};
  }
}

size_t full_segment_rows(const Context& context, const Schema& schema) {
  size_t row_bytes = sizeof(Address) + 6;  // Skims take about a byte for each column, and six more.
  for (const Field& field : schema) row_bytes += field.name == kAddress ? 0 : width(field.type) + 1;
  return std::min<size_t>(context.options.segment_rows, kMaxSegmentBytes / row_bytes);
}

std::vector<EncodedSegment> encode_segments(const Context& context, Table& events, size_t segment_rows,
                                            ThreadPool* helpers, Bytes room, Encoder* encoder) {
  const bool is_upgraded = may_use(context.catalog.view(), kLevel9);
  const std::function<Encoder> chosen = encoder       ? encoder
                                        : is_upgraded ? context.options.encode
                                                      : encode_segment_for_level8;
  std::vector<EncodedSegment> segments;
  const auto encode = [&](Table& rows) {
    if (rows.columns.back().field.name != kAddress) rows.columns.push_back({bare_schema().back()});
    segments.push_back(
        chosen(rows, rows.rows > kRowsWorthSharing ? helpers : nullptr, std::exchange(room, {})));
    if (!is_upgraded) segments.back().info.format = kColumnFormat;  // A friend's part is the same in both.
  };
  if (events.rows <= segment_rows) {
    encode(events);
    return segments;
  }
  for (size_t first = 0; first < events.rows; first += segment_rows) {
    Table rows = events.slice(first, std::min(segment_rows, events.rows - first));
    encode(rows);
  }
  return segments;
}

std::vector<SegmentInfo> write_segments(Context& context, std::span<const EncodedSegment> encoded,
                                        const Persistence& persistence) {
  std::vector<SegmentInfo> segments;
  for (const EncodedSegment& segment : encoded) {
    const ObjectId object = context.writer.write_segment(segment.bytes, persistence);
    Address& footer = segments.emplace_back(segment.info).footer;
    footer.volume = object.volume;
    footer.object = object.number;
  }
  return segments;
}

std::vector<ObjectId> objects_of(std::span<const SegmentInfo> segments) {
  return segments | std::views::transform(object_of) | std::ranges::to<std::vector>();
}

void until_unsealed(const std::function<bool()>& attempt) {
  for (int writes = 0; writes < kMostWrites; ++writes) {
    if (attempt()) return;
  }
  fail(Fault::kRetry,
       "storage kept moving while the data was written, or each write outlasted sweep_grace_seconds");
}

void write_and_commit(Context& context, const std::function<std::vector<ObjectId>()>& write,
                      const std::function<bool(Transaction&)>& record) {
  until_unsealed([&] {
    const std::vector<ObjectId> objects = write();
    try {
      context.catalog.transact([&](Transaction& transaction) {
        if (!record(transaction)) return;
        for (const ObjectId& object : objects) {
          if (commit_object(transaction, object) == Commit::kSealed)
            fail(Fault::kMissing, "its volume is sealed");
        }
      });
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing) throw;
      return false;
    }
    return true;
  });
}

}  // namespace corrow::dataset
