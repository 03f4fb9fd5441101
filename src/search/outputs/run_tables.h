#pragma once

#include "expr/lookup.h"
#include "search/search.h"

namespace corrow {

// A search's long tables by run. They can be most of its request, of which each node needs only the rows of
// its own runs, and of those that its windows reach.
class RunTables {
 public:
  // Puts marks in place of those in `request` that have over `most_rows`. `plan` is its plan, and must
  // outlive this.
  RunTables(const Plan& plan, Json& request, size_t most_rows);

  bool empty() const { return tables_.empty(); }
  // The text of such a request, with the rows that `slices` need in place of the marks.
  std::string operator()(std::string_view request, std::span<const Slice> slices) const;

 private:
  struct Row {
    size_t index = 0;
    int64_t run = 0;  // One that it is wanted for.
  };
  struct Taken {
    std::string mark;
    std::string rest;  // Its other keys, without the closing brace.
    const expr::Lookup* table;
    std::vector<Row> extremes;
  };

  static std::vector<Row> extremes_of(const expr::Lookup& table);
  std::vector<uint32_t> runs_reached(std::span<const Slice> slices) const;
  static std::string text_for(const Taken& taken, std::span<const uint32_t> runs);

  const Plan& plan_;
  std::vector<Taken> tables_;
};

}  // namespace corrow
