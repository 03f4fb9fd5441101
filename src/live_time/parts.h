#pragma once

#include "live_time/gates.h"
#include "search/spec/needed_parts.h"

// The detector's parts, and how a search's pairs lie in them. It reads no events.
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
  // For each part, whether `cut` allows an event in it.
  std::vector<uint8_t> allows(const expr::Expression& cut) const { return allowed_by(cut, *quality, labels); }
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

// A need, with the cut by which a census listens to its events.
struct Watch : Need {
  expr::Expression watched;  // All that it asks of the event's own columns, but for plain gates.
  // If this is set, the events are those for which `odd_cell` holds: this look-up is NaN, 0 or negative.
  std::optional<expr::Expression> table;
  expr::Expression odd_cell;
};
// Those of events_needed(), and then those with a table. The order is the same on every node.
std::vector<Watch> events_watched(const SearchSpec& search);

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
  const std::vector<Watch>& needs() const { return needs_; }

  // Those in which the cuts allow a prompt that also passes `also`, and if pairs lie in one, a delayed event.
  std::vector<size_t> with_pairs(const expr::Expression& also) const;
  // Whether the need depends on the pair's part, and which parts it looks at for a prompt in `part`.
  bool goes_by_part(const Need& need) const;
  std::vector<uint8_t> looked_at(const Need& need, size_t part) const;

  using Needed = std::array<std::set<uint32_t>, 2>;  // As ProbeSpec::needed_parts.
  // The parts that the prompts in `part` need, beyond those that all prompts do.
  Needed further_needed(std::optional<size_t> part) const;
  Needed all_needed(Needed further) const;
  // Whether some part's pairs are shut out by an outage that leaves others' live.
  bool differ_in_outages() const;

 private:
  const Detector& detector_;
  const SearchSpec& search_;
  const std::vector<Watch> needs_;
  const bool lie_in_one_;
  bool is_by_part_ = false;
  std::vector<expr::Input> fixed_inputs_;
};

}  // namespace corrow
