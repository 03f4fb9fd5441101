#pragma once

#include <optional>
#include <vector>

#include "load/likeness.h"

namespace corrow::dataset {

// Stored rows that follow each other too closely for times to tell them apart, and the uploaded events that
// have their numbers.
struct Crowd {
  uint32_t first;
  uint32_t end;
  Stretch matches;
};

// Asks the columns which of the stored events near it an uploaded one is. A column is named by its index in
// those of the judge.
class Crowds {
 public:
  // `matches` has some, in the order of the stored rows. Rows that are `close` in time are of one crowd.
  // `judge` and `matches` outlive this.
  Crowds(const StretchJudge& judge, Stretch matches, double close);

  const StretchJudge& judge() const { return judge_; }
  Stretch matches() const { return matches_; }
  double close() const { return close_; }
  // The crowd of the first of `matches`. It may have just one row.
  Crowd at_start(Stretch matches) const;
  // The uploaded event that has the number of a stored row.
  std::optional<Match> match_at(uint32_t at) const;

  const Likeness& likeness(size_t column);
  // Whether the column tells of an event's position in its crowd, as the time since the last event does, and
  // the crowd of `at` has lost, gained or reordered events. Its values then move with good reason.
  bool moves_with_position(size_t column, uint32_t at);
  // Whether the column says how close events compare in a measurement, as a flag on the most energetic does,
  // and most of them keep it. A refit of that measurement then moves the others' with good reason.
  bool ranks_by_measurement(size_t column);

  struct Testimony {
    // The columns for it less those against it, each by how much nearer its value is.
    double for_other = 0;
    // The columns in which it has the other's very value, and one that is unique.
    size_t copies = 0;
    // A column that tells the two stored rows apart has any but the other's very value.
    bool differs = false;
    // Only labels are for it, and a usual change of a measurement may have moved them.
    bool is_refitted = false;
    // It keeps a value that tells the two apart, in a column that is no count of the rows.
    bool keeps_own = false;
    // Its crowd was rearranged, which changes what describes a neighbour. And it keeps several unique values,
    // more than there are columns for the other.
    bool has_new_neighbours = false;
  };
  // On whether the event of `match` is the stored row `other`.
  Testimony hear(Match match, uint32_t other);

 private:
  static constexpr uint32_t kNoRow = UINT32_MAX;

  bool follows_position(size_t column);
  // The closer half of the adjacent events that differ in the stored column. The others may be close by
  // chance.
  std::vector<std::pair<Match, Match>> closest_pairs(const SharedColumn& column) const;

  const StretchJudge& judge_;
  Stretch matches_;
  double close_;
  std::vector<Crowd> crowds_;   // Of several rows.
  std::vector<uint32_t> rows_;  // These two are for each stored row.
  std::vector<bool> rearranged_;
  std::vector<std::optional<Likeness>> likenesses_;  // These three are filled on demand.
  std::vector<std::optional<bool>> follow_position_;
  std::vector<std::optional<bool>> rank_by_measurement_;
};

}  // namespace corrow::dataset
