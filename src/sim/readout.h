#pragma once

// What the electronics and the fit make of an event.

#include "sim/physics.h"

namespace corrow::sim {

// An analyst subtracts `centre` from positions, and multiplies energies and hits by `scale`.
struct Correction {
  Vector centre;
  float scale = 1;
};

// It changes with each run of the default length, however long the runs are.
Correction correction_at(const Detector& detector, Nanos time);

Event as_recorded(const Detector& detector, const Correction& correction, Event event);

}  // namespace corrow::sim
