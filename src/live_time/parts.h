#pragma once

#include "index/presence.h"
#include "live_time/gates.h"

// The detector's parts, and which of them a search needs. It goes by `quality` and the form of the cuts
// alone.
namespace corrow {

// In a Label, for an event whose column is null or NaN.
inline constexpr int64_t kNoValue = INT64_MIN;

// What `quality` declares, on one snapshot.
struct Detector {
  // Without a quality, the detector is one part that is never off. Throws kInput.
  explicit Detector(const Plan& plan);

  bool has_parts() const { return !names.empty(); }
  bool has(std::string_view column) const { return std::ranges::contains(names, column); }
  // Each of the parts' columns, of that subject.
  std::vector<expr::Input> inputs(expr::Subject subject) const;
  // What a part says of those of `inputs` that are its columns.
  Fixed fixed(std::span<const expr::Input> inputs, size_t part) const;
  // For each of `some`, whether `cut` allows an event that has it.
  std::vector<uint8_t> allows(const expr::Expression& cut, std::span<const Label> some) const;
  // Those of `times` that are neither off nor quiet: in that part, or else in the whole detector.
  TimeSet undeclared(const TimeSet& times, std::optional<size_t> part) const;

  std::string text_of(const Label& label) const;  // Such as "crate 1, slot 2".
  std::string cut_for(size_t part) const;

  std::shared_ptr<const Quality> quality;
  std::vector<std::string> names;  // Of the parts' columns.
  std::vector<Label> labels;       // Of each part.
  PartTimes off;
  PartTimes quiet;
};

// Whether `where` asks both members for the same value.
bool holds_equal(const SearchSpec& search, const std::string& column);

// The events of one kind that a search needs: a member, or those that a veto, a class or a near looks for.
struct Need {
  expr::Expression cut;                 // On kEvent, and perhaps on the members.
  std::string name;                     // "prompt", "delayed", or that of the veto, class or near.
  std::optional<expr::Subject> member;  // If they are one.
  bool is_of_veto = false;              // A veto looks for them, or a class that one reads.
  // What it asks of the event's own measured columns, but for the clauses that `efficiency` names.
  expr::Expression watched;
};
// In the same order on every node.
std::vector<Need> events_needed(const SearchSpec& search);

// How one search's pairs lie in the parts.
class PairParts {
 public:
  // Keeps references to both.
  PairParts(const Detector& detector, const Plan& plan);

  bool lie_in_one() const { return lie_in_one_; }
  // Whether `by` is the one column that names the parts.
  bool is_by_part() const { return is_by_part_; }
  // The members' columns that have one value once the pairs are split by part and by `by`.
  std::span<const expr::Input> fixed_inputs() const { return fixed_inputs_; }
  const std::vector<Need>& needs() const { return needs_; }

  // Those in which the cuts allow a prompt that also passes `also`, and if pairs lie in one, a delayed event.
  std::vector<size_t> with_pairs(const expr::Expression& also) const;
  // Whether the need depends on the pair's part, and which parts it looks at for a prompt in `part`.
  bool goes_by_part(const Need& need) const;
  std::vector<uint8_t> looked_at(const Need& need, std::optional<size_t> part) const;

  // Of the parts that are ever off, those that are needed at the prompt's time, and at the delayed event's.
  // It is for the prompts that pass `also`, and lie in `part` if that is given. Without `with_own`, it leaves
  // out a member's only part, since no search finds it there while that is off.
  using Needed = std::array<std::set<size_t>, 2>;
  Needed needed(std::optional<size_t> part, const expr::Expression& also, bool with_own) const;

 private:
  const Detector& detector_;
  const SearchSpec& search_;
  const std::vector<Need> needs_;
  bool lie_in_one_ = false;
  bool is_by_part_ = false;
  std::vector<expr::Input> fixed_inputs_;
};

}  // namespace corrow
