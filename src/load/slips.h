#pragma once

#include "index/timeline.h"
#include "load/lookalikes.h"
#include "volumes/objects.h"

namespace corrow::dataset {

// Finds where an upload's numbers have slipped against those of stored versions.
//
// A slip begins where events are lost or gained, and the correction of time jumps there. So the events that
// both have are cut into pieces at such jumps, and each piece must show that it is in its own place.
// journal/bug-slip-with-gaps-in-numbers.md gives the reasons.
class Slips {
 public:
  explicit Slips(ObjectReader& reader) : reader_(reader) {}

  // `events` are in event order, and calls may come in any. `taken` has the stored time of each that takes
  // its record from `version`, and else kNoWatermark. The others count as witnesses if the version has them.
  void add(const Table& events, std::span<const Nanos> taken, std::span<const SegmentInfo> version,
           bool is_current);
  std::optional<Slip> slip() const;
  // An event that has changed places with one close to it.
  std::optional<Slip> trade() const { return trade_ ? trade_ : lookalikes_.trade(); }

 private:
  // The stored rows outside `from` to `to` are a margin.
  void judge(const StretchJudge& judge, Stretch matches, uint32_t from, uint32_t to);
  void judge_piece(const StretchJudge& judge, Stretch piece, std::optional<Match> before);
  void note_shown(std::optional<Slip> slip);
  void note(std::optional<Slip> slip);

  ObjectReader& reader_;
  std::optional<Slip> trade_;
  Lookalikes lookalikes_;
  std::optional<Slip> found_;
  std::optional<Slip> possible_;
  // Without a gain or a lost end, a slip would take as many new events as lost ones.
  bool gains_ = false;
  bool has_first_ = false;
  bool has_last_ = false;
};

}  // namespace corrow::dataset
