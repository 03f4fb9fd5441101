#include "recovery/kept_batches.h"

#include <algorithm>
#include <ranges>

#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "writing/digest.h"
#include "writing/record_digest.h"

namespace corrow::dataset {
namespace {

void visit_rows(ObjectReader& reader, std::span<const SegmentPart> parts,
                const std::function<void(Table)>& visit) {
  for (const SegmentPart& part : parts) {
    const uint64_t most = rows_to_read(reader, part.segment);
    for (uint64_t row = 0; row < part.rows; row += most)
      visit(read_rows_in_bulk(reader, part.segment, part.first + row, std::min(most, part.rows - row)));
  }
}

std::set<uint64_t> numbers_in(ObjectReader& reader, std::span<const SegmentPart> parts) {
  std::set<uint64_t> numbers;
  visit_rows(reader, parts, [&](const Table& rows) { numbers.insert_range(numbers_of(rows)); });
  return numbers;
}

// Those of some parts that have certain numbers.
struct ChosenEvents {
  uint64_t sum_of(const std::function<uint64_t(Table&)>& digest) const {
    uint64_t sum = 0;
    visit_rows(reader, parts, [&](const Table& all) {
      std::vector<uint32_t> rows;
      for (const auto [row, number] : std::views::enumerate(numbers_of(all)))
        if (numbers.contains(number)) rows.push_back(row);
      Table chosen = all.take(rows);
      if (!rows.empty()) sum += digest(chosen);
    });
    return sum;
  }
  // Adds to `packs` those of their records.
  uint64_t digest(std::set<ObjectId>& packs) const {
    return sum_of([&](Table& rows) {
      for (const Address& record : addresses_of(rows))
        if (record.volume != 0) packs.insert({record.volume, record.object});
      return fields_digest(rows) + raw_digest(rows);
    });
  }
  uint64_t digest_of_records() const {
    return sum_of([&](const Table& rows) { return read_records_digest(reader, rows); });
  }

  ObjectReader& reader;
  std::span<const SegmentPart> parts;
  const std::set<uint64_t>& numbers;
};

}  // namespace

std::vector<SegmentPart> parts_in(ObjectReader& reader, std::span<const SegmentPart> parts, Interval time) {
  std::vector<SegmentPart> found;
  for (const SegmentPart& part : parts) {
    if (part.segment.last_time < time.start || part.segment.first_time >= time.end) continue;
    const auto rows = std::views::iota(part.first, part.first + part.rows);
    const auto first_from = [&](Nanos from) -> uint64_t {
      const auto is_before = [&](uint64_t row) {
        return times_of(read_rows_in_bulk(reader, part.segment, row, 1))[0] < from;
      };
      return part.first + (std::ranges::partition_point(rows, is_before) - rows.begin());
    };
    const uint64_t first = time.start <= part.segment.first_time ? part.first : first_from(time.start);
    const uint64_t end = time.end > part.segment.last_time ? part.first + part.rows : first_from(time.end);
    if (first < end) found.emplace_back(part.segment, first, end - first);
  }
  return found;
}

void KeptBatches::add(const RunState& run, TimeSet times) {
  if (run.version.freed() || times.empty()) return;
  std::vector<SegmentPart> parts;
  for (const pb::Segment& segment : run.segments) parts.emplace_back(from_record(segment), 0, segment.rows());
  auto& [all_parts, all_times] = kept_.front();
  all_parts.append_range(parts);
  all_times.append_range(times);
  all_times = united(std::move(all_times));
  kept_.emplace_back(std::move(parts), std::move(times));
}

// What can't be read now is better kept twice.
bool KeptBatches::is_alike(std::span<const SegmentPart> run, std::span<const SegmentPart> parts,
                           Interval time) const try {
  ObjectReader& reader = reading_.context.reader;
  const std::vector<SegmentPart> kept = parts_in(reader, run, time);
  const std::vector<SegmentPart> late = parts_in(reader, parts, time);
  if (kept.empty() || late.empty()) return kept.empty() && late.empty();
  const std::set<uint64_t> numbers = numbers_in(reader, late);
  const ChosenEvents own{reader, kept, numbers};
  const ChosenEvents theirs{reader, late, numbers};
  std::set<ObjectId> own_packs;
  std::set<ObjectId> their_packs;
  if (own.digest(own_packs) != theirs.digest(their_packs)) return false;
  if (own_packs == their_packs) return true;  // Each try has its own.
  reading_.catalog.adopt(their_packs);
  return own.digest_of_records() == theirs.digest_of_records();
} catch (const Error& error) {
  if (error.fault() == Fault::kInternal) throw;
  return false;
}

TimeSet KeptBatches::times_alike(std::span<const SegmentPart> parts, const TimeSet& times) const {
  TimeSet alike;
  for (const auto& [run, kept] : kept_) {
    for (auto [start, last] : times_without(common_times(kept, times), united(alike))) {
      while (start < last) {
        const auto next = ends_.upper_bound(start);
        const Interval batch{start, next == ends_.end() ? last : std::min(*next, last)};
        if (is_alike(run, parts, batch)) alike.push_back(batch);
        start = batch.end;
      }
    }
  }
  return united(std::move(alike));
}

}  // namespace corrow::dataset
