#pragma once

#include "live_time/steps.h"
#include "search/spec/entry.h"

namespace corrow {

// Gathers searches, and asks for them in as few sweeps as will do.
class Questions {
 public:
  struct Group;
  struct Question {
    const Group& group;
    Json changes;       // To the search.
    std::string label;  // Goes before its errors.
    Json report;
  };

  // The questions that may share a sweep.
  struct Group {
    Json keys;                                  // They replace the request's.
    std::map<std::string, Question> questions;  // By the text of their changes.
    std::vector<Question*> unasked;
  };

  // `request` has the search that each one changes. Keeps references to both.
  Questions(const Json& request, const Ask& ask) : request_(request), ask_(ask) {}

  // Equal groups are one, and so are equal questions. They last as long as this does.
  Group& group(const Json& keys);
  static Question& add(Group& group, const Json& changes, const std::string& label);
  // Asks those that are new. Throws kInput. Adds to `whole` what the reports say beside their
  // figures.
  void ask_all(size_t most_at_once, Json& whole);

 private:
  void ask(std::span<Question* const> some, Json& whole) const;

  const Json& request_;
  const Ask& ask_;
  std::map<std::string, Group> groups_;  // By the text of their keys.
};

// The cut that the user has `written`, if any, and `more`.
std::string joined(const SpecEntry& written, std::span<const std::string> more);

// Adds a warning to a report, once.
void warn(Json& report, const Json& warning);

}  // namespace corrow
