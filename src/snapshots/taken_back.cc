#include "snapshots/taken_back.h"

#include <set>

namespace corrow::dataset {

std::vector<TakenBack> times_taken_back(const CatalogView& view, const std::string& dataset,
                                        uint64_t revision) {
  std::vector<TakenBack> found;
  std::map<uint32_t, Nanos> end_of_run;
  std::multiset<Nanos> ends;
  auto last_end = [&] { return ends.empty() ? 0 : *ends.rbegin(); };
  std::optional<VersionId> live;
  RunTable table;
  Nanos shown_end = 0;
  for (uint64_t step = 1; step <= revision; ++step) {
    const auto change = change_at(view, dataset, step);
    if (change->removal().all()) end_of_run.clear(), ends.clear();
    for (const pb::Change::Run& run : change->runs()) {
      if (const auto old = end_of_run.extract(run.run())) ends.erase(ends.find(old.mapped()));
      if (live && live->run == run.run()) live.reset();
      if (run.version() == 0) continue;
      if (run.has_span())
        ends.insert(end_of_run[run.run()] = run.span().end());
      else
        live = VersionId{run.write(), run.run()};
    }
    if (!is_shown(*change)) continue;
    const Nanos end = std::exchange(shown_end, last_end());
    if (shown_end >= end) continue;
    // Behind a live run no time comes free. One that starts in such time gets a new id: see rewind_for().
    const auto open = live ? view.read<pb::Version>(key::version(*live)) : nullptr;
    if (open && open->live().has_span()) continue;
    table = replay(view, dataset, table, step - 1);
    RunTable closed = for_readers(table);
    closed.live.reset();
    found.push_back({step, {last_end(), end}, current_snapshot(view, closed)});
  }
  return found;
}

}  // namespace corrow::dataset
