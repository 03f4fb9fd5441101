#pragma once

#include "friends/friend.h"
#include "search/spec/friends.h"

namespace corrow::dataset {

// The timeline of `base` with the friends' columns, and with `position` in the place of x, y and z. `name` is
// for Joined::name(). Throws kInput.
std::shared_ptr<const Timeline> join(Context& context, const Snapshot& base,
                                     std::vector<std::shared_ptr<const Friend>> friends, Position position,
                                     std::string name);

}  // namespace corrow::dataset
