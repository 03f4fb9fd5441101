#include "snapshots/run_histories.h"

#include <algorithm>
#include <ranges>

#include "snapshots/expiry.h"

namespace corrow::dataset {
namespace {

// Of the ascending `revisions`, the last up to `revision`, or 0.
uint64_t last_up_to(std::span<const uint64_t> revisions, uint64_t revision) {
  const auto later = std::ranges::upper_bound(revisions, revision);
  return later == revisions.begin() ? 0 : later[-1];
}

}  // namespace

// Needs the lock.
const RunHistories::Index& RunHistories::index_of(const CatalogView& view, const std::string& dataset) {
  Index& index = indexes_[dataset];
  if (!is_of_history(view, dataset, {.revision = index.revision, .secret = index.secret})) index = {};
  for (const uint64_t latest = latest_revision(view, dataset); index.revision < latest;) {
    const auto change = change_at(view, dataset, ++index.revision);
    index.secret = change->secret();
    if (change->removal().all()) index.deletions.push_back(index.revision);
    if (change->removal().has_expiry()) index.expiries.push_back(index.revision);
    for (const pb::Finding& finding : change->findings())
      index.findings.emplace(finding.run(), std::pair(index.revision, finding));
    if (change->imported().is_unseen()) index.unseen.push_back(index.revision);
    if (change->has_imported() && is_shown(*change)) index.unseen.resize(index.given_up);
    if (is_shown(*change)) index.given_up = index.unseen.size();
    for (const pb::Change::Run& run : change->runs()) {
      const auto span = run.has_span() ? std::optional(from_record(run.span())) : std::nullopt;
      index.steps.emplace(run.run(), Step{index.revision, run.write(), run.version(), span});
    }
  }
  return index;
}

std::vector<pb::Change::Run> RunHistories::whole(const CatalogView& view, const std::string& dataset,
                                                 uint32_t run) {
  std::lock_guard lock(mutex_);
  std::vector<pb::Change::Run> history;
  const Index& index = index_of(view, dataset);
  for (auto [at, end] = index.steps.equal_range(run); at != end; ++at) {
    if (const Step& step = at->second; step.span && !index.is_unseen(step.revision))
      history.push_back(run_change({step.write, run}, step.version, step.span));
  }
  return history;
}

std::set<uint64_t> RunHistories::unexpired(const CatalogView& view, const std::string& dataset,
                                           const Index& index, uint32_t run, uint64_t revision) {
  const uint64_t deleted = last_up_to(index.deletions, revision);
  const uint64_t expired = last_up_to(index.expiries, revision);
  const auto change = expired > 0 ? change_at(view, dataset, expired) : std::make_shared<pb::Change>();
  std::set<uint64_t> writes;
  for (auto [at, end] = index.steps.equal_range(run); at != end && at->second.revision <= revision;) {
    const Step& step = at++->second;
    const uint64_t until = at != end && at->second.revision <= revision ? at->second.revision : UINT64_MAX;
    if (step.version != 0 && step.revision >= deleted &&
        leaves_any(change->removal().expiry(), step.revision, until))
      writes.insert(step.write);
  }
  return writes;
}

std::vector<pb::Change::Run> RunHistories::kept(const CatalogView& view, const std::string& dataset,
                                                uint32_t run, uint64_t revision) {
  std::lock_guard lock(mutex_);
  const Index& index = index_of(view, dataset);
  const std::set<uint64_t> writes = unexpired(view, dataset, index, run, revision);
  std::vector<pb::Change::Run> history;
  for (auto [at, end] = index.steps.equal_range(run); at != end && at->second.revision <= revision; ++at) {
    const Step& step = at->second;
    if (index.is_unseen(step.revision)) continue;
    if (step.version == 0) history.clear();
    if (step.span && writes.contains(step.write))
      history.push_back(run_change({step.write, run}, step.version, step.span));
  }
  return history;
}

uint64_t RunHistories::write_at(const CatalogView& view, const std::string& dataset, uint32_t run,
                                uint64_t revision) {
  std::lock_guard lock(mutex_);
  uint64_t write = 0;
  for (auto [at, end] = index_of(view, dataset).steps.equal_range(run); at != end; ++at)
    if (at->second.revision <= revision) write = at->second.write;
  return write;
}

std::vector<pb::Finding> RunHistories::findings(const CatalogView& view, const std::string& dataset,
                                                uint32_t run) {
  std::lock_guard lock(mutex_);
  const Index& index = index_of(view, dataset);
  std::vector<pb::Finding> found;
  for (auto [at, end] = index.findings.equal_range(run); at != end; ++at)
    if (const auto& [revision, finding] = at->second; !index.is_unseen(revision)) found.push_back(finding);
  return found;
}

std::optional<pb::Change::Run> RunHistories::find_kept(const CatalogView& view, const std::string& dataset,
                                                       VersionId id) {
  std::lock_guard lock(mutex_);
  const Index& index = index_of(view, dataset);
  if (!unexpired(view, dataset, index, id.run, index.revision).contains(id.write)) return std::nullopt;
  for (auto [at, end] = index.steps.equal_range(id.run); at != end; ++at) {
    if (const Step& step = at->second; step.span && step.write == id.write)
      return run_change(id, step.version, step.span);
  }
  return std::nullopt;
}

bool RunHistories::is_unseen(const CatalogView& view, const std::string& dataset, uint64_t revision) {
  std::lock_guard lock(mutex_);
  return index_of(view, dataset).is_unseen(revision);
}

}  // namespace corrow::dataset
