#pragma once

#include "search/coarse/looks.h"

namespace corrow::coarse {

// What the sketch shows of the events that match one anchor, beside its own.
struct Sight {
  uint16_t possible = 0;
  uint16_t sure = 0;
  uint32_t entry = 0;  // Of the first that it met, in the layer of the look's events.
  Verdict verdict = kNo;
  bool is_known = true;  // The window holds no event that the sketch lacks.
  bool gave_up = false;  // It has not met them all, though it wanted more.

  bool saw_all() const { return is_known && !gave_up; }
};

struct Sights {
  // An anchor is done once it has met so many of each.
  struct Wanted {
    uint32_t possible;
    uint32_t sure;
    bool latest_first = true;
  };

  Layer* layer = nullptr;
  std::vector<Sight> all;
};

// One for each anchor at `among`.
Sights look_around(Pass& pass, const Look& look, const Anchors& anchors, std::span<const uint32_t> among,
                   Sights::Wanted wanted);

}  // namespace corrow::coarse
