#pragma once

#include "search/exact/plan.h"

// What a search's form says of the detector's parts.
namespace corrow {

// A value of a column, as Presences has it.
expr::Number number_of(int64_t value, Type type);
std::string text_of(int64_t value, Type type);

// Whether `where` asks both members for the same value.
bool holds_equal(const SearchSpec& search, const std::string& column);

struct Parts {
  // Throws kInput if the option `parts` names no column.
  explicit Parts(const Plan& plan);

  std::optional<Field> column;
  bool hold_pairs = false;          // Every pair lies within one.
  std::vector<expr::Input> inputs;  // Those that have one value if each part is asked for apart.
};

// The events of one kind that a search needs: a member, or those that a veto, a class or a near looks for.
struct Need {
  expr::Expression cut;                 // On kEvent, and perhaps on the members.
  std::optional<expr::Subject> member;  // If they are one.

  // What `cut` asks of the event's own measured columns.
  expr::Expression own_cut() const;
  // For each of `values`, whether `cut` allows an event that has it in `column`.
  std::vector<uint8_t> allows(const Field& column, std::span<const int64_t> values) const;
};
// In the same order on every node.
std::vector<Need> events_needed(const SearchSpec& search);

}  // namespace corrow
