#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "index/layer.h"

namespace corrow {

struct Look;
struct Plan;

// Some of a segment's layers, ascending. A row may lie in several.
using LayerSet = absl::InlinedVector<uint16_t, 8>;
uint64_t entries_in(const LayerSet& layers, const Footer& segment);

// Where one role's events are looked for in one segment.
struct RoleLayers {
  struct Choice {
    // Together they have each of the role's events that bears on one of the plan's own pairs, in whichever
    // segments those lie. They may lack others: a prompt with no partner, or a veto's event that is near no
    // pair. There is at least one, and layer 0 comes alone.
    LayerSet layers{0};
    // They are cheap to look in, and may lack any. So they can prove a veto, but not clear it.
    LayerSet at_hand{0};
  };

  // Stretches are numbered as in SkimRules::edges.
  const LayerSet& in(size_t stretch, bool at_hand = false) const {
    return at_hand ? choices[stretch % 2].at_hand : choices[stretch % 2].layers;
  }

  std::array<Choice, 2> choices;  // For calm stretches, and for bursts.
  bool has_events = true;         // If not, none of the segment's rows passes the role's cut.
};

// Proves which layers serve a plan. Safe to use from many threads.
class LayerChooser {
 public:
  // Keeps a reference to the plan, whose roles are complete.
  explicit LayerChooser(const Plan& plan);
  ~LayerChooser();

  // For each of Plan::roles, in a segment of the run with that number. It takes some microseconds and reads
  // nothing.
  std::vector<RoleLayers> choose(const SegmentIndex& index, uint32_t run) const;

  // The looks of the classes that all the role's events are in. None, for a search without skims.
  std::span<const Look* const> demanded_classes(size_t role) const;

 private:
  struct Demands;
  class Prover;

  const Plan& plan_;
  std::unique_ptr<const Demands> demands_;
};

}  // namespace corrow
