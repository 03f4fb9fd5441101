#include "friends/parts.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "catalog/restore.h"
#include "index/footer.h"
#include "snapshots/snapshot_id.h"

namespace corrow::dataset {

Part::Part(uint64_t its_write, const pb::Version& version, std::vector<SegmentInfo> its_segments)
    : write(its_write),
      numbered_by(version.numbered_by()),
      rows(version.rows()),
      of_revision(SnapshotId::parse(version.addition().of_snapshot()).value().revision),
      of_write(version.addition().of_write()),
      replaces(version.addition().replaces()),
      segments(std::move(its_segments)) {
  check(!segments.empty(), "a friend keeps all the parts of its runs");
  const Schema stored = schema_of(version);
  columns.assign_range(
      std::span(stored).subspan(kFirstSelectionColumn, (stored.size() - kFirstSelectionColumn) / 2));
}

const Field* Part::find(std::string_view name) const {
  const auto found = std::ranges::find(columns, name, &Field::name);
  return found == columns.end() ? nullptr : &*found;
}

size_t Part::values_of(size_t column) { return kFirstSelectionColumn + column; }

std::vector<Part> parts_of(const CatalogView& view, VersionId id) {
  std::vector writes(std::from_range, version_of(view, id)->addition().earlier());
  writes.push_back(id.write);
  std::vector<Part> parts;
  for (const uint64_t write : writes) {
    const auto version = version_of(view, {write, id.run});
    if (version->freed()) fail(Fault::kRetry, "a version of a friend's run {} has just expired", id.run);
    parts.emplace_back(write, *version, segments_of(view, {write, id.run}));
  }
  return parts;
}

uint64_t added_to(RunHistories& histories, const CatalogView& view, const std::string& of, const Part& part,
                  uint32_t run) {
  if (last_restore(view) && may_be_of_lost_batches(view, *version_of(view, {part.write, run}), run)) return 0;
  if (part.of_write != 0) return part.of_write;
  // Release 0.7.0 kept only the snapshot's revision, which a restore may have given to another change.
  const VersionId id{histories.write_at(view, of, run, part.of_revision), run};
  const auto version = view.read<pb::Version>(key::version(id));
  return version && numbered_by(id, *version) == part.numbered_by ? id.write : 0;
}

std::span<const Part> before_pending(std::span<const Part> parts) {
  while (!parts.empty() && parts.back().is_pending()) parts = parts.first(parts.size() - 1);
  return parts;
}

std::vector<std::string> names_in(std::span<const Part> parts) {
  std::vector<std::string> names;
  std::set<std::string_view> seen;
  for (const Part& part : parts) {
    for (const Field& field : part.columns)
      if (seen.insert(field.name).second) names.push_back(field.name);
  }
  return names;
}

void shape_for_load(Table& batch) {
  std::vector<Column> validities;
  for (Column& column : batch.columns) {
    if (column.field.name == "run" || column.field.name == "event") continue;
    Bytes valid = std::exchange(column.valid, {});
    // Anything may lie under a null, and a load might refuse it.
    const size_t bytes = width(column.field.type);
    for (size_t row = valid.find('\0'); row != Bytes::npos; row = valid.find('\0', row + 1))
      std::fill_n(&column.data[row * bytes], bytes, 0);
    valid.resize(batch.rows, 1);
    validities.push_back({{std::format("has\t{}", validities.size()), Type::kBool}, std::move(valid)});
  }
  if (validities.empty()) fail(Fault::kInput, "there is no column to add, beside 'run' and 'event'");
  batch.columns.append_range(validities | std::views::as_rvalue);
  // With one time for all, event order is that of the numbers.
  batch.columns.push_back({{"time", Type::kInt64}, Bytes(batch.rows * sizeof(Nanos), 0)});
}

}  // namespace corrow::dataset
