#pragma once

#include "base/error.h"

namespace corrow {

// A read of a skim has failed. The segment's own rows can give the same answer.
struct SkimLost : Error {
  explicit SkimLost(const Error& cause) : Error(cause) {}
};

}  // namespace corrow
