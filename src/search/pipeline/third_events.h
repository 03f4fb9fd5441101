#pragma once

#include "search/pipeline/convoy.h"
#include "search/pipeline/vetoes.h"
#include "search/outputs/output.h"

namespace corrow {

// For a plan with a near that picks all: makes a row of each pair with each event that the near sees.
//
// One pair may have more rows than a page holds. So in a search for rows, Cursor::delayed has two halves: how
// many rows after its prompt the delayed event lies, and how many third events of those two are passed.
class ThirdEvents {
 public:
  // The arguments outlive this.
  ThirdEvents(const Slice& slice, const PageLimits& limits, Reader& reader, const Output& output);

  // The slice in which to look for pairs.
  const Slice& pairs() const { return pairs_; }
  // Takes the next of them through the nears, `where` and the vetoes, and gives the output their rows.
  // `convoy` is that of their prompts, if they are in one.
  void add(Candidates found, Page& page, Convoy* convoy);
  // `page` is what the search for pairs made. It ends where the rows do.
  Page finish(Page page) const;

 private:
  struct Position {
    Cursor pair;
    uint64_t thirds = 0;  // Those passed. With shifts, they are counted through all of the pair's.
  };

  // The rows of `pairs`, but for the first `skipped`. Only a single pair's go out before all are found.
  void expand(const Tuples& pairs, uint64_t skipped, Page& page);
  // Whether anything uses this near column. The others are left unfilled.
  bool is_read(const std::string& column) const;
  Table near_columns_of(const Tuples& anchors, const Events& events, const Matches& matches,
                        const Table& of_pairs) const;
  void deliver(const Tuples& pairs, const Indices& anchors, Table near, Page& page);
  // For the error of a rate, puts each row's number among its pair's, from 1, in place of the near's count.
  void number_rows(Tuples& rows);
  // Whether to give no more rows from `next_` on: the page ends there, or that prompt has left the convoy.
  bool stops(const Page& page);
  bool has_left(uint64_t prompt) const { return convoy_ != nullptr && !convoy_->holds(prompt); }

  const PageLimits& limits_;
  Reader& reader_;
  const Plan& plan_;
  const NearPlan& near_;
  const Output& output_;
  const bool gives_rows_;
  const size_t rows_at_once_;  // Pairs are expanded together while they have no more in all.
  Position from_;
  Slice pairs_;
  Position next_;
  Convoy* convoy_ = nullptr;  // During add().
  bool stopped_ = false;
  std::pair<Cursor, Nanos> numbered_;  // The last row's pair and shift.
  int64_t rows_of_pair_ = 0;
};

}  // namespace corrow
