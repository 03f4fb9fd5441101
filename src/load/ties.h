#pragma once

#include "load/trades.h"
#include "writing/event_numbers.h"

namespace corrow::dataset {

// An uploaded event, and a saved one with another number that it may be, having its time.
struct Tie {
  uint64_t event = 0;
  uint64_t other = 0;
  Nanos time = 0;
  std::string moved;  // A column in which it has the other's value. Empty if merely nothing tells them apart.
};

// Decides whether a run's columns tell apart the events that their saved times don't, in one saved version.
//
// Only a column that no event has changed can do so, and not one that just numbers the events again. And none
// counts if another has moved: each of its changes gave an event the value of one that it ties with, if only
// after a calibration.
//
// If an unchanged column may follow the rows' order, the others must not show Trades. If it surely does, one
// of them must show that the ties have kept their order.
class Ties {
 public:
  // An uploaded row, and a time at which it may have been saved.
  struct Claim {
    Nanos time;
    uint32_t row;
  };

  // `version` outlives this.
  Ties(ObjectReader& reader, std::span<const SegmentInfo> version) : reader_(reader), version_(version) {}

  // The run comes in parts, in any order. Each needs begin(), compare() for all that the version has of its
  // numbers, and end(). `events` has rows and addresses, and lives until then.
  void begin(const Table& events);
  void compare(const Table& stored, const SameEvents& same);
  void end(std::vector<Claim> claims);

  // Once the whole run has come.
  std::optional<Tie> unsettled() const;

 private:
  struct Witness {
    size_t column;
    bool changed = false;
    bool has_new_value = false;  // One that no saved event of that time has.
    bool numbers_events = true;
    bool settles_all = true;  // By itself.
    bool was_asked = false;   // Together with the others that counted at the time.
    std::optional<Tie> move;
    RowOrder order;
    Trades trades;
    std::vector<bool> unexplained;  // The part's changed rows, until their value is found in a tie.

    bool counts() const { return !changed && !numbers_events; }
    bool is_suspect() const { return counts() && order.may_be_followed(); }
    bool follows_order() const { return numbers_events || order.is_followed(); }
  };
  struct Trade {
    Tie tie;
    size_t witness;
    std::vector<size_t> differ_in;  // The witnesses in which the two saved events do.
  };
  class Contest;

  void look_for_trades(const Table& stored, const SameEvents& same);
  void judge(const Contest& contest);
  std::optional<Tie> hidden_by_row_order() const;

  ObjectReader& reader_;
  std::span<const SegmentInfo> version_;
  const Table* events_ = nullptr;
  std::vector<Witness> witnesses_;
  std::optional<Tie> first_;
  std::optional<Tie> alike_;  // In all columns that were asked.
  std::vector<Trade> trades_;
};

}  // namespace corrow::dataset
