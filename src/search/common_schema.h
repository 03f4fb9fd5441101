#pragma once

#include "index/buffer.h"
#include "search/spec.h"

namespace corrow {

// The runs in a search's reach may differ in their columns. The search sees them all through one schema.
struct CommonSchema {
  struct Variant {
    const Schema* schema;
    uint32_t run;  // The first that has it.
  };

  Schema schema;                  // Every column of any run in reach, in a type that holds all its values.
  std::vector<Variant> variants;  // The distinct schemas of those runs.
};

CommonSchema common_schema(const Timeline& timeline, const PromptScope& scope, Offsets reach);

// The same values in the type of `to`. Throws kInput if it can't hold one exactly.
Buffer convert_values(const void* values, size_t rows, Type from, const Field& to);

}  // namespace corrow
