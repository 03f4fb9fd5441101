#pragma once

#include "base/api.h"

namespace corrow {

// A raw record that stays in the site's own file is stored as a pointer: a small record that starts with this
// mark. Storage treats it as any other, and only clients follow it. See docs/protocol.md.
inline constexpr std::string_view kPointerMark = "\x89\xd1RAW\x1a\xf7\x9c";

// Lets pointers in and out only for requests that say `pointers`, so that no client takes one for a record,
// or sends a record that would be taken for one.
void guard_pointers(Api& api);

}  // namespace corrow
