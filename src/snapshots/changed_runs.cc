#include "snapshots/changed_runs.h"

#include <algorithm>
#include <ranges>

#include "snapshots/numberings.h"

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

// The writes whose values count in a version of a friend's run, the oldest first.
std::vector<uint64_t> additions_in(const CatalogView& view, const pb::Change::Run& run) {
  const auto version = view.read<pb::Version>(key::version({run.write(), run.run()}));
  std::vector<uint64_t> writes;
  if (version) writes.assign_range(version->addition().earlier());
  writes.push_back(run.write());
  return writes;
}

// From a friend's run's history at two revisions.
std::optional<std::array<uint64_t, 2>> added_between(const CatalogView& view,
                                                     std::span<const pb::Change::Run> before,
                                                     std::span<const pb::Change::Run> after) {
  if (after.empty()) return std::nullopt;
  const std::vector old = before.empty() ? std::vector<uint64_t>() : additions_in(view, before.back());
  const std::vector all = additions_in(view, after.back());
  if (old.size() >= all.size() || !std::equal(old.begin(), old.end(), all.begin())) return std::nullopt;
  std::array<uint64_t, 2> events{UINT64_MAX, 0};
  for (const uint64_t write : std::span(all).subspan(old.size())) {
    const std::vector segments = segments_of(view, {write, after.back().run()});
    if (segments.empty()) return std::nullopt;  // It has just been freed.
    events = {std::min(events[0], segments.front().min_event),
              std::max(events[1], segments.back().max_event)};
  }
  return events;
}

bool is_addition(const CatalogView& view, const pb::Change::Run& run) {
  const auto version = view.read<pb::Version>(key::version({run.write(), run.run()}));
  return version && version->has_addition();
}

}  // namespace

std::map<uint32_t, ChangedRun> changed_runs(RunHistories& histories, const CatalogView& view,
                                            const std::string& dataset, uint64_t since, uint64_t revision) {
  std::map<uint32_t, ChangedRun> changed;
  if (since >= revision) return changed;
  History history = read_history(view, dataset, revision);
  std::optional<History> earlier;
  for (const auto& [number, versions] : versions_since(view, dataset, since, revision)) {
    const pb::Change::Run& last = versions.back();
    ChangedRun& run = changed[number] = {{last.span().start(), last.span().end()}};
    if (is_addition(view, last)) {
      if (!earlier) earlier = read_history(view, dataset, since);
      run.added_to = added_between(view, (*earlier)[number], history[number]);
    }
    if (versions.size() == 1) continue;
    const std::set<uint64_t> alike = Numberings(histories, view, dataset, number).alike(last.write());
    for (const pb::Change::Run& version : versions) {
      run.time = {std::min(run.time.start, version.span().start()),
                  std::max(run.time.end, version.span().end())};
      run.may_be_renumbered = run.may_be_renumbered || !alike.contains(version.write());
    }
  }
  // One that was deleted may be live again.
  for (auto& [number, run] : changed) run.may_be_renumbered |= history[number].empty();
  return changed;
}

}  // namespace corrow::dataset
