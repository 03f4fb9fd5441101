#include "store/extent_table.h"

#include "base/address.h"
#include "base/error.h"
#include "base/plain.h"

namespace corrow {

uint32_t ExtentTable::checksum_of(const Row& row) const {
  const FragmentId name{id_.volume, row.object, id_.index};
  return checksum(bytes_of(std::span(&row.frame, 1)), checksum(bytes_of(std::span(&name, 1))));
}

std::vector<ExtentTable::StoredRow> ExtentTable::read_stored() const {
  std::vector<StoredRow> stored(size_ / sizeof(StoredRow));
  try {
    if (!stored.empty()) files_.open(path_)->read(0, room_in(std::span(stored)));
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
  }
  return stored;
}

std::vector<ExtentTable::Row> ExtentTable::read() const {
  std::vector<Row> rows;
  for (const auto& [row, sum] : read_stored()) {
    if (sum == checksum_of(row)) rows.push_back(row);
  }
  return rows;
}

std::unique_ptr<File> ExtentTable::append(std::span<const Row> rows) {
  std::vector<StoredRow> stored;
  for (const Row& row : rows) stored.push_back({row, checksum_of(row)});
  const std::string_view bytes = bytes_of(std::span(stored));
  const uint64_t start = size_ - size_ % sizeof(StoredRow);
  auto file = files_.open_to_write(path_);
  // It grows by a few bytes at a time, and must not take a seek for each block when it is read.
  const uint64_t power = std::bit_floor(start + bytes.size());
  if (power > start && power >= FragmentFile::kBlock) file->reserve(power, power);
  file->write(start, bytes);
  size_ = start + bytes.size();
  return file;
}

std::unique_ptr<File> ExtentTable::erase(const std::set<uint32_t>& objects) {
  std::vector<StoredRow> stored = read_stored();
  for (StoredRow& each : stored) {
    if (objects.contains(each.row.object)) each = {};
  }
  auto file = files_.open_to_write(path_);
  file->write(0, bytes_of(std::span(stored)));
  return file;
}

}  // namespace corrow
