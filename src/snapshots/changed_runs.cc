#include "snapshots/changed_runs.h"

#include <algorithm>
#include <ranges>

#include "snapshots/pedigree.h"

namespace corrow::dataset {
namespace {

// For each run that changed, its closed versions from the one that it had at `since` on.
History versions_since(const CatalogView& view, const std::string& dataset, uint64_t since,
                       uint64_t revision) {
  History versions;
  std::map<uint32_t, pb::Change::Run> current;
  for (uint64_t step = 1; step <= revision; ++step) {
    const auto change = change_at(view, dataset, step);
    const auto note = [&](const pb::Change::Run& run) {
      if (step > since && run.has_span()) versions[run.run()].push_back(run);
    };
    if (change->removal().all()) std::ranges::for_each(std::exchange(current, {}) | std::views::values, note);
    for (const pb::Change::Run& run : change->runs()) {
      const pb::Change::Run now = run.version() == 0 ? pb::Change::Run() : run;
      const pb::Change::Run before = std::exchange(current[run.run()], now);
      if (before.write() == now.write()) continue;
      note(before);
      note(now);
    }
  }
  return versions;
}

}  // namespace

std::map<uint32_t, ChangedRun> changed_runs(const CatalogView& view, const std::string& dataset,
                                            uint64_t since, uint64_t revision) {
  std::map<uint32_t, ChangedRun> changed;
  if (since >= revision) return changed;
  History history = read_history(view, dataset, revision);
  for (const auto& [number, versions] : versions_since(view, dataset, since, revision)) {
    const pb::Change::Run& last = versions.back();
    ChangedRun& run = changed[number] = {{last.span().start(), last.span().end()}};
    if (versions.size() == 1) continue;
    const Pedigree pedigree(view, dataset, history[number]);
    for (const pb::Change::Run& version : versions) {
      run.time = {std::min(run.time.start, version.span().start()),
                  std::max(run.time.end, version.span().end())};
      run.may_be_renumbered = run.may_be_renumbered || !pedigree.agree(version.write(), last.write());
    }
  }
  // One that was deleted may be live again.
  for (auto& [number, run] : changed) run.may_be_renumbered |= history[number].empty();
  return changed;
}

}  // namespace corrow::dataset
