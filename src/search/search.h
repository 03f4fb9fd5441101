#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>

#include "base/json.h"
#include "index/segment_cache.h"
#include "index/timeline.h"
#include "search/spec/spec.h"
#include "search/tally.h"

namespace corrow {

// A place in a result, by the timeline's row numbers: the pairs from (prompt, delayed) on.
struct Cursor {
  uint64_t prompt = 0;
  uint64_t delayed = 0;
  auto operator<=>(const Cursor&) const = default;
};

// The pairs from `from` on whose prompt lies before row `end`. Its prompts all lie in one segment. A slice
// may be split at any row or cursor, and the parts' results add up to the whole.
struct Slice {
  Cursor from;
  uint64_t end = 0;
};

// What a page had open and had read ahead, which spares the page that resumes it both. It may not outlive its
// search or its cache.
struct Bookmark;
size_t held_bytes(const Bookmark& bookmark);

struct Page {
  Table rows;                    // In result order; none unless the search returns rows.
  std::vector<Increment> tally;  // A key may come many times.
  std::optional<Cursor> resume;  // Where the slice goes on, if it is not finished.
  std::shared_ptr<Bookmark> bookmark;

  void count(uint64_t key, int64_t number) { tally.emplace_back(key, number); }
};

// A page ends soon after either limit is reached, but always makes progress.
struct PageLimits {
  size_t bytes;
  Clock::time_point until;
  std::stop_token abandoned;  // Ends even a page whose few pairs look through vast windows, with kRetry.
  std::function<void()>
      give_way;  // Called often, since such a page can't end on time. It may wait, or throw.
};

// Throws kRetry if it is.
void end_if(const std::stop_token& abandoned);

inline constexpr size_t kMostSweptSearches = 1000;
// Ends the refusal of a sweep whose searches may be answered in smaller sweeps.
inline constexpr std::string_view kSplitTheSweep = "Split the sweep.";

class Output;
struct Plan;

// Gives the output that the plan's request names. `variants` are the searches that the plan stands for, if
// several.
using OutputMaker = std::function<std::unique_ptr<Output>(const Plan&, std::span<const SearchSpec> variants)>;
// Knows all but live time and rates.
std::unique_ptr<Output> make_output(const Plan& plan, std::span<const SearchSpec> variants);

// One search on one snapshot. Knows nothing of the network. Safe to use from many threads.
class Search {
 public:
  // `request` is a search request of docs/protocol.md. Throws kInput if it is refused. Reads no data.
  Search(const Json& request, std::shared_ptr<const Timeline> timeline);
  Search(const Json& request, std::shared_ptr<const Timeline> timeline, const OutputMaker& make);
  // For a request that no JSON spells, so its scope is never narrowed.
  Search(SearchRequest request, std::shared_ptr<const Timeline> timeline, const OutputMaker& make);
  Search(Search&&) noexcept;
  ~Search();

  // The columns of every page's rows.
  const Schema& schema() const;

  // The counts in its tally that grow by the request's choice: a histogram's bins, above all.
  size_t bins() const;

  // Throws kInput if the first events in scope show that a table is misread. Most searches read nothing.
  void check_sample(SegmentCache& cache) const;

  // Disjoint and in order; together they hold every pair of the result from `from` on.
  std::vector<Slice> slices(Cursor from = {}) const;

  // Where the request's scope is a long list, any of slices() can be run from the request without its
  // scope, once this much shorter one is merged into it.
  bool has_long_scope() const;
  Json scope_of(std::span<const Slice> slices) const;
  // Takes out of `request` what that replaces.
  void take_scope(Json& request) const;
  // Takes the tables that have over `most_rows` runs out of its `request`. Given the text of that, the
  // function puts in what some slices need of them. It is empty if there are none.
  using PutTables = std::function<std::string(std::string_view, std::span<const Slice>)>;
  PutTables take_tables(Json& request, size_t most_rows) const;

  // The same slice gives the same pairs on any node, however the rows are cut into segments.
  Page run(const Slice& slice, const PageLimits& limits, SegmentCache& cache,
           std::shared_ptr<Bookmark> bookmark = nullptr) const;

  // Throws kInput if the sum of some pages' tallies shows that the answer is beyond a limit.
  void check_so_far(const Tally& total) const;
  // What the result's trailer says, given the sum of all pages' tallies.
  Json report(const Tally& total) const;

 private:
  struct State;
  std::unique_ptr<const State> state_;
};

}  // namespace corrow
