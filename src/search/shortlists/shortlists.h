#pragma once

#include <map>
#include <mutex>
#include <set>

#include "search/exact/scan.h"

namespace corrow {

class ListMaker;

// Finds the shortlists that serve one plan, and has those made that it lacks. Safe to use from many threads.
//
// A search with vetoes leaves two lists. The one without them is made first, and serves the same pairs under
// any other vetoes. The other is made from it, and holds little more than the answer.
class Shortlists {
 public:
  // The question's prompts play `role` in the plan.
  Shortlists(const Plan& plan, Question question, size_t role);
  ~Shortlists();

  struct Found {
    std::optional<Listed> listed;  // Nullopt: the bands must serve.
    uint64_t end = 0;              // That holds up to this row, in the same segment.
    bool sought = false;           // There is a list that suffices, or these rows are known to be crowded.
    bool in_making = false;        // Or another search is making one, and there is none yet.
    uint64_t unsought_from = 0;    // Otherwise, the rows around for which that is not so.
    uint64_t unsought_end = 0;
  };
  // What serves the prompts from `row` on. The first makes nothing.
  Found look_up(Reader& reader, uint64_t row);
  // With `may_wait` it makes none while another search is making lists of this kind, for any segment.
  Found obtain(Reader& reader, uint64_t row, bool may_wait = false);

 private:
  Found choose(const Timeline::Segment& segment, uint64_t row, const DerivedCache::Entries& entries);
  const Fit& fit_of(const std::shared_ptr<const Recipe>& recipe);
  bool is_made_by_another(DerivedCache& cache);
  const ListMaker* maker_for(RowRange rows, Reader& reader);

  const Plan& plan_;
  const Question question_;
  const size_t role_;
  const Outline outline_;
  std::mutex mutex_;
  std::map<std::shared_ptr<const Recipe>, Fit> fits_;
  std::unique_ptr<const ListMaker> maker_;
  std::set<uint64_t> begun_;  // The rows at which it has begun a list.
};

}  // namespace corrow
