#pragma once

#include "base/error.h"

namespace corrow {

// A node's answer to a call for which it has no memory now. The call has not run. The fault is not kRetry,
// which would mark the node as stalled for all kinds of work.
inline Error no_room() { return {Fault::kMissing, "it has too many such calls under way"}; }

inline bool is_no_room(const Error& error) { return std::string_view(error.what()) == no_room().what(); }

}  // namespace corrow
