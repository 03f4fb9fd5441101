#include "snapshots/shared_records.h"

#include <algorithm>
#include <ranges>

#include "snapshots/losses.h"

namespace corrow::dataset {
namespace {

constexpr uint64_t kRecordsInPass = 1 << 24;

// Of the records in one of `parts` shares of the packs.
uint64_t distinct_bytes(ObjectReader& reader, std::span<const SegmentInfo> segments, uint64_t part,
                        uint64_t parts, const std::function<void()>& working) {
  using Fragment = std::tuple<uint64_t, uint32_t, uint32_t>;
  std::map<Fragment, std::vector<std::pair<uint32_t, uint32_t>>> places;
  for (const SegmentInfo& segment : segments) {
    visit_records(reader, segment, [&](std::span<const Address> records) {
      for (const Address& record : records) {
        if ((record.volume + record.object) % parts == part)
          places[{record.volume, record.object, record.fragment}].emplace_back(record.offset, record.length);
      }
      working();
    });
  }
  uint64_t bytes = 0;
  for (auto& records : places | std::views::values) {
    std::ranges::sort(records);
    records.erase(std::ranges::unique(records).begin(), records.end());
    bytes = std::ranges::fold_left(records | std::views::values, bytes, std::plus());
  }
  return bytes;
}

}  // namespace

std::optional<uint64_t> SharedRecords::bytes(const CatalogView& view, const Versions& versions) const {
  const std::lock_guard lock(mutex_);
  const auto found = counts_.find(versions);
  const auto is_lost = [&](ObjectId segment) { return is_written_off(view, segment); };
  if (found == counts_.end() || !std::ranges::all_of(found->second.left_out, is_lost)) return std::nullopt;
  return found->second.bytes;
}

void SharedRecords::count(const Catalog& catalog, ObjectReader& reader, const Versions& versions,
                          const std::function<void()>& working) {
  if (bytes(catalog.view(), versions)) return;
  std::vector<ObjectId> left_out;
  std::vector<SegmentInfo> segments;
  uint64_t rows = 0;
  uint64_t largest = 0;  // It still counts if its segments are written off.
  for (const VersionId id : versions) {
    const CatalogView view = catalog.view();
    const auto version = view.read<pb::Version>(key::version(id));
    if (!version) fail(Fault::kRetry, "a version of run {} has gone while its records were counted", id.run);
    rows += version->rows();
    largest = std::max(largest, version->raw_bytes());
    for (const SegmentInfo& segment : segments_of(view, id)) {
      if (is_written_off(view, object_of(segment))) {
        left_out.push_back(object_of(segment));
      } else {
        segments.push_back(segment);
      }
    }
  }
  uint64_t total = 0;
  try {
    for (uint64_t part = 0, parts = rows / kRecordsInPass + 1; part < parts; ++part)
      total += distinct_bytes(reader, segments, part, parts, working);
  } catch (const Error& error) {
    // One of them may have expired meanwhile.
    fail(Fault::kRetry, "the records of run {} can't be counted now: {}", versions.begin()->run,
         error.what());
  }
  const std::lock_guard lock(mutex_);
  counts_[versions] = {std::max(total, largest), std::move(left_out)};
}

}  // namespace corrow::dataset
