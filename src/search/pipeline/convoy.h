#pragma once

#include "search/pipeline/window.h"
#include "search/search.h"

namespace corrow {

// The first few of some prompts whose windows each exceed a chunk. They go through the chunks together, since
// reading a chunk takes as long as holding it against a hundred prompts.
//
// Their pairs are found out of order, so no cursor says how far they are: a page can't end until they are
// done, or only the first is left. The last ones drop out to keep that page within its time and its bytes.
class Convoy {
 public:
  static constexpr size_t kLongest = 256;

  // Keeps references to `prompts` and `page`. Each is an anchor once for each of the `stretches`. It `began`
  // to read the first chunk then.
  Convoy(const Events& prompts, size_t size, size_t stretches, Page& page, Clock::time_point began)
      : prompts_(prompts),
        size_(size),
        stretches_(stretches),
        page_(page),
        first_row_(page.rows.rows),
        began_(began) {}

  size_t size() const { return size_; }
  size_t anchors() const { return size_ * stretches_; }

  // After `pairs` were given to the output.
  void note(const Tuples& pairs);
  // Whether the prompt in this row has not dropped out.
  bool holds(uint64_t prompt) const { return prompt <= prompts_.row(size_ - 1); }
  // Drops the last prompts, with their rows, if the page is far beyond its bytes.
  void make_room(size_t most_bytes);
  // After each batch of matches, with the matcher's next `anchor`. Empties the spans of those that drop out.
  void thin_out(size_t anchor, size_t most_bytes, Spans& spans);
  // From then on every prompt has pairs in the tally, so none drops out for lack of time.
  void end_first_chunk() { in_first_chunk_ = false; }
  // Puts the page's rows in the order of the result.
  void sort_rows();

 private:
  void drop_rows_beyond(size_t most);

  const Events& prompts_;
  size_t size_;
  const size_t stretches_;
  Page& page_;
  const size_t first_row_;        // Of the page's rows that are theirs.
  std::vector<uint64_t> owners_;  // The prompt of each of those.
  const Clock::time_point began_;
  std::optional<Clock::time_point> closes_;
  bool in_first_chunk_ = true;
};

}  // namespace corrow
