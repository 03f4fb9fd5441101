#include "load/own_packs.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/text.h"
#include "catalog/restore.h"
#include "snapshots/events.h"
#include "volumes/volume.h"
#include "writing/digest.h"
#include "writing/labelled_pack.h"
#include "writing/record_digest.h"

namespace corrow::dataset {
namespace {

// Each doubles the sums that are tried.
constexpr size_t kMostRivals = 20;

struct Pack {
  ObjectId id;
  Nanos first_time = 0;
  Nanos last_time = 0;
  uint64_t records = 0;
  uint64_t digest = 0;
  bool is_stray = false;

  auto content() const { return std::tuple(first_time, last_time, records, digest); }
};

struct Search {
  std::vector<Pack> packs;
  bool any_written_off = false;
  std::optional<Error> failure;  // Why some pack could not be read.
};

// All of its own packs lie in these. After a recovery, so may only inherited ones.
std::vector<uint64_t> volumes_of(const CatalogView& view, VersionId id) {
  const std::string prefix = key::uses(id.write);
  std::vector<uint64_t> volumes;
  view.scan<pb::Use>(prefix, [&](const std::string& key, const auto& use) {
    if (std::ranges::binary_search(use->runs(), id.run))
      volumes.push_back(leading_number<uint64_t>(key.substr(prefix.size()), 16));
  });
  return volumes;
}

Search find_packs(Context& context, VersionId id, const std::set<uint64_t>& volumes) {
  Search search;
  for (const uint64_t volume : volumes) {
    const std::vector<ObjectId> packs = live_objects_in(context.catalog.view(), volume);
    for (const ObjectId& pack : packs) {
      try {
        if (context.reader.is_written_off(pack)) {
          search.any_written_off = true;
        } else if (const Table events = events_of(context, id, pack); events.rows > 0) {
          const auto [first, last] = std::ranges::minmax(times_of(events));
          search.packs.push_back({pack, first, last, events.rows, raw_digest(events)});
        }
      } catch (const Error& error) {
        if (error.fault() != Fault::kRetry) throw;
        search.failure = error;
      }
    }
  }
  return search;
}

// Marks as strays the packs by which the sum of all digests is too large, and says whether that explains it.
// They are among those that overlap in time, but for at most one. `packs` are in order of time.
bool shed_surplus(std::span<Pack* const> packs, uint64_t surplus) {
  std::vector<Pack*> rivals;
  std::map<uint64_t, Pack*> others;  // By digest.
  Nanos reached = kNoWatermark;
  for (size_t i = 0; i < packs.size(); ++i) {
    Pack& pack = *packs[i];
    const bool overlaps =
        pack.first_time < reached || (i + 1 < packs.size() && packs[i + 1]->first_time < pack.last_time);
    reached = std::max(reached, pack.last_time);
    if (overlaps && rivals.size() < kMostRivals) {
      rivals.push_back(&pack);
    } else {
      others[pack.digest] = &pack;
    }
  }
  // In this order each choice differs from the one before in one pack.
  for (uint32_t step = 1; surplus != 0 && !others.contains(surplus); ++step) {
    const size_t turned = std::countr_zero(step);
    if (turned == rivals.size()) return false;
    Pack& rival = *rivals[turned];
    rival.is_stray = !rival.is_stray;
    surplus += rival.is_stray ? -rival.digest : rival.digest;
  }
  if (surplus != 0) others[surplus]->is_stray = true;
  return true;
}

// True if the others add up to the version's digest. A load sends each event once, so only a live run has
// strays that are no mere copies.
bool mark_strays(std::vector<Pack>& packs, const pb::Version& version) {
  std::ranges::sort(packs, {}, &Pack::content);
  std::vector<Pack*> rest;
  uint64_t digest = 0;
  for (Pack& pack : packs) {
    pack.is_stray = (!rest.empty() && rest.back()->content() == pack.content()) ||
                    (version.has_live() && pack.first_time >= version.live().span().end());
    if (pack.is_stray) continue;
    rest.push_back(&pack);
    digest += pack.digest;
  }
  return digest == version.raw_digest() ||
         (version.has_live() && shed_surplus(rest, digest - version.raw_digest()));
}

// Whether a stray has an event that the digest can't tell from the one that was chosen, and yet differs.
bool has_look_alike(Context& context, VersionId id, std::span<const Pack> packs) {
  std::multimap<uint64_t, std::pair<Nanos, Address>> strays;  // By event.
  for (const Pack& pack : packs | std::views::filter(&Pack::is_stray)) {
    Table events = events_of(context, id, pack.id);
    for (size_t row = 0; row < events.rows; ++row)
      strays.emplace(numbers_of(events)[row], std::pair(times_of(events)[row], addresses_of(events)[row]));
  }
  if (strays.empty()) return false;
  for (const Pack& pack : packs) {
    if (pack.is_stray) continue;
    Table events = events_of(context, id, pack.id);
    std::vector<uint32_t> rows;
    std::vector<Address> others;
    for (size_t row = 0; row < events.rows; ++row) {
      const Address& address = addresses_of(events)[row];
      const auto [first, end] = strays.equal_range(numbers_of(events)[row]);
      for (const auto& [time, other] : std::ranges::subrange(first, end) | std::views::values) {
        if (other.length != address.length || other.checksum != address.checksum) continue;
        if (time != times_of(events)[row]) return true;
        rows.push_back(row);
        others.push_back(other);
      }
    }
    Table shared = events.take(rows);
    const uint64_t chosen = read_records_digest(context.reader, shared);
    std::ranges::copy(others, addresses_of(shared).begin());
    if (read_records_digest(context.reader, shared) != chosen) return true;
  }
  return false;
}

}  // namespace

Table events_of(Context& context, VersionId id, ObjectId pack) {
  const cluster::VolumePtr volume = cluster::find_volume(context.catalog.view(), pack.volume);
  auto found = read_labelled_pack(context.reader, pack, volume ? volume->data_fragments() : 0);
  return found && found->write == id.write ? std::move(found->events[id.run]) : Table();
}

OwnPacks own_packs_of(Context& context, VersionId id, std::optional<VersionId> heir) {
  const auto version = version_of(context.catalog.view(), id);
  std::set volumes(std::from_range, volumes_of(context.catalog.view(), id));
  if (heir) volumes.insert_range(volumes_of(context.catalog.view(), *heir));
  Search search = find_packs(context, id, volumes);
  OwnPacks own{.has_all_records = mark_strays(search.packs, *version),
               .stored_none = search.packs.empty() && !search.any_written_off && !search.failure};
  if (!own.has_all_records && search.failure) throw Error(*search.failure);
  const bool may_have_rivals = version->has_live() && last_restore(context.catalog.view()) != nullptr;
  if (may_have_rivals && (!own.has_all_records || has_look_alike(context, id, search.packs)))
    return {.stored_none = own.stored_none};
  // Otherwise a pack that survives has the right records, whatever became of the others.
  for (const Pack& pack : search.packs) {
    if (pack.is_stray) continue;
    own.packs.push_back(pack.id);
    own.records += pack.records;
  }
  return own;
}

}  // namespace corrow::dataset
