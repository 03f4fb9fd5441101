#pragma once

#include <mutex>

#include "search/shortlists/shortlists.h"

namespace corrow {

// The events of a veto, a near or a class are the answer to a search for single events, so they have
// shortlists too. Those serve every live time that looks at such events: muons, say. Safe to use from many
// threads.
class RoleLists {
 public:
  explicit RoleLists(const Plan& plan) : plan_(plan), lists_(plan.roles.size()) {}

  Shortlists& operator[](size_t role) {
    const std::lock_guard lock(mutex_);
    if (!lists_[role]) {
      SearchSpec events{.prompt = without_cleaning(plan_.roles[role].cut, plan_.schema()),
                        .classes = plan_.search().classes};
      lists_[role] = std::make_unique<Shortlists>(plan_, Question{std::move(events), Question::kRole}, role);
    }
    return *lists_[role];
  }

 private:
  const Plan& plan_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Shortlists>> lists_;
};

}  // namespace corrow
