#pragma once

#include <span>

#include "search/spec/spec.h"

namespace corrow {

// Event numbers from `first` to `last`, both included.
struct Numbers {
  uint64_t first = 0;
  uint64_t last = UINT64_MAX;
  auto operator<=>(const Numbers&) const = default;
};

// The runs and numbers that a search's prompts may have: exactly its `events`, or else at least those that
// the prompt's cut passes, however it is worded.
class Picks {
 public:
  struct Box {
    Numbers runs{0, UINT32_MAX};
    Numbers events;
    auto operator<=>(const Box&) const = default;
  };

  Picks() = default;
  Picks(const std::optional<std::vector<EventId>>& events, const expr::Expression& cut);

  bool is_everything() const {
    return of_one_run_.empty() && of_several_.size() == 1 && of_several_[0] == Box{};
  }
  bool any_within(uint32_t run, Numbers among) const;
  // Ascending and disjoint.
  std::vector<Numbers> within(uint32_t run, Numbers among) const;

 private:
  std::span<const Box> of_run(uint32_t run, Numbers among) const;

  std::vector<Box> of_one_run_;  // Ascending and disjoint.
  std::vector<Box> of_several_{Box{}};
};

}  // namespace corrow
