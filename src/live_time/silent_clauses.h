#pragma once

#include "live_time/parts.h"
#include "live_time/silences.h"

// A clause that is an efficiency by its form may still shut time out, as a flag for bad time does, or a
// column that is NaN for a while. The events that pass it then have a silence.
namespace corrow {

// Something that each event must pass to be a member, or to tag one.
struct Watched {
  expr::Expression cut;                 // On kEvent.
  std::optional<expr::Subject> member;  // If they are one.
  std::string text;
  std::set<std::string> columns;  // By which `efficiency` would name it.
  bool is_of_nan = false;
};
// Each clause on the user's own columns but the parts, all those of a member together, and for each column
// whose NaN fails a clause, that it is a number. The same of the events that a class or a near must find.
// Limits on energy and position are left out, since what they select may truly come and go. In the same order
// on every node.
std::vector<Watched> watched_in(const SearchSpec& search, std::span<const std::string> parts);

// A column that stands for the time is the same for both members, so a clause that reads nothing else is
// watched with one event as both. These are the user's columns in a clause that can't be watched so.
std::set<std::string> hidden_clocks(const expr::Expression& clause, std::span<const std::string> parts);

// Adds the classes that a cut reads, and whether it asks for each or against it.
void note_classes(const expr::Node& node, bool is_wanted, std::map<std::string, bool>& classes);

// The searches of one inquiry mostly watch the same, so it keeps its latest census.
class SilentClauses {
 public:
  // Throws kInput if one is silent within `times`. `all` is the census of all events, and `runs` are the
  // indices of those in scope. Cuts on the columns that are `settled` are left out.
  void require_none(const Plan& plan, const Json& request, const LiveCells& cells, const Parts& parts,
                    const TimeSet& times, const std::vector<uint32_t>& runs, Silences& all,
                    const Naming& settled, const Ask& ask);

 private:
  // `columns` has the census's first column for each of `watched` that needs one.
  void judge(const Plan& plan, const LiveCells& cells, const Parts& parts, const TimeSet& times,
             const std::vector<uint32_t>& runs, Silences& all, std::span<const Watched> watched,
             const std::map<size_t, size_t>& columns);

  Json asked_;
  std::vector<Watched> watched_;
  std::unique_ptr<Silences> silences_;
};

}  // namespace corrow
