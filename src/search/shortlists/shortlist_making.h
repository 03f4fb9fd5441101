#pragma once

#include "search/exact/scan.h"

namespace corrow {

// Fit::witnesses.
std::vector<std::vector<size_t>> witness_roles(const Plan& plan, const Recipe& recipe);

// Makes the shortlists of one envelope. Safe to use from many threads.
class ListMaker {
 public:
  // The envelope's prompts play `role` in `asked`, which is about to read them.
  ListMaker(const Plan& asked, size_t role, Envelope envelope);

  // Lists the pairs of the first of `rows`, which lie in one segment, or notes that those are crowded, or
  // both. Covers at least one row. Gives what it made to the cache of `asker`, and returns it.
  DerivedCache::Entries make(const Surroundings& around, RowRange rows, Reader& asker) const;

  struct Needs {
    std::set<size_t> columns{kTimeColumn};
    std::set<size_t> classes;  // Their looser forms.
  };

  const Plan plan;
  const std::shared_ptr<const Recipe> recipe;
  const double bytes_per_row;  // That a list may take.
  std::vector<Needs> needs;    // Of the events in each role.

 private:
  void add_needs(size_t role, const expr::Expression& cut, expr::Subject subject);
};

}  // namespace corrow
