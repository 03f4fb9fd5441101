#pragma once

#include "search/coarse/pass.h"
#include "search/exact/window.h"

// What the sketch says of the events around others: for `where`, vetoes, classes and nears.
namespace corrow::coarse {

// Pairs, or single events. The parts have the same size.
struct Anchors {
  const Entries* event = nullptr;
  const Entries* prompt = nullptr;
  const Entries* delayed = nullptr;
  const Nanos* shifts = nullptr;                 // For each pair, if the search has any.
  expr::Subject place = expr::Subject::kPrompt;  // The member that a shift leaves where it is.
  bool for_all = false;                          // See Entries::surrounded: it matters for the others too.

  const Entries* part(expr::Subject subject) const {
    return subject == expr::Subject::kPrompt    ? prompt
           : subject == expr::Subject::kDelayed ? delayed
           : subject == expr::Subject::kEvent   ? event
                                                : nullptr;
  }
  Nanos move(expr::Subject subject, size_t index) const {
    return !shifts || subject == place         ? 0
           : subject == expr::Subject::kPrompt ? shifts[index]
                                               : -shifts[index];
  }
  Moment time(expr::Subject subject, size_t index) const {
    const Moment own = part(subject)->times[index];
    return shifts ? Moment{shifted(own.low, move(subject, index)), shifted(own.high, move(subject, index))}
                  : own;
  }
};

// For each window, those of `events`, which are in order, that may lie in it.
Spans spans_of(const Entries& events, const Windows& windows);

// Holds events of one list against anchors.
class Matcher {
 public:
  // Keeps references to its arguments.
  Matcher(Pass& pass, const Match& match, const Anchors& anchors, const Entries& visitors)
      : pass_(pass), match_(match), anchors_(anchors), visitors_(visitors) {}

  // Lowers the verdict of each anchor and its visitor to the match's.
  void lower(std::span<const uint32_t> anchors, std::span<const uint32_t> visitors, Verdict* verdicts) const;
  // For Pass::judge(). Keeps pointers into its arguments.
  Cases cases(std::span<const uint32_t> anchors, std::span<const uint32_t> visitors) const;

 private:
  void lower_by_sphere(std::span<const uint32_t> anchors, const uint32_t* visitors, Verdict* verdicts) const;
  void lower_by_same(size_t column, std::span<const uint32_t> anchors, const uint32_t* visitors,
                     Verdict* verdicts) const;

  Pass& pass_;
  const Match& match_;
  const Anchors& anchors_;
  const Entries& visitors_;
};

// For each anchor at `among`, whether enough events match, beside its own.
Verdicts sees(Pass& pass, const Look& look, const Anchors& anchors, std::span<const uint32_t> among);

// The same, whether it passes the plan's `near_where`.
Verdicts passes_near_where(Pass& pass, const Anchors& pairs, std::span<const uint32_t> among);

}  // namespace corrow::coarse
