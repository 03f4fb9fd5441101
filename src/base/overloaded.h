#pragma once

#include "base/error.h"

namespace corrow {

// A refusal that any other node would repeat, so the client should wait before it asks again.
class Overloaded : public Error {
 public:
  explicit Overloaded(const std::string& message) : Error(Fault::kRetry, message) {}
};

}  // namespace corrow
