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
  Matcher(Pass& pass, const Match& match, const Anchors& anchors, const Entries& visitors);

  // Lowers the verdict of each anchor and its visitor to the match's.
  void lower(std::span<const uint32_t> anchors, std::span<const uint32_t> visitors, Verdict* verdicts) const;
  // For Pass::judge(). Keeps pointers into its arguments.
  Cases cases(std::span<const uint32_t> anchors, std::span<const uint32_t> visitors) const;

  Verdict operator()(uint32_t anchor, uint32_t visitor) const {
    const Verdict close = closeness(anchor, visitor);
    if (!match_.rest || close == kNo) return close;
    return std::min(close, pass_.judge(*match_.rest, cases({&anchor, 1}, {&visitor, 1})).front());
  }
  // By the sphere and the equality alone.
  Verdict closeness(size_t anchor, size_t visitor) const {
    Verdict all = unknown_;
    if (same_book_) {
      const uint8_t code = same_[0][visitors_.entries[visitor]];
      if (code == 0 || code != same_[1][same_of_[anchor]]) return kNo;
      if ((*same_book_)[code].least != (*same_book_)[code].greatest) all = kMaybe;
    }
    if (centres_) {
      const uint32_t entry = visitors_.entries[visitor], centre = centres_[anchor];
      uint32_t least = 0, most = 0;
      bool is_inside = true;
      for (size_t axis = 0; axis < 3; ++axis) {
        const int own = axes_[0][axis][entry], other = axes_[1][axis][centre], apart = std::abs(own - other);
        least += (apart - (apart > 0)) * (apart - (apart > 0));
        most += (apart + 1) * (apart + 1);
        is_inside &= (std::min(own, other) > 1) & (std::max(own, other) < last_codes_[axis]);
      }
      const bool may_be =
          (least <= squared_steps_[1]) & (axes_[0][0][entry] != 0) & (axes_[1][0][centre] != 0);
      all = std::min(all, static_cast<Verdict>(may_be + (is_inside & (most <= squared_steps_[0]))));
    }
    return all;
  }

 private:
  Pass& pass_;
  const Match& match_;
  const Anchors& anchors_;
  const Entries& visitors_;
  Verdict unknown_ = kYes;  // Maybe, if the sketch lacks a column for the sphere or the equality.
  // These are the visitors' codes, and then the anchors'.
  std::array<std::array<const uint8_t*, 3>, 2> axes_{};
  std::array<const uint8_t*, 2> same_{};
  std::array<int, 3> last_codes_{};
  std::array<uint32_t, 2> squared_steps_{};  // The radius on the grid, rounded down and up.
  const uint32_t* centres_ = nullptr;
  const uint32_t* same_of_ = nullptr;
  const Book* same_book_ = nullptr;
};

// For each anchor at `among`, whether enough events match, beside its own.
Verdicts sees(Pass& pass, const Look& look, const Anchors& anchors, std::span<const uint32_t> among);

// The same, whether it passes the plan's `near_where`.
Verdicts passes_near_where(Pass& pass, const Anchors& pairs, std::span<const uint32_t> among);

}  // namespace corrow::coarse
