#include "snapshots/expiry.h"

#include <algorithm>
#include <ranges>

#include "snapshots/write_limits.h"

namespace corrow::dataset {

bool has_expired(const pb::Expiry& expiry, uint64_t revision) {
  return revision < expiry.before() && !std::ranges::binary_search(expiry.spared(), revision);
}

bool has_expired(const CatalogView& view, const std::string& dataset, uint64_t revision) {
  const auto expiry = view.get<pb::Expiry>(key::expiry(dataset));
  return expiry && has_expired(*expiry, revision);
}

bool leaves_any(const pb::Expiry& expiry, uint64_t first, uint64_t end) {
  const auto spared = std::ranges::lower_bound(expiry.spared(), first);
  return end > expiry.before() || (spared != expiry.spared().end() && *spared < end);
}

void fail_expired(const std::string& dataset, const std::string& snapshot) {
  fail(Fault::kInput, "snapshot {} of dataset '{}' has expired; only a tag keeps a snapshot for good",
       snapshot, dataset);
}

Lifetimes::Lifetimes(const CatalogView& view, const std::string& dataset, uint64_t revision) {
  size_t shown =
      0;  // An import's unseen changes supersede nothing until its switch, and get the date of that.
  for (uint64_t step = 1; step <= revision; ++step) {
    const auto change = change_at(view, dataset, step);
    if (change->removal().has_expiry()) expiry_ = change->removal().expiry();
    if (changes_table(*change)) revisions_.push_back(step);
    if (changes_table(*change) && !change->imported().is_unseen()) shown = revisions_.size();
    for (const pb::Change::Run& run : change->runs())
      if (run.has_span()) dates_.emplace_back(run.span().end(), 0);
    if (change->has_time()) dates_.emplace_back(change->time(), change->time_is_agreed() ? shown : 0);
    if (change->removal().all()) {
      for (const size_t stay : std::exchange(current_, {}) | std::views::values) stays_[stay].end = step;
    }
    for (const pb::Change::Run& run : change->runs()) enter(step, run);
  }
}

void Lifetimes::enter(uint64_t revision, const pb::Change::Run& run) {
  const auto replaced = current_.extract(run.run());
  if (replaced) stays_[replaced.mapped()].end = revision;
  if (run.version() == 0) return;
  current_[run.run()] = stays_.size();
  stays_.push_back({{run.write(), run.run()},
                    run.version(),
                    replaced ? stays_[replaced.mapped()].line : lines_++,
                    revision});
}

// Most clocks may have been wrong together, as after a power cut. That shows in a date that is yet to come,
// or that is before another date or the end of a run.
std::vector<Nanos> Lifetimes::dates(Nanos now) const {
  std::vector<Nanos> dates;
  Nanos latest = 0;
  for (const auto& [date, count] : dates_) {
    if (date > now + kLongestLead) continue;
    latest = std::max(latest, date);
    if (count > 0 && date >= latest - kLongestLead)
      dates.resize(count, dates.empty() ? date : std::max(date, dates.back()));
  }
  return dates;
}

std::map<VersionId, uint32_t> Lifetimes::all() const {
  std::map<VersionId, uint32_t> versions;
  for (const Stay& stay : stays_) versions[stay.id] = stay.version;
  return versions;
}

std::vector<std::vector<VersionId>> Lifetimes::lines() const {
  std::vector<std::vector<VersionId>> lines(lines_);
  // A version that is arranged after its run's deletion goes on with its old line.
  std::map<size_t, size_t> goes_on_as;
  std::map<VersionId, size_t> line_of;
  for (const Stay& stay : stays_) {
    size_t& line = goes_on_as.try_emplace(stay.line, stay.line).first->second;
    line = line_of.try_emplace(stay.id, line).first->second;
    lines[line].push_back(stay.id);
  }
  std::erase_if(lines, [](const auto& line) { return line.empty(); });
  return lines;
}

std::set<VersionId> Lifetimes::shown(const pb::Expiry& expiry) const {
  std::set<VersionId> versions;
  for (const Stay& stay : stays_) {
    if (leaves_any(expiry, stay.first, stay.end)) versions.insert(stay.id);
  }
  return versions;
}

std::set<VersionId> Lifetimes::kept(const CatalogView& view, const pb::Expiry& expiry) const {
  const std::set<VersionId> in_snapshots = shown(expiry);
  std::set<VersionId> versions = in_snapshots;
  for (const VersionId id : in_snapshots) {
    const auto version = view.read<pb::Version>(key::version(id));
    check(version != nullptr, "a run in the run table has its version's record");
    for (const uint64_t write : version->addition().earlier()) versions.insert({write, id.run});
  }
  return versions;
}

}  // namespace corrow::dataset
