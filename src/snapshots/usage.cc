#include "snapshots/usage.h"

#include <ranges>

#include "base/rights.h"
#include "snapshots/expiry.h"

namespace corrow::dataset {
namespace {

// The version that stored the records which this one has inherited, or else itself.
VersionId source_of(const CatalogView& view, VersionId id) {
  for (;;) {
    const auto version = view.read<pb::Version>(key::version(id));
    if (!version || version->inherits_from() == 0) return id;
    id.write = version->inherits_from();
  }
}

}  // namespace

Usage usage_of(const CatalogView& view, const std::set<VersionId>& versions) {
  Usage usage;
  std::map<VersionId, uint64_t> records;  // By their source.
  for (const VersionId id : versions) {
    for (const SegmentInfo& segment : segments_of(view, id))
      usage.index_bytes += uint64_t{segment.footer.offset} + segment.footer.length;
    const auto version = view.read<pb::Version>(key::version(id));
    if (version->raw_digest() == 0) continue;
    uint64_t& bytes = records[source_of(view, id)];
    bytes = std::max(bytes, version->raw_bytes());
  }
  for (const uint64_t bytes : records | std::views::values) {
    usage.raw_bytes += bytes;
    usage.unmeasured += bytes == 0;
  }
  return usage;
}

uint64_t bytes_owned(const CatalogView& view, const Caller& caller, const std::set<VersionId>& added) {
  std::set<VersionId> versions = added;
  view.scan<pb::Head>(key::kHeads, [&](const std::string& key, const auto&) {
    const std::string name = key.substr(key::kHeads.size());
    if (owns(caller, name)) versions.merge(Lifetimes(view, name).kept(view));
  });
  return usage_of(view, versions).bytes();
}

void require_quota(const Caller& caller, uint64_t bytes) {
  if (caller.quota == 0 || bytes <= caller.quota) return;
  fail(Fault::kConflict,
       "user '{}' has a quota of {} bytes, and this would take at least {}; `corrow usage` shows what is "
       "in use, and `corrow delete` and `corrow expire` make room",
       caller.user, caller.quota, bytes);
}

void charge(Transaction& transaction, const Caller& caller, std::span<const pb::Change::Run> runs) {
  if (caller.quota == 0 || runs.empty()) return;
  // So that no two of the user's loads, in whatever datasets, count on the same room.
  put_receipt(transaction, "charge/" + caller.user, runs.front().write());
  std::set<VersionId> added;
  for (const pb::Change::Run& run : runs) added.insert({run.write(), run.run()});
  require_quota(caller, bytes_owned(transaction.unguarded(), caller, added));
}

}  // namespace corrow::dataset
