#pragma once

#include "search/search.h"

// A census tells when some kinds of events come, in the whole of some runs. Nodes take it from the segments'
// stored summaries where those suffice, and send it as rows of bytes, which come in order.
namespace corrow {

struct CensusSpec {
  struct Column {
    std::optional<size_t> need;         // The index among events_watched(), or nullopt for all events.
    std::vector<std::string> parts;     // The stored columns whose values make its labels.
    uint64_t listed_over = UINT64_MAX;  // Longer gaps are listed.
    Nanos witnessed = 0;  // Unless 0, any of a segment's events may stand for all, if they have no such gap.
  };
  std::vector<Column> columns;

  Json json() const;
};

// For a request that has kCensusKey. It is of the whole of each segment in scope.
Search census_search(const Json& request, const std::shared_ptr<const Timeline>& timeline);

}  // namespace corrow
