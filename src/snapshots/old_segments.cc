#include "snapshots/old_segments.h"

#include "membership/upgrade.h"

namespace corrow::dataset {

OldSegments::OldSegments(Catalog& catalog, Duration lag)
    : lag_(lag),
      subscription_(catalog.subscribe(std::string(key::kSegments), [this, &catalog](const std::string& key) {
        note(key, catalog.view().read<pb::Segment>(key).get());
      })) {
  catalog.view().scan<pb::Segment>(
      key::kSegments, [&](const std::string& key, const auto& record) { note(key, record.get()); });
}

void OldSegments::note(const std::string& key, const pb::Segment* record) {
  std::lock_guard lock(mutex_);
  if (record == nullptr) return void(entries_.erase(key));
  const SegmentInfo stored = from_record(*record);
  if (const auto known = entries_.find(key); known != entries_.end()) {
    converted_ += known->second.stored.format < stored.format;
    entries_.erase(known);
  }
  // Without skims, the last two formats are the same.
  if (stored.format < (stored.rows < kLeastSkimmedRows ? kColumnFormat : kStoredFormat))
    entries_[key] = {record->first_row(), stored};
}

uint64_t OldSegments::converted() {
  std::lock_guard lock(mutex_);
  if (shown_ != converted_ && Clock::now() - shown_at_ >= lag_) {
    shown_ = converted_;
    shown_at_ = Clock::now();
  }
  return shown_;
}

void OldSegments::visit(const CatalogView& view, std::string_view prefix,
                        const std::function<void(const Entry&)>& each) const {
  const bool any_lost = has_write_offs(view);
  const uint8_t written = may_use(view, kLevel9) ? kStoredFormat : kColumnFormat;
  std::lock_guard lock(mutex_);
  for (auto at = entries_.lower_bound(prefix); at != entries_.end() && at->first.starts_with(prefix); ++at) {
    const SegmentInfo& stored = at->second.stored;
    if (stored.format < written && (!any_lost || !is_written_off(view, object_of(stored)))) each(at->second);
  }
}

OldSegments::Totals OldSegments::totals(const CatalogView& view) const {
  Totals totals;
  visit(view, key::kSegments, [&](const Entry& entry) {
    ++totals.segments;
    totals.rows += entry.stored.rows;
  });
  return totals;
}

std::vector<OldSegments::Entry> OldSegments::of(const CatalogView& view, VersionId id) const {
  std::vector<Entry> entries;
  visit(view, key::segments(id), [&](const Entry& entry) { entries.push_back(entry); });
  return entries;
}

}  // namespace corrow::dataset
