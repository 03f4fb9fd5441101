#pragma once

#include "base/threads.h"
#include "index/skim_rules.h"

namespace corrow {

struct ChosenSkims {
  SkimRules rules;
  std::vector<std::vector<uint32_t>> rows;  // For each of `rules.all`, ascending. Each skim has all columns.
};

// From a segment's own values alone, and the same for the same rows. All skims together have about two thirds
// as many rows as `segment`. The free threads of `helpers` share the work.
ChosenSkims choose_skims(const Table& segment, ThreadPool* helpers = nullptr, bool with_bands = true);

}  // namespace corrow
