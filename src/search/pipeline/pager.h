#pragma once

#include "search/pipeline/sink.h"

namespace corrow {

// A page in the making, and where it will end. That end only moves back, and the page comes to hold exactly
// the results before it. They may be found in any order.
//
// With a near that picks all, one pair may have more rows than a page holds. So in a search for such rows,
// Cursor::delayed has two halves: how many rows after its prompt the delayed event lies, and how many third
// events of those two are passed.
class Pager {
 public:
  // The arguments outlive this.
  Pager(const Plan& plan, const Slice& slice, const PageLimits& limits, Sink& sink);

  // The first row that may be a delayed event of the slice's first prompt, if an earlier page began that.
  std::optional<uint64_t> resumed_at() const;

  // Whether a result from these on may lie before the end. The first two are rows.
  bool wants(uint64_t prompt, uint64_t delayed = 0) const { return wants(cursor_of(prompt, delayed, 0)); }
  bool wants(Cursor result) const { return result < end_; }
  // Of some pairs in order, and for a near that picks all, the number of each one's third event.
  std::vector<Cursor> cursors_of(const Tuples& pairs, std::span<const uint64_t> thirds = {}) const;
  bool is_for_page(Cursor result) const { return slice_.from <= result && result < end_; }
  // No pair of this prompt or a later one may have been tallied.
  void end_before(uint64_t prompt) { end_ = std::min(end_, {prompt}); }
  Cursor end() const { return end_; }
  bool is_late() const { return Clock::now() >= limits_.until; }

  bool gives_rows() const { return sink_.schema != nullptr; }
  // How many to take on next, of up to `most`. A page that may soon be full starts with few, and doubles
  // them.
  size_t at_once(size_t most, size_t turn) const;

  // Gives the sink some results, which are in order. `cursors` are needed only if it gives_rows().
  void add(const Tuples& results, std::vector<Cursor> cursors);

  // Puts the rows in order, and drops those beyond a full page.
  void sort_rows();
  // Its rows must be sorted.
  Page finish() &&;

  Page page;

 private:
  Cursor cursor_of(uint64_t prompt, uint64_t delayed, uint64_t thirds) const;
  // How many of `cursors`, which ascend, fill `room`, with their ties. The page ends after them if they do.
  size_t fill(std::span<const Cursor> cursors, size_t room);

  const PageLimits& limits_;
  Sink& sink_;
  const bool has_thirds_;
  const bool has_one_row_each_;  // A prompt has one result at most.
  const size_t most_rows_;
  const Slice slice_;
  Cursor end_;
  std::vector<Cursor> cursors_;  // Of the page's rows.
  bool in_order_ = true;
};

}  // namespace corrow
