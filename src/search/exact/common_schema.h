#pragma once

#include "index/buffer.h"
#include "search/spec/spec.h"

namespace corrow {

// The runs in a search's reach may differ in their columns. The search sees them all through one schema.
struct CommonSchema {
  Schema schema;  // Every column of any run in reach, in a type that holds all its values.
  std::vector<const Timeline::Run*> variants;  // The first of those runs with each distinct schema.
};

// Those with events that may bear on a pair, in time order.
std::vector<const Timeline::Run*> runs_in_reach(const Timeline& timeline, const PromptScope& prompts,
                                                Offsets reach);

CommonSchema common_schema(const Timeline& timeline, const PromptScope& scope, Offsets reach);
// That of another plan on the same snapshot, given its variants' run numbers.
CommonSchema common_schema(const Timeline& timeline, std::span<const uint32_t> variants);

// The same values in the type of `to`. Throws kInput if it can't hold one exactly.
Buffer convert_values(const void* values, size_t rows, Type from, const Field& to);

}  // namespace corrow
