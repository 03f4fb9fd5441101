#include "index/kept_rows.h"

#include <algorithm>
#include <mutex>
#include <ranges>

namespace corrow {
namespace {

constexpr uint32_t kStretchRows = 1 << 16;
// So that kept rows leave the cache's room to the index.
constexpr size_t kMostStretchBytes = 4 * kStretchRows;
// A full stretch starts afresh once it has refused so much. Sooner, a search of more than fits would never
// find a row again.
constexpr size_t kMostRefusedBytes = 8 * kMostStretchBytes;

}  // namespace

KeptRows::KeptRows(uint32_t segment_rows)
    : stretches_(parts_for(segment_rows, kStretchRows)),
      bytes_(sizeof(KeptRows) + stretches_.size() * sizeof(Stretch)) {}

KeptRows::Layout KeptRows::layout_for(const Schema& schema, std::span<const WantedColumn> wanted) {
  Layout layout;
  layout.places.reserve(wanted.size());
  size_t count = 0;
  const std::lock_guard lock(mutex_);
  for (const WantedColumn& each : wanted) {
    const size_t index = std::ranges::find(columns_, each.column) - columns_.begin();
    if (index == columns_.size()) {
      columns_.push_back(each.column);
      places_.push_back(places_.back() + width(schema[each.column].type));
    }
    layout.places.push_back(places_[index]);
    count = std::max(count, index + 1);
  }
  layout.columns.assign_range(std::span(columns_).first(count));
  layout.length = places_[count];
  return layout;
}

// Quick if the answer is near `least`.
size_t KeptRows::Stretch::first_from(uint16_t row, size_t least) const {
  size_t length = 16;
  for (; least + length < entries.size() && entries[least + length].row < row; length *= 4) least += length;
  length = std::min(length, entries.size() - least);
  if (length == 0) return least;
  for (; length > 1; length -= length / 2) least += length / 2 * (entries[least + length / 2].row < row);
  return least + (entries[least].row < row);
}

std::vector<uint32_t> KeptRows::find(std::span<const uint32_t> rows, const Layout& layout,
                                     char* records) const {
  std::vector<uint32_t> missing;
  std::vector<std::pair<char*, const char*>> copies;  // Made last, so that their cache misses overlap.
  missing.reserve(rows.size()), copies.reserve(rows.size());
  const std::shared_lock lock(mutex_);
  for (size_t index = 0, at = 0; index < rows.size(); ++index) {
    if (index > 0 && (rows[index] ^ rows[index - 1]) >= kStretchRows) at = 0;
    const Stretch& stretch = stretches_[rows[index] / kStretchRows];
    const uint16_t row = rows[index] % kStretchRows;
    at = stretch.first_from(row, at);
    if (at == stretch.entries.size() || stretch.entries[at].row != row ||
        stretch.entries[at].columns < layout.columns.size()) {
      missing.push_back(index);
      continue;
    }
    const char* const record = &stretch.records[stretch.entries[at].start];
    __builtin_prefetch(record), __builtin_prefetch(record + layout.length - 1);
    copies.emplace_back(records + index * layout.length, record);
  }
  for (const auto& [to, from] : copies) std::memcpy(to, from, layout.length);
  return missing;
}

void KeptRows::Stretch::keep(std::span<const uint32_t> rows, const Layout& layout, const char* more) {
  const size_t added = rows.size() * (layout.length + sizeof(Entry));
  if (added > kMostStretchBytes) return;
  if (records.size() + entries.size() * sizeof(Entry) + added > kMostStretchBytes) {
    refused += added;
    if (refused < kMostRefusedBytes) return;
    *this = {};
  }
  std::vector<Entry> merged;
  merged.reserve(entries.size() + rows.size());
  auto old = entries.begin();
  for (size_t index = 0; index < rows.size(); ++index) {
    const uint16_t row = rows[index] % kStretchRows;
    for (; old != entries.end() && old->row <= row; ++old)
      if (old->row < row) merged.push_back(*old);
    merged.emplace_back(row, layout.columns.size(), records.size() + index * layout.length);
  }
  merged.insert(merged.end(), old, entries.end());
  if (const size_t size = records.size() + rows.size() * layout.length; size > records.capacity())
    records.reserve(std::min(size + records.size() / 2, kMostStretchBytes));
  records.insert(records.end(), more, more + rows.size() * layout.length);
  entries = std::move(merged);
}

void KeptRows::keep(std::span<const uint32_t> rows, const Layout& layout, const char* records) {
  const std::lock_guard lock(mutex_);
  for (const auto some :
       rows | std::views::chunk_by([](uint32_t a, uint32_t b) { return (a ^ b) < kStretchRows; })) {
    Stretch& stretch = stretches_[some.front() / kStretchRows];
    const size_t others = bytes_ - stretch.bytes();
    stretch.keep(some, layout, std::exchange(records, records + some.size() * layout.length));
    bytes_ = others + stretch.bytes();
  }
}

}  // namespace corrow
