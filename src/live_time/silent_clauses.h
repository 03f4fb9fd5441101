#pragma once

#include "live_time/parts.h"
#include "live_time/silences.h"

// A clause that is an efficiency by its form may still shut time out, as a flag for bad time does, or a
// column that is NaN for a while. The events that pass it then have a silence.
namespace corrow {

// Something that each event must pass to be a member.
struct Watched {
  expr::Expression cut;  // On kEvent.
  expr::Subject member;
  std::string text;
  std::set<std::string> columns;  // By which `efficiency` would name it.
  bool is_of_nan = false;
};
// Each clause on the user's own columns but the parts, all those of a member together, and for each column
// whose NaN fails a clause, that it is a number. Limits on energy and position are left out, since what they
// select may truly come and go. In the same order on every node.
std::vector<Watched> watched_in(const SearchSpec& search, std::string_view parts);

// The searches of one inquiry mostly watch the same, so it keeps its latest census.
class SilentClauses {
 public:
  // Throws kInput if one is silent within `times`. `all` is the census of all events, `of_parts` says when a
  // part is off, and `runs` are the indices of those in scope.
  void require_none(const Plan& plan, const Json& request, const Parts& parts, const TimeSet& times,
                    const std::vector<uint32_t>& runs, Silences& all, Silences& of_parts, const Ask& ask);

 private:
  Json asked_;
  std::vector<Watched> watched_;
  std::unique_ptr<Silences> silences_;
};

}  // namespace corrow
