#pragma once

#include <functional>
#include <optional>

#include "base/error.h"

namespace corrow {

// What `action` throws, if anything.
inline std::optional<Error> error_of(const std::function<void()>& action) {
  try {
    action();
    return std::nullopt;
  } catch (const Error& error) {
    return error;
  }
}

inline std::optional<Fault> fault_of(const std::function<void()>& action) {
  return error_of(action).transform(&Error::fault);
}

// The message with which `action` is refused as bad input.
inline std::string refusal(const std::function<void()>& action) {
  const std::optional<Error> error = error_of(action);
  if (!error) return "(accepted)";
  return error->fault() == Fault::kInput ? error->what() : "(another fault)";
}

}  // namespace corrow
