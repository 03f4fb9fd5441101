#include "snapshots/usage.h"

#include <algorithm>
#include <ranges>

#include "base/rights.h"

namespace corrow::dataset {
namespace {

struct Uncounted : Error {
  explicit Uncounted(std::vector<SharedRecords::Versions> groups)
      : Error(Fault::kRetry, "shared records are yet to be counted"), groups(std::move(groups)) {}
  std::vector<SharedRecords::Versions> groups;
};

// Adds up versions, from the catalog as far as that tells.
class Tally {
 public:
  Tally(const Context& context, const CatalogView& view) : shared_(context.shared_records), view_(view) {}

  void add(const Lifetimes& lifetimes, const std::set<VersionId>& versions) {
    for (const std::vector<VersionId>& line : lifetimes.lines()) {
      std::map<VersionId, Records> records;  // By the first version that named just those.
      for (const VersionId id : line) {
        // A dataset of late writes may share a version with its origin.
        if (!versions.contains(id) || !added_.insert(id).second) continue;
        for (const SegmentInfo& segment : segments_of(view_, id)) usage_.index_bytes += index_bytes(segment);
        const auto version = read(id);
        if (version->raw_digest() == 0) continue;
        Records& same = records[first_to_name(id, *version)];
        if (version->raw_bytes() > same.bytes) same = {id, version->raw_bytes()};
      }
      usage_.unmeasured += std::erase_if(records, [](const auto& each) { return each.second.bytes == 0; });
      usage_.raw_bytes += bytes_of(records, line);
    }
  }

  uint64_t most_bytes() const { return usage_.bytes(); }
  Usage exact() const {
    if (!uncounted_.empty()) throw Uncounted(uncounted_);
    return usage_;
  }

 private:
  struct Records {
    VersionId named_by;
    uint64_t bytes = 0;
  };

  std::shared_ptr<const pb::Version> read(VersionId id) const {
    return view_.read<pb::Version>(key::version(id));
  }

  // An heir asks its parent first, so with the same digest it has the same records.
  VersionId first_to_name(VersionId id, const pb::Version& version) const {
    for (uint64_t write = version.inherits_from(); write != 0;) {
      const auto parent = read({write, id.run});
      if (!parent || parent->raw_digest() != version.raw_digest()) break;
      id.write = std::exchange(write, parent->inherits_from());
    }
    return id;
  }

  // No less than they take, and exactly that unless they are entered as uncounted.
  uint64_t bytes_of(const std::map<VersionId, Records>& records, std::span<const VersionId> line) {
    uint64_t all = 0;
    uint64_t stored = 0;  // By those that inherited nothing, and so share nothing.
    SharedRecords::Versions versions;
    for (const auto& [first, some] : records) {
      all += some.bytes;
      if (records.size() == 1 || read(first)->inherits_from() == 0) stored += some.bytes;
      versions.insert(some.named_by);
    }
    const auto adds_nothing = [&](VersionId id) {
      const auto version = read(id);
      if (!version) return false;
      if (version->inherits_from() != 0)
        return !version->adds_records() &&
               std::ranges::contains(line, VersionId{version->inherits_from(), id.run});
      return version->raw_digest() == 0 || records.contains(id);
    };
    if (stored == all || std::ranges::all_of(line, adds_nothing)) return stored;
    if (const auto counted = shared_.bytes(view_, versions)) return *counted;
    uncounted_.push_back(std::move(versions));
    return all;
  }

  const SharedRecords& shared_;
  const CatalogView& view_;
  std::set<VersionId> added_;
  Usage usage_;
  std::vector<SharedRecords::Versions> uncounted_;
};

std::vector<std::string> owned_by(const CatalogView& view, const Caller& caller) {
  std::vector<std::string> names = dataset_names(view);
  std::erase_if(names, [&](const std::string& name) { return !owns(caller, name); });
  return names;
}

uint64_t size_bound(Context& context, const CatalogView& view, const std::string& dataset) {
  const auto table = context.tables.latest(view, dataset);
  return context.size_bounds.of(view, dataset, *table, rewrites_of(view, dataset, context.old_segments), [&] {
    const Lifetimes lifetimes(view, dataset);
    std::set<VersionId> closed = lifetimes.kept(view);
    if (table->live) closed.erase(table->live->id);
    Tally tally(context, view);
    tally.add(lifetimes, closed);
    return tally.most_bytes();
  });
}

// As if `runs` were in the table of `dataset`.
Tally tally_owned(const Context& context, const CatalogView& view, const Caller& caller,
                  const std::string& dataset = "", std::span<const pb::Change::Run> runs = {}) {
  std::set names(std::from_range, owned_by(view, caller));
  if (!runs.empty()) names.insert(dataset);
  Tally tally(context, view);
  for (const std::string& name : names) {
    Lifetimes lifetimes(view, name);
    if (name == dataset) {
      for (const pb::Change::Run& run : runs) lifetimes.enter(latest_revision(view, name) + 1, run);
    }
    tally.add(lifetimes, lifetimes.kept(view));
  }
  return tally;
}

}  // namespace

void require_quota(const Caller& caller, uint64_t bytes) {
  if (caller.quota == 0 || bytes <= caller.quota) return;
  fail(Fault::kConflict,
       "user '{}' has a quota of {} bytes, and this would take at least {}; `corrow usage` shows what is "
       "in use, and `corrow delete` and `corrow expire` make room",
       caller.user, caller.quota, bytes);
}

void with_usage(Context& context, const std::function<void()>& attempt,
                const std::function<void()>& working) {
  for (;;) {
    try {
      return attempt();
    } catch (const Uncounted& uncounted) {
      for (const SharedRecords::Versions& versions : uncounted.groups)
        context.shared_records.count(context.catalog, context.reader, versions, working);
    }
  }
}

Usage usage_of(const Context& context, const CatalogView& view, const Lifetimes& lifetimes,
               const std::set<VersionId>& versions) {
  Tally tally(context, view);
  tally.add(lifetimes, versions);
  return tally.exact();
}

uint64_t bytes_owned(const Context& context, const CatalogView& view, const Caller& caller) {
  return tally_owned(context, view, caller).exact().bytes();
}

void check_quota(Context& context, const CatalogView& view, const Caller& caller, const std::string& dataset,
                 std::span<const pb::Change::Run> runs) {
  if (caller.quota == 0) return;
  std::set names(std::from_range, owned_by(view, caller));
  if (!runs.empty()) names.insert(dataset);
  uint64_t most = 0;
  for (const std::string& name : names) most += size_bound(context, view, name);
  for (const pb::Change::Run& run : runs) most += bytes_alone(view, {run.write(), run.run()});
  if (most <= caller.quota) return;
  for (const std::string& name : names) context.size_bounds.forget(name);
  const Tally tally = tally_owned(context, view, caller, dataset, runs);
  if (tally.most_bytes() > caller.quota) require_quota(caller, tally.exact().bytes());
}

void charge(Context& context, Transaction& transaction, const Caller& caller, const std::string& dataset,
            uint64_t write, std::span<const pb::Change::Run> runs) {
  if (caller.quota == 0) return;
  // So that no two of the user's writes, in whatever datasets, count on the same room.
  put_receipt(transaction, "charge/" + caller.user, write);
  check_quota(context, transaction.unguarded(), caller, dataset, runs);
}

}  // namespace corrow::dataset
