#include "snapshots/snapshot_id.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <ranges>

#include "base/plain.h"

namespace corrow::dataset {
namespace {

// A catalog that is restored from a backup forgets changes and batches, and may then take others with the
// same numbers. A change is told from its replacement by its secret. A batch is told from its replacement by
// the newest process that had appended by then, since every process is new after a restore.
uint64_t digest_of(uint64_t secret, const pb::Version::Live& live, const SnapshotId& id) {
  const uint64_t process = process_at(live, id.watermark);
  const std::array words{id.revision, static_cast<uint64_t>(id.watermark), id.live_rows, process};
  return hash_bytes(bytes_of(std::span<const uint64_t>(words)), secret);
}

const pb::Version::Live& live_of(const pb::Version* version) {
  return version ? version->live() : pb::Version::Live::default_instance();
}

bool has_digest(const SnapshotId& id, uint64_t secret, const pb::Version::Live& live) {
  const auto names_it = [&](const pb::Version::Live& naming) {
    return (!naming.has_span() || id.watermark <= naming.span().end()) &&
           id.digest == digest_of(secret, naming, id);
  };
  return names_it(live) || std::ranges::any_of(live.originals(), names_it);
}

bool was_closed_by(const CatalogView& view, const std::string& dataset, VersionId id, uint64_t revision) {
  const auto closes_it = [&](const pb::Change::Run& run) {
    return run.has_span() && VersionId{run.write(), run.run()} == id;
  };
  for (revision = std::min(revision, latest_revision(view, dataset)); revision > 0; --revision)
    if (std::ranges::any_of(change_at(view, dataset, revision)->runs(), closes_it)) return true;
  return false;
}

}  // namespace

uint64_t process_at(const pb::Version::Live& live, Nanos watermark) {
  uint64_t process = 0;
  for (const pb::Version::Appender& appender : live.appenders()) {
    if (appender.first_until() <= watermark) process = appender.process();
    // Only a history that was lost can have had a watermark within that batch.
    if (appender.has_after() && appender.after() < watermark && watermark < appender.first_until()) return 0;
  }
  return process;
}

std::optional<SnapshotId> SnapshotId::parse(std::string_view text) {
  std::vector<uint64_t> words;
  for (auto part : std::views::split(text, '-') | std::views::take(4)) {
    std::from_chars(part.data(), part.data() + part.size(), words.emplace_back(), 16);
  }
  if (words.size() != 4) return std::nullopt;
  const SnapshotId id{words[0], static_cast<Nanos>(words[1]), words[2], words[3]};
  return id.text() == text ? std::optional(id) : std::nullopt;
}

std::string SnapshotId::text() const {
  return std::format("{:x}-{:x}-{:x}-{:016x}", revision, static_cast<uint64_t>(watermark), live_rows, digest);
}

SnapshotId current_snapshot(const CatalogView& view, const RunTable& table) {
  return snapshot_with(table.live ? version_of(view, table.live->id).get() : nullptr, table);
}

SnapshotId snapshot_with(const pb::Version* live, const RunTable& table) {
  SnapshotId id{.revision = table.shown_revision, .watermark = table.watermark};
  if (live && live->live().has_span()) {
    id.watermark = live->live().span().end();
    id.live_rows = live->rows();
  }
  id.digest = digest_of(table.shown_secret, live_of(live), id);
  return id;
}

bool holds_snapshot(const CatalogView& view, const RunTable& table, const SnapshotId& id) {
  const SnapshotId newest = current_snapshot(view, table);
  if (id.watermark < table.watermark || id.watermark > newest.watermark || id.live_rows > newest.live_rows) {
    return false;
  }
  const auto live = table.live ? version_of(view, table.live->id) : nullptr;
  return has_digest(id, table.shown_secret, live_of(live.get()));
}

bool came_from_history(const CatalogView& view, const std::string& dataset, const SnapshotId& id) {
  if (id.revision == 0 || id.revision > latest_revision(view, dataset)) return false;
  const uint64_t secret = change_at(view, dataset, id.revision)->secret();
  if (has_digest(id, secret, live_of(nullptr))) return true;
  for (uint64_t revision = id.revision; revision > 0; --revision) {
    const auto change = change_at(view, dataset, revision);
    for (const pb::Change::Run& run : change->runs()) {
      if (!run.has_span() && run.version() != 0)
        return has_digest(id, secret,
                          live_of(view.get<pb::Version>(key::version({run.write(), run.run()})).get()));
    }
  }
  return false;
}

bool may_be_of_lost_batches(const CatalogView& view, const pb::Version& added, uint32_t run) {
  if (!added.has_addition()) return false;
  const pb::Version::Addition& addition = added.addition();
  const uint64_t write = addition.of_write() != 0 ? addition.of_write() : added.numbered_by();
  const auto events = view.get<pb::Version>(key::version({write, run}));
  const SnapshotId id = SnapshotId::parse(addition.of_snapshot()).value();
  if (!events || !events->has_live() || came_from_history(view, addition.of_dataset(), id)) return false;
  // What was lost may be other runs' alone.
  const pb::Version::Live& live = events->live();
  const bool had_ended = live.span().end() <= id.watermark &&
                         was_closed_by(view, addition.of_dataset(), {write, run}, id.revision);
  if (added.tries_digest() == 0) return !had_ended;  // Release 0.7.0 kept no appender.
  const auto has_appender = [&](const pb::Version::Live& naming) {
    return process_at(naming, id.watermark) == added.tries_digest();
  };
  const bool is_shared = has_appender(live) || std::ranges::any_of(live.originals(), has_appender);
  return !is_shared || (!had_ended && live.span().end() < id.watermark);
}

}  // namespace corrow::dataset
