#include "live/conversion.h"

#include <algorithm>
#include <ranges>

#include "catalog/restore.h"
#include "live/rewrite.h"
#include "snapshots/expiry.h"

namespace corrow::dataset {

struct Converter::Job {
  std::string dataset;
  VersionId id;
  OldSegments::Entry segment;
  bool current = false;  // The latest snapshot has it.
};

// Current versions come before replaced ones, and later events before earlier ones. A load's segments come
// only once it is published, since until then its staging must know all their objects.
std::vector<Converter::Job> Converter::jobs_in_order() const {
  std::vector<Job> jobs;
  const CatalogView view = context_.catalog.view();
  view.scan<pb::Head>(key::kHeads, [&](const std::string& key, const auto&) {
    const std::string dataset = key.substr(key::kHeads.size());
    const auto table = context_.tables.latest(view, dataset);
    std::map<VersionId, bool> versions;  // Whether each is current.
    for (const VersionId id : Lifetimes(view, dataset).all() | std::views::keys) versions[id] = false;
    for (const RunTable::Entry& entry : table->closed) versions[entry.id] = true;
    if (table->live) versions[table->live->id] = true;
    // A friend's version is made of earlier parts too, whose own versions may have expired.
    for (const auto& [id, current] : std::map(versions)) {
      if (const auto version = view.read<pb::Version>(key::version(id)))
        for (const uint64_t write : version->addition().earlier()) versions[{write, id.run}] |= current;
    }
    for (const auto& [id, current] : versions) {
      for (const OldSegments::Entry& segment : context_.old_segments.of(view, id))
        jobs.push_back({dataset, id, segment, current});
    }
  });
  std::ranges::sort(jobs, std::greater(),
                    [](const Job& job) { return std::pair(job.current, job.segment.stored.last_time); });
  return jobs;
}

// A holder reads from its own disk, and the work is spread as evenly as the index is. With one node to a
// volume, their commits touch no common key.
bool Converter::is_own(const SegmentInfo& segment) const {
  const Holders holders = context_.reader.holders({&segment.footer.volume, 1}).front();
  return !holders.empty() && holders.front() == context_.options.self;
}

void Converter::convert(const Job& job, const std::stop_token& stop) {
  const auto& [first_row, stored] = job.segment;
  const auto saved = context_.catalog.view().read<pb::Segment>(key::segment(job.id, first_row));
  if (!saved || from_record(*saved).footer != stored.footer) return;
  rewrite_segments(context_, {job.dataset, job.id, first_row, {&stored, 1}},
                   {.gone = [&] { return stop.stop_requested(); }, .urgent = false});
  context_.counters["rows_converted"] += stored.rows;
}

void Converter::upkeep(const std::stop_token& stop) {
  const OldSegments::Totals now = context_.old_segments.totals(context_.catalog.view());
  if (now.segments == 0 || pending_recovery(context_.catalog.view())) {
    seen_ = {};
    return;
  }
  if (std::exchange(seen_, now) != now) seen_since_ = Clock::now();
  // A node may be up, and still not get on with its share.
  const bool takes_all = Clock::now() - seen_since_ > context_.patience();
  if (takes_all) seen_since_ = Clock::now();

  std::exception_ptr failure;  // One segment that is out of reach does not hold up the others.
  for (const Job& job : jobs_in_order()) {
    if (stop.stop_requested()) return;
    if (!takes_all && !is_own(job.segment.stored)) continue;
    // The old copies stay for the grace period, so the index could double.
    if (!context_.options.has_spare_room())
      fail(Fault::kRetry, "it waits for room on this node's disk for the index");
    try {
      convert(job, stop);
    } catch (const Error&) {
      failure = std::current_exception();
    }
  }
  if (failure) std::rethrow_exception(failure);
}

}  // namespace corrow::dataset
