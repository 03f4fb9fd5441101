#pragma once

#include "live_time/parts.h"
#include "live_time/steps.h"

// A tagger that is dead looks like a beam that is off. Only the pairs tell them apart: those that the veto
// drops while it has events pass once its tagger is dead, and are gone with the beam.
namespace corrow {

struct VetoTrial {
  // The pairs whose prompts lie in these times, and in these parts unless there are none.
  struct Sample {
    TimeSet times;
    std::vector<Label> parts;
  };
  enum class Verdict : uint8_t { kSound, kFalsePairs, kFewerPairs, kUnknown };

  const Plan& plan;
  const Json& request;  // The plan's.
  const Parts& parts;
  const Ask& ask;
  std::set<std::string> looks;  // The names of all that are in doubt, since they may stand in for each other.
  size_t doubts = 0;            // How many there are. Together they must not bias a sum.

  // Holds the pairs for which the veto is `silent` against those for which it is `heard`, whose rate times
  // `scale` they should have.
  Verdict judge(const Sample& silent, const Sample& heard, double scale) const;
};

}  // namespace corrow
