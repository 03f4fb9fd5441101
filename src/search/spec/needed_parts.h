#pragma once

#include "index/presence.h"
#include "search/spec/quality.h"

// Which of the detector's parts a search needs. Every output and the live time go by this, so they cover the
// same time.
namespace corrow {

// The events of one kind that a search needs: a member, or those that a veto, a class or a near looks for.
struct Need {
  expr::Expression cut;                 // On kEvent, and perhaps on the members.
  std::string name;                     // "prompt", "delayed", or that of the veto, class or near.
  std::optional<expr::Subject> member;  // If they are one.
  bool is_of_veto = false;              // A veto looks for them, or a class that one reads.
  bool is_named = false;                // Only clauses that `efficiency` names read them.
  bool is_of_term = false;              // They are those to which one term of a veto's sum adds something.
};
// The members come first. The order is the same on every node.
std::vector<Need> events_needed(const SearchSpec& search);

// Whether `where` asks both members for the same value, as it does of single events.
bool holds_equal(const SearchSpec& search, const Quality& quality, const std::string& column);
// Whether `quality` has parts, and both members of each pair lie in the same one.
bool pairs_lie_in_one_part(const SearchSpec& search, const Quality& quality);

// For each of `labels`, whether `cut` allows an event that has those values in the columns of the parts.
std::vector<uint8_t> allowed_by(const expr::Expression& cut, const Quality& quality,
                                std::span<const Label> labels);
// The same cut, for a pair whose members both lie in that part.
expr::Expression within_part(expr::Expression cut, const Quality& quality, size_t part);

// `quality` may be null. Throws kInput.
NeededParts needed_parts(const SearchSpec& search, const Quality* quality);

}  // namespace corrow
