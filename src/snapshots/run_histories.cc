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
    for (const pb::Finding& finding : change->findings()) index.findings.emplace(finding.run(), finding);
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
  for (auto [at, end] = index_of(view, dataset).steps.equal_range(run); at != end; ++at) {
    if (const Step& step = at->second; step.span)
      history.push_back(run_change({step.write, run}, step.version, step.span));
  }
  return history;
}

std::vector<pb::Change::Run> RunHistories::kept(const CatalogView& view, const std::string& dataset,
                                                uint32_t run, uint64_t revision) {
  std::lock_guard lock(mutex_);
  const Index& index = index_of(view, dataset);
  const uint64_t deleted = last_up_to(index.deletions, revision);
  std::vector<Step> steps;
  for (auto [at, end] = index.steps.equal_range(run); at != end && at->second.revision <= revision; ++at) {
    if (at->second.revision >= deleted) steps.push_back(at->second);
    if (at->second.version == 0) steps.clear();
  }
  const uint64_t expired = last_up_to(index.expiries, revision);
  const pb::Expiry expiry =
      expired > 0 ? change_at(view, dataset, expired)->removal().expiry() : pb::Expiry();
  std::set<uint64_t> shown;
  for (size_t at = 0; at < steps.size(); ++at) {
    if (leaves_any(expiry, steps[at].revision, at + 1 < steps.size() ? steps[at + 1].revision : UINT64_MAX))
      shown.insert(steps[at].write);
  }
  std::vector<pb::Change::Run> history;
  for (const Step& step : steps) {
    if (step.span && shown.contains(step.write))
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
  const auto [first, end] = index_of(view, dataset).findings.equal_range(run);
  return {std::from_range, std::ranges::subrange(first, end) | std::views::values};
}

}  // namespace corrow::dataset
