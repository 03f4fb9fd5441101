#include "load/descent.h"

#include <algorithm>
#include <ranges>

#include "snapshots/pedigree.h"

namespace corrow::dataset {
namespace {

using Match = Inherited::Match;

// The version has had no greater number.
uint64_t bound_of(const CatalogView& view, VersionId id, uint64_t known) {
  const auto version = version_of(view, id);
  if (version->has_descent()) return std::min(known, version->descent().greatest_event());
  uint64_t rows = 0, greatest = 0;
  view.scan<pb::Segment>(key::segments(id), [&](const std::string&, const auto& segment) {
    rows += segment->rows();
    greatest = std::max(greatest, segment->max_event());
  });
  return version->freed() || rows != version->rows() ? known : greatest;
}

}  // namespace

void set_descent(const CatalogView& view, const std::string& dataset,
                 std::span<const pb::Change::Run> history, const UploadedRun& run, bool is_part_of_last,
                 pb::Version& version) {
  const Inherited found = run.compared.value_or(Inherited());
  const auto saved = [&](uint64_t write) { return version_of(view, {write, run.number}); };
  pb::Version::Descent& descent = *version.mutable_descent();

  std::vector<uint64_t> made;
  for (const pb::Change::Run& change : history)
    if (!std::ranges::contains(made, change.write())) made.push_back(change.write());
  bool may_reuse = false;  // A number of a version that could not be read.
  uint64_t greatest = 0;
  for (uint64_t known = UINT64_MAX; const uint64_t write : made | std::views::reverse) {
    const uint64_t bound = bound_of(view, {write, run.number}, known);
    if (saved(write)->has_descent()) known = bound;
    greatest = std::max(greatest, bound);
    const auto match = std::ranges::find(found.matches, write, &Match::write);
    if (match == found.matches.end() || !match->is_whole)
      may_reuse |= found.unknown_events > 0 && found.least_unknown <= bound;
  }
  for (const SegmentInfo& segment : run.segments) greatest = std::max(greatest, segment.max_event);
  descent.set_greatest_event(greatest);

  uint64_t shared = 0;
  if (is_part_of_last) {
    descent.set_from(history.back().write());
    shared = run.rows;
  }
  const Pedigree pedigree(view, dataset, history);
  for (const Match& candidate : found.matches) {
    uint64_t events = 0;
    for (const Match& match : found.matches)
      if (match.is_sure && pedigree.has_all_of(candidate.write, match.write)) events += match.events;
    if (events <= shared || (events != run.rows && events != saved(candidate.write)->rows())) continue;
    descent.set_from(candidate.write);
    shared = events;
  }
  if (descent.from() == 0) return;
  const auto from = saved(descent.from());
  descent.set_gained(static_cast<int64_t>(run.rows - (from->freed() ? from->freed_rows() : from->rows())));
  descent.set_reuses(shared < run.rows && (may_reuse || shared + found.unknown_events < run.rows));
  // Release 0.7.0 goes by this alone.
  if (!descent.reuses()) version.set_numbered_by(numbering_of({descent.from(), run.number}, *from));
}

}  // namespace corrow::dataset
