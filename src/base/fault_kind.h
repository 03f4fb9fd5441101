#pragma once

#include <utility>

#include "base/error.h"

namespace corrow {

// What a client is told: see docs/protocol.md.
inline std::string_view kind_of(Fault fault) {
  switch (fault) {
    case Fault::kInput:
      return "input";
    case Fault::kConflict:
      return "conflict";
    case Fault::kDenied:
      return "denied";
    case Fault::kRetry:
    case Fault::kMissing:
      return "retry";
    case Fault::kInternal:
      return "internal";
  }
  std::unreachable();
}

}  // namespace corrow
