#pragma once

#include "index/presence.h"
#include "live_time/gates.h"

// What a search's form says of the detector's parts.
namespace corrow {

// Some columns whose values together tell events apart, as a crate and a slot do.
struct Naming {
  std::vector<Field> columns;

  std::vector<std::string> names() const;
  bool has(std::string_view name) const { return std::ranges::contains(columns, name, &Field::name); }
  // Each column of that subject.
  std::vector<expr::Input> inputs(expr::Subject subject) const;
  // What a label says of `inputs`, which are of these columns.
  Fixed fixed(std::span<const expr::Input> inputs, const Label& label) const;

  std::string text_of(const Label& label) const;  // Such as "crate 1, slot 2".
  std::string cut_for(const Label& label) const;
  // Whether `efficiency` has some of the label's values, as in "crate == 1".
  bool is_declared(const Label& label, const SearchSpec& search) const;
  std::string declaration_of(const Label& label) const;
  std::string option() const;  // That makes them the parts.
};

// Whether `where` asks both members for the same value.
bool holds_equal(const SearchSpec& search, const std::string& column);

// No columns, if the detector is one part.
struct Parts : Naming {
  // Throws kInput if the option `parts` names no column.
  explicit Parts(const Plan& plan);
  Parts(const Plan& plan, Naming naming);

  bool exist() const { return !columns.empty(); }

  bool hold_pairs = false;         // Every pair lies within one.
  std::vector<expr::Input> apart;  // Those that have one value if each part is asked for apart.
};

// The column `module`, if there is one. It names the parts unless the user says otherwise.
Naming modules_of(const Plan& plan);

// The events of one kind that a search needs: a member, or those that a veto, a class or a near looks for.
struct Need {
  expr::Expression cut;                 // On kEvent, and perhaps on the members.
  std::optional<expr::Subject> member;  // If they are one.
  bool is_of_veto = false;              // A veto looks for them, or a class that one reads.
  std::string name;                     // Of the veto, class or near.

  // What `cut` asks of the event's own measured columns.
  expr::Expression own_cut() const;
  // A veto's own cut may join the columns of several taggers, by `or`, `max` or a sum.
  struct Tagger {
    expr::Expression written;
    expr::Expression cut;  // Of the events that pass by this one alone.
  };
  std::vector<Tagger> taggers() const;
  // For each of `labels`, whether `cut` allows an event that has it.
  std::vector<uint8_t> allows(const Naming& naming, std::span<const Label> labels) const;
};
// What `cut` asks of these inputs alone.
expr::Expression cut_on(const expr::Expression& cut, std::span<const expr::Input> inputs);
// In the same order on every node.
std::vector<Need> events_needed(const SearchSpec& search);

}  // namespace corrow
