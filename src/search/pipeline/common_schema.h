#pragma once

#include "base/common_type.h"
#include "search/spec/spec.h"

namespace corrow {

// The runs in a search's reach may differ in their columns. The search sees them all through one schema.
struct CommonSchema {
  Schema schema;  // Every column of any run in reach, in the type that best holds its values.
  std::vector<const Timeline::Run*> variants;  // The first of those runs with each distinct schema.
  // The same among the runs in scope, and among those in which a delayed event may lie. A plan that is given
  // its variants has none, since the first plan has checked them.
  std::vector<const Timeline::Run*> in_scope;
  std::vector<const Timeline::Run*> of_delayed;

  // What names them to another plan.
  std::vector<uint32_t> variant_runs() const;
  // Those whose type can't hold every value of some run's type.
  std::vector<size_t> narrowed_columns() const;
};

// Those with events that may bear on a pair, in time order.
std::vector<const Timeline::Run*> runs_in_reach(const Timeline& timeline, const PromptScope& prompts,
                                                Offsets reach);

// If not, the common schema is the same for every scope and reach.
bool has_several_schemas(const Timeline& timeline);

CommonSchema common_schema(const Timeline& timeline, const SearchSpec& search, const PromptScope& scope,
                           Offsets reach);
// That of another plan on the same snapshot, given its variants' run numbers.
CommonSchema common_schema(const Timeline& timeline, std::span<const uint32_t> variants);

using OnMisfit = std::function<void(size_t row, expr::Wide value)>;
// Writes the same values in the type `to`. Tells `on_misfit` of each that it can't hold exactly.
void convert_values(const void* values, size_t rows, Type from, Type to, void* out,
                    const OnMisfit& on_misfit);

}  // namespace corrow
