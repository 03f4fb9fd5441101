#include "snapshots/records.h"

#include <xxhash.h>

#include <cstring>
#include <ranges>

#include "index/column_name.h"

namespace corrow::dataset {
namespace key {

std::string head(std::string_view dataset) { return std::format("{}{}", kHeads, dataset); }
std::string layout(std::string_view dataset) { return std::format("layout/{}", dataset); }
std::string changes(std::string_view dataset) { return std::format("change/{}/", dataset); }
std::string change(std::string_view dataset, uint64_t revision) {
  return std::format("{}{:012}", changes(dataset), revision);
}
std::string tags(std::string_view dataset) { return std::format("{}{}/", kTags, dataset); }
std::string untagged(std::string_view dataset, std::string_view tag) {
  return std::format("untagged/{}/{}", dataset, tag);
}
std::string expiry(std::string_view dataset) { return std::format("{}{}", kExpiries, dataset); }
std::string freeing(std::string_view dataset, uint64_t revision) {
  return std::format("{}{}/{:012}", kFreeings, dataset, revision);
}
std::string receipts(std::string_view dataset) { return std::format("receipt/{}/", dataset); }
std::string receipt(std::string_view dataset, uint64_t request) {
  return std::format("{}{:016x}", receipts(dataset), request);
}
std::string versions(uint64_t write) { return std::format("{}{:016x}/", kVersions, write); }
std::string version(VersionId version) { return std::format("{}{}", versions(version.write), version.run); }
std::string recorded_pages(VersionId version) {
  return std::format("recorded/{:016x}/{}/", version.write, version.run);
}
std::string recorded_page(VersionId version, uint32_t first_interval) {
  return std::format("{}{:010}", recorded_pages(version), first_interval);
}
std::string lead_ins(std::string_view dataset) { return std::format("lead_in/{}/", dataset); }
std::string lead_in_page(std::string_view dataset, uint64_t page) {
  return std::format("{}{}", lead_ins(dataset), page);
}
std::string segments(uint64_t write) { return std::format("{}{:016x}/", kSegments, write); }
std::string segments(VersionId version) { return std::format("{}{}/", segments(version.write), version.run); }
std::string segment(VersionId version, uint64_t first_row) {
  return std::format("{}{:014}", segments(version), first_row);
}
std::string numbering(VersionId version) {
  return std::format("{}{:016x}/{}", kNumberings, version.write, version.run);
}
std::string unread(VersionId version) {
  return std::format("{}{:016x}/{}", kUnread, version.write, version.run);
}
std::string untidy(VersionId version) { return std::format("{}{:016x}", kUntidy, version.write); }
std::string staging(uint64_t write) { return std::format("{}{:016x}", kStagings, write); }
std::string staged(uint64_t write) { return std::format("{}{:016x}/", kStaged, write); }
std::string noted(std::string_view dataset) { return std::format("noted/{}", dataset); }
std::string run_notes(VersionId version) {
  return std::format("note/{:016x}/{}/", version.write, version.run);
}
std::string uses(uint64_t write) { return std::format("use/{:016x}/", write); }
std::string use(uint64_t write, uint64_t volume) { return std::format("{}{:016x}", uses(write), volume); }

}  // namespace key

pb::Interval to_record(Interval interval) {
  pb::Interval record;
  record.set_start(interval.start);
  record.set_end(interval.end);
  return record;
}

Interval from_record(const pb::Interval& interval) { return {interval.start(), interval.end()}; }

pb::Object to_record(ObjectId object) {
  pb::Object record;
  record.set_volume(object.volume);
  record.set_number(object.number);
  return record;
}

ObjectId from_record(const pb::Object& object) { return {object.volume(), object.number()}; }

pb::Segment to_record(const SegmentInfo& segment, uint64_t first_row) {
  pb::Segment record;
  record.set_first_row(first_row);
  record.set_rows(segment.rows);
  record.set_first_time(segment.first_time);
  record.set_last_time(segment.last_time);
  record.set_min_event(segment.min_event);
  record.set_max_event(segment.max_event);
  record.set_footer(&segment.footer, sizeof(Address));
  if (segment.format >= kColumnFormat) {
    record.set_format(segment.format);
  } else {
    record.set_sketched(segment.format >= kSketchedFormat);
    record.set_skimmed(segment.format >= kSkimmedFormat);
  }
  record.set_event_hz(segment.event_hz);
  return record;
}

SegmentInfo from_record(const pb::Segment& segment) {
  SegmentInfo info{.rows = segment.rows(),
                   .first_time = segment.first_time(),
                   .last_time = segment.last_time(),
                   .min_event = segment.min_event(),
                   .max_event = segment.max_event(),
                   .format = segment.format() != 0 ? static_cast<uint8_t>(segment.format())
                             : segment.skimmed()   ? kSkimmedFormat
                             : segment.sketched()  ? kSketchedFormat
                                                   : kBandedFormat,
                   .event_hz = segment.event_hz()};
  check(segment.footer().size() == sizeof(Address), "a segment's record holds an address");
  std::memcpy(&info.footer, segment.footer().data(), sizeof(Address));
  return info;
}

void set_schema(pb::Version& version, const Schema& schema) {
  version.clear_schema();
  for (const Field& field : schema) {
    pb::Version::Field& record = *version.add_schema();
    record.set_name(field.name);
    record.set_type(std::to_underlying(field.type));
  }
}

Schema schema_of(const pb::Version& version) {
  Schema schema;
  for (const auto& field : version.schema())
    schema.push_back({name_in_utf8(field.name()), static_cast<Type>(field.type())});
  return schema;
}

std::vector<Interval> recorded_of(const CatalogView& view, VersionId id, const pb::Version& version) {
  std::vector<Interval> recorded;
  const auto add = [&](const auto& message) {
    for (const pb::Interval& interval : message.recorded()) recorded.push_back(from_record(interval));
  };
  if (version.paged_intervals() > 0)
    view.scan<pb::RecordedPage>(key::recorded_pages(id),
                                [&](const std::string&, const auto& page) { add(*page); });
  check(recorded.size() == version.paged_intervals(), "a version has all its pages of recorded time");
  add(version);
  return recorded;
}

std::shared_ptr<const pb::Version> version_of(const CatalogView& view, VersionId version) {
  auto record = view.get<pb::Version>(key::version(version));
  check(record != nullptr, "a run in the run table has its version's record");
  return record;
}

std::vector<SegmentInfo> segments_of(const CatalogView& view, VersionId version) {
  std::vector<SegmentInfo> segments;
  uint64_t rows = 0;
  view.scan<pb::Segment>(key::segments(version), [&](const std::string&, const auto& segment) {
    check(segment->first_row() == rows, "a run's segments tile its rows");
    rows += segment->rows();
    segments.push_back(from_record(*segment));
  });
  return segments;
}

void put_use(Transaction& transaction, uint64_t write, uint64_t volume, const std::set<uint32_t>& runs) {
  const auto saved = transaction.get<pb::Use>(key::use(write, volume));
  if (saved && std::ranges::includes(saved->runs(), runs)) return;
  std::set<uint32_t> all = runs;
  if (saved) all.insert_range(saved->runs());
  pb::Use use;
  use.mutable_runs()->Add(all.begin(), all.end());
  transaction.put(key::use(write, volume), std::move(use));
}

pb::Note::NamedTag named_tag(const std::string& dataset, const std::string& name, const pb::Tag& tag) {
  pb::Note::NamedTag named;
  named.set_dataset(dataset);
  named.set_name(name);
  named.set_snapshot(tag.snapshot());
  named.set_holds_until(tag.holds_until());
  *named.mutable_author() = tag.author();
  named.set_follows(tag.follows());
  return named;
}

pb::Staging published(pb::Staging staging, std::span<const pb::Change::Run> runs) {
  staging.set_state(pb::Staging::PUBLISHED);
  for (const pb::Change::Run& run : runs) staging.add_published(run.run());
  std::ranges::sort(*staging.mutable_published());
  return staging;
}

void put_receipt(Transaction& transaction, const std::string& key, uint64_t write) {
  pb::Receipt receipt;
  receipt.set_write(write);
  transaction.put(key, std::move(receipt));
}

uint64_t hash_bytes(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace corrow::dataset
