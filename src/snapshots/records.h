#pragma once

#include <span>
#include <string>

#include "catalog/catalog.h"
#include "dataset.pb.h"
#include "index/timeline.h"
#include "volumes/objects.h"

// The catalog keys of datasets, and conversions to and from their records. See docs/formats/datasets.md.
namespace corrow::dataset {

inline constexpr uint32_t kFormat = 3;

// A version of a run is named by the load or the open_run that made it, before it has a number.
struct VersionId {
  uint64_t write = 0;
  uint32_t run = 0;
  auto operator<=>(const VersionId&) const = default;
};

namespace key {

inline constexpr std::string_view kExpiries = "expired/";
inline constexpr std::string_view kFreeings = "freeing/";
inline constexpr std::string_view kHeads = "dataset/";
inline constexpr std::string_view kNumberings = "numbering/";
inline constexpr std::string_view kSegments = "segment/";
inline constexpr std::string_view kStaged = "staged/";
inline constexpr std::string_view kStagings = "staging/";
inline constexpr std::string_view kTags = "tag/";
inline constexpr std::string_view kUnread = "unread/";
inline constexpr std::string_view kUntidy = "untidy/";
inline constexpr std::string_view kVersions = "version/";

std::string head(std::string_view dataset);
std::string layout(std::string_view dataset);
std::string changes(std::string_view dataset);
std::string change(std::string_view dataset, uint64_t revision);
std::string tags(std::string_view dataset);
std::string untagged(std::string_view dataset, std::string_view tag);
std::string expiry(std::string_view dataset);
std::string freeing(std::string_view dataset, uint64_t revision);
std::string receipts(std::string_view dataset);
std::string receipt(std::string_view dataset, uint64_t request);
std::string versions(uint64_t write);
std::string version(VersionId version);
std::string recorded_pages(VersionId version);
std::string recorded_page(VersionId version, uint32_t first_interval);
std::string lead_ins(std::string_view dataset);  // The latest, and the prefix of their pages.
std::string lead_in_page(std::string_view dataset, uint64_t page);
std::string segments(uint64_t write);
std::string segments(VersionId version);
std::string segment(VersionId version, uint64_t first_row);
std::string numbering(VersionId version);  // Only release 0.9.0 wrote these.
std::string unread(VersionId version);
std::string untidy(VersionId version);
std::string staging(uint64_t write);
std::string staged(uint64_t write);
std::string noted(std::string_view dataset);
std::string run_notes(VersionId version);
std::string uses(uint64_t write);
std::string use(uint64_t write, uint64_t volume);

}  // namespace key

pb::Interval to_record(Interval interval);
Interval from_record(const pb::Interval& interval);
pb::Object to_record(ObjectId object);
ObjectId from_record(const pb::Object& object);
pb::Segment to_record(const SegmentInfo& segment, uint64_t first_row);
SegmentInfo from_record(const pb::Segment& segment);

void set_schema(pb::Version& version, const Schema& schema);
Schema schema_of(const pb::Version& version);
// `version` is the record that `view` has for `id`.
std::vector<Interval> recorded_of(const CatalogView& view, VersionId id, const pb::Version& version);

// Whether its recorded time was declared with these very events, so that no silence in it is to be doubted.
inline bool is_vouched(const pb::Version& version) {
  return version.declared() && !version.carried_over() && !version.has_live();
}

// What releases 0.7.0 and 0.8.0 take for its numbering.
inline uint64_t numbered_by(VersionId id, const pb::Version& version) {
  return version.numbered_by() != 0 ? version.numbered_by() : id.write;
}

// Only for a version that the same view's run table names.
std::shared_ptr<const pb::Version> version_of(const CatalogView& view, VersionId version);
// In row order.
std::vector<SegmentInfo> segments_of(const CatalogView& view, VersionId version);

inline ObjectId object_of(const SegmentInfo& segment) {
  return {segment.footer.volume, segment.footer.object};
}

// Records that the write keeps raw records of `runs` in the volume.
void put_use(Transaction& transaction, uint64_t write, uint64_t volume, const std::set<uint32_t>& runs);

pb::Note::NamedTag named_tag(const std::string& dataset, const std::string& name, const pb::Tag& tag);

// The record of a load once these runs of it are in the run table.
pb::Staging published(pb::Staging staging, std::span<const pb::Change::Run> runs);

void put_receipt(Transaction& transaction, const std::string& key, uint64_t write);

// Stored, so it never changes.
uint64_t hash_bytes(std::string_view bytes, uint64_t seed = 0);

}  // namespace corrow::dataset
