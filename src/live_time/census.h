#pragma once

#include "live_time/coded_census.h"
#include "search/outputs/output.h"

// A census tells when some kinds of events come, in the whole of some runs. Nodes take it from the segments'
// stored summaries where those suffice, and send it as rows of bytes, which come in order.
namespace corrow {

struct CensusSpec {
  struct Column {
    // The index among events_needed(), or nullopt for all events. Only the latter's times are sure to be
    // exact: see CodedCensus.
    std::optional<size_t> need;
    std::vector<std::string> parts;     // The stored columns whose values make its labels.
    uint64_t listed_over = UINT64_MAX;  // Longer gaps are listed.
  };
  std::vector<Column> columns;

  Json json() const;
  static CensusSpec of(const Json& json);
};

// Of the whole of each segment in the plan's scope. `cuts` are those of the columns' needs, by their index.
std::unique_ptr<Output> census_output(const Plan& plan, CensusSpec spec,
                                      const std::map<size_t, CodedCut>& cuts);

}  // namespace corrow
